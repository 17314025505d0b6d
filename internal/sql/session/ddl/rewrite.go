package ddl

import (
	"cmp"
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/tablepartition"
	"tessel/internal/types"
)

// Rewrite copies the rows of a table, whose definition has changed, to its new key prefix. The writer of the
// copy enforces every constraint and fills every index, so nothing of the table is pending.
type Rewrite struct {
	// Previous is the table before the statement.
	Previous *catalog.Relation
	// Insert has the new table as its target. Its query must be planned in the catalog before the statement.
	Insert *pg.Node
	// values and filledIDs are those of rowChange.
	values    map[schema.ColumnID]*pg.Node
	filledIDs []schema.ColumnID
}

// rowChange collects what the actions of one ALTER TABLE do to the existing rows.
type rowChange struct {
	// previous is the table before the statement.
	previous     *schema.Table
	needsRewrite bool
	actionCount  int
	// retypedNames has the columns with a new type. outdatedIDs has the tables and partitions that store the result of an
	// expression over one of them, and so are rewritten even without needsRewrite.
	retypedNames []string
	outdatedIDs  []keys.TableID
	// values has, by ID, the expressions over the previous row for the new and the converted columns.
	values map[schema.ColumnID]*pg.Node
	// filledIDs has the columns that get their values from a volatile default, or from a USING that is not repeatable.
	filledIDs []schema.ColumnID
}

func (c *rowChange) setValue(id schema.ColumnID, value *pg.Node) {
	if c.values == nil {
		c.values = map[schema.ColumnID]*pg.Node{}
	}
	c.values[id] = value
}

// recordNewColumn keeps the default of the column at ordinal, which a later action may replace.
func (b *tableBuilder) recordNewColumn(ordinal int) error {
	column := b.table.Columns[ordinal]
	value, err := planner.ParseQualifiedDefault(b.Catalog, column)
	b.rowChange.setValue(column.ID, value)
	return err
}

func newColumnReference(name string) *pg.Node {
	return pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(name)}, -1)
}

// replaceStorage gives the table and its indexes new key prefixes, without rows. Older snapshots keep reading the old ones.
func (b *tableBuilder) replaceStorage(ctx context.Context) (err error) {
	// The new version is an unused ID.
	b.table.ID = keys.TableID(b.table.Version)
	for i := range b.table.Indexes {
		if b.table.Indexes[i].ID, err = b.Editor.AllocateID(ctx); err != nil {
			return err
		}
	}
	// Without rows, whatever is being built is complete.
	Pending{Indexes: b.table.Indexes, Checks: slices.Clone(b.table.Checks)}.markValid(b.table)
	return nil
}

// changeRows follows the actions of an ALTER TABLE on named, a table of the catalog earlier. It rewrites or validates each table that stores its rows.
func (e *Executor) changeRows(ctx context.Context, earlier *catalog.Snapshot, named *catalog.Relation, change *rowChange) (err error) {
	namedTable := e.Editor.Snapshot().LookupID(named.ID).Table
	for _, previous := range earlier.AddPartitions([]*catalog.Relation{named}) {
		switch table := e.Editor.Snapshot().LookupID(previous.ID).Table; {
		case previous.IsPartitioned(): // Only its partitions have rows.
		case change.needsRewrite || slices.Contains(change.outdatedIDs, previous.ID):
			values := map[schema.ColumnID]*pg.Node{}
			var filledIDs []schema.ColumnID
			for i, ordinal := range tablepartition.MatchColumns(namedTable, table) {
				if value := change.values[namedTable.Columns[i].ID]; value != nil {
					values[table.Columns[ordinal].ID] = value
				}
				if slices.Contains(change.filledIDs, namedTable.Columns[i].ID) {
					filledIDs = append(filledIDs, table.Columns[ordinal].ID)
				}
			}
			if err = e.rewriteTable(ctx, previous, values); err == nil {
				e.Rewrites[len(e.Rewrites)-1].filledIDs = filledIDs
			}
		case len(change.retypedNames) > 0:
			err = e.revalidateChecks(table, change.retypedNames)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// rewriteTable replaces the storage of the table that was previous, and adds its Rewrite. values is rowChange.values.
func (e *Executor) rewriteTable(ctx context.Context, previous *catalog.Relation, values map[schema.ColumnID]*pg.Node) error {
	if previous.IsPartitioned() {
		return nil // Only its partitions have rows.
	}
	builder, err := e.beginChange(ctx, e.Editor.Snapshot().LookupID(previous.ID))
	if err != nil {
		return err
	}
	if err := builder.replaceStorage(ctx); err != nil {
		return err
	}
	name := &pg.RangeVar{Schemaname: previous.Schema, Relname: previous.Name, Inh: true}
	query := &pg.SelectStmt{Op: pg.SetOperation_SETOP_NONE, FromClause: []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: name}}}}
	insert := &pg.InsertStmt{
		Relation: &pg.RangeVar{Schemaname: previous.Schema, Relname: previous.Name, Inh: true}, Override: pg.OverridingKind_OVERRIDING_SYSTEM_VALUE,
		SelectStmt: &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}},
	}
	for i, column := range builder.table.Columns {
		builder.table.Columns[i].MissingValue = types.Null
		if column.IsHidden || column.Generated != "" {
			continue
		}
		insert.Cols = append(insert.Cols, pg.MakeResTargetNodeWithName(column.Name, -1))
		query.TargetList = append(query.TargetList, pg.MakeResTargetNodeWithVal(cmp.Or(values[column.ID], newColumnReference(column.Name)), -1))
	}
	e.Rewrites = append(e.Rewrites, Rewrite{Previous: previous, values: values, Insert: &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: insert}}})
	return builder.finish()
}
