package segment

import (
	"fmt"
	"math"
	"sync/atomic"
	"unsafe"

	"tessel/internal/kernel"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// blockSize is the number of rows in every block of a segment but the last.
const blockSize = vector.BatchSize

// encoding says what the packed integers of a column mean.
type encoding uint8

const (
	// encodingInteger packs integers or fixed-point coefficients.
	encodingInteger encoding = iota
	// encodingFloat packs the results of encodeFloat.
	encodingFloat
	// encodingDictionary packs codes. NULL is an entry of the dictionary.
	encodingDictionary
	// encodingString packs offsets into the bytes that follow them.
	encodingString
	// encodingDatum is encodingString for the output of types.AppendDatum.
	encodingDatum
)

// block describes one column of up to blockSize rows. Its data is a NULL bitmap if
// hasNulls is set, then the packed offsets from minimum, then any string bytes.
type block struct {
	// minimum and maximum bound the packed integers of the rows that are not NULL.
	minimum, maximum int64
	// Positions in the column's data.
	nullsOffset, packedOffset, textOffset uint32
	// Row i's bytes start at textOffset + i*minLength + packed[i], so strings of
	// one length need no bits. Such a block packs one more integer than it has rows.
	minLength uint32
	// fileEnd is the offset in the file after the stored form of the block, which has that checksum.
	fileEnd, checksum uint32
	width             uint8
	hasNulls          bool
}

// column is one column of a layer. Only data and lastRefusal change once the layer is in its table.
type column struct {
	valueType types.Type
	encoding  encoding
	scale     int
	blocks    []block
	// onlyBlock backs blocks if there is one, which saves small segments a cache miss.
	onlyBlock [1]block
	// dictionary is set for encodingDictionary.
	dictionary *dictionary

	// data points to size bytes. It is nil while the column is only in the layer's file.
	data atomic.Pointer[byte]
	size int
	// lastRefusal is the reading of Store.clock when the column was last read and did not fit in memory, or 0.
	lastRefusal atomic.Int64

	fileOffset uint32
	// prediction applies to the blocks that are compressed in the file.
	prediction prediction
}

func countBlocks(rowCount int) int { return (rowCount + blockSize - 1) / blockSize }

// countBlockRows returns the number of rows in one block of a layer with rowCount rows.
func countBlockRows(blockIndex, rowCount int) int {
	return min(blockSize, rowCount-blockIndex*blockSize)
}

// getFileOffset returns the start of a block in the file. blockIndex may be the number of blocks.
func (c *column) getFileOffset(blockIndex int) int64 {
	if blockIndex == 0 {
		return int64(c.fileOffset)
	}
	return int64(c.blocks[blockIndex-1].fileEnd)
}

// getDataOffset returns the start of a block in the data. blockIndex may be the number of blocks.
func (c *column) getDataOffset(blockIndex int) int {
	if blockIndex == len(c.blocks) {
		return c.size - kernel.Padding
	} else if b := &c.blocks[blockIndex]; b.hasNulls {
		return int(b.nullsOffset)
	}
	return int(c.blocks[blockIndex].packedOffset)
}

func (c *column) getBlockSize(blockIndex int) int {
	return c.getDataOffset(blockIndex+1) - c.getDataOffset(blockIndex)
}

// getResident returns the column with its data, if that is in memory.
func (c *column) getResident() (loaded loadedColumn, isResident bool) {
	if data := c.data.Load(); data != nil {
		return loadedColumn{c, unsafe.Slice(data, c.size)}, true
	}
	return loadedColumn{column: c}, false
}

// loadedColumn is a column with its data, which eviction cannot take away.
type loadedColumn struct {
	*column
	data []byte
}

func (c loadedColumn) getBlockData(blockIndex int) []byte {
	return c.data[c.getDataOffset(blockIndex):c.getDataOffset(blockIndex+1)]
}

func (c loadedColumn) getPacked(b *block) kernel.Packed {
	return kernel.Packed{Data: c.data[b.packedOffset:], Width: b.width}
}

func (c loadedColumn) getNulls(b *block) kernel.Packed {
	return kernel.Packed{Data: c.data[b.nullsOffset:], Width: 1}
}

func (c loadedColumn) getBytes(b *block, row int) []byte {
	offsets, start := c.getPacked(b), uint64(b.textOffset)+uint64(row)*uint64(b.minLength)
	return c.data[start+offsets.Get(row) : start+uint64(b.minLength)+offsets.Get(row+1)]
}

// viewString returns data, which must never change, as a string without copying.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// hasBytes reports whether the packed integers are offsets into bytes, rather than values.
func (c *column) hasBytes() bool { return c.encoding == encodingString || c.encoding == encodingDatum }

// getInteger returns the packed integer of one row of the layer.
func (c loadedColumn) getInteger(layerRow int) int64 {
	b := &c.blocks[uint(layerRow)/blockSize]
	return b.minimum + int64(c.getPacked(b).Get(int(uint(layerRow)%blockSize)))
}

// getDatum returns the value of one row of the layer.
func (c loadedColumn) getDatum(layerRow int) types.Datum {
	b, row := &c.blocks[layerRow/blockSize], layerRow%blockSize
	switch {
	case b.hasNulls && c.getNulls(b).Get(row) != 0:
		return types.Null
	case c.encoding == encodingString:
		return types.NewString(viewString(c.getBytes(b, row)))
	case c.encoding == encodingDatum:
		return decodeDatum(c.getBytes(b, row))
	}
	value := c.getInteger(layerRow)
	switch {
	case c.encoding == encodingDictionary:
		return c.dictionary.getValues().Get(int(value))
	case c.encoding == encodingFloat:
		return types.NewFloat(decodeFloat(value))
	case c.valueType.Class() == types.ClassNumeric:
		return types.NewNumeric(types.NumericFromFixed(value, c.scale))
	}
	return types.NewInt(value)
}

// encodeFloat returns an integer that orders as value does, except that -0 precedes
// 0 and a NaN with the sign bit set precedes every number.
func encodeFloat(value float64) int64 {
	bits := int64(math.Float64bits(value))
	return bits ^ bits>>63&math.MaxInt64
}

func decodeFloat(encoded int64) float64 {
	return math.Float64frombits(uint64(encoded ^ encoded>>63&math.MaxInt64))
}

func decodeDatum(data []byte) types.Datum {
	value, isValid := types.ViewDatum(data)
	if !isValid {
		panic(fmt.Sprintf("a segment holds an invalid datum of %d bytes", len(data)))
	}
	return value
}

// blockDecoder holds the buffers that decoding reuses.
type blockDecoder struct {
	rows       []uint32
	ints, ends []int64
	// bounds is a selection, shifted by one row.
	bounds kernel.Selection
	// copiesBytes is set if decoded values must not reference the column's data.
	copiesBytes bool
}

// locateBytes sets rows to the selected rows, ints to their packed offsets, and ends to those of the rows after them.
func (d *blockDecoder) locateBytes(c loadedColumn, b *block, selection kernel.Selection) {
	d.rows = selection.ListRows(d.rows)
	d.bounds = d.bounds[:0]
	var carry uint64
	for _, word := range selection {
		d.bounds, carry = append(d.bounds, word<<1|carry), word>>(kernel.GroupSize-1)
	}
	if carry != 0 {
		d.bounds = append(d.bounds, carry)
	}
	d.ints = c.getPacked(b).UnpackInts(d.ints, selection, int64(b.textOffset))
	d.ends = c.getPacked(b).UnpackInts(d.ends, d.bounds, int64(b.textOffset)+int64(b.minLength))
}

// getBytes returns the bytes of the row at index of those that locateBytes has found.
func (d *blockDecoder) getBytes(c loadedColumn, b *block, index int) []byte {
	start := int64(d.rows[index]) * int64(b.minLength)
	return c.data[start+d.ints[index] : start+d.ends[index]]
}

// copyBytes copies the bytes that locateBytes has found, and returns a column in which getBytes finds the copies.
func (d *blockDecoder) copyBytes(c loadedColumn, b *block) loadedColumn {
	size := int64(0)
	for i := range d.rows {
		size += d.ends[i] - d.ints[i]
	}
	copied := make([]byte, 0, size)
	for i := range d.rows {
		start := len(copied)
		copied = append(copied, d.getBytes(c, b, i)...)
		d.rows[i], d.ints[i], d.ends[i] = 0, int64(start), int64(len(copied))
	}
	return loadedColumn{c.column, copied}
}

// decode replaces output with the selected rows of one block.
func (d *blockDecoder) decode(c loadedColumn, b *block, selection kernel.Selection, output *vector.Vector) {
	output.Reset(c.valueType)
	source := c
	if c.hasBytes() {
		if d.locateBytes(c, b, selection); d.copiesBytes {
			source = d.copyBytes(c, b)
		}
	}
	switch c.encoding {
	case encodingInteger:
		output.Ints = c.getPacked(b).UnpackInts(output.Ints, selection, b.minimum)
		output.Length, output.Scale = len(output.Ints), c.scale
	case encodingFloat:
		d.ints = c.getPacked(b).UnpackInts(d.ints, selection, b.minimum)
		output.Resize(len(d.ints))
		for i, bits := range d.ints {
			output.Floats[i] = decodeFloat(bits)
		}
	case encodingDictionary:
		output.Codes = c.getPacked(b).UnpackCodes(output.Codes, selection, uint32(b.minimum))
		output.Length, output.Dictionary = len(output.Codes), c.dictionary.getValues()
	case encodingString:
		output.Resize(len(d.rows))
		for i := range output.Strings {
			output.Strings[i] = viewString(d.getBytes(source, b, i))
		}
	case encodingDatum:
		output.Datums, output.Length = vector.ResizeSlice(output.Datums, len(d.rows)), len(d.rows)
		for i := range output.Datums {
			output.Datums[i] = decodeDatum(d.getBytes(source, b, i))
		}
	}
	if b.hasNulls {
		d.rows = c.getNulls(b).UnpackCodes(d.rows, selection, 0)
		kernel.ConvertBits(output.EnsureNulls(), d.rows)
	}
}
