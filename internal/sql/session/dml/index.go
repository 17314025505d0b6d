package dml

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// computeEntry is ComputeEntry, whose error may quote a stored value.
func (w *Writer) computeEntry(index *expr.IndexEncoder, row []types.Datum) (rowcodec.Entry, error) {
	entry, err := index.ComputeEntry(w.Environment, row)
	return entry, w.hideRowValues(err)
}

func (w *Writer) hideRowValues(err error) error {
	if err != nil && w.CanRead != nil && !w.CanRead() {
		return sqlerror.New(sqlerror.GetCode(err), "an index expression or a generated column of relation %q could not be evaluated", w.Table.Name)
	}
	return err
}

// deleteEntries removes a row from every index.
func (w *Writer) deleteEntries(row []types.Datum) error {
	for _, index := range w.Table.Indexes() {
		entry, err := w.computeEntry(index, row)
		if err == nil {
			err = w.deleteEntry(index, entry, row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// insertEntries adds a new row to every index.
func (w *Writer) insertEntries(ctx context.Context, row []types.Datum) error {
	for _, index := range w.Table.Indexes() {
		entry, err := w.computeEntry(index, row)
		if err == nil && entry.Key != nil {
			err = w.insertEntry(ctx, entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) insertEntry(ctx context.Context, entry rowcodec.Entry) error {
	switch {
	case entry.IsUnique || w.staging != nil:
		return w.insertUnique(ctx, entry.Key, entry.Value)
	case IsWriteOnly(w.Write) && !w.needsCheck(w.Table.Table.ID):
		// Put would conflict with commits after the snapshot, which may be stale.
		return w.Buffer.beginWrite(entry.Key).Insert(entry.Key, entry.Value)
	default:
		return w.Buffer.beginWrite(entry.Key).Put(entry.Key, entry.Value)
	}
}

// removedEntry is an entry of a unique index, with the key of its row.
type removedEntry struct {
	index       *expr.IndexEncoder
	key, rowKey keys.Key
}

// deleteEntry removes the entry of row, or keeps a unique one for deleteRemoved.
func (w *Writer) deleteEntry(index *expr.IndexEncoder, entry rowcodec.Entry, row []types.Datum) error {
	if entry.Key == nil {
		return nil
	}
	if entry.IsUnique && w.Buffer.entryReaders[index.Index.ID] == nil {
		removed := removedEntry{index, entry.Key, w.Table.Codec().AppendKey(nil, row)}
		w.removed, w.deferredBytes = append(w.removed, removed), w.deferredBytes+len(removed.key)+len(removed.rowKey)
		return nil
	}
	// Deleting an absent entry still conflicts with a backfill that has read the row.
	return w.Buffer.beginWrite(entry.Key).Delete(entry.Key)
}

// deleteRemoved deletes the unique entries under their locks, for which an insert of the same values waits.
func (w *Writer) deleteRemoved(ctx context.Context) error {
	unlocked := w.removed[:0]
	for _, entry := range w.removed {
		if row, isLocked := w.Buffer.lockedAhead[string(entry.key)]; !isLocked || !w.Buffer.Transaction.HoldsLock(entry.key, protocol.RowLockExclusive) {
			unlocked = append(unlocked, entry)
		} else if err := w.deleteLockedEntry(entry, row.Value); err != nil {
			return err
		}
	}
	for entries := range slices.Chunk(unlocked, vector.BatchSize) {
		entryKeys := make([]keys.Key, len(entries))
		for i, entry := range entries {
			entryKeys[i] = entry.key
		}
		// The locks of their rows have already shown any change.
		rows, err := w.Buffer.Transaction.LockRows(ctx, entryKeys, txn.LockOptions{Mode: protocol.RowLockExclusive})
		for i := 0; i < len(rows) && err == nil; i++ {
			err = w.deleteLockedEntry(entries[i], rows[i].Value)
		}
		if w.Buffer.releaseReads(); err != nil {
			return err
		}
	}
	w.removed = w.removed[:0]
	return nil
}

// deleteLockedEntry takes the stored value of the entry's key. While an index is building, that may instead be
// the entry of a newer row with the same values, which must stay.
func (w *Writer) deleteLockedEntry(entry removedEntry, value []byte) error {
	switch isTaken, err := isTakenByOtherRow(entry.index, entry.key, value, entry.rowKey); {
	case err != nil:
		return err
	case isTaken:
		// If that row goes first, the backfill can write the entry of this one, which must conflict.
		return w.Buffer.beginWrite(entry.key).RewriteUnchanged(entry.key, value)
	default:
		return w.Buffer.beginWrite(entry.key).Delete(entry.key)
	}
}

// BuildingArbiterError is the result of ON CONFLICT for a row that only a building index refuses. To skip the row
// would lose it if the build fails, so the statement must run again after the build. It wraps a catalog.ErrTableChanged.
type BuildingArbiterError struct {
	error
	IndexID keys.TableID
}

func (e *BuildingArbiterError) Unwrap() error { return e.error }

func newBuildingArbiterError(index *expr.IndexEncoder) error {
	detail := fmt.Sprintf("The row conflicts in the unique index %q, whose build has not finished.", index.Index.Name)
	return &BuildingArbiterError{catalog.NewConflict(detail), index.Index.ID}
}

// isTakenByOtherRow takes the value of entryKey, which is nil if it has no entry.
func isTakenByOtherRow(index *expr.IndexEncoder, entryKey keys.Key, value []byte, rowKey keys.Key) (bool, error) {
	if value == nil {
		return false, nil
	}
	ownerKey, err := index.DecodeRowKey(entryKey, value)
	return !bytes.Equal(ownerKey, rowKey), err
}

// updateEntries deletes the entries of oldRow that differ in newRow, and keeps the new ones for Finish.
func (w *Writer) updateEntries(oldRow, newRow []types.Datum) error {
	for _, index := range w.Table.Indexes() {
		oldEntry, oldErr := w.computeEntry(index, oldRow)
		newEntry, newErr := w.computeEntry(index, newRow)
		if err := cmp.Or(oldErr, newErr); err != nil {
			return err
		}
		if bytes.Equal(oldEntry.Key, newEntry.Key) && bytes.Equal(oldEntry.Value, newEntry.Value) {
			continue
		}
		if err := w.deleteEntry(index, oldEntry, oldRow); err != nil {
			return err
		}
		if newEntry.Key == nil {
			continue
		}
		if err := w.deferInsert(newEntry); err != nil {
			return err
		}
	}
	return nil
}

// Backfill writes the entries of existing table rows to an index that is building. Concurrent
// transactions may have written some of them, unless the writer has a StagingThreshold.
func (w *Writer) Backfill(ctx context.Context, index *expr.IndexEncoder, rows [][]types.Datum) (err error) {
	if err := w.stageIfLarge(ctx); err != nil {
		return err
	} else if w.staging != nil {
		return w.stageEntries(index, rows)
	}
	entries := make([]rowcodec.Entry, len(rows))
	var uniqueKeys []keys.Key
	for i, row := range rows {
		if entries[i], err = w.computeEntry(index, row); err != nil {
			return err
		} else if entries[i].IsUnique {
			uniqueKeys = append(uniqueKeys, entries[i].Key)
		}
	}
	values, err := w.Buffer.Transaction.BatchGet(ctx, uniqueKeys)
	if err != nil {
		return err
	}
	for i, entry := range entries {
		if entry.Key == nil {
			continue
		}
		if entry.IsUnique {
			if err := w.checkBackfilledEntry(ctx, index, entry.Key, values[0], rows[i]); err != nil {
				return err
			}
			values = values[1:]
		}
		if err := w.Buffer.beginWrite(entry.Key).Put(entry.Key, entry.Value); err != nil {
			return err
		}
	}
	return w.Buffer.chargeMemory(0)
}

// checkBackfilledEntry fails if another row has the unique entry of row. value is that of entryKey before the current batch.
func (w *Writer) checkBackfilledEntry(ctx context.Context, index *expr.IndexEncoder, entryKey keys.Key, value []byte, row []types.Datum) (err error) {
	if w.Buffer.Transaction.HasWritten(entryKey) {
		if value, err = w.Buffer.Transaction.Get(ctx, entryKey); err != nil {
			return err
		}
	}
	isTaken, err := isTakenByOtherRow(index, entryKey, value, w.Table.Codec().AppendKey(nil, row))
	if isTaken && err == nil {
		return NewUniqueViolation(w.Table, entryKey)
	}
	return err
}
