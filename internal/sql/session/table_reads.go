package session

import (
	"cmp"
	"context"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
)

// recordTableReads notes the tables that planned uses, in case the transaction changes them.
// Even a write by primary key may only read its row, and then conflicts with no other write.
func (x *execution) recordTableReads(planned *cachedPlan) {
	t := &x.session.transaction
	isBlindInsert := planned.Write != nil && planned.Write.Kind == planner.Insert && planned.Query == nil && planned.Columns == nil
	for _, dependency := range planned.Dependencies {
		if dependency.Table == nil || !dependency.IsStored {
			continue
		}
		read := catalog.TableRead{StorageID: dependency.Table.ID, ReadTS: x.getReadTS()}
		// ROLLBACK TO may undo the transaction's own TRUNCATE or RENAME, so only the committed definition counts.
		committed := x.snapshot.WithoutUncommittedChanges().LookupID(planned.relations[dependency.Name].ID)
		if !isBlindInsert && committed != nil && committed.Table.ID == read.StorageID && !slices.Contains(t.readTables, committed) {
			t.readTables = append(t.readTables, committed)
		}
		if index := slices.IndexFunc(t.tableReads, func(other catalog.TableRead) bool { return other.StorageID == read.StorageID }); index < 0 {
			t.tableReads = append(t.tableReads, read)
		} else {
			t.tableReads[index].ReadTS = min(t.tableReads[index].ReadTS, read.ReadTS)
		}
	}
}

func (x *execution) getReadTS() protocol.Timestamp {
	if x.pinned != nil {
		return x.pinned.rows.ReadTS()
	}
	return x.session.transaction.buffer.Transaction.GetStatementTS()
}

// recordDependencies follows recordTableReads and the run of planned, which has written rowCount rows.
func (x *execution) recordDependencies(planned *cachedPlan, rowCount int64) {
	t, write := &x.session.transaction, planned.Write
	// These depend only on the rows that they write, so a concurrent write conflicts by its key.
	isKeyWrite := write != nil && planned.Query == nil && write.OnConflict == nil &&
		(write.Kind == planner.Insert || rowCount == 1 && planned.Columns == nil)
	use := catalog.StatementUse{
		ReadTS: x.getReadTS(), IsQuery: !isKeyWrite, IsPlainSelect: write == nil && len(planned.Locks) == 0,
		ReturnsRows: planned.Columns != nil, FollowsChange: t.hasChangedTable,
	}
	usesChangedTable := false
	for _, dependency := range planned.Dependencies {
		if dependency.Table == nil || !dependency.IsStored {
			continue
		}
		isSource := write != nil && dependency.Table.ID != write.Table.ID
		usesChangedTable = usesChangedTable || isSource && !t.isUnchanged(planned.relations[dependency.Name])
		for i := range t.tableReads {
			if read := &t.tableReads[i]; read.StorageID == dependency.Table.ID {
				read.RecordStatement(use)
				read.IsExported = read.IsExported || isSource
			}
		}
	}
	if write == nil {
		return
	}
	// A write of an unchanged table by key is how migration tools record their version.
	if !isKeyWrite || !t.isUnchanged(planned.target) {
		t.countSelects()
	}
	t.recordWrite(planned.target, write.AssignedColumns, usesChangedTable)
}

// isUnchanged reports whether table has its committed definition.
func (t *transaction) isUnchanged(table *catalog.Relation) bool {
	return !t.snapshot.HasUncommittedChanges() || t.snapshot.WithoutUncommittedChanges().HasDefinitions([]*catalog.Relation{table})
}

func (t *transaction) countSelects() {
	for i := range t.tableReads {
		t.tableReads[i].CountSelects()
	}
}

// migrationState is the part of the input of planReadChecks that ROLLBACK TO restores.
type migrationState struct {
	hasVisibleWrite, hasChangedTable bool
	lockedReads                      map[keys.TableID]catalog.LockedRead
}

func (t *transaction) saveMigrationState() migrationState {
	if !t.hasChangedTable {
		return migrationState{}
	}
	saved := migrationState{t.hasVisibleWrite, true, map[keys.TableID]catalog.LockedRead{}}
	for _, read := range t.tableReads {
		saved.lockedReads[read.StorageID] = read.LockedRead // The last entry of a table is the oldest, and has all its statements.
	}
	return saved
}

func (t *transaction) restoreMigrationState(saved migrationState) {
	t.hasVisibleWrite, t.hasChangedTable = saved.hasVisibleWrite, saved.hasChangedTable
	for i, read := range t.tableReads {
		t.tableReads[i].LockedRead = saved.lockedReads[read.StorageID]
	}
}

// recordWrite sets hasVisibleWrite for a write of table. assignedColumns is empty, except for an UPDATE.
func (t *transaction) recordWrite(table *catalog.Relation, assignedColumns []int, usesChangedTable bool) {
	if !t.hasChangedTable || t.hasVisibleWrite || t.snapshot.IsNewTable(table) {
		return
	}
	if t.isUnchanged(table) {
		t.hasVisibleWrite = usesChangedTable
		return
	}
	committed := t.snapshot.WithoutUncommittedChanges()
	t.hasVisibleWrite = len(assignedColumns) == 0 || slices.ContainsFunc(assignedColumns, func(ordinal int) bool {
		return table.Table.Columns[ordinal].ID <= committed.LookupID(table.ID).Table.LastColumnID
	})
}

// attributeToWriter replaces err by a conflict if it depends on rows, and a writer of a changed table has already failed the read checks.
// In PostgreSQL that writer would wait, so the statement could not meet its rows.
func (x *execution) attributeToWriter(err error) error {
	s, t := x.session, &x.session.transaction
	if err == nil || !t.hasChangedTable || !hasErrorClass(err, "21", "22", "23") {
		return err
	}
	return cmp.Or(x.Cluster().Catalog.CheckReadsUnlocked(x.ctx, t.buffer.Transaction, s.planReadChecks(x.ctx)), err)
}

// planReadChecks returns the conditions for the commit of the transaction's changes of the catalog.
func (s *Session) planReadChecks(ctx context.Context) catalog.ReadChecks {
	t := &s.transaction
	names, environment := s.engine.newNameResolver(ctx, t.snapshot), &s.newExecution(ctx, call{settings: s.settings}, nil).environment
	return t.snapshot.PlanReadChecks(catalog.Migration{
		Reads: t.tableReads, WrittenTables: t.writtenTables, HasVisibleWrite: t.hasVisibleWrite,
		HasMissingValueAsDefault: func(table *schema.Table, ordinal int) bool {
			bound, err := planner.BindDefault(names, table, ordinal)
			if err != nil || !isConstantDefault(bound) {
				return false
			}
			value, err := bound.Evaluate(environment, nil)
			return err == nil && value == table.Columns[ordinal].MissingValue
		},
	})
}

// isConstantDefault excludes the functions of the session, and those without arguments, such as now.
func isConstantDefault(bound *expr.Expr) bool {
	return !bound.IsVolatile() && bound.IsSerializable() &&
		!bound.Contains(func(node *expr.Expr) bool { return node.Function != nil && len(node.Arguments) == 0 })
}
