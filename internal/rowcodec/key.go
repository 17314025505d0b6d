package rowcodec

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"strings"

	"tessel/internal/types"
)

// The first byte of a key column. No encoding is a prefix of another of its type.
const (
	markerArrayEnd = 0x00
	markerValue    = 0x01
	// An integer starts with markerIntZero plus the count of its significant
	// bytes, or, if negative, with the complement of that byte.
	markerIntZero = 0x80
	markerNull    = 0xfe
)

const (
	escapedZero      = "\x00\xff"
	stringTerminator = "\x00\x01"
	uuidLength       = 16
	signBit          = 1 << 63
)

// AppendKeyDatum appends the order-preserving encoding of value, which has the
// storage class of valueType. NULL sorts last. All integer types encode alike.
func AppendKeyDatum(buffer []byte, valueType types.Type, value types.Datum) []byte {
	if value.IsNull() {
		return append(buffer, markerNull)
	}
	switch valueType.Class() {
	case types.ClassInt:
		return appendKeyInt(buffer, value.Int())
	case types.ClassFloat:
		return appendKeyFloat(buffer, value.Normalize().Float())
	case types.ClassString:
		if valueType.Kind == types.KindUUID {
			return append(append(buffer, markerValue), value.Text()...)
		}
		if valueType.Kind == types.KindPaddedChar {
			value = types.TrimPadding(valueType, value)
		}
		buffer = append(append(buffer, markerValue), strings.ReplaceAll(value.Text(), "\x00", escapedZero)...)
		return append(buffer, stringTerminator...)
	case types.ClassNumeric:
		return appendKeyNumeric(buffer, value.Numeric())
	}
	if !valueType.IsArray {
		days, microseconds := value.Interval().Span()
		return appendKeyInt(appendKeyInt(buffer, days), microseconds)
	}
	buffer = append(buffer, markerValue)
	for _, element := range value.Elements() {
		buffer = AppendKeyDatum(buffer, valueType.Element(), element)
	}
	return append(buffer, markerArrayEnd)
}

// DecodeKeyDatum returns a datum that compares equal to the one encoded at the
// start of data, and the size of the encoding. The size is 0 if data is invalid.
func DecodeKeyDatum(data []byte, valueType types.Type) (value types.Datum, size int) {
	if len(data) == 0 {
		return types.Null, 0
	}
	if data[0] == markerNull {
		return types.Null, 1
	}
	switch valueType.Class() {
	case types.ClassInt:
		integer, size := decodeKeyInt(data)
		return types.NewInt(integer), size
	case types.ClassFloat:
		return decodeKeyFloat(data)
	case types.ClassString:
		text, size := decodeKeyString(data, valueType)
		return types.NewString(string(text)), size
	case types.ClassNumeric:
		return decodeKeyNumeric(data)
	}
	if valueType.IsArray {
		return decodeKeyArray(data, valueType.Element())
	}
	return decodeKeyInterval(data)
}

func appendKeyInt(buffer []byte, value int64) []byte {
	sign := value >> 63
	byteCount := (bits.Len64(uint64(value^sign)) + 7) / 8
	buffer = append(buffer, byte(markerIntZero+byteCount)^byte(sign))
	for shift := 8 * (byteCount - 1); shift >= 0; shift -= 8 {
		buffer = append(buffer, byte(value>>shift))
	}
	return buffer
}

func decodeKeyInt(data []byte) (value int64, size int) {
	if len(data) == 0 {
		return 0, 0
	}
	value = ^(int64(int8(data[0])) >> 7)
	size = 1 + int(data[0]^byte(value)) - markerIntZero
	if size > 9 || size > len(data) {
		return 0, 0
	}
	for _, next := range data[1:size] {
		value = value<<8 | int64(next)
	}
	return value, size
}

func appendKeyFloat(buffer []byte, value float64) []byte {
	ordered := math.Float64bits(value)
	ordered ^= uint64(int64(ordered)>>63) | signBit
	return binary.BigEndian.AppendUint64(append(buffer, markerValue), ordered)
}

func decodeKeyFloat(data []byte) (types.Datum, int) {
	if len(data) < 9 {
		return types.Null, 0
	}
	ordered := binary.BigEndian.Uint64(data[1:])
	return types.NewFloat(math.Float64frombits(ordered ^ (uint64(int64(^ordered)>>63) | signBit))), 9
}

// decodeKeyString returns text that may reference data.
func decodeKeyString(data []byte, valueType types.Type) (text []byte, size int) {
	if len(data) == 0 || data[0] != markerValue {
		return nil, 0
	}
	data = data[1:]
	if valueType.Kind == types.KindUUID {
		if len(data) < uuidLength {
			return nil, 0
		}
		return data[:uuidLength], 1 + uuidLength
	}
	end := bytes.Index(data, []byte(stringTerminator))
	if end < 0 {
		return nil, 0
	}
	if text = data[:end]; bytes.IndexByte(text, 0) >= 0 {
		text = bytes.ReplaceAll(text, []byte(escapedZero), []byte{0})
	}
	return text, 1 + end + len(stringTerminator)
}

func decodeKeyInterval(data []byte) (types.Datum, int) {
	const daysPerMonth = 30
	days, daysSize := decodeKeyInt(data)
	microseconds, microsecondsSize := decodeKeyInt(data[daysSize:])
	if microsecondsSize == 0 {
		return types.Null, 0
	}
	interval := types.Interval{Days: int32(days), Microseconds: microseconds}
	if days != int64(interval.Days) {
		months := min(max(days/daysPerMonth, math.MinInt32), math.MaxInt32)
		otherDays := days - months*daysPerMonth
		interval.Months, interval.Days = int32(months), int32(min(max(otherDays, math.MinInt32), math.MaxInt32))
		interval.Microseconds += (otherDays - int64(interval.Days)) * types.MicrosecondsPerDay
	}
	if spanDays, spanMicroseconds := interval.Span(); spanDays != days || spanMicroseconds != microseconds {
		return types.Null, 0
	}
	return types.NewInterval(interval), daysSize + microsecondsSize
}

func decodeKeyArray(data []byte, elementType types.Type) (types.Datum, int) {
	var elements []types.Datum
	for offset := 1; offset < len(data); {
		if data[offset] == markerArrayEnd {
			return types.NewArray(elements), offset + 1
		}
		element, size := DecodeKeyDatum(data[offset:], elementType)
		if size == 0 {
			break
		}
		elements, offset = append(elements, element), offset+size
	}
	return types.Null, 0
}
