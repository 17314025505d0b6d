package segment

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"tessel/internal/kernel"
	"tessel/internal/vector"
)

// A block in a file is its data, or a shorter compressed form. Kernels never read that form.
//
// A compressed block of integers is a header, the NULL bitmap, and then the residuals of its column's
// prediction, one byte position after the other. Random low bytes are then merely copied, and
// skewed high bytes are entropy-coded. Any other block is entropy-coded as it is.

const (
	// minCompressedRowCount amortizes the code tables.
	minCompressedRowCount = 1024
	// minSavedFraction is the inverse of the share of its size that compression must save on a block.
	minSavedFraction = 8
	// minSavedBits is what compression must also save on each integer. Decoding one takes as long as reading
	// several bytes from the page cache. See journal/scans-beyond-memory.md.
	minSavedBits = 12
	// integerHeaderSize covers the first value, the lowest residual, and the number of bytes of the residuals above that.
	integerHeaderSize = 8 + 8 + 1
)

// compressor holds the buffers that compression and decompression reuse.
type compressor struct {
	huffman            huffmanCodec
	values, references []int64
	selection          kernel.Selection
	plane              []byte
	// fileData holds a file, or a compressed block.
	fileData []byte
}

var compressorPool = sync.Pool{New: func() any { return new(compressor) }}

// appendColumn appends the last of columns, which are the leading ones of a layer, to output, which holds
// the file up to that column. It sets the column's prediction, and the extents of its blocks.
func (z *compressor) appendColumn(output []byte, columns []loadedColumn, rowCount int) []byte {
	c, reference, expectedBits := columns[len(columns)-1], loadedColumn{}, 0.0
	if c.fileOffset = uint32(len(output)); !c.hasBytes() && rowCount >= minCompressedRowCount {
		if c.prediction, expectedBits = choosePrediction(columns, rowCount); c.prediction.Kind == predictFromColumn {
			reference = columns[c.prediction.Reference]
		}
	}
	for i := range c.blocks {
		b, data, start, blockRowCount := &c.blocks[i], c.getBlockData(i), len(output), countBlockRows(i, rowCount)
		maxSize := len(data) - len(data)/minSavedFraction
		switch {
		case rowCount < minCompressedRowCount:
		case c.hasBytes():
			output = z.huffman.appendBytes(output, data)
		case float64(b.width) >= expectedBits+minSavedBits:
			output, maxSize = z.appendIntegers(output, c, reference, i, blockRowCount), min(maxSize, len(data)-blockRowCount*minSavedBits/8)
		}
		if size := len(output) - start; size == 0 || size >= maxSize {
			output = append(output[:start], data...)
		}
		b.fileEnd, b.checksum = uint32(len(output)), computeChecksum(output[start:])
	}
	return output
}

// unpackBlock returns the packed integers of the rowCount rows of one block, in the capacity of buffer.
func (z *compressor) unpackBlock(buffer []int64, c loadedColumn, blockIndex, rowCount int) []int64 {
	b := &c.blocks[blockIndex]
	z.selection = kernel.SelectRange(z.selection, 0, rowCount)
	return c.getPacked(b).UnpackInts(buffer, z.selection, b.minimum)
}

func (z *compressor) appendIntegers(output []byte, c, reference loadedColumn, blockIndex, rowCount int) []byte {
	if z.values = z.unpackBlock(z.values, c, blockIndex, rowCount); c.prediction.Kind == predictFromColumn {
		z.references = z.unpackBlock(z.references, reference, blockIndex, rowCount)
	}
	output = binary.LittleEndian.AppendUint64(output, uint64(z.values[0]))
	c.prediction.subtractFrom(z.values, z.references)
	minimum, maximum := vector.FindBounds(z.values)
	byteCount := uint8((bits.Len64(uint64(maximum-minimum)) + 7) / 8)
	output = append(binary.LittleEndian.AppendUint64(output, uint64(minimum)), byteCount)
	if b := &c.blocks[blockIndex]; b.hasNulls {
		output = append(output, c.data[b.nullsOffset:b.packedOffset]...)
	}
	z.plane = vector.ResizeSlice(z.plane, rowCount)
	for position := range byteCount {
		kernel.ExtractBytes(z.plane, z.values, minimum, 8*position)
		output = z.huffman.appendBytes(output, z.plane)
	}
	return output
}

// decodeBlock fills one block of c, a column of rowCount rows, from input, its compressed form. If c is
// predicted from another column, reference is that one, with the same block loaded.
func (z *compressor) decodeBlock(c, reference loadedColumn, blockIndex, rowCount int, input []byte) (err error) {
	if c.hasBytes() {
		_, err := z.huffman.decodeBytes(c.getBlockData(blockIndex), input)
		return err
	}
	if len(input) < integerHeaderSize {
		return errInvalidColumn
	}
	firstValue, minimum, byteCount := int64(binary.LittleEndian.Uint64(input)), int64(binary.LittleEndian.Uint64(input[8:])), input[16]
	b, rowCount, input := &c.blocks[blockIndex], countBlockRows(blockIndex, rowCount), input[integerHeaderSize:]
	if b.hasNulls {
		input = input[copy(c.data[b.nullsOffset:b.packedOffset], input):]
	}
	z.values, z.plane = vector.ResizeSlice(z.values, rowCount), vector.ResizeSlice(z.plane, rowCount)
	vector.FillSlice(z.values, minimum)
	for position := range byteCount {
		if input, err = z.huffman.decodeBytes(z.plane, input); err != nil {
			return err
		}
		kernel.AddShiftedBytes(z.values, z.plane, 8*position)
	}
	if c.prediction.Kind == predictFromColumn {
		z.references = z.unpackBlock(z.references, reference, blockIndex, rowCount)
	}
	c.prediction.addTo(z.values, z.references, firstValue)
	kernel.AppendPacked(c.data[:b.packedOffset], z.values, b.minimum, b.width)
	return nil
}
