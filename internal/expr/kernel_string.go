package expr

import (
	"encoding/binary"
	"math/bits"
	"unicode/utf8"
	"unsafe"

	"tessel/internal/types"
	"tessel/internal/vector"
)

// lowBits and highBits have one bit of each byte of a word.
const lowBits, highBits = 0x0101010101010101, 0x8080808080808080

// newMeasureKernel applies measure to each string.
func newMeasureKernel(measure func(string) int) kernel {
	return func(_ *Call, arguments []*vector.Vector, result *vector.Vector) bool {
		for i, text := range arguments[0].Strings {
			result.Ints[i] = int64(measure(text))
		}
		return !arguments[0].IsConstant
	}
}

// convertCase changes the case of the 26 ASCII letters from firstLetter on, which is 'A' or 'a', eight bytes at a time.
func convertCase(text []byte, firstLetter byte) {
	const letterCount, caseBit = 26, 'a' - 'A'
	for ; len(text) >= 8; text = text[8:] {
		word := binary.LittleEndian.Uint64(text)
		// Each sum carries into the high bit of the bytes that reach its bound.
		low := word &^ highBits
		isLetter := (low + lowBits*uint64(0x80-firstLetter)) &^ (low + lowBits*uint64(0x80-letterCount-firstLetter)) &^ word & highBits
		binary.LittleEndian.PutUint64(text, word^isLetter/0x80*caseBit)
	}
	for i, character := range text {
		text[i] = character ^ byte(toInt(character-firstLetter < letterCount))*caseBit
	}
}

// newCaseKernel applies convertCase. The results of a batch share one allocation.
func newCaseKernel(firstLetter byte) kernel {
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
		convertCase(converted, firstLetter)
		return !arguments[0].IsConstant
	}
}

// countCharacters returns the length of valid UTF-8. It counts the continuation bytes of eight bytes at a time.
func countCharacters(text string) int {
	count, data := len(text), unsafe.Slice(unsafe.StringData(text), len(text))
	for ; len(data) >= 8; data = data[8:] {
		word := binary.LittleEndian.Uint64(data)
		count -= bits.OnesCount64(word &^ (word << 1) & highBits)
	}
	for _, character := range data {
		count -= int(toInt(!utf8.RuneStart(character)))
	}
	return count
}

// returningSubstring gives a kernel to a function whose result is a part of its first argument, and so takes no
// memory. The kernel applies if the other arguments are constant.
func returningSubstring(function *Function) {
	inPlace(function)
	function.kernel = func(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
		for i, argument := range arguments {
			if argument.IsConstant != (i > 0) {
				return false
			}
			call.arguments[i] = argument.Get(0)
		}
		for i, text := range arguments[0].Strings {
			call.arguments[0] = types.NewString(text)
			part, err := function.Evaluate(call, call.arguments)
			if err != nil {
				return false
			}
			result.Strings[i] = part.Text()
		}
		return true
	}
}
