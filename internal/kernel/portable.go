package kernel

import (
	"encoding/binary"
	"math/bits"
)

// instructionSet is one implementation of the kernels. The unpack functions
// return the number of values written to output.
type instructionSet struct {
	name        string
	filterRange func(packed Packed, selection Selection, accepted Range)
	unpackInts  func(packed Packed, selection Selection, base int64, output []int64) int
	unpackCodes func(packed Packed, selection Selection, base uint32, output []uint32) int

	// pack fills output with values, which are whole groups. It may be nil.
	pack func(output []byte, values []int64, base int64, width uint8)
	// depositBits moves the low bits of source to the positions of the set bits of mask.
	depositBits func(source, mask uint64) uint64
	// prefetch may be nil.
	prefetch func(data []byte)

	// Each array kernel processes a prefix, and returns its length. Any may be nil.
	// The lanes of the bounds receive values of the array that include its extremes.
	findIntBounds               func(values []int64, lanes *[16]int64) int
	findCodeBounds              func(values []uint32, lanes *[32]uint32) int
	gatherCodes                 func(output, table, indexes []uint32, addend uint64) int
	gatherInts                  func(output, table []int64, indexes []uint32) int
	computeOffsets              func(output []uint32, values []int64, base int64, limit uint64) int
	combineCodes                func(output, high, low []uint32, factor uint64) int
	selectNotEqual              func(rows, values []uint32, excluded uint64) (done, count int)
	selectInRange               func(rows []uint32, values []int64, first, extent uint64) (done, count int)
	selectInBitmap              func(rows []uint32, values []int64, bitmap *uint64, base int64, bitCount uint64) (done, count int)
	selectFalse                 func(rows []uint32, values []bool) (done, count int)
	convertBits                 func(output []bool, bits []uint32) int
	extractBytes                func(output []byte, values []int64, base int64, shift uint64) int
	addShiftedBytes             func(sums []int64, values []byte, shift uint64) int
	multiply                    func(output, left, right []int64) int
	addChecked, subtractChecked func(output, left, right []int64) (done int, overflowMask uint32)
	// sumGroups and countGroups are indexed by the number of groups. The element after
	// the sums receives the OR of the magnitudes, or of the magnitudes less 1.
	sumGroups   [MaxFewGroups + 1]func(groups []uint32, values []int64, totals *[MaxFewGroups + 1]int64) int
	countGroups [MaxFewGroups + 1]func(groups []uint32, totals *[MaxFewGroups]uint32) int
}

var (
	// supportedInstructionSets is ordered from fastest to slowest.
	supportedInstructionSets = append(detectVectorInstructionSets(), instructionSet{
		name:        "portable",
		filterRange: filterRangePortable,
		depositBits: depositBitsPortable,
		unpackInts:  unpackPortable[int64],
		unpackCodes: unpackPortable[uint32],
	})
	bestInstructionSet = &supportedInstructionSets[0]
)

func filterRangePortable(packed Packed, selection Selection, accepted Range) {
	width, mask := uint(packed.Width), computeMask(packed.Width)
	extent, inversion := accepted.High-accepted.Low, accepted.getInversionMask()
	for group, word := range selection {
		if word == 0 {
			continue
		}
		data := packed.Data[uint(group)*width*8:]
		var matches uint64
		for bit := range uint(GroupSize) {
			value := binary.LittleEndian.Uint64(data[bit*width/8:]) >> (bit * width % 8) & mask
			matches |= convertBool(value-accepted.Low <= extent) << bit
		}
		selection[group] = word & (matches ^ inversion)
	}
}

func unpackPortable[T int64 | uint32](packed Packed, selection Selection, base T, output []T) int {
	width, mask := uint(packed.Width), computeMask(packed.Width)
	count := 0
	for group, word := range selection {
		data := packed.Data[uint(group)*width*8:]
		for ; word != 0; word &= word - 1 {
			bitOffset := uint(bits.TrailingZeros64(word)) * width
			output[count] = base + T(binary.LittleEndian.Uint64(data[bitOffset/8:])>>(bitOffset%8)&mask)
			count++
		}
	}
	return count
}

func depositBitsPortable(source, mask uint64) (result uint64) {
	for ; source != 0; source, mask = source>>1, mask&(mask-1) {
		result |= mask & -mask & -(source & 1)
	}
	return result
}

// convertBool compiles to a flag instruction, without a branch.
func convertBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}
