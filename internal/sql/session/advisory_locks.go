package session

import (
	"context"

	"tessel/internal/sql/advisory"
	"tessel/internal/sql/session/system"
	"tessel/internal/sql/tablelock"
	"tessel/internal/sqlerror"
)

// ErrAdvisoryLocksLost is the cause of the end of a session whose advisory locks have expired.
var ErrAdvisoryLocksLost = advisory.ErrLost

// advisoryResult lets a rerun repeat a call without its effect, which no rollback has undone.
type advisoryResult struct {
	call   system.AdvisoryCall
	isDone bool
}

// CallAdvisory implements system.State.
func (x *execution) CallAdvisory(call system.AdvisoryCall) (isDone bool, err error) {
	s, t := x.session, &x.session.transaction
	// A lock of the transaction level is also a row lock, which the statement's own must not release.
	if x.isSuspendable || x.plan == nil || !x.prepared.IsQuery() || len(x.plan.ListLocks()) > 0 {
		return false, sqlerror.Unsupported("an advisory lock in a cursor, with a locking clause or outside a SELECT").WithHint("Take it in a SELECT of its own.")
	}
	s.advisoryMutex.Lock()
	defer s.advisoryMutex.Unlock()
	call.Position = t.advisoryCallCount
	if earlier, isRepeated := t.initial.advisoryResults[call.Position]; !isRepeated {
		isDone, err = x.applyAdvisoryCall(call)
	} else if isDone = earlier.isDone; earlier.call != call {
		err = errResultChanged
	}
	if err != nil {
		return false, err
	}
	if t.advisoryCallCount++; len(x.plan.relations) > 0 {
		t.log.ForbidRerun() // Other rows would cause other calls.
	} else if call.IsUnlock && isDone && t.log.HasUnsentResult() {
		t.log.ForbidRerun() // The earlier statements would run without the lock, and their failure would report this call as skipped.
	} else if !t.log.IsRerunForbidden() {
		if t.initial.advisoryResults == nil {
			t.initial.advisoryResults = map[int]advisoryResult{}
		}
		t.initial.advisoryResults[call.Position] = advisoryResult{call, isDone}
	}
	if call.IsUnlock && !isDone {
		x.sendNotice(Warning, sqlerror.New(sqlerror.Warning, "the session holds no such advisory lock at the session level"))
	}
	return isDone, nil
}

func (x *execution) applyAdvisoryCall(call system.AdvisoryCall) (isDone bool, err error) {
	s := x.session
	if call.Mode == 0 {
		s.advisoryLocks.ReleaseSessionLocks()
		return true, nil
	}
	if s.advisoryLocks == nil {
		s.advisoryLocks = s.engine.advisoryLocks.NewHolder(s.key.ProcessID, s.terminate)
		s.engine.usesAdvisoryLocks.Store(true)
	}
	if call.IsUnlock {
		return s.advisoryLocks.Release(call.Lock), nil
	}
	// The next statement must see the commits of the previous holder.
	s.DiscardSpareSnapshot()
	s.transaction.keepsSnapshot = false
	return s.advisoryLocks.Acquire(x.ctx, s.transaction.buffer.Transaction, call.Request)
}

// canReleaseSessionLocks reports whether the rerun of a deadlock's victim can begin without advisory locks. The client may rely on
// one of the session level, or on one from before a savepoint, even if the rerun fails.
func (s *Session) canReleaseSessionLocks() bool {
	return !s.advisoryLocks.HasLocksBefore(s.transaction.findLastAdvisoryRelease()+1) && !s.transaction.hasSavepoints()
}

// findLastAdvisoryRelease returns the position of the last recorded call that releases locks, or -1. A rerun cannot repeat it, nor the calls before it.
func (t *transaction) findLastAdvisoryRelease() (lastPosition int) {
	if lastPosition = -1; t.initial != nil {
		for position, result := range t.initial.advisoryResults {
			if result.call.IsUnlock || result.call.Mode == 0 {
				lastPosition = max(lastPosition, position)
			}
		}
	}
	return lastPosition
}

// releaseSessionLocks precedes such a rerun, which would otherwise close the same cycle again.
func (s *Session) releaseSessionLocks() {
	s.undoAdvisoryCalls(max(s.transaction.advisoryCallCount, s.transaction.findLastAdvisoryRelease()+1))
	s.tableLocks.ReleaseLocks(tablelock.Mark{})
}

// undoAdvisoryCalls releases the grants of the calls of an earlier attempt from firstPosition on, and forgets their results.
func (s *Session) undoAdvisoryCalls(firstPosition int) {
	t := &s.transaction
	for position := firstPosition; ; position++ {
		skipped, isRecorded := t.initial.advisoryResults[position]
		if !isRecorded {
			break
		}
		delete(t.initial.advisoryResults, position)
		if call := skipped.call; skipped.isDone && !call.IsUnlock && !call.IsTransactionLevel {
			s.advisoryLocks.Release(call.Lock)
		}
	}
	s.advisoryLocks.ReleaseTransactionLocks(firstPosition)
}

// finishAdvisoryStatement releases the new locks of a canceled statement. Its client cannot tell which of them were granted.
func (s *Session) finishAdvisoryStatement(ctx context.Context, err *error) {
	s.advisoryLocks.FinishStatement(*err != nil && ctx.Err() != nil)
}

// removeExpiredAdvisoryLocks deletes the rows that no later request for their locks has deleted.
func (e *Engine) removeExpiredAdvisoryLocks(ctx context.Context) {
	if !e.usesAdvisoryLocks.Load() {
		return
	}
	if err := advisory.RemoveExpired(ctx, e.config.Transactions); err != nil && ctx.Err() == nil {
		e.config.Logger.Warn("removing expired advisory locks failed and will be repeated", "error", err)
	}
}
