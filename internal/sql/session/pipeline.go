package session

import (
	"slices"

	"tessel/internal/keys"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/session/sqltxn"
)

// preparePipeline runs at the first write of each pipeline. If that may leave its checks to the commit,
// it locks in one batch the rows that its point writes read.
func (x *execution) preparePipeline() error {
	s, t := x.session, &x.session.transaction
	if x.pipeline == nil || t.isPipelinePrepared {
		return nil
	}
	requests, mayDefer := x.listDeferringRequests()
	t.isPipelinePrepared, t.buffer.DefersChecks, t.buffer.DefersConditions = true, mayDefer, mayDefer
	var lockedKeys []keys.Key
	// The locks keep the order of the statements, so the batch ends before a key that is not known yet.
	for i, isComplete := 0, (mayDefer || s.isReplica) && len(requests) > 1; i < len(requests) && isComplete; i++ {
		portal := requests[i].Portal
		planned, err := s.getPreparedPlan(x.ctx, portal.prepared, t.snapshot)
		if err != nil || planned.hasQuery() || x.requirePrivileges(planned.requirements...) != nil {
			break // A statement that fails reports that when it runs.
		}
		if t.buffer.Transaction.IsRepeatableRead || !dml.IsWriteOnly(planned.Write) {
			writer := s.newExecution(x.ctx, call{prepared: portal.prepared, parameters: portal.parameters, settings: x.settings}, nil).newWriter(planned.Write, planned.target)
			lockedKeys, isComplete = writer.AppendLockedKeys(lockedKeys)
		}
	}
	return t.buffer.LockAhead(x.ctx, lockedKeys)
}

// listDeferringRequests returns the requests of listUntilCommit, and whether they may leave their checks to the commit. That requires
// that a rerun can replace all results of the transaction: they send only command tags, and have no effect outside the transaction.
func (x *execution) listDeferringRequests() (requests []Request, mayDefer bool) {
	t := &x.session.transaction
	requests, isCommitted := x.listUntilCommit()
	return requests, isCommitted && t.log.CanRerunUnnoticed() && len(t.log.ListEntries())+len(requests) <= sqltxn.MaxLogLength &&
		!slices.ContainsFunc(requests, func(request Request) bool { return !request.Portal.prepared.statement.isWriteWithoutRows() })
}
