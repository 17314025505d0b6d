package session

import (
	"cmp"
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/privilege"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/sql/tablelock"
	"tessel/internal/txn"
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
	if !s.tableLocks.IsHolder() && len(targets) > 0 {
		s.tableLocks.ReleaseLocks(tablelock.Mark{}) // This rerun may wait for a row whose owner would wait for its definition locks.
	}
	switch s.updateTableLockTS(); {
	case s.tableLocks.IsHolder():
		footprint := catalog.Footprint{}
		t.addUsedTables(footprint, tableIDs...)
		return x.lockTables(t.snapshot.AddPartitions(targets), footprint, limit)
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
	if transaction.TableLockTS = 0; s.tableLocks.IsHolder() {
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
	if s.tableLocks.IsWriter() && !s.tableLocks.IsHolder() {
		_, _, err = s.tableLocks.UseTables(ctx, nil, s.getWaitLimit())
	}
	return err
}

// addUsedTables adds those of the tables with the relation IDs tableIDs that other transactions can change.
func (t *transaction) addUsedTables(footprint catalog.Footprint, tableIDs ...keys.TableID) {
	for _, id := range tableIDs {
		if table := t.snapshot.WithoutUncommittedChanges().LookupID(id); table != nil && !table.IsTemporary() {
			footprint.AddTables(protocol.RowLockShared, id)
		}
	}
}

// computeFootprint returns the footprint of all of the transaction's changes. With includesUse, it has the tables that it has used too.
func (s *Session) computeFootprint(includesUse bool) catalog.Footprint {
	t := &s.transaction
	footprint := t.snapshot.ComputeFootprint(t.snapshot.WithoutUncommittedChanges())
	if includesUse {
		t.addUsedTables(footprint, s.tableLocks.ListUsedTables()...)
		for _, read := range t.tableReads {
			t.addUsedTables(footprint, read.Table.ID)
		}
	}
	return footprint
}

// lockTables is acquireLocks, and then renews the snapshot. isOutdated is as in admitStatement.
func (x *execution) lockTables(tables []*catalog.Relation, footprint catalog.Footprint, limit tablelock.WaitLimit) (isOutdated bool, err error) {
	if isNew, err := x.acquireLocks(tables, footprint, limit); err != nil || !isNew {
		return false, err
	}
	if isOutdated, err = x.renewSnapshot(); err != nil || isOutdated {
		return isOutdated, err
	}
	return false, x.checkLockedTables(tables)
}

// acquireLocks locks footprint, and those of tables that other transactions can write. isNew is that of tablelock.Participant.LockTables.
func (x *execution) acquireLocks(tables []*catalog.Relation, footprint catalog.Footprint, limit tablelock.WaitLimit) (isNew bool, err error) {
	s, t := x.session, &x.session.transaction
	tables = slices.DeleteFunc(slices.Clone(tables), func(table *catalog.Relation) bool { return !t.isShared(table) })
	switch {
	case s.tableLocks.IsHolder():
	case len(tables) > 0:
		// A holder requests no row lock, so it could not keep other increments from the rows of a table that it has not locked.
		if err := t.buffer.Transaction.LockIncrementedRows(x.ctx); err != nil {
			return false, err
		}
		footprint = s.computeFootprint(true)
	default:
		if hasHolders, err := s.tableLocks.HasOtherHolders(x.ctx); !hasHolders {
			return false, err
		}
	}
	isNew, err = s.tableLocks.LockTables(x.ctx, tables, footprint, limit)
	s.updateTableLockTS()
	return isNew, err
}

// checkLockedTables fails with catalog.ErrTableChanged if the statement's catalog is older than the lock of tables, and differs in them or in
// what the transaction depends on.
func (x *execution) checkLockedTables(tables []*catalog.Relation) error {
	s, t, lockTS := x.session, &x.session.transaction, x.session.tableLocks.GetLockTS()
	if lockTS <= t.buffer.Transaction.GetStatementTS() {
		return nil
	} else if t.isAtStartOfRerun() {
		// A lock of the first statement precedes the snapshot, but this attempt has begun without it. The next one keeps it.
		return catalog.ErrTableChanged
	}
	current, err := s.getCatalogAt(x.ctx, lockTS)
	if err == nil && !t.hasCommittedDefinitions(current.WithoutUncommittedChanges(), t.snapshot.AddPartitions(tables)) {
		return catalog.ErrTableChanged
	}
	return err
}

// hasCommittedDefinitions reports whether current defines tables as the transaction's catalog did before its own changes.
func (t *transaction) hasCommittedDefinitions(current *catalog.Snapshot, tables []*catalog.Relation) bool {
	return !slices.ContainsFunc(tables, func(table *catalog.Relation) bool {
		committed := t.snapshot.WithoutUncommittedChanges().LookupID(table.ID)
		return committed != nil && !current.LookupID(table.ID).HasDefinitionOf(committed)
	})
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

// changeTables is editCatalog, and then locks what that has changed. It calls edit again if the catalog has changed meanwhile.
func (x *execution) changeTables(command string, edit func(*catalog.Editor) error) error {
	s := x.session
	if err := x.checkWritable(command); err != nil {
		return err
	}
	// The commit of an exclusive holder would conflict with this change.
	if hasWaited, err := s.tableLocks.WaitForHolder(x.ctx, s.getWaitLimit()); err != nil {
		return err
	} else if hasWaited {
		s.DiscardSpareSnapshot()
		s.transaction.followsDirectWrite = false
	}
	// Only a holder makes others wait, so that an open CREATE TABLE or GRANT delays no REVOKE.
	defer func(mark tablelock.Mark) {
		if !s.tableLocks.IsHolder() {
			s.tableLocks.ReleaseLocks(mark)
		}
	}(s.tableLocks.MarkLocks())
	for {
		if isOutdated, err := x.editAndLock(command, edit); !isOutdated {
			return err
		}
		x.writer.Reset()
		x.texts = nil
	}
}

// editAndLock is one attempt of changeTables. With isOutdated, it has undone edit.
func (x *execution) editAndLock(command string, edit func(*catalog.Editor) error) (isOutdated bool, err error) {
	t := &x.session.transaction
	var earlier *catalog.Snapshot
	var writes txn.Savepoint
	editErr := x.editCatalog(command, func(editor *catalog.Editor) error {
		earlier, writes = editor.Snapshot(), t.buffer.Transaction.Savepoint()
		return edit(editor)
	})
	var tables []*catalog.Relation
	footprint, edited := catalog.Footprint{}, t.snapshot
	if editErr == nil {
		tables, footprint = edited.ListChangedTables(), edited.ComputeFootprint(earlier)
	} else if earlier == nil || !mayHideEarlierFailure(x.ctx, editErr) {
		return false, editErr
	} else {
		// The statement may depend on the uncommitted change of a table that it names.
		for _, name := range parser.ListRelationNames(x.prepared.statement.Node) {
			if table, err := ddl.LookupRelation(earlier, x.SearchPath(), name, "table"); err == nil {
				t.addUsedTables(footprint, table.ID)
			}
		}
	}
	if isNew, err := x.acquireLocks(tables, footprint, x.session.getWaitLimit()); err != nil || !isNew {
		return false, cmp.Or(err, editErr)
	}
	t.snapshot, x.snapshot = earlier, earlier
	if isOutdated, err = x.renewSnapshot(); err != nil {
		return false, err
	} else if isOutdated {
		if !x.hasOpenedTransaction {
			t.buffer.RollbackTo(writes)
		}
		return true, nil
	}
	if t.snapshot, x.snapshot = edited, edited; editErr != nil {
		return false, editErr
	}
	return false, x.checkLockedTables(tables)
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
			if isOutdated, err = x.lockTables(tables, catalog.Footprint{}, limit); err == nil && !isOutdated {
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
