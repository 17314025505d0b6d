// Package dml runs INSERT, UPDATE and DELETE plans into a transaction's write buffer,
// and enforces NOT NULL, CHECK and uniqueness. It maintains secondary indexes.
//
// A failed statement may leave some of its writes in the buffer. The session then
// fails the transaction, which can only roll back, entirely or to a savepoint.
package dml

import (
	"context"
	"maps"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/txn"
)

// Buffer is a transaction with the rows that were read ahead for its next statements.
type Buffer struct {
	Transaction *txn.Transaction
	// DefersChecks leaves the existence of inserted and incremented rows to the commit, which saves their reads.
	// The session sets it when the client cannot see a statement's result before the commit.
	DefersChecks bool
	// HasUncheckedWrites is set once DefersChecks has saved a read, so a statement's result may be wrong.
	HasUncheckedWrites bool
	// entryReaders has, by ID, the building indexes whose stored entries are complete, but under another key prefix.
	entryReaders map[keys.TableID]ValueReader
	// resources is nil if the writes are not charged.
	resources *Resources
	// prefetched holds values by key, nil for an absent row. A write removes its key.
	prefetched map[string][]byte
	// hasUncheckedKeys is set if prefetched has keys that have not passed txn.Transaction.CheckKeys.
	hasUncheckedKeys bool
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
func (b *Buffer) mayLackEntries(index *rowcodec.IndexCodec) bool {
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
	}
	*b = Buffer{}
}

// Prefetch reads those of rowKeys that are not prefetched yet, with one request per store.
// It takes ownership of rowKeys.
func (b *Buffer) Prefetch(ctx context.Context, rowKeys []keys.Key) error {
	rowKeys = slices.DeleteFunc(rowKeys, func(key keys.Key) bool {
		_, isPrefetched := b.prefetched[string(key)]
		return isPrefetched
	})
	for indexID, read := range b.entryReaders {
		var entryKeys []keys.Key
		rowKeys = slices.DeleteFunc(rowKeys, func(key keys.Key) bool {
			isStoredEntry := keys.DecodeTableID(key) == indexID && !b.Transaction.HasWritten(key)
			if isStoredEntry {
				entryKeys = append(entryKeys, key)
			}
			return isStoredEntry
		})
		if err := b.prefetchFrom(ctx, read, entryKeys); err != nil {
			return err
		}
	}
	return b.prefetchFrom(ctx, b.Transaction.Peek, rowKeys)
}

func (b *Buffer) prefetchFrom(ctx context.Context, read ValueReader, rowKeys []keys.Key) error {
	if len(rowKeys) == 0 {
		return nil
	}
	values, err := read(ctx, rowKeys)
	if err != nil {
		return err
	}
	for i, key := range rowKeys {
		b.setPrefetched(key, values[i])
	}
	return nil
}

func (b *Buffer) setPrefetched(key keys.Key, value []byte) {
	if b.prefetched == nil {
		b.prefetched = map[string][]byte{}
	}
	b.prefetched[string(key)], b.hasUncheckedKeys = value, true
}

// AdvanceSnapshot makes later statements read at readTS.
func (b *Buffer) AdvanceSnapshot(readTS protocol.Timestamp) {
	b.prefetched = nil
	b.Transaction.AdvanceSnapshot(readTS)
}

// SetUsedTables is that of the transaction. The keys that were read ahead for other tables then need a check of their own.
func (b *Buffer) SetUsedTables(storageIDs []keys.TableID) {
	if hasChanged := b.Transaction.SetUsedTables(storageIDs); hasChanged {
		b.hasUncheckedKeys = true
	}
}

// RollbackTo undoes the writes since savepoint.
func (b *Buffer) RollbackTo(savepoint txn.Savepoint) {
	b.prefetched = nil
	b.Transaction.RollbackTo(savepoint)
}

// get returns the value of key, or nil if it has no row.
func (b *Buffer) get(ctx context.Context, key keys.Key) ([]byte, error) {
	b.Transaction.MarkRead()
	if b.entryReaders[keys.DecodeTableID(key)] != nil {
		if err := b.Prefetch(ctx, []keys.Key{key}); err != nil {
			return nil, err
		}
	}
	if value, isPrefetched := b.prefetched[string(key)]; isPrefetched {
		if b.hasUncheckedKeys {
			if err := b.Transaction.CheckKeys(ctx, maps.Keys(b.prefetched)); err != nil {
				return nil, err
			}
			b.hasUncheckedKeys = false
		}
		return value, nil
	}
	return b.Transaction.Get(ctx, key)
}

// peek is get for a caller that expects key to have a row, or with isExpected false to have none. The commit
// verifies the expected answer again, so only the other one makes the transaction depend on its snapshot.
func (b *Buffer) peek(ctx context.Context, key keys.Key, isExpected bool) ([]byte, error) {
	if err := b.Prefetch(ctx, []keys.Key{key}); err != nil {
		return nil, err
	}
	value := b.prefetched[string(key)]
	if (value != nil) != isExpected {
		b.Transaction.MarkRead()
	}
	return value, nil
}

// beginWrite returns the transaction, in which the caller writes key.
func (b *Buffer) beginWrite(key keys.Key) *txn.Transaction {
	delete(b.prefetched, string(key))
	return b.Transaction
}
