package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/reg"
)

func loadShiftCount() reg.VecVirtual {
	count := build.XMM()
	build.VMOVQ(loadParameter("shift"), count)
	return count
}

func generateByteKernels() {
	loop := declareArrayKernel("extractBytesAVX512", "func(output []byte, values []int64, base int64, shift uint64) int")
	output, values := loop.getElement("output", 1), loop.getElement("values", 8)
	base, shift := wideLanes.broadcastParameter("base"), loadShiftCount()
	loop.emit("values", 8, func() {
		offsets := loadVector(values, build.ZMM())
		build.VPSUBQ(base, offsets, offsets)
		build.VPSRLQ(shift, offsets, offsets)
		build.VPMOVQB(offsets, output)
	})
	loop.emitReturn()

	generateAddShiftedBytes("addShiftedBytesAVX512", build.ZMM, 8)
	generateAddShiftedBytes("addShiftedBytesAVX2", build.YMM, 4)
}

func generateAddShiftedBytes(name string, newRegister func() reg.VecVirtual, laneCount int) {
	loop := declareArrayKernel(name, "func(sums []int64, values []byte, shift uint64) int")
	sums, values, shift := loop.getElement("sums", 8), loop.getElement("values", 1), loadShiftCount()
	loop.emit("values", laneCount, func() {
		addends := newRegister()
		build.VPMOVZXBQ(values, addends)
		build.VPSLLQ(shift, addends, addends)
		build.VPADDQ(sums, addends, addends)
		build.VMOVUPD(addends, sums)
	})
	loop.emitReturn()
}
