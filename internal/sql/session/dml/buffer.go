// Package dml runs INSERT, UPDATE and DELETE plans into a transaction's write buffer,
// and enforces NOT NULL, CHECK and uniqueness. It maintains secondary indexes.
//
// A statement locks each row that it changes and each unique key that it inserts or removes, and
// computes its writes from the newest versions, which the locks return.
//
// A failed statement may leave some of its writes in the buffer. The session then
// fails the transaction, which can only roll back, entirely or to a savepoint.
package dml

import (
	"context"
	"maps"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/txn"
)

// Buffer is a transaction with the rows that were locked ahead for its next writes.
type Buffer struct {
	Transaction *txn.Transaction
	Deferral
	// HasUncheckedWrites is set once a statement's result assumes what only the commit verifies.
	HasUncheckedWrites bool
	// IsPrefetching is set while the session prefetches for several statements, none of which then does for itself.
	IsPrefetching bool
	// entryReaders has, by ID, the building indexes whose stored entries are complete, but under another key prefix.
	// No other transaction knows these indexes, so their entries need no locks.
	entryReaders map[keys.TableID]ValueReader
	// resources is nil if nothing is charged.
	resources *Resources
	// lockedAhead holds rows under exclusive locks by key, and the current statement's results of lockUniqueKey. A write removes its key.
	lockedAhead  map[string]txn.LockedRow
	droppedBytes int64
}

// ValueReader returns the value of each key, or nil for an absent one.
type ValueReader func(context.Context, []keys.Key) ([][]byte, error)

// SetEntryReader makes read the source of the entries of a building index that the transaction has not written.
func (b *Buffer) SetEntryReader(indexID keys.TableID, read ValueReader) {
	if b.entryReaders == nil {
		b.entryReaders = map[keys.TableID]ValueReader{}
	}
	b.entryReaders[indexID] = read
}

// mayLackEntries reports whether b may read a row and not its entry in index.
func (b *Buffer) mayLackEntries(index *expr.IndexEncoder) bool {
	return index.Index.IsBuilding && b.entryReaders[index.Index.ID] == nil
}

// Close discards the transaction, if there is one, and returns its memory.
func (b *Buffer) Close() {
	if b.Transaction != nil {
		b.Transaction.Close()
	}
	if b.resources != nil {
		b.resources.writes.Clear()
		b.resources.reads.Clear()
		b.resources.prefetched.Clear()
	}
	*b = Buffer{}
}

func (b *Buffer) failsOnChange() bool { return b.Transaction.IsRepeatableRead && !b.PostponesConflicts }

// CheckSnapshot returns the conflict that PostponesConflicts has held back, or nil.
func (b *Buffer) CheckSnapshot() error {
	if b.PostponesConflicts && b.Transaction.IsSnapshotBehind() && b.Transaction.HasLockedChangedRow() {
		return b.Transaction.NewConflictError(nil)
	}
	return nil
}

// newLockOptions returns the options of an exclusive lock that waits.
func (b *Buffer) newLockOptions() txn.LockOptions {
	return txn.LockOptions{Mode: protocol.RowLockExclusive, SnapshotTS: b.Transaction.GetStatementTS(), FailsOnChange: b.failsOnChange()}
}

// LockAhead locks rowKeys in their order, with one request per store if they are free. It takes ownership of rowKeys.
func (b *Buffer) LockAhead(ctx context.Context, rowKeys []keys.Key) error {
	return b.lockAhead(ctx, rowKeys, nil)
}

// lockAhead takes the inserter of rowKeys, or nil.
func (b *Buffer) lockAhead(ctx context.Context, rowKeys []keys.Key, inserter txn.EntryMatcher) error {
	rowKeys = slices.DeleteFunc(rowKeys, func(key keys.Key) bool {
		_, isLocked := b.lockedAhead[string(key)]
		return isLocked
	})
	rowKeys, err := b.readPrivateEntries(ctx, rowKeys)
	if err != nil || len(rowKeys) == 0 {
		return err
	}
	options := b.newLockOptions()
	// A changed row may turn out not to match, or to be a duplicate.
	options.ExpectsAbsence, options.Entries, options.FailsOnChange = inserter != nil, inserter, false
	rows, err := b.Transaction.LockRows(ctx, rowKeys, options)
	for i, row := range rows {
		if !row.IsSkipped {
			b.keepRow(rowKeys[i], row)
		}
	}
	return err
}

// readPrivateEntries keeps the stored entries of entryReaders among rowKeys for lockRow, and returns the other keys. It takes ownership of rowKeys.
func (b *Buffer) readPrivateEntries(ctx context.Context, rowKeys []keys.Key) ([]keys.Key, error) {
	for indexID, read := range b.entryReaders {
		var entryKeys []keys.Key
		rowKeys = slices.DeleteFunc(rowKeys, func(key keys.Key) bool {
			isStoredEntry := keys.DecodeTableID(key) == indexID && !b.Transaction.HasWritten(key)
			if isStoredEntry {
				entryKeys = append(entryKeys, key)
			}
			return isStoredEntry
		})
		values, err := read(ctx, entryKeys)
		if err != nil {
			return nil, err
		}
		for i, key := range entryKeys {
			b.keepRow(key, txn.LockedRow{Value: values[i]})
		}
	}
	return rowKeys, nil
}

// keepRow makes lockRow return row for key.
func (b *Buffer) keepRow(key keys.Key, row txn.LockedRow) {
	if b.lockedAhead == nil {
		b.lockedAhead = map[string]txn.LockedRow{}
	}
	b.lockedAhead[string(key)] = row
}

// lockRow returns the row of key under an exclusive lock.
func (b *Buffer) lockRow(ctx context.Context, key keys.Key, policy txn.WaitPolicy) (txn.LockedRow, error) {
	options := b.newLockOptions()
	options.Policy = policy
	return b.lockKey(ctx, key, options)
}

// lockUniqueKey is lockRow with Wait for a key that inserter is about to insert. An existing entry may come without a lock.
func (b *Buffer) lockUniqueKey(ctx context.Context, key keys.Key, inserter txn.EntryMatcher) (txn.LockedRow, error) {
	options := b.newLockOptions()
	options.ExpectsAbsence, options.Entries = true, inserter
	return b.lockKey(ctx, key, options)
}

func (b *Buffer) lockKey(ctx context.Context, key keys.Key, options txn.LockOptions) (txn.LockedRow, error) {
	if row, isLocked := b.lockedAhead[string(key)]; isLocked {
		return row, nil
	}
	rowKeys, err := b.readPrivateEntries(ctx, []keys.Key{key})
	if err != nil || len(rowKeys) == 0 {
		return b.lockedAhead[string(key)], err
	}
	rows, err := b.Transaction.LockRows(ctx, rowKeys, options)
	if err != nil {
		return txn.LockedRow{}, err
	}
	return rows[0], nil
}

// checkUnchanged fails if the isolation level forbids the use of row, the newest version of key.
func (b *Buffer) checkUnchanged(key keys.Key, row txn.LockedRow) error {
	if row.IsChanged && b.failsOnChange() {
		return b.Transaction.NewConflictError(key)
	}
	return nil
}

// checkQueriedRow is checkUnchanged for a row that a query has found. It cannot be followed to a new primary key.
func (b *Buffer) checkQueriedRow(key keys.Key, row txn.LockedRow) error {
	if row.IsChanged && row.IsMoved {
		return b.Transaction.NewConflictError(key)
	}
	return b.checkUnchanged(key, row)
}

// releaseUnwritten is the transaction's ReleaseUnwrittenLocks.
func (b *Buffer) releaseUnwritten(mark txn.LockMark, onlyKeys ...keys.Key) {
	b.Transaction.ReleaseUnwrittenLocks(mark, onlyKeys...)
	for _, key := range onlyKeys {
		delete(b.lockedAhead, string(key))
	}
	if onlyKeys == nil {
		b.dropUnlockedRows()
	}
}

func (b *Buffer) dropUnlockedRows() {
	maps.DeleteFunc(b.lockedAhead, func(key string, _ txn.LockedRow) bool {
		return !b.Transaction.HoldsLock(keys.Key(key), protocol.RowLockExclusive)
	})
}

// AdvanceSnapshot makes later statements read at readTS.
func (b *Buffer) AdvanceSnapshot(readTS protocol.Timestamp) {
	b.dropUnlockedRows()
	b.DropPrefetched()
	b.Transaction.AdvanceSnapshot(readTS)
}

// DetachLocks is that of the transaction.
func (b *Buffer) DetachLocks() (_ txn.DetachedLocks, canCommit bool) {
	b.lockedAhead = nil
	return b.Transaction.DetachLocks()
}

// RollbackTo undoes the writes and releases the locks since savepoint.
func (b *Buffer) RollbackTo(savepoint txn.Savepoint) {
	b.lockedAhead = nil
	b.Transaction.RollbackTo(savepoint)
}

// beginWrite returns the transaction, in which the caller writes key.
func (b *Buffer) beginWrite(key keys.Key) *txn.Transaction {
	delete(b.lockedAhead, string(key))
	return b.Transaction
}

// LockRows locks the rows of a SELECT ... FOR UPDATE or FOR SHARE. With options.FailsOnChange, any changed row is a conflict.
func (b *Buffer) LockRows(ctx context.Context, rowKeys []keys.Key, options txn.LockOptions) ([]txn.LockedRow, error) {
	defer b.releaseReads()
	options.FailsOnChange, options.FollowsQuery = options.FailsOnChange || b.failsOnChange(), true
	rows, err := b.Transaction.LockRows(ctx, rowKeys, options)
	for i := 0; i < len(rows) && err == nil; i++ {
		switch row := rows[i]; {
		case row.IsChanged && (options.FailsOnChange || row.IsMoved):
			err = b.Transaction.NewConflictError(rowKeys[i])
		case row.Value != nil && options.Mode == protocol.RowLockExclusive:
			err = b.beginWrite(rowKeys[i]).RewriteUnchanged(rowKeys[i], rows[i].Value)
		}
	}
	if err != nil {
		return nil, err
	}
	return rows, b.chargeMemory(0)
}
