package expr

import (
	"math"
	"strconv"
	"strings"

	"tessel/internal/types"
)

func (r *registry) defineNumberFormatting() {
	r.define(forTypes("to_char($, text) text", "int4 int8 float4 float8 numeric"), formatNumber, parsingTemplate)
	r.define("to_number(text, text) numeric", parseNumber, parsingTemplate)
}

func formatNumber(call *Call, arguments []datum) (datum, error) {
	template, err := getCached(call, arguments[1].Text(), parseNumberTemplate)
	if err != nil {
		return types.Null, err
	}
	return types.NewString(template.formatDecimal(call.Expr.Function.Arguments[0], arguments[0])), nil
}

// round returns value in decimal, rounded for the template. A float gets
// fewer fractionDigits than the template has if they would exceed its precision.
func (t *numberTemplate) round(source types.Type, value datum) (text string, fractionDigits int) {
	if source.Class() != types.ClassFloat {
		value, _ = convertNumber(source, types.NumericType, value)
		return value.Numeric().Round(t.fractionDigits).String(), t.fractionDigits
	}
	number, precision := value.Float(), 15
	if source == types.Float4 {
		precision = 6
	}
	format := func(number float64, scale int) string {
		if math.IsInf(number, 0) {
			return types.FormatText(types.Float8, types.NewFloat(number), nil)
		}
		return strconv.FormatFloat(number, 'f', scale, 64)
	}
	fractionDigits = max(min(t.fractionDigits, precision-len(format(math.Abs(number), 0))), 0)
	return format(number, fractionDigits), fractionDigits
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

func (t *numberTemplate) formatDecimal(source types.Type, value datum) string {
	text, fractionDigits := t.round(source, value)
	w := numberWriter{numberTemplate: t, isCompact: t.keywords["FM"], lastShown: -1}
	w.digits, w.isNegative = strings.CutPrefix(text, "-")
	integer, _, _ := strings.Cut(w.digits, ".")
	if w.padding = t.integerDigits - len(integer); w.padding < 0 {
		w.padding, w.digits = 0, strings.Repeat("#", t.integerDigits)+"."+strings.Repeat("#", fractionDigits)
	}
	w.omitsZero = t.firstZero == math.MaxInt && w.digits[0] == '0' && fractionDigits > 0
	if w.isCompact && t.keywords["."] && strings.Contains(w.digits, ".") {
		w.lastShown = max(len(strings.TrimRight(w.digits, "0"))-1, min(t.zeroEnd-w.padding, len(w.digits)-1))
	}
	w.chooseSigns()
	w.lastSlot = t.integerDigits + fractionDigits - 2 + int(toInt(t.keywords["."])+toInt(w.padding > 0 || w.isSignPending))
	for _, token := range t.tokens {
		w.writeToken(token)
	}
	text, _, _ = strings.Cut(string(w.result), endOfNumber)
	return text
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

func (w *numberWriter) chooseSigns() {
	w.isSignPending = !w.hasAny("MI", "SG") && (w.isNegative || !w.isCompact || w.keywords["S"])
	switch {
	case w.keywords["S"] && (w.digitsBeforeSign < 0 || w.digitsBeforeSign == w.integerDigits):
		w.trailingSign = w.selectSign("-", "+")
	case w.keywords["S"]:
		w.leadingSign = w.selectSign("-", "+")
	case w.keywords["PR"] && w.hasAny("MI", "SG") && !w.isNegative:
		w.leadingSign, w.trailingSign = " ", " "
	case w.keywords["PR"]:
		w.leadingSign, w.trailingSign = w.selectSign("<", " "), w.selectSign(">", " ")
	default:
		w.leadingSign = w.selectSign("-", " ")
	}
}

func (w *numberWriter) write(text string) { w.result = append(w.result, text...) }

func (w *numberWriter) writeToken(token templateToken) {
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
	case "SG":
		w.write(w.selectSign("-", "+"))
	}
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
