package session

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/privilege"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/sql/tablelock"
)

// PostgreSQL's numbers of the modes of LOCK. The two between them are those of writers.
const (
	accessShareMode          = 1
	shareUpdateExclusiveMode = 4
)

func (s *Session) getWaitLimit() tablelock.WaitLimit {
	return tablelock.WaitLimit{Timeout: s.settings.LockTimeout}
}

// admitPlan is admitStatement for planned.
func (x *execution) admitPlan(planned *cachedPlan) (isOutdated bool, err error) {
	if isOutdated, err := x.waitForCopies(planned); isOutdated || err != nil {
		return isOutdated, err
	}
	var targets, related []*catalog.Relation
	if planned.target != nil {
		targets, related = append(targets, planned.target), x.listRelatedTables(planned.target, planned.Write)
	}
	for _, step := range planned.Steps {
		if step.Write != nil {
			target := x.snapshot.LookupTable(step.Write.Table)
			targets, related = append(targets, target), append(related, x.listRelatedTables(target, step.Write)...)
		}
	}
	for _, lock := range planned.ListLocks() {
		targets = append(targets, x.snapshot.LookupTable(lock.Table))
	}
	return x.admitWithRelated(targets, planned.tableIDs, related)
}

// admitWithRelated is admitStatement for a statement whose foreign keys also lock or write rows of related.
func (x *execution) admitWithRelated(targets []*catalog.Relation, tableIDs []keys.TableID, related []*catalog.Relation) (isOutdated bool, err error) {
	for _, table := range related {
		targets, tableIDs = append(targets, table), append(slices.Clip(tableIDs), table.ID)
	}
	return x.admitStatement(targets, tableIDs, x.session.getWaitLimit())
}

// admitStatement precedes a statement that writes or locks rows of targets, and uses the tables with the relation IDs tableIDs.
// A holder of table locks locks targets too. Any other writer waits for its tables. With isOutdated, the statement
// has a newer snapshot, and must resolve its names again.
func (x *execution) admitStatement(targets []*catalog.Relation, tableIDs []keys.TableID, limit tablelock.WaitLimit) (isOutdated bool, err error) {
	s, t := x.session, &x.session.transaction
	if !s.tableLocks.HasLockedTables() && s.tableLocks.IsHolder() && slices.ContainsFunc(targets, t.isShared) {
		s.tableLocks.ReleaseLocks(0) // This rerun has only queued behind a holder, and may wait for a row whose owner would wait for it.
	}
	switch s.updateTableLockTS(); {
	case s.tableLocks.HasLockedTables():
		return x.lockTables(t.snapshot.AddPartitions(targets), limit)
	case s.tableLocks.IsWriter():
	case len(targets) == 0 || x.checkWritable("") != nil:
		return false, nil
	default:
		tableIDs = slices.Clip(tableIDs)
		for _, read := range t.tableReads {
			tableIDs = append(tableIDs, read.Table.ID)
		}
	}
	checkedTS, hasWaited, err := s.tableLocks.UseTables(x.ctx, tableIDs, limit)
	if err != nil || t.isProvisional {
		return false, err
	}
	// A lock may have ended between the snapshot and the check.
	if !hasWaited && (checkedTS <= t.buffer.Transaction.GetStatementTS() || x.Cluster().Catalog.CheckUnchanged(x.ctx, t.snapshot, checkedTS) == nil) {
		return false, nil
	}
	return x.renewSnapshot()
}

// updateTableLockTS tells the transaction whether table locks replace its row locks.
func (s *Session) updateTableLockTS() {
	transaction := s.transaction.buffer.Transaction
	if transaction.TableLockTS = 0; s.tableLocks.HasLockedTables() {
		transaction.TableLockTS = s.tableLocks.GetLockTS()
	}
}

// isShared reports whether other transactions can write table.
func (t *transaction) isShared(table *catalog.Relation) bool {
	return !table.IsTemporary() && t.snapshot.WithoutUncommittedChanges().LookupID(table.ID) != nil
}

// excludesWriters reports whether the uncommitted changes of snapshot fail every open writer of table: they have given it
// new storage, or counted a LOCK TABLE. Another change of its definition does not count, because a later one may revert it.
func excludesWriters(snapshot *catalog.Snapshot, table *catalog.Relation) bool {
	committed := snapshot.WithoutUncommittedChanges().LookupID(table.ID)
	return snapshot.IsNewTable(table) || committed != nil && table.LockCount > committed.LockCount
}

// waitForUsedTables precedes a commit or a rerun. It waits for the locks that others have taken since the transaction's statements.
func (s *Session) waitForUsedTables(ctx context.Context) (err error) {
	if s.tableLocks.IsWriter() && !s.tableLocks.HasLockedTables() {
		_, _, err = s.tableLocks.UseTables(ctx, nil, s.getWaitLimit())
	}
	return err
}

// lockTables locks those of tables that other transactions can write. isOutdated is as in admitStatement.
func (x *execution) lockTables(tables []*catalog.Relation, limit tablelock.WaitLimit) (isOutdated bool, err error) {
	s, t := x.session, &x.session.transaction
	tables = slices.DeleteFunc(slices.Clone(tables), func(table *catalog.Relation) bool { return !t.isShared(table) })
	// A holder requests no row lock, so it could not keep other increments from the rows of a table that it has not locked.
	if len(tables) > 0 && !s.tableLocks.IsHolder() {
		if err := t.buffer.Transaction.LockIncrementedRows(x.ctx); err != nil {
			return false, err
		}
	}
	isNew, err := s.tableLocks.LockTables(x.ctx, tables, limit)
	s.updateTableLockTS()
	if err != nil || !isNew {
		return false, err
	}
	if isOutdated, err = x.renewSnapshot(); err != nil || isOutdated {
		return isOutdated, err
	}
	return false, x.Cluster().Catalog.CheckUnchanged(x.ctx, t.snapshot, s.tableLocks.GetLockTS())
}

// renewSnapshot follows a wait. If the isolation level allows, it moves the statement to the present. If that is the
// transaction's first, it also undoes its effects. isOutdated is set unless the catalog is certain to be the same.
func (x *execution) renewSnapshot() (isOutdated bool, err error) {
	t, previous := &x.session.transaction, x.snapshot
	x.session.DiscardSpareSnapshot()
	switch {
	case x.hasOpenedTransaction:
		t.releaseSnapshot()
		return true, x.acquireSnapshot()
	case x.pinned != nil || t.isProvisional || !hasStatementSnapshots(x.settings):
		return false, nil
	}
	if err := x.advanceSnapshot(); err != nil {
		return false, err
	}
	x.snapshot = t.snapshot
	return x.snapshot != previous, x.refreshPrivileges(false)
}

// changeTables is editCatalog, and then locks the changed tables. It calls edit again if that has replaced the transaction's snapshot.
func (x *execution) changeTables(command string, edit func(*catalog.Editor) error) error {
	s := x.session
	if err := x.checkWritable(command); err != nil {
		return err
	}
	// The commit of a holder would conflict with this change.
	if hasWaited, err := s.tableLocks.WaitForHolder(x.ctx, s.getWaitLimit()); err != nil {
		return err
	} else if hasWaited {
		s.DiscardSpareSnapshot()
		s.transaction.followsDirectWrite = false
	}
	for {
		if err := x.editCatalog(command, edit); err != nil {
			return err
		}
		if isOutdated, err := x.lockTables(x.snapshot.ListChangedTables(), s.getWaitLimit()); err != nil || !isOutdated {
			return err
		}
		x.writer.Reset()
		x.texts = nil
	}
}

// runLock runs LOCK TABLE. A lock that excludes writers is a change of the definitions, so that it also orders a writer which outlasts the drain.
func (x *execution) runLock(node *pg.LockStmt) error {
	const command = "LOCK TABLE"
	s := x.session
	if s.transaction.getState() == sqltxn.Implicit && s.transaction.snapshot == nil && x.isLast {
		return s.transaction.block.RequireExplicit(command)
	}
	limit := s.getWaitLimit()
	limit.IsNoWait = node.Nowait
	for {
		if err := x.acquireSnapshot(); err != nil {
			return err
		}
		tables, tableIDs, err := x.listLockTargets(node)
		if err != nil || node.Mode == accessShareMode { // A snapshot keeps its tables without a lock.
			return err
		}
		isOutdated := false
		if node.Mode < shareUpdateExclusiveMode {
			isOutdated, err = x.admitStatement(tables, tableIDs, limit)
		} else if err = x.checkWritable(command); err == nil {
			if isOutdated, err = x.lockTables(tables, limit); err == nil && !isOutdated {
				err = x.editCatalogUnchecked(command, func(editor *catalog.Editor) error { return countLocks(editor, tables) })
			}
		}
		if err != nil || !isOutdated {
			return err
		}
	}
}

func (x *execution) listLockTargets(node *pg.LockStmt) (tables []*catalog.Relation, tableIDs []keys.TableID, err error) {
	const rowExclusiveMode = 3
	accepted := privilege.Update | privilege.Delete | privilege.Truncate
	if node.Mode <= rowExclusiveMode {
		accepted |= privilege.Insert
	}
	if node.Mode == accessShareMode {
		accepted |= privilege.Select
	}
	for _, name := range node.Relations {
		table, err := ddl.LookupRelation(x.snapshot, x.SearchPath(), name.GetRangeVar(), "table")
		if err != nil {
			return nil, nil, err
		}
		if x.getPrivileges(table)&accepted == 0 {
			return nil, nil, newPermissionError(table)
		}
		if tables = append(tables, table); name.GetRangeVar().Inh {
			tables = append(tables, x.snapshot.ListPartitions(table)...)
		}
	}
	for _, table := range tables {
		tableIDs = append(tableIDs, table.ID)
	}
	return tables, tableIDs, nil
}

func countLocks(editor *catalog.Editor, tables []*catalog.Relation) error {
	for _, table := range tables {
		locked := *table
		locked.LockCount++
		if err := editor.Put(locked); err != nil {
			return err
		}
	}
	return nil
}
