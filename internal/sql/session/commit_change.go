package session

import (
	"context"
	"slices"

	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/ddl"
)

// An index or constraint of an existing table is built in one of two ways. If the transaction does nothing
// else, the definition commits first, the build blocks no writer, and a failure removes the definition.
// Otherwise nothing may commit before the build has succeeded, so it runs first, and locks the table only for its last step.

// recordTableReads notes the tables that planned uses, in case the transaction changes them.
// Even a write by primary key may only read its row, and then conflicts with no other write.
func (x *execution) recordTableReads(planned *cachedPlan) {
	t := &x.session.transaction
	isBlindInsert := planned.Write != nil && planned.Write.Kind == planner.Insert && planned.Query == nil && planned.Columns == nil
	for _, dependency := range planned.Dependencies {
		if dependency.Table == nil || !dependency.IsStored {
			continue
		}
		read := catalog.TableRead{StorageID: dependency.Table.ID, ReadTS: t.buffer.Transaction.GetStatementTS()}
		if x.pinned != nil {
			read.ReadTS = x.pinned.rows.ReadTS()
		}
		// ROLLBACK TO may undo the transaction's own TRUNCATE or RENAME, so only the committed definition counts.
		committed := x.snapshot.WithoutUncommittedChanges().LookupID(planned.relations[dependency.Name].ID)
		if !isBlindInsert && committed != nil && committed.Table.ID == read.StorageID && !slices.Contains(t.readTables, committed) {
			t.readTables = append(t.readTables, committed)
			t.buffer.Transaction.RecordTableRead(read.StorageID, committed.Table.ListStorageIDs())
		}
		if index := slices.IndexFunc(t.tableReads, func(other catalog.TableRead) bool { return other.StorageID == read.StorageID }); index < 0 {
			t.tableReads = append(t.tableReads, read)
		} else {
			t.tableReads[index].ReadTS = min(t.tableReads[index].ReadTS, read.ReadTS)
		}
	}
}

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
	replacedReads, needsBuild := t.snapshot.SelectReplacedReads(t.tableReads), len(ddl.ListPending(t.snapshot)) > 0
	acquireLock := definitions.LockChangedTables
	if len(t.writtenTables) == 0 && ddl.CanBuildOnline(t.snapshot) {
		acquireLock, needsBuild = definitions.WaitForChanges, false
	} else if needsBuild && len(replacedReads) == 0 {
		acquireLock = definitions.ExcludeChanges // With replacedReads, any write during the build would fail the commit.
	}
	if err := acquireLock(ctx, &s.tableLock, t.snapshot); err != nil {
		return err
	}
	if s.tableLock.IsHeld() {
		t.buffer.Transaction.SetHighestPriority()
	}
	if err := definitions.CheckReads(ctx, &s.tableLock, replacedReads); err != nil || !needsBuild {
		return err
	}
	editor := definitions.NewEditor(ctx, t.buffer.Transaction, t.snapshot)
	if err := s.newCommitBuilder(ctx, t.snapshot).BuildBeforeCommit(ctx, t.buffer.Transaction, editor, &s.tableLock); err != nil {
		return err
	}
	t.snapshot = editor.Snapshot()
	return nil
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
	x.snapshot, x.isSuspendable, x.environment.TransactionTime = snapshot, true, x.environment.StatementTime
	return x.newBuilder()
}
