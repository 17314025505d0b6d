package session

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tessel/internal/protocol"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sqlerror"
)

// commit ends the transaction, except when a rerun fails in a statement whose result is unsent.
// The client then sees that statement fail, and the COMMIT as skipped.
func (s *Session) commit(ctx context.Context) error {
	t := &s.transaction
	if err := t.rerunError; t.snapshot == nil || !t.buffer.Transaction.HasWrites() {
		s.endTransaction(err == nil)
		return err
	}
	defer observeDuration(s.engine.commitDurations, time.Now())
	s.closePortals()
	hasStatementFailed, err := s.commitWithReruns(ctx)
	if hasStatementFailed {
		return err
	}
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
