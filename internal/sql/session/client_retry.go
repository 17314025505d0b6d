package session

import (
	"errors"
	"slices"
	"time"

	"tessel/internal/txn"
	"tessel/internal/types"
)

// maxClientRetryDelay is how soon after a serialization failure a transaction can count as its retry.
const maxClientRetryDelay = time.Second

// failedAttempt is a transaction whose conflict the gateway could not hide by a rerun, because the
// client had seen its results. If the client repeats it, the retry keeps its priority and queues at
// the contended row, as a rerun does. Otherwise each commit would go to a random one of all retries.
type failedAttempt struct {
	conflict  *txn.ConflictError
	firstCall call
	endTime   time.Time
}

// recordFailedAttempt takes the result of a statement or of the commit of the current transaction.
func (s *Session) recordFailedAttempt(err error) {
	if conflict, isConflict := errors.AsType[*txn.ConflictError](err); isConflict && s.transaction.firstCall.prepared != nil {
		s.failedAttempt = &failedAttempt{conflict: conflict, firstCall: s.transaction.firstCall, endTime: time.Now()}
	}
}

// takeRetriedConflict returns the conflict of the previous transaction if this one starts with the
// same statement and parameters, and otherwise nil. At READ COMMITTED a retry queues for its row locks
// anyway, and a read-only transaction is no retry, so their first read must not wait for the contended row.
func (x *execution) takeRetriedConflict() *txn.ConflictError {
	failed := x.session.failedAttempt
	x.session.failedAttempt = nil
	if failed == nil || x.prepared == nil || time.Since(failed.endTime) > maxClientRetryDelay ||
		!promisesSnapshot(x.settings.Isolation) || x.isTransactionReadOnly() ||
		x.prepared.statement.Text != failed.firstCall.prepared.statement.Text ||
		!slices.Equal(x.prepared.ParameterTypes, failed.firstCall.prepared.ParameterTypes) ||
		slices.CompareFunc(x.parameters, failed.firstCall.parameters, types.Compare) != 0 {
		return nil
	}
	return failed.conflict
}
