package session

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/settings"
	"tessel/internal/txn"
)

const (
	// maxAttemptCount bounds the runs of one transaction. Reruns queue on the contended key, so few are needed.
	maxAttemptCount = 100
	// maxLoggedStatementCount is the length beyond which a transaction is not rerun.
	maxLoggedStatementCount = 10_000
)

var errResultChanged = clustererror.NewSerializationFailure("A concurrent transaction has changed the number of rows that a statement affects, or a setting that it assigns.")

// loggedStatement is what a rerun needs to repeat a statement, and to tell whether the client could notice.
type loggedStatement struct {
	call
	writer  ResultWriter
	tag     CommandTag
	hasRows bool
	// settingChanges must not differ in a rerun, because the later statements keep their settings.
	settingChanges []settingChange
}

// settingChange is one call of set_config.
type settingChange struct{ name, text string }

func (t *transaction) logStatement(logged loggedStatement) {
	if len(t.log) == maxLoggedStatementCount {
		t.forbidRerun()
	}
	if !t.isRerunForbidden {
		t.log, t.logBytes = append(t.log, logged), t.logBytes+logged.prepared.measureRetention()+measureDatums(logged.parameters)
	}
}

// forbidRerun records that the transaction has done something that the log cannot repeat.
func (t *transaction) forbidRerun() { t.log, t.logBytes, t.isRerunForbidden = nil, 0, true }

func (t *transaction) canRerun() bool {
	return !t.isRerunForbidden && !slices.ContainsFunc(t.log, func(logged loggedStatement) bool {
		return logged.writer.IsSent() && (logged.hasRows || promisesSnapshot(logged.settings.Isolation))
	})
}

// canRerunExactly reports whether a rerun can replace the result of every statement so far, and of followingCount more.
func (t *transaction) canRerunExactly(followingCount int) bool {
	return !t.isRerunForbidden && len(t.savepoints) == 0 && len(t.log)+followingCount <= maxLoggedStatementCount &&
		!slices.ContainsFunc(t.log, func(logged loggedStatement) bool { return logged.writer.IsSent() })
}

// mayRerunAfter reports whether the transaction can start again after a statement has lost against a concurrent write or
// change of the catalog, or has failed in any way after results that the commit was to verify.
func (t *transaction) mayRerunAfter(err error, attempt int) bool {
	return err != nil && attempt < maxAttemptCount &&
		(catalog.IsConflict(err) || clustererror.HasType[*txn.ConflictError](err) || t.buffer.HasDeferredConditions) && len(t.savepoints) == 0 && t.canRerun()
}

// getConflict returns the conflict that err reports, or an empty one.
func getConflict(err error) *txn.ConflictError {
	conflict, _ := errors.AsType[*txn.ConflictError](err)
	return cmp.Or(conflict, &txn.ConflictError{})
}

// runWithReruns runs the statement. While it fails in a way that the client need not see, it first repeats the transaction so far.
func (x *execution) runWithReruns() (CommandTag, error) {
	t, first := &x.session.transaction, *x
	tag, err := x.runRepeatable()
	for attempt := 1; t.mayBeStale(err) || (t.mayRerunAfter(err, attempt) && x.mayHideFailure(err)); attempt++ {
		if _, err := x.session.rerun(x.ctx, err); err != nil {
			return CommandTag{}, err
		}
		*x = first
		x.writer.Reset()
		tag, err = x.runRepeatable()
	}
	return tag, err
}

// mayHideFailure leaves a write conflict at REPEATABLE READ to the client, as PostgreSQL does, unless that has sent the whole transaction.
func (x *execution) mayHideFailure(err error) bool {
	_, isCommitted := x.listUntilCommit()
	return !x.writer.IsSent() && (isCommitted || !promisesSnapshot(x.settings.Isolation) || catalog.IsConflict(err))
}

// promisesSnapshot reports whether the client may rely on the time of its first statement.
func promisesSnapshot(isolation settings.Isolation) bool {
	return isolation == settings.RepeatableRead || isolation == settings.Serializable
}

// mayDeferConditionsAfter reports whether the rerun after cause may leave its guards to the commit again. Were each to take an
// exclusive lock instead, the queue of a hot row would never drain. The error of a statement may follow from a false guard, though.
func (t *transaction) mayDeferConditionsAfter(cause error) bool {
	refusedKey, _ := findRefusedKey(cause)
	return t.buffer.DefersConditions && isRetryable(cause) && !t.buffer.IsRefused(refusedKey)
}

// findRefusedKey returns the key at which a commit has found a duplicate or a false guard, or nil, and whether all others were valid.
func findRefusedKey(err error) (_ keys.Key, isSole bool) {
	if duplicate, isDuplicate := errors.AsType[*txn.DuplicateKeyError](err); isDuplicate {
		return duplicate.Key, duplicate.IsSole
	} else if conflict := getConflict(err); conflict.HasFailedGuard() {
		return conflict.Key, conflict.IsSole
	}
	return nil, false
}

// isRetryable reports whether a commit that has failed with err may succeed, or fail with a more exact error, in a rerun.
func isRetryable(err error) bool {
	return clustererror.HasType[*txn.ConflictError](err) || clustererror.HasType[*txn.DuplicateKeyError](err) || catalog.IsConflict(err)
}

// rerun repeats the logged statements in a new snapshot, and under row locks, after the error cause. If one
// whose result is unsent fails, its response becomes the last.
func (s *Session) rerun(ctx context.Context, cause error) (hasStatementFailed bool, err error) {
	return s.runAttempt(ctx, cause, 1)
}

func (s *Session) runAttempt(ctx context.Context, cause error, attempt int) (hasStatementFailed bool, err error) {
	s.engine.rerunCount.Inc()
	t := &s.transaction
	conflict, defersConditions := getConflict(cause), t.mayDeferConditionsAfter(cause)
	// The commit can check the rows again, except for a refused one, unless an earlier statement may have to fail first.
	refusedKey, isSole := findRefusedKey(cause)
	defersChecks, refusedKeys := t.buffer.DefersChecks && defersConditions && (isSole || catalog.IsConflict(cause)), t.buffer.RefusedKeys
	if refusedKey != nil {
		refusedKeys = append(refusedKeys, refusedKey)
	}
	t.releaseSnapshot()
	s.restoreSequenceValues()
	opened, err := s.engine.config.Transactions.BeginRerun(ctx, conflict)
	if err != nil {
		return false, err
	}
	if err := s.adoptTransaction(ctx, opened); err != nil {
		return false, err
	}
	t.buffer.DefersChecks, t.buffer.DefersConditions, t.buffer.RefusedKeys = defersChecks, defersConditions, refusedKeys
	for i := range t.log {
		logged := &t.log[i]
		isSent := logged.writer.IsSent()
		x := s.newExecution(ctx, logged.call, logged.writer)
		if x.isRerun, x.isMuted = true, isSent; !isSent {
			logged.writer.Reset()
		}
		tag, err := x.runRepeatable()
		if err == nil && !slices.Equal(x.settingChanges, logged.settingChanges) {
			err = errResultChanged
		}
		switch {
		case t.mayRerunAfter(err, attempt):
			return s.runAttempt(ctx, err, attempt+1)
		case !isSent && err != nil:
			logged.writer.Reset()
			logged.writer.DiscardFollowing()
			return true, err
		case !isSent:
			logged.tag = tag
			logged.writer.Complete(tag)
		case err != nil:
			return false, err
		case tag != logged.tag:
			return false, errResultChanged
		}
	}
	return false, nil
}

// restoreSequenceValues makes currval and nextval continue from their state before the transaction.
func (s *Session) restoreSequenceValues() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.transaction.sequenceRestarts = nil
	if initial := s.transaction.initialSequenceValues; initial != nil {
		s.lastSequenceValues = maps.Clone(initial)
	}
}
