package session

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
)

const (
	// maxAttemptCount bounds the runs of one transaction. Reruns queue on the contended key, so few are needed.
	maxAttemptCount = 100
	// maxLoggedStatementCount is the length beyond which a transaction is not rerun.
	maxLoggedStatementCount = 10_000
)

var errResultChanged = clustererror.NewSerializationFailure("A concurrent transaction has changed the number of rows that a statement affects.")

// loggedStatement is what a rerun needs to repeat a statement, and to tell whether the client could notice.
type loggedStatement struct {
	call
	writer  ResultWriter
	tag     CommandTag
	hasRows bool
}

func (t *transaction) logStatement(x *execution, tag CommandTag) {
	if len(t.log) == maxLoggedStatementCount {
		t.forbidRerun()
	}
	if !t.isRerunForbidden {
		t.log = append(t.log, loggedStatement{x.call, x.writer, tag, x.hasRows})
	}
}

// forbidRerun records that the transaction has done something that the log cannot repeat.
func (t *transaction) forbidRerun() { t.log, t.isRerunForbidden = nil, true }

func (t *transaction) canRerun() bool {
	return !t.isRerunForbidden && !slices.ContainsFunc(t.log, func(logged loggedStatement) bool {
		return logged.writer.IsSent() && (logged.hasRows || promisesSnapshot(logged.settings.Isolation))
	})
}

// promisesSnapshot reports whether the client may rely on the time of its first statement.
func promisesSnapshot(isolation settings.Isolation) bool {
	return isolation == settings.RepeatableRead || isolation == settings.Serializable
}

// commit ends the transaction, except when a rerun fails in a statement whose result is unsent.
// The client then sees that statement fail, and the COMMIT as skipped.
func (s *Session) commit(ctx context.Context) error {
	t := &s.transaction
	if t.snapshot == nil || !t.buffer.Transaction.HasWrites() {
		s.endTransaction(true)
		return nil
	}
	defer observeDuration(s.engine.commitDurations, time.Now())
	s.closePortals()
	t.savepoints = nil
	err := s.commitWrites(ctx)
	for attempt := 1; err != nil && attempt < maxAttemptCount && t.canRerun(); attempt++ {
		conflict, isConflict := errors.AsType[*txn.ConflictError](err)
		if !isConflict && !clustererror.HasType[*txn.DuplicateKeyError](err) && !errors.Is(err, catalog.ErrTableChanged) {
			break
		}
		hasStatementFailed, rerunErr := s.rerun(ctx, cmp.Or(conflict, &txn.ConflictError{}))
		if hasStatementFailed {
			return rerunErr
		}
		if err = rerunErr; err != nil {
			break
		}
		err = s.commitWrites(ctx)
	}
	s.recordFailedAttempt(err)
	err = t.describeDuplicateKey(err)
	snapshot, isOnlyStatement := t.snapshot, len(t.log) == 1
	s.endTransaction(err == nil)
	if err == nil && snapshot.HasUncommittedChanges() {
		return s.buildCommitted(ctx, snapshot, isOnlyStatement)
	}
	return err
}

func observeDuration(histogram prometheus.Observer, startTime time.Time) {
	histogram.Observe(time.Since(startTime).Seconds())
}

func (s *Session) commitWrites(ctx context.Context) error {
	t, definitions := &s.transaction, s.engine.config.Catalog
	if err := s.checkCommitFault(s.settings); err != nil {
		return err
	}
	t.buffer.Transaction.CommitFault = s.settings.CommitFault
	// The check may run on another goroutine, also after a canceled Commit has returned.
	snapshot, writtenTables, isProvisional := t.snapshot, t.writtenTables, t.isProvisional
	if t.snapshot.HasUncommittedChanges() {
		if err := definitions.PrepareCommit(t.buffer.Transaction); err != nil {
			return err
		}
	}
	commitTS, err := t.buffer.Transaction.Commit(ctx, func(ctx context.Context, oracleCommitTS protocol.Timestamp) error {
		if isProvisional {
			return definitions.CheckUnchanged(ctx, snapshot, oracleCommitTS)
		}
		return definitions.CheckTablesUnchanged(ctx, snapshot, writtenTables, oracleCommitTS)
	})
	if err != nil {
		return err
	}
	s.lastCommitTS = cmp.Or(commitTS, s.lastCommitTS)
	if isProvisional {
		// The transaction is equivalent to one that started just before its commit.
		s.lastReadTS = commitTS - 1
	}
	if t.snapshot.HasUncommittedChanges() {
		definitions.FinishCommit(ctx, t.snapshot)
	}
	return nil
}

// checkCommitFault refuses the settings that leave locks behind, unless the gateway's operator has allowed them.
func (s *Session) checkCommitFault(values *settings.Values) error {
	if values.CommitFault.IsSet() && !s.engine.config.AllowsCommitFaults {
		return sqlerror.New(sqlerror.InsufficientPrivilege,
			"tessel.commit_fault and tessel.commit_pause need a gateway that was started with --allow-commit-faults")
	}
	return nil
}

// rerun repeats the logged statements in a new snapshot, and defers no check to the commit. If one
// whose result is unsent fails, its response becomes the last.
func (s *Session) rerun(ctx context.Context, conflict *txn.ConflictError) (hasStatementFailed bool, err error) {
	s.engine.rerunCount.Inc()
	t := &s.transaction
	t.releaseSnapshot()
	opened, err := s.engine.config.Transactions.BeginRerun(ctx, conflict)
	if err != nil {
		return false, err
	}
	if err := s.adoptTransaction(ctx, opened); err != nil {
		return false, err
	}
	calls := make([]call, len(t.log))
	for i, logged := range t.log {
		calls[i] = logged.call
	}
	if err := s.prefetchKeys(ctx, calls); err != nil {
		return false, err
	}
	for i := range t.log {
		logged := &t.log[i]
		isSent := logged.writer.IsSent()
		x := s.newExecution(ctx, logged.call, logged.writer)
		if x.isMuted = isSent; !isSent {
			logged.writer.Reset()
		}
		tag, err := x.runRepeatable()
		switch {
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

// describeDuplicateKey turns a duplicate key that the commit has found into a unique violation.
func (t *transaction) describeDuplicateKey(err error) error {
	duplicate, isDuplicate := errors.AsType[*txn.DuplicateKeyError](err)
	if !isDuplicate {
		return err
	}
	for _, table := range t.writtenTables {
		if slices.Contains(table.Table.ListStorageIDs(), keys.DecodeTableID(duplicate.Key)) {
			return t.lastCopy.annotateError(dml.NewUniqueViolation(table, duplicate.Key), duplicate.Key)
		}
	}
	return err
}
