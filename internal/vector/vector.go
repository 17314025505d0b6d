package vector

import (
	"tessel/internal/types"
)

// Storage names the slice of a Vector that holds its physical values.
type Storage uint8

// The storages. A numeric vector uses StorageInts when all of its values are
// 64-bit coefficients of one scale, and StorageDatums otherwise.
const (
	StorageInts Storage = iota
	StorageFloats
	StorageStrings
	StorageDatums
)

// Vector is a column of Length values of one type. The slices that its layout
// and storage do not use are empty.
type Vector struct {
	Type   types.Type
	Length int
	// Nulls is nil if no value is NULL. Otherwise it has one entry per physical value.
	Nulls   []bool
	Ints    []int64
	Floats  []float64
	Strings []string
	Datums  []types.Datum
	// Scale is the number of fractional digits of a numeric vector with StorageInts.
	Scale int
	// Codes has Length entries below Dictionary.Length, if Dictionary is not nil.
	Codes      []uint32
	Dictionary *Vector
	IsConstant bool

	// spareNulls retains the capacity of Nulls while Nulls is nil.
	spareNulls []bool
}

// New returns an empty flat vector.
func New(valueType types.Type) *Vector {
	return &Vector{Type: valueType}
}

// NewConstant returns a vector that repeats value length times.
func NewConstant(valueType types.Type, value types.Datum, length int) *Vector {
	v := New(valueType)
	v.SetConstant(value, length)
	return v
}

// Reset makes v an empty flat vector of valueType and retains its capacity.
func (v *Vector) Reset(valueType types.Type) {
	if v.Nulls != nil {
		v.spareNulls = v.Nulls
	}
	v.Type, v.Length, v.Scale = valueType, 0, 0
	v.Nulls, v.Dictionary, v.IsConstant = nil, nil, false
	v.Ints, v.Floats, v.Strings = v.Ints[:0], v.Floats[:0], v.Strings[:0]
	v.Datums, v.Codes = v.Datums[:0], v.Codes[:0]
}

// SetConstant makes v repeat value length times.
func (v *Vector) SetConstant(value types.Datum, length int) {
	v.Reset(v.Type)
	v.AppendDatum(value)
	v.IsConstant, v.Length = true, length
}

// IsFlat reports whether row i of v is physical value i.
func (v *Vector) IsFlat() bool {
	return !v.IsConstant && v.Dictionary == nil
}

// Storage returns the storage of v, or of its dictionary if it has one.
func (v *Vector) Storage() Storage {
	switch v.Type.Class() {
	case types.ClassInt:
		return StorageInts
	case types.ClassFloat:
		return StorageFloats
	case types.ClassString:
		return StorageStrings
	case types.ClassNumeric:
		if len(v.Values().Datums) == 0 {
			return StorageInts
		}
	}
	return StorageDatums
}

// Values returns the vector that holds the physical values of v: its dictionary
// if it has one, and otherwise v.
func (v *Vector) Values() *Vector {
	if v.Dictionary != nil {
		return v.Dictionary
	}
	return v
}

// Resize sets the length of a flat vector. Added rows are not NULL and hold
// arbitrary values.
func (v *Vector) Resize(length int) {
	switch v.Storage() {
	case StorageInts:
		v.Ints = ResizeSlice(v.Ints, length)
	case StorageFloats:
		v.Floats = ResizeSlice(v.Floats, length)
	case StorageStrings:
		v.Strings = ResizeSlice(v.Strings, length)
	case StorageDatums:
		v.Datums = ResizeSlice(v.Datums, length)
	}
	if v.Nulls != nil {
		v.Nulls = ResizeSlice(v.Nulls, length)
		clear(v.Nulls[min(v.Length, length):])
	}
	v.Length = length
}

// EnsureNulls returns the Nulls of a flat vector, allocating them if they are nil.
func (v *Vector) EnsureNulls() []bool {
	if v.Nulls == nil {
		v.Nulls, v.spareNulls = ResizeSlice(v.spareNulls, v.Length), nil
		if v.Nulls == nil {
			v.Nulls = []bool{}
		}
		clear(v.Nulls)
	}
	return v.Nulls
}

// ResizeSlice returns values with the given length. It retains existing elements,
// does not clear added ones, and at least doubles the capacity when it reallocates.
func ResizeSlice[T any](values []T, length int) []T {
	if length <= cap(values) {
		return values[:length]
	}
	grown := make([]T, length, max(length, 2*cap(values)))
	copy(grown, values)
	return grown
}

// FillSlice sets every element of values to value, at the speed of a copy.
func FillSlice[T any](values []T, value T) {
	for filledCount := copy(values, []T{value}); filledCount < len(values); {
		filledCount += copy(values[filledCount:], values[:filledCount])
	}
}
