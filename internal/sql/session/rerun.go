package session

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"tessel/internal/clustererror"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
)

// maxAttemptCount bounds the runs of one transaction. Reruns queue on the contended key, so few are needed.
const maxAttemptCount = 100

var errResultChanged = clustererror.NewSerializationFailure("A concurrent transaction has changed the result of an earlier statement.")

// initialState is where a rerun starts: the state when the transaction took its first snapshot. The statements before
// that cannot depend on data. Both parts are copied whole, so a rerun restores every field that is added to them.
type initialState struct {
	connection  connectionState
	transaction transaction
	// setvalResults has the latest result of each call of setval, by its index in the attempt. It outlasts reruns.
	setvalResults map[int]*catalog.SetvalCall
}

// clone returns a copy that shares nothing mutable with i.
func (i initialState) clone() initialState {
	i.connection.lastSequenceValues = maps.Clone(i.connection.lastSequenceValues)
	i.transaction.savepoints = slices.Clone(i.transaction.savepoints)
	return i
}

func (s *Session) saveInitialState() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.transaction.initial = nil
	s.transaction.initial = new(initialState{connection: s.connectionState, transaction: s.transaction}.clone())
}

func (s *Session) restoreInitialState() {
	t := &s.transaction
	t.releaseSnapshot()
	s.DiscardSpareSnapshot()
	restored := t.initial.clone()
	// The portals stay, and the log is rebuilt in new memory.
	restored.transaction.initial, restored.transaction.portalCount, restored.transaction.log = t.initial, t.portalCount, nil
	s.mu.Lock()
	defer s.mu.Unlock()
	s.connectionState, *t = restored.connection, restored.transaction
}

// isConflict reports whether err is due to a concurrent transaction.
func isConflict(err error) bool {
	return clustererror.HasType[*txn.ConflictError](err) || errors.Is(err, catalog.ErrTableChanged) || errors.Is(err, errEstimateRefuted)
}

// mayHideEarlierFailure reports whether err may have occurred in place of a failure, or of another row count, that a deferred
// check would have given to an earlier statement. A lack of resources, a cancellation or an outage would only repeat.
func mayHideEarlierFailure(ctx context.Context, err error) bool {
	return err != nil && ctx.Err() == nil && !hasErrorClass(err, "40", "53", "54", "57", "58")
}

// hasErrorClass reports whether the SQLSTATE of err starts with one of classes.
func hasErrorClass(err error, classes ...string) bool {
	code := string(clustererror.Convert(err).Code)
	return slices.ContainsFunc(classes, func(class string) bool { return strings.HasPrefix(code, class) })
}

// runLogged runs the statement, and logs it for a rerun. If it fails in a way that a rerun can correct, it runs again after one.
func (x *execution) runLogged() (CommandTag, error) {
	s, t, inputs := x.session, &x.session.transaction, x.call
	if !x.prepared.statement.isLogged() {
		return x.runStatement()
	}
	tag, err := x.runStatement()
	if t.snapshot != nil && sqlerror.GetCode(err) == sqlerror.UniqueViolation {
		// The statement may have met the rows of a commit that FOR UPDATE or an earlier write was to exclude.
		err = cmp.Or(t.buffer.Transaction.CheckWrites(x.ctx), err)
	}
	needsRerun := t.mayBeStale(err) || isConflict(err) || (t.buffer.HasUncheckedWrites && mayHideEarlierFailure(x.ctx, err))
	if needsRerun && t.snapshot != nil && !x.writer.IsSent() && t.canRerun() {
		if err := s.rerunBeforeStatement(x.ctx, err); err != nil {
			return CommandTag{}, err
		}
		x.writer.Reset()
		if inputs, err = s.refreshCall(inputs); err != nil {
			return CommandTag{}, err
		}
		x = s.newExecution(x.ctx, inputs, x.writer)
		tag, err = x.runStatement()
	}
	if err == nil {
		t.logStatement(inputs, x, tag)
	}
	s.recordFailedAttempt(err)
	return tag, err
}

// rerunBeforeStatement is rerun for a transaction that goes on. If a result that the client has comes out differently,
// the transaction returns to its previous attempt, which ROLLBACK TO may still recover.
func (s *Session) rerunBeforeStatement(ctx context.Context, cause error) error {
	t := &s.transaction
	if len(t.savepoints) == 0 {
		t.releaseSnapshot()
	}
	previous := initialState{connection: s.connectionState, transaction: *t}
	t.buffer = dml.Buffer{}
	hasStatementFailed, err := s.rerun(ctx, cause)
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
	err = s.commitWrites(ctx)
	for attempt := 1; err != nil && attempt < maxAttemptCount && t.canRerun(); attempt++ {
		if !isConflict(err) && !clustererror.HasType[*txn.DuplicateKeyError](err) && (!t.buffer.HasUncheckedWrites || !mayHideEarlierFailure(ctx, err)) {
			break
		}
		if hasStatementFailed, err = s.rerun(ctx, err); err != nil {
			return hasStatementFailed, err
		}
		err = s.commitWrites(ctx)
	}
	err = s.describeDuplicateKey(ctx, err)
	s.recordFailedAttempt(err)
	return false, err
}

// rerun repeats the logged statements after the error cause, in one new snapshot, and defers no check to the commit.
// If one whose result is unsent fails, its response becomes the last.
func (s *Session) rerun(ctx context.Context, cause error) (hasStatementFailed bool, err error) {
	s.engine.rerunCount.Inc()
	t := &s.transaction
	log := t.log
	s.restoreInitialState()
	if errors.Is(cause, catalog.ErrTableChanged) {
		s.tableLocks.CountFailure()
	}
	if err := s.waitForUsedTables(ctx); err != nil {
		return false, err
	}
	conflict, _ := errors.AsType[*txn.ConflictError](cause)
	opened, err := s.engine.config.Transactions.BeginRerun(ctx, cmp.Or(conflict, &txn.ConflictError{}))
	if err != nil {
		return false, err
	}
	if err := s.adoptTransaction(ctx, opened); err != nil {
		return false, err
	}
	t.pipelineState = pipelineState{isPipelinePrefetched: true, keepsSnapshot: true}
	calls := make([]call, len(log))
	for i, logged := range log {
		calls[i] = logged.call
	}
	if err := s.prefetchKeys(ctx, calls); err != nil {
		return false, err
	}
	for _, logged := range log {
		if err := s.rerunStatement(ctx, logged); err != nil {
			if logged.writer.IsSent() {
				return false, err
			}
			logged.writer.Reset()
			logged.writer.DiscardFollowing()
			return true, err
		}
	}
	return false, nil
}

// rerunStatement replaces the result of logged, or if that was sent, checks that it is the same.
func (s *Session) rerunStatement(ctx context.Context, logged loggedStatement) error {
	inputs, err := s.refreshCall(logged.call)
	if err != nil {
		return err
	}
	isSent := logged.writer.IsSent()
	x := s.newExecution(ctx, inputs, logged.writer)
	if isSent {
		x.isMuted, x.sink = true, discardRows
	} else {
		logged.writer.Reset()
	}
	tag, err := x.runStatement()
	switch {
	case err != nil:
		return err
	case !isSent:
		logged.writer.Complete(tag)
	case tag != logged.tag || !x.matches(logged.outcome, x.prepared.statement.Source, s.transaction.snapshot):
		return errResultChanged
	}
	s.transaction.logStatement(inputs, x, tag)
	return nil
}

// refreshCall returns inputs with the settings that the rerun has computed.
func (s *Session) refreshCall(inputs call) (call, error) {
	hasParsedValues := len(inputs.parameters) > 0 || inputs.prepared.literals != nil || inputs.executed != nil
	if hasParsedValues && s.settings.TimeZone.String() != inputs.settings.TimeZone.String() {
		return call{}, errResultChanged // The parameters and literals may have been read in the other zone.
	}
	inputs.settings = s.settings
	return inputs, nil
}
