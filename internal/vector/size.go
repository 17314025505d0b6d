package vector

import (
	"slices"
	"unsafe"

	"tessel/internal/types"
)

// MaxBatchBytes is the size of the variable-length values at which a batch is cut before they are copied.
// Rows can share one value, so a batch that takes little memory may take gigabytes once it is encoded.
const MaxBatchBytes = 1 << 20

const maxShortValueBytes = MaxBatchBytes / BatchSize

// MemorySize estimates the bytes that v references, without a shared dictionary.
func (v *Vector) MemorySize() int64 {
	size := len(v.Nulls) + 8*len(v.Ints) + 8*len(v.Floats) + 4*len(v.Codes) +
		int(unsafe.Sizeof(""))*len(v.Strings) + int(unsafe.Sizeof(types.Datum{}))*len(v.Datums)
	return int64(size + v.sumLengths())
}

// MemorySize estimates the bytes that b references, without shared dictionaries.
func (b *Batch) MemorySize() int64 {
	var size int64
	for _, column := range b.Columns {
		size += column.MemorySize()
	}
	return size
}

// sumLengths returns the variable-length bytes of the physical values of v.
func (v *Vector) sumLengths() (size int) {
	for _, value := range v.Strings {
		size += len(value)
	}
	for i := range v.Datums {
		size += len(v.Datums[i].Text())
	}
	return size
}

// measureValues returns the variable-length bytes of v as if no two rows shared a value.
func (v *Vector) measureValues() (size int) {
	switch dictionary := v.Dictionary; {
	case v.IsConstant:
		return v.Length * v.sumLengths()
	case dictionary == nil:
		return v.sumLengths()
	case dictionary.Length < v.Length/8 && dictionary.sumLengths() < maxShortValueBytes:
		return 0 // No entry is long enough to matter, and the codes need not be read.
	case len(dictionary.Strings) > 0:
		for _, code := range v.Codes {
			size += len(dictionary.Strings[code])
		}
	case len(dictionary.Datums) > 0:
		for _, code := range v.Codes {
			size += len(dictionary.Datums[code].Text())
		}
	}
	return size
}

// MeasureValues estimates the variable-length bytes that a copy of each row of b would take.
func (b *Batch) MeasureValues() (size int64) {
	for _, column := range b.Columns {
		size += int64(column.measureValues())
	}
	return size
}

// VisitParts passes b to visit in consecutive parts, each of one row or of at most MaxBatchBytes by
// MeasureValues, with that size.
func (b *Batch) VisitParts(visit func(part *Batch, valueBytes int64) error) error {
	size := b.MeasureValues()
	if size <= MaxBatchBytes || b.RowCount <= 1 {
		return visit(b, size)
	}
	partLength := max(b.RowCount/int(size/MaxBatchBytes+1), 1)
	for start := 0; start < b.RowCount; start += partLength {
		if err := b.Slice(start, min(start+partLength, b.RowCount)).VisitParts(visit); err != nil {
			return err
		}
	}
	return nil
}

// HasLongValue reports whether b has a value with which a batch of BatchSize rows could exceed MaxBatchBytes.
func (b *Batch) HasLongValue() bool {
	return slices.ContainsFunc(b.Columns, func(column *Vector) bool {
		values := column.Values()
		return slices.ContainsFunc(values.Strings, func(value string) bool { return len(value) > maxShortValueBytes }) ||
			slices.ContainsFunc(values.Datums, func(value types.Datum) bool { return len(value.Text()) > maxShortValueBytes })
	})
}
