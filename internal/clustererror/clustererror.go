// Package clustererror gives SQLSTATEs to the errors of the packages below SQL.
package clustererror

import (
	"errors"

	"tessel/internal/admission"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
)

// HasType reports whether the chain of err has an error of type T.
func HasType[T error](err error) bool {
	_, isFound := errors.AsType[T](err)
	return isFound
}

// NewSerializationFailure returns the error for a transaction that a concurrent one has kept from committing.
func NewSerializationFailure(detail string) *sqlerror.Error {
	return sqlerror.New(sqlerror.SerializationFailure, "could not serialize access due to concurrent update").
		WithDetail("%s", detail).WithHint("The transaction did not commit and can be retried.")
}

// Convert returns err with a SQLSTATE. Except for StatementCompletionUnknown, every code means
// that the transaction has not committed.
func Convert(err error) *sqlerror.Error {
	switch {
	case HasType[*txn.UnknownOutcomeError](err):
		return sqlerror.Wrap(sqlerror.StatementCompletionUnknown, err).WithHint("Read the rows to find out before you retry.")
	case errors.Is(err, protocol.ErrStagingRolledBack):
		return NewSerializationFailure(protocol.ErrStagingRolledBack.Error())
	case HasType[*sqlerror.Error](err):
		return sqlerror.From(err)
	case HasType[*routing.DisputedError](err):
		disputed, _ := errors.AsType[*routing.DisputedError](err)
		return sqlerror.Wrap(sqlerror.DataCorrupted, disputed).WithHint("%s", routing.DescribeRepair(disputed.RegionID))
	case HasType[*txn.ConflictError](err):
		return NewSerializationFailure(err.Error())
	case HasType[*txn.DeadlockError](err):
		return sqlerror.New(sqlerror.DeadlockDetected, "deadlock detected").WithDetail("%s", err.Error())
	case errors.Is(err, txn.ErrLockNotAvailable), errors.Is(err, txn.ErrLockTimeout):
		return sqlerror.Wrap(sqlerror.LockNotAvailable, err)
	case HasType[*txn.DuplicateKeyError](err):
		return sqlerror.Wrap(sqlerror.UniqueViolation, err)
	case HasType[*txn.SnapshotTooOldError](err), errors.Is(err, metaclient.ErrBelowSafePoint):
		return sqlerror.Wrap(sqlerror.SnapshotTooOld, err)
	case HasType[*txn.DiskFullError](err):
		return sqlerror.Wrap(sqlerror.DiskFull, err).WithHint("Find the store in tessel.nodes, and free or add space. Reads, TRUNCATE and DROP still work, and so does a DELETE of as many rows as the disk's reserve can record.")
	case errors.Is(err, txn.ErrStoreOutOfMemory), errors.Is(err, txn.ErrRowLocksOutOfMemory):
		return sqlerror.Wrap(sqlerror.OutOfMemory, err).WithHint("Retry with smaller or fewer concurrent transactions.")
	case HasType[*txn.TooLargeError](err):
		return sqlerror.Wrap(sqlerror.ProgramLimitExceeded, err)
	case errors.Is(err, txn.ErrAbandoned):
		return sqlerror.Wrap(sqlerror.TransactionRollback, err)
	case errors.Is(err, admission.ErrOverloaded):
		return sqlerror.Wrap(sqlerror.InsufficientResources, err).WithHint("Retry later.")
	case errors.Is(err, txn.ErrReadOnly):
		return sqlerror.Wrap(sqlerror.ReadOnlySQLTransaction, err)
	case HasType[*metaclient.ChangeError](err):
		return sqlerror.Wrap(sqlerror.ObjectNotInPrerequisiteState, err)
	case HasType[*routing.UnavailableError](err), errors.Is(err, metaclient.ErrUnavailable):
		return sqlerror.Wrap(sqlerror.SystemError, err).WithHint("Check tessel.nodes for nodes that are down.")
	default:
		return sqlerror.From(err)
	}
}
