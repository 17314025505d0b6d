package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

func generatePackedKernelsAVX2(tables compressTables) {
	generateFilterAVX2("filterWideAVX2", 8)
	generateFilterAVX2("filterNarrowAVX2", 4)
	generateUnpackWideAVX2(tables)
	generateUnpackNarrowAVX2("unpackNarrowIntsAVX2", "int64", tables)
	generateUnpackNarrowAVX2("unpackCodesAVX2", "uint32", tables)
}

// compressTables stand in for the compress instruction. For each mask, they have the
// 8 indexes, a byte each, with which VPERMD moves the selected lanes to the front.
type compressTables struct{ wide, narrow operand.Mem }

func declareCompressTables() compressTables {
	declareTable := func(name string, laneSize int) operand.Mem {
		table, partCount := build.GLOBL(name, build.RODATA|build.NOPTR), laneSize/4
		for mask := range 1 << (8 / partCount) {
			var indexes uint64
			for part := 7; part >= 0; part-- {
				if mask>>(part/partCount)&1 == 1 {
					indexes = indexes<<8 | uint64(part)
				}
			}
			build.DATA(8*mask, operand.U64(indexes))
		}
		return table
	}
	return compressTables{wide: declareTable("compressWide", 8), narrow: declareTable("compressNarrow", 4)}
}

func loadAddress(data operand.Mem) reg.Register {
	address := build.GP64()
	build.LEAQ(data, address)
	return address
}

// loadCompressIndexes returns the entry of mask in table, and replaces mask with its population count.
func loadCompressIndexes(table reg.Register, mask reg.GPVirtual) reg.VecVirtual {
	indexes := build.YMM()
	build.VPMOVZXBD(operand.Mem{Base: table, Index: mask, Scale: 8}, indexes)
	build.POPCNTL(mask.As32(), mask.As32())
	return indexes
}

// avx2Reader extracts one register of values at a time. VPSHUFB selects within 16
// bytes, so each half has its own load; the pattern repeats every 8 values.
type avx2Reader struct {
	function
	laneSize, laneCount int
	mask                reg.VecVirtual
	// values is shared by all steps: avo treats a partly written register as live
	// from the function's start, and would run out of AVX2 registers.
	values reg.VecVirtual
}

func newAVX2Reader(f function, laneSize int) avx2Reader {
	mask := build.GP64()
	build.MOVQ(f.constants.Offset(layoutMaskOffset), mask)
	return avx2Reader{function: f, laneSize: laneSize, laneCount: 32 / laneSize, mask: broadcastAVX2(mask, laneSize), values: build.YMM()}
}

func (r avx2Reader) readValues(cursor reg.Register, step int) reg.VecVirtual {
	stepsPerPattern := 8 / r.laneCount
	part, values, offset := step%stepsPerPattern, r.values, build.GP64()
	source := operand.Mem{Base: cursor, Index: offset, Scale: 1}
	build.MOVQ(r.constants.Offset(layoutLoadOffset+16*part), offset)
	build.VMOVDQU(source, values.AsX())
	build.MOVQ(r.constants.Offset(layoutLoadOffset+16*part+8), offset)
	build.VINSERTI128(operand.U8(1), source, values, values)
	build.VPSHUFB(r.constants.Offset(layoutShuffleOffset+32*part), values, values)
	shiftRight := map[int]func(...operand.Op){4: build.VPSRLVD, 8: build.VPSRLVQ}[r.laneSize]
	shiftRight(r.constants.Offset(layoutShiftOffset+32*part), values, values)
	build.VPAND(r.mask, values, values)
	if part == stepsPerPattern-1 {
		r.emitPrefetch(cursor)
		build.ADDQ(r.width, cursor)
	}
	return values
}

func broadcastAVX2(value reg.Register, laneSize int) reg.VecVirtual {
	values := build.YMM()
	build.VMOVQ(value, values.AsX())
	map[int]func(...operand.Op){4: build.VPBROADCASTD, 8: build.VPBROADCASTQ}[laneSize](values.AsX(), values)
	return values
}

func generateFilterAVX2(name string, laneSize int) {
	f := declareFilter(name)
	reader := newAVX2Reader(f, laneSize)
	subtract, compareGreater, moveMask := build.VPSUBQ, build.VPCMPGTQ, build.VMOVMSKPD
	if laneSize == 4 {
		subtract, compareGreater, moveMask = build.VPSUBD, build.VPCMPGTD, build.VMOVMSKPS
	}
	build.Comment("AVX2 compares signed integers only, so both sides have their sign bit inverted.")
	broadcastBiased := func(name string) reg.VecVirtual {
		value := loadParameter(name)
		build.BTCQ(operand.U8(8*laneSize-1), value)
		return broadcastAVX2(value, laneSize)
	}
	low, extent := broadcastBiased("low"), broadcastBiased("extent")
	inversion := loadParameter("inversion")
	build.NOTQ(inversion)
	f.emitGroupLoop(func(word operand.Mem, cursor reg.Register) {
		mismatches := build.GP64()
		build.XORL(mismatches.As32(), mismatches.As32())
		for step := range groupSize / reader.laneCount {
			values, stepBits := reader.readValues(cursor, step), build.GP64()
			subtract(low, values, values)
			compareGreater(extent, values, values)
			moveMask(values, stepBits.As32())
			build.SHLQ(operand.U8(step*reader.laneCount), stepBits)
			build.ORQ(stepBits, mismatches)
		}
		build.XORQ(inversion, mismatches)
		build.ANDQ(mismatches, word)
	})
	build.RET()
}

func generateUnpackWideAVX2(tables compressTables) {
	f := declareUnpack("unpackWideIntsAVX2", "int64")
	reader := newAVX2Reader(f, 8)
	base, output, table := broadcastAVX2(loadParameter("base"), 8), loadParameter("output"), loadAddress(tables.wide)
	f.emitGroupLoop(func(word operand.Mem, cursor reg.Register) {
		for step := range groupSize / reader.laneCount {
			values, selected := reader.readValues(cursor, step), build.GP64()
			build.VPADDQ(base, values, values)
			build.MOVBLZX(word.Offset(step/2), selected.As32())
			if step%2 == 0 {
				build.ANDL(operand.U8(0xf), selected.As32())
			} else {
				build.SHRL(operand.U8(4), selected.As32())
			}
			build.VPERMD(values, loadCompressIndexes(table, selected), values)
			build.VMOVDQU(values, operand.Mem{Base: output})
			build.LEAQ(operand.Mem{Base: output, Index: selected, Scale: 8}, output)
		}
	})
	emitCountReturn(output, 8)
}

func generateUnpackNarrowAVX2(name, elementType string, tables compressTables) {
	f, elementSize := declareUnpack(name, elementType), map[string]int{"uint32": 4, "int64": 8}[elementType]
	reader := newAVX2Reader(f, 4)
	base, output, table := broadcastAVX2(loadParameter("base"), elementSize), loadParameter("output"), loadAddress(tables.narrow)
	f.emitGroupLoop(func(word operand.Mem, cursor reg.Register) {
		for step := range groupSize / reader.laneCount {
			values, selected := reader.readValues(cursor, step), build.GP64()
			build.MOVBLZX(word.Offset(step), selected.As32())
			build.VPERMD(values, loadCompressIndexes(table, selected), values)
			if elementSize == 4 {
				build.VPADDD(base, values, values)
				build.VMOVDQU(values, operand.Mem{Base: output})
			}
			for half := 0; elementSize == 8 && half < 2; half++ {
				widened := build.YMM()
				if half == 1 {
					build.VEXTRACTI128(operand.U8(1), values, values.AsX())
				}
				build.VPMOVZXDQ(values.AsX(), widened)
				build.VPADDQ(base, widened, widened)
				build.VMOVDQU(widened, operand.Mem{Base: output, Disp: 32 * half})
			}
			build.LEAQ(operand.Mem{Base: output, Index: selected, Scale: uint8(elementSize)}, output)
		}
	})
	emitCountReturn(output, elementSize)
}
