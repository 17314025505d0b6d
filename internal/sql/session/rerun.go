package session

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/clustererror"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/syncutil"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

// maxAttemptCount bounds the runs of one transaction. Reruns queue on the contended key, so few are needed.
const maxAttemptCount = 100

// maxRefusedHolderTime bounds the reruns after isHolderRefused, from the table lock on. The staging of a failed gateway ends
// in that time and the drain. A live one waits for the table lock, as all writers of the table do meanwhile.
const maxRefusedHolderTime = 2 * time.Second

var errResultChanged = clustererror.NewSerializationFailure("A concurrent transaction has changed the result of an earlier statement.")

var errConflictsRepeat = clustererror.NewSerializationFailure("Concurrent transactions keep changing rows of a statement whose row locks do not fit in memory.")

// initialState is where a rerun starts: the state when the transaction took its first snapshot. The statements before
// that cannot depend on data. Both parts are copied whole, so a rerun restores every field that is added to them.
type initialState struct {
	connection  connectionState
	transaction transaction
	// setvalResults has the latest result of each call of setval, by its index in the attempt. It outlasts reruns.
	setvalResults map[int]*catalog.SetvalCall
	// advisoryResults is the same for the functions of advisory locks.
	advisoryResults map[int]advisoryResult
	// isRestored is set from a rerun until finishReruns.
	isRestored bool
}

// clone returns a copy that shares nothing mutable with i.
func (i initialState) clone() initialState {
	i.connection.lastSequenceValues = maps.Clone(i.connection.lastSequenceValues)
	i.transaction.block = i.transaction.block.Clone()
	return i
}

func (s *Session) saveInitialState() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.transaction.initial = nil
	initial := initialStates.Get()
	*initial = initialState{connection: s.connectionState, transaction: s.transaction}.clone()
	s.transaction.initial = initial
}

// initialStates holds zero values.
var initialStates syncutil.Recycler[initialState]

// recycle follows the end of the transaction of i, which may be nil.
func (i *initialState) recycle() {
	if i != nil {
		*i = initialState{}
		initialStates.Put(i)
	}
}

func (s *Session) restoreInitialState() {
	t := &s.transaction
	t.releaseSnapshot()
	s.DiscardSpareSnapshot()
	t.initial.isRestored = true
	restored := t.initial.clone()
	// The portals stay, and the log is rebuilt in new memory.
	restored.transaction.initial, restored.transaction.portalCount, restored.transaction.log = t.initial, t.portalCount, sqltxn.Log[loggedStatement]{}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.connectionState, *t = restored.connection, restored.transaction
}

// isAtStartOfRerun reports whether the running statement is the first one of a rerun, whose snapshot beginAttempt has taken.
func (t *transaction) isAtStartOfRerun() bool {
	return t.initial != nil && t.initial.isRestored && len(t.log.ListEntries()) == 0
}

// isConflict reports whether err is due to a concurrent transaction.
func isConflict(err error) bool {
	return clustererror.HasType[*txn.ConflictError](err) || errors.Is(err, catalog.ErrTableChanged) || errors.Is(err, errEstimateRefuted)
}

// mayHideEarlierFailure reports whether err may have occurred in place of a failure, or of another row count, that a deferred
// check would have given to an earlier statement. A lack of resources, a cancellation or an outage would only repeat.
func mayHideEarlierFailure(ctx context.Context, err error) bool {
	return err != nil && ctx.Err() == nil && !hasErrorClass(err, "40", "53", "54", "55P03", "57", "58")
}

// hasErrorClass reports whether the SQLSTATE of err starts with one of classes.
func hasErrorClass(err error, classes ...string) bool {
	code := string(clustererror.Convert(err).Code)
	return slices.ContainsFunc(classes, func(class string) bool { return strings.HasPrefix(code, class) })
}

// classifyFailure takes the error of a statement or of the commit.
func (t *transaction) classifyFailure(ctx context.Context, err error) sqltxn.Cause {
	switch {
	case errors.Is(err, catalog.ErrTableChanged):
		return sqltxn.TableChange
	case errors.Is(err, errEstimateRefuted), t.buffer.HasUncheckedWrites && mayHideEarlierFailure(ctx, err):
		return sqltxn.SkippedCheck
	case clustererror.HasType[*txn.ConflictError](err):
		return sqltxn.WriteConflict
	case clustererror.HasType[*txn.DeadlockError](err):
		return sqltxn.Deadlock
	default:
		return sqltxn.OtherFailure
	}
}

// needsRerun is sqltxn.Log.NeedsRerun for err.
func (s *Session) needsRerun(ctx context.Context, err error, isWhole bool) bool {
	t := &s.transaction
	if deadlock, isDeadlock := errors.AsType[*txn.DeadlockError](err); isDeadlock && deadlock.HasSessionLock && !s.canReleaseSessionLocks() {
		return false
	}
	if s.isHolderRefused(err) && t.buffer.Transaction.ReadTS().Sub(s.tableLocks.GetLockTS()) >= maxRefusedHolderTime {
		return false
	}
	return t.log.NeedsRerun(t.classifyFailure(ctx, err), isWhole, promisesSnapshot(s.settings.Isolation))
}

// isHolderRefused reports whether another transaction's staged change has refused a holder of table locks, which passes all row locks.
func (s *Session) isHolderRefused(err error) bool {
	conflict, isConflict := errors.AsType[*txn.ConflictError](err)
	return isConflict && conflict.IsRowLocked() && s.tableLocks.IsHolder() && s.transaction.buffer.Transaction != nil
}

// mayBeWhole reports whether the client may have sent the rest of the transaction together with the statement.
func (x *execution) mayBeWhole() bool {
	return !x.isFinal || x.session.transaction.getState() == sqltxn.Implicit || slices.ContainsFunc(x.pipeline, func(request Request) bool {
		return request.Portal.prepared.statement.getTransactionKind() == pg.TransactionStmtKind_TRANS_STMT_COMMIT
	})
}

// runLogged runs the statement, and logs it for a rerun. While it fails in a way that a rerun can correct, it runs again after one.
func (x *execution) runLogged() (CommandTag, error) {
	s, t, inputs := x.session, &x.session.transaction, x.call
	if !x.prepared.statement.isLogged() {
		return x.runStatement()
	}
	first := x
	defer s.finishReruns()
	for attempt := 1; ; attempt++ {
		tag, err := x.runStatement()
		x.mayDefer = first.mayDefer || t.buffer.DefersChecks || t.buffer.DefersConditions
		needsRerun := t.mayBeStale(err) || err != nil && s.needsRerun(x.ctx, err, first.mayBeWhole())
		if !needsRerun || attempt == maxAttemptCount || t.snapshot == nil || x.writer.IsSent() || !t.log.CanRerunAfter(t.classifyFailure(x.ctx, err)) {
			if err == nil {
				t.logStatement(inputs, x, tag)
			}
			s.recordFailedAttempt(err)
			return tag, err
		}
		if err := s.rerunBeforeStatement(x.ctx, err, first.mayBeWhole()); err != nil {
			return CommandTag{}, err
		}
		x.writer.Reset()
		if inputs, err = s.refreshCall(inputs); err != nil {
			return CommandTag{}, err
		}
		x = s.newExecution(x.ctx, inputs, x.writer)
	}
}

// finishReruns follows the last attempt of a statement or commit. It leaves no call of an earlier attempt for a later statement to repeat.
func (s *Session) finishReruns() {
	t := &s.transaction
	if t.keepsSnapshot = false; t.initial == nil || !t.initial.isRestored {
		return
	}
	t.initial.isRestored = false
	s.undoAdvisoryCalls(t.advisoryCallCount)
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(t.initial.setvalResults, func(index int, _ *catalog.SetvalCall) bool { return index >= t.setvalCount })
}

// rerunBeforeStatement is rerun for a transaction that goes on. If a result that the client has comes out differently,
// the transaction returns to its previous attempt, which ROLLBACK TO may still recover.
func (s *Session) rerunBeforeStatement(ctx context.Context, cause error, isWhole bool) error {
	t := &s.transaction
	plan := s.planRerun(cause)
	if !t.hasSavepoints() || !plan.mayResumeAttempt {
		t.block.DropSavepoints()
		t.releaseSnapshot()
	}
	previous := initialState{connection: s.connectionState, transaction: *t}
	t.buffer = dml.Buffer{}
	hasStatementFailed, err := s.rerun(ctx, plan, isWhole)
	if err == nil || hasStatementFailed {
		previous.transaction.buffer.Close()
		return err
	}
	if mayHideEarlierFailure(ctx, err) {
		err = errResultChanged
	}
	t.releaseSnapshot()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.connectionState, *t = previous.connection, previous.transaction
	return err
}

// commitWithReruns commits the writes. hasStatementFailed is that of the last rerun.
func (s *Session) commitWithReruns(ctx context.Context) (hasStatementFailed bool, err error) {
	t := &s.transaction
	defer s.finishReruns()
	err = s.attributeToLostLock(ctx, s.commitWrites(ctx))
	for attempt := 1; err != nil && attempt < maxAttemptCount && t.log.CanRerunAfter(t.classifyFailure(ctx, err)) && s.needsRerun(ctx, err, true); attempt++ {
		if hasStatementFailed, err = s.rerun(ctx, s.planRerun(err), true); err != nil {
			return hasStatementFailed, err
		}
		err = s.attributeToLostLock(ctx, s.commitWrites(ctx))
	}
	err = s.attributeToConflicts(s.describeDuplicateKey(ctx, err))
	s.recordFailedAttempt(err)
	return false, err
}

// rerun repeats the logged statements. isWhole is that of needsRerun. With hasStatementFailed, the response of
// a logged statement has become the last, and the results of the attempt before the rerun are no longer all in the output.
func (s *Session) rerun(ctx context.Context, plan rerunPlan, isWhole bool) (hasStatementFailed bool, err error) {
	t := &s.transaction
	log := t.log
	// outdated is nil, or the first response that is older than a replaced one. advisoryCallCount is that of the responses up to there.
	var outdated ResultWriter
	advisoryCallCount := t.advisoryCallCount
	for attempt := 1; ; attempt++ {
		var failed ResultWriter
		if err = s.beginAttempt(ctx, plan); err == nil {
			if failed, err = s.repeatStatements(ctx, log.ListEntries()); err == nil {
				return false, nil
			}
			// The client gets, or already has, the results of this attempt. The next one may repeat them only if it can compare them.
			log.ReplaceFirstEntries(&t.log)
			if t.log = log; failed != nil {
				outdated, advisoryCallCount = failed, t.advisoryCallCount
			}
			if attempt < maxAttemptCount && (failed == nil || !failed.IsSent()) && log.CanCompareSentResults() && s.needsRerun(ctx, err, isWhole && log.CanRerunUnnoticed()) {
				plan = s.planRerun(err)
				continue
			}
		}
		// A failed beginAttempt has emptied the log, whose unverified results the caller must withdraw.
		if t.log, t.advisoryCallCount = log, advisoryCallCount; outdated == nil {
			return false, err
		}
		if failed == nil {
			// The client has the results of an attempt that no longer exists.
			t.block.DropSavepoints()
		}
		outdated.Reset()
		outdated.DiscardFollowing()
		return true, err
	}
}

// repeatStatements runs entries until one fails. failed is the response of that one, unless it was sent before the statement ran again.
func (s *Session) repeatStatements(ctx context.Context, entries []sqltxn.Entry[loggedStatement]) (failed ResultWriter, err error) {
	buffer := &s.transaction.buffer
	deferral := buffer.Deferral
	// A statement that was checked at first may precede a savepoint, and no commit has checked what it would now leave unchecked.
	buffer.DefersChecks, buffer.DefersConditions = false, false
	hasDeferralBegun := false
	for _, entry := range entries {
		logged := entry.Statement
		if logged.mayDefer && !hasDeferralBegun {
			buffer.Deferral, hasDeferralBegun = deferral, true
		}
		wasSent := logged.writer.IsSent()
		if !s.keepEarlyQuery(logged) {
			err = s.rerunStatement(ctx, logged)
		}
		if err != nil && wasSent {
			return nil, err
		} else if err != nil {
			return logged.writer, err
		}
	}
	if !hasDeferralBegun {
		buffer.Deferral = deferral
	}
	return nil, nil
}

// beginAttempt returns to the state of the transaction's first snapshot, and takes a new one.
func (s *Session) beginAttempt(ctx context.Context, plan rerunPlan) error {
	s.engine.rerunCount.Inc()
	t := &s.transaction
	s.restoreInitialState()
	if plan.releasesSessionLocks {
		s.releaseSessionLocks()
	}
	if plan.followsTableChange {
		s.tableLocks.CountFailure()
	}
	var err error
	if plan.delay > 0 && !timeutil.Sleep(ctx, plan.delay) {
		err = ctx.Err()
	} else if plan.build != nil {
		err = s.waitForBuild(ctx, plan.build.IndexID, plan.locks != txn.DetachedLocks{}, plan.build)
	}
	if err == nil {
		err = s.waitForUsedTables(ctx)
	}
	if err != nil {
		plan.locks.Release()
		return err
	}
	opened, err := s.engine.config.Transactions.BeginRerunWithLocks(ctx, plan.conflict, plan.locks)
	if err == nil {
		err = s.adoptTransaction(ctx, opened)
	}
	t.buffer.Deferral, t.pipelineState = plan.deferral, pipelineState{isPipelinePrepared: true, keepsSnapshot: true}
	return err
}

// rerunStatement replaces the result of logged, or if that was sent, checks that it is the same.
func (s *Session) rerunStatement(ctx context.Context, logged loggedStatement) error {
	inputs, err := s.refreshCall(logged.call)
	if err != nil {
		return err
	}
	isSent := logged.writer.IsSent()
	x := s.newExecution(ctx, inputs, logged.writer)
	x.mayDefer = logged.mayDefer
	if isSent {
		x.isMuted, x.sink, x.repeatedValues = true, discardRows, slices.Clone(logged.drawnValues)
	} else {
		logged.writer.Reset()
	}
	tag, err := x.runStatement()
	switch {
	case isSent && logged.hasRows && mayHideEarlierFailure(ctx, err):
		return errResultChanged
	case err != nil:
		return err
	case !isSent:
		logged.writer.Complete(tag)
	case tag != logged.tag || !x.matches(logged.outcome, x.prepared.statement, s.transaction.snapshot):
		return errResultChanged
	}
	s.transaction.logStatement(inputs, x, tag)
	return nil
}

// refreshCall returns inputs with the settings that the rerun has computed.
func (s *Session) refreshCall(inputs call) (call, error) {
	hasParsedValues := len(inputs.parameters) > 0 || inputs.prepared.literals != nil || inputs.executed != nil
	if hasParsedValues && (s.settings.TimeZone.String() != inputs.settings.TimeZone.String() || s.settings.DateOrder != inputs.settings.DateOrder) {
		return call{}, errResultChanged // The parameters and literals may have been read in the other zone or date order.
	}
	inputs.settings = s.settings
	return inputs, nil
}
