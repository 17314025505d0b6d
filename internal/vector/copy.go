package vector

import (
	"slices"

	"tessel/internal/kernel"
	"tessel/internal/types"
)

// Append adds every row of source, in any layout, to the flat vector v.
func (v *Vector) Append(source *Vector) {
	v.AppendRange(source, 0, source.Length)
}

// AppendRange adds rows [start, end) of source, in any layout, to the flat vector v.
func (v *Vector) AppendRange(source *Vector, start, end int) {
	if source.Dictionary != nil {
		v.AppendRows(source.Dictionary, source.Codes[start:end])
		return
	}
	if !v.adoptStorage(source) {
		v.appendConverted(source, start, end)
		return
	}
	offset := v.Length
	v.Resize(offset + end - start)
	switch v.Storage() {
	case StorageInts:
		copyRange(v.Ints[offset:], source.Ints, start, source.IsConstant)
	case StorageFloats:
		copyRange(v.Floats[offset:], source.Floats, start, source.IsConstant)
	case StorageStrings:
		copyRange(v.Strings[offset:], source.Strings, start, source.IsConstant)
	case StorageDatums:
		copyRange(v.Datums[offset:], source.Datums, start, source.IsConstant)
	}
	if source.Nulls != nil {
		copyRange(v.EnsureNulls()[offset:], source.Nulls, start, source.IsConstant)
	}
}

// AppendCoded is Append, except that v has a dictionary for as long as all its rows have come with the
// same one, of at most maxEntryCount entries.
func (v *Vector) AppendCoded(source *Vector, maxEntryCount int) {
	if source.Dictionary != nil && source.Dictionary.Length <= maxEntryCount && (v.Length == 0 || v.Dictionary == source.Dictionary) {
		v.Codes, v.Dictionary = append(v.Codes, source.Codes...), source.Dictionary
		v.Length = len(v.Codes)
		return
	}
	if codes, dictionary := v.Codes, v.Dictionary; dictionary != nil {
		v.Reset(v.Type)
		v.AppendRows(dictionary, codes)
	}
	v.Append(source)
}

// appendConverted adds rows [start, end) of source, whose physical values v cannot hold unchanged.
func (v *Vector) appendConverted(source *Vector, start, end int) {
	for ; start < end && v.Storage() != StorageDatums; start++ {
		v.AppendDatum(source.Get(start))
	}
	if start < end {
		rest, offset := source.Slice(start, end), v.Length
		v.Resize(offset + rest.Length)
		if rest.AppendToDatums(v.Datums[:offset]); rest.Nulls != nil {
			copyRange(v.EnsureNulls()[offset:], rest.Nulls, 0, rest.IsConstant)
		}
	}
}

// AppendRows adds the given rows of source, in any layout, to the flat vector v.
func (v *Vector) AppendRows(source *Vector, rows []uint32) {
	if source.IsConstant {
		v.AppendRange(source, 0, len(rows))
		return
	}
	values := source.Values()
	if !v.adoptStorage(values) {
		// The first value that is not fixed-point converts v, after which the others can be copied.
		for i, row := range rows {
			if v.AppendDatum(source.Get(int(row))); v.Storage() == StorageDatums && values.Storage() == StorageDatums {
				v.AppendRows(source, rows[i+1:])
				break
			}
		}
		return
	}
	var codes []uint32
	if source.Dictionary != nil {
		codes = source.Codes
	}
	offset := v.Length
	v.Resize(offset + len(rows))
	switch v.Storage() {
	case StorageInts:
		if codes == nil {
			kernel.GatherInts(v.Ints[offset:], values.Ints, rows)
		} else {
			gatherValues(v.Ints[offset:], values.Ints, codes, rows)
		}
	case StorageFloats:
		if codes == nil {
			kernel.GatherFloats(v.Floats[offset:], values.Floats, rows)
		} else {
			gatherValues(v.Floats[offset:], values.Floats, codes, rows)
		}
	case StorageStrings:
		gatherValues(v.Strings[offset:], values.Strings, codes, rows)
	case StorageDatums:
		gatherValues(v.Datums[offset:], values.Datums, codes, rows)
	}
	if values.Nulls != nil {
		v.gatherNulls(values.Nulls, codes, rows)
	}
}

// gatherNulls is gatherValues for the flags of the last rows of v. It leaves Nulls nil if none of
// them is NULL, because kernels are faster without it.
func (v *Vector) gatherNulls(nulls []bool, codes, rows []uint32) {
	offset := v.Length - len(rows)
	if v.Nulls == nil {
		v.spareNulls = ResizeSlice(v.spareNulls, len(rows))
		if gatherValues(v.spareNulls, nulls, codes, rows); !slices.Contains(v.spareNulls, true) {
			return
		}
		if offset == 0 {
			v.Nulls, v.spareNulls = v.spareNulls, nil
			return
		}
	}
	gatherValues(v.EnsureNulls()[offset:], nulls, codes, rows)
}

// adoptStorage reports whether physical values of source can be copied to v
// unchanged. An empty fixed-point vector takes the scale of source.
func (v *Vector) adoptStorage(source *Vector) bool {
	if v.Type.Class() != types.ClassNumeric {
		return v.Storage() == source.Storage()
	}
	if v.Length == 0 {
		v.Scale = source.Scale
	}
	if source.Storage() == StorageDatums && v.Storage() == StorageDatums {
		return true
	}
	return v.Storage() == StorageInts && source.Storage() == StorageInts && v.Scale == source.Scale
}

// Gather replaces v with the given rows of source, and retains a constant or
// dictionary layout. v must not be source.
func (v *Vector) Gather(source *Vector, rows []uint32) {
	v.Reset(source.Type)
	switch {
	case source.IsConstant:
		v.SetConstant(source.Get(0), len(rows))
	case source.Dictionary != nil:
		v.Codes = ResizeSlice(v.Codes, len(rows))
		kernel.GatherCodes(v.Codes, source.Codes, rows, 0)
		v.Dictionary, v.Length = source.Dictionary, len(rows)
	default:
		v.AppendRows(source, rows)
	}
}

// Flatten returns v if it is flat. Otherwise it copies v into scratch and returns scratch.
func (v *Vector) Flatten(scratch *Vector) *Vector {
	if v.IsFlat() {
		return v
	}
	scratch.Reset(v.Type)
	scratch.Append(v)
	return scratch
}

// Clone returns a copy of v in the same layout. It shares only the dictionary.
func (v *Vector) Clone() *Vector {
	clone := *v
	clone.Nulls, clone.spareNulls = append([]bool(nil), v.Nulls...), nil
	clone.Ints = append([]int64(nil), v.Ints...)
	clone.Floats = append([]float64(nil), v.Floats...)
	clone.Strings = append([]string(nil), v.Strings...)
	clone.Datums = append([]types.Datum(nil), v.Datums...)
	clone.Codes = append([]uint32(nil), v.Codes...)
	return &clone
}

// Slice returns rows [start, end) of v without copying. The result is read-only.
func (v *Vector) Slice(start, end int) Vector {
	view := *v
	view.Length, view.spareNulls = end-start, nil
	if !v.IsConstant {
		view.Nulls, view.Codes = sliceIfUsed(v.Nulls, start, end), sliceIfUsed(v.Codes, start, end)
		view.Ints, view.Floats = sliceIfUsed(v.Ints, start, end), sliceIfUsed(v.Floats, start, end)
		view.Strings, view.Datums = sliceIfUsed(v.Strings, start, end), sliceIfUsed(v.Datums, start, end)
	}
	return view
}

func sliceIfUsed[T any](values []T, start, end int) []T {
	if len(values) == 0 {
		return nil
	}
	return values[start:end:end]
}

// copyRange fills target from source[start:], or with source[0] if isConstant.
func copyRange[T any](target, source []T, start int, isConstant bool) {
	if isConstant {
		FillSlice(target, source[0])
	} else {
		copy(target, source[start:])
	}
}

// gatherValues sets target[i] to source[rows[i]], or to source[codes[rows[i]]] if codes is not nil.
func gatherValues[T any](target, source []T, codes, rows []uint32) {
	target = target[:len(rows)]
	if codes == nil {
		for i, row := range rows {
			target[i] = source[row]
		}
		return
	}
	for i, row := range rows {
		target[i] = source[codes[row]]
	}
}
