package session

import (
	"tessel/internal/admission"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/vector"
)

const lockCommand = "SELECT FOR UPDATE"

// errUnreplacedRow reports a skipped row for which LIMIT or OFFSET would have to count a further one.
var errUnreplacedRow = sqlerror.Unsupported("a change of an unfetched row within the LIMIT or OFFSET of a FOR UPDATE cursor")

// lockedRows describes the result of a FOR UPDATE cursor or portal, which is computed and locked at once.
// As in PostgreSQL, it skips the rows that the transaction has updated or deleted since its DECLARE or Bind.
type lockedRows struct {
	planned *cachedPlan
	// tables has the table of each of planned.Locks.
	tables      []*catalog.Relation
	transaction *txn.Transaction
	// view is the state of transaction that the query reads.
	view *txn.Transaction
	// offsetRows has the rows that OFFSET omits, until the first fetch has checked them.
	offsetRows []*vector.Batch
}

func (r *lockedRows) keepOffsetRows(batch *vector.Batch, memory *admission.MemoryAccount) error {
	kept := batch.Clone()
	r.offsetRows = append(r.offsetRows, kept)
	if err := memory.Add(kept.MemorySize()); err != nil {
		return err
	}
	return nil
}

// skipChanged returns a function that passes the unchanged rows of a batch to emit.
func (r *lockedRows) skipChanged(emit func(*vector.Batch) error) func(*vector.Batch) error {
	return func(batch *vector.Batch) error {
		for start := 0; start < batch.RowCount; {
			count, err := r.countUnchanged(batch.Slice(start, batch.RowCount), batch.RowCount-start)
			if count > 0 {
				err = emit(batch.Slice(start, start+count))
			}
			if err != nil {
				return err
			}
			start += count + 1
		}
		return nil
	}
}

// countUnchanged returns the number of rows of batch, up to maxCount, that precede the first one to skip. r may be nil.
func (r *lockedRows) countUnchanged(batch *vector.Batch, maxCount int) (int, error) {
	if r == nil {
		return maxCount, nil
	}
	for row := range maxCount {
		for i, lock := range r.planned.Locks {
			if key := dml.GetLockedKey(r.tables[i].Codec(), lock, batch, row); key == nil || !r.transaction.HasChangedSince(r.view, key) {
				continue
			}
			if r.planned.IsLimited {
				return 0, errUnreplacedRow
			}
			return row, nil
		}
	}
	return maxCount, nil
}

// isLocked reports whether the transaction holds the locks of all rows of batch.
func (r *lockedRows) isLocked(batch *vector.Batch) bool {
	for row := range batch.RowCount {
		for i, lock := range r.planned.Locks {
			if key := dml.GetLockedKey(r.tables[i].Codec(), lock, batch, row); key != nil && !r.transaction.HasWritten(key) {
				return false
			}
		}
	}
	return true
}

// fetchRows is cursor.fetch, but first checks the rows of OFFSET, and locks the rows again
// if ROLLBACK TO has undone the first Execute of a portal that it keeps.
func (x *execution) fetchRows(source *cursor, rowLimit int64, emit func(*vector.Batch) error) (int64, error) {
	locked := source.locked
	if locked == nil {
		return source.fetch(x.ctx, rowLimit, emit)
	}
	for _, batch := range locked.offsetRows {
		if count, err := locked.countUnchanged(batch, batch.RowCount); err != nil || count < batch.RowCount {
			return 0, errUnreplacedRow
		}
	}
	locked.offsetRows = nil
	return source.fetch(x.ctx, rowLimit, func(batch *vector.Batch) error {
		if !locked.isLocked(batch) {
			for i, lock := range locked.planned.Locks {
				if err := x.beginWrite(lockCommand, locked.tables[i]); err != nil {
					return err
				}
				if err := dml.LockRows(x.ctx, &x.session.transaction.buffer, locked.tables[i].Codec(), lock, batch); err != nil {
					return err
				}
			}
		}
		return emit(batch)
	})
}
