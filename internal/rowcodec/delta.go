package rowcodec

import (
	"encoding/binary"
	"slices"

	"tessel/internal/schema"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// Delta is an amount to add to one integer or numeric column. It carries the
// column's type so that a store can check the range without the table's schema.
type Delta struct {
	Column schema.ColumnID
	Type   types.Type
	// Amount is not NULL and has the storage class of Type. Deltas commute only if
	// the scale of each amount is at most the scale that Type declares.
	Amount types.Datum
	// Bound, if not 0, makes the delta a guard: it adds nothing, and Amount is the limit of the column.
	Bound Bound
}

// guardFlag in the byte of a delta's type kind announces a byte with its Bound, after the amount.
const guardFlag = 0x80

// IsDecreasing reports whether the delta is a negative amount or a lower bound.
func (d Delta) IsDecreasing() bool {
	switch {
	case d.Bound != 0:
		return d.Bound.IsLower()
	case d.Type.Class() == types.ClassNumeric:
		return d.Amount.Numeric().Sign() < 0
	default:
		return d.Amount.Int() < 0
	}
}

// Apply returns value plus the amount, or an error if the sum is out of the
// type's range. NULL stays NULL.
func (d Delta) Apply(value types.Datum) (types.Datum, error) {
	if value.IsNull() || d.Bound != 0 {
		return value, nil
	}
	if d.Type.Class() == types.ClassNumeric {
		if !value.Numeric().HasValidScale() || !d.Amount.Numeric().HasValidScale() {
			return types.Null, newCorruptDeltaError()
		}
		sum := value.Numeric().Add(d.Amount.Numeric())
		if err := sum.CheckRange(); err != nil {
			return types.Null, err
		}
		return types.ApplyModifier(d.Type, types.NewNumeric(sum), false)
	}
	sum, ok := types.AddInts(value.Int(), d.Amount.Int())
	if minimum, maximum := d.Type.IntRange(); !ok || sum < minimum || sum > maximum {
		return types.Null, types.NewOutOfRangeError(d.Type)
	}
	return types.NewInt(sum), nil
}

// CanIncrement reports whether deltas can be added to the column at ordinal.
// AddDeltas takes an absent field for NULL, so the MissingValue must be NULL.
func (c *Codec) CanIncrement(ordinal int) bool {
	column := &c.table.Columns[ordinal]
	return (column.Type.IsInteger() || column.Type.Class() == types.ClassNumeric) &&
		column.MissingValue.IsNull() && !c.table.IsKeyColumn(ordinal)
}

// AppendDeltas appends the encoding of adding amounts[i] to the column at
// ordinals[i]. CanIncrement must hold for each column.
func (c *Codec) AppendDeltas(buffer []byte, ordinals []int, amounts []types.Datum) []byte {
	deltas := make([]Delta, len(ordinals))
	for i, ordinal := range ordinals {
		deltas[i] = Delta{Column: c.table.Columns[ordinal].ID, Type: c.table.Columns[ordinal].Type, Amount: amounts[i]}
	}
	return EncodeDeltas(buffer, deltas)
}

// EmptyDeltasLength is the length of the encoding of no deltas.
const EmptyDeltasLength = 1

// EncodeDeltas appends the encoding of deltas.
func EncodeDeltas(buffer []byte, deltas []Delta) []byte {
	buffer = append(buffer, formatVersion)
	for _, delta := range deltas {
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(delta.Column))
		kindOffset := len(buffer)
		buffer = binary.AppendUvarint(append(buffer, byte(delta.Type.Kind)), uint64(delta.Type.Modifier))
		if buffer = types.AppendDatum(buffer, delta.Amount); delta.Bound != 0 {
			buffer[kindOffset] |= guardFlag
			buffer = append(buffer, byte(delta.Bound))
		}
	}
	return buffer
}

// DecodeDeltas appends the deltas in data to deltas.
func DecodeDeltas(deltas []Delta, data []byte) ([]Delta, error) {
	if len(data) == 0 || data[0] != formatVersion {
		return nil, newCorruptDeltaError()
	}
	const fixedSize = 3
	for data = data[1:]; len(data) > 0; {
		modifier, size := binary.Uvarint(data[min(fixedSize, len(data)):])
		if size <= 0 {
			return nil, newCorruptDeltaError()
		}
		delta := Delta{
			Column: schema.ColumnID(binary.LittleEndian.Uint16(data)),
			Type:   types.Type{Kind: types.Kind(data[2] &^ guardFlag), Modifier: int32(modifier)},
		}
		isGuard := data[2]&guardFlag != 0
		var err error
		delta.Amount, data, err = types.DecodeDatum(data[fixedSize+size:])
		if err != nil || !isValidDeltaType(delta.Type) {
			return nil, newCorruptDeltaError()
		}
		if isGuard {
			if len(data) == 0 || data[0] == 0 || Bound(data[0]) > BoundBelow {
				return nil, newCorruptDeltaError()
			}
			delta.Bound, data = Bound(data[0]), data[1:]
		}
		deltas = append(deltas, delta)
	}
	return deltas, nil
}

func isValidDeltaType(deltaType types.Type) bool {
	if deltaType.Kind != types.KindNumeric || deltaType.Modifier == 0 {
		return deltaType.IsInteger() || deltaType == types.NumericType
	}
	precision, scale, _ := deltaType.PrecisionAndScale()
	declared, err := deltaType.WithModifiers(int32(precision), int32(scale))
	return err == nil && declared == deltaType
}

// AddDeltas appends the row value that results from adding the encoded deltas to
// the row value row. buffer must not overlap row.
func AddDeltas(buffer, row, encodedDeltas []byte) ([]byte, error) {
	var stackBuffer [4]Delta
	deltas, err := DecodeDeltas(stackBuffer[:0], encodedDeltas)
	if err != nil {
		return nil, err
	}
	return ApplyDeltas(buffer, row, deltas)
}

// ApplyDeltas is AddDeltas for decoded deltas, which may repeat a column.
func ApplyDeltas(buffer, row []byte, deltas []Delta) ([]byte, error) {
	reader, writer := newFieldReader(row), newFieldWriter(buffer)
	for reader.advance(); reader.columnID != endColumnID; reader.advance() {
		id := schema.ColumnID(reader.columnID)
		first := slices.IndexFunc(deltas, func(delta Delta) bool { return delta.Column == id })
		if first < 0 || reader.kind == fieldNull {
			writer.writeHeader(id, reader.kind)
			writer.buffer = append(writer.buffer, row[reader.payloadOffset:reader.offset]...)
			continue
		}
		value := reader.getDatum()
		for _, delta := range deltas[first:] {
			if delta.Column != id {
				continue
			}
			var err error
			if value, err = delta.Apply(value); err != nil {
				return nil, err
			}
		}
		writer.writeValue(id, deltas[first].Type.Class(), value)
	}
	if reader.isCorrupt {
		return nil, newCorruptDeltaError()
	}
	return writer.buffer, nil
}

func newCorruptDeltaError() error {
	return sqlerror.New(sqlerror.DataCorrupted, "an increment or the row that it applies to has an invalid encoding")
}
