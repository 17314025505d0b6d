package types

import (
	"strings"

	"tessel/internal/sqlerror"
)

// ApplyModifier rounds or checks d to satisfy the modifier of t. A string that
// is too long is truncated if isExplicit or if the excess is spaces, and is an
// error otherwise.
func ApplyModifier(t Type, d Datum, isExplicit bool) (Datum, error) {
	if t.Modifier == 0 || d.IsNull() {
		return d, nil
	}
	if t.IsArray {
		return MapElements(d, func(element Datum) (Datum, error) { return ApplyModifier(t.Element(), element, isExplicit) })
	}
	switch t.Kind {
	case KindNumeric:
		precision, scale, _ := t.PrecisionAndScale()
		value, err := d.Numeric().fitPrecision(precision, scale)
		return NewNumeric(value), err
	case KindVarchar, KindChar:
		return limitLength(t, d.text, isExplicit)
	}
	if IsInfiniteTimestamp(d.bits) {
		return d, nil
	}
	// The remaining types hold microseconds in bits.
	var ok bool
	if d.bits, ok = NumericFromFixed(d.bits, maxFractionalDigits).Round(t.fractionalDigits()).ToFixed(maxFractionalDigits); !ok {
		return Null, NewOutOfRangeError(t)
	}
	return d, nil
}

func limitLength(t Type, text string, isExplicit bool) (Datum, error) {
	kept, excess := SplitAtCharacter(text, t.MaxLength())
	if !isExplicit && strings.TrimLeft(excess, " ") != "" {
		return Null, sqlerror.New(sqlerror.StringDataRightTruncation, "value too long for type %s", t)
	}
	if t.Kind == KindChar {
		kept = strings.TrimRight(kept, " ")
	}
	return NewString(kept), nil
}

// SplitAtCharacter splits text after at most count characters.
func SplitAtCharacter(text string, count int) (prefix, suffix string) {
	if count >= len(text) {
		return text, ""
	}
	for offset := range text {
		if count <= 0 {
			return text[:offset], text[offset:]
		}
		count--
	}
	return text, ""
}
