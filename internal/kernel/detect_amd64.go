package kernel

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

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
	if x := cpu.X86; x.HasAVX512F && x.HasAVX512BW && x.HasAVX512DQ && x.HasAVX512VL && x.HasAVX512VBMI && x.HasBMI2 {
		sets = append(sets, newAVX512InstructionSet())
	}
	if cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT {
		sets = append(sets, newAVX2InstructionSet())
	}
	return sets
}

// getPrefetchDistance returns how many bytes ahead of its reads a kernel prefetches, within the data. The
// processor's own prefetcher stops at each page, which halves the speed of unpacking from main memory.
func (p Packed) getPrefetchDistance(selection Selection) uint64 {
	const maxDistance = 4096
	return uint64(min(len(p.Data)-len(selection)*int(p.Width)*8, maxDistance))
}

type filterKernel func(data *byte, width, prefetchDistance uint64, constants *layout, selection []uint64, low, extent, inversion uint64)

func newRangeFilter(filterWide, filterNarrow filterKernel, wide, narrow *[65]layout) func(Packed, Selection, Range) {
	return func(p Packed, selection Selection, accepted Range) {
		filter, layouts := filterWide, wide
		if p.Width <= MaxCodeWidth {
			filter, layouts = filterNarrow, narrow
		}
		filter(&p.Data[0], uint64(p.Width), p.getPrefetchDistance(selection), &layouts[p.Width], selection,
			accepted.Low, accepted.High-accepted.Low, accepted.getInversionMask())
	}
}

// packLayout holds, for 8 values of one width, their bit offsets and then two byte permutations, which
// place the values with even and with odd indexes. The high bit of a permutation's byte marks it as used.
type packLayout = [3 * 64]byte

func newAVX512Packer() func(output []byte, values []int64, base int64, width uint8) {
	const laneCount, isUsed = 8, 0x80
	layouts := new([65]packLayout)
	for width := range layouts {
		for lane := range laneCount {
			layouts[width][8*lane] = byte(lane * width % 8)
			for i, first := 0, lane*width/8; 8*(first+i) < (lane+1)*width; i++ {
				layouts[width][64+64*(lane%2)+first+i] = isUsed | byte(8*lane+i)
			}
		}
	}
	return func(output []byte, values []int64, base int64, width uint8) {
		// From 8 bits on, no byte has parts of two values of one parity.
		if width < 8 {
			packNarrowAVX512(&output[0], values, base, uint64(width), computeMask(width)*0x0101010101010101)
		} else {
			packWideAVX512(&output[0], values, base, uint64(width), &layouts[width])
		}
	}
}

func newAVX512InstructionSet() instructionSet {
	wide, narrow := buildLayouts(8, 64), buildLayouts(4, 64)
	set := instructionSet{
		name: "avx512", depositBits: depositBitsBMI2, selectInBitmap: selectInBitmapAVX512, prefetch: prefetchAMD64, pack: newAVX512Packer(),
		findIntBounds: findIntBoundsAVX512, findCodeBounds: findCodeBoundsAVX512,
		gatherCodes: gatherCodesAVX512, gatherInts: gatherIntsAVX512,
		computeOffsets: computeOffsetsAVX512, combineCodes: combineCodesAVX512,
		selectNotEqual: selectNotEqualAVX512, selectFalse: selectFalseAVX512, convertBits: convertBitsAVX512,
		addChecked: addCheckedAVX2, subtractChecked: subtractCheckedAVX2, multiply: multiplyAVX512,
		selectInRange: selectInRangeAVX512, extractBytes: extractBytesAVX512, addShiftedBytes: addShiftedBytesAVX512,
		filterRange: newRangeFilter(filterWideAVX512, filterNarrowAVX512, wide, narrow),
		unpackInts: func(p Packed, selection Selection, base int64, output []int64) int {
			return unpackIntsAVX512(&p.Data[0], uint64(p.Width), p.getPrefetchDistance(selection), &wide[p.Width], selection, uint64(base), &output[0])
		},
		unpackCodes: func(p Packed, selection Selection, base uint32, output []uint32) int {
			return unpackCodesAVX512(&p.Data[0], uint64(p.Width), p.getPrefetchDistance(selection), &narrow[p.Width], selection, uint64(base), &output[0])
		},
	}
	for groupCount := 2; groupCount <= MaxFewGroups; groupCount++ {
		if set.sumGroups[groupCount], set.countGroups[groupCount] = sum8GroupsAVX512, count8GroupsAVX512; groupCount <= 4 {
			set.sumGroups[groupCount] = sum4GroupsAVX512
		}
	}
	set.sumGroups[1] = sum1GroupsAVX512
	return set
}

func newAVX2InstructionSet() instructionSet {
	wide, narrow := buildLayouts(8, 16), buildLayouts(4, 16)
	set := instructionSet{
		name: "avx2", depositBits: depositBitsPortable, prefetch: prefetchAMD64,
		findIntBounds: findIntBoundsAVX2, findCodeBounds: findCodeBoundsAVX2, combineCodes: combineCodesAVX2, gatherCodes: gatherFewCodesAVX2,
		selectNotEqual: selectNotEqualAVX2, selectFalse: selectFalseAVX2, addShiftedBytes: addShiftedBytesAVX2,
		addChecked: addCheckedAVX2, subtractChecked: subtractCheckedAVX2,
		filterRange: newRangeFilter(filterWideAVX2, filterNarrowAVX2, wide, narrow),
		unpackInts: func(p Packed, selection Selection, base int64, output []int64) int {
			unpack, layouts := unpackWideIntsAVX2, wide
			if p.Width <= MaxCodeWidth {
				unpack, layouts = unpackNarrowIntsAVX2, narrow
			}
			return unpack(&p.Data[0], uint64(p.Width), p.getPrefetchDistance(selection), &layouts[p.Width], selection, uint64(base), &output[0])
		},
		unpackCodes: func(p Packed, selection Selection, base uint32, output []uint32) int {
			return unpackCodesAVX2(&p.Data[0], uint64(p.Width), p.getPrefetchDistance(selection), &narrow[p.Width], selection, uint64(base), &output[0])
		},
	}
	// With more groups, the accumulators of AVX2 cost as much as the updates in memory.
	for groupCount := 2; groupCount <= 4; groupCount++ {
		set.sumGroups[groupCount], set.countGroups[groupCount] = sum4GroupsAVX2, count4GroupsAVX2
	}
	set.sumGroups[1] = sum1GroupsAVX2
	return set
}

// gatherFewCodesAVX2 handles a table that fits one register. The gather instruction
// of processors without AVX-512 is no faster than scalar loads.
func gatherFewCodesAVX2(output, table, indexes []uint32, addend uint64) int {
	var lanes [8]uint32
	if len(table) == 0 || len(table) > len(lanes) {
		return 0
	}
	for i, value := range table {
		lanes[i] = value + uint32(addend)
	}
	return permuteCodesAVX2(output, indexes, &lanes, uint64(len(table)-1))
}
