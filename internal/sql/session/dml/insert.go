package dml

import (
	"context"
	"errors"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// needsCheck reports whether the statement itself looks for a stored row or entry with a key that it inserts.
func (w *Writer) needsCheck(id keys.TableID) bool {
	table := w.Table.Table
	isKeyGenerated := id == table.ID && table.Columns[table.PrimaryKey[0]].IsHidden
	return !isKeyGenerated && (w.Write.OnConflict != nil || w.Buffer.entryReaders[id] != nil || (!w.Buffer.DefersChecks && !w.IsNewTable))
}

// AppendUniqueKeys appends the keys of a table row that no other row may have.
func (w *Writer) AppendUniqueKeys(uniqueKeys []keys.Key, row []types.Datum) []keys.Key {
	uniqueKeys = append(uniqueKeys, w.Table.Codec().AppendKey(make([]byte, 0, typicalKeyBytes), row))
	for _, index := range w.Table.IndexCodecs() {
		if !index.Index.IsUnique {
			continue
		}
		if entry := index.EncodeEntry(row); entry.IsUnique {
			uniqueKeys = append(uniqueKeys, entry.Key)
		}
	}
	return uniqueKeys
}

func (w *Writer) prefetchCheckedKeys(ctx context.Context, uniqueKeys []keys.Key) error {
	uniqueKeys = slices.DeleteFunc(uniqueKeys, func(key keys.Key) bool { return !w.needsCheck(keys.DecodeTableID(key)) })
	return w.Buffer.Prefetch(ctx, uniqueKeys)
}

// InsertRows inserts table rows. On an error, failedIndex is the row that caused it.
func (w *Writer) InsertRows(ctx context.Context, rows [][]types.Datum) (failedIndex int, err error) {
	defer w.Buffer.releaseReads()
	if w.checksAnyKey() {
		var uniqueKeys []keys.Key
		for _, row := range rows {
			previousCount := len(uniqueKeys)
			uniqueKeys = w.AppendUniqueKeys(uniqueKeys, row)
			if slices.ContainsFunc(uniqueKeys[previousCount:], func(key keys.Key) bool { return len(key) > txn.MaxKeyBytes }) {
				break // Its write will fail, and all rows may repeat it.
			}
		}
		if err := w.prefetchCheckedKeys(ctx, uniqueKeys); err != nil {
			return 0, err
		}
	}
	for i, row := range rows {
		if err := w.insertRow(ctx, row); err != nil {
			return i, err
		}
	}
	return 0, nil
}

func (w *Writer) checksAnyKey() bool {
	table := w.Table.Table
	return w.needsCheck(table.ID) || slices.ContainsFunc(table.Indexes, func(index schema.Index) bool { return index.IsUnique && w.needsCheck(index.ID) })
}

func (w *Writer) insertRow(ctx context.Context, row []types.Datum) error {
	if err := w.checkRow(row); err != nil {
		return err
	}
	w.encodeRow(row)
	if w.Write.OnConflict != nil {
		key, value, err := w.findConflictingRow(ctx, row)
		if err != nil {
			return err
		}
		if value != nil {
			return w.resolveConflict(ctx, key, value, row)
		}
		w.markUpserted(w.key)
	}
	if err := w.insertUnique(ctx, w.key, w.value); err != nil {
		return err
	}
	if err := w.insertEntries(ctx, row); err != nil {
		return err
	}
	return w.countRow(row)
}

// insertUnique writes a row or an index entry whose key must be unused.
func (w *Writer) insertUnique(ctx context.Context, key keys.Key, value []byte) error {
	if w.needsCheck(keys.DecodeTableID(key)) {
		stored, err := w.Buffer.peek(ctx, key, false)
		if err != nil {
			return err
		}
		if stored != nil {
			return NewUniqueViolation(w.Table, key)
		}
		if w.Write.OnConflict != nil {
			// With Put, a concurrent insert is a conflict and not a unique violation.
			return w.Buffer.beginWrite(key).Put(key, value)
		}
	} else if w.Buffer.DefersChecks {
		w.Buffer.HasUncheckedWrites = true
	}
	err := w.Buffer.beginWrite(key).Insert(key, value)
	if _, isDuplicate := errors.AsType[*txn.DuplicateKeyError](err); isDuplicate {
		return NewUniqueViolation(w.Table, key)
	}
	return err
}

// findConflictingRow returns the stored row that ON CONFLICT applies to, or a nil value. The key of proposed is w.key.
func (w *Writer) findConflictingRow(ctx context.Context, proposed []types.Datum) (key keys.Key, value []byte, err error) {
	isArbiter := func(ordinals []int) bool {
		return w.Write.OnConflict.KeyColumns == nil || slices.Equal(w.Write.OnConflict.KeyColumns, ordinals)
	}
	if table := w.Table.Table; isArbiter(table.PrimaryKey) && w.needsCheck(table.ID) {
		if value, err = w.Buffer.get(ctx, w.key); value != nil || err != nil {
			return w.key, value, err
		}
	}
	for _, index := range w.Table.IndexCodecs() {
		if !index.Index.IsUnique || !isArbiter(index.Index.Columns) {
			continue
		}
		entry := index.EncodeEntry(proposed)
		if !entry.IsUnique {
			continue
		}
		if key, err = w.findEntryOwner(ctx, index, entry.Key); err != nil {
			return nil, nil, err
		} else if key != nil && w.Buffer.mayLackEntries(index) {
			return nil, nil, newBuildingArbiterError(index)
		} else if key != nil {
			value, err = w.Buffer.get(ctx, key)
			return key, value, err
		}
	}
	return nil, nil, nil
}

// resolveConflict applies DO NOTHING or DO UPDATE to the stored row with key and value.
func (w *Writer) resolveConflict(ctx context.Context, key keys.Key, value []byte, proposed []types.Datum) error {
	clause := w.Write.OnConflict
	if len(clause.AssignedColumns) == 0 {
		return nil
	}
	if w.upsertedKeys[string(key)] {
		return sqlerror.New(sqlerror.CardinalityViolation, "ON CONFLICT DO UPDATE command cannot affect row a second time").
			WithHint("Ensure that no rows proposed for insertion within the same command have duplicate constrained values.")
	}
	existing, err := w.Table.Codec().DecodeRow(key, value)
	if err != nil {
		return err
	}
	input := slices.Concat(existing, proposed)
	if passes, err := w.passesFilter(clause.Filter, input); err != nil {
		return err
	} else if !passes {
		// As in PostgreSQL, the row is locked nevertheless.
		if err := w.Buffer.beginWrite(key).LockValue(key, value); err != nil {
			return err
		}
		w.Buffer.Transaction.RequireUnchanged(key)
		return w.Buffer.chargeMemory(w.deferredBytes)
	}
	updated, err := w.assignColumns(input, clause.AssignedColumns, clause.Values)
	if err != nil {
		return err
	}
	if err := w.updateRow(ctx, existing, updated); err != nil {
		return err
	}
	w.Buffer.Transaction.RequireUnchanged(w.Table.Codec().AppendKey(nil, existing))
	w.markUpserted(w.key)
	// The next proposed row may conflict with the new keys.
	return w.insertDeferred(ctx)
}

func (w *Writer) markUpserted(key keys.Key) {
	if len(w.Write.OnConflict.AssignedColumns) == 0 {
		return
	}
	if w.upsertedKeys == nil {
		w.upsertedKeys = map[string]bool{}
	}
	w.upsertedKeys[string(key)] = true
}

// deferInsert keeps a changed row key or index entry for insertDeferred.
func (w *Writer) deferInsert(entry rowcodec.Entry) error {
	if w.deferredBytes += len(entry.Key) + len(entry.Value); w.deferredBytes > txn.MaxTransactionBytes {
		return &txn.TooLargeError{Subject: "transaction", SizeBytes: w.deferredBytes, LimitBytes: txn.MaxTransactionBytes}
	}
	w.deferred = append(w.deferred, entry)
	return nil
}

func (w *Writer) insertDeferred(ctx context.Context) error {
	for entries := range slices.Chunk(w.deferred, vector.BatchSize) {
		var uniqueKeys []keys.Key
		for _, entry := range entries {
			if entry.IsUnique {
				uniqueKeys = append(uniqueKeys, entry.Key)
			}
		}
		if err := w.prefetchCheckedKeys(ctx, uniqueKeys); err != nil {
			return err
		}
		for _, entry := range entries {
			if err := w.insertEntry(ctx, entry); err != nil {
				return err
			}
		}
	}
	w.deferred, w.deferredBytes = w.deferred[:0], 0
	return nil
}
