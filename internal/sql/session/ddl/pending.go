package ddl

import (
	"context"
	"slices"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
)

// Pending lists the indexes and constraints that a transaction has added to one table, and
// that the table's existing rows have not been checked against.
type Pending struct {
	Relation *catalog.Relation
	Indexes  []schema.Index
	Checks   []schema.Check
}

// ListPending returns what the uncommitted changes of snapshot leave to a Builder.
func ListPending(snapshot *catalog.Snapshot) []Pending {
	return listPendingSince(snapshot.WithoutUncommittedChanges(), snapshot)
}

// ListNewConstraints returns what is pending in snapshot and absent from earlier, if older rows can violate it.
func ListNewConstraints(earlier, snapshot *catalog.Snapshot) []Pending {
	return slices.DeleteFunc(listPendingSince(earlier, snapshot), func(pending Pending) bool {
		return !pending.CanBeViolated() || snapshot.IsNewTable(pending.Relation)
	})
}

// GetBuiltTable returns relation.Table as it is once the builds of the uncommitted changes of snapshot have succeeded.
func GetBuiltTable(snapshot *catalog.Snapshot, relation *catalog.Relation) *schema.Table {
	pending := findPendingSince(snapshot.WithoutUncommittedChanges(), relation)
	if pending == nil {
		return relation.Table
	}
	table := relation.Table.Clone()
	pending.markValid(table)
	return table
}

// ListUnconstrainedTables returns the tables that have a pending constraint in earlier and lack it, or their rows, in snapshot.
func ListUnconstrainedTables(earlier, snapshot *catalog.Snapshot) (tables []*catalog.Relation) {
	for _, pending := range ListPending(earlier) {
		if pending.CanBeViolated() && pending.findTable(snapshot) == nil {
			tables = append(tables, pending.Relation)
		}
	}
	return tables
}

func listPendingSince(earlier, snapshot *catalog.Snapshot) (all []Pending) {
	for _, relation := range snapshot.ListRelations() {
		if pending := findPendingSince(earlier, relation); pending != nil {
			all = append(all, *pending)
		}
	}
	return all
}

// findPendingSince returns nil if earlier has all that is pending in relation.
func findPendingSince(earlier *catalog.Snapshot, relation *catalog.Relation) *Pending {
	previous := earlier.LookupID(relation.ID)
	if relation.Table == nil || previous == relation {
		return nil
	}
	previousTable := &schema.Table{}
	if previous != nil {
		previousTable = previous.Table
	}
	pending := &Pending{Relation: relation}
	for _, index := range relation.Table.Indexes {
		if index.IsBuilding && !slices.Contains(previousTable.ListStorageIDs(), index.ID) {
			pending.Indexes = append(pending.Indexes, index)
		}
	}
	for _, check := range relation.Table.Checks {
		if check.IsValidating && !containsCheck(previousTable.Checks, check) {
			pending.Checks = append(pending.Checks, check)
		}
	}
	if len(pending.Indexes)+len(pending.Checks) == 0 {
		return nil
	}
	return pending
}

// CanBuildOnline reports whether the changes of editor can commit before their build: either a failure can
// undo all of them, because they only add pending indexes and constraints to one table, or it need not undo any.
func CanBuildOnline(editor *catalog.Editor) bool {
	all := ListPending(editor.Snapshot())
	if len(all) != 1 || editor.Snapshot().IsNewTable(all[0].Relation) {
		return false
	}
	undone := tableBuilder{relation: *all[0].Relation, table: all[0].Relation.Table.Clone()}
	undone.relation.Table = undone.table
	all[0].removeFrom(undone.table)
	undone.removeOrphanedComments()
	return all[0].IsOnlyReferencedKey() || editor.IsUndoneBy(undone.relation)
}

// IsOnlyReferencedKey reports whether p is just the index of a referenced key. Foreign keys hold without that index, so its build never fails a commit.
func (p Pending) IsOnlyReferencedKey() bool {
	return len(p.Checks) == 0 && len(p.Indexes) == 1 && p.Indexes[0].IsReferencedKey()
}

// CanBeViolated reports whether existing rows can make the build fail.
func (p Pending) CanBeViolated() bool {
	return len(p.Checks) > 0 || slices.ContainsFunc(p.Indexes, func(index schema.Index) bool { return index.IsUnique && !index.IsReferencedKey() })
}

var errChangedDuringBuild = sqlerror.New(sqlerror.ObjectNotInPrerequisiteState,
	"the table was dropped or truncated, or the index or constraint dropped, while it was being built")

// findTable returns the table in snapshot if that still has its rows and all that is pending, or nil.
func (p Pending) findTable(snapshot *catalog.Snapshot) *catalog.Relation {
	relation := snapshot.LookupID(p.Relation.ID)
	if relation == nil || relation.Table.ID != p.Relation.Table.ID {
		return nil
	}
	if slices.ContainsFunc(p.Indexes, func(index schema.Index) bool { return !slices.Contains(relation.Table.ListStorageIDs(), index.ID) }) ||
		slices.ContainsFunc(p.Checks, func(check schema.Check) bool { return !containsCheck(relation.Table.Checks, check) }) {
		return nil
	}
	return relation
}

// isValid reports whether another transaction has made all that is pending valid: a TRUNCATE, or a second build.
func (p Pending) isValid(snapshot *catalog.Snapshot) bool {
	relation := snapshot.LookupID(p.Relation.ID)
	if relation == nil {
		return false
	}
	table := relation.Table
	return table.ID != p.Relation.Table.ID || !slices.ContainsFunc(p.Indexes, func(index schema.Index) bool {
		found := relation.FindIndex(index.ID)
		return found == nil || found.Index.IsBuilding
	}) && !slices.ContainsFunc(p.Checks, func(check schema.Check) bool {
		return !slices.ContainsFunc(table.Checks, func(found schema.Check) bool { return isSameCheck(found, check) && !found.IsValidating }) &&
			!slices.ContainsFunc(table.Columns, func(column schema.Column) bool { return column.ID == check.NotNullColumnID && column.NotNull })
	})
}

// publish makes the pending indexes and constraints ordinary ones.
func (p Pending) publish(ctx context.Context, editor *catalog.Editor) error {
	relation := p.findTable(editor.Snapshot())
	if relation == nil {
		return errChangedDuringBuild
	}
	return editTable(ctx, editor, relation, p.markValid)
}

// discard removes what is left of the pending indexes and constraints.
func (p Pending) discard(ctx context.Context, editor *catalog.Editor) error {
	if relation := editor.Snapshot().LookupID(p.Relation.ID); relation != nil {
		return editTable(ctx, editor, relation, p.removeFrom)
	}
	return nil
}

// discardRedundantChecks requires isValid. It removes the pending checks of the columns that another transaction has made NOT NULL.
func (p Pending) discardRedundantChecks(ctx context.Context, editor *catalog.Editor) error {
	redundant := Pending{Relation: editor.Snapshot().LookupID(p.Relation.ID)}
	for _, check := range redundant.Relation.Table.Checks {
		if check.IsValidating && p.hasCheck(check) {
			redundant.Checks = append(redundant.Checks, check)
		}
	}
	if len(redundant.Checks) == 0 {
		return nil
	}
	return redundant.discard(ctx, editor)
}

// editTable stores the next version of relation, with a change that nothing else depends on.
func editTable(ctx context.Context, editor *catalog.Editor, relation *catalog.Relation, edit func(*schema.Table)) error {
	builder, err := (&Executor{Editor: editor}).beginChange(ctx, relation)
	if err != nil {
		return err
	}
	edit(builder.table)
	builder.removeOrphanedComments()
	return editor.Put(builder.relation)
}

func (p Pending) markValid(table *schema.Table) {
	for i := range table.Indexes {
		table.Indexes[i].IsBuilding = table.Indexes[i].IsBuilding && !p.hasIndex(table.Indexes[i])
	}
	for i := range table.Columns {
		column := &table.Columns[i]
		column.NotNull = column.NotNull || slices.ContainsFunc(p.Checks, func(check schema.Check) bool { return check.NotNullColumnID == column.ID })
	}
	table.Checks = slices.DeleteFunc(table.Checks, func(check schema.Check) bool { return p.hasCheck(check) && check.NotNullColumnID != 0 })
	for i := range table.Checks {
		table.Checks[i].IsValidating = table.Checks[i].IsValidating && !p.hasCheck(table.Checks[i])
	}
}

func (p Pending) removeFrom(table *schema.Table) {
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index schema.Index) bool { return index.IsBuilding && p.hasIndex(index) })
	table.Checks = slices.DeleteFunc(table.Checks, p.hasCheck)
}

func (p Pending) hasIndex(index schema.Index) bool {
	return slices.ContainsFunc(p.Indexes, func(pending schema.Index) bool { return pending.ID == index.ID })
}

func (p Pending) hasCheck(check schema.Check) bool { return containsCheck(p.Checks, check) }

func containsCheck(checks []schema.Check, check schema.Check) bool {
	return slices.ContainsFunc(checks, func(other schema.Check) bool { return isSameCheck(other, check) })
}

func isSameCheck(a, b schema.Check) bool { return a.Name == b.Name && a.AddedVersion == b.AddedVersion }
