// Package dml runs INSERT, UPDATE and DELETE plans into a transaction's write buffer,
// and enforces NOT NULL, CHECK and uniqueness. It maintains secondary indexes.
//
// A failed statement may leave some of its writes in the buffer. The session then
// fails the transaction, which can only roll back, entirely or to a savepoint.
package dml

import (
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/txn"
)

// Buffer is a transaction with the rows that were read ahead for its next statements.
type Buffer struct {
	Transaction *txn.Transaction
	// DefersChecks leaves the existence of inserted and incremented rows to the commit, which saves their reads.
	// The session sets it when the client cannot see a statement's result before the commit.
	DefersChecks bool
	// Memory is nil if the writes are not charged to a budget.
	Memory *MemoryBudget
	// chargedBytes is the part of Memory that Close returns.
	chargedBytes int64
	// prefetched holds values by key, nil for an absent row. A write removes its key.
	prefetched map[string][]byte
	// presumedAbsent holds keys that may be inserted, because the commit checks them again. A write removes its key.
	presumedAbsent map[string]bool
}

// Close discards the transaction, if there is one, and returns its memory.
func (b *Buffer) Close() {
	if b.Transaction != nil {
		b.Transaction.Close()
	}
	if b.chargedBytes > 0 {
		b.Memory.usedBytes.Add(-b.chargedBytes)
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
	if len(rowKeys) == 0 {
		return nil
	}
	values, err := b.Transaction.Peek(ctx, rowKeys)
	if err != nil {
		return err
	}
	if b.prefetched == nil {
		b.prefetched = make(map[string][]byte, len(rowKeys))
	}
	for i, key := range rowKeys {
		b.prefetched[string(key)] = values[i]
	}
	return nil
}

// prefetchInserted is Prefetch for keys that are about to be inserted. It is cheaper if none has a row.
func (b *Buffer) prefetchInserted(ctx context.Context, rowKeys []keys.Key) error {
	if len(rowKeys) == 0 || len(b.prefetched) > 0 {
		return b.Prefetch(ctx, rowKeys)
	}
	areAbsent, err := b.Transaction.ExpectRows(ctx, rowKeys, false)
	if err != nil {
		return err
	}
	if !areAbsent {
		return b.Prefetch(ctx, rowKeys)
	}
	b.presumedAbsent = make(map[string]bool, len(rowKeys))
	for _, key := range rowKeys {
		b.presumedAbsent[string(key)] = true
	}
	return nil
}

// RollbackTo undoes the writes since savepoint.
func (b *Buffer) RollbackTo(savepoint txn.Savepoint) {
	b.prefetched, b.presumedAbsent = nil, nil
	b.Transaction.RollbackTo(savepoint)
}

// get returns the value of key, or nil if it has no row.
func (b *Buffer) get(ctx context.Context, key keys.Key) ([]byte, error) {
	b.Transaction.MarkRead()
	if value, isPrefetched := b.prefetched[string(key)]; isPrefetched {
		return value, nil
	}
	return b.Transaction.Get(ctx, key)
}

// checkPresence reports whether key has a row. The commit verifies the expected answer again, so
// only the other one makes the transaction depend on its snapshot.
func (b *Buffer) checkPresence(ctx context.Context, key keys.Key, isExpected bool) (isPresent bool, err error) {
	value, isPrefetched := b.prefetched[string(key)]
	switch {
	case isPrefetched:
		isPresent = value != nil
	case isExpected:
		return b.Transaction.ExpectRows(ctx, []keys.Key{key}, true)
	case b.presumedAbsent[string(key)]:
		return false, nil
	default:
		values, err := b.Transaction.Peek(ctx, []keys.Key{key})
		if err != nil {
			return false, err
		}
		isPresent = values[0] != nil
	}
	if isPresent != isExpected {
		b.Transaction.MarkRead()
	}
	return isPresent, nil
}

// beginWrite returns the transaction, in which the caller writes key.
func (b *Buffer) beginWrite(key keys.Key) *txn.Transaction {
	delete(b.prefetched, string(key))
	delete(b.presumedAbsent, string(key))
	return b.Transaction
}
