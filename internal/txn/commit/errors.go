package commit

import (
	"fmt"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// KeyFailure ends an attempt that has certainly not committed.
type KeyFailure struct {
	// Key is nil if the attempt was rolled back because its locks had expired.
	Key    keys.Key
	Status mvcc.Status
	// Region, if not nil, is the route by which the key was found unavailable.
	Region *routing.Region
	// Members, if not empty, limits the failure to these members of a combined increment.
	Members mvcc.MemberSet
	// IsSole is set if the stores have accepted all other keys of the transaction.
	IsSole bool
}

func (f *KeyFailure) Error() string {
	return fmt.Sprintf("the prewrite of key %s has the status %s", keys.Format(f.Key), f.Status)
}

// IsUnanswered reports whether the key's region has neither locked nor refused the key.
func (f *KeyFailure) IsUnanswered() bool {
	return f.Status == mvcc.StatusPending || f.Status == mvcc.StatusUnavailable
}

// IsConflict reports whether the cause is another transaction, so that a later attempt may succeed.
func (f *KeyFailure) IsConflict() bool {
	return f.Status == mvcc.StatusLocked || f.Status == mvcc.StatusWriteConflict || f.Status == mvcc.StatusRolledBack
}

// UnknownOutcomeError reports a transaction that may or may not have committed. It does not unwrap,
// so that its cause cannot pass for an error that means "not committed".
type UnknownOutcomeError struct {
	Cause error
}

func (e *UnknownOutcomeError) Error() string {
	return fmt.Sprintf("the outcome of the commit is unknown: %v", e.Cause)
}

// SnapshotTooOldError reports a timestamp whose versions may have been garbage collected.
type SnapshotTooOldError struct {
	Timestamp protocol.Timestamp
}

func (e *SnapshotTooOldError) Error() string {
	return fmt.Sprintf("snapshot too old: timestamp %d is below the GC safe point", e.Timestamp)
}
