package vector

import (
	"encoding/binary"
	"fmt"
	"math"

	"tessel/internal/types"
)

// Decode replaces the rows of b with the first batch encoded in data, and returns
// the remaining bytes. The columns of b supply the types. b does not reference data.
func (b *Batch) Decode(data []byte) (rest []byte, err error) {
	d := decoder{data: data}
	if version := d.readCount(math.MaxUint8); d.err == nil && version != formatVersion {
		return nil, fmt.Errorf("encoded batch has format version %d, expected %d", version, formatVersion)
	}
	b.RowCount = d.readCount(MaxEncodedRowCount)
	if columnCount := d.readCount(math.MaxInt32); d.err == nil && columnCount != len(b.Columns) {
		return nil, fmt.Errorf("encoded batch has %d columns, expected %d", columnCount, len(b.Columns))
	}
	for _, column := range b.Columns {
		d.readColumn(column, b.RowCount)
	}
	if d.err != nil {
		b.Reset()
		return nil, fmt.Errorf("invalid batch encoding: %w", d.err)
	}
	return d.data, nil
}

// decoder consumes data. After the first error it has no data, so every read fails.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) fail(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf(format, arguments...)
	}
	d.data = nil
}

func (d *decoder) readCount(limit int) int {
	count, size := binary.Uvarint(d.data)
	if size <= 0 || count > uint64(limit) {
		d.fail("count is truncated or above %d", limit)
		return 0
	}
	d.data = d.data[size:]
	return int(count)
}

// readBytes returns size bytes, or nil if fewer remain.
func (d *decoder) readBytes(size int) []byte {
	if size > len(d.data) {
		d.fail("%d bytes remain, expected %d", len(d.data), size)
		return nil
	}
	field := d.data[:size]
	d.data = d.data[size:]
	return field
}

func (d *decoder) readColumn(column *Vector, rowCount int) {
	column.Reset(column.Type)
	flags := d.readCount(flagConstant | flagDictionary | flagNulls | flagDatums)
	switch {
	case flags&flagConstant != 0:
		d.readValues(column, flags, 1)
		column.IsConstant = true
	case flags&flagDictionary != 0:
		column.Dictionary = New(column.Type)
		d.readValues(column.Dictionary, flags, d.readCount(rowCount))
		column.Codes = ResizeSlice(column.Codes, rowCount)
		readPacked(d, column.Codes)
		for _, code := range column.Codes {
			if int(code) >= column.Dictionary.Length {
				d.fail("code %d is outside a dictionary of %d entries", code, column.Dictionary.Length)
			}
		}
	default:
		d.readValues(column, flags, rowCount)
	}
	column.Length = rowCount
}

func (d *decoder) readValues(values *Vector, flags, count int) {
	if flags&flagDatums != 0 && values.Type.Class() == types.ClassNumeric {
		values.Datums = ResizeSlice(values.Datums, count)
	}
	values.Resize(count)
	if flags&flagNulls != 0 {
		nulls := values.EnsureNulls()
		for i, isNull := range d.readBytes(count) {
			nulls[i] = isNull != 0
		}
	}
	switch values.Storage() {
	case StorageInts:
		values.Scale = d.readCount(types.MaxNumericScale)
		readPacked(d, values.Ints)
	case StorageFloats:
		field := d.readBytes(8 * count)
		for i := range len(field) / 8 {
			values.Floats[i] = math.Float64frombits(binary.LittleEndian.Uint64(field[8*i:]))
		}
	case StorageStrings:
		d.readStrings(values.Strings)
	case StorageDatums:
		for i := 0; i < count && d.err == nil; i++ {
			values.Datums[i], d.data, d.err = types.DecodeDatum(d.data)
		}
	}
}

// readStrings fills values with substrings of one allocation.
func (d *decoder) readStrings(values []string) {
	lengths, totalLength := *d, 0
	for range values {
		totalLength += d.readCount(len(d.data))
	}
	text := string(d.readBytes(totalLength))
	if d.err != nil {
		return
	}
	for i := range values {
		length := lengths.readCount(len(text))
		values[i], text = text[:length], text[length:]
	}
}

func readPacked[T int64 | uint32](d *decoder, values []T) {
	minimum, size := binary.Varint(d.data)
	if size <= 0 {
		d.fail("minimum of packed integers is truncated")
		return
	}
	d.data = d.data[size:]
	width := d.readCount(8)
	field := d.readBytes(width * len(values))
	if d.err != nil {
		return
	}
	mask := uint64(1)<<(8*width) - 1
	i := 0
	for ; len(field) >= 8; i++ {
		values[i] = T(minimum) + T(binary.LittleEndian.Uint64(field)&mask)
		field = field[width:]
	}
	var tail [16]byte
	copy(tail[:], field)
	for offset := 0; i < len(values); i, offset = i+1, offset+width {
		values[i] = T(minimum) + T(binary.LittleEndian.Uint64(tail[offset:])&mask)
	}
}
