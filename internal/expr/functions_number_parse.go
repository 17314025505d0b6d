package expr

import (
	"strings"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// numberReader reads the input of to_number. As in PostgreSQL, each token consumes about
// one character, whether or not it matches, and input beyond the template is ignored.
type numberReader struct {
	*numberTemplate
	rest string
	// sign is empty until the input has one.
	sign              string
	integer, fraction []byte
	hasPoint          bool
}

// takeSign consumes the next character as the sign if it is one of characters.
func (r *numberReader) takeSign(characters string) bool {
	if !startsWithAny(r.rest, characters) {
		return false
	}
	r.sign, r.rest = strings.ReplaceAll(r.rest[:1], "<", "-"), r.rest[1:]
	return true
}

// skipDecoration consumes one character that cannot be part of a number.
func (r *numberReader) skipDecoration() {
	if !startsWithAny(r.rest, digitCharacters+".,+-") {
		r.rest = skipCharacter(r.rest)
	}
}

// readSlot reads the input for a digit or the point of the template, with an adjacent sign.
func (r *numberReader) readSlot(isDigitSlot bool) {
	r.rest = strings.TrimPrefix(r.rest, " ")
	if r.sign == "" && isDigitSlot && len(r.integer)+len(r.fraction) == 0 && !r.takeSign("+-") && r.keywords["PR"] {
		r.takeSign("<")
	}
	if r.rest == "" {
		return
	}
	character, isDigit, isRead := r.rest[0], startsWithAny(r.rest, digitCharacters), true
	r.rest = r.rest[1:]
	switch {
	case isDigit && !r.hasPoint:
		r.integer = append(r.integer, character)
	case isDigit && len(r.fraction) == r.fractionDigits:
		return
	case isDigit:
		r.fraction = append(r.fraction, character)
	case character == '.' && r.keywords["."] && !r.hasPoint:
		r.hasPoint = true
	default:
		isRead = false
	}
	switch {
	case r.sign != "" || len(r.integer)+len(r.fraction) == 0:
	case isRead && r.keywords["S"]:
		r.takeSign("+-")
	case (character == '+' || character == '-') && r.hasAny("MI", "SG"):
		r.sign = string(character)
	}
}

var signCharacters = map[string]string{"MI": "-", "SG": "+-"}

func (r *numberReader) readToken(token templateToken) {
	switch token.keyword {
	case "":
		r.rest = skipCharacter(r.rest)
	case "9", "0", ".", "D":
		r.readSlot(token.keyword == "9" || token.keyword == "0")
	case ",", "G":
		if !r.keywords["FM"] {
			r.rest = strings.TrimPrefix(r.rest, ",")
		}
	case "L":
		r.skipDecoration()
	case "MI", "SG":
		if !r.takeSign(signCharacters[token.keyword]) {
			r.skipDecoration()
		}
	}
}

func parseNumber(call *Call, arguments []datum) (datum, error) {
	template, err := getCached(call, arguments[1].Text(), parseNumberTemplate)
	if err != nil || arguments[1].Text() == "" {
		return types.Null, err
	}
	reader := numberReader{numberTemplate: template, rest: arguments[0].Text()}
	for _, token := range template.tokens {
		reader.readToken(token)
	}
	number, err := types.ParseNumeric(reader.sign + string(reader.integer) + "." + string(reader.fraction))
	if err != nil {
		return types.Null, sqlerror.New(sqlerror.InvalidTextRepresentation, "invalid input %q for the template %q", arguments[0].Text(), arguments[1].Text())
	}
	if len(strings.TrimLeft(string(reader.integer), "0")) > template.integerDigits {
		return types.Null, sqlerror.New(sqlerror.NumericValueOutOfRange, "numeric field overflow: %q has more digits than the template %q",
			arguments[0].Text(), arguments[1].Text())
	}
	return types.NewNumeric(number), nil
}
