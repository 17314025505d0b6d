package types

import (
	"encoding/binary"

	"tessel/internal/sqlerror"
)

// AppendDatum appends the compact, self-delimiting encoding of d, which does
// not preserve order. The enclosing format carries the version.
func AppendDatum(buffer []byte, d Datum) []byte {
	buffer = append(buffer, byte(d.tag))
	switch d.tag {
	case tagNull:
		return buffer
	case tagInt:
		return binary.AppendVarint(buffer, d.bits)
	case tagFloat:
		return binary.LittleEndian.AppendUint64(buffer, uint64(d.bits))
	case tagNumeric, tagInterval, tagArray:
		buffer = binary.AppendVarint(buffer, int64(d.small))
		buffer = binary.AppendVarint(buffer, d.bits)
	}
	buffer = binary.AppendVarint(buffer, int64(len(d.text)))
	return append(buffer, d.text...)
}

// DecodeDatum decodes what AppendDatum wrote at the start of data and returns
// the remaining bytes. The datum shares no memory with data.
func DecodeDatum(data []byte) (Datum, []byte, error) {
	d, rest, ok := decodeDatumView(data)
	if !ok || (d.tag == tagArray && !isValidArray(d)) {
		return Null, nil, newCorruptDatumError()
	}
	return d.Clone(), rest, nil
}

// ViewDatum decodes what AppendDatum wrote in this process. The datum references
// data, which must never change. ok is false if data is truncated.
func ViewDatum(data []byte) (d Datum, ok bool) {
	// The scale, the sign and the length of a typical wide numeric take one byte each.
	if len(data) > 4 && tag(data[0]) == tagNumeric && (data[1]|data[3])&0x81 == 0 && data[2] < 0x80 && int(data[3]>>1) == len(data)-4 {
		return Datum{tag: tagNumeric, small: int32(data[1] >> 1), bits: int64(data[2]>>1) ^ -int64(data[2]&1), text: viewString(data[4:])}, true
	}
	d, _, ok = decodeDatumView(data)
	return d, ok
}

func newCorruptDatumError() error {
	return sqlerror.New(sqlerror.DataCorrupted, "invalid datum encoding")
}

func isValidArray(array Datum) bool {
	encoded := viewBytes(array.text)
	for range array.bits {
		var ok bool
		var element Datum
		if element, encoded, ok = decodeDatumView(encoded); !ok || element.tag == tagArray {
			return false
		}
	}
	return array.bits >= 0 && len(encoded) == 0
}

// decodeDatumView returns a datum that references data.
func decodeDatumView(data []byte) (d Datum, rest []byte, ok bool) {
	if len(data) == 0 || tag(data[0]) > tagArray {
		return Null, nil, false
	}
	d.tag, rest, ok = tag(data[0]), data[1:], true
	readVarint := func() int64 {
		value, size := binary.Varint(rest)
		ok = ok && size > 0
		rest = rest[max(size, 0):]
		return value
	}
	switch d.tag {
	case tagNull:
		return d, rest, true
	case tagInt:
		d.bits = readVarint()
		return d, rest, ok
	case tagFloat:
		if len(rest) < 8 {
			return Null, nil, false
		}
		d.bits = int64(binary.LittleEndian.Uint64(rest))
		return d, rest[8:], true
	case tagNumeric, tagInterval, tagArray:
		d.small = int32(readVarint())
		d.bits = readVarint()
	}
	length := readVarint()
	if !ok || length < 0 || length > int64(len(rest)) {
		return Null, nil, false
	}
	d.text = viewString(rest[:length])
	return d, rest[length:], true
}

// MarshalBinary implements encoding.BinaryMarshaler, which makes a Datum a CBOR byte string.
func (d Datum) MarshalBinary() ([]byte, error) { return AppendDatum(nil, d), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (d *Datum) UnmarshalBinary(data []byte) error {
	decoded, rest, err := DecodeDatum(data)
	if err != nil || len(rest) != 0 {
		return newCorruptDatumError()
	}
	*d = decoded
	return nil
}
