package dml

import (
	"context"
	"errors"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/sql/planner"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// IsWriteOnly reports whether write can run without reading a row, if Buffer.DefersConditions is set. A transaction of only such
// statements conflicts with no other one on the rows that they increment.
func IsWriteOnly(write *planner.Write) bool {
	return write != nil && ((write.Rows != nil && write.OnConflict == nil) || isIdempotentInsert(write) || (write.Point != nil && write.Point.Increments != nil))
}

// encodeDeltas returns the increments of a point update with their guards, or nil if it has to read its row instead.
func (w *Writer) encodeDeltas(key keys.Key) (encoded []byte, hasGuard bool) {
	increments := w.Write.Point.Increments
	if increments == nil || w.current != nil && w.current.HasOwnConstraints || w.Buffer.Transaction.IsRepeatableRead || w.Buffer.Transaction.HasSharedRow(key) {
		return nil, false
	}
	deltas := make([]rowcodec.Delta, 0, 4)
	for _, increment := range increments {
		amount, err := increment.Delta.Evaluate(w.Environment, nil)
		if err != nil || amount.IsNull() || !w.Table.Codec().CanIncrement(increment.Column) {
			return nil, false
		}
		column := &w.Table.Table.Columns[increment.Column] // A partition has its own column IDs.
		amount, isValid := signAmount(amount, column.Type, increment.IsSubtraction)
		if addition := (rowcodec.Delta{Column: column.ID, Type: column.Type, Amount: amount}); isValid {
			deltas, isValid = w.appendGuards(append(deltas, addition), addition, increment.Guards)
		}
		if !isValid {
			return nil, false
		}
	}
	transaction := w.Buffer.Transaction
	if hasGuard = len(deltas) > len(increments); hasGuard && (!w.Buffer.DefersConditions || transaction.HasWritten(key)) ||
		mvcc.HasGuard(transaction.GetPendingDeltas(key)) {
		return nil, false
	}
	return rowcodec.EncodeDeltas(nil, deltas), hasGuard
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

// incrementRow runs a point update as an increment, unless it has to read its row.
func (w *Writer) incrementRow(ctx context.Context, key keys.Key) (isDone bool, err error) {
	deltas, hasGuard := w.encodeDeltas(key)
	if deltas == nil {
		return false, nil
	}
	if !w.Buffer.DefersChecks {
		if isApplicable, err := w.lockForIncrement(ctx, key, deltas); errors.Is(err, errMayOverflow) {
			return false, nil
		} else if !isApplicable {
			return !hasGuard, err
		}
	}
	w.RowCount++
	w.Buffer.HasUncheckedWrites = w.Buffer.HasUncheckedWrites || hasGuard || w.Buffer.DefersChecks
	if err := w.Buffer.beginWrite(key).Increment(key, deltas); err != nil {
		return false, err
	}
	return true, w.Buffer.chargeMemory(0)
}

// errMayOverflow makes a statement read its row under an exclusive lock. The row that an increment lock returns lacks the
// increments that are still locks, committed or not, so its overflow proves nothing.
var errMayOverflow = errors.New("the increment may overflow")

// lockForIncrement reports whether it has locked a row of key. It does not wait for a row that is absent
// from the snapshot, or violates a guard of deltas there.
func (w *Writer) lockForIncrement(ctx context.Context, key keys.Key, deltas []byte) (isApplicable bool, err error) {
	transaction := w.Buffer.Transaction
	mark := transaction.MarkLocks()
	row, err := w.lockIncrementedRow(ctx, key, deltas)
	if err != nil {
		return false, err
	}
	if row == nil {
		w.Buffer.releaseUnwritten(mark, key)
		return false, nil
	}
	// As in PostgreSQL, the statement reports an overflow.
	if pending := transaction.GetPendingDeltas(key); pending != nil {
		row, err = rowcodec.AddDeltas(nil, row, pending)
	}
	if err == nil && !mvcc.HasGuard(deltas) {
		_, err = rowcodec.AddDeltas(nil, row, deltas)
	}
	if err != nil {
		w.Buffer.releaseUnwritten(mark, key)
		return false, errMayOverflow
	}
	return true, nil
}

// lockIncrementedRow returns the row of key under an increment lock, or nil if the statement does not apply to it.
func (w *Writer) lockIncrementedRow(ctx context.Context, key keys.Key, deltas []byte) (value []byte, err error) {
	if w.StatementRows != nil {
		_, value, err = w.lockSnapshotRow(ctx, key, w.Write.Point, protocol.RowLockIncrement)
		return value, err
	}
	transaction, rowKeys := w.Buffer.Transaction, []keys.Key{key}
	rows, err := transaction.LockRows(ctx, rowKeys, txn.LockOptions{Mode: protocol.RowLockIncrement, Policy: txn.SkipLocked})
	if err == nil && rows[0].IsSkipped {
		if value, err = transaction.Get(ctx, key); value == nil || mvcc.ViolatesGuard(value, deltas) {
			return nil, err
		}
		rows, err = transaction.LockRows(ctx, rowKeys, txn.LockOptions{Mode: protocol.RowLockIncrement})
	}
	if err != nil {
		return nil, err
	}
	return rows[0].Value, nil
}
