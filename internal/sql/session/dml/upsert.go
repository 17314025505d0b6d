package dml

import (
	"bytes"
	"context"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// conflict is a key of a proposed row that a stored row has.
type conflict struct {
	// index is nil for the primary key.
	index *expr.IndexEncoder
	key   keys.Key
	txn.LockedRow
}

// isIdempotentInsert reports whether write inserts one row with ON CONFLICT DO NOTHING. A statement with several
// rows is likely to have a duplicate, which would cost a rerun.
func isIdempotentInsert(write *planner.Write) bool {
	return write.OnConflict != nil && len(write.OnConflict.AssignedColumns) == 0 && len(write.Rows) == 1 && write.Returning == nil
}

// mayDeferConflict reports whether the statement may assume that its row is new. The commit fails if it is not.
func (w *Writer) mayDeferConflict() bool {
	return w.Buffer.DefersChecks && w.Buffer.DefersConditions && !w.Buffer.Transaction.IsRepeatableRead && isIdempotentInsert(w.Write)
}

// resolvesConflicts reports whether the statement itself applies an ON CONFLICT clause.
func (w *Writer) resolvesConflicts() bool { return w.Write.OnConflict != nil && !w.defersConflict }

// findConflict returns nil if ON CONFLICT does not apply to proposed, whose key is w.key.
func (w *Writer) findConflict(ctx context.Context, proposed []types.Datum) (_ *conflict, err error) {
	var candidates []conflict
	if w.isArbiter(nil) && w.needsCheck(w.Table.Table.ID) {
		candidates = append(candidates, conflict{key: w.key})
	}
	for _, index := range w.Table.Indexes() {
		if index.Index.IsUnique && w.isArbiter(index.Index) {
			if entry, err := w.computeEntry(index, proposed); err != nil {
				return nil, err
			} else if entry.IsUnique {
				candidates = append(candidates, conflict{index: index, key: entry.Key})
			}
		}
	}
	for _, candidate := range candidates {
		switch candidate.LockedRow, err = w.Buffer.lockUniqueKey(ctx, candidate.key, w); {
		case err != nil:
			return nil, err
		case candidate.Value == nil:
		case candidate.index != nil && w.Buffer.mayLackEntries(candidate.index):
			w.Buffer.releaseUnwritten(w.lockMark) // The build may need the entry.
			return nil, newBuildingArbiterError(candidate.index)
		default:
			return &candidate, w.Buffer.checkUnchanged(candidate.key, candidate.LockedRow)
		}
	}
	return nil, nil
}

// resolveConflict applies DO NOTHING or DO UPDATE if a stored row conflicts with proposed.
func (w *Writer) resolveConflict(ctx context.Context, proposed []types.Datum) (isResolved bool, err error) {
	for previous := (conflict{}); ctx.Err() == nil; {
		found, err := w.findConflict(ctx, proposed)
		if found == nil || err != nil || len(w.Write.OnConflict.AssignedColumns) == 0 {
			return found != nil, err
		}
		if bytes.Equal(found.key, previous.key) && bytes.Equal(found.Value, previous.Value) {
			// The transaction has held the entry's row since it lacked the key. So that row hides a stored one: its insert is unchecked, or its lock was lost.
			return false, w.Buffer.Transaction.NewConflictError(found.key)
		}
		previous = *found
		existing, err := w.lockConflictingRow(ctx, found)
		if err != nil {
			return false, err
		}
		if existing != nil {
			return true, w.updateConflictingRow(ctx, existing, proposed)
		}
		w.Buffer.dropUnlockedRows()
	}
	return false, ctx.Err()
}

// lockConflictingRow returns nil if the row has lost the conflicting key while the statement was waiting for it.
func (w *Writer) lockConflictingRow(ctx context.Context, found *conflict) ([]types.Datum, error) {
	if found.index == nil {
		return w.getFormat().DecodeRow(found.key, found.Value)
	}
	rowKey, err := found.index.DecodeRowKey(found.key, found.Value)
	if err != nil {
		return nil, err
	}
	locked, err := w.lockRowOfEntry(ctx, rowKey)
	if err == nil {
		err = w.Buffer.checkUnchanged(rowKey, locked)
	}
	if locked.Value == nil || err != nil {
		return nil, err
	}
	existing, err := w.getFormat().DecodeRow(rowKey, locked.Value)
	if err != nil {
		return nil, err
	}
	if entry, err := w.computeEntry(found.index, existing); !bytes.Equal(entry.Key, found.key) {
		return nil, err
	}
	return existing, nil
}

// lockRowOfEntry is lockRow with Wait for the row of a unique entry that the statement has locked. The row's holder may still need that
// entry, or the keys of later proposed rows. So before it waits, the statement releases the keys that it has not written.
func (w *Writer) lockRowOfEntry(ctx context.Context, rowKey keys.Key) (txn.LockedRow, error) {
	locked, err := w.Buffer.lockRow(ctx, rowKey, txn.SkipLocked)
	if err != nil || !locked.IsSkipped {
		return locked, err
	}
	w.Buffer.releaseUnwritten(w.lockMark)
	return w.Buffer.lockRow(ctx, rowKey, txn.Wait)
}

func (w *Writer) updateConflictingRow(ctx context.Context, existing, proposed []types.Datum) error {
	key := w.Table.Codec().AppendKey(nil, existing)
	if w.recordUpsert(key, isFoundByUpsert)&isWrittenByUpsert != 0 || w.isWrittenByStatement(key) {
		return newSecondUpsertError()
	}
	clause, input := w.Write.OnConflict, slices.Concat(existing, proposed)
	if passes, err := w.passesFilter(clause.Filter, input); err != nil {
		return err
	} else if !passes {
		return w.keepSkippedRow(key, w.Table.Codec().AppendValue(nil, existing))
	}
	updated, err := w.assignColumns(input, clause.AssignedColumns, clause.Values)
	if err != nil {
		return err
	}
	if w.changesPartition(existing, updated) {
		return sqlerror.New(sqlerror.FeatureNotSupported, "invalid ON UPDATE specification").
			WithDetail("The result tuple would appear in a different partition than the original tuple.")
	}
	if err := w.updateRow(existing, updated); err != nil {
		return err
	}
	w.markUpserted(w.key)
	// The next proposed row may conflict with the new keys.
	return w.insertDeferred(ctx)
}

func (w *Writer) markUpserted(key keys.Key) {
	if len(w.Write.OnConflict.AssignedColumns) > 0 {
		w.recordUpsert(key, isWrittenByUpsert)
	}
}
