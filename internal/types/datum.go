package types

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"unsafe"
)

// tag identifies the representation of a Datum. The values are persisted.
type tag uint8

const (
	tagNull tag = iota
	tagInt
	tagFloat
	tagString
	tagNumeric
	tagInterval
	tagArray
)

// Datum is one SQL value. The zero value is NULL. An accessor must match the
// constructor; on NULL it returns a zero value.
//
// The == operator tests for identical representation (1.0 differs from 1.00).
// Use Compare for SQL equality.
type Datum struct {
	tag tag
	// small is the scale of a numeric or the days of an interval.
	small int32
	// bits is an integer, the bits of a float, the coefficient of a numeric, the
	// microseconds of an interval or the length of an array.
	bits int64
	// text is a string, the magnitude of a numeric, the months of an interval (a
	// varint, or empty for 0) or the encoded elements of an array.
	text string
}

// Null is the SQL NULL of every type. Never assign to it.
var Null Datum

// NewInt returns a datum of ClassInt.
func NewInt(value int64) Datum { return Datum{tag: tagInt, bits: value} }

// NewBool returns a boolean, which is the integer 0 or 1.
func NewBool(value bool) Datum {
	if value {
		return NewInt(1)
	}
	return NewInt(0)
}

// NewFloat returns a datum of ClassFloat.
func NewFloat(value float64) Datum {
	return Datum{tag: tagFloat, bits: int64(math.Float64bits(value))}
}

// NewString returns a datum of ClassString.
func NewString(value string) Datum { return Datum{tag: tagString, text: value} }

// NewNumeric returns a datum of ClassNumeric.
func NewNumeric(value Numeric) Datum {
	return Datum{tag: tagNumeric, small: value.scale, bits: value.coefficient, text: value.magnitude}
}

// NewInterval returns an interval datum.
func NewInterval(value Interval) Datum {
	datum := Datum{tag: tagInterval, small: value.Days, bits: value.Microseconds}
	if value.Months != 0 {
		datum.text = string(binary.AppendVarint(nil, int64(value.Months)))
	}
	return datum
}

// NewArray returns an array that holds copies of elements.
func NewArray(elements []Datum) Datum {
	var encoded []byte
	for _, element := range elements {
		encoded = AppendDatum(encoded, element)
	}
	return Datum{tag: tagArray, bits: int64(len(elements)), text: string(encoded)}
}

// IsNull reports whether d is NULL.
func (d Datum) IsNull() bool { return d.tag == tagNull }

// Int returns the value of a datum of ClassInt.
func (d Datum) Int() int64 { return d.bits }

// Bool reports whether the boolean d is true. It is false for NULL.
func (d Datum) Bool() bool { return d.bits != 0 }

// Float returns the value of a datum of ClassFloat.
func (d Datum) Float() float64 { return math.Float64frombits(uint64(d.bits)) }

// Text returns the value of a datum of ClassString.
func (d Datum) Text() string { return d.text }

// Numeric returns the value of a datum of ClassNumeric.
func (d Datum) Numeric() Numeric {
	return Numeric{coefficient: d.bits, magnitude: d.text, scale: d.small}
}

// Interval returns the value of an interval datum.
func (d Datum) Interval() Interval {
	months, _ := binary.Varint(viewBytes(d.text))
	return Interval{Months: int32(months), Days: d.small, Microseconds: d.bits}
}

// ArrayLength returns the number of elements of an array.
func (d Datum) ArrayLength() int { return int(d.bits) }

// Elements returns the elements of an array in a new slice.
func (d Datum) Elements() []Datum {
	elements := make([]Datum, d.bits)
	encoded := viewBytes(d.text)
	for i := range elements {
		// NewArray and DecodeDatum guarantee that the encoding is valid.
		elements[i], encoded, _ = decodeDatumView(encoded)
	}
	return elements
}

// Clone returns a datum that shares no memory with d.
func (d Datum) Clone() Datum {
	d.text = strings.Clone(d.text)
	return d
}

// MemorySize returns the bytes that d occupies, including referenced memory.
func (d Datum) MemorySize() int { return int(unsafe.Sizeof(d)) + len(d.text) }

// Compare orders two datums of one type as ORDER BY does: NULL equals NULL and
// sorts last, and NaN equals NaN and sorts after all numbers.
func Compare(a, b Datum) int {
	if a.tag != b.tag {
		return cmp.Compare(b.tag, a.tag)
	}
	switch a.tag {
	case tagInt:
		return cmp.Compare(a.bits, b.bits)
	case tagFloat:
		return CompareFloats(a.Float(), b.Float())
	case tagString:
		return strings.Compare(a.text, b.text)
	case tagNumeric:
		return a.Numeric().Compare(b.Numeric())
	case tagInterval:
		return a.Interval().Compare(b.Interval())
	case tagArray:
		return slices.CompareFunc(a.Elements(), b.Elements(), Compare)
	default:
		return 0
	}
}

// CompareFloats orders floats as PostgreSQL does: NaN is the greatest value.
func CompareFloats(a, b float64) int {
	// cmp.Compare treats NaN as the least value.
	return cmp.Compare(-b, -a)
}

// Normalize returns the canonical member of the datums that Compare equal to d,
// so that normalized datums can be hashed or compared with ==. An interval too
// long to express in days keeps its representation.
func (d Datum) Normalize() Datum {
	switch d.tag {
	case tagFloat:
		if value := d.Float(); value == 0 {
			return NewFloat(0)
		} else if math.IsNaN(value) {
			return NewFloat(math.NaN())
		}
	case tagNumeric:
		return NewNumeric(d.Numeric().TrimScale())
	case tagInterval:
		if days, microseconds := d.Interval().Span(); days == int64(int32(days)) {
			return NewInterval(Interval{Days: int32(days), Microseconds: microseconds})
		}
	case tagArray:
		elements := d.Elements()
		for i := range elements {
			elements[i] = elements[i].Normalize()
		}
		return NewArray(elements)
	}
	return d
}

// viewBytes returns the bytes of text without copying. They must not be modified.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// viewString returns data as a string without copying.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
