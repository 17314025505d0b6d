package dml

import (
	"bytes"
	"context"
	"fmt"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/rowcodec"
	"tessel/internal/types"
)

// insertEntries adds a new row to every index.
func (w *Writer) insertEntries(ctx context.Context, row []types.Datum) error {
	for _, index := range w.Table.IndexCodecs() {
		if err := w.insertEntry(ctx, index.EncodeEntry(row)); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) insertEntry(ctx context.Context, entry rowcodec.Entry) error {
	switch {
	case entry.IsUnique:
		return w.insertUnique(ctx, entry.Key, entry.Value)
	case IsWriteOnly(w.Write):
		// Put would make the transaction depend on its snapshot.
		return w.Buffer.beginWrite(entry.Key).Insert(entry.Key, entry.Value)
	default:
		return w.Buffer.beginWrite(entry.Key).Put(entry.Key, entry.Value)
	}
}

// deleteEntry removes the entry of row. While a unique index is building, the key may instead hold
// the entry of a newer row with the same values, which must stay.
func (w *Writer) deleteEntry(ctx context.Context, index *rowcodec.IndexCodec, entry rowcodec.Entry, row []types.Datum) error {
	if entry.IsUnique && w.Buffer.mayLackEntries(index) {
		if isTaken, err := w.isTakenByOtherRow(ctx, index, entry.Key, row); err != nil {
			return err
		} else if isTaken {
			// If that row goes first, the backfill can write the entry of this one, which must conflict.
			return w.Buffer.beginWrite(entry.Key).Lock(ctx, []keys.Key{entry.Key})
		}
	}
	// Deleting an absent entry still conflicts with a backfill that has read the row.
	return w.Buffer.beginWrite(entry.Key).Delete(entry.Key)
}

// newBuildingArbiterError is the result of ON CONFLICT for a row that only a building index refuses.
// To skip the row would lose it if the build fails.
func newBuildingArbiterError(index *rowcodec.IndexCodec) error {
	return clustererror.NewSerializationFailure(fmt.Sprintf("The row conflicts in the unique index %q, whose build has not finished.", index.Index.Name))
}

// findEntryOwner returns the key of the row that has the entry with entryKey, or nil.
func (w *Writer) findEntryOwner(ctx context.Context, index *rowcodec.IndexCodec, entryKey keys.Key) (keys.Key, error) {
	value, err := w.Buffer.get(ctx, entryKey)
	if value == nil {
		return nil, err
	}
	return index.DecodeRowKey(entryKey, value)
}

func (w *Writer) isTakenByOtherRow(ctx context.Context, index *rowcodec.IndexCodec, entryKey keys.Key, row []types.Datum) (bool, error) {
	ownerKey, err := w.findEntryOwner(ctx, index, entryKey)
	return ownerKey != nil && !bytes.Equal(ownerKey, w.Table.Codec().AppendKey(nil, row)), err
}

// updateEntries deletes the entries of oldRow that differ in newRow, and keeps the new ones for Finish.
func (w *Writer) updateEntries(ctx context.Context, oldRow, newRow []types.Datum) error {
	for _, index := range w.Table.IndexCodecs() {
		oldEntry, newEntry := index.EncodeEntry(oldRow), index.EncodeEntry(newRow)
		if bytes.Equal(oldEntry.Key, newEntry.Key) && bytes.Equal(oldEntry.Value, newEntry.Value) {
			continue
		}
		if err := w.deleteEntry(ctx, index, oldEntry, oldRow); err != nil {
			return err
		}
		if err := w.deferInsert(newEntry); err != nil {
			return err
		}
	}
	return nil
}

// Backfill writes the entries of existing table rows to an index that is building. Concurrent
// transactions may have written some of them.
func (w *Writer) Backfill(ctx context.Context, index *rowcodec.IndexCodec, rows [][]types.Datum) error {
	entries := make([]rowcodec.Entry, len(rows))
	var uniqueKeys []keys.Key
	for i, row := range rows {
		if entries[i] = index.EncodeEntry(row); entries[i].IsUnique {
			uniqueKeys = append(uniqueKeys, entries[i].Key)
		}
	}
	if err := w.Buffer.Prefetch(ctx, uniqueKeys); err != nil {
		return err
	}
	for i, entry := range entries {
		if err := w.backfillEntry(ctx, index, entry, rows[i]); err != nil {
			return err
		}
	}
	return w.Buffer.chargeMemory(0)
}

func (w *Writer) backfillEntry(ctx context.Context, index *rowcodec.IndexCodec, entry rowcodec.Entry, row []types.Datum) error {
	if entry.IsUnique {
		if isTaken, err := w.isTakenByOtherRow(ctx, index, entry.Key, row); err != nil {
			return err
		} else if isTaken {
			return NewUniqueViolation(w.Table, entry.Key)
		}
	}
	return w.Buffer.beginWrite(entry.Key).Put(entry.Key, entry.Value)
}
