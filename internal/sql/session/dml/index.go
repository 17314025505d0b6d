package dml

import (
	"bytes"
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/rowcodec"
	"tessel/internal/sql/catalog"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// insertEntries adds a new row to every index.
func (w *Writer) insertEntries(ctx context.Context, row []types.Datum) error {
	for _, index := range w.Table.Indexes() {
		entry, err := index.ComputeEntry(w.Environment, row)
		if entry.Key != nil {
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
	case IsWriteOnly(w.Write):
		// Put would make the transaction depend on its snapshot.
		return w.Buffer.beginWrite(entry.Key).Insert(entry.Key, entry.Value)
	default:
		return w.Buffer.beginWrite(entry.Key).Put(entry.Key, entry.Value)
	}
}

// removedEntry is an entry of a unique index, with the key of its row.
type removedEntry struct {
	index       *catalog.Index
	key, rowKey keys.Key
}

// deleteEntry removes the entry of row, or keeps a unique one for deleteRemoved.
func (w *Writer) deleteEntry(index *catalog.Index, entry rowcodec.Entry, row []types.Datum) error {
	if entry.Key == nil {
		return nil
	}
	if entry.IsUnique {
		removed := removedEntry{index, entry.Key, w.Table.Codec().AppendKey(nil, row)}
		w.removed, w.deferredBytes = append(w.removed, removed), w.deferredBytes+len(removed.key)+len(removed.rowKey)
		return nil
	}
	// Deleting an absent entry still conflicts with a backfill that has read the row.
	return w.Buffer.beginWrite(entry.Key).Delete(entry.Key)
}

// deleteRemoved deletes the unique entries under their locks, for which an insert of the same values waits. While
// an index is building, a key may instead hold the entry of a newer row with the same values, which must stay.
func (w *Writer) deleteRemoved(ctx context.Context) error {
	for entries := range slices.Chunk(w.removed, vector.BatchSize) {
		entryKeys := make([]keys.Key, len(entries))
		for i, entry := range entries {
			entryKeys[i] = entry.key
		}
		rows, err := w.Buffer.Transaction.LockRows(ctx, entryKeys, w.Buffer.newLockOptions())
		for i := 0; i < len(rows) && err == nil; i++ {
			var isTaken bool
			if isTaken, err = isTakenByOtherRow(entries[i].index, entryKeys[i], rows[i].Value, entries[i].rowKey); !isTaken && err == nil {
				err = w.Buffer.beginWrite(entryKeys[i]).Delete(entryKeys[i])
			}
		}
		if w.Buffer.releaseReads(); err != nil {
			return err
		}
	}
	w.removed = w.removed[:0]
	return nil
}

// isTakenByOtherRow takes the value of entryKey, which is nil if it has no entry.
func isTakenByOtherRow(index *catalog.Index, entryKey keys.Key, value []byte, rowKey keys.Key) (bool, error) {
	if value == nil {
		return false, nil
	}
	ownerKey, err := index.DecodeRowKey(entryKey, value)
	return !bytes.Equal(ownerKey, rowKey), err
}

// updateEntries deletes the entries of oldRow that differ in newRow, and keeps the new ones for Finish.
func (w *Writer) updateEntries(oldRow, newRow []types.Datum) error {
	for _, index := range w.Table.Indexes() {
		oldEntry, err := index.ComputeEntry(w.Environment, oldRow)
		if err != nil {
			return err
		}
		newEntry, err := index.ComputeEntry(w.Environment, newRow)
		if err != nil {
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
func (w *Writer) Backfill(ctx context.Context, index *catalog.Index, rows [][]types.Datum) (err error) {
	if err := w.stageIfLarge(ctx); err != nil {
		return err
	}
	entries := make([]rowcodec.Entry, len(rows))
	var uniqueKeys []keys.Key
	for i, row := range rows {
		if entries[i], err = index.ComputeEntry(w.Environment, row); err != nil {
			return err
		}
		if w.staging != nil && entries[i].Key != nil && !w.Buffer.Transaction.HasWritten(entries[i].Key) {
			if err := w.stageInsert(entries[i].Key, entries[i].Value); err != nil {
				return err
			}
			entries[i] = rowcodec.Entry{}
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
func (w *Writer) checkBackfilledEntry(ctx context.Context, index *catalog.Index, entryKey keys.Key, value []byte, row []types.Datum) (err error) {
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
