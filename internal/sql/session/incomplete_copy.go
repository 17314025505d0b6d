package session

import (
	"cmp"
	"time"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/timeutil"
)

const (
	// incompleteCopyTimeout lets a query outlast the copy of a small table, such as a new partition, without an error.
	incompleteCopyTimeout = 5 * time.Second
	incompleteCopyPoll    = 50 * time.Millisecond
)

// checkCopiesComplete fails if planned reads a table that a subscription is copying in snapshot.
func (x *execution) checkCopiesComplete(planned *cachedPlan, snapshot *catalog.Snapshot) error {
	readsNoRow := planned.Write != nil && planned.Write.Kind == planner.Insert && planned.Write.OnConflict == nil && !planned.hasQuery()
	if x.session.isReplica || x.isRewrite || readsNoRow {
		return nil
	}
	return snapshot.CheckCopiesComplete(planned.tableIDs)
}

// waitForCopies is checkCopiesComplete, but first waits if the statement can move to a newer snapshot. isOutdated is as for admitStatement.
func (x *execution) waitForCopies(planned *cachedPlan) (isOutdated bool, err error) {
	refusal := x.checkCopiesComplete(planned, x.snapshot)
	if refusal == nil || x.isNested || x.settings.ReadTimestamp != 0 || x.pinned != nil || !x.hasOpenedTransaction && !hasStatementSnapshots(x.settings) {
		return false, refusal
	}
	deadline := time.Now().Add(min(incompleteCopyTimeout, cmp.Or(x.settings.LockTimeout, incompleteCopyTimeout)))
	for time.Now().Before(deadline) {
		if !timeutil.Sleep(x.ctx, incompleteCopyPoll) {
			return false, x.ctx.Err()
		}
		current, err := x.Cluster().Catalog.FetchCurrentSnapshot(x.ctx)
		if err != nil {
			return false, err
		} else if current.CheckCopiesComplete(planned.tableIDs) != nil {
			continue
		} else if isOutdated, err = x.renewSnapshot(); isOutdated || err != nil {
			return isOutdated, err
		}
		break
	}
	return false, refusal
}
