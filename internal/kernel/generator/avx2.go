package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const avx2LaneCount = 4

// avx2Reader extracts four values at a time. VPSHUFB selects within 16 bytes,
// so each pair of values has its own load; the pattern repeats every 8 values.
type avx2Reader struct {
	function
	mask reg.VecVirtual
	// values is shared by all steps: avo treats a partly written register as live
	// from the function's start, and would run out of AVX2 registers.
	values reg.VecVirtual
}

func newAVX2Reader(f function) avx2Reader {
	r := avx2Reader{function: f, mask: build.YMM(), values: build.YMM()}
	build.VPBROADCASTQ(f.constants.Offset(layoutMaskOffset), r.mask)
	return r
}

func (r avx2Reader) readValues(cursor reg.Register, step int) reg.VecVirtual {
	half := step % 2
	values, offset := r.values, build.GP64()
	source := operand.Mem{Base: cursor, Index: offset, Scale: 1}
	build.MOVQ(r.constants.Offset(layoutLoadOffset+16*half), offset)
	build.VMOVDQU(source, values.AsX())
	build.MOVQ(r.constants.Offset(layoutLoadOffset+16*half+8), offset)
	build.VINSERTI128(operand.U8(1), source, values, values)
	build.VPSHUFB(r.constants.Offset(layoutShuffleOffset+32*half), values, values)
	build.VPSRLVQ(r.constants.Offset(layoutShiftOffset+32*half), values, values)
	build.VPAND(r.mask, values, values)
	if half == 1 {
		build.ADDQ(r.width, cursor)
	}
	return values
}

func broadcastAVX2(value reg.Register) reg.VecVirtual {
	values := build.YMM()
	build.VMOVQ(value, values.AsX())
	build.VPBROADCASTQ(values.AsX(), values)
	return values
}

func generateFilterAVX2() {
	f := declareFilter("filterAVX2")
	reader := newAVX2Reader(f)
	build.Comment("AVX2 compares signed integers only, so both sides have their sign bit inverted.")
	broadcastBiased := func(name string) reg.VecVirtual {
		value := loadParameter(name)
		build.BTCQ(operand.U8(63), value)
		return broadcastAVX2(value)
	}
	low, extent := broadcastBiased("low"), broadcastBiased("extent")
	inversion := loadParameter("inversion")
	build.NOTQ(inversion)
	f.emitGroupLoop(func(word operand.Mem, cursor reg.Register) {
		mismatches := build.GP64()
		build.XORL(mismatches.As32(), mismatches.As32())
		for step := range groupSize / avx2LaneCount {
			values, stepBits := reader.readValues(cursor, step), build.GP64()
			build.VPSUBQ(low, values, values)
			build.VPCMPGTQ(extent, values, values)
			build.VMOVMSKPD(values, stepBits.As32())
			build.SHLQ(operand.U8(step*avx2LaneCount), stepBits)
			build.ORQ(stepBits, mismatches)
		}
		build.XORQ(inversion, mismatches)
		build.ANDQ(mismatches, word)
	})
	build.RET()
}

// declareCompressTable emits, for each 4-bit mask, the VPERMD indexes that move
// the low elementSize bytes of the selected lanes to the front.
func declareCompressTable(name string, elementSize int) operand.Mem {
	table := build.GLOBL(name+"Table", build.RODATA|build.NOPTR)
	for mask := range 1 << avx2LaneCount {
		var indexes [2 * avx2LaneCount]uint64
		count := 0
		for lane := range avx2LaneCount {
			for part := 0; mask>>lane&1 == 1 && part < elementSize/4; part++ {
				indexes[count] = uint64(2*lane + part)
				count++
			}
		}
		for i := 0; i < len(indexes); i += 2 {
			build.DATA(32*mask+4*i, operand.U64(indexes[i]|indexes[i+1]<<32))
		}
	}
	return table
}

func generateUnpackAVX2(name, elementType string, elementSize int) {
	tableData := declareCompressTable(name, elementSize)
	f := declareUnpack(name, elementType)
	reader := newAVX2Reader(f)
	base, output, table := broadcastAVX2(loadParameter("base")), loadParameter("output"), build.GP64()
	build.LEAQ(tableData, table)
	f.emitGroupLoop(func(word operand.Mem, cursor reg.Register) {
		for step := range groupSize / avx2LaneCount {
			values, selected, indexes := reader.readValues(cursor, step), build.GP64(), build.YMM()
			build.VPADDQ(base, values, values)
			build.MOVBLZX(word.Offset(step/2), selected.As32())
			build.SHLL(operand.U8(5-step%2*avx2LaneCount), selected.As32())
			build.ANDL(operand.U32(0xf<<5), selected.As32())
			build.VMOVDQU(operand.Mem{Base: table, Index: selected, Scale: 1}, indexes)
			build.VPERMD(values, indexes, values)
			build.VMOVDQU(values, operand.Mem{Base: output})
			build.POPCNTL(selected.As32(), selected.As32())
			build.LEAQ(operand.Mem{Base: output, Index: selected, Scale: uint8(elementSize)}, output)
		}
	})
	emitCountReturn(output, elementSize)
}
