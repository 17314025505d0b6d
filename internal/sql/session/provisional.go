package session

import (
	"slices"

	"tessel/internal/sql/session/dml"
)

// A transaction that only inserts and increments needs a unique start timestamp, but not a fresh one:
// the stores check its rows against their newest versions. It depends on its snapshot only through the
// catalog. If its client sees nothing before the commit, it therefore starts at a spare timestamp and
// saves a round trip to the oracle. The commit fails, and the transaction reruns, if the catalog has changed.

// isWriteOnlyPipeline reports whether the transaction commits within the pipeline and, by the last plans
// of its statements, reads nothing and returns no rows.
func (x *execution) isWriteOnlyPipeline() bool {
	requests, mayDefer := x.listDeferringRequests()
	return mayDefer && !promisesSnapshot(x.settings.Isolation) &&
		!slices.ContainsFunc(requests, func(request Request) bool {
			planned := request.Portal.prepared.statement.lastPlan.Load()
			return planned == nil || !dml.IsWriteOnly(planned.Write) || len(planned.Write.Table.ForeignKeys) > 0
		})
}

// mayBeStale reports whether a statement that ended with err has a result that the commit would not verify.
func (t *transaction) mayBeStale(err error) bool {
	return t.isProvisional && (err != nil || t.buffer.Transaction.HasRead() || !t.buffer.Transaction.HasWrites() ||
		t.clock.estimate != nil && t.snapshot.HasUncommittedChanges())
}
