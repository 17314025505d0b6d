package expr

import (
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

var numberKeywords = strings.Fields("9 0 . D , G FM MI PR PL SG S L EEEE RN TH V")

// numberTemplate is a parsed template of to_char for numbers.
type numberTemplate struct {
	tokens []templateToken
	// integerDigits and fractionDigits count the digit positions around the point.
	integerDigits, fractionDigits int
	// Leading zeros are shown from position firstZero, and trailing zeros up to lastZero.
	firstZero, lastZero int
	hasPoint            bool
	// isCompact is the modifier FM, which omits padding.
	isCompact bool
	// signKeyword is S, MI, SG, PR or empty.
	signKeyword string
	// isSignLeading is true if S precedes the digits.
	isSignLeading bool
}

func (r *registry) defineNumberFormatting() {
	r.define(forTypes("to_char($, text) text", "int4 int8 float4 float8 numeric"), formatNumber)
	r.define("to_number(text, text) numeric", parseNumber)
}

func parseNumberTemplate(text string) (*numberTemplate, error) {
	template := &numberTemplate{tokens: tokenizeTemplate(text, numberKeywords), firstZero: math.MaxInt, lastZero: -1}
	for _, token := range template.tokens {
		position := template.integerDigits + template.fractionDigits
		switch token.keyword {
		case "0":
			template.firstZero, template.lastZero = min(template.firstZero, position), position
			fallthrough
		case "9":
			template.fractionDigits += int(toInt(template.hasPoint))
			template.integerDigits += int(toInt(!template.hasPoint))
		case ".", "D":
			if template.hasPoint {
				return nil, sqlerror.New(sqlerror.SyntaxError, "multiple decimal points")
			}
			template.hasPoint = true
		case "FM":
			template.isCompact = true
		case "S", "MI", "SG", "PR":
			template.signKeyword, template.isSignLeading = token.keyword, position == 0
		case "PL", "EEEE", "RN", "TH", "V":
			return nil, sqlerror.Unsupported("the pattern %s in to_char", token.keyword)
		}
	}
	return template, nil
}

func formatNumber(call *Call, arguments []datum) (datum, error) {
	template, err := getCached(call, arguments[1].Text(), parseNumberTemplate)
	if err != nil {
		return types.Null, err
	}
	source, value := call.Expr.Function.Arguments[0], arguments[0]
	if source.Class() == types.ClassFloat {
		// A float is rounded from its exact binary value.
		value, err = types.ParseText(types.NumericType, strconv.FormatFloat(value.Float(), 'f', template.fractionDigits, 64), nil)
	} else {
		value, err = convertNumber(source, types.NumericType, value)
	}
	return types.NewString(template.format(value.Numeric().Round(template.fractionDigits))), err
}

// layOutDigits returns one character per digit position: a space for an omitted zero.
func (t *numberTemplate) layOutDigits(value types.Numeric) []byte {
	integer, fraction, _ := strings.Cut(value.Abs().String(), ".")
	if integer == "0" && t.hasPoint && t.integerDigits > 0 && (!t.isCompact || t.lastZero >= t.integerDigits || value.Sign() != 0) {
		integer = ""
	}
	if len(integer) > t.integerDigits {
		return []byte(strings.Repeat("#", t.integerDigits+t.fractionDigits))
	}
	paddingLength := t.integerDigits - len(integer)
	digits := []byte(strings.Repeat(" ", paddingLength) + integer + fraction + strings.Repeat(" ", t.fractionDigits-len(fraction)))
	for i := t.firstZero; i < paddingLength; i++ {
		digits[i] = '0'
	}
	for i := len(digits) - 1; t.isCompact && i >= t.integerDigits && i > t.lastZero && digits[i] == '0'; i-- {
		digits[i] = ' '
	}
	return digits
}

// getSigns returns the text directly before and after the digits, and at MI or SG.
func (t *numberTemplate) getSigns(isNegative bool) (prefix, suffix, positional string) {
	choose := func(negative, positive string) string {
		if isNegative {
			return negative
		}
		return t.pad(positive)
	}
	switch {
	case t.signKeyword == "PR":
		return choose("<", " "), choose(">", " "), ""
	case t.signKeyword == "MI":
		return "", "", choose("-", " ")
	case t.signKeyword == "SG":
		return "", "", choose("-", "+")
	case t.signKeyword == "":
		return choose("-", " "), "", ""
	case t.isSignLeading:
		return choose("-", "+"), "", ""
	default:
		return "", choose("-", "+"), ""
	}
}

// pad returns text, unless it is padding that FM omits.
func (t *numberTemplate) pad(text string) string {
	if t.isCompact && text == " " {
		return ""
	}
	return text
}

func (t *numberTemplate) format(value types.Numeric) string {
	digits := t.layOutDigits(value)
	prefix, suffix, positional := t.getSigns(value.Sign() < 0)
	var result strings.Builder
	isInNumber := false
	writeSignificant := func(text string) {
		if !isInNumber {
			result.WriteString(prefix)
		}
		result.WriteString(text)
		isInNumber = true
	}
	for _, token := range t.tokens {
		switch token.keyword {
		case "9", "0":
			if digits[0] == ' ' {
				result.WriteString(t.pad(" "))
			} else {
				writeSignificant(string(digits[:1]))
			}
			if digits = digits[1:]; len(digits) == 0 {
				result.WriteString(suffix)
			}
		case ".", "D":
			writeSignificant(".")
		case ",", "G":
			if isInNumber {
				result.WriteByte(',')
			} else {
				result.WriteString(t.pad(" "))
			}
		case "MI", "SG":
			result.WriteString(positional)
		case "L":
			// The currency symbol of the locale C.
			result.WriteByte(' ')
		case "":
			result.WriteString(token.text)
		}
	}
	return result.String()
}

// parseNumber implements to_number for input that matches its template. Each token consumes at most its own
// length. PostgreSQL also accepts other input, and drops digits or the sign from it.
func parseNumber(call *Call, arguments []datum) (datum, error) {
	template, err := getCached(call, arguments[1].Text(), parseNumberTemplate)
	if err != nil || len(template.tokens) == 0 {
		return types.Null, err
	}
	input, sign, digits := arguments[0].Text(), "", ""
	take := func(characters string) (taken string) {
		if input != "" && strings.Contains(characters, input[:1]) {
			taken, input = input[:1], input[1:]
		}
		return taken
	}
	for _, token := range template.tokens {
		switch token.keyword {
		case "9", "0", ".", "D":
			if digits == "" && sign == "" {
				take(" ")
				sign = take("+-")
			}
			digits += take("0123456789.")
		case ",", "G":
			take(",")
		case "S", "MI", "SG":
			sign += take("+-")
		case "L":
			take("$ ")
		case "":
			_, input = types.SplitAtCharacter(input, utf8.RuneCountInString(token.text))
		}
	}
	integer, fraction, hasPoint := strings.Cut(digits, ".")
	if input != "" || len(integer) > template.integerDigits || len(fraction) > template.fractionDigits || (hasPoint && !template.hasPoint) {
		return types.Null, sqlerror.Unsupported("to_number of %q, which does not match the template %q,", arguments[0].Text(), arguments[1].Text())
	}
	if template.isCompact && hasPoint {
		return types.Null, sqlerror.Unsupported("FM with a fraction in to_number")
	}
	return types.ParseText(types.NumericType, sign+digits, nil)
}
