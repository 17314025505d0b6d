package txn

import (
	"bytes"
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// WaitPolicy tells what becomes of a row that another transaction holds.
type WaitPolicy uint8

// The wait policies.
const (
	// Wait queues for the lock, up to Transaction.LockTimeout.
	Wait WaitPolicy = iota
	// NoWait fails with ErrLockNotAvailable.
	NoWait
	// SkipLocked sets LockedRow.IsSkipped.
	SkipLocked
)

// LockOptions describes a call of LockRows.
type LockOptions struct {
	Mode   protocol.RowLockMode
	Policy WaitPolicy
	// SnapshotTS is what LockedRow.IsChanged refers to, or 0 if the caller ignores that.
	SnapshotTS protocol.Timestamp
	// FailsOnChange returns a *ConflictError rather than wait, if a row up to the one that is not free has changed.
	FailsOnChange bool
	// OmitsUnchanged lets LockedRow.Value be empty for a row that has not changed.
	OmitsUnchanged bool
	// ExpectsAbsence is set for keys that are about to be inserted. Once a key has a row, the insert may fail,
	// so the later keys are skipped rather than waited for.
	ExpectsAbsence bool
	// Entries is nil, or set with ExpectsAbsence. The row of a key that it accepts is returned without a lock
	// if others hold it only for increments, which cannot remove it.
	Entries EntryMatcher
	// FollowsQuery is set for rows that a query has found at SnapshotTS. One that was deleted since is absent, even if
	// its key has another row now, and keeps no new lock.
	FollowsQuery bool
	// HasNoOtherWriter is set if no open transaction that writes these rows can commit after this one.
	// A shared read under a table lock then needs no record.
	HasNoOtherWriter bool
}

// EntryMatcher tells the entries of indexes from the rows of tables.
type EntryMatcher interface {
	IsIndexEntry(key keys.Key) bool
}

// LockedRow is the newest state of a row, or the transaction's own write of it.
type LockedRow struct {
	// IsBuffered is set if the transaction had already written the key.
	IsBuffered bool
	// Value is nil if the key has no row. Under an increment lock it lacks all pending increments.
	Value []byte
	// IsChanged is set if the key has a version above LockOptions.SnapshotTS.
	IsChanged bool
	IsSkipped bool
	// IsMoved is set if Value is nil because MoveAway has deleted the row.
	IsMoved bool
}

// lockAttempt is a distinct key of a call of LockRows.
type lockAttempt struct {
	key keys.Key
	// earlierReadTS is 0 unless the transaction has already read the row under a lock.
	earlierReadTS protocol.Timestamp
	LockedRow
	isDone bool
	// followsOwnRow is set if the transaction has written a row at an earlier key of the request, or peekReferencedEntry has found one.
	followsOwnRow bool
	// response is the leader's last answer, which is valid at readTS. Other keys may advance the lock timestamp further.
	response *protocol.LockedRow
	readTS   protocol.Timestamp
}

// LockRows locks the keys and returns their rows. The locks last until the transaction ends, or rolls back to an
// earlier savepoint. It asks for all keys at once, but holds none that follows the one for which it waits, so two
// callers that list their keys in the same order cannot deadlock.
//
// A write of a locked key conflicts only with versions that are newer than the returned one, which exist only if the
// lock was lost. The caller must write each row whose exclusive lock has to be verified, if only with its old value.
func (t *Transaction) LockRows(ctx context.Context, rowKeys []keys.Key, options LockOptions) ([]LockedRow, error) {
	if err := t.checkWritable(); err != nil || len(rowKeys) == 0 {
		return nil, err
	}
	attempts, byKey := make([]*lockAttempt, 0, len(rowKeys)), make(map[string]*lockAttempt, len(rowKeys))
	hasOwnRow := false
	for _, key := range rowKeys {
		if byKey[string(key)] == nil {
			attempt := t.newLockAttempt(key, options)
			attempt.followsOwnRow, hasOwnRow = hasOwnRow, hasOwnRow || attempt.Value != nil
			if byKey[string(key)] = attempt; !attempt.isDone || t.precedesTableLock(options.SnapshotTS) {
				attempts = append(attempts, attempt)
			}
		}
	}
	if len(attempts) > 0 {
		t.MarkRead()
		completeAttempts, changeCount := t.readWithoutLocks, t.locks.countChanges()
		if t.TableLockTS == 0 {
			t.openLockSet().claimReservation(func(key keys.Key) bool { return byKey[string(key)] != nil })
			completeAttempts = t.lockInOrder
		}
		if err := completeAttempts(ctx, attempts, options); err != nil {
			return nil, err
		}
		if options.FollowsQuery && slices.ContainsFunc(attempts, func(attempt *lockAttempt) bool { return attempt.Value == nil }) {
			t.locks.rollBack(changeCount, func(key string) bool { return byKey[key] == nil || byKey[key].Value != nil || byKey[key].IsBuffered })
		}
	}
	rows := make([]LockedRow, len(rowKeys))
	for i, key := range rowKeys {
		rows[i] = byKey[string(key)].LockedRow
		t.hasLockedChangedRow = t.hasLockedChangedRow || rows[i].IsChanged && options.SnapshotTS != 0
	}
	return rows, nil
}

// HasLockedChangedRow reports whether LockRows has returned a row with IsChanged. A wait for a holder that rolls back changes none.
func (t *Transaction) HasLockedChangedRow() bool { return t.hasLockedChangedRow }

// LockMark is a position in the sequence of a transaction's row locks.
type LockMark int

// MarkLocks returns the current position.
func (t *Transaction) MarkLocks() LockMark { return LockMark(t.locks.countChanges()) }

// ReleaseUnwrittenLocks releases the locks from mark on whose keys the transaction has not written. With
// onlyKeys, it releases none but those. No savepoint may have been taken after mark.
func (t *Transaction) ReleaseUnwrittenLocks(mark LockMark, onlyKeys ...keys.Key) {
	t.locks.rollBack(int(mark), func(key string) bool {
		return t.HasWritten(keys.Key(key)) || isStagingLockKey(key) || (onlyKeys != nil && !slices.ContainsFunc(onlyKeys, func(other keys.Key) bool { return string(other) == key }))
	})
}

// DetachedLocks are the row locks of a failed attempt, on their way to its rerun. The zero value has none.
type DetachedLocks struct{ set *rowLockSet }

// Release ends the locks.
func (l DetachedLocks) Release() { l.set.release() }

// DetachLocks takes the row locks from t, which may be nil or finished. If t still commits, that fails if one of its written rows
// has changed. Nothing would check its shared locks, so canCommit is false if it had any.
// So it is if t has staged rows, which this discards.
func (t *Transaction) DetachLocks() (_ DetachedLocks, canCommit bool) {
	if t == nil || t.locks == nil {
		return DetachedLocks{}, t == nil || t.staged == nil
	}
	t.DropPrefetched()
	set, hasStaged := t.locks, t.staged != nil
	if hasStaged || len(t.stagingIDs) > 0 {
		t.rollBackStagings(0) // As in Close.
		set.rollBack(0, func(key string) bool { return !isStagingLockKey(key) })
	}
	t.locks, canCommit = nil, set.sharedCount == 0 && !hasStaged
	set.forgetReads()
	return DetachedLocks{set}, canCommit
}

// HoldsLock reports whether the transaction holds key in mode, or exclusively.
func (t *Transaction) HoldsLock(key keys.Key, mode protocol.RowLockMode) bool {
	heldMode := t.locks.get(key).mode
	return heldMode == mode || heldMode == protocol.RowLockExclusive
}

// HasIncrementLock reports whether the transaction holds key in exactly that mode.
func (t *Transaction) HasIncrementLock(key keys.Key) bool {
	return t.locks.get(key).mode == protocol.RowLockIncrement
}

// HasSharedRow reports whether the transaction has read the row of key under a shared lock, whatever its mode is now.
func (t *Transaction) HasSharedRow(key keys.Key) bool { return t.locks.get(key).isShared }

// listSharedKeys returns the keys with HasSharedRow that the transaction has not written.
func (t *Transaction) listSharedKeys() (sharedKeys []keys.Key) {
	if t.locks == nil || t.locks.sharedCount == 0 {
		return nil
	}
	for key, lock := range t.locks.held {
		if lock.isShared && !t.HasWritten(keys.Key(key)) {
			sharedKeys = append(sharedKeys, keys.Key(key))
		}
	}
	return sharedKeys
}

func (t *Transaction) openLockSet() *rowLockSet {
	if t.locks == nil {
		t.locks = newRowLockSet(t.client, &protocol.RowLockOwner{Id: uint64(t.startTS), ProcessId: t.ProcessID})
	}
	return t.locks
}

// newLockAttempt completes the attempt at a key that the transaction has written, and so has locked or will not lock.
func (t *Transaction) newLockAttempt(key keys.Key, options LockOptions) *lockAttempt {
	attempt := &lockAttempt{key: key, earlierReadTS: t.locks.get(key).readTS}
	mutation, isBuffered := t.buffer.get(key)
	if attempt.IsBuffered = isBuffered; isBuffered && mutation.Kind != mvcc.KindIncrement {
		if attempt.isDone, attempt.IsChanged = true, t.locks.get(key).versionTS > options.SnapshotTS; mutation.Kind == mvcc.KindPut {
			attempt.Value = mutation.Value
		}
	}
	return attempt
}

func (t *Transaction) lockInOrder(ctx context.Context, pending []*lockAttempt, options LockOptions) error {
	for len(pending) > 0 {
		changeCount := t.locks.countChanges()
		if err := t.tryLock(ctx, pending, options); err != nil {
			return err
		}
		busyIndex := slices.IndexFunc(pending, func(attempt *lockAttempt) bool { return attempt.response.State == protocol.RowBusy })
		if busyIndex < 0 || options.Policy == SkipLocked {
			return t.acceptRows(pending, options)
		}
		for _, attempt := range pending[:busyIndex+1] {
			if options.FailsOnChange && protocol.Timestamp(attempt.response.VersionTs) > options.SnapshotTS {
				return t.NewConflictError(attempt.key)
			}
		}
		if options.Policy == NoWait {
			return ErrLockNotAvailable
		}
		if err := t.acceptRows(pending[:busyIndex], options); err != nil {
			return err
		}
		keptKeys := map[string]bool{}
		for _, attempt := range pending[:busyIndex] {
			keptKeys[string(attempt.key)] = true
		}
		t.locks.rollBack(changeCount, func(key string) bool { return keptKeys[key] })
		hasRow := func(attempt *lockAttempt) bool { return attempt.Value != nil }
		if options.ExpectsAbsence && (pending[busyIndex].followsOwnRow || slices.ContainsFunc(pending[:busyIndex], hasRow)) {
			for _, attempt := range pending[busyIndex:] {
				attempt.IsSkipped = true
			}
			return nil
		}
		pending = pending[busyIndex:]
		if isFound, err := t.peekReferencedEntry(ctx, pending[0], options); err != nil {
			return err
		} else if isFound {
			pending = pending[1:]
			for _, attempt := range pending {
				attempt.followsOwnRow = true
			}
			continue
		}
		record := func(protocol.RowLockMode) { t.locks.addLocked(pending[0].key, options.Mode) }
		if err := t.waitForLock(ctx, lockRequest{key: pending[0].key, mode: options.Mode, waitsForInserts: t.waitsForInserts(options)}, record); err != nil {
			return err
		}
		if err := t.advanceLockTS(ctx); err != nil {
			return err
		}
	}
	return nil
}

// peekReferencedEntry completes attempt, whose key is not free, as LockOptions.Entries describes. It keeps no lock,
// because an exclusive lock that follows one for increments would not wait for the younger references.
func (t *Transaction) peekReferencedEntry(ctx context.Context, attempt *lockAttempt, options LockOptions) (isFound bool, _ error) {
	if options.Entries == nil || attempt.IsBuffered || !options.Entries.IsIndexEntry(attempt.key) {
		return false, nil
	}
	defer t.locks.rollBack(t.locks.countChanges(), nil)
	attempts := []*lockAttempt{attempt}
	options.Mode = protocol.RowLockIncrement
	if err := t.tryLock(ctx, attempts, options); err != nil || attempt.response.State != protocol.RowPresent {
		return false, err
	}
	if protocol.Timestamp(attempt.response.VersionTs) > t.GetLockTS() {
		if err := t.advanceLockTS(ctx); err != nil {
			return false, err
		}
	}
	return true, t.acceptRows(attempts, options)
}

// GetLockTS returns the timestamp at which locked rows are read.
func (t *Transaction) GetLockTS() protocol.Timestamp { return max(t.lockTS, t.GetStatementTS()) }

func (t *Transaction) advanceLockTS(ctx context.Context) (err error) {
	lockTS, err := t.client.meta.GetTimestamp(ctx)
	if t.lockTS = max(t.lockTS, lockTS); err != nil || t.CheckLockTS == nil {
		return err
	}
	return t.CheckLockTS(ctx, t.lockTS)
}

// IsSnapshotBehind reports whether a lock has waited for, or read, a commit that the current snapshot may lack.
func (t *Transaction) IsSnapshotBehind() bool { return t.lockTS > t.GetStatementTS() }

// NewConflictError returns the error for a transaction that cannot continue because another one has written key.
func (t *Transaction) NewConflictError(key keys.Key) error {
	return &ConflictError{Key: bytes.Clone(key), priority: t.priority, processID: t.ProcessID, status: mvcc.StatusWriteConflict}
}
