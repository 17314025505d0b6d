package types

import "tessel/internal/sqlerror"

func isDigit(character byte) bool { return character-'0' <= 9 }

func isSpace(character byte) bool { return character == ' ' || character-'\t' <= '\r'-'\t' }

// trimSpace removes leading and trailing ASCII white space.
func trimSpace(text string) string {
	for text != "" && isSpace(text[0]) {
		text = text[1:]
	}
	for text != "" && isSpace(text[len(text)-1]) {
		text = text[:len(text)-1]
	}
	return text
}

// cutSign removes one leading + or -.
func cutSign(text string) (rest string, isNegative bool) {
	if text != "" && (text[0] == '-' || text[0] == '+') {
		return text[1:], text[0] == '-'
	}
	return text, false
}

// cutDigits splits text after its leading decimal digits.
func cutDigits(text string) (digits, rest string) {
	length := 0
	for length < len(text) && isDigit(text[length]) {
		length++
	}
	return text[:length], text[length:]
}

// parseDigits converts at most 18 decimal digits.
func parseDigits(digits string) int64 {
	var value int64
	for i := range len(digits) {
		value = value*10 + int64(digits[i]-'0')
	}
	return value
}

func newSyntaxError(t Type, text string) *sqlerror.Error {
	code := sqlerror.InvalidTextRepresentation
	if category := t.Category(); category == CategoryDateTime || category == CategoryTimespan {
		code = sqlerror.InvalidDatetimeFormat
	}
	return sqlerror.New(code, `invalid input syntax for type %s: "%s"`, t.WithoutModifier(), text)
}

// cutLetters splits text after its leading ASCII letters.
func cutLetters(text string) (letters, rest string) {
	length := 0
	for length < len(text) && isLetter(text[length]) {
		length++
	}
	return text[:length], text[length:]
}
