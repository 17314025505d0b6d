package rowcodec

import (
	"encoding/binary"
	"math"

	"tessel/internal/schema"
	"tessel/internal/types"
)

const formatVersion = 1

// fieldKind is the low bits of a field's header. The other bits are the
// difference between its column ID and that of the previous field.
type fieldKind uint8

const (
	fieldNull       fieldKind = iota // No payload.
	fieldInt                         // A signed varint.
	fieldFloat                       // 8 bytes.
	fieldString                      // A length and that many bytes.
	fieldFixedPoint                  // A scale and a signed varint.
	fieldDatum                       // A length and the output of types.AppendDatum.

	fieldKindBits = 3
	// endColumnID is the position of a reader after the last field.
	endColumnID = math.MaxInt32
)

// fieldWriter appends fields in ascending order of column ID.
type fieldWriter struct {
	buffer     []byte
	previousID schema.ColumnID
}

func newFieldWriter(buffer []byte) fieldWriter {
	return fieldWriter{buffer: append(buffer, formatVersion)}
}

func (w *fieldWriter) writeHeader(id schema.ColumnID, kind fieldKind) {
	w.buffer = binary.AppendUvarint(w.buffer, uint64(id-w.previousID)<<fieldKindBits|uint64(kind))
	w.previousID = id
}

func (w *fieldWriter) writeColumn(column *schema.Column, value types.Datum) {
	switch {
	case !value.IsNull():
		w.writeValue(column.ID, column.Type.Class(), value)
	case !column.MissingValue.IsNull():
		w.writeHeader(column.ID, fieldNull)
	}
}

// writeValue writes a value that is not NULL.
func (w *fieldWriter) writeValue(id schema.ColumnID, class types.Class, value types.Datum) {
	switch class {
	case types.ClassInt:
		w.writeHeader(id, fieldInt)
		w.buffer = binary.AppendVarint(w.buffer, value.Int())
		return
	case types.ClassFloat:
		w.writeHeader(id, fieldFloat)
		w.buffer = binary.LittleEndian.AppendUint64(w.buffer, math.Float64bits(value.Float()))
		return
	case types.ClassString:
		w.writeHeader(id, fieldString)
		w.buffer = append(binary.AppendUvarint(w.buffer, uint64(len(value.Text()))), value.Text()...)
		return
	case types.ClassNumeric:
		if coefficient, scale, isFixedPoint := value.Numeric().Fixed(); isFixedPoint {
			w.writeHeader(id, fieldFixedPoint)
			w.buffer = binary.AppendVarint(binary.AppendUvarint(w.buffer, uint64(scale)), coefficient)
			return
		}
	}
	var stackBuffer [64]byte
	encoded := types.AppendDatum(stackBuffer[:0], value)
	w.writeHeader(id, fieldDatum)
	w.buffer = append(binary.AppendUvarint(w.buffer, uint64(len(encoded))), encoded...)
}

// fieldReader iterates over the fields of a value. After an encoding error it
// sets isCorrupt and has no more fields.
type fieldReader struct {
	data      []byte
	offset    int
	isCorrupt bool

	// The current field, whose payload is data[payloadOffset:offset].
	columnID      int
	kind          fieldKind
	payloadOffset int
	// number is the payload's last varint: an encoded integer or a length.
	number uint64
	scale  int
}

func newFieldReader(value []byte) fieldReader {
	return fieldReader{data: value, offset: 1, isCorrupt: len(value) == 0 || value[0] != formatVersion}
}

// seek advances to the field of column id and reports whether the value has one.
func (r *fieldReader) seek(id schema.ColumnID) bool {
	for r.columnID < int(id) {
		r.advance()
	}
	return r.columnID == int(id)
}

func (r *fieldReader) advance() {
	if r.offset >= len(r.data) {
		r.columnID = endColumnID
		return
	}
	header := r.readUvarint()
	r.columnID += int(schema.ColumnID(header >> fieldKindBits))
	r.kind, r.payloadOffset = fieldKind(header&(1<<fieldKindBits-1)), r.offset
	switch r.kind {
	case fieldNull:
	case fieldInt:
		r.number = r.readUvarint()
	case fieldFloat:
		r.offset += 8
	case fieldString, fieldDatum:
		r.number = r.readUvarint()
		r.offset += int(min(r.number, uint64(len(r.data))))
	case fieldFixedPoint:
		r.scale = int(uint16(r.readUvarint()))
		r.number = r.readUvarint()
	default:
		r.isCorrupt = true
	}
	if r.isCorrupt || r.offset > len(r.data) {
		r.isCorrupt, r.columnID = true, endColumnID
	}
}

func (r *fieldReader) readUvarint() (value uint64) {
	for shift := uint(0); r.offset < len(r.data); shift += 7 {
		next := r.data[r.offset]
		r.offset++
		if value |= uint64(next&0x7f) << shift; next < 0x80 {
			return value
		}
	}
	r.isCorrupt = true
	return 0
}

func (r *fieldReader) getInt() int64 { return int64(r.number>>1) ^ -int64(r.number&1) }

func (r *fieldReader) getBytes() []byte { return r.data[r.offset-int(r.number) : r.offset] }

// getDatum returns the current field as a datum that does not reference the value.
func (r *fieldReader) getDatum() types.Datum {
	switch r.kind {
	case fieldInt:
		return types.NewInt(r.getInt())
	case fieldFloat:
		return types.NewFloat(math.Float64frombits(binary.LittleEndian.Uint64(r.data[r.payloadOffset:])))
	case fieldString:
		return types.NewString(string(r.getBytes()))
	case fieldFixedPoint:
		return types.NewNumeric(types.NumericFromFixed(r.getInt(), r.scale))
	case fieldDatum:
		value, _, err := types.DecodeDatum(r.getBytes())
		r.isCorrupt = r.isCorrupt || err != nil
		return value
	}
	return types.Null
}
