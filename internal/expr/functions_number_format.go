package expr

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

func (r *registry) defineNumberFormatting() {
	r.define(forTypes("to_char($, text) text", "int4 int8 float4 float8 numeric"), formatNumber)
	r.define("to_number(text, text) numeric", parseNumber)
}

func formatNumber(call *Call, arguments []datum) (datum, error) {
	template, err := getCached(call, arguments[1].Text(), parseNumberTemplate)
	if err != nil {
		return types.Null, err
	}
	source, value := call.Expr.Function.Arguments[0], arguments[0]
	var text string
	switch {
	case template.keywords["EEEE"]:
		text = template.formatScientific(source, value)
	case template.keywords["RN"]:
		text, err = template.formatRomanNumber(source, value)
	default:
		text, err = template.formatDecimal(source, value)
	}
	return types.NewString(text), err
}

// formatRoman returns the Roman numeral of a value from 1 to 3999.
func formatRoman(value int) string {
	const letters = "IVXLCDM  "
	numeral := ""
	for index := 0; value > 0; index, value = index+2, value/10 {
		var digit []byte
		for _, letter := range [...]string{"", "0", "00", "000", "01", "1", "10", "100", "1000", "02"}[value%10] {
			digit = append(digit, letters[index+int(letter-'0')])
		}
		numeral = string(digit) + numeral
	}
	return numeral
}

func (t *numberTemplate) formatRomanNumber(source types.Type, value datum) (string, error) {
	const width = 15
	integer, err := convertNumber(source, types.Int4, value)
	if err != nil && source.Class() != types.ClassFloat {
		return "", err
	}
	numeral := strings.Repeat("#", width)
	if err == nil && integer.Int() >= 1 && integer.Int() <= 3999 {
		numeral = formatRoman(int(integer.Int()))
	}
	var result []byte
	for _, token := range t.tokens {
		switch token.keyword {
		case "":
			result = append(result, token.text...)
		case "RN":
			result = fmt.Appendf(result, "%*s", width*int(toInt(!t.keywords["FM"])), matchCase(numeral, token))
		case "FM":
		default:
			return "", sqlerror.Unsupported("the pattern %s together with RN in to_char", token.keyword)
		}
	}
	return string(result), nil
}

func (t *numberTemplate) formatScientific(source types.Type, value datum) string {
	var text string
	if source == types.Int4 {
		source, value = types.Float8, types.NewFloat(float64(value.Int()))
	}
	if source.Class() == types.ClassFloat {
		text = strconv.FormatFloat(value.Float(), 'e', t.fractionDigits, 64)
	} else {
		value, _ = convertNumber(source, types.NumericType, value)
		number, exponent := value.Numeric(), 0
		if number.Sign() != 0 {
			exponent = len(number.Abs().Coefficient().String()) - 1 - number.Scale()
		}
		text = fmt.Sprintf("%se%+03d", number.Shift(-exponent).Round(t.fractionDigits), exponent)
	}
	if strings.ContainsAny(text, "IN") {
		// Infinity and NaN overflow.
		return " " + strings.Repeat("#", t.integerDigits) + "." + strings.Repeat("#", t.fractionDigits+len("e+00"))
	}
	if text[0] != '-' {
		text = " " + text
	}
	return text
}

// round returns value in decimal, shifted and rounded for the template. A float gets
// fewer fractionDigits than the template has if they would exceed its precision.
func (t *numberTemplate) round(source types.Type, value datum) (text string, fractionDigits int, err error) {
	if source.Class() != types.ClassFloat {
		value, _ = convertNumber(source, types.NumericType, value)
		shifted := value.Numeric().Shift(t.shiftDigits)
		if source.IsInteger() {
			_, err = convertNumber(types.NumericType, source, types.NewNumeric(shifted))
		}
		return shifted.Round(t.fractionDigits).String(), t.fractionDigits, err
	}
	number, precision := value.Float()*math.Pow10(t.shiftDigits), 15
	if source == types.Float4 {
		number, precision = float64(float32(value.Float())*float32(math.Pow10(t.shiftDigits))), 6
	}
	format := func(number float64, scale int) string {
		if math.IsInf(number, 0) {
			return types.FormatText(types.Float8, types.NewFloat(number), nil)
		}
		return strconv.FormatFloat(number, 'f', scale, 64)
	}
	fractionDigits = max(min(t.fractionDigits, precision-len(format(math.Abs(number), 0))), 0)
	return format(number, fractionDigits), fractionDigits, nil
}

// numberWriter lays out one number. A slot is a digit or the point in the template.
type numberWriter struct {
	*numberTemplate
	result []byte
	// digits is the number without its sign. It starts after padding slots, and digits[:cursor] is written.
	digits          string
	padding, cursor int
	// lastShown is the index of the last character of digits that FM keeps, or -1 if nothing is trimmed.
	lastShown int
	// slot is the index of the current slot. trailingSign follows the slot lastSlot.
	slot, lastSlot int
	// leadingSign is written before the first shown digit, which clears isSignPending.
	leadingSign, trailingSign string
	isSignPending             bool
	isNegative, isCompact     bool
	// followsDigit is true if the previous slot has shown a digit.
	followsDigit bool
	// omitsZero is true if the number is below 1 and its integer digit is left out.
	omitsZero bool
}

func (t *numberTemplate) formatDecimal(source types.Type, value datum) (string, error) {
	text, fractionDigits, err := t.round(source, value)
	if err != nil {
		return "", err
	}
	w := numberWriter{numberTemplate: t, isCompact: t.keywords["FM"], lastShown: -1}
	w.digits, w.isNegative = strings.CutPrefix(text, "-")
	integer, _, _ := strings.Cut(w.digits, ".")
	integerDigits := t.integerDigits + t.shiftDigits
	if w.padding = integerDigits - len(integer); w.padding < 0 {
		w.padding, w.digits = 0, strings.Repeat("#", integerDigits)+"."+strings.Repeat("#", fractionDigits)
	}
	w.omitsZero = t.firstZero == math.MaxInt && w.digits[0] == '0' && fractionDigits > 0
	if w.isCompact && t.keywords["."] && strings.Contains(w.digits, ".") {
		w.lastShown = max(len(strings.TrimRight(w.digits, "0"))-1, min(t.zeroEnd-w.padding, len(w.digits)-1))
	}
	w.chooseSigns(integerDigits)
	w.lastSlot = integerDigits + fractionDigits - 2 + int(toInt(t.keywords["."])+toInt(w.padding > 0 || w.isSignPending))
	for _, token := range t.tokens {
		if err := w.writeToken(token); err != nil {
			return "", err
		}
	}
	text, _, _ = strings.Cut(string(w.result), endOfNumber)
	return text, nil
}

// endOfNumber marks a slot for which the number has no character. PostgreSQL ends the result there.
const endOfNumber = "\x00"

// pad returns text, unless it is a space that FM omits.
func (w *numberWriter) pad(text string) string {
	if w.isCompact && text == " " {
		return ""
	}
	return text
}

func (w *numberWriter) selectSign(negative, positive string) string {
	if w.isNegative {
		return w.pad(negative)
	}
	return w.pad(positive)
}

func (w *numberWriter) chooseSigns(integerDigits int) {
	w.isSignPending = !w.hasAny("MI", "SG") && (w.isNegative || !w.isCompact || w.hasAny("S", "PL"))
	switch {
	case w.keywords["S"] && (w.digitsBeforeSign < 0 || w.digitsBeforeSign == integerDigits):
		w.trailingSign = w.selectSign("-", "+")
	case w.keywords["S"]:
		w.leadingSign = w.selectSign("-", "+")
	case w.keywords["PR"] && w.hasAny("MI", "SG", "PL") && !w.isNegative:
		w.leadingSign, w.trailingSign = " ", " "
	case w.keywords["PR"]:
		w.leadingSign, w.trailingSign = w.selectSign("<", " "), w.selectSign(">", " ")
	default:
		w.leadingSign = w.selectSign("-", " ")
	}
}

func (w *numberWriter) write(text string) { w.result = append(w.result, text...) }

func (w *numberWriter) writeToken(token templateToken) error {
	switch token.keyword {
	case "":
		w.write(token.text)
	case "9", "0", ".", "D":
		w.writeSlot(token.keyword == "0")
		w.slot++
	case ",", "G":
		if w.followsDigit {
			w.write(",")
		} else {
			w.write(w.pad(" "))
		}
	case "L":
		// The currency symbol of the locale C.
		w.write(" ")
	case "MI":
		w.write(w.selectSign("-", " "))
	case "PL":
		w.write(w.selectSign(" ", "+"))
	case "SG":
		w.write(w.selectSign("-", "+"))
	case "TH":
		if w.isNegative || w.digits[0] == '#' || w.keywords["."] {
			break
		}
		if !startsWithAny(w.digits, digitCharacters) {
			return sqlerror.New(sqlerror.InvalidTextRepresentation, "%q is not a number", w.digits)
		}
		w.write(getOrdinalSuffix(w.digits, token.text))
	}
	return nil
}

func (w *numberWriter) writeSlot(keepsZero bool) {
	isOmittedZero, endsAtPoint := w.omitsZero && w.cursor == 0, w.lastShown >= 0 && w.digits[w.lastShown] == '.'
	if w.isSignPending && (w.slot >= w.padding || w.slot == w.firstZero) && (!isOmittedZero || endsAtPoint) {
		w.write(w.leadingSign)
		w.isSignPending = false
	}
	w.followsDigit = false
	switch isTrimmed := w.lastShown >= 0 && w.cursor > w.lastShown && !keepsZero; {
	case w.slot < w.padding && w.slot >= w.firstZero, w.slot >= w.padding && isOmittedZero && endsAtPoint:
		w.write("0")
		w.followsDigit = w.slot < w.padding
	case w.slot < w.padding || isOmittedZero:
		w.write(w.pad(" "))
	case isTrimmed:
	case w.cursor == len(w.digits):
		w.write(endOfNumber)
	default:
		w.write(w.digits[w.cursor : w.cursor+1])
		w.followsDigit = w.digits[w.cursor] != '.'
	}
	if w.slot >= w.padding {
		w.cursor = min(w.cursor+1, len(w.digits))
	}
	if w.slot == w.lastSlot && w.cursor != w.lastShown && (w.keywords["S"] || !w.isSignPending) {
		w.write(w.trailingSign)
	}
}
