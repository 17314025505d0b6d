package session

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
)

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
	for attempt := 1; isRetryable(err) && attempt < maxAttemptCount && t.canRerun(); attempt++ {
		hasStatementFailed, rerunErr := s.rerun(ctx, err)
		if hasStatementFailed {
			return rerunErr
		}
		if err = rerunErr; err != nil {
			break
		}
		err = s.commitWrites(ctx)
	}
	s.recordFailedAttempt(err, call{})
	err = t.describeDuplicateKey(err)
	snapshot := t.snapshot
	s.endTransaction(err == nil)
	if err == nil && snapshot.HasUncommittedChanges() {
		return s.buildCommitted(ctx, snapshot)
	}
	return err
}

func observeDuration(histogram prometheus.Observer, startTime time.Time) {
	histogram.Observe(time.Since(startTime).Seconds())
}

func (s *Session) commitWrites(ctx context.Context) error {
	t := &s.transaction
	if err := s.checkCommitFault(s.settings); err != nil {
		return err
	}
	t.buffer.Transaction.CommitFault, t.buffer.Transaction.FailsOnRowLock = s.settings.CommitFault, t.buffer.DefersChecks && t.canRerun()
	var commitTS protocol.Timestamp
	var err error
	if t.snapshot.HasUncommittedChanges() {
		if err = t.buffer.Transaction.LockIncrementedRows(ctx); err == nil {
			commitTS, err = s.commitChange(ctx)
		}
	} else {
		commitTS, err = s.commitRows(ctx)
	}
	if err != nil {
		return err
	}
	s.lastCommitTS = cmp.Or(commitTS, s.lastCommitTS)
	if t.isProvisional {
		// The transaction is equivalent to one that started just before its commit.
		s.lastReadTS = commitTS - 1
	}
	return nil
}

// commitChange commits a transaction that has changed the catalog.
func (s *Session) commitChange(ctx context.Context) (protocol.Timestamp, error) {
	if err := s.dropAtCommit(ctx); err != nil {
		return 0, err
	}
	if err := s.buildBeforeCommit(ctx); err != nil {
		return 0, err
	}
	if err := s.countLocks(); err != nil {
		return 0, err
	}
	t := &s.transaction
	// New tables alone need not fail after another change of the catalog. No statement follows, so any isolation level may advance.
	if t.snapshot.Rebase(t.snapshot.WithoutUncommittedChanges()) != nil {
		if err := s.newBuildExecution(ctx, t.snapshot).advanceToPresent(); err != nil {
			return 0, err
		}
	}
	if err := s.prepareTableWait(ctx, slices.Concat(t.writtenTables, t.snapshot.ListChangedTables())); err != nil {
		return 0, err
	}
	if _, err := s.newBuildExecution(ctx, t.snapshot).lockTables(t.snapshot.ListChangedTables(), false); err != nil {
		return 0, err
	}
	return s.engine.config.Catalog.CommitChange(ctx, catalog.Change{
		Transaction: t.buffer.Transaction, Snapshot: t.snapshot, WrittenTables: t.writtenTables, Reads: t.tableReads, Locks: &t.tableLocks,
	})
}

// commitRows commits a transaction that has not changed the catalog.
func (s *Session) commitRows(ctx context.Context) (protocol.Timestamp, error) {
	t, definitions := &s.transaction, s.engine.config.Catalog
	t.tableLocks.Release() // Their changes were rolled back to a savepoint, or have vanished in a rerun.
	// A pipeline learns of a new table lock during its prewrite, and then reruns.
	if !t.buffer.DefersConditions {
		if err := definitions.ObserveLocks(ctx); err != nil {
			return 0, err
		}
	}
	if definitions.IsAnyLocked(t.writtenTables) {
		// The holder of the table's lock may wait for a row lock of this transaction.
		if err := t.buffer.AbandonLocks(); err != nil {
			return 0, err
		}
		if err := s.waitForTables(ctx, t.writtenTables); err != nil {
			return 0, err
		}
	}
	// The check may run on another goroutine, also after a canceled Commit has returned.
	snapshot, writtenTables, isProvisional, freshness := t.snapshot, t.writtenTables, t.isProvisional, t.freshness
	return t.buffer.Transaction.Commit(ctx, func(ctx context.Context, oracleCommitTS protocol.Timestamp) error {
		if err := definitions.CheckWrites(ctx, writtenTables, oracleCommitTS); err != nil || !isProvisional {
			return err
		}
		return definitions.CheckFreshness(ctx, freshness, snapshot, oracleCommitTS)
	})
}

// checkCommitFault refuses the settings that leave locks behind, unless the gateway's operator has allowed them.
func (s *Session) checkCommitFault(values *settings.Values) error {
	if values.CommitFault.IsSet() && !s.engine.config.AllowsCommitFaults {
		return sqlerror.New(sqlerror.InsufficientPrivilege,
			"tessel.commit_fault and tessel.commit_pause need a gateway that was started with --allow-commit-faults")
	}
	return nil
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
