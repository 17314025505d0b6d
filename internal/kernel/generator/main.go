// Command generator writes the assembly of package kernel. It is a separate
// module so that the product does not depend on avo.
package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// Offsets in kernel's layout type.
const (
	layoutShuffleOffset = 0
	layoutShiftOffset   = 64
	layoutMaskOffset    = 128
	layoutLoadOffset    = 136
)

const (
	groupSize        = 64
	commonParameters = "data *byte, width, prefetchDistance uint64, constants *[168]byte, selection []uint64"
)

func main() {
	generateFilterAVX512("filterWideAVX512", wideLanes)
	generateFilterAVX512("filterNarrowAVX512", narrowLanes)
	generateUnpackAVX512("unpackIntsAVX512", "int64", wideLanes)
	generateUnpackAVX512("unpackCodesAVX512", "uint32", narrowLanes)
	generateArrayKernels()
	tables := declareCompressTables()
	generatePackedKernelsAVX2(tables)
	generateArrayKernelsAVX2(tables)
	generateByteKernels()
	generatePackKernels()
	generateCheckedKernels()
	generateMultiplication()
	generatePrefetch()
	build.Generate()
}

func generatePrefetch() {
	const cacheLineSize = 64
	loop := declareArrayKernel("prefetchAMD64", "func(data []byte)")
	data := loop.getElement("data", 1)
	loop.emit("data", cacheLineSize, func() { build.PREFETCHT0(data) })
	build.RET()
}

// function holds the registers that every kernel uses.
type function struct {
	data, width, prefetchDistance reg.Register
	constants                     operand.Mem
}

func declareFilter(name string) function {
	return declareFunction(name, fmt.Sprintf("func(%s, low, extent, inversion uint64)", commonParameters))
}

func declareUnpack(name, elementType string) function {
	return declareFunction(name, fmt.Sprintf("func(%s, base uint64, output *%s) int", commonParameters, elementType))
}

func declareFunction(name, signature string) function {
	build.TEXT(name, build.NOSPLIT, signature)
	build.Pragma("noescape")
	return function{
		data:             loadParameter("data"),
		width:            loadParameter("width"),
		prefetchDistance: loadParameter("prefetchDistance"),
		constants:        operand.Mem{Base: loadParameter("constants")},
	}
}

// emitPrefetch must occur at least once per 64 bytes that cursor advances.
func (f function) emitPrefetch(cursor reg.Register) {
	build.PREFETCHT0(operand.Mem{Base: cursor, Index: f.prefetchDistance, Scale: 1})
}

func loadParameter(name string) reg.Register { return build.Load(build.Param(name), build.GP64()) }

// emitGroupLoop emits a loop over the groups whose selection word is not zero.
// emitBody receives the address of the word and a register that points to the
// group's data and that it may change.
func (f function) emitGroupLoop(emitBody func(word operand.Mem, cursor reg.Register)) {
	word := operand.Mem{Base: build.Load(build.Param("selection").Base(), build.GP64())}
	remaining := build.Load(build.Param("selection").Len(), build.GP64())
	build.TESTQ(remaining, remaining)
	build.JZ(operand.LabelRef("done"))

	build.Label("loop")
	build.CMPQ(word, operand.U8(0))
	build.JE(operand.LabelRef("next"))
	cursor := build.GP64()
	build.MOVQ(f.data, cursor)
	emitBody(word, cursor)

	build.Label("next")
	build.LEAQ(operand.Mem{Base: f.data, Index: f.width, Scale: 8}, f.data)
	build.ADDQ(operand.U8(8), word.Base)
	build.DECQ(remaining)
	build.JNZ(operand.LabelRef("loop"))

	build.Label("done")
	build.VZEROUPPER()
}

// emitCountReturn returns the number of elements between the output parameter and end.
func emitCountReturn(end reg.Register, elementSize int) {
	build.SUBQ(loadParameter("output"), end)
	shift := 2
	if elementSize == 8 {
		shift = 3
	}
	build.SHRQ(operand.U8(shift), end)
	build.Store(end, build.ReturnIndex(0))
	build.RET()
}
