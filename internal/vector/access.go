package vector

import (
	"tessel/internal/kernel"
	"tessel/internal/types"
)

// locate returns the vector and the index that hold the physical value of row.
func (v *Vector) locate(row int) (values *Vector, index int) {
	switch {
	case v.Dictionary != nil:
		return v.Dictionary, int(v.Codes[row])
	case v.IsConstant:
		return v, 0
	}
	return v, row
}

// IsNull reports whether row is NULL.
func (v *Vector) IsNull(row int) bool {
	values, index := v.locate(row)
	return values.Nulls != nil && values.Nulls[index]
}

// Get returns the value of row.
func (v *Vector) Get(row int) types.Datum {
	values, index := v.locate(row)
	if values.Nulls != nil && values.Nulls[index] {
		return types.Datum{}
	}
	switch values.Storage() {
	case StorageInts:
		if v.Type.Class() == types.ClassNumeric {
			return types.NewNumeric(types.NumericFromFixed(values.Ints[index], values.Scale))
		}
		return types.NewInt(values.Ints[index])
	case StorageFloats:
		return types.NewFloat(values.Floats[index])
	case StorageStrings:
		return types.NewString(values.Strings[index])
	}
	return values.Datums[index]
}

// SetNull makes row of a flat vector NULL.
func (v *Vector) SetNull(row int) {
	v.EnsureNulls()[row] = true
}

// Set replaces row of a flat vector. A fixed-point vector converts itself to
// StorageDatums if value has a scale other than Scale and another row is not NULL.
// To fill a numeric vector with values of unknown scale, use AppendDatum.
func (v *Vector) Set(row int, value types.Datum) {
	if value.IsNull() {
		v.SetNull(row)
		return
	}
	switch v.Storage() {
	case StorageInts:
		if v.Type.Class() == types.ClassNumeric {
			v.setNumeric(row, value)
		} else {
			v.Ints[row] = value.Int()
		}
	case StorageFloats:
		v.Floats[row] = value.Float()
	case StorageStrings:
		v.Strings[row] = value.Text()
	case StorageDatums:
		v.Datums[row] = value
	}
	if v.Nulls != nil {
		v.Nulls[row] = false
	}
}

func (v *Vector) setNumeric(row int, value types.Datum) {
	coefficient, scale, isFixedPoint := value.Numeric().Fixed()
	if isFixedPoint && (scale == v.Scale || v.isNullExcept(row)) {
		v.Ints[row], v.Scale = coefficient, scale
		return
	}
	v.convertToDatums()
	v.Datums[row] = value
}

// isNullExcept reports whether every row of a flat vector other than row is NULL.
func (v *Vector) isNullExcept(row int) bool {
	for i := range v.Length {
		if i != row && (v.Nulls == nil || !v.Nulls[i]) {
			return false
		}
	}
	return true
}

// convertToDatums changes a flat, non-empty fixed-point vector to StorageDatums.
func (v *Vector) convertToDatums() {
	v.Datums = ResizeSlice(v.Datums, v.Length)
	for i, coefficient := range v.Ints {
		v.Datums[i] = types.NewNumeric(types.NumericFromFixed(coefficient, v.Scale))
	}
	v.Ints, v.Scale = v.Ints[:0], 0
}

// NarrowNumerics changes a flat numeric vector from StorageDatums to StorageInts, if its values allow that.
func (v *Vector) NarrowNumerics() {
	coefficients, commonScale := ResizeSlice(v.Ints, v.Length), -1
	for row, value := range v.Datums {
		if coefficients[row] = 0; v.Nulls != nil && v.Nulls[row] {
			continue
		}
		coefficient, scale, isFixedPoint := value.Numeric().Fixed()
		if !isFixedPoint || commonScale >= 0 && scale != commonScale {
			return
		}
		coefficients[row], commonScale = coefficient, scale
	}
	v.Ints, v.Scale, v.Datums = coefficients, max(commonScale, 0), v.Datums[:0]
}

// AppendDatum adds value to a flat vector.
func (v *Vector) AppendDatum(value types.Datum) {
	v.Resize(v.Length + 1)
	v.Set(v.Length-1, value)
}

// SelectNotNull returns the rows that are not NULL, in the capacity of buffer if
// it is sufficient.
func (v *Vector) SelectNotNull(buffer []uint32) []uint32 {
	rows, count := ResizeSlice(buffer, v.Length), 0
	if v.IsFlat() && v.Nulls != nil {
		return kernel.SelectFalse(rows, v.Nulls)
	}
	for row := range rows {
		rows[count] = uint32(row)
		if !v.IsNull(row) {
			count++
		}
	}
	return rows[:count]
}

// batchRows is constant. Copying it is faster than counting.
var batchRows = func() (rows [BatchSize]uint32) {
	for row := range rows {
		rows[row] = uint32(row)
	}
	return rows
}()

// ListRows returns the row indexes 0 to count-1, in the capacity of buffer if it is sufficient.
func ListRows(buffer []uint32, count int) []uint32 {
	rows := ResizeSlice(buffer, count)
	for row := copy(rows, batchRows[:]); row < count; row++ {
		rows[row] = uint32(row)
	}
	return rows
}
