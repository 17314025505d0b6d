package types

import "strings"

// WithPadding returns t with KindPaddedChar in place of a KindChar that has no length.
func (t Type) WithPadding() Type {
	if t.Kind == KindChar && t.Modifier == 0 {
		t.Kind = KindPaddedChar
	}
	return t
}

// WithoutPadding returns t with KindChar in place of KindPaddedChar.
func (t Type) WithoutPadding() Type {
	if t.Kind == KindPaddedChar {
		t.Kind = KindChar
	}
	return t
}

// TrimPadding converts value from type t to t.WithoutPadding().
func TrimPadding(t Type, value Datum) Datum {
	if t.Kind != KindPaddedChar || value.IsNull() {
		return value
	}
	if t.IsArray {
		value, _ = MapElements(value, func(element Datum) (Datum, error) { return TrimPadding(t.Element(), element), nil })
		return value
	}
	return NewString(strings.TrimRight(value.text, " "))
}

// CompareWithoutPadding is Compare after TrimPadding of two values of type t.
func CompareWithoutPadding(t Type, a, b Datum) int {
	if t.Kind == KindPaddedChar {
		a, b = TrimPadding(t, a), TrimPadding(t, b)
	}
	return Compare(a, b)
}
