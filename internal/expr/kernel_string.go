package expr

import (
	"unsafe"

	"tessel/internal/vector"
)

// newMeasureKernel applies measure to each string.
func newMeasureKernel(measure func(string) int) kernel {
	return func(_ *Call, arguments []*vector.Vector, result *vector.Vector) bool {
		for i, text := range arguments[0].Strings {
			result.Ints[i] = int64(measure(text))
		}
		return !arguments[0].IsConstant
	}
}

// newCaseKernel applies convert, which changes only ASCII letters, to each byte. The results of a batch share one allocation.
func newCaseKernel(convert func(rune) rune) kernel {
	var table [256]byte
	for character := range table {
		table[character] = byte(convert(rune(character)))
	}
	return func(_ *Call, arguments []*vector.Vector, result *vector.Vector) bool {
		size := 0
		for _, text := range arguments[0].Strings {
			size += len(text)
		}
		if size > reservationUnit {
			return false // Function.Evaluate reports the memory of its results.
		}
		converted := make([]byte, 0, size)
		for i, text := range arguments[0].Strings {
			start := len(converted)
			converted = append(converted, text...)
			result.Strings[i] = unsafe.String(unsafe.SliceData(converted[start:]), len(text))
		}
		for i, character := range converted {
			converted[i] = table[character]
		}
		return !arguments[0].IsConstant
	}
}
