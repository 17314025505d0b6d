package session

import (
	"slices"

	"tessel/internal/sql/session/dml"
	"tessel/internal/txn"
)

// A transaction that only inserts and increments needs a unique start timestamp, but not a fresh one:
// the stores check its rows against their newest versions. It depends on its snapshot only through the
// catalog. If its client sees nothing before the commit, it therefore starts at a spare timestamp and
// saves a round trip to the oracle. The commit fails, and the transaction reruns, if the catalog has changed.

// isWriteOnlyPipeline reports whether the transaction commits within the pipeline and, by the last plans
// of its statements, reads nothing and returns no rows.
func (x *execution) isWriteOnlyPipeline() bool {
	requests, isCommitted := x.listUntilCommit()
	return isCommitted && !promisesSnapshot(x.settings.Isolation) && x.session.transaction.canRerun() &&
		!slices.ContainsFunc(requests, func(request Request) bool {
			statement := request.Portal.prepared.statement
			planned := statement.lastPlan.Load()
			return !statement.isData() || planned == nil || planned.Columns != nil || !dml.IsWriteOnly(planned.Write)
		})
}

// mayBeStale reports whether a statement that ended with err has a result that the commit would not verify.
func (t *transaction) mayBeStale(err error) bool {
	return t.isProvisional && (err != nil || t.buffer.Transaction.HasRead() || !t.buffer.Transaction.HasWrites())
}

// rerunFresh repeats the transaction so far, and then the current statement, in a fresh snapshot.
func (x *execution) rerunFresh() (CommandTag, error) {
	if _, err := x.session.rerun(x.ctx, &txn.ConflictError{}); err != nil {
		return CommandTag{}, err
	}
	return x.runRepeatable()
}
