package session

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/ddl"
)

// An index or constraint of an existing table is built in one of two ways. If the transaction does nothing
// else, the definition commits first, the build blocks no writer, and a failure removes the definition.
// Otherwise nothing may commit before the build has succeeded, so it runs first, and locks the table only for its last step.

// commitChange commits a transaction that has changed the catalog. It conflicts with every concurrent
// change, so the tables that it has written need no check. After a failure, its rerun finds the tables locked.
func (s *Session) commitChange(ctx context.Context) (commitTS protocol.Timestamp, err error) {
	t, definitions := &s.transaction, s.engine.config.Catalog
	if err = s.lockAndBuild(ctx); err == nil {
		err = definitions.PrepareCommit(t.buffer.Transaction, &s.tableLock)
	}
	if err == nil {
		commitTS, err = t.buffer.Transaction.Commit(ctx, nil)
	}
	if err == nil {
		s.tableLock.Release()
		definitions.FinishCommit(ctx, t.snapshot)
	}
	return commitTS, err
}

// lockAndBuild locks the changed tables, verifies the reads of them, and builds their new indexes and constraints.
func (s *Session) lockAndBuild(ctx context.Context) error {
	t, definitions := &s.transaction, s.engine.config.Catalog
	var builtIDs []keys.TableID
	for _, pending := range ddl.ListPending(t.snapshot) {
		builtIDs = append(builtIDs, pending.Relation.Table.ID)
	}
	readChecks, needsBuild, isLockedFirst := s.planReadChecks(ctx), len(builtIDs) > 0, true
	readChecks.AssumesWriter = t.canRerunUnnoticed()
	acquireLock := definitions.LockChangedTables
	if len(t.writtenTables) == 0 && ddl.CanBuildOnline(t.snapshot) {
		acquireLock, needsBuild = definitions.WaitForChanges, false
	} else if needsBuild && !readChecks.NeedsLockFirst(&s.tableLock, builtIDs) {
		acquireLock, isLockedFirst = definitions.ExcludeChanges, false
	}
	if err := acquireLock(ctx, &s.tableLock, t.snapshot); err != nil {
		return err
	}
	if s.tableLock.IsHeld() {
		t.buffer.Transaction.SetHighestPriority()
	}
	if isLockedFirst {
		if err := definitions.CheckReads(ctx, t.buffer.Transaction, &s.tableLock, readChecks); err != nil || !needsBuild {
			return err
		}
	}
	editor := definitions.NewEditor(ctx, t.buffer.Transaction, t.snapshot)
	if err := s.newCommitBuilder(ctx, t.snapshot).BuildBeforeCommit(ctx, t.buffer.Transaction, editor, &s.tableLock); err != nil {
		return err
	}
	if t.snapshot = editor.Snapshot(); isLockedFirst {
		return nil
	}
	return definitions.CheckReads(ctx, t.buffer.Transaction, &s.tableLock, readChecks)
}

// buildCommitted builds the indexes and constraints that the committed changes of snapshot have left pending, which are those of one table.
func (s *Session) buildCommitted(ctx context.Context, snapshot *catalog.Snapshot) error {
	if all := ddl.ListPending(snapshot); len(all) > 0 {
		return s.newCommitBuilder(ctx, snapshot).BuildOnline(ctx, all[0])
	}
	return nil
}

// newCommitBuilder returns a builder that runs outside of any statement.
func (s *Session) newCommitBuilder(ctx context.Context, snapshot *catalog.Snapshot) *ddl.Builder {
	x := s.newExecution(ctx, call{settings: s.settings}, nil)
	x.snapshot, x.isSuspendable = snapshot, true
	return x.newBuilder()
}
