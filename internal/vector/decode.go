package vector

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"tessel/internal/kernel"
	"tessel/internal/types"
)

// Decode replaces the rows of b with the first batch encoded in data, and returns
// the remaining bytes. The columns of b supply the types. b does not reference data.
func (b *Batch) Decode(data []byte) (rest []byte, err error) {
	d := decoder{data: data}
	d.codec, _ = codecPool.Get().(*codec)
	defer codecPool.Put(d.codec)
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
	*codec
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
	previous := column.Dictionary
	column.Reset(column.Type)
	flags := d.readCount(flagConstant | flagDictionary | flagNulls | flagDatums)
	switch {
	case flags&flagConstant != 0:
		d.readValues(column, flags, 1)
		column.IsConstant = true
	case flags&flagDictionary != 0:
		column.Dictionary = New(column.Type)
		d.readValues(column.Dictionary, flags, d.readCount(rowCount))
		// Consumers keep their work on a dictionary until the pointer changes.
		if previous != nil && len(previous.Strings) > 0 && slices.Equal(previous.Strings, column.Dictionary.Strings) && slices.Equal(previous.Nulls, column.Dictionary.Nulls) {
			column.Dictionary = previous
		}
		column.Codes = d.readCodes(column.Codes, rowCount, column.Dictionary.Length)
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
		values.Ints = d.readPacked(values.Ints, count)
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
	d.ints = d.readPacked(d.ints, len(values))
	totalLength := 0
	for _, length := range d.ints {
		if uint64(length) > uint64(len(d.data)) {
			d.fail("string of %d bytes exceeds the remaining %d", length, len(d.data))
			return
		}
		totalLength += int(length)
	}
	text := string(d.readBytes(totalLength))
	for i := 0; i < len(values) && d.err == nil; i++ {
		values[i], text = text[:d.ints[i]], text[d.ints[i]:]
	}
}

// readPacked returns count values in the capacity of buffer. They are arbitrary after an error.
func (d *decoder) readPacked(buffer []int64, count int) []int64 {
	packed, minimum := d.locatePacked(count)
	if d.err != nil {
		return ResizeSlice(buffer, count)
	}
	return packed.UnpackInts(buffer, d.selection, minimum)
}

// readCodes is readPacked for the codes of a dictionary of entryCount entries.
func (d *decoder) readCodes(buffer []uint32, count, entryCount int) []uint32 {
	packed, minimum := d.locatePacked(count)
	if packed.Width > kernel.MaxCodeWidth || uint64(minimum) >= uint64(entryCount) {
		d.fail("codes of width %d from %d on are outside a dictionary of %d entries", packed.Width, minimum, entryCount)
	}
	if d.err != nil {
		return ResizeSlice(buffer, count)
	}
	codes := packed.UnpackCodes(buffer, d.selection, uint32(minimum))
	if _, maxCode := FindBounds(codes); int(maxCode) >= entryCount {
		d.fail("code %d is outside a dictionary of %d entries", maxCode, entryCount)
	}
	return codes
}

// locatePacked consumes count packed values, and sets selection to all of them.
func (d *decoder) locatePacked(count int) (packed kernel.Packed, minimum int64) {
	minimum, size := binary.Varint(d.data)
	if size <= 0 {
		d.fail("minimum of packed integers is truncated")
	}
	d.readBytes(max(size, 0))
	width := uint8(d.readCount(64))
	if kernel.ChooseWidth(1<<width-1) != width {
		d.fail("packed integers have the invalid width %d", width)
	}
	// The kernel reads whole groups and padding, for which the following bytes serve if there are enough.
	packed, readSize := kernel.Packed{Data: d.data, Width: width}, getPackedSize(kernel.CountGroups(count)*kernel.GroupSize, width)+kernel.Padding
	if d.readBytes(getPackedSize(count, width)); d.err != nil {
		return packed, minimum
	}
	if len(packed.Data) < readSize {
		d.padded = ResizeSlice(d.padded, readSize)
		copy(d.padded, packed.Data)
		packed.Data = d.padded
	}
	d.selection = kernel.SelectRange(d.selection, 0, count)
	return packed, minimum
}
