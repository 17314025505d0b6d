package txn

import (
	"errors"
	"fmt"
	"strings"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/txn/commit"
)

var (
	// ErrReadOnly reports a write in a transaction from BeginAt.
	ErrReadOnly = errors.New("cannot write in a transaction that reads at a given timestamp")
	// ErrFinished reports the use of a transaction after Commit or Close.
	ErrFinished = errors.New("the transaction has finished")
	// ErrLockNotAvailable reports a row lock that is not free, under the policy NoWait.
	ErrLockNotAvailable = errors.New("could not obtain lock on row")
	// ErrRowLocksOutOfMemory reports a row lock that its store has refused to a large transaction.
	ErrRowLocksOutOfMemory = errors.New("the row locks of the open transactions exceed a store's memory for them")
	// ErrLockTimeout reports a wait beyond Transaction.LockTimeout.
	ErrLockTimeout = errors.New("canceling statement due to lock timeout")
)

// ConflictError reports a transaction that did not commit because of a concurrent one.
type ConflictError struct {
	// Key is the contended key, or nil if none is known, as when the locks of the transaction have expired.
	Key keys.Key
	// IsSole is set if the commit has found all other keys valid.
	IsSole bool

	priority  protocol.Timestamp
	processID uint32
	status    mvcc.Status
	// earlierOutcomes is that of the next attempt.
	earlierOutcomes []*protocol.Resolution
}

func (e *ConflictError) Error() string {
	if e.Key == nil && e.status == mvcc.StatusRowLocked {
		return "a row lock of the transaction was lost with its region's leader, or by a stall of the gateway"
	}
	if e.Key == nil && e.status == mvcc.StatusWriteConflict {
		return "a concurrent transaction has written or locked a row since the snapshot"
	}
	if e.Key == nil {
		return "the transaction was rolled back because its locks expired before it could commit"
	}
	if e.status == mvcc.StatusMissingRow {
		return "the row to increment, at key " + keys.Format(e.Key) + ", does not exist"
	}
	return "a concurrent transaction has written or locked key " + keys.Format(e.Key)
}

// HasFailedGuard reports whether the guard of an increment is false on a committed version of Key.
func (e *ConflictError) HasFailedGuard() bool { return e.status == mvcc.StatusGuardFailed }

// IsRowLocked reports whether another transaction's row lock or staged change of Key has refused the commit.
func (e *ConflictError) IsRowLocked() bool { return e.status == mvcc.StatusRowLocked && e.Key != nil }

// DeadlockError ends one wait in a cycle of waits.
type DeadlockError struct {
	// Cycle has process IDs, and starts with that of the ended wait. Each waits for the next, and the last for the first.
	Cycle []uint32
	// HasSessionLock is set unless all those waits are for rows.
	HasSessionLock bool
}

func (e *DeadlockError) Error() string {
	waits, lockName := make([]string, len(e.Cycle)), "row lock"
	if e.HasSessionLock {
		lockName = "lock"
	}
	for i, waiter := range e.Cycle {
		waits[i] = fmt.Sprintf("Process %d waits for a %s of process %d.", GetClientProcessID(waiter), lockName, GetClientProcessID(e.Cycle[(i+1)%len(e.Cycle)]))
	}
	return strings.Join(waits, "\n")
}

// DuplicateKeyError reports an Insert of a key that has a row.
type DuplicateKeyError struct {
	Key keys.Key
	// IsSole is set if the commit has found all other keys valid.
	IsSole bool

	// mutations is set by Commit, for ListDuplicateKeys.
	mutations []mvcc.Mutation
}

func (e *DuplicateKeyError) Error() string { return "key " + keys.Format(e.Key) + " already exists" }

// ErrStoreOutOfMemory reports a large transaction whose locks a store cannot hold.
var ErrStoreOutOfMemory = errors.New("the rows of the committing transactions exceed a store's memory for them")

// DiskFullError reports a write to a region that has a replica on a nearly full disk.
type DiskFullError struct {
	Key keys.Key
}

func (e *DiskFullError) Error() string {
	return "cannot write the row: the disk of one of its stores is nearly full"
}

// UnknownOutcomeError reports a transaction that may or may not have committed.
type UnknownOutcomeError = commit.UnknownOutcomeError

// HideUnknownOutcome replaces an *UnknownOutcomeError by its cause. It is for an auxiliary transaction,
// whose outcome says nothing about the client's.
func HideUnknownOutcome(err error) error {
	if unknown, isUnknown := errors.AsType[*UnknownOutcomeError](err); isUnknown {
		return unknown.Cause
	}
	return err
}

// SnapshotTooOldError reports a timestamp whose versions may have been garbage collected.
type SnapshotTooOldError = commit.SnapshotTooOldError

// TooLargeError reports a key, a row or a transaction above its size limit.
type TooLargeError struct {
	// Subject is "key", "row" or "transaction".
	Subject               string
	SizeBytes, LimitBytes int
}

func (e *TooLargeError) Error() string {
	return fmt.Sprintf("the %s has %d bytes, above the limit of %d bytes", e.Subject, e.SizeBytes, e.LimitBytes)
}

// convertFailure turns a *commit.KeyFailure into the error that Commit returns for it, and keeps other errors.
func (t *Transaction) convertFailure(err error) error {
	failure, isFailure := errors.AsType[*commit.KeyFailure](err)
	switch {
	case !isFailure:
		return err
	case failure.IsConflict(), failure.Status == mvcc.StatusMissingRow, failure.Status == mvcc.StatusOverflow,
		failure.Status == mvcc.StatusRowLocked, failure.Status == mvcc.StatusGuardFailed, failure.Status == mvcc.StatusContended:
		return &ConflictError{
			Key: failure.Key, IsSole: failure.IsSole, priority: t.priority, processID: t.ProcessID, status: failure.Status, earlierOutcomes: t.earlierOutcomes,
		}
	case failure.Status == mvcc.StatusDuplicateKey:
		return &DuplicateKeyError{Key: failure.Key, IsSole: failure.IsSole}
	case failure.Status == mvcc.StatusDiskFull:
		return &DiskFullError{Key: failure.Key}
	case failure.Status == mvcc.StatusOutOfMemory:
		return ErrStoreOutOfMemory
	case failure.Status == mvcc.StatusBelowSafePoint:
		return &SnapshotTooOldError{Timestamp: t.startTS}
	default:
		return err
	}
}
