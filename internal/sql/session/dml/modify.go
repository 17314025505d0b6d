package dml

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/planner"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// writePoint runs an UPDATE or DELETE by primary key.
func (w *Writer) writePoint(ctx context.Context, point *planner.PointWrite) error {
	key, err := EvaluateKey(w.getFormat(), point.Key, w.Environment)
	if key == nil || w.isWrittenByStatement(key) {
		return err
	}
	if err := w.routeKey(key); err != nil {
		return err
	}
	if isDone, err := w.checkRefusedRow(ctx, key, point); isDone || err != nil {
		return err
	}
	if isDone, err := w.incrementRow(ctx, key); isDone || err != nil {
		return err
	}
	oldRow, err := w.findPointRow(ctx, key, point)
	if oldRow == nil {
		return err
	}
	if w.Write.Kind == planner.Delete {
		return w.deleteRow(oldRow)
	}
	newRow, err := w.assignColumns(oldRow, w.Write.AssignedColumns, point.Values)
	if err != nil {
		return err
	}
	return w.updateRow(oldRow, newRow)
}

// findPointRow returns the locked row to which the statement applies, or nil.
func (w *Writer) findPointRow(ctx context.Context, key keys.Key, point *planner.PointWrite) (row []types.Datum, err error) {
	if w.StatementRows != nil {
		row, _, err = w.lockSnapshotRow(ctx, key, point, protocol.RowLockExclusive)
		return row, err
	}
	row, err = w.lockPoint(ctx, key, point)
	if transaction := w.Buffer.Transaction; row == nil && err == nil && transaction.HasIncrements() && !w.Buffer.DefersChecks {
		// Finding no row is a read that no lock protects, so it must follow the holders of the incremented rows.
		if err = transaction.LockIncrementedRows(ctx); err == nil {
			row, err = w.lockPoint(ctx, key, point)
		}
	}
	return row, err
}

// checkRefusedRow runs a statement on one of Buffer.RefusedKeys without a lock, if it fails or finds no row in the snapshot.
func (w *Writer) checkRefusedRow(ctx context.Context, key keys.Key, point *planner.PointWrite) (isDone bool, err error) {
	transaction := w.Buffer.Transaction
	if !w.Buffer.IsRefused(key) || transaction.HasWritten(key) {
		return false, nil
	}
	value, err := transaction.Get(ctx, key)
	if err != nil {
		return false, err
	}
	row, err := w.decodeMatch(key, value, point)
	if row != nil {
		err := w.checkIncrements(row, point)
		w.Buffer.confirmEarlierWrites(err, w.Buffer.DefersChecks)
		return false, err
	}
	if transaction.HasIncrements() {
		w.Buffer.DefersConditions = false // writePoint must lock the incremented rows first.
	}
	return !transaction.HasIncrements(), err
}

// checkIncrements returns the error of the statement's increments, if it has any, on a row of the snapshot.
// PostgreSQL also checks the new row before it waits for the holder of the old one.
func (w *Writer) checkIncrements(oldRow []types.Datum, point *planner.PointWrite) error {
	if point.Increments == nil {
		return nil // Other values may have side effects.
	}
	newRow, err := w.assignColumns(oldRow, w.Write.AssignedColumns, point.Values)
	if err != nil {
		return err
	}
	return w.checkRow(newRow)
}

// lockPoint returns the newest row of key under its lock, or nil if the statement does not apply to it.
// As in PostgreSQL, a row that does not match in the snapshot is neither waited for nor kept locked.
func (w *Writer) lockPoint(ctx context.Context, key keys.Key, point *planner.PointWrite) ([]types.Datum, error) {
	buffer, mark := w.Buffer, w.Buffer.Transaction.MarkLocks()
	locked, err := buffer.lockRow(ctx, key, txn.SkipLocked)
	if err != nil {
		return nil, err
	}
	value := locked.Value
	if locked.IsSkipped || buffer.checkUnchanged(key, locked) != nil {
		if value, err = buffer.Transaction.Get(ctx, key); err != nil {
			return nil, err
		}
	}
	row, err := w.decodeMatch(key, value, point)
	if row == nil {
		buffer.releaseUnwritten(mark, key)
		return nil, err
	}
	if locked.IsSkipped {
		if err := w.checkIncrements(row, point); err != nil {
			return nil, err
		}
		if locked, err = buffer.lockRow(ctx, key, txn.Wait); err != nil {
			return nil, err
		}
		if locked.IsChanged && !buffer.failsOnChange() {
			if locked.Value == nil {
				buffer.releaseUnwritten(mark, key)
			}
			return w.recheckPoint(key, locked.Value, point)
		}
	}
	if err := buffer.checkUnchanged(key, locked); err != nil {
		return nil, err
	}
	return row, nil
}

// recheckPoint is decodeMatch for the newest version of a row that has matched in the snapshot.
func (w *Writer) recheckPoint(key keys.Key, value []byte, point *planner.PointWrite) ([]types.Datum, error) {
	row, err := w.decodeMatch(key, value, point)
	if row == nil && value != nil && err == nil {
		err = w.keepSkippedRow(key, value)
	}
	return row, err
}

// keepSkippedRow takes a row that stays locked, as in PostgreSQL, although the statement does not change it. The commit then verifies that lock.
func (w *Writer) keepSkippedRow(key keys.Key, value []byte) error {
	if err := w.Buffer.beginWrite(key).RewriteUnchanged(key, value); err != nil {
		return err
	}
	return w.Buffer.chargeMemory(w.deferredBytes)
}

// KeepSkippedRows follows the recheck of ChangedRows.
func (w *Writer) KeepSkippedRows() (err error) {
	for i := 0; i < len(w.ChangedRows) && err == nil; i++ {
		if err = w.routeRow(w.ChangedRows[i]); err == nil {
			w.encodeRow(w.ChangedRows[i])
			err = w.keepSkippedRow(w.key, w.value)
		}
	}
	return err
}

// decodeMatch returns nil if value is nil or does not pass the filter.
func (w *Writer) decodeMatch(key keys.Key, value []byte, point *planner.PointWrite) ([]types.Datum, error) {
	if value == nil {
		return nil, nil
	}
	row, err := w.getFormat().DecodeRow(key, value)
	if err != nil {
		return nil, err
	}
	if passes, err := w.passesFilter(point.Filter, row); !passes {
		return nil, err
	}
	return row, nil
}

// modifyBatch locks the rows of an UPDATE's or a DELETE's query, and writes those that have not changed since the snapshot.
func (w *Writer) modifyBatch(ctx context.Context, batch *vector.Batch) error {
	defer w.Buffer.releaseReads()
	// Locks double the time of a large write. While the first ones meet no other writer, the commit alone checks the rest.
	if w.IsRerunnable && w.RowCount >= vector.BatchSize && !w.Buffer.Transaction.IsSnapshotBehind() {
		return w.WriteUnchecked(batch)
	}
	rows, rowKeys := NewRows(batch.RowCount, len(batch.Columns)), make([]keys.Key, batch.RowCount)
	for i := range rows {
		rows[i] = batch.GetRow(i, rows[i])
		if err := w.routeRow(rows[i]); err != nil {
			return err
		}
		rowKeys[i] = w.Table.Codec().AppendKey(nil, rows[i])
	}
	options := w.Buffer.newLockOptions()
	options.OmitsUnchanged, options.FollowsQuery = true, true
	lockedRows, err := w.Buffer.Transaction.LockRows(ctx, rowKeys, options)
	for i := 0; i < len(lockedRows) && err == nil; i++ {
		switch locked := lockedRows[i]; {
		case !locked.IsChanged:
			err = w.modifyRow(rows[i])
		case w.Buffer.failsOnChange() || locked.Value == nil:
			err = w.Buffer.checkQueriedRow(rowKeys[i], locked)
		default:
			var newest []types.Datum
			newest, err = w.getFormat().DecodeRow(rowKeys[i], locked.Value)
			w.ChangedRows = append(w.ChangedRows, newest)
			w.keepBytes(len(rowKeys[i]) + len(locked.Value))
		}
	}
	return err
}

// WriteUnchecked writes rows of the statement's query without locking them, such as those that the recheck of ChangedRows yields.
func (w *Writer) WriteUnchecked(batch *vector.Batch) (err error) {
	var row []types.Datum
	for i := 0; i < batch.RowCount && err == nil; i++ {
		row = batch.GetRow(i, row)
		err = w.modifyRow(row)
	}
	return err
}

// modifyRow writes a row of the statement's query.
func (w *Writer) modifyRow(row []types.Datum) error {
	if err := w.routeRow(row); err != nil {
		return err
	}
	if w.StatementRows != nil && w.isWrittenByStatement(w.Table.Codec().AppendKey(nil, row)) {
		return nil
	}
	if w.Write.Kind == planner.Delete {
		return w.deleteRow(row)
	}
	columnCount := len(w.Write.Table.Columns)
	return w.updateRow(row[:columnCount], row[columnCount:])
}

func (w *Writer) isWrittenByStatement(key keys.Key) bool {
	return w.StatementRows != nil && w.Buffer.Transaction.HasChangedSince(w.StatementRows, key)
}
