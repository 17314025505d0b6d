package session

import (
	"context"
	"errors"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/privilege"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
)

// A transaction locks a table whose definition it changes as late as possible: before it first reads
// the rows under the new definition, or else at its commit. The commit verifies the reads that preceded the lock.

// PostgreSQL's numbers of two modes of LOCK. Those from shareLockMode on conflict with writes.
const (
	accessShareLockMode = 1
	shareLockMode       = 5
)

// prepareTableReads records the tables that planned scans, and locks those that the transaction has changed.
// A write by primary key is left out: it conflicts with every other write of its row.
func (x *execution) prepareTableReads(planned *cachedPlan) error {
	if planned.Query == nil {
		return nil
	}
	tables := make([]*catalog.Relation, 0, len(planned.Dependencies))
	for _, dependency := range planned.Dependencies {
		if dependency.Table != nil && dependency.IsStored {
			tables = append(tables, x.snapshot.LookupTable(dependency.Table))
		}
	}
	return x.beginReads(tables, hasStatementSnapshots(x.settings) && x.pinned == nil)
}

// beginReads is prepareTableReads for tables. With mayAdvance, the statement reads after any new lock.
func (x *execution) beginReads(tables []*catalog.Relation, mayAdvance bool) error {
	t := &x.session.transaction
	if t.snapshot.HasUncommittedChanges() {
		changed := slices.DeleteFunc(t.snapshot.ListChangedTables(), func(committed *catalog.Relation) bool {
			return !slices.ContainsFunc(tables, func(table *catalog.Relation) bool { return table.Table.ID == committed.Table.ID })
		})
		if _, err := x.lockTables(changed, mayAdvance); err != nil {
			return err
		}
	}
	readTS := t.buffer.Transaction.StatementTS()
	if x.pinned != nil {
		readTS = x.pinned.rows.StatementTS()
	}
	for _, table := range tables {
		if !slices.ContainsFunc(t.tableReads, func(read catalog.TableRead) bool { return read.Table == table }) {
			t.tableReads = append(t.tableReads, catalog.TableRead{Table: table, ReadTS: readTS})
		}
	}
	return nil
}

// lockTables locks committed tables, and reports whether any was not locked yet. With mayAdvance, it then takes a new snapshot.
func (x *execution) lockTables(tables []*catalog.Relation, mayAdvance bool) (isNew bool, err error) {
	locks := &x.session.transaction.tableLocks
	if !slices.ContainsFunc(tables, func(table *catalog.Relation) bool { return !locks.Holds(table) }) {
		return false, nil
	}
	if err := x.session.prepareTableWait(x.ctx, tables); err != nil {
		return true, err
	}
	err = x.session.runLockWait(x.ctx, func(ctx context.Context) error { return x.Cluster().Catalog.LockTables(ctx, locks, tables) })
	if err != nil || !mayAdvance {
		return true, err
	}
	return true, x.advanceToPresent()
}

// waitForLockedTargets holds back a transaction's first write while another has locked its table, and then takes a new
// snapshot. The transaction would otherwise fail at its commit. A later write does not wait, because it holds row locks.
func (x *execution) waitForLockedTargets(planned *cachedPlan) (hasWaited bool, err error) {
	t, definitions := &x.session.transaction, x.Cluster().Catalog
	if !hasStatementSnapshots(x.settings) || x.pinned != nil || t.isProvisional || planned.target == nil && len(planned.ListLocks()) == 0 ||
		t.buffer.Transaction.HasWrites() || t.buffer.Transaction.MarkLocks() > 0 || !t.tableLocks.IsEmpty() {
		return false, nil
	}
	// The commit of a pipeline also waits for the table, and its client cannot tell the difference.
	if !t.buffer.DefersConditions && !x.isWriteOnlyPipeline() {
		if err := definitions.ObserveLocks(x.ctx); err != nil {
			return false, err
		}
	}
	if !definitions.HasTableLocks() {
		return false, nil
	}
	var targets []*catalog.Relation
	if planned.target != nil {
		targets = append(targets, planned.target)
	}
	for _, lock := range planned.ListLocks() {
		targets = append(targets, x.snapshot.LookupTable(lock.Table))
	}
	if !definitions.IsAnyLocked(targets) {
		return false, nil
	}
	if err := x.session.waitForTables(x.ctx, targets); err != nil {
		return false, err
	}
	return true, x.advanceToPresent()
}

func (s *Session) waitForTables(ctx context.Context, tables []*catalog.Relation) error {
	return s.runLockWait(ctx, func(ctx context.Context) error { return s.engine.config.Catalog.WaitForTables(ctx, tables) })
}

// runLockWait applies lock_timeout to wait.
func (s *Session) runLockWait(ctx context.Context, wait func(context.Context) error) error {
	if s.settings.LockTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, s.settings.LockTimeout, txn.ErrLockTimeout)
		defer cancel()
	}
	err := wait(ctx)
	if err != nil && errors.Is(context.Cause(ctx), txn.ErrLockTimeout) {
		return txn.ErrLockTimeout
	}
	return err
}

// prepareTableWait releases the row locks if another transaction has locked one of tables, because that one may wait for them.
func (s *Session) prepareTableWait(ctx context.Context, tables []*catalog.Relation) error {
	if err := s.engine.config.Catalog.ObserveLocks(ctx); err != nil {
		return err
	}
	if t := &s.transaction; s.engine.config.Catalog.IsAnyLocked(slices.DeleteFunc(slices.Clone(tables), t.tableLocks.Holds)) {
		return t.buffer.AbandonLocks()
	}
	return nil
}

// advanceToPresent gives the statement a snapshot with every write that was acknowledged before the call.
func (x *execution) advanceToPresent() error {
	x.session.DiscardSpareSnapshot()
	err := x.advanceSnapshot()
	x.snapshot = x.session.transaction.snapshot
	return err
}

// mayReplaceSnapshot reports whether a statement that has not acquired its snapshot yet may take several.
func (x *execution) mayReplaceSnapshot() bool {
	return x.session.transaction.snapshot == nil || hasStatementSnapshots(x.settings)
}

// runLock runs LOCK. It stores each definition again, so that the commit fails if the lock was lost.
func (x *execution) runLock(node *pg.LockStmt) error {
	const command = "LOCK TABLE"
	t, mayAdvance := &x.session.transaction, x.mayReplaceSnapshot()
	if t.state == stateImplicit && x.isFinal && x.isOnlyStatement() {
		return x.session.requireTransactionBlock(command)
	}
	if err := x.acquireSnapshot(); err != nil {
		return err
	}
	switch {
	case node.Mode == accessShareLockMode: // A snapshot needs no lock to keep its tables.
		_, err := x.listLockTargets(node, privilege.Select)
		return err
	case node.Mode < shareLockMode || node.Nowait:
		return sqlerror.Unsupported("LOCK with NOWAIT, or in a mode between ACCESS SHARE and SHARE")
	}
	return x.runWriteLock(command, node, mayAdvance)
}

func (x *execution) runWriteLock(command string, node *pg.LockStmt, mayAdvance bool) (err error) {
	if err := x.checkWritable(command); err != nil {
		return err
	}
	var tables []*catalog.Relation
	// A name may denote another table after the wait.
	for isNew := true; isNew; {
		if tables, err = x.listLockTargets(node, privilege.Update|privilege.Delete|privilege.Truncate); err != nil {
			return err
		}
		if isNew, err = x.lockTables(tables, mayAdvance); err != nil {
			return err
		}
	}
	return x.editCatalogUnchecked(command, func(editor *catalog.Editor) (err error) {
		for i := 0; i < len(tables) && err == nil; i++ {
			err = editor.Put(*editor.Snapshot().LookupID(tables[i].ID))
		}
		return err
	})
}

// countLocks changes the definitions that LOCK has stored, if the transaction has written rows. PostgreSQL's LOCK
// waits for the open transactions that have written its table. Here they come later, and what they have read
// may lack these rows, so they must be rerun or fail.
func (s *Session) countLocks() error {
	t := &s.transaction
	editor := s.engine.config.Catalog.NewEditor(t.buffer.Transaction, t.snapshot)
	for _, table := range t.snapshot.ListChangedTables() {
		if locked := *table; len(t.writtenTables) > 0 && t.snapshot.HasDefinition(table) {
			locked.LockCount++
			if err := editor.Put(locked); err != nil {
				return err
			}
		}
	}
	t.snapshot = editor.Snapshot()
	return nil
}

// listLockTargets returns the committed definitions of the tables of node. The role needs one of accepted on each.
func (x *execution) listLockTargets(node *pg.LockStmt, accepted privilege.Set) (tables []*catalog.Relation, err error) {
	for _, name := range node.Relations {
		table, err := ddl.LookupRelation(x.snapshot, x.SearchPath(), name.GetRangeVar(), "table")
		if err != nil {
			return nil, err
		}
		if x.getPrivileges(table)&accepted == 0 {
			return nil, newPermissionError(table)
		}
		if committed := x.snapshot.WithoutUncommittedChanges().LookupID(table.ID); committed != nil {
			tables = append(tables, committed)
		}
	}
	return tables, nil
}
