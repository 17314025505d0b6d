package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

func generateArrayKernelsAVX2(tables compressTables) {
	generateFindIntBoundsAVX2()
	generateFindCodeBoundsAVX2()
	generatePermuteCodesAVX2()
	generateCombineCodesAVX2()
	generateSelectionsAVX2(tables)
	generateSumGroupsAVX2(1)
	generateSumGroupsAVX2(4)
	generateCountGroupsAVX2()
}

func loadAVX2(source operand.Mem) reg.VecVirtual {
	values := build.YMM()
	build.VMOVDQU(source, values)
	return values
}

// broadcastSequence returns registers with the constants from start to end, exclusive.
func broadcastSequence(start, end, laneSize int) (registers []reg.VecVirtual) {
	for value := start; value < end; value++ {
		scalar := build.GP64()
		build.MOVQ(operand.U32(value), scalar)
		registers = append(registers, broadcastAVX2(scalar, laneSize))
	}
	return registers
}

func declareZeroAVX2() reg.VecVirtual { return broadcastSequence(0, 1, 4)[0] }

// emitReductionAVX2 leaves the combination of all lanes of values in its first lane.
func emitReductionAVX2(values reg.VecVirtual, laneSize int, combine func(a, b, result operand.Op)) {
	other := build.XMM()
	build.VEXTRACTI128(operand.U8(1), values, other)
	combine(other, values.AsX(), values.AsX())
	for size := 8; size >= laneSize; size /= 2 {
		build.VPSRLDQ(operand.U8(size), values.AsX(), other)
		combine(other, values.AsX(), values.AsX())
	}
}

// generateFindIntBoundsAVX2 compares and blends, because AVX2 has no minimum of 64-bit lanes.
func generateFindIntBoundsAVX2() {
	loop := declareArrayKernel("findIntBoundsAVX2", "func(values []int64, lanes *[16]int64) int")
	values := loop.getElement("values", 8)
	bounds := []reg.VecVirtual{loadAVX2(values), loadAVX2(values), loadAVX2(values), loadAVX2(values)}
	loop.emit("values", 8, func() {
		for half := range 2 {
			current, isBelow, isAbove := loadAVX2(values.Offset(32*half)), build.YMM(), build.YMM()
			build.VPCMPGTQ(current, bounds[half], isBelow)
			build.VPCMPGTQ(bounds[2+half], current, isAbove)
			build.VBLENDVPD(isBelow, current, bounds[half], bounds[half])
			build.VBLENDVPD(isAbove, current, bounds[2+half], bounds[2+half])
		}
	})
	loop.emitBounds(bounds)
}

func generateFindCodeBoundsAVX2() {
	loop := declareArrayKernel("findCodeBoundsAVX2", "func(values []uint32, lanes *[32]uint32) int")
	values := loop.getElement("values", 4)
	bounds := []reg.VecVirtual{loadAVX2(values), loadAVX2(values), loadAVX2(values), loadAVX2(values)}
	loop.emit("values", 16, func() {
		for half := range 2 {
			build.VPMINUD(values.Offset(32*half), bounds[half], bounds[half])
			build.VPMAXUD(values.Offset(32*half), bounds[2+half], bounds[2+half])
		}
	})
	loop.emitBounds(bounds)
}

// emitBounds stores bounds in the parameter lanes, and returns.
func (l arrayLoop) emitBounds(bounds []reg.VecVirtual) {
	lanes := operand.Mem{Base: loadParameter("lanes")}
	for i, bound := range bounds {
		build.VMOVDQU(bound, lanes.Offset(32*i))
	}
	l.emitReturn()
}

func generatePermuteCodesAVX2() {
	loop := declareArrayKernel("permuteCodesAVX2", "func(output, indexes []uint32, table *[8]uint32, maxIndex uint64) int")
	output, indexes := loop.getElement("output", 4), loop.getElement("indexes", 4)
	table, maxIndexes := loadAVX2(operand.Mem{Base: loadParameter("table")}), broadcastAVX2(loadParameter("maxIndex"), 4)
	loop.emit("indexes", 8, func() {
		current, excess := loadAVX2(indexes), build.YMM()
		build.VPMAXUD(maxIndexes, current, excess)
		build.VPXOR(maxIndexes, excess, excess)
		build.VPTEST(excess, excess)
		build.JNZ(operand.LabelRef("done"))
		build.VPERMD(table, current, current)
		build.VMOVDQU(current, output)
	})
	loop.emitReturn()
}

func generateCombineCodesAVX2() {
	loop := declareArrayKernel("combineCodesAVX2", "func(output, high, low []uint32, factor uint64) int")
	loop.emitCombination(8, broadcastAVX2(loadParameter("factor"), 4), build.YMM(), build.VMOVDQU)
}

func generateSelectionsAVX2(tables compressTables) {
	loop := declareArrayKernel("selectNotEqualAVX2", "func(rows, values []uint32, excluded uint64) (done, count int)")
	values, excluded := loop.getElement("values", 4), broadcastAVX2(loadParameter("excluded"), 4)
	loop.emitSelectionAVX2(tables, func(mask reg.Register) {
		matches := build.YMM()
		build.VPCMPEQD(values, excluded, matches)
		build.VMOVMSKPS(matches, mask)
	})

	loop = declareArrayKernel("selectFalseAVX2", "func(rows []uint32, values []bool) (done, count int)")
	flags := loop.getElement("values", 1)
	loop.emitSelectionAVX2(tables, func(mask reg.Register) {
		signs := build.XMM()
		build.VMOVQ(flags, signs)
		build.VPSLLQ(operand.U8(7), signs, signs)
		build.VPMOVMSKB(signs, mask)
	})
}

// emitSelectionAVX2 writes the indexes of the elements that emitTest does not reject to the parameter rows.
func (l arrayLoop) emitSelectionAVX2(tables compressTables, emitTest func(rejected reg.Register)) {
	rows, count, table := l.getElement("rows", 4), build.GP64(), loadAddress(tables.narrow)
	build.XORQ(count, count)
	rows.Index = count
	firstIndexes, step := declareZeroAVX2(), broadcastSequence(8, 9, 4)[0]
	l.emit("values", 8, func() {
		mask := build.GP64()
		emitTest(mask.As32())
		build.XORL(operand.U32(0xff), mask.As32())
		selected := loadCompressIndexes(table, mask)
		build.VPADDD(firstIndexes, selected, selected)
		build.VMOVDQU(selected, rows)
		build.ADDQ(mask, count)
		build.VPADDD(step, firstIndexes, firstIndexes)
	})
	build.Store(count, build.ReturnIndex(1))
	l.emitReturn()
}

func generateSumGroupsAVX2(groupCount int) {
	loop := declareArrayKernel(fmt.Sprintf("sum%dGroupsAVX2", groupCount), "func(groups []uint32, values []int64, totals *[9]int64) int")
	groups, values := loop.getElement("groups", 4), loop.getElement("values", 8)
	zeros, magnitudes, groupIDs := declareZeroAVX2(), declareZeroAVX2(), broadcastSequence(1, groupCount, 8)
	var sums []reg.VecVirtual
	for range groupCount {
		sums = append(sums, declareZeroAVX2())
	}
	build.Comment("The first sum takes every value; the others are subtracted from it at the end.")
	loop.emit("groups", 4, func() {
		current, scratch, currentGroups := loadAVX2(values), build.YMM(), build.YMM()
		build.VPCMPGTQ(current, zeros, scratch)
		build.VPXOR(current, scratch, scratch)
		build.VPOR(scratch, magnitudes, magnitudes)
		build.VPADDQ(current, sums[0], sums[0])
		if groupCount > 1 {
			build.VPMOVZXDQ(groups, currentGroups)
		}
		for i, groupID := range groupIDs {
			build.VPCMPEQQ(currentGroups, groupID, scratch)
			build.VPAND(current, scratch, scratch)
			build.VPADDQ(scratch, sums[i+1], sums[i+1])
		}
	})
	loop.emitSums(sums, magnitudes, func(sum reg.VecVirtual) {
		emitReductionAVX2(sum, 8, func(a, b, result operand.Op) { build.VPADDQ(a, b, result) })
	}, func() { emitReductionAVX2(magnitudes, 8, build.VPOR) })
}

func generateCountGroupsAVX2() {
	const groupCount = 4
	loop := declareArrayKernel("count4GroupsAVX2", "func(groups []uint32, totals *[8]uint32) int")
	groups, groupIDs := loop.getElement("groups", 4), broadcastSequence(0, groupCount, 4)
	var counts []reg.VecVirtual
	for range groupCount {
		counts = append(counts, declareZeroAVX2())
	}
	loop.emit("groups", 8, func() {
		current, matches := loadAVX2(groups), build.YMM()
		for group, count := range counts {
			build.VPCMPEQD(current, groupIDs[group], matches)
			build.VPSUBD(matches, count, count)
		}
	})
	totals := operand.Mem{Base: loadParameter("totals")}
	for group, count := range counts {
		emitReductionAVX2(count, 4, func(a, b, result operand.Op) { build.VPADDD(a, b, result) })
		build.VMOVD(count.AsX(), totals.Offset(4*group))
	}
	loop.emitReturn()
}
