package kernel

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL &&
	cpu.X86.HasAVX512VBMI && cpu.X86.HasBMI2

// layout holds the constants with which the assembly extracts the values of one
// width. The generator depends on these offsets.
type layout = [layoutSize]byte

const (
	layoutShuffleOffset = 0   // 64 bytes: the source byte of each byte of the lanes.
	layoutShiftOffset   = 64  // 64 bytes: the bit offset of each lane's value.
	layoutMaskOffset    = 128 // 8 bytes: the low width bits.
	layoutLoadOffset    = 136 // Four 8-byte offsets of AVX2's 16-byte loads.
	layoutSize          = 168
)

// buildLayouts returns the layout of each width, for lanes of laneSize bytes and
// a shuffle instruction that selects among loadSize bytes.
func buildLayouts(laneSize, loadSize int) *[65]layout {
	layouts := new([65]layout)
	lanesPerLoad := loadSize / laneSize
	for width := range layouts {
		constants := layouts[width][:]
		binary.LittleEndian.PutUint64(constants[layoutMaskOffset:], computeMask(uint8(width)))
		for lane := range 64 / laneSize {
			load := lane / lanesPerLoad
			loadOffset := load * lanesPerLoad * width / 8
			binary.LittleEndian.PutUint64(constants[layoutLoadOffset+8*load:], uint64(loadOffset))
			constants[layoutShiftOffset+lane*laneSize] = byte(lane * width % 8)
			for i := range laneSize {
				constants[layoutShuffleOffset+lane*laneSize+i] = byte(lane*width/8 - loadOffset + i)
			}
		}
	}
	return layouts
}

func detectVectorInstructionSets() []instructionSet {
	var sets []instructionSet
	if hasAVX512 {
		sets = append(sets, newAVX512InstructionSet())
	}
	if cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT {
		sets = append(sets, newAVX2InstructionSet())
	}
	return sets
}

func newAVX512InstructionSet() instructionSet {
	wide, narrow := buildLayouts(8, 64), buildLayouts(4, 64)
	return instructionSet{
		name: "avx512",
		filterRange: func(p Packed, selection Selection, accepted Range) {
			filter, layouts := filterWideAVX512, wide
			if p.Width <= MaxCodeWidth {
				filter, layouts = filterNarrowAVX512, narrow
			}
			filter(&p.Data[0], uint64(p.Width), &layouts[p.Width], selection,
				accepted.Low, accepted.High-accepted.Low, accepted.getInversionMask())
		},
		unpackInts: func(p Packed, selection Selection, base int64, output []int64) int {
			return unpackIntsAVX512(&p.Data[0], uint64(p.Width), &wide[p.Width], selection, uint64(base), &output[0])
		},
		unpackCodes: func(p Packed, selection Selection, base uint32, output []uint32) int {
			return unpackCodesAVX512(&p.Data[0], uint64(p.Width), &narrow[p.Width], selection, uint64(base), &output[0])
		},
	}
}

func newAVX2InstructionSet() instructionSet {
	layouts := buildLayouts(8, 16)
	return instructionSet{
		name: "avx2",
		filterRange: func(p Packed, selection Selection, accepted Range) {
			filterAVX2(&p.Data[0], uint64(p.Width), &layouts[p.Width], selection,
				accepted.Low, accepted.High-accepted.Low, accepted.getInversionMask())
		},
		unpackInts: func(p Packed, selection Selection, base int64, output []int64) int {
			return unpackIntsAVX2(&p.Data[0], uint64(p.Width), &layouts[p.Width], selection, uint64(base), &output[0])
		},
		unpackCodes: func(p Packed, selection Selection, base uint32, output []uint32) int {
			return unpackCodesAVX2(&p.Data[0], uint64(p.Width), &layouts[p.Width], selection, uint64(base), &output[0])
		},
	}
}
