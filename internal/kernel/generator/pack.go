package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// emitPackLoop turns 8 offsets at a time into width bytes. emitCombination leaves them in the first bytes of its argument.
func (l arrayLoop) emitPackLoop(emitCombination func(offsets reg.VecVirtual)) {
	values, base := l.getElement("values", 8), wideLanes.broadcastParameter("base")
	output, width, storedBytes, bits := loadParameter("output"), loadParameter("width"), build.K(), build.GP64()
	build.MOVQ(operand.I32(-1), bits)
	build.BZHIQ(width, bits, bits)
	build.KMOVQ(bits, storedBytes)
	l.emit("values", 8, func() {
		offsets := loadVector(values, build.ZMM())
		build.VPSUBQ(base, offsets, offsets)
		emitCombination(offsets)
		build.VMOVDQU8(offsets, storedBytes, operand.Mem{Base: output})
		build.ADDQ(width, output)
	})
	l.emitReturn()
}

func generatePackKernels() {
	const parameters = "func(output *byte, values []int64, base int64, width uint64, "
	loop := declareArrayKernel("packNarrowAVX512", parameters+"byteMasks uint64) int")
	byteMasks := loadParameter("byteMasks")
	loop.emitPackLoop(func(offsets reg.VecVirtual) {
		word := build.GP64()
		build.VPMOVQB(offsets, offsets.AsX())
		build.VMOVQ(offsets.AsX(), word)
		build.PEXTQ(byteMasks, word, word)
		build.VMOVQ(word, offsets.AsX())
	})

	loop = declareArrayKernel("packWideAVX512", parameters+"constants *[192]byte) int")
	constants := operand.Mem{Base: loadParameter("constants")}
	shifts := loadVector(constants, build.ZMM())
	var permutations [2]reg.VecVirtual
	var isUsed [2]reg.OpmaskVirtual
	for parity := range permutations {
		permutations[parity], isUsed[parity] = loadVector(constants.Offset(64+64*parity), build.ZMM()), build.K()
		build.VPMOVB2M(permutations[parity], isUsed[parity])
	}
	loop.emitPackLoop(func(offsets reg.VecVirtual) {
		odd := build.ZMM()
		build.VPSLLVQ(shifts, offsets, offsets)
		build.VPERMB_Z(offsets, permutations[1], isUsed[1], odd)
		build.VPERMB_Z(offsets, permutations[0], isUsed[0], offsets)
		build.VPORQ(odd, offsets, offsets)
	})
}
