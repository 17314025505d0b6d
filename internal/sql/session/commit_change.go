package session

import (
	"context"
	"sync"

	"tessel/internal/expr"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sql/tablelock"
)

// An index or constraint of an existing table is built in one of two ways. If the transaction does nothing
// else, the definition commits first, the build blocks no writer, and a failure removes the definition.
// Otherwise nothing may commit before the build has succeeded, so it runs first, under the lock on the table.

// commitChange commits a transaction that has changed the catalog. It conflicts with every change
// after its last rebase, so the definitions of the tables that it has written need no check, only their locks. After a failure, its rerun finds the tables locked.
func (s *Session) commitChange(ctx context.Context) (commitTS protocol.Timestamp, err error) {
	t, definitions := &s.transaction, s.engine.config.Catalog
	if err := s.prepareChange(ctx); err != nil {
		return 0, err
	}
	defer s.tableLocks.ReleaseLocks(s.tableLocks.MarkLocks()) // A rerun must not keep the turn.
	if err = s.rebaseInTurn(ctx); err == nil {
		err = s.tableLocks.PrepareCommit(t.buffer.Transaction)
	}
	if err == nil {
		// The check may run on another goroutine, also after a canceled Commit has returned.
		advisoryLocks, lossCheck, snapshot, writtenTables := s.advisoryLocks, t.lossCheck, t.snapshot, t.writtenTables
		checkUnlocked := s.tableLocks.CheckUnlocked(tablelock.UsedTables{Written: writtenTables, Reads: t.tableReads})
		commitTS, err = t.buffer.Transaction.Commit(ctx, func(ctx context.Context, oracleCommitTS protocol.Timestamp) error {
			if err := advisoryLocks.CheckCommit(ctx, oracleCommitTS); err != nil {
				return err
			} else if err := lossCheck.CheckCommit(snapshot, writtenTables); err != nil || len(writtenTables) == 0 {
				return err
			}
			return checkUnlocked(ctx, oracleCommitTS)
		})
		s.recordTemporarySchema(commitTS, err)
	}
	if err == nil {
		s.tableLocks.EndTransaction()
		definitions.FinishCommit(ctx, t.snapshot)
	}
	return commitTS, err
}

// prepareChange verifies the reads that have preceded the table locks, and builds the new indexes and constraints that cannot be built online.
func (s *Session) prepareChange(ctx context.Context) error {
	t, definitions := &s.transaction, s.engine.config.Catalog
	if err := s.dropAtCommit(ctx); err != nil {
		return err
	}
	if _, err := s.tableLocks.WaitForHolder(ctx, s.getWaitLimit()); err != nil {
		return err
	}
	if _, err := s.tableLocks.LockDefinitions(ctx, s.computeFootprint(len(t.writtenTables) > 0), s.getWaitLimit()); err != nil {
		return err
	}
	if err := s.rebaseBeforeCommit(ctx); err != nil {
		return err
	}
	// A rebase checks only the changes of others that follow the transaction's first own one.
	reads := tablelock.UsedTables{Reads: t.tableReads, Partitions: t.partitionReads}
	if err := reads.Check(t.snapshot.WithoutUncommittedChanges()); err != nil && len(t.writtenTables) > 0 {
		return err
	}
	lockTS := s.tableLocks.GetLockTS()
	if s.tableLocks.IsHolder() {
		t.buffer.Transaction.TableLockTS = lockTS // A holder must wait for no row, whose owner may wait for it.
		if err := s.tableLocks.CheckEarlyReads(ctx, t.snapshot, t.tableReads, t.writtenTables); err != nil {
			return err
		}
	}
	editor := definitions.NewEditor(ctx, t.buffer.Transaction, t.snapshot)
	err := t.countRewrites(editor)
	if err == nil && len(ddl.ListPending(t.snapshot)) > 0 && (len(t.writtenTables) > 0 || !ddl.CanBuildOnline(editor)) {
		t.buffer.AdvanceSnapshot(lockTS)
		err = s.newCommitBuilder(ctx, t.snapshot).BuildBeforeCommit(ctx, t.buffer.Transaction, editor)
	}
	t.snapshot = editor.Snapshot()
	return err
}

// rebaseCatalog returns current with the transaction's changes of the catalog. It fails unless these and the transaction's use of tables fit current.
func (s *Session) rebaseCatalog(current *catalog.Snapshot) (*catalog.Snapshot, error) {
	t := &s.transaction
	rebased := s.tableLocks.Rebase(t.snapshot, current, s.roleID)
	if rebased == t.snapshot {
		return rebased, nil
	}
	if rebased == nil || !t.hasCommittedDefinitions(current, t.writtenTables) {
		return nil, catalog.ErrTableChanged
	}
	if err := s.engine.config.Catalog.CheckGrowth(current, rebased); err != nil {
		return nil, err
	}
	return rebased, tablelock.UsedTables{Reads: t.tableReads, Partitions: t.partitionReads}.Check(current)
}

// rebaseBeforeCommit moves the transaction past the changes of the catalog that have committed since its last statement.
// No statement follows, so any isolation level may advance.
func (s *Session) rebaseBeforeCommit(ctx context.Context) error {
	t := &s.transaction
	now, err := s.engine.config.Meta.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	rebased, err := s.getCatalogAt(ctx, now)
	if err == nil && rebased != t.snapshot {
		t.buffer.AdvanceSnapshot(now)
		t.snapshot = rebased
	}
	return err
}

// rebaseInTurn waits until no other change is committing, and then moves the transaction past those that have.
func (s *Session) rebaseInTurn(ctx context.Context) error {
	t := &s.transaction
	if _, err := s.tableLocks.LockDefinitions(ctx, catalog.GetCommitFootprint(), s.getWaitLimit()); err != nil {
		return err
	} else if err := s.rebaseBeforeCommit(ctx); err != nil {
		return err
	}
	return s.engine.config.Catalog.NewEditor(ctx, t.buffer.Transaction, t.snapshot).StoreRebasedRoles()
}

// buildCommitted builds the indexes and constraints that the committed changes of snapshot have left pending, which are those of one table.
// It fails only if it has undone all of those changes, or with 40003.
func (s *Session) buildCommitted(ctx context.Context, snapshot *catalog.Snapshot, lossCheck catalog.LossCheck) error {
	all := ddl.ListPending(snapshot)
	if len(all) == 0 {
		return nil
	}
	builder := s.newCommitBuilder(ctx, snapshot)
	// The other transaction may wait for one of these locks, and a deadlock would undo the build.
	builder.BeforeWait = sync.OnceFunc(func() { s.advisoryLocks.ReleaseTransactionLocks(0) })
	if !all[0].IsOnlyReferencedKey() {
		return builder.BuildOnline(ctx, all[0], lossCheck)
	}
	if err := builder.BuildReferencedKey(ctx, all[0]); err != nil {
		s.engine.config.Logger.Info("the index of a referenced key will be built in the background", "table", all[0].Relation.FormatName(), "error", err)
	}
	return nil
}

// EndAbandonedBuilds removes or finishes the builds that no session runs any more, until ctx ends.
func (e *Engine) EndAbandonedBuilds(ctx context.Context) {
	e.newBuilder(&expr.Environment{}, 0).EndAbandonedBuilds(ctx, e.config.Logger)
}

// newCommitBuilder returns a builder that runs outside of any statement.
func (s *Session) newCommitBuilder(ctx context.Context, snapshot *catalog.Snapshot) *ddl.Builder {
	x := s.newExecution(ctx, call{settings: s.settings}, nil)
	x.snapshot, x.isSuspendable = snapshot, true
	return x.newBuilder()
}
