package vector

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"tessel/internal/kernel"
	"tessel/internal/types"
)

// The wire format of a batch, with counts as unsigned varints:
//
//	batch    = version rowCount columnCount column*
//	column   = flags (values | entryCount values packed(codes))
//	values   = [nullByte*] (scale packed(ints) | float64* | length* bytes | datum*)
//	packed   = minimum byteWidth (value - minimum)*
//
// Column types are not encoded: both sides take them from the plan.
const formatVersion = 1

// MaxEncodedRowCount bounds the rows of one encoded batch, and with it the memory
// that decoding allocates for a short input.
const MaxEncodedRowCount = 1 << 16

const (
	flagConstant = 1 << iota
	flagDictionary
	flagNulls
	flagDatums
)

// AppendEncoded appends the wire format of b to buffer. A batch above
// MaxEncodedRowCount rows becomes several consecutive ones.
func (b *Batch) AppendEncoded(buffer []byte) []byte {
	var scratch Vector
	for start := 0; start < b.RowCount; start += MaxEncodedRowCount {
		part := b.Slice(start, min(b.RowCount, start+MaxEncodedRowCount))
		buffer = append(buffer, formatVersion)
		buffer = binary.AppendUvarint(buffer, uint64(part.RowCount))
		buffer = binary.AppendUvarint(buffer, uint64(len(part.Columns)))
		for _, column := range part.Columns {
			if column.Dictionary != nil && 2*column.Dictionary.Length > column.Length {
				column = column.Flatten(&scratch)
			}
			buffer = appendColumn(buffer, column)
		}
	}
	return buffer
}

func appendColumn(buffer []byte, column *Vector) []byte {
	values := column.Values()
	buffer = append(buffer, flagIf(column.IsConstant, flagConstant)|flagIf(column.Dictionary != nil, flagDictionary)|
		flagIf(values.Nulls != nil, flagNulls)|flagIf(values.Storage() == StorageDatums, flagDatums))
	if column.Dictionary == nil {
		return appendValues(buffer, values)
	}
	buffer = binary.AppendUvarint(buffer, uint64(values.Length))
	return appendPacked(appendValues(buffer, values), column.Codes)
}

func flagIf(condition bool, flag byte) byte {
	if condition {
		return flag
	}
	return 0
}

func appendValues(buffer []byte, values *Vector) []byte {
	for _, isNull := range values.Nulls {
		buffer = append(buffer, flagIf(isNull, 1))
	}
	switch values.Storage() {
	case StorageInts:
		return appendPacked(binary.AppendUvarint(buffer, uint64(values.Scale)), values.Ints)
	case StorageFloats:
		for _, value := range values.Floats {
			buffer = binary.LittleEndian.AppendUint64(buffer, math.Float64bits(value))
		}
	case StorageStrings:
		for _, value := range values.Strings {
			buffer = binary.AppendUvarint(buffer, uint64(len(value)))
		}
		for _, value := range values.Strings {
			buffer = append(buffer, value...)
		}
	case StorageDatums:
		for _, value := range values.Datums {
			buffer = types.AppendDatum(buffer, value)
		}
	}
	return buffer
}

// appendPacked appends values, which is not empty, as offsets from their minimum.
func appendPacked[T int64 | uint32](buffer []byte, values []T) []byte {
	minimum, maximum := FindBounds(values)
	width := (bits.Len64(uint64(maximum-minimum)) + 7) / 8
	buffer = append(binary.AppendVarint(buffer, int64(minimum)), byte(width))
	if width == 0 {
		return buffer
	}
	offset := len(buffer)
	end := offset + width*len(values)
	// Each store writes 8 bytes, and the next store overwrites the excess.
	buffer = slices.Grow(buffer, end+8-offset)[:end+8]
	for _, value := range values {
		binary.LittleEndian.PutUint64(buffer[offset:], uint64(value-minimum))
		offset += width
	}
	return buffer[:end]
}

// FindBounds returns the least and the greatest element of values, which is not empty.
func FindBounds[T int64 | uint32](values []T) (minimum, maximum T) {
	if codes, isCodes := any(values).([]uint32); isCodes {
		minCode, maxCode := kernel.FindCodeBounds(codes)
		return T(minCode), T(maxCode)
	}
	minInt, maxInt := kernel.FindIntBounds(any(values).([]int64))
	return T(minInt), T(maxInt)
}
