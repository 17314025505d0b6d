package main

import "github.com/mmcloughlin/avo/build"

// generateCheckedKernels emits AVX2 only: the three arrays in memory limit AVX-512 to about the same speed.
func generateCheckedKernels() {
	for _, isSubtraction := range []bool{false, true} {
		name, compute := "addCheckedAVX2", build.VPADDQ
		if isSubtraction {
			name, compute = "subtractCheckedAVX2", build.VPSUBQ
		}
		loop := declareArrayKernel(name, "func(output, left, right []int64) (done int, overflowMask uint32)")
		output, left, right := loop.getElement("output", 8), loop.getElement("left", 8), loop.getElement("right", 8)
		overflows := declareZeroAVX2()
		loop.emit("output", 4, func() {
			a, b, results := loadAVX2(left), loadAVX2(right), build.YMM()
			compute(b, a, results)
			build.VMOVDQU(results, output)
			build.Comment("A result has overflowed if its sign differs from that of a, and b could have caused that.")
			build.VPXOR(a, b, b)
			build.VPXOR(a, results, results)
			if isSubtraction {
				build.VPAND(results, b, results)
			} else {
				build.VPANDN(results, b, results)
			}
			build.VPOR(results, overflows, overflows)
		})
		mask := build.GP32()
		build.VMOVMSKPD(overflows, mask)
		build.Store(mask, build.ReturnIndex(1))
		loop.emitReturn()
	}
}

// generateMultiplication emits AVX-512 only: AVX2 has no 64-bit multiplication.
func generateMultiplication() {
	loop := declareArrayKernel("multiplyAVX512", "func(output, left, right []int64) int")
	output, left, right := loop.getElement("output", 8), loop.getElement("left", 8), loop.getElement("right", 8)
	loop.emit("output", 8, func() {
		products := loadVector(left, build.ZMM())
		build.VPMULLQ(right, products, products)
		build.VMOVDQU64(products, output)
	})
	loop.emitReturn()
}
