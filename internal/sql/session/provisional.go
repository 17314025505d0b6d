package session

import (
	"slices"

	"tessel/internal/protocol"
	"tessel/internal/sql/session/dml"
	"tessel/internal/txn"
)

// A transaction that only inserts and increments needs a unique start timestamp, but not a fresh one:
// the stores check its rows against their newest versions. It depends on its snapshot only through the
// catalog. If its client sees nothing before the commit, it therefore starts at a spare timestamp and
// saves a round trip to the oracle. Its catalog is as good as that of a fresh timestamp once the gateway has received
// one with the same watermark, for any caller. Until then, a change of the catalog fails the commit, and the transaction reruns.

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

// beginProvisional returns nil without a spare timestamp that has the newest catalog.
func (x *execution) beginProvisional() *txn.Transaction {
	freshness, isCurrent := x.Cluster().Catalog.TrackFreshness()
	if !isCurrent {
		return nil
	}
	opened := x.Cluster().Transactions.BeginProvisional(freshness.FirstReadTS)
	x.session.transaction.isProvisional, x.session.transaction.freshness = opened != nil, freshness
	return opened
}

// getEquivalentReadTS returns a fresh timestamp from which the provisional transaction would have committed in the same way at commitTS.
func (s *Session) getEquivalentReadTS(commitTS protocol.Timestamp) protocol.Timestamp {
	freshness := s.transaction.freshness
	if confirmingTS := freshness.FindConfirmingTS(); confirmingTS != 0 && s.engine.config.Catalog.HasWatermarkRisen(freshness) {
		return min(max(confirmingTS, s.lastReadTS), commitTS-1)
	}
	return commitTS - 1
}
