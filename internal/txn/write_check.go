package txn

import (
	"context"
	"slices"
	"sync/atomic"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
)

// Buffered writes take no locks, so a snapshot that AdvanceSnapshot has moved may have a commit on one of their keys. The
// transaction then cannot commit, and a query that merged both would show a part of that commit, or two rows with one unique value.

// checkChunkKeyCount bounds the keys of one request.
const checkChunkKeyCount = 16 << 10

// A statement checks all writes of its tables at once, and saves further requests, if they are
// at most fullCheckKeyCount plus fullCheckFactor for each write that its reads have met.
const fullCheckKeyCount, fullCheckFactor = 128, 4

// Table relates the keys of a table's rows to those of its index entries.
type Table interface {
	ListStorageIDs() []keys.TableID
	// FindRowKey returns the key of the row that has the entry or is the row with key and value, or nil for a key of another table.
	FindRowKey(key keys.Key, value []byte) (keys.Key, error)
	// ListUniqueEntryKeys returns the keys of a row's entries that no other row may have.
	ListUniqueEntryKeys(rowKey keys.Key, value []byte) ([]keys.Key, error)
}

// writeCheck finds the conflicts between the writes of a transaction or frozen view and its snapshot. A nil one finds none.
type writeCheck struct {
	view   *Transaction
	writer *attempt
	// isComplete is set once all writes have passed.
	isComplete atomic.Bool
	// metCount is the number of writes that reads have met.
	metCount atomic.Int64
}

// checkKeys precedes a read of rowKeys.
func (c *writeCheck) checkKeys(ctx context.Context, rowKeys []keys.Key) error {
	if c == nil {
		return nil
	}
	return c.checkMutations(ctx, c.view.buffer.selectMutations(rowKeys))
}

// checkMutations precedes a read that meets mutations.
func (c *writeCheck) checkMutations(ctx context.Context, mutations []mvcc.Mutation) (err error) {
	if c == nil || c.isComplete.Load() {
		return nil
	}
	all, isComplete := c.view.listUsedWrites(fullCheckKeyCount + fullCheckFactor*int(c.metCount.Add(int64(len(mutations)))))
	if isComplete {
		mutations = all
	} else if mutations, err = c.view.addRelatedWrites(mutations); err != nil {
		return err
	}
	// An increment applies to the row of any snapshot.
	err = c.view.findConflict(ctx, *c.writer, mutations, func(mutation mvcc.Mutation) bool { return mutation.Kind != mvcc.KindIncrement })
	if isComplete && err == nil {
		c.isComplete.Store(true)
	}
	return err
}

// SetUsedTables names the tables that the current statement uses. The writes of others cannot affect its result.
func (t *Transaction) SetUsedTables(tables []Table) {
	if t.writeCheck != nil && !slices.Equal(tables, t.usedTables) {
		t.writeCheck.isComplete.Store(false)
	}
	t.usedTables = tables
}

// listUsedWrites returns the mutations of the tables of SetUsedTables, unless it has named none, or they exceed maxCount.
func (t *Transaction) listUsedWrites(maxCount int) (mutations []mvcc.Mutation, isComplete bool) {
	for i := 0; i < len(t.usedTables) && t.HasWrites(); i++ {
		for _, storageID := range t.usedTables[i].ListStorageIDs() {
			span := keys.TableSpan(storageID)
			t.buffer.mutations.Ascend(mvcc.Mutation{Key: span.Start}, func(mutation mvcc.Mutation) bool {
				if !span.ContainsKey(mutation.Key) {
					return false
				}
				mutations = append(mutations, mutation)
				return len(mutations) <= maxCount
			})
		}
	}
	return mutations, len(t.usedTables) > 0 && len(mutations) <= maxCount
}

// addRelatedWrites returns mutations and the writes whose conflict would make one of them show a row or a unique value
// twice: those of the row of each written entry, and of the unique entries of each written row.
func (t *Transaction) addRelatedWrites(mutations []mvcc.Mutation) ([]mvcc.Mutation, error) {
	related := slices.Clip(mutations)
	for _, mutation := range mutations {
		for i := 0; i < len(t.usedTables) && mutation.Kind == mvcc.KindPut; i++ {
			rowKey, err := t.usedTables[i].FindRowKey(mutation.Key, mutation.Value)
			if err != nil {
				return nil, err
			}
			row, isBuffered := t.buffer.get(rowKey)
			if !isBuffered || row.Kind != mvcc.KindPut {
				continue
			}
			entryKeys, err := t.usedTables[i].ListUniqueEntryKeys(row.Key, row.Value)
			if err != nil {
				return nil, err
			}
			related = append(append(related, row), t.buffer.selectMutations(entryKeys)...)
		}
	}
	return related, nil
}

// CheckKey is the check of Get, for a caller that has the value of key from Peek.
func (t *Transaction) CheckKey(ctx context.Context, key keys.Key) error {
	return t.writeCheck.checkKeys(ctx, []keys.Key{key})
}

// CheckWrites fails with a *ConflictError if the current snapshot has a commit, after the first one, on a row that the
// transaction has updated, deleted or locked.
func (t *Transaction) CheckWrites(ctx context.Context) error {
	return t.findConflict(ctx, t.attempt, t.buffer.listMutations(keys.FullSpan()), dependsOnSnapshot)
}

// findConflict fails if the snapshot of t has a commit, after the start of writer, on the key of a selected mutation.
func (t *Transaction) findConflict(ctx context.Context, writer attempt, mutations []mvcc.Mutation, isSelected func(mvcc.Mutation) bool) error {
	if t.GetStatementTS() == writer.startTS {
		return nil
	}
	for spans := range slices.Chunk(listPointSpans(mutations, isSelected), checkChunkKeyCount) {
		changed, err := t.requestRows(ctx, spans, writer.startTS)
		if err != nil {
			return err
		}
		if len(changed) == 0 {
			continue
		}
		if key, err := t.findConflictingRow(ctx, writer, changed); err != nil {
			return err
		} else if key != nil {
			return &ConflictError{
				Key: key, priority: writer.priority, status: mvcc.StatusWriteConflict, abortedStartTimestamps: writer.abortedStartTimestamps,
				reservation: writer.planReservation(key, mutations),
			}
		}
	}
	return nil
}

func listPointSpans(mutations []mvcc.Mutation, isSelected func(mvcc.Mutation) bool) (spans []keys.Span) {
	for _, mutation := range mutations {
		if isSelected(mutation) {
			spans = append(spans, keys.PointSpan(mutation.Key))
		}
	}
	return spans
}

// ListDuplicateKeys returns all inserted keys that have a row, for a commit that has reported one of them with duplicate.
// A commit reports the first failure of any store, so this fails with a *ConflictError if the transaction also has a
// write conflict: it may have computed the keys from rows that are out of date.
func (c *Client) ListDuplicateKeys(ctx context.Context, duplicate *DuplicateKeyError) (duplicateKeys []keys.Key, err error) {
	reader, err := c.Begin(ctx)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if err := reader.findConflict(ctx, duplicate.writer, duplicate.mutations, dependsOnSnapshot); err != nil {
		return nil, err
	}
	inserted := listPointSpans(duplicate.mutations, func(mutation mvcc.Mutation) bool { return mutation.MustNotExist })
	for spans := range slices.Chunk(inserted, checkChunkKeyCount) {
		rows, err := reader.readRows(ctx, spans)
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			duplicateKeys = append(duplicateKeys, slices.Clone(row.Key))
		}
	}
	if duplicateKeys == nil {
		// The row has been deleted since.
		return nil, &ConflictError{Key: duplicate.Key, priority: duplicate.writer.priority, status: mvcc.StatusWriteConflict}
	}
	return duplicateKeys, nil
}
