package session

import (
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// errUnreplacedRow reports a skipped row for which LIMIT or OFFSET would have to count a further one.
var errUnreplacedRow = sqlerror.Unsupported("a change of an unfetched row within the LIMIT or OFFSET of a FOR UPDATE cursor")

// cursorLocks describes the result of a FOR UPDATE cursor or suspended portal, which is computed and locked at once.
// As in PostgreSQL, it skips the rows that the transaction has updated or deleted since its DECLARE or Bind.
type cursorLocks struct {
	planned *planner.Statement
	// tables has the table of each of planned.Locks.
	tables      []catalog.RowFormat
	transaction *txn.Transaction
	// view is the state of transaction that the query has read.
	view *txn.Transaction
	// lockTS is a timestamp at which the rows were current.
	lockTS protocol.Timestamp
	// offsetKeys has the keys of the rows that OFFSET omits, until the first fetch has checked them.
	offsetKeys []keys.Key
}

func (r *statementReader) newCursorLocks(offsetRows [][]types.Datum) (*cursorLocks, error) {
	transaction := r.session.transaction.buffer.Transaction
	locks := &cursorLocks{planned: r.planned, transaction: transaction, view: r.rows, lockTS: transaction.GetLockTS()}
	for _, lock := range r.planned.Locks {
		table := r.getLockedFormat(lock)
		locks.tables = append(locks.tables, table)
		for _, row := range offsetRows {
			key := encodeLockedKey(table, lock, row)
			locks.offsetKeys = append(locks.offsetKeys, key)
			if err := r.cursor.memory.Add(int64(cap(key))); err != nil {
				return nil, err
			}
		}
	}
	return locks, nil
}

func (c *cursorLocks) isChanged(key keys.Key) bool { return c.transaction.HasChangedSince(c.view, key) }

// countUnchanged returns the number of rows of batch, up to maxCount, that precede the first one to skip. c may be nil.
func (c *cursorLocks) countUnchanged(batch *vector.Batch, maxCount int) (int, error) {
	var row []types.Datum
	for count := 0; c != nil && count < maxCount; count++ {
		row = batch.GetRow(count, row)
		for i, lock := range c.planned.Locks {
			if !c.isChanged(encodeLockedKey(c.tables[i], lock, row)) {
				continue
			}
			if c.planned.Limit != nil && c.planned.Limit.HasCount {
				return 0, errUnreplacedRow
			}
			return count, nil
		}
	}
	return maxCount, nil
}

// fetchRows is cursor.fetch, but first checks the rows of OFFSET, and restores the locks of the rows.
func (x *execution) fetchRows(source *cursor, rowLimit int64, emit func(*vector.Batch) error) (int64, error) {
	locks := source.locked
	if locks == nil {
		return source.fetch(x.ctx, rowLimit, emit)
	}
	if slices.ContainsFunc(locks.offsetKeys, locks.isChanged) {
		return 0, errUnreplacedRow
	}
	locks.offsetKeys = nil
	return source.fetch(x.ctx, rowLimit, func(batch *vector.Batch) error {
		if err := x.restoreLocks(locks, batch); err != nil {
			return err
		}
		return emit(batch)
	})
}

// restoreLocks locks the rows of batch again if ROLLBACK TO has undone the first Execute of a portal that it keeps.
func (x *execution) restoreLocks(locks *cursorLocks, batch *vector.Batch) error {
	var row []types.Datum
	for i, lock := range locks.planned.Locks {
		options := txn.LockOptions{Mode: getLockMode(lock), SnapshotTS: locks.lockTS, FailsOnChange: true}
		var rowKeys []keys.Key
		for index := range batch.RowCount {
			row = batch.GetRow(index, row)
			if key := encodeLockedKey(locks.tables[i], lock, row); !locks.transaction.HasWritten(key) && (!lock.IsShared || !locks.transaction.HasSharedRow(key)) {
				rowKeys = append(rowKeys, key)
			}
		}
		if rowKeys == nil {
			continue
		}
		if err := x.beginWrite(lockCommand, locks.tables[i].Table); err != nil {
			return err
		}
		locks.transaction.LockTimeout = x.settings.LockTimeout
		if _, err := x.session.transaction.buffer.LockRows(x.ctx, rowKeys, options); err != nil {
			return err
		}
	}
	return nil
}
