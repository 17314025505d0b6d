package segment

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"tessel/internal/kernel"
	"tessel/internal/vector"
)

// A column in a file is its data, or a shorter compressed form. Kernels never read that form.
//
// A compressed column of integers is an integerHeader, the NULL bitmaps, and then the residuals of
// its prediction, one byte position after the other. Random low bytes are then merely copied, and
// skewed high bytes are entropy-coded. Any other column is entropy-coded as it is.

const (
	// minCompressedRowCount amortizes the code tables.
	minCompressedRowCount = 1024
	// minSavedFraction is the inverse of the share of its size that compression must save on a column.
	minSavedFraction = 8
)

type integerHeader struct {
	Prediction prediction
	// The residuals less MinResidual fit ByteCount bytes.
	MinResidual int64
	ByteCount   uint8
}

// compressor holds the buffers that compression and decompression reuse.
type compressor struct {
	huffman                      huffmanCodec
	values, references, unpacked []int64
	selection                    kernel.Selection
	plane                        []byte
	// fileData holds a file, or a compressed column.
	fileData []byte
	// referenceData holds a column that was read only for the prediction of another.
	referenceData []byte
}

var compressorPool = sync.Pool{New: func() any { return new(compressor) }}

// appendColumn appends the last of columns, which are the leading ones of a segment.
func (z *compressor) appendColumn(output []byte, columns []loadedColumn, rowCount int) ([]byte, error) {
	c, start := columns[len(columns)-1], len(output)
	if rowCount >= minCompressedRowCount {
		var err error
		if c.hasBytes() {
			output = z.huffman.appendBytes(output, c.data)
		} else {
			output, err = z.appendIntegers(output, columns, rowCount)
		}
		if err != nil || len(output)-start < c.size-c.size/minSavedFraction {
			return output, err
		}
	}
	return append(output[:start], c.data...), nil
}

// unpackColumn returns the packed integer of every row, in the capacity of buffer.
func (z *compressor) unpackColumn(buffer []int64, c loadedColumn, rowCount int) []int64 {
	buffer = buffer[:0]
	for i := range c.blocks {
		z.selection = kernel.SelectRange(z.selection, 0, min(blockSize, rowCount-i*blockSize))
		z.unpacked = c.getPacked(&c.blocks[i]).UnpackInts(z.unpacked, z.selection, c.blocks[i].minimum)
		buffer = append(buffer, z.unpacked...)
	}
	return buffer
}

func (z *compressor) appendIntegers(output []byte, columns []loadedColumn, rowCount int) ([]byte, error) {
	c, header := columns[len(columns)-1], integerHeader{Prediction: choosePrediction(columns, rowCount)}
	if z.values = z.unpackColumn(z.values, c, rowCount); header.Prediction.Kind == predictFromColumn {
		z.references = z.unpackColumn(z.references, columns[header.Prediction.Reference], rowCount)
	}
	header.Prediction.subtractFrom(z.values, z.references)
	minimum, maximum := vector.FindBounds(z.values)
	header.MinResidual, header.ByteCount = minimum, uint8((bits.Len64(uint64(maximum-minimum))+7)/8)
	output, err := binary.Append(output, binary.LittleEndian, &header)
	for i := range c.blocks {
		if b := &c.blocks[i]; b.hasNulls {
			output = append(output, c.data[b.nullsOffset:b.packedOffset]...)
		}
	}
	z.plane = vector.ResizeSlice(z.plane, rowCount)
	for position := range header.ByteCount {
		kernel.ExtractBytes(z.plane, z.values, minimum, 8*position)
		output = z.huffman.appendBytes(output, z.plane)
	}
	return output, err
}

// decodeColumn fills the data of c from input, its compressed form. loadColumn returns an earlier column.
func (z *compressor) decodeColumn(c loadedColumn, input []byte, rowCount int, loadColumn func(ordinal int) (loadedColumn, error)) error {
	if c.hasBytes() {
		_, err := z.huffman.decodeBytes(c.data, input)
		return err
	}
	var header integerHeader
	length, err := binary.Decode(input, binary.LittleEndian, &header)
	if err != nil {
		return err
	}
	input = input[length:]
	for i := range c.blocks {
		if b := &c.blocks[i]; b.hasNulls {
			input = input[copy(c.data[b.nullsOffset:b.packedOffset], input):]
		}
	}
	if err := z.decodeResiduals(&header, input, rowCount); err != nil {
		return err
	}
	if header.Prediction.Kind == predictFromColumn {
		reference, err := loadColumn(int(header.Prediction.Reference))
		if err != nil {
			return err
		}
		z.references = z.unpackColumn(z.references, reference, rowCount)
	}
	header.Prediction.addTo(z.values, z.references)
	for i := range c.blocks {
		b := &c.blocks[i]
		kernel.AppendPacked(c.data[:b.packedOffset], z.values[i*blockSize:min((i+1)*blockSize, rowCount)], b.minimum, b.width)
	}
	return nil
}

func (z *compressor) decodeResiduals(header *integerHeader, input []byte, rowCount int) (err error) {
	z.values, z.plane = vector.ResizeSlice(z.values, rowCount), vector.ResizeSlice(z.plane, rowCount)
	vector.FillSlice(z.values, header.MinResidual)
	for position := range header.ByteCount {
		if input, err = z.huffman.decodeBytes(z.plane, input); err != nil {
			return err
		}
		kernel.AddShiftedBytes(z.values, z.plane, 8*position)
	}
	return nil
}
