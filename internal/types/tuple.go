package types

import "encoding/binary"

// Drivers read index definitions through two types of PostgreSQL's catalog. Their values are
// arrays of integers, with other wire formats and subscripts.
var (
	// Int2Vector is an array of smallint whose first subscript is 0.
	Int2Vector = Type{Kind: KindInt2Vector, IsArray: true}
	// ExpandedElement is the record (x, n) of an array element and its position.
	ExpandedElement = Type{Kind: KindExpandedElement, IsArray: true}
)

var tupleFormats = [kindCount]struct {
	element                   Type
	prefix, separator, suffix string
}{
	KindInt2Vector:      {Int2, "", " ", ""},
	KindExpandedElement: {Int4, "(", ",", ")"},
}

func (t Type) isTuple() bool { return t.Kind == KindInt2Vector || t.Kind == KindExpandedElement }

func appendTupleText(buffer []byte, t Type, d Datum) []byte {
	format := &tupleFormats[t.Kind]
	buffer = append(buffer, format.prefix...)
	for i, element := range d.Elements() {
		if i > 0 {
			buffer = append(buffer, format.separator...)
		}
		if !element.IsNull() {
			buffer = AppendText(buffer, format.element, element, nil)
		}
	}
	return append(buffer, format.suffix...)
}

func appendTupleBinary(buffer []byte, t Type, d Datum) []byte {
	elements := d.Elements()
	if t == Int2Vector {
		// The lower bound follows the dimension count, flags, element type and length.
		const lowerBoundOffset = 16
		start := len(buffer)
		if buffer = appendArrayBinary(buffer, Int2, elements); len(elements) > 0 {
			binary.BigEndian.PutUint32(buffer[start+lowerBoundOffset:], 0)
		}
		return buffer
	}
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(elements)))
	for _, element := range elements {
		if buffer = binary.BigEndian.AppendUint32(buffer, Int4.OID()); element.IsNull() {
			buffer = appendInt(buffer, -1, 4)
		} else {
			buffer = appendInt(appendInt(buffer, 4, 4), element.Int(), 4)
		}
	}
	return buffer
}
