package dml

import (
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/txn"
	"tessel/internal/vector"
)

// LockReferences reports which of entryKeys exist, and makes a transaction that removes one of them wait. The locks are those
// of increments, so they exclude no other reference. As in PostgreSQL, it does not wait for an uncommitted insert.
// The caller must pass the existing keys to VerifyReferences.
func (b *Buffer) LockReferences(ctx context.Context, entryKeys []keys.Key) (exists []bool, err error) {
	defer b.releaseReads()
	transaction, mark := b.Transaction, b.Transaction.MarkLocks()
	rows, err := transaction.LockRows(ctx, entryKeys, txn.LockOptions{Mode: protocol.RowLockIncrement, Policy: txn.SkipLocked})
	if err != nil {
		return nil, err
	}
	// The snapshot decides on a key that is being inserted or removed, and at REPEATABLE READ on every key.
	var positions []int
	var uncertainKeys []keys.Key
	exists = make([]bool, len(rows))
	for i, row := range rows {
		if exists[i] = row.Value != nil; row.IsSkipped || transaction.IsRepeatableRead {
			positions, uncertainKeys = append(positions, i), append(uncertainKeys, entryKeys[i])
		}
	}
	values, err := transaction.BatchGet(ctx, uncertainKeys)
	for j := 0; j < len(positions) && err == nil; j++ {
		i := positions[j]
		if values[j] != nil && rows[i].IsSkipped {
			var locked []txn.LockedRow
			if locked, err = transaction.LockRows(ctx, entryKeys[i:i+1], txn.LockOptions{Mode: protocol.RowLockIncrement}); err != nil {
				return nil, err
			}
			rows[i] = locked[0]
		}
		if exists[i] = values[j] != nil && rows[i].Value != nil; values[j] != nil && !exists[i] && transaction.IsRepeatableRead {
			err = transaction.NewConflictError(entryKeys[i])
		}
	}
	// The check of a staged removal passes any number of missing keys, whose locks would take memory.
	var missingKeys []keys.Key
	for i, key := range entryKeys {
		if !exists[i] {
			missingKeys = append(missingKeys, key)
		}
	}
	if len(missingKeys) > 0 {
		b.releaseUnwritten(mark, missingKeys...)
	}
	return exists, err
}

// NewReferenceStaging returns the argument of StageReferences, or nil if the transaction cannot stage changes.
func (b *Buffer) NewReferenceStaging() *txn.ChangeStaging {
	if len(b.entryReaders) > 0 {
		return nil
	}
	return b.Transaction.NewChangeStaging()
}

// StageReferences is LockReferences and VerifyReferences in no memory: it writes each entry back as a staged change, which
// excludes other references too. It waits for nobody. The caller must pass the keys at unstagedIndexes to LockReferences.
func (b *Buffer) StageReferences(ctx context.Context, staging *txn.ChangeStaging, entryKeys []keys.Key) (unstagedIndexes []int, _ error) {
	transaction := b.Transaction
	options := txn.LockOptions{Mode: protocol.RowLockExclusive, Policy: txn.SkipLocked}
	var freeIndexes []int
	for i, key := range entryKeys {
		if transaction.HasWritten(key) || transaction.HoldsLock(key, protocol.RowLockIncrement) {
			unstagedIndexes = append(unstagedIndexes, i)
		} else {
			freeIndexes = append(freeIndexes, i)
		}
	}
	if transaction.IsRepeatableRead {
		options.SnapshotTS = transaction.GetStatementTS()
	}
	for indexes := range slices.Chunk(freeIndexes, vector.BatchSize) {
		mark, freeKeys := transaction.MarkLocks(), make([]keys.Key, len(indexes))
		for i, index := range indexes {
			freeKeys[i] = entryKeys[index]
		}
		rows, err := transaction.LockRows(ctx, freeKeys, options)
		for i := 0; i < len(rows) && err == nil; i++ {
			// At REPEATABLE READ, a write would conflict with a reference that has committed since the snapshot.
			if rows[i].Value == nil || rows[i].IsChanged && transaction.IsRepeatableRead {
				unstagedIndexes = append(unstagedIndexes, indexes[i])
			} else {
				err = b.beginWrite(freeKeys[i]).RewriteUnchanged(freeKeys[i], rows[i].Value)
			}
		}
		if b.releaseReads(); err != nil {
			return nil, err
		}
		b.releaseUnwritten(mark)
	}
	slices.Sort(unstagedIndexes)
	if len(unstagedIndexes) == len(entryKeys) {
		return unstagedIndexes, nil
	}
	return unstagedIndexes, staging.Flush(ctx)
}

// VerifyReferences precedes the commit, and makes it independent of the locks of LockReferences. Each key gets an empty increment.
// That fails if the key has been removed, and otherwise fails a removal that has searched for referring rows before this commit.
func (b *Buffer) VerifyReferences(entryKeys []keys.Key) error {
	for _, key := range entryKeys {
		if b.Transaction.HasWritten(key) {
			continue
		}
		if err := b.Transaction.Increment(key, rowcodec.EncodeDeltas(nil, nil)); err != nil {
			return err
		}
	}
	return nil
}
