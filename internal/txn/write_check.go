package txn

import (
	"context"
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// Buffered writes take no locks, so a snapshot that AdvanceSnapshot has moved may have a commit on one of their keys. The
// transaction then cannot commit, and a query that merged both would show a part of that commit, or two rows with one unique value.

// checkChunkKeyCount bounds the keys of one request.
const checkChunkKeyCount = 16 << 10

// requestKeyCount is the cost of a request, as a number of checked keys.
const requestKeyCount = 128

// writeCheck finds the conflicts between the writes of a transaction or frozen view and its snapshot. A nil one finds none.
type writeCheck struct {
	view   *Transaction
	writer *attempt
	// spentKeyCount is the cost of the calls of mayHaveNewCommit, as a number of checked keys.
	spentKeyCount atomic.Int64
	// checkedTimestamps has, by storage ID, a snapshot in which all writes have passed. The checks of a transaction share it.
	checkedTimestamps *sync.Map
}

// checkKeys precedes a read of rowKeys.
func (c *writeCheck) checkKeys(ctx context.Context, rowKeys []keys.Key) error {
	if !c.isPending() {
		return nil
	}
	spans := make([]keys.Span, len(rowKeys))
	for i, key := range rowKeys {
		spans[i] = keys.PointSpan(key)
	}
	return c.checkSpans(ctx, spans)
}

func (c *writeCheck) getCheckedTS(storageID keys.TableID) protocol.Timestamp {
	if checkedTS, isChecked := c.checkedTimestamps.Load(storageID); isChecked {
		return checkedTS.(protocol.Timestamp)
	}
	return c.writer.startTS
}

func (c *writeCheck) isUnchecked(storageID keys.TableID) bool {
	return c.getCheckedTS(storageID) < c.view.GetStatementTS()
}

func (c *writeCheck) isPending() bool {
	return c != nil && (len(c.view.usedStorageIDs) == 0 || slices.ContainsFunc(c.view.usedStorageIDs, c.isUnchecked))
}

// checkSpans precedes a read of spans. It checks all writes of the statement's tables, unless it is cheaper
// to show that spans have no commit since their last check. The read then sees what it would have seen at that time.
func (c *writeCheck) checkSpans(ctx context.Context, spans []keys.Span) error {
	if !c.isPending() {
		return nil
	}
	maxCount := int(c.spentKeyCount.Add(int64(requestKeyCount + len(spans))))
	storageIDs := slices.DeleteFunc(slices.Clone(c.view.usedStorageIDs), func(storageID keys.TableID) bool { return !c.isUnchecked(storageID) })
	mutations := c.view.listWrites(storageIDs, maxCount+1)
	if len(mutations) > maxCount {
		if mayHaveCommit, err := c.mayHaveNewCommit(ctx, spans); err != nil || !mayHaveCommit {
			return err
		}
		mutations = c.view.listWrites(storageIDs, math.MaxInt)
	}
	for i := 0; i < len(spans) && len(c.view.usedStorageIDs) == 0; i++ {
		mutations = append(mutations, c.view.buffer.listMutations(spans[i])...)
	}
	// After a read, an increment conflicts like any other write.
	if err := c.view.findConflict(ctx, *c.writer, mutations, func(mvcc.Mutation) bool { return true }); err != nil {
		return err
	}
	for _, storageID := range storageIDs {
		c.checkedTimestamps.Store(storageID, c.view.GetStatementTS())
	}
	return nil
}

// mayHaveNewCommit returns false only if spans are unchanged since the first snapshot, or since the last check of their tables.
func (c *writeCheck) mayHaveNewCommit(ctx context.Context, spans []keys.Span) (bool, error) {
	afterTS, routes := c.view.GetStatementTS(), c.view.client.router.Snapshot()
	for _, span := range spans {
		// A query with a limit may need only the first region.
		for piece := range routes.Cut(span) {
			if !piece.Equal(span) {
				return true, nil
			}
		}
		afterTS = min(afterTS, c.getCheckedTS(keys.DecodeTableID(span.Start)))
	}
	changed, err := c.view.requestRows(ctx, spans, afterTS)
	return len(changed) > 0, err
}

// SetUsedTables names the tables and indexes that the current statement uses. The writes of others cannot affect its result.
func (t *Transaction) SetUsedTables(storageIDs []keys.TableID) (hasChanged bool) {
	slices.Sort(storageIDs)
	storageIDs = slices.Compact(storageIDs)
	hasChanged = !slices.Equal(storageIDs, t.usedStorageIDs)
	t.usedStorageIDs = storageIDs
	return hasChanged
}

// listWrites returns up to maxCount mutations of the tables and indexes with storageIDs.
func (t *Transaction) listWrites(storageIDs []keys.TableID, maxCount int) (mutations []mvcc.Mutation) {
	for i := 0; i < len(storageIDs) && t.HasWrites(); i++ {
		span := keys.TableSpan(storageIDs[i])
		t.buffer.mutations.Ascend(mvcc.Mutation{Key: span.Start}, func(mutation mvcc.Mutation) bool {
			if len(mutations) == maxCount || !span.ContainsKey(mutation.Key) {
				return false
			}
			mutations = append(mutations, mutation)
			return true
		})
	}
	return mutations
}

// CheckKeys is the check of BatchGet, for a caller that has the values of rowKeys from Peek.
func (t *Transaction) CheckKeys(ctx context.Context, rowKeys iter.Seq[string]) error {
	if !t.writeCheck.isPending() {
		return nil
	}
	var listed []keys.Key
	for key := range rowKeys {
		listed = append(listed, keys.Key(key))
	}
	return t.writeCheck.checkKeys(ctx, listed)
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
				Key: key, priority: writer.priority, status: mvcc.StatusWriteConflict, earlierOutcomes: writer.earlierOutcomes,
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
