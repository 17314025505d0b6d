package txn

import (
	"errors"
	"fmt"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

var (
	// ErrReadOnly reports a write in a transaction from BeginAt.
	ErrReadOnly = errors.New("cannot write in a transaction that reads at a given timestamp")
	// ErrFinished reports the use of a transaction after Commit or Close.
	ErrFinished = errors.New("the transaction has finished")
)

// ConflictError reports a transaction that did not commit because of a concurrent one.
type ConflictError struct {
	// Key is the contended key, or nil if the transaction was rolled back because its locks had expired.
	Key keys.Key

	priority protocol.Timestamp
	status   mvcc.Status
	// abortedStartTimestamps is that of the next attempt.
	abortedStartTimestamps []uint64
	reservation            reservationPlan
}

func (e *ConflictError) Error() string {
	if e.Key == nil {
		return "the transaction was rolled back because its locks expired before it could commit"
	}
	if e.status == mvcc.StatusMissingRow {
		return "the row to increment, at key " + keys.Format(e.Key) + ", does not exist"
	}
	return "a concurrent transaction has written or locked key " + keys.Format(e.Key)
}

// DuplicateKeyError reports an Insert of a key that has a row.
type DuplicateKeyError struct {
	Key keys.Key

	// writer and mutations are set by Commit, for ListDuplicateKeys.
	writer    attempt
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

// UnknownOutcomeError reports a transaction that may or may not have committed. It does not unwrap,
// so that its cause cannot pass for an error that means "not committed".
type UnknownOutcomeError struct {
	Cause error
}

func (e *UnknownOutcomeError) Error() string {
	return fmt.Sprintf("the outcome of the commit is unknown: %v", e.Cause)
}

// HideUnknownOutcome replaces an *UnknownOutcomeError by its cause. It is for an auxiliary transaction,
// whose outcome says nothing about the client's.
func HideUnknownOutcome(err error) error {
	if unknown, isUnknown := errors.AsType[*UnknownOutcomeError](err); isUnknown {
		return unknown.Cause
	}
	return err
}

// SnapshotTooOldError reports a timestamp whose versions may have been garbage collected.
type SnapshotTooOldError struct {
	Timestamp protocol.Timestamp
}

func (e *SnapshotTooOldError) Error() string {
	return fmt.Sprintf("snapshot too old: timestamp %d is below the GC safe point", e.Timestamp)
}

// TooLargeError reports a key, a row or a transaction above its size limit.
type TooLargeError struct {
	// Subject is "key", "row" or "transaction".
	Subject               string
	SizeBytes, LimitBytes int
}

func (e *TooLargeError) Error() string {
	return fmt.Sprintf("the %s has %d bytes, above the limit of %d bytes", e.Subject, e.SizeBytes, e.LimitBytes)
}
