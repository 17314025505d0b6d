package dml

import (
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/txn"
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
	if index := slices.Index(exists, false); index >= 0 {
		b.releaseUnwritten(mark, entryKeys[index])
	}
	return exists, err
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
