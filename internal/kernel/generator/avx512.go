package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// laneInstructions are the AVX-512 instructions for one lane size.
type laneInstructions struct {
	laneSize                                      int
	broadcast, shiftRight, add, subtract, compare func(...operand.Op)
	compress                                      func(source, mask, destination operand.Op)
	moveMask, loadMaskBits                        func(source, destination operand.Op)
}

var (
	wideLanes = laneInstructions{
		laneSize: 8, broadcast: build.VPBROADCASTQ, shiftRight: build.VPSRLVQ, add: build.VPADDQ,
		subtract: build.VPSUBQ, compare: build.VPCMPUQ, compress: build.VPCOMPRESSQ_Z,
		moveMask: build.KMOVB, loadMaskBits: build.MOVBLZX,
	}
	narrowLanes = laneInstructions{
		laneSize: 4, broadcast: build.VPBROADCASTD, shiftRight: build.VPSRLVD, add: build.VPADDD,
		subtract: build.VPSUBD, compare: build.VPCMPUD, compress: build.VPCOMPRESSD_Z,
		moveMask: build.KMOVW, loadMaskBits: build.MOVWLZX,
	}
)

const compareLessOrEqual = 2

// avx512Reader extracts one register of values at a time. That many values
// always occupy whole bytes, so one permutation serves every step.
type avx512Reader struct {
	lanes laneInstructions
	function
	permutation, shifts, mask reg.VecVirtual
	// bytesPerMask is the size of the selection bits of one step.
	bytesPerMask int
}

func newAVX512Reader(f function, lanes laneInstructions) avx512Reader {
	r := avx512Reader{
		lanes: lanes, function: f, bytesPerMask: 8 / lanes.laneSize,
		permutation: build.ZMM(), shifts: build.ZMM(), mask: build.ZMM(),
	}
	build.VMOVDQU64(f.constants.Offset(layoutShuffleOffset), r.permutation)
	build.VMOVDQU64(f.constants.Offset(layoutShiftOffset), r.shifts)
	lanes.broadcast(f.constants.Offset(layoutMaskOffset), r.mask)
	return r
}

func (lanes laneInstructions) broadcastParameter(name string) reg.VecVirtual {
	parameter, err := build.Param(name).Resolve()
	if err != nil {
		panic(err)
	}
	values := build.ZMM()
	lanes.broadcast(parameter.Addr, values)
	return values
}

func (r avx512Reader) readValues(cursor reg.Register) reg.VecVirtual {
	values := build.ZMM()
	r.emitPrefetch(cursor)
	build.VPERMB(operand.Mem{Base: cursor}, r.permutation, values)
	r.lanes.shiftRight(r.shifts, values, values)
	build.VPANDQ(r.mask, values, values)
	build.LEAQ(operand.Mem{Base: cursor, Index: r.width, Scale: uint8(r.bytesPerMask)}, cursor)
	return values
}

func generateFilterAVX512(name string, lanes laneInstructions) {
	f := declareFilter(name)
	reader := newAVX512Reader(f, lanes)
	low, extent := lanes.broadcastParameter("low"), lanes.broadcastParameter("extent")
	inversion := loadParameter("inversion")
	concatenate := map[int]func(low, high, destination operand.Op){
		2: build.KUNPCKBW, 4: build.KUNPCKWD, 8: build.KUNPCKDQ,
	}
	f.emitGroupLoop(func(word operand.Mem, cursor reg.Register) {
		var computeMatches func(maskSize int) reg.OpmaskVirtual
		computeMatches = func(maskSize int) reg.OpmaskVirtual {
			matches := build.K()
			if maskSize > reader.bytesPerMask {
				concatenate[maskSize](computeMatches(maskSize/2), computeMatches(maskSize/2), matches)
				return matches
			}
			values := reader.readValues(cursor)
			lanes.subtract(low, values, values)
			lanes.compare(operand.U8(compareLessOrEqual), extent, values, matches)
			return matches
		}
		matches := build.GP64()
		build.KMOVQ(computeMatches(groupSize/8), matches)
		build.XORQ(inversion, matches)
		build.ANDQ(matches, word)
	})
	build.RET()
}

func generateUnpackAVX512(name, elementType string, lanes laneInstructions) {
	f := declareUnpack(name, elementType)
	reader := newAVX512Reader(f, lanes)
	base, output := lanes.broadcastParameter("base"), loadParameter("output")
	f.emitGroupLoop(func(word operand.Mem, cursor reg.Register) {
		for offset := 0; offset < groupSize/8; offset += reader.bytesPerMask {
			values := reader.readValues(cursor)
			lanes.add(base, values, values)
			selected, count := build.K(), build.GP64()
			lanes.moveMask(word.Offset(offset), selected)
			// Compressing into memory directly is microcoded on AMD Zen 4.
			lanes.compress(values, selected, values)
			build.VMOVDQU64(values, operand.Mem{Base: output})
			lanes.loadMaskBits(word.Offset(offset), count.As32())
			build.POPCNTL(count.As32(), count.As32())
			build.LEAQ(operand.Mem{Base: output, Index: count, Scale: uint8(lanes.laneSize)}, output)
		}
	})
	emitCountReturn(output, lanes.laneSize)
}
