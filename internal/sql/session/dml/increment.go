package dml

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/rowcodec"
	"tessel/internal/sql/planner"
	"tessel/internal/types"
)

// IsWriteOnly reports whether write can run without reading a row. A transaction of only such
// statements conflicts with no other one on the rows that they increment.
func IsWriteOnly(write *planner.Write) bool {
	return write != nil && ((write.Rows != nil && write.OnConflict == nil) || (write.Point != nil && write.Point.Increments != nil))
}

// encodeDeltas returns the increments of a point update, or nil if it has to read its row instead.
func (w *Writer) encodeDeltas() []byte {
	increments := w.Write.Point.Increments
	if increments == nil || w.Buffer.Transaction.HasRead() {
		return nil
	}
	amounts := make([]types.Datum, len(increments))
	ordinals := make([]int, len(increments))
	for i, increment := range increments {
		amount, err := increment.Delta.Evaluate(w.Environment, nil)
		if err != nil || amount.IsNull() || !w.Table.Codec().CanIncrement(increment.Column) {
			return nil
		}
		var isExact bool
		if amounts[i], isExact = signAmount(amount, w.Write.Table.Columns[increment.Column].Type, increment.IsSubtraction); !isExact {
			return nil
		}
		ordinals[i] = increment.Column
	}
	return w.Table.Codec().AppendDeltas(nil, ordinals, amounts)
}

// signAmount returns the amount to add to a column. It is not exact if the sum would be rounded,
// which makes the order of increments matter.
func signAmount(amount types.Datum, columnType types.Type, isSubtraction bool) (signed types.Datum, isExact bool) {
	if columnType.IsInteger() {
		if !isSubtraction {
			return amount, true
		}
		negated, ok := types.SubtractInts(0, amount.Int())
		return types.NewInt(negated), ok
	}
	number := amount.Numeric()
	if isSubtraction {
		number = number.Negate()
	}
	_, scale, hasScale := columnType.PrecisionAndScale()
	return types.NewNumeric(number), !number.IsNaN() && (!hasScale || number.Scale() <= scale)
}

func (w *Writer) incrementRow(ctx context.Context, key keys.Key, deltas []byte) error {
	if w.Buffer.DefersChecks {
		w.Buffer.HasUncheckedWrites = true
		w.RowCount++
		return w.Buffer.beginWrite(key).Increment(key, deltas)
	}
	value, err := w.Buffer.peek(ctx, key, true)
	if value == nil {
		return err
	}
	if value, err = rowcodec.AddDeltas(nil, value, deltas); err != nil {
		return err
	}
	w.RowCount++
	if err := w.Buffer.Transaction.Increment(key, deltas); err != nil {
		return err
	}
	w.Buffer.setPrefetched(key, value)
	return nil
}
