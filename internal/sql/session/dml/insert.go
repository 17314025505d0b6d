package dml

import (
	"context"
	"errors"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// needsCheck reports whether the statement itself looks for a stored row or entry with a key that it inserts.
func (w *Writer) needsCheck(id keys.TableID) bool {
	isKeyGenerated := w.Table.Table.HasHiddenKey() && id == w.findStoredTable(id).ID
	return !isKeyGenerated && (w.resolvesConflicts() || w.Buffer.entryReaders[id] != nil || (!w.Buffer.DefersChecks && !w.IsNewTable))
}

// AppendUniqueKeys appends the keys of a table row that no other row may have.
func (w *Writer) AppendUniqueKeys(uniqueKeys []keys.Key, row []types.Datum) []keys.Key {
	if w.routeRow(row) != nil {
		return uniqueKeys // The insert of the row reports the error.
	}
	uniqueKeys = append(uniqueKeys, w.Table.Codec().AppendKey(make([]byte, 0, typicalKeyBytes), row))
	for _, index := range w.Table.Indexes() {
		if !index.Index.IsUnique {
			continue
		}
		// The insert of the row reports an error.
		if entry, _ := index.ComputeEntry(w.Environment, row); entry.IsUnique {
			uniqueKeys = append(uniqueKeys, entry.Key)
		}
	}
	return uniqueKeys
}

func (w *Writer) lockCheckedKeys(ctx context.Context, uniqueKeys []keys.Key) error {
	return w.Buffer.lockAhead(ctx, slices.DeleteFunc(uniqueKeys, func(key keys.Key) bool { return !w.needsCheck(keys.DecodeTableID(key)) }), w)
}

// IsIndexEntry implements txn.EntryMatcher.
func (w *Writer) IsIndexEntry(key keys.Key) bool {
	id := keys.DecodeTableID(key)
	return w.findStoredTable(id).ID != id
}

// InsertRows inserts table rows. On an error, failedIndex is the row that caused it.
func (w *Writer) InsertRows(ctx context.Context, rows [][]types.Datum) (failedIndex int, err error) {
	defer w.Buffer.releaseReads()
	if preparedCount, err := w.prepareInserts(rows); err != nil {
		return preparedCount, err
	}
	if len(rows) > 1 || w.Write.Rows == nil {
		w.prepareFlushes()
	}
	w.lockMark = w.Buffer.Transaction.MarkLocks()
	if len(w.Buffer.RefusedKeys) > 0 && slices.ContainsFunc(w.listUniqueKeys(rows), w.Buffer.IsRefused) {
		isSoleRefusal := w.Buffer.DefersChecks
		defer func() { w.Buffer.confirmEarlierWrites(err, isSoleRefusal) }()
		w.Buffer.DefersChecks = false
	}
	w.defersConflict = w.mayDeferConflict() && !slices.ContainsFunc(w.listUniqueKeys(rows), w.Buffer.Transaction.HasWritten)
	if w.staging == nil && w.checksAnyKey() {
		uniqueKeys, err := w.cutAtRefusedDuplicate(ctx, w.listUniqueKeys(rows))
		if err == nil {
			err = w.lockCheckedKeys(ctx, w.omitUnneededKeys(rows, uniqueKeys))
		}
		if err != nil {
			return 0, err
		}
	}
	prefetcher := conflictPrefetcher{isDisabled: len(rows) == 1 || !w.updatesConflicts() || w.Buffer.IsPrefetching}
	if !prefetcher.isDisabled {
		defer w.Buffer.DropPrefetched()
	}
	for i, row := range rows {
		if err := prefetcher.prefetchBefore(ctx, w, rows, i); err != nil {
			return i, err
		}
		if w.Lines != nil {
			w.position = int64(w.Lines.Numbers[i])
		}
		if err := w.insertRow(ctx, row); err != nil {
			return i, err
		}
	}
	if w.resolvesConflicts() {
		w.Buffer.releaseUnwritten(w.lockMark)
	}
	return max(len(rows)-1, 0), w.flushIfLarge(ctx)
}

// listUniqueKeys stops before a row with a key that is too long. Its write will fail, and all rows may repeat the key.
func (w *Writer) listUniqueKeys(rows [][]types.Datum) (uniqueKeys []keys.Key) {
	for _, row := range rows {
		previousCount := len(uniqueKeys)
		uniqueKeys = w.AppendUniqueKeys(uniqueKeys, row)
		if slices.ContainsFunc(uniqueKeys[previousCount:], func(key keys.Key) bool { return len(key) > txn.MaxKeyBytes }) {
			return uniqueKeys[:previousCount]
		}
	}
	return uniqueKeys
}

// cutAtRefusedDuplicate reads the first of Buffer.RefusedKeys among uniqueKeys. If it has a row, the insert fails or skips
// it without a lock, and the result is the keys before it. The later ones are locked if the statement gets to them.
func (w *Writer) cutAtRefusedDuplicate(ctx context.Context, uniqueKeys []keys.Key) ([]keys.Key, error) {
	index, clause := slices.IndexFunc(uniqueKeys, w.Buffer.IsRefused), w.Write.OnConflict
	if index < 0 || clause != nil && len(clause.AssignedColumns) > 0 || w.Buffer.Transaction.HasWritten(uniqueKeys[index]) {
		return uniqueKeys, nil
	}
	value, err := w.Buffer.Transaction.Get(ctx, uniqueKeys[index])
	if value == nil {
		return uniqueKeys, err
	}
	w.Buffer.keepRow(uniqueKeys[index], txn.LockedRow{Value: value}) // InsertRows removes it, unless it fails.
	return uniqueKeys[:index], nil
}

func (w *Writer) checksAnyKey() bool {
	table := w.Table.Table
	return w.needsCheck(table.ID) || slices.ContainsFunc(table.Indexes, func(index schema.Index) bool { return index.IsUnique && w.needsCheck(index.ID) })
}

func (w *Writer) insertRow(ctx context.Context, row []types.Datum) error {
	if err := w.routeRow(row); err != nil {
		return err
	}
	if err := w.checkRow(row); err != nil {
		return err
	}
	if w.staging == nil && !w.stagesChanges() {
		if err := w.stageIfLarge(ctx); err != nil {
			return err
		}
	}
	w.encodeRow(row)
	if w.resolvesConflicts() {
		if isResolved, err := w.resolveConflict(ctx, row); isResolved || err != nil {
			return err
		}
		w.markUpserted(w.key)
	}
	if err := w.insertUnique(ctx, w.key, w.value); err != nil {
		return err
	}
	if err := w.insertEntries(ctx, row); err != nil {
		return err
	}
	return w.countRow(nil, row)
}

// insertUnique writes a row or an index entry whose key must be unused.
func (w *Writer) insertUnique(ctx context.Context, key keys.Key, value []byte) error {
	// The transaction's own lock of a referenced key would refuse the staged insert.
	if w.staging != nil && !w.Buffer.Transaction.HasIncrementLock(key) {
		return w.stageInsert(key, value)
	}
	if w.needsCheck(keys.DecodeTableID(key)) {
		locked, err := w.Buffer.lockUniqueKey(ctx, key, w)
		if err != nil {
			return err
		}
		if locked.Value != nil {
			return NewUniqueViolation(w.getFormat().FindOwner(key), key)
		}
		if err := w.Buffer.checkUnchanged(key, locked); err != nil {
			return err
		}
	} else if w.Buffer.DefersChecks {
		w.Buffer.HasUncheckedWrites = true
	}
	err := w.Buffer.beginWrite(key).Insert(key, value)
	if _, isDuplicate := errors.AsType[*txn.DuplicateKeyError](err); isDuplicate {
		return NewUniqueViolation(w.getFormat().FindOwner(key), key)
	}
	return err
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
	if err := w.deleteRemoved(ctx); err != nil {
		return err
	}
	err := w.insertDeferredEntries(ctx, w.deferred)
	w.deferred, w.deferredBytes = w.deferred[:0], w.keptBytes
	return err
}

func (w *Writer) insertDeferredEntries(ctx context.Context, deferred []rowcodec.Entry) error {
	for entries := range slices.Chunk(deferred, vector.BatchSize) {
		var uniqueKeys []keys.Key
		for _, entry := range entries {
			if entry.IsUnique {
				uniqueKeys = append(uniqueKeys, entry.Key)
			}
		}
		if err := w.lockCheckedKeys(ctx, uniqueKeys); err != nil {
			return err
		}
		for _, entry := range entries {
			if err := w.insertEntry(ctx, entry); err != nil {
				return err
			}
		}
	}
	return nil
}
