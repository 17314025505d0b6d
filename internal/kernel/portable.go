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
}

var (
	// supportedInstructionSets is ordered from fastest to slowest.
	supportedInstructionSets = append(detectVectorInstructionSets(), instructionSet{
		name:        "portable",
		filterRange: filterRangePortable,
		unpackInts:  unpackPortable[int64],
		unpackCodes: unpackPortable[uint32],
	})
	bestInstructionSet = supportedInstructionSets[0]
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

// convertBool compiles to a flag instruction, without a branch.
func convertBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}
