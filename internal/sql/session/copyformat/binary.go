package copyformat

import (
	"cmp"
	"encoding/binary"
	"io"

	"tessel/internal/types"
)

const (
	binarySignature = "PGCOPY\n\xff\r\n\x00"
	// binaryTrailer, as a field count, ends the data. As a field length, it is NULL.
	binaryTrailer = -1
)

// take consumes length bytes, which are valid until the next call.
func (r *Reader) take(length int) ([]byte, error) {
	for len(r.unread) < length {
		if r.isSourceDone {
			return nil, newFormatError("unexpected EOF in COPY data")
		}
		if err := r.readBlock(); err != nil {
			return nil, err
		}
	}
	data := r.unread[:length]
	r.unread = r.unread[length:]
	return data, nil
}

func (r *Reader) isAtEnd() (bool, error) {
	if len(r.unread) == 0 && !r.isSourceDone {
		if err := r.readBlock(); err != nil {
			return false, err
		}
	}
	return len(r.unread) == 0, nil
}

func (r *Reader) readBinaryHeader() error {
	header, err := r.take(len(binarySignature) + 8)
	if err != nil {
		return err
	}
	if string(header[:len(binarySignature)]) != binarySignature {
		return newFormatError("COPY file signature not recognized")
	}
	header = header[len(binarySignature):]
	if criticalFlags := binary.BigEndian.Uint16(header); criticalFlags != 0 {
		return newFormatError("unrecognized critical flags %#x in COPY file header", criticalFlags)
	}
	_, err = r.take(int(binary.BigEndian.Uint32(header[4:])))
	return err
}

func (r *Reader) readBinaryRow(row []types.Datum) error {
	if !r.hasStarted {
		r.hasStarted = true
		if err := r.readBinaryHeader(); err != nil {
			return err
		}
	}
	r.lineNumber++
	// The trailer is optional: pgx omits it.
	if isAtEnd, err := r.isAtEnd(); err != nil || isAtEnd {
		return cmp.Or(err, io.EOF)
	}
	data, err := r.take(2)
	if err != nil {
		return err
	}
	fieldCount := int(int16(binary.BigEndian.Uint16(data)))
	if fieldCount == binaryTrailer {
		if isAtEnd, err := r.isAtEnd(); err != nil || isAtEnd {
			return cmp.Or(err, io.EOF)
		}
		return newFormatError("received copy data after EOF marker")
	}
	if fieldCount != len(row) {
		return newFormatError("row field count is %d, expected %d", fieldCount, len(row))
	}
	for i := range row {
		if row[i], err = r.readBinaryValue(r.layout.Columns[i].Type); err != nil {
			return r.newValueError(err, r.layout.Columns[i], "")
		}
	}
	return nil
}

func (r *Reader) readBinaryValue(valueType types.Type) (types.Datum, error) {
	data, err := r.take(4)
	if err != nil {
		return types.Null, err
	}
	length := int(int32(binary.BigEndian.Uint32(data)))
	if length == binaryTrailer {
		return types.Null, nil
	}
	if length < 0 {
		return types.Null, newFormatError("invalid field size %d", length)
	}
	if data, err = r.take(length); err != nil {
		return types.Null, err
	}
	return types.ParseBinary(valueType, data)
}

// appendBinaryValue appends value with its length.
func appendBinaryValue(buffer []byte, valueType types.Type, value types.Datum) []byte {
	buffer = append(buffer, 0xff, 0xff, 0xff, 0xff)
	if value.IsNull() {
		return buffer
	}
	start := len(buffer)
	buffer = types.AppendBinary(buffer, valueType, value)
	binary.BigEndian.PutUint32(buffer[start-4:], uint32(len(buffer)-start))
	return buffer
}
