package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	compareEqual    = 0
	compareNotEqual = 4
	compareNotLess  = 5
	maxFewGroups    = 8
)

func generateArrayKernels() {
	generateFindBounds("findIntBoundsAVX512", "int64", 8, build.VPMINSQ, build.VPMAXSQ)
	generateFindBounds("findCodeBoundsAVX512", "uint32", 4, build.VPMINUD, build.VPMAXUD)
	generateGatherCodes()
	generateGatherInts()
	generateComputeOffsets()
	generateCombineCodes()
	generateSelections()
	generateConvertBits()
	for _, groupCount := range []int{1, 4, maxFewGroups} {
		generateSumGroups(groupCount)
	}
	generateCountGroups()
}

// arrayLoop walks slices of equal length. The kernel's first result is the number
// of elements that it has processed.
type arrayLoop struct{ index reg.Register }

func declareArrayKernel(name, signature string) arrayLoop {
	build.TEXT(name, build.NOSPLIT, signature)
	build.Pragma("noescape")
	loop := arrayLoop{index: build.GP64()}
	build.XORQ(loop.index, loop.index)
	return loop
}

// getElement returns the address of the current element of a slice parameter.
func (l arrayLoop) getElement(name string, elementSize int) operand.Mem {
	return operand.Mem{Base: build.Load(build.Param(name).Base(), build.GP64()), Index: l.index, Scale: uint8(elementSize)}
}

// emit runs emitBody for each whole step of the slice parameter name. The body may jump to "done".
func (l arrayLoop) emit(name string, step int, emitBody func()) {
	last := build.Load(build.Param(name).Len(), build.GP64())
	build.SUBQ(operand.U8(step), last)
	build.JL(operand.LabelRef("done"))
	build.Label("loop")
	emitBody()
	build.ADDQ(operand.U8(step), l.index)
	build.CMPQ(l.index, last)
	build.JLE(operand.LabelRef("loop"))
	build.Label("done")
}

func (l arrayLoop) emitReturn() {
	build.Store(l.index, build.ReturnIndex(0))
	build.VZEROUPPER()
	build.RET()
}

func loadVector(source operand.Mem, destination reg.VecVirtual) reg.VecVirtual {
	build.VMOVDQU32(source, destination)
	return destination
}

func broadcastConstant(value int, destination reg.VecVirtual) reg.VecVirtual {
	scalar := build.GP32()
	build.MOVL(operand.U32(value), scalar)
	build.VPBROADCASTD(scalar, destination)
	return destination
}

func generateFindBounds(name, elementType string, elementSize int, minimum, maximum func(...operand.Op)) {
	laneCount := 64 / elementSize
	loop := declareArrayKernel(name, fmt.Sprintf("func(values []%s, lanes *[%d]%[1]s) int", elementType, 2*laneCount))
	values := loop.getElement("values", elementSize)
	minima, maxima := loadVector(values, build.ZMM()), loadVector(values, build.ZMM())
	loop.emit("values", laneCount, func() {
		minimum(values, minima, minima)
		maximum(values, maxima, maxima)
	})
	lanes := operand.Mem{Base: loadParameter("lanes")}
	build.VMOVDQU64(minima, lanes)
	build.VMOVDQU64(maxima, lanes.Offset(64))
	loop.emitReturn()
}

// gatherInstructions describes a gather of one element size.
type gatherInstructions struct {
	elementSize      int
	newIndexRegister func() reg.VecVirtual
	// widen returns indexes with lanes of the element size.
	widen   func(indexes reg.VecVirtual) reg.VecVirtual
	permute func(...operand.Op)
	gather  func(source, mask, destination operand.Op)
}

// emitGather reads the two registers of the table around the first index and permutes
// them, if they contain every index. That is several times faster than a gather.
// It stops at an index out of range.
func (g gatherInstructions) emitGather(loop arrayLoop, finish func(values reg.VecVirtual)) {
	laneCount := 64 / g.elementSize
	output, indexes := loop.getElement("output", g.elementSize), loop.getElement("indexes", 4)
	table, length := build.Load(build.Param("table").Base(), build.GP64()), build.GP64()
	build.Load(build.Param("table").Len(), length)
	lengths, windowSizes := g.newIndexRegister(), broadcastConstant(2*laneCount, g.newIndexRegister())
	build.VPBROADCASTD(length.As32(), lengths)
	loop.emit("indexes", laneCount, func() {
		current, mask, values := loadVector(indexes, g.newIndexRegister()), build.K(), build.ZMM()
		build.VPCMPUD(operand.U8(compareNotLess), lengths, current, mask)
		build.KORTESTW(mask, mask)
		build.JNZ(operand.LabelRef("done"))

		start, offsets := build.GP64(), g.newIndexRegister()
		build.MOVL(indexes, start.As32())
		build.ANDL(operand.I8(-laneCount), start.As32())
		build.VPBROADCASTD(start.As32(), offsets)
		build.VPSUBD(offsets, current, offsets)
		build.VPCMPUD(operand.U8(compareNotLess), windowSizes, offsets, mask)
		build.KORTESTW(mask, mask)
		build.JNZ(operand.LabelRef("scattered"))

		build.Comment("Masked loads read nothing beyond the table.")
		available, bits, upper := build.GP64(), build.GP64(), build.ZMM()
		build.MOVQ(length, available)
		build.SUBQ(start, available)
		build.MOVL(operand.U32(2*laneCount), bits.As32())
		build.CMPQ(available, bits)
		build.CMOVQGT(bits, available)
		build.MOVQ(operand.I32(-1), bits)
		build.BZHIQ(available, bits, bits)
		build.KMOVD(bits.As32(), mask)
		loadMasked := map[int]func(source, mask, destination operand.Op){4: build.VMOVDQU32_Z, 8: build.VMOVDQU64_Z}[g.elementSize]
		window := operand.Mem{Base: table, Index: start, Scale: uint8(g.elementSize)}
		loadMasked(window, mask, values)
		build.KSHIFTRD(operand.U8(laneCount), mask, mask)
		loadMasked(window.Offset(64), mask, upper)
		g.permute(upper, g.widen(offsets), values)
		build.JMP(operand.LabelRef("store"))

		build.Label("scattered")
		build.KXNORW(mask, mask, mask)
		build.VPXORQ(lengths.AsZ(), lengths.AsZ(), values)
		g.gather(operand.Mem{Base: table, Index: current, Scale: uint8(g.elementSize)}, mask, values)

		build.Label("store")
		finish(values)
		build.VMOVDQU64(values, output)
	})
	loop.emitReturn()
}

func generateGatherCodes() {
	loop := declareArrayKernel("gatherCodesAVX512", "func(output, table, indexes []uint32, addend uint64) int")
	addend := narrowLanes.broadcastParameter("addend")
	gatherInstructions{
		elementSize: 4, newIndexRegister: build.ZMM, permute: build.VPERMT2D,
		widen:  func(indexes reg.VecVirtual) reg.VecVirtual { return indexes },
		gather: func(source, mask, destination operand.Op) { build.VPGATHERDD(source, mask, destination) },
	}.emitGather(loop, func(values reg.VecVirtual) { build.VPADDD(addend, values, values) })
}

func generateGatherInts() {
	loop := declareArrayKernel("gatherIntsAVX512", "func(output, table []int64, indexes []uint32) int")
	gatherInstructions{
		elementSize: 8, newIndexRegister: build.YMM, permute: build.VPERMT2Q,
		widen: func(indexes reg.VecVirtual) reg.VecVirtual {
			widened := build.ZMM()
			build.VPMOVZXDQ(indexes, widened)
			return widened
		},
		gather: func(source, mask, destination operand.Op) { build.VPGATHERDQ(source, mask, destination) },
	}.emitGather(loop, func(reg.VecVirtual) {})
}

func generateComputeOffsets() {
	loop := declareArrayKernel("computeOffsetsAVX512", "func(output []uint32, values []int64, base int64, limit uint64) int")
	output, values := loop.getElement("output", 4), loop.getElement("values", 8)
	base, limit := wideLanes.broadcastParameter("base"), wideLanes.broadcastParameter("limit")
	loop.emit("values", 8, func() {
		offsets := loadVector(values, build.ZMM())
		build.VPSUBQ(base, offsets, offsets)
		build.VPMINUQ(limit, offsets, offsets)
		build.VPMOVQD(offsets, output)
	})
	loop.emitReturn()
}

func generateCombineCodes() {
	loop := declareArrayKernel("combineCodesAVX512", "func(output, high, low []uint32, factor uint64) int")
	loop.emitCombination(16, narrowLanes.broadcastParameter("factor"), build.ZMM(), func(source, destination operand.Op) {
		build.VMOVDQU32(source, destination)
	})
}

func (l arrayLoop) emitCombination(laneCount int, factor, combined reg.VecVirtual, store func(source, destination operand.Op)) {
	output, high, low := l.getElement("output", 4), l.getElement("high", 4), l.getElement("low", 4)
	l.emit("high", laneCount, func() {
		build.VPMULLD(high, factor, combined)
		build.VPADDD(low, combined, combined)
		store(combined, output)
	})
	l.emitReturn()
}

func generateSelections() {
	laneNumbers := build.GLOBL("laneNumbers", build.RODATA|build.NOPTR)
	for lane := range 16 {
		build.DATA(4*lane, operand.U32(lane))
	}
	loop := declareArrayKernel("selectNotEqualAVX512", "func(rows, values []uint32, excluded uint64) (done, count int)")
	values, excluded := loop.getElement("values", 4), narrowLanes.broadcastParameter("excluded")
	loop.emitSelection(laneNumbers, func(mask reg.OpmaskVirtual) {
		build.VPCMPUD(operand.U8(compareNotEqual), values, excluded, mask)
	})

	loop = declareArrayKernel("selectInRangeAVX512", "func(rows []uint32, values []int64, first, extent uint64) (done, count int)")
	integers, first, extent := loop.getElement("values", 8), wideLanes.broadcastParameter("first"), wideLanes.broadcastParameter("extent")
	loop.emitSelection(laneNumbers, func(mask reg.OpmaskVirtual) {
		halves := []reg.OpmaskVirtual{build.K(), build.K()}
		for i, half := range halves {
			offsets := loadVector(integers.Offset(64*i), build.ZMM())
			build.VPSUBQ(first, offsets, offsets)
			build.VPCMPUQ(operand.U8(compareLessOrEqual), extent, offsets, half)
		}
		build.KUNPCKBW(halves[0], halves[1], mask)
	})

	loop = declareArrayKernel("selectInBitmapAVX512", "func(rows []uint32, values []int64, bitmap *uint64, base int64, bitCount uint64) (done, count int)")
	integers, bitmap := loop.getElement("values", 8), build.Load(build.Param("bitmap"), build.GP64())
	base, bitCount, one := wideLanes.broadcastParameter("base"), wideLanes.broadcastParameter("bitCount"), broadcastConstant(1, build.ZMM())
	loop.emitSelection(laneNumbers, func(mask reg.OpmaskVirtual) {
		halves := []reg.VecVirtual{build.ZMM(), build.ZMM()}
		for i, half := range halves {
			loadVector(integers.Offset(64*i), half)
			build.VPSUBQ(base, half, half)
			build.VPMINUQ(bitCount, half, half)
			build.VPMOVQD(half, half.AsY())
		}
		offsets, indexes, words, all := halves[0], build.ZMM(), build.ZMM(), build.K()
		build.VINSERTI64X4(operand.U8(1), halves[1].AsY(), offsets, offsets)
		build.VPSRLD(operand.U8(5), offsets, indexes)
		build.KXNORW(all, all, all)
		build.VPXORQ(one, one, words)
		build.VPGATHERDD(operand.Mem{Base: bitmap, Index: indexes, Scale: 4}, all, words)
		build.VPRORVD(offsets, words, words)
		build.VPTESTMD(one, words, mask)
	})

	build.TEXT("depositBitsBMI2", build.NOSPLIT, "func(source, mask uint64) uint64")
	source, positions := build.Load(build.Param("source"), build.GP64()), build.Load(build.Param("mask"), build.GP64())
	build.PDEPQ(positions, source, source)
	build.Store(source, build.ReturnIndex(0))
	build.RET()

	loop = declareArrayKernel("selectFalseAVX512", "func(rows []uint32, values []bool) (done, count int)")
	flags, zeros := loop.getElement("values", 1), broadcastConstant(0, build.XMM())
	loop.emitSelection(laneNumbers, func(mask reg.OpmaskVirtual) { build.VPCMPUB(operand.U8(compareEqual), flags, zeros, mask) })
}

// emitSelection writes the indexes of the elements that emitTest accepts to the parameter rows.
func (l arrayLoop) emitSelection(laneNumbers operand.Mem, emitTest func(mask reg.OpmaskVirtual)) {
	rows, count := l.getElement("rows", 4), build.GP64()
	build.XORQ(count, count)
	rows.Index = count
	indexes, step := loadVector(laneNumbers, build.ZMM()), broadcastConstant(16, build.ZMM())
	l.emit("values", 16, func() {
		mask, selected, selectedCount := build.K(), build.ZMM(), build.GP64()
		emitTest(mask)
		build.VPCOMPRESSD_Z(indexes, mask, selected)
		build.VMOVDQU32(selected, rows)
		build.KMOVW(mask, selectedCount.As32())
		build.POPCNTL(selectedCount.As32(), selectedCount.As32())
		build.ADDQ(selectedCount, count)
		build.VPADDD(step, indexes, indexes)
	})
	build.Store(count, build.ReturnIndex(1))
	l.emitReturn()
}

func generateConvertBits() {
	loop := declareArrayKernel("convertBitsAVX512", "func(output []bool, bits []uint32) int")
	output, bits := loop.getElement("output", 1), loop.getElement("bits", 4)
	loop.emit("bits", 16, func() { build.VPMOVDB(loadVector(bits, build.ZMM()), output) })
	loop.emitReturn()
}

// declareAccumulators returns zeroed registers.
func declareAccumulators(count int) (accumulators []reg.VecVirtual) {
	for range count {
		accumulators = append(accumulators, broadcastConstant(0, build.ZMM()))
	}
	return accumulators
}

// emitReduction leaves the combination of all lanes of values in its first lane.
func emitReduction(values reg.VecVirtual, laneSize int, combine func(...operand.Op)) {
	for size := 32; size >= laneSize; size /= 2 {
		rotated := build.ZMM()
		build.VALIGND(operand.U8(size/4), values, values, rotated)
		combine(rotated, values, values)
	}
}

func generateSumGroups(groupCount int) {
	loop := declareArrayKernel(fmt.Sprintf("sum%dGroupsAVX512", groupCount), "func(groups []uint32, values []int64, totals *[9]int64) int")
	groups, values := loop.getElement("groups", 4), loop.getElement("values", 8)
	sums, magnitudes := declareAccumulators(groupCount), declareAccumulators(1)[0]
	var groupIDs []reg.VecVirtual
	for group := 1; group < groupCount; group++ {
		groupIDs = append(groupIDs, broadcastConstant(group, build.YMM()))
	}
	build.Comment("The first sum takes every value; the others are subtracted from it at the end.")
	loop.emit("groups", 8, func() {
		current, magnitude, currentGroups := loadVector(values, build.ZMM()), build.ZMM(), build.YMM()
		build.VPABSQ(current, magnitude)
		build.VPORQ(magnitude, magnitudes, magnitudes)
		build.VPADDQ(current, sums[0], sums[0])
		if groupCount > 1 {
			loadVector(groups, currentGroups)
		}
		for i, groupID := range groupIDs {
			mask := build.K()
			build.VPCMPUD(operand.U8(compareEqual), currentGroups, groupID, mask)
			build.VPADDQ(current, sums[i+1], mask, sums[i+1])
		}
	})
	loop.emitSums(sums, magnitudes, func(sum reg.VecVirtual) { emitReduction(sum, 8, build.VPADDQ) }, func() {
		emitReduction(magnitudes, 8, build.VPORQ)
	})
}

// emitSums stores the results of a kernel whose first sum has taken every value, and returns.
func (l arrayLoop) emitSums(sums []reg.VecVirtual, magnitudes reg.VecVirtual, reduceSum func(reg.VecVirtual), reduceMagnitudes func()) {
	totals := operand.Mem{Base: loadParameter("totals")}
	for _, sum := range sums[1:] {
		build.VPSUBQ(sum, sums[0], sums[0])
	}
	for group, sum := range sums {
		reduceSum(sum)
		build.VMOVQ(sum.AsX(), totals.Offset(8*group))
	}
	reduceMagnitudes()
	build.VMOVQ(magnitudes.AsX(), totals.Offset(8*maxFewGroups))
	l.emitReturn()
}

func generateCountGroups() {
	loop := declareArrayKernel("count8GroupsAVX512", "func(groups []uint32, totals *[8]uint32) int")
	groups, counts, ones := loop.getElement("groups", 4), declareAccumulators(maxFewGroups), broadcastConstant(1, build.ZMM())
	var groupIDs []reg.VecVirtual
	for group := range counts {
		groupIDs = append(groupIDs, broadcastConstant(group, build.ZMM()))
	}
	loop.emit("groups", 16, func() {
		current := loadVector(groups, build.ZMM())
		for group, count := range counts {
			mask := build.K()
			build.VPCMPUD(operand.U8(compareEqual), current, groupIDs[group], mask)
			build.VPADDD(ones, count, mask, count)
		}
	})
	totals := operand.Mem{Base: loadParameter("totals")}
	for group, count := range counts {
		emitReduction(count, 4, build.VPADDD)
		build.VMOVD(count.AsX(), totals.Offset(4*group))
	}
	loop.emitReturn()
}
