package types

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"slices"
	"strings"

	"tessel/internal/sqlerror"
)

const (
	jsonbBinaryVersion = 1
	// The sign word of a binary numeric.
	numericPositive = 0x0000
	numericNegative = 0x4000
	numericNaN      = 0xC000
	groupBase       = 10_000
)

// binaryReader consumes big-endian fields. After a short read, isInvalid is set
// and reads return zeros.
type binaryReader struct {
	data      []byte
	isInvalid bool
	meter     parseMeter
}

func (r *binaryReader) readBytes(length int64) []byte {
	if length < 0 || length > int64(len(r.data)) {
		r.isInvalid, length = true, 0
	}
	field := r.data[:length]
	r.data = r.data[length:]
	return field
}

// readInt reads a signed integer of size bytes.
func (r *binaryReader) readInt(size int16) int64 {
	var word [8]byte
	copy(word[:], r.readBytes(int64(size)))
	return int64(binary.BigEndian.Uint64(word[:])) >> (64 - 8*size)
}

// appendInt appends the low size bytes of value.
func appendInt(buffer []byte, value int64, size int16) []byte {
	var word [8]byte
	binary.BigEndian.PutUint64(word[:], uint64(value))
	return append(buffer, word[8-size:]...)
}

// ParseBinary parses PostgreSQL's binary format and applies the modifier of t.
// The result shares no memory with data.
func ParseBinary(t Type, data []byte) (Datum, error) { return ParseMonitoredBinary(t, data, nil) }

// ParseMonitoredBinary is ParseBinary with the Monitor of InputSettings.
func ParseMonitoredBinary(t Type, data []byte, monitor Monitor) (Datum, error) {
	reader := binaryReader{data: data, meter: parseMeter{monitor: monitor}}
	d, err := reader.readDatum(t)
	if err != nil {
		return Null, err
	}
	if reader.isInvalid || len(reader.data) != 0 {
		return Null, sqlerror.New(sqlerror.InvalidBinaryRepresentation, "incorrect binary data format for type %s", t)
	}
	return ApplyModifier(t, d, false)
}

func (r *binaryReader) readDatum(t Type) (Datum, error) {
	switch {
	case t.IsArray:
		return r.readArray(t.Element())
	case t.Class() == ClassInt && t.Kind != KindEnum:
		return checkBinaryInt(t, r.readInt(t.Size()))
	}
	switch t.Kind {
	case KindFloat4:
		return NewFloat(float64(math.Float32frombits(uint32(r.readInt(4))))), nil
	case KindFloat8:
		return NewFloat(math.Float64frombits(uint64(r.readInt(8)))), nil
	case KindNumeric:
		return NewNumeric(r.readNumeric()), nil
	case KindInterval:
		return NewInterval(Interval{Microseconds: r.readInt(8), Days: int32(r.readInt(4)), Months: int32(r.readInt(4))}), nil
	case KindInet:
		return r.readInet(), nil
	case KindUUID:
		return NewString(string(r.readBytes(uuidLength))), nil
	case KindInternalChar:
		return parseUnmodifiedText(t, strings.TrimSuffix(string(r.readBytes(1)), "\x00"), InputSettings{})
	case KindJSONB:
		if r.readInt(1) != jsonbBinaryVersion {
			r.isInvalid = true
			return Null, nil
		}
	}
	text := string(r.readBytes(int64(len(r.data))))
	if t.Kind == KindBytea {
		return NewString(text), nil
	}
	return parseUnmodifiedText(t, text, InputSettings{Monitor: r.meter.monitor})
}

func checkBinaryInt(t Type, value int64) (d Datum, err error) {
	switch t.Kind {
	case KindBool:
		return NewBool(value != 0), nil
	case KindOID, KindRegClass, KindRegType, KindRegNamespace:
		value = int64(uint32(value))
	case KindDate:
		if !IsInfiniteDate(value) {
			value, err = CheckDate(value)
		}
	case KindTimestamp, KindTimestampTZ:
		if !IsInfiniteTimestamp(value) {
			value, err = CheckTimestamp(value)
		}
	case KindTime, KindLSN:
		if value < 0 || t.Kind == KindTime && value > MicrosecondsPerDay {
			err = NewOutOfRangeError(t)
		}
	}
	return NewInt(value), err
}

// readNumeric reads base-10000 digits, the first of which has the exponent weight.
func (r *binaryReader) readNumeric() Numeric {
	const maxFixedGroups = MaxFixedScale / groupDigits
	groupCount, weight, sign, scale := int(uint16(r.readInt(2))), int(r.readInt(2)), uint16(r.readInt(2)), int(r.readInt(2))
	if sign == numericNaN {
		return NumericNaN()
	}
	if (sign != numericPositive && sign != numericNegative) || scale < 0 || scale > MaxNumericScale || len(r.data) != 2*groupCount {
		r.isInvalid = true
		return Numeric{}
	}
	var scratch [maxFixedGroups * groupDigits]byte
	digits := scratch[:0]
	for range groupCount {
		group := uint64(uint16(r.readInt(2)))
		r.isInvalid = r.isInvalid || group >= groupBase
		digits = appendPadded(digits, group%groupBase, groupDigits)
	}
	var value Numeric
	if groupScale := (groupCount - 1 - weight) * groupDigits; groupCount > maxFixedGroups {
		coefficient, _ := new(big.Int).SetString(string(digits), 10)
		value = NumericFromBig(coefficient, groupScale)
	} else {
		value = NumericFromInt(parseDigits(viewString(digits))).Shift(-groupScale)
	}
	if sign == numericNegative {
		value = value.Negate()
	}
	return value.Truncate(scale)
}

func (r *binaryReader) readArray(elementType Type) (Datum, error) {
	dimensionCount, _, elementOID := r.readInt(4), r.readInt(4), uint32(r.readInt(4))
	if !r.isInvalid && elementOID != elementType.OID() {
		return Null, sqlerror.New(sqlerror.DatatypeMismatch, "binary data has array element type %d instead of %s", elementOID, elementType)
	}
	if dimensionCount == 0 {
		return NewArray(nil), nil
	}
	length, lowerBound := r.readInt(4), r.readInt(4)
	if !r.isInvalid && (dimensionCount != 1 || (lowerBound != 1 && length != 0)) {
		return Null, newMultidimensionalError()
	}
	var elements []Datum
	for ; length > 0 && !r.isInvalid; length-- {
		element := Null
		if size := r.readInt(4); size != -1 {
			var err error
			element, err = ParseMonitoredBinary(elementType, r.readBytes(size), r.meter.monitor)
			if err = cmp.Or(err, r.meter.addElement(int(size), len(element.text))); err != nil {
				return Null, err
			}
		}
		elements = append(elements, element)
	}
	return NewArray(elements), nil
}

// AppendBinary appends d, which must not be NULL, in PostgreSQL's binary format.
func AppendBinary(buffer []byte, t Type, d Datum) []byte {
	switch {
	case t.isTuple():
		return appendTupleBinary(buffer, t, d)
	case t.IsArray:
		return appendArrayBinary(buffer, t.Element(), d.Elements())
	case t.Class() == ClassInt && t.Kind != KindEnum || t.Kind == KindFloat8:
		return appendInt(buffer, d.bits, t.Size())
	}
	switch t.Kind {
	case KindFloat4:
		return binary.BigEndian.AppendUint32(buffer, math.Float32bits(float32(d.Float())))
	case KindNumeric:
		return appendNumericBinary(buffer, d.Numeric())
	case KindInterval:
		value := d.Interval()
		return appendInt(appendInt(appendInt(buffer, value.Microseconds, 8), int64(value.Days), 4), int64(value.Months), 4)
	case KindInet:
		return appendInetBinary(buffer, d.Inet())
	case KindChar, KindEnum:
		return AppendText(buffer, t, d, nil)
	case KindJSONB:
		buffer = append(buffer, jsonbBinaryVersion)
	case KindInternalChar:
		if d.text == "" {
			return append(buffer, 0)
		}
	}
	return append(buffer, d.text...)
}

func appendNumericBinary(buffer []byte, value Numeric) []byte {
	sign := int64(numericPositive)
	if value.IsNaN() {
		sign = numericNaN
	} else if value.Sign() < 0 {
		sign = numericNegative
	}
	// Pad the digits on both sides to whole groups around the decimal point.
	var scratch [32]byte
	weight, leadingIndex := FloorDivide(int64(value.Exponent()), groupDigits)
	digits := value.appendDigits(append(scratch[:0], "000"[leadingIndex:]...))
	for len(digits) > 0 && digits[len(digits)-1] == '0' {
		digits = digits[:len(digits)-1]
	}
	groupCount := (len(digits) + groupDigits - 1) / groupDigits
	digits = append(digits, "000"...)
	for _, field := range [...]int64{int64(groupCount), weight, sign, int64(value.Scale())} {
		buffer = appendInt(buffer, field, 2)
	}
	for i := range groupCount {
		buffer = appendInt(buffer, parseDigits(viewString(digits[i*groupDigits:][:groupDigits])), 2)
	}
	return buffer
}

func appendArrayBinary(buffer []byte, elementType Type, elements []Datum) []byte {
	buffer = appendInt(buffer, int64(min(len(elements), 1)), 4)
	buffer = appendInt(buffer, NewBool(slices.Contains(elements, Null)).Int(), 4)
	buffer = appendInt(buffer, int64(elementType.OID()), 4)
	if len(elements) > 0 {
		buffer = appendInt(appendInt(buffer, int64(len(elements)), 4), 1, 4)
	}
	for _, element := range elements {
		buffer = appendInt(buffer, -1, 4)
		if !element.IsNull() {
			start := len(buffer)
			buffer = AppendBinary(buffer, elementType, element)
			binary.BigEndian.PutUint32(buffer[start-4:], uint32(len(buffer)-start))
		}
	}
	return buffer
}
