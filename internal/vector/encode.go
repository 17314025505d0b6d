package vector

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"tessel/internal/kernel"
	"tessel/internal/types"
)

// The wire format of a batch, with counts as unsigned varints:
//
//	batch    = version rowCount columnCount column*
//	column   = flags (values | entryCount values packed(codes))
//	values   = [nullByte*] (scale packed(ints) | float64* | packed(lengths) bytes | datum*)
//	packed   = minimum bitWidth (value - minimum)*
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

// codec holds the scratch space of encoding and decoding.
type codec struct {
	flattened Vector
	ints      []int64
	selection kernel.Selection
	padded    []byte
}

var codecPool = sync.Pool{New: func() any { return new(codec) }}

// AppendEncoded appends the wire format of b to buffer. A batch above
// MaxEncodedRowCount rows becomes several consecutive ones.
func (b *Batch) AppendEncoded(buffer []byte) []byte {
	c, _ := codecPool.Get().(*codec)
	defer codecPool.Put(c)
	for start := 0; start < b.RowCount; start += MaxEncodedRowCount {
		part := b.Slice(start, min(b.RowCount, start+MaxEncodedRowCount))
		buffer = append(buffer, formatVersion)
		buffer = binary.AppendUvarint(buffer, uint64(part.RowCount))
		buffer = binary.AppendUvarint(buffer, uint64(len(part.Columns)))
		for _, column := range part.Columns {
			if column.Dictionary != nil && 2*column.Dictionary.Length > column.Length {
				column = column.Flatten(&c.flattened)
			}
			buffer = c.appendColumn(buffer, column)
		}
	}
	return buffer
}

func (c *codec) appendColumn(buffer []byte, column *Vector) []byte {
	values := column.Values()
	buffer = append(buffer, flagIf(column.IsConstant, flagConstant)|flagIf(column.Dictionary != nil, flagDictionary)|
		flagIf(values.Nulls != nil, flagNulls)|flagIf(values.Storage() == StorageDatums, flagDatums))
	if column.Dictionary == nil {
		return c.appendValues(buffer, values)
	}
	buffer = binary.AppendUvarint(buffer, uint64(values.Length))
	buffer = c.appendValues(buffer, values)
	codes := column.Codes
	if minimum, maximum := FindBounds(codes); minimum == maximum {
		codes = codes[:1] // Equal values take no bits, so their number does not affect the encoding.
	}
	c.ints = ResizeSlice(c.ints, len(codes))
	for row, code := range codes {
		c.ints[row] = int64(code)
	}
	return appendPacked(buffer, c.ints)
}

func flagIf(condition bool, flag byte) byte {
	if condition {
		return flag
	}
	return 0
}

func (c *codec) appendValues(buffer []byte, values *Vector) []byte {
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
		totalLength := 0
		c.ints = ResizeSlice(c.ints, len(values.Strings))
		for row, value := range values.Strings {
			c.ints[row], totalLength = int64(len(value)), totalLength+len(value)
		}
		buffer = appendStrings(appendPacked(buffer, c.ints), values.Strings, totalLength)
	case StorageDatums:
		for _, value := range values.Datums {
			buffer = types.AppendDatum(buffer, value)
		}
	}
	return buffer
}

// appendStrings appends the totalLength bytes of values.
func appendStrings(buffer []byte, values []string, totalLength int) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, totalLength)[:start+totalLength]
	output := buffer[start:]
	for _, value := range values {
		if first, last, isShort := LoadShortText(value); isShort {
			binary.LittleEndian.PutUint64(output, first)
			binary.LittleEndian.PutUint64(output[len(value)-8:], last)
		} else {
			copy(output, value)
		}
		output = output[len(value):]
	}
	return buffer
}

// appendPacked appends values, which is not empty, as offsets from their minimum.
func appendPacked(buffer []byte, values []int64) []byte {
	minimum, maximum := kernel.FindIntBounds(values)
	width := kernel.ChooseWidth(uint64(maximum - minimum))
	buffer = append(binary.AppendVarint(buffer, minimum), width)
	return kernel.AppendPacked(buffer, values, minimum, width)[:len(buffer)+getPackedSize(len(values), width)]
}

func getPackedSize(count int, width uint8) int { return (count*int(width) + 7) / 8 }

// FindBounds returns the least and the greatest element of values, which is not empty.
func FindBounds[T int64 | uint32](values []T) (minimum, maximum T) {
	if codes, isCodes := any(values).([]uint32); isCodes {
		minCode, maxCode := kernel.FindCodeBounds(codes)
		return T(minCode), T(maxCode)
	}
	minInt, maxInt := kernel.FindIntBounds(any(values).([]int64))
	return T(minInt), T(maxInt)
}
