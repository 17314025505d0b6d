package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
)

// maxRepeatedRefusalCount bounds the prewrites of a commit that row locks refuse, beyond one for each mutation.
const maxRepeatedRefusalCount = 1000

// Commit makes the writes durable and visible, atomically, and finishes the transaction whatever the
// result. It returns the commit timestamp, or 0 if there was nothing to write. beforeCommit may be nil.
// After a failure with LocksRows, the row locks remain until Close or DetachLocks.
func (t *Transaction) Commit(ctx context.Context, beforeCommit BeforeCommit) (_ protocol.Timestamp, err error) {
	if t.isFinished {
		return 0, ErrFinished
	}
	defer func() {
		if t.finish(); err == nil || !t.LocksRows {
			t.Close()
		}
	}()
	t.DropPrefetched()
	// The prewrite would pass the present holder of a lock that the transaction has lost.
	if err := t.CheckOldRowLocks(ctx); err != nil {
		return 0, err
	}
	if err := t.addSharedLocks(); err != nil || t.buffer.sizeBytes == 0 && t.staged == nil {
		return 0, err
	}
	mutations := t.buffer.mutations.listAll()
	commitMutations, statementLockCount := t.commitMutations, t.locks.countChanges()
	if t.staged != nil {
		commitMutations, t.FailsOnRowLock = t.commitStaged, true
	}
	if t.locks != nil {
		t.locks.claimReservation(func(keys.Key) bool { return true })
	}
	for firstTS, refusalCount := t.startTS, 0; ; refusalCount++ {
		for i := 0; i < len(mutations) && (t.locks != nil || t.TableLockTS != 0); i++ {
			mutations[i].HasRowLock = t.passesRowLock(mutations[i].Key)
		}
		commitTS, err := commitMutations(ctx, mutations, beforeCommit)
		if duplicate, isDuplicate := errors.AsType[*DuplicateKeyError](err); isDuplicate {
			if t.locks.get(duplicate.Key).readTS != 0 {
				// The statement has found the key absent, under a lock that was then lost.
				return 0, t.NewConflictError(duplicate.Key)
			}
			duplicate.mutations = mutations
		}
		conflict, isConflict := errors.AsType[*ConflictError](err)
		if !isConflict || conflict.status != mvcc.StatusRowLocked || conflict.Key == nil || t.FailsOnRowLock || t.AfterPrewrite != nil ||
			refusalCount == len(mutations)+maxRepeatedRefusalCount {
			return commitTS, err
		}
		if err := t.prepareRetry(ctx, mutations, conflict, statementLockCount); err != nil {
			return 0, err
		}
		for i, mutation := range mutations {
			if mutation.Kind != mvcc.KindIncrement {
				mutations[i].ReadTS = cmp.Or(mutation.ReadTS, firstTS) // The next attempt has another start_ts.
			}
		}
	}
}

// passesRowLock returns the HasRowLock of a mutation of key.
func (t *Transaction) passesRowLock(key keys.Key) bool {
	return t.TableLockTS != 0 || t.locks.get(key).mode > protocol.RowLockIncrement
}

// addSharedLocks has the commit verify the shared locks. Each becomes an empty increment, whose version fails the holder of
// a lost exclusive lock, and whose lock refuses later writers. The leaders are then asked for the earlier ones.
func (t *Transaction) addSharedLocks() error {
	sharedKeys := t.listSharedKeys()
	for _, key := range sharedKeys {
		if err := t.Increment(key, rowcodec.EncodeDeltas(nil, nil)); err != nil {
			return err
		}
	}
	if len(sharedKeys) > 0 {
		t.verifySharedLocks = t.newVerifier(sharedKeys)
	}
	return nil
}

// newAttemptCheck returns the check of one attempt: verifySharedLocks, and then beforeCommit, which may be nil. The attempt's locks refuse
// all writers of the shared keys until its outcome, so their verification does not expire, and a repetition of the check skips it.
func (t *Transaction) newAttemptCheck(beforeCommit BeforeCommit) BeforeCommit {
	verify := t.verifySharedLocks
	if verify == nil {
		return beforeCommit
	}
	var isVerified atomic.Bool
	return func(ctx context.Context, oracleCommitTS protocol.Timestamp) error {
		if !isVerified.Load() {
			if err := verify(ctx, oracleCommitTS); err != nil {
				return err
			}
			isVerified.Store(true)
		}
		if beforeCommit == nil {
			return nil
		}
		return beforeCommit(ctx, oracleCommitTS)
	}
}

// prepareRetry waits for the row lock that has refused a prewrite. The locks that the commit itself
// has taken, which follow the first statementLockCount, are taken again in key order.
func (t *Transaction) prepareRetry(ctx context.Context, mutations []mvcc.Mutation, conflict *ConflictError, statementLockCount int) error {
	locks, awaitedKeys := t.openLockSet(), []keys.Key{conflict.Key}
	for _, change := range locks.changes[statementLockCount:] {
		awaitedKeys = append(awaitedKeys, keys.Key(change.key))
	}
	locks.rollBack(statementLockCount, nil)
	slices.SortFunc(awaitedKeys, bytes.Compare)
	for _, key := range awaitedKeys {
		index, isWritten := slices.BinarySearchFunc(mutations, key, func(mutation mvcc.Mutation, key keys.Key) int { return bytes.Compare(mutation.Key, key) })
		if !isWritten {
			continue
		}
		mode := protocol.RowLockExclusive
		if mutations[index].Kind == mvcc.KindIncrement {
			mode = cmp.Or(locks.get(key).mode, protocol.RowLockIncrement)
		}
		// If heldMode is exclusive, it would otherwise refuse the transaction's own increment.
		if err := t.waitForLock(ctx, lockRequest{key: key, mode: mode}, func(heldMode protocol.RowLockMode) { locks.addLocked(key, heldMode) }); err != nil {
			return err
		}
	}
	return nil
}
