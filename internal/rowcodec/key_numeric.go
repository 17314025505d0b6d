package rowcodec

import (
	"bytes"
	"strconv"

	"tessel/internal/types"
)

// A numeric starts with one of these markers. A positive one continues with its
// decimal exponent, its significant digits in ASCII and a zero byte. A negative
// one continues with the complement of those bytes.
const (
	markerNegative = 0x01 + iota
	markerZero
	markerPositive
	markerNaN
)

func appendKeyNumeric(buffer []byte, value types.Numeric) []byte {
	switch {
	case value.IsNaN():
		return append(buffer, markerNaN)
	case value.Sign() == 0:
		return append(buffer, markerZero)
	}
	var stackBuffer [48]byte
	text := value.Abs().Append(stackBuffer[:0])
	digits := bytes.Trim(text, "0.")
	start := len(buffer)
	buffer = appendKeyInt(append(buffer, markerPositive), int64(value.Exponent()))
	beforePoint, afterPoint, _ := bytes.Cut(digits, []byte("."))
	buffer = append(append(append(buffer, beforePoint...), afterPoint...), 0)
	if value.Sign() < 0 {
		complementBytes(buffer[start:])
		buffer[start] = markerNegative
	}
	return buffer
}

func decodeKeyNumeric(data []byte) (types.Datum, int) {
	text, body := "0.", data[1:]
	switch data[0] {
	case markerNaN:
		return types.NewNumeric(types.NumericNaN()), 1
	case markerZero:
		return types.NewNumeric(types.Numeric{}), 1
	case markerNegative:
		text, body = "-0.", bytes.Clone(body)
		complementBytes(body)
	}
	exponent, exponentSize := decodeKeyInt(body)
	digits, _, isTerminated := bytes.Cut(body[exponentSize:], []byte{0})
	value, err := types.ParseNumeric(text + string(digits) + "e" + strconv.FormatInt(exponent+1, 10))
	if exponentSize == 0 || !isTerminated || err != nil {
		return types.Null, 0
	}
	return types.NewNumeric(value), 1 + exponentSize + len(digits) + 1
}

func complementBytes(data []byte) {
	for i := range data {
		data[i] = ^data[i]
	}
}
