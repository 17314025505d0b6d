package session

import (
	"context"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/metaclient"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
)

// A write by primary key at READ COMMITTED works on the newest versions, which its row locks return. It needs its own
// timestamp only to read a row behind a barrier, and to learn of a change of the catalog. So it starts in the transaction's
// previous snapshot, or at a spare timestamp, and waits for the oracle only when one of these is due:
//
//   - Before a read, through txn.Transaction.RefreshSnapshot.
//   - At its end, if it has failed or is the first write of its table. That request overlaps the locks' round trip.
//     A table that was written before needs no check, because the commit fails if its definition has changed.
//
// If the catalog has changed, the statement is undone and runs again in the usual way.

// isSelfContained reports whether planned is a write that returns no rows, has no query, and calls no function of the session.
func isSelfContained(planned *planner.Statement) bool {
	write := planned.Write
	if write == nil || planned.Query != nil || planned.Columns != nil {
		return false
	}
	expressions := slices.Concat(write.Rows...)
	if point := write.Point; point != nil {
		expressions = slices.Concat(point.Key, point.Values, []*expr.Expr{point.Filter})
	}
	if clause := write.OnConflict; clause != nil {
		expressions = slices.Concat(expressions, clause.Values, []*expr.Expr{clause.Filter})
	}
	for _, check := range write.Checks {
		expressions = append(expressions, check.Condition)
	}
	return !slices.ContainsFunc(expressions, func(expression *expr.Expr) bool { return !expression.IsSerializable() })
}

// mayDeferSnapshot reports whether the statement is, by its last plan, a self-contained write that its client waits for.
func (x *execution) mayDeferSnapshot() bool {
	s, t, planned := x.session, &x.session.transaction, x.prepared.statement.lastPlan.Load()
	return planned != nil && planned.isSelfContained && len(x.pipeline) == 1 && t.state == stateExplicit &&
		!x.hasSnapshot && x.pinned == nil && hasStatementSnapshots(x.settings) && x.settings.MaxStaleness == 0 &&
		s.spare == nil && s.failedAttempt == nil && !t.isSnapshotFresh && !t.isProvisional && !s.engine.config.Catalog.HasTableLocks() &&
		(t.snapshot == nil || t.snapshot == planned.snapshot && !t.snapshot.HasUncommittedChanges() && !t.buffer.Transaction.IsReadOnly())
}

// beginAtSpareTimestamp reports whether it has opened the transaction, whose snapshot may then be stale.
func (x *execution) beginAtSpareTimestamp() bool {
	opened := x.Cluster().Transactions.BeginProvisional()
	isOpen := opened != nil && x.session.adoptTransaction(x.ctx, opened) == nil
	x.session.transaction.isSnapshotFresh = false
	return isOpen
}

// deferredSnapshot is the snapshot of a statement that has started without it.
type deferredSnapshot struct {
	*execution
	// timestamp is nil until it is requested.
	timestamp *metaclient.PendingTimestamp
	// isFirstWrite is set if the statement must wait for a lock of its table.
	isFirstWrite bool
	// isOutdated is set if the statement has used a catalog that is no longer the current one.
	isOutdated bool
}

func (d *deferredSnapshot) requestTimestamp() {
	if d.timestamp == nil {
		d.timestamp = new(d.Cluster().Meta.RequestTimestamps(1))
	}
}

// refresh moves the transaction to the statement's timestamp, or fails with catalog.ErrTableChanged and sets isOutdated.
func (d *deferredSnapshot) refresh(ctx context.Context) error {
	s, t := d.session, &d.session.transaction
	d.requestTimestamp()
	readTS, err := d.timestamp.Wait(ctx)
	if err != nil {
		return err
	}
	current, err := s.engine.config.Catalog.GetSnapshot(ctx, readTS)
	if err == nil && d.isFirstWrite {
		err = s.engine.config.Catalog.ObserveLocks(ctx)
	}
	if err != nil {
		return err
	}
	if d.isOutdated = !current.HasSameVersion(t.snapshot) || s.engine.config.Catalog.HasTableLocks(); d.isOutdated {
		return catalog.ErrTableChanged
	}
	s.lastReadTS, t.buffer.Transaction.RefreshSnapshot = readTS, nil
	t.buffer.Transaction.AdvanceSnapshot(readTS)
	return nil
}

// runWithDeferredSnapshot runs a statement for which mayDeferSnapshot holds. Unless isDone is set, it has had no effect.
func (x *execution) runWithDeferredSnapshot() (tag CommandTag, isDone bool, err error) {
	t := &x.session.transaction
	if t.snapshot == nil && !x.beginAtSpareTimestamp() {
		return tag, false, nil
	}
	transaction, deferred := t.buffer.Transaction, &deferredSnapshot{execution: x, isFirstWrite: !t.buffer.Transaction.HasWrites()}
	savepoint, writtenTableCount := transaction.Savepoint(), len(t.writtenTables)
	x.hasSnapshot, transaction.RefreshSnapshot = true, deferred.refresh
	defer func() { x.hasSnapshot, transaction.RefreshSnapshot = isDone, nil }()
	planned, err := x.getPlan()
	if err != nil || !planned.isSelfContained {
		return tag, false, nil
	}
	if !slices.Contains(t.writtenTables, planned.target) {
		deferred.requestTimestamp()
	}
	tag, err = x.runPlan(planned, nil)
	if transaction.RefreshSnapshot != nil && !deferred.isOutdated && (err != nil || deferred.timestamp != nil) {
		if refreshErr := deferred.refresh(x.ctx); err == nil {
			err = refreshErr
		}
	}
	if deferred.isOutdated {
		t.buffer.RollbackTo(savepoint)
		t.writtenTables = t.writtenTables[:writtenTableCount]
	}
	return tag, !deferred.isOutdated, err
}
