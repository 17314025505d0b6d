package parser

import (
	"bytes"
	"strings"
)

// MaxNormalizedBytes bounds the result of Normalize, apart from a closing ellipsis.
const MaxNormalizedBytes = 4096

// Normalize returns the text of a statement that Parse has accepted, without the values in it: each
// literal becomes "?", a list of literals or of rows of literals becomes one, and comments and runs
// of white space become one space.
//
// It does not use libpg_query, whose scanner would add a third to the parse of each statement that
// has its values inline. The tests compare the two.
func Normalize(text string) string {
	output := make([]byte, 0, min(len(text), MaxNormalizedBytes))
	// hasEscapes is set from an E'...' up to the next token, which may continue that string.
	hasEscapes := false
	for text != "" && len(output) <= MaxNormalizedBytes {
		if length := measureSpace(text); length > 0 {
			if text = text[length:]; len(output) > 0 && output[len(output)-1] != ' ' {
				output = append(output, ' ')
			}
			continue
		}
		prefixLength := measureStringPrefix(text)
		hasEscapes = (hasEscapes && text[0] == '\'') || (prefixLength == 1 && text[0]|0x20 == 'e')
		length, isLiteral := measureToken(text[prefixLength:], hasEscapes)
		if isLiteral {
			if isDigit(text[0]) || text[0] == '.' {
				output = trimSign(output)
			}
			output = appendOnce(output, "?")
		} else if output = append(output, text[:length]...); bytes.HasSuffix(output, []byte("(?)")) {
			output = appendOnce(output[:len(output)-len("(?)")], "(?)")
		}
		text = text[prefixLength+length:]
	}
	return Truncate(strings.TrimSpace(string(output)), MaxNormalizedBytes)
}

// Truncate cuts text after at most maxBytes, between two characters, and marks the cut with an ellipsis.
func Truncate(text string, maxBytes int) string {
	if len(text) <= maxBytes {
		return text
	}
	return strings.ToValidUTF8(text[:maxBytes], "") + "…"
}

// trimSign removes a minus sign from the end of output, unless it may be a subtraction.
func trimSign(output []byte) []byte {
	unsigned, hasMinus := bytes.CutSuffix(output, []byte("-"))
	operand := bytes.TrimSuffix(unsigned, []byte(" "))
	if !hasMinus || len(operand) == 0 {
		return unsigned
	} else if last := operand[len(operand)-1]; isWordPart(last) || strings.IndexByte(`)]"?$`, last) >= 0 {
		return output
	}
	return unsigned
}

// appendOnce appends item, unless output ends with the same item and a comma, which it then removes.
func appendOnce(output []byte, item string) []byte {
	list, hasComma := bytes.CutSuffix(bytes.TrimSuffix(output, []byte(" ")), []byte(","))
	if hasComma && bytes.HasSuffix(list, []byte(item)) {
		return list
	}
	return append(output, item...)
}

// measureSpace returns the length of the white space character or the comment that starts text, or 0.
func measureSpace(text string) int {
	switch {
	case text[0] <= ' ':
		return 1
	case strings.HasPrefix(text, "--"):
		return skipWhile(text, 0, func(character byte) bool { return character != '\n' && character != '\r' })
	case !strings.HasPrefix(text, "/*"):
		return 0
	}
	length := 2
	for depth := 1; depth > 0 && length < len(text); length++ {
		if strings.HasPrefix(text[length:], "/*") {
			depth, length = depth+1, length+1
		} else if strings.HasPrefix(text[length:], "*/") {
			depth, length = depth-1, length+1
		}
	}
	return length
}

// measureStringPrefix returns the length of the E, B, X, N or U& of a string literal that starts text, or 0.
func measureStringPrefix(text string) int {
	switch {
	case strings.HasPrefix(text[1:], "'") && strings.IndexByte("eEbBxXnN", text[0]) >= 0:
		return 1
	case strings.HasPrefix(text[1:], "&'") && text[0]|0x20 == 'u':
		return 2
	default:
		return 0
	}
}

// measureToken returns the length of the token that starts text. An operator is one token for each character.
func measureToken(text string, hasEscapes bool) (length int, isLiteral bool) {
	switch first := text[0]; {
	case first == '\'' || first == '"':
		for length = 1; length < len(text); length++ {
			if rest := text[length:]; (hasEscapes && rest[0] == '\\') || (len(rest) > 1 && rest[0] == first && rest[1] == first) {
				length++
			} else if rest[0] == first {
				break
			}
		}
		return min(length+1, len(text)), first == '\''
	case isDigit(first) || (first == '.' && len(text) > 1 && isDigit(text[1])):
		return skipWhile(text, 1, func(character byte) bool { return isWordPart(character) || character == '.' }), true
	case first == '$' && len(text) > 1 && isDigit(text[1]):
		return skipWhile(text, 1, isDigit), false
	case first == '$':
		delimiter := text[:min(skipWhile(text, 1, isWordPart)+1, len(text))]
		_, rest, _ := strings.Cut(text[len(delimiter):], delimiter)
		return len(text) - len(rest), true
	case isWordPart(first):
		length = skipWhile(text, 1, func(character byte) bool { return isWordPart(character) || character == '$' })
		return length, strings.EqualFold(text[:length], "true") || strings.EqualFold(text[:length], "false")
	default:
		return 1, false
	}
}

// skipWhile returns the first index from start whose byte does not satisfy isSkipped, or len(text).
func skipWhile(text string, start int, isSkipped func(byte) bool) int {
	for start < len(text) && isSkipped(text[start]) {
		start++
	}
	return start
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

func isWordPart(character byte) bool {
	return isDigit(character) || ('a' <= character|0x20 && character|0x20 <= 'z') || character == '_' || character >= 0x80
}
