package dml

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/planner"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// A write by primary key that is a whole statement may use any newer row of its key: that equals a later snapshot.
// Beside other parts it may not, because those read StatementRows. It then applies only to the row that a query would find there.

// lockSnapshotRow locks the row of key that matches point in StatementRows. It returns the newest version, decoded
// and encoded, or nil if the statement does not apply to it. It reads the snapshot only if the row has changed or is locked.
func (w *Writer) lockSnapshotRow(ctx context.Context, key keys.Key, point *planner.PointWrite, mode protocol.RowLockMode) (row []types.Datum, value []byte, err error) {
	buffer, mark := w.Buffer, w.Buffer.Transaction.MarkLocks()
	options := buffer.newLockOptions()
	options.Mode, options.Policy, options.FollowsQuery = mode, txn.SkipLocked, true
	locked, err := buffer.Transaction.LockRows(ctx, []keys.Key{key}, options)
	if err != nil {
		return nil, nil, err
	}
	if value = locked[0].Value; locked[0].IsSkipped || locked[0].IsChanged {
		if value, err = w.StatementRows.Get(ctx, key); err != nil {
			return nil, nil, err
		}
	}
	if row, err = w.decodeMatch(key, value, point); row == nil {
		buffer.releaseUnwritten(mark, key)
		return nil, nil, err
	}
	if options.Policy = txn.Wait; locked[0].IsSkipped {
		if err := w.checkIncrements(row, point); err != nil {
			return nil, nil, err
		}
		if locked, err = buffer.Transaction.LockRows(ctx, []keys.Key{key}, options); err != nil {
			return nil, nil, err
		}
	}
	if err := buffer.checkQueriedRow(key, locked[0]); err != nil {
		return nil, nil, err
	} else if !locked[0].IsChanged {
		return row, value, nil
	}
	if row, err = w.recheckPoint(key, locked[0].Value, point); row == nil {
		return nil, nil, err
	}
	return row, locked[0].Value, nil
}
