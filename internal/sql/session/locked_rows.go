package session

import (
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/vector"
)

// lockedRows describes the result of a FOR UPDATE cursor, which is computed and locked when the cursor opens.
// As in PostgreSQL, a fetch skips the rows that the transaction has updated or deleted since.
type lockedRows struct {
	planned *cachedPlan
	// tables has the table of each of planned.Locks.
	tables      []*catalog.Relation
	transaction *txn.Transaction
	// writes is the state of transaction just after the rows were locked.
	writes txn.Savepoint
}

// countUnchanged returns the number of rows of batch, up to maxCount, that precede the first one to skip. r may be nil.
func (r *lockedRows) countUnchanged(batch *vector.Batch, maxCount int) (int, error) {
	if r == nil {
		return maxCount, nil
	}
	for row := range maxCount {
		for i, lock := range r.planned.Locks {
			if key := dml.GetLockedKey(r.tables[i].Codec(), lock, batch, row); key == nil || !r.transaction.HasWrittenSince(r.writes, key) {
				continue
			}
			if r.planned.IsLimited {
				// A further row would have to replace it.
				return 0, sqlerror.Unsupported("a change of an unfetched row of a FOR UPDATE cursor with LIMIT or OFFSET")
			}
			return row, nil
		}
	}
	return maxCount, nil
}
