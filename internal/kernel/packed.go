package kernel

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"unsafe"
)

const (
	// Padding is the number of readable bytes that must follow the last group.
	Padding = 64
	// MaxCodeWidth is the largest width that UnpackCodes accepts: such a value
	// fits a 32-bit load at any bit offset.
	MaxCodeWidth = 25
	// maxUnalignedWidth is the largest width that fits a 64-bit load at any bit offset.
	maxUnalignedWidth = 57
	// outputSlack is the number of elements that a vector store may write past the result.
	outputSlack = 16
)

// Packed is an array of unsigned integers of Width bits each, least significant bit first.
type Packed struct {
	// Data holds whole groups, followed by at least Padding arbitrary bytes.
	Data []byte
	// Width is at most maxUnalignedWidth, or 64.
	Width uint8
}

// ChooseWidth returns the smallest supported width that holds maxValue.
func ChooseWidth(maxValue uint64) uint8 {
	if width := bits.Len64(maxValue); width <= maxUnalignedWidth {
		return uint8(width)
	}
	return 64
}

// AppendPacked appends the offsets of values from base, filling the last group
// with zeros. Each offset must fit width bits. The caller adds the Padding.
func AppendPacked(buffer []byte, values []int64, base int64, width uint8) []byte {
	if width == 0 {
		return buffer
	}
	start, size := len(buffer), CountGroups(len(values))*int(width)*8
	buffer = slices.Grow(buffer, size)[:start+size]
	output := buffer[start:]
	if done := len(values) / GroupSize * GroupSize; done > 0 && bestInstructionSet.pack != nil {
		bestInstructionSet.pack(output, values[:done], base, width)
		output, values = output[done*int(width)/8:], values[done:]
	}
	var word uint64
	var bitCount uint
	for _, value := range values {
		offset := uint64(value - base)
		word |= offset << (bitCount % 64)
		if bitCount += uint(width); bitCount >= 64 {
			binary.LittleEndian.PutUint64(output, word)
			output = output[8:]
			bitCount -= 64
			word = offset >> (uint(width) - bitCount)
		}
	}
	clear(output)
	if bitCount > 0 {
		binary.LittleEndian.PutUint64(output, word)
	}
	return buffer
}

// Prefetch starts loading data into the processor's cache, and does not wait for it.
func Prefetch(data []byte) {
	if bestInstructionSet.prefetch != nil {
		bestInstructionSet.prefetch(data)
	}
}

func computeMask(width uint8) uint64 { return 1<<width - 1 }

// Get returns the value at row.
func (p Packed) Get(row int) uint64 {
	bitOffset := uint(row) * uint(p.Width)
	return binary.LittleEndian.Uint64(p.Data[bitOffset/8:]) >> (bitOffset % 8) & computeMask(p.Width)
}

// Range is the set of the values from Low to High inclusive, or its complement.
type Range struct {
	// Low <= High, and High fits the width of the array that is filtered.
	Low, High    uint64
	IsComplement bool
}

// getInversionMask returns the word that, by exclusive or, turns the matches of
// [Low, High] into the matches of r.
func (r Range) getInversionMask() uint64 {
	if r.IsComplement {
		return ^uint64(0)
	}
	return 0
}

// FilterRange deselects the rows whose value is not in accepted.
func (p Packed) FilterRange(selection Selection, accepted Range) {
	p.checkBounds(selection)
	bestInstructionSet.filterRange(p, selection, accepted)
}

// FilterSet deselects the rows whose value v has isAccepted[v] false.
func (p Packed) FilterSet(selection Selection, isAccepted []bool) {
	for group, word := range selection {
		var matches uint64
		for ; word != 0; word &= word - 1 {
			bit := bits.TrailingZeros64(word)
			matches |= convertBool(isAccepted[p.Get(group*GroupSize+bit)]) << bit
		}
		selection[group] = matches
	}
}

// UnpackInts returns base plus the value of each selected row, reusing buffer.
func (p Packed) UnpackInts(buffer []int64, selection Selection, base int64) []int64 {
	p.checkBounds(selection)
	output := reserveOutput(buffer, selection)
	return output[:bestInstructionSet.unpackInts(p, selection, base, output)]
}

// UnpackCodes is UnpackInts for widths up to MaxCodeWidth, with 32-bit results.
func (p Packed) UnpackCodes(buffer []uint32, selection Selection, base uint32) []uint32 {
	if p.Width > MaxCodeWidth {
		panic(fmt.Sprintf("width %d exceeds MaxCodeWidth %d", p.Width, MaxCodeWidth))
	}
	p.checkBounds(selection)
	output := reserveOutput(buffer, selection)
	return output[:bestInstructionSet.unpackCodes(p, selection, base, output)]
}

func reserveOutput[T any](buffer []T, selection Selection) []T {
	length := len(selection)*GroupSize + outputSlack
	return slices.Grow(buffer[:0], length)[:length]
}

// checkBounds stands in for the bounds checks that the assembly omits.
func (p Packed) checkBounds(selection Selection) {
	if len(p.Data) < len(selection)*int(p.Width)*8+Padding {
		panic(fmt.Sprintf("%d bytes are too few for %d groups of width %d", len(p.Data), len(selection), p.Width))
	}
}

// PrefetchValue is Prefetch for the memory of *value, without what that points to.
func PrefetchValue[T any](value *T) {
	Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value)))
}
