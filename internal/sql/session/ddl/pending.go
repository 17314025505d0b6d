package ddl

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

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
	// addedColumns holds the new columns of a statement that existing rows can make fail.
	addedColumns []schema.Column
}

// ListPending returns what the uncommitted changes of snapshot leave to a Builder.
func ListPending(snapshot *catalog.Snapshot) (all []Pending) {
	committed := snapshot.WithoutUncommittedChanges()
	for _, relation := range snapshot.ListRelations() {
		previous := committed.LookupID(relation.ID)
		if relation.Table == nil || previous == relation {
			continue
		}
		previousTable := &schema.Table{}
		if previous != nil {
			previousTable = previous.Table
		}
		pending := Pending{Relation: relation}
		for _, index := range relation.Table.Indexes {
			if index.IsBuilding && !slices.Contains(previousTable.ListStorageIDs(), index.ID) {
				pending.Indexes = append(pending.Indexes, index)
			}
		}
		for _, check := range relation.Table.Checks {
			if check.IsValidating && !slices.Contains(previousTable.Checks, check) {
				pending.Checks = append(pending.Checks, check)
			}
		}
		if pending.CanBeViolated() {
			pending.addedColumns = slices.DeleteFunc(slices.Clone(relation.Table.Columns), func(column schema.Column) bool {
				return column.ID <= previousTable.LastColumnID
			})
		}
		if len(pending.Indexes)+len(pending.Checks) > 0 {
			all = append(all, pending)
		}
	}
	return all
}

// CanBeViolated reports whether existing rows can make the build fail.
func (p Pending) CanBeViolated() bool {
	return len(p.Checks) > 0 || slices.ContainsFunc(p.Indexes, func(index schema.Index) bool { return index.IsUnique })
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
		slices.ContainsFunc(p.Checks, func(check schema.Check) bool { return !slices.Contains(relation.Table.Checks, check) }) {
		return nil
	}
	return relation
}

// publish makes the pending indexes and constraints ordinary ones.
func (p Pending) publish(ctx context.Context, editor *catalog.Editor) error {
	relation := p.findTable(editor.Snapshot())
	if relation == nil {
		return errChangedDuringBuild
	}
	builder, err := (&Executor{Editor: editor}).beginChange(ctx, relation)
	if err != nil {
		return err
	}
	table := builder.table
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
	return editor.Put(builder.relation)
}

// discard removes what is left of the pending indexes and constraints, and the columns that came with them.
func (p Pending) discard(ctx context.Context, executor *Executor) error {
	relation := executor.Editor.Snapshot().LookupID(p.Relation.ID)
	if relation == nil {
		return nil
	}
	return executor.changeTable(ctx, &pg.RangeVar{Relname: relation.Name}, false, false, func(builder *tableBuilder) error {
		table := builder.table
		table.Indexes = slices.DeleteFunc(table.Indexes, func(index schema.Index) bool { return index.IsBuilding && p.hasIndex(index) })
		table.Checks = slices.DeleteFunc(table.Checks, p.hasCheck)
		for _, added := range p.addedColumns {
			if ordinal := slices.IndexFunc(table.Columns, func(column schema.Column) bool { return column.ID == added.ID }); ordinal >= 0 {
				if err := builder.dropColumn(ordinal); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (p Pending) hasIndex(index schema.Index) bool {
	return slices.ContainsFunc(p.Indexes, func(pending schema.Index) bool { return pending.ID == index.ID })
}

func (p Pending) hasCheck(check schema.Check) bool { return slices.Contains(p.Checks, check) }
