package vector

import (
	"slices"

	"tessel/internal/types"
)

// ListDatums returns the value of every row.
func (v *Vector) ListDatums() []types.Datum {
	return v.AppendToDatums(make([]types.Datum, 0, v.Length))
}

// AppendToDatums appends the value of every row to datums.
func (v *Vector) AppendToDatums(datums []types.Datum) []types.Datum {
	start := len(datums)
	datums = ResizeSlice(datums, start+v.Length)
	output := datums[start:]
	switch storage := v.Storage(); {
	case v.IsConstant && v.Length > 0:
		FillSlice(output, v.Get(0))
		return datums
	case !v.IsFlat() || storage == StorageFloats:
		for row := range output {
			output[row] = v.Get(row)
		}
		return datums
	case storage == StorageDatums:
		copy(output, v.Datums)
	case storage == StorageStrings:
		for row, text := range v.Strings {
			output[row] = types.NewString(text)
		}
	case v.Type.Class() == types.ClassNumeric:
		for row, coefficient := range v.Ints {
			output[row] = types.NewNumeric(types.NumericFromFixed(coefficient, v.Scale))
		}
	default:
		for row, value := range v.Ints {
			output[row] = types.NewInt(value)
		}
	}
	if v.Nulls != nil {
		for row, isNull := range v.Nulls {
			if isNull {
				output[row] = types.Null
			}
		}
	}
	return datums
}

// AppendDatums adds values to a flat vector, as AppendDatum does with each of them.
func (v *Vector) AppendDatums(values []types.Datum) {
	if v.Type.Class() == types.ClassNumeric {
		for len(values) > 0 && v.Storage() == StorageInts {
			v.AppendDatum(values[0])
			values = values[1:]
		}
	}
	start := v.Length
	v.Resize(start + len(values))
	switch v.Storage() {
	case StorageInts:
		for i, value := range values {
			v.Ints[start+i] = value.Int()
		}
	case StorageFloats:
		for i, value := range values {
			v.Floats[start+i] = value.Float()
		}
	case StorageStrings:
		for i, value := range values {
			v.Strings[start+i] = value.Text()
		}
	case StorageDatums:
		copy(v.Datums[start:], values)
	}
	if slices.ContainsFunc(values, types.Datum.IsNull) {
		nulls := v.EnsureNulls()[start:]
		for i, value := range values {
			nulls[i] = value.IsNull()
		}
	}
}
