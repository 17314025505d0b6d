package subscription

import (
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
)

// MatchTable returns the table that receives a published one. It fails unless that can store each value of columns unchanged.
func MatchTable(snapshot *catalog.Snapshot, schemaName, name string, columns []Column) (*catalog.Relation, error) {
	relation := snapshot.Lookup(schemaName, name)
	if relation == nil || relation.Table == nil {
		return nil, sqlerror.New(sqlerror.UndefinedTable, "the published table %q does not exist here", schema.FormatName(schemaName, name)).
			WithHint("Create or rename it as on the publisher.")
	}
	for _, column := range columns {
		if _, err := matchColumn(relation, column); err != nil {
			return nil, err
		}
	}
	return relation, nil
}

// matchColumn returns the column of relation that receives column. relation may be nil.
func matchColumn(relation *catalog.Relation, column Column) (*schema.Column, error) {
	if relation == nil || relation.Table == nil {
		return nil, sqlerror.New(sqlerror.UndefinedTable, "the table of the published column %q does not exist here", column.Name)
	}
	ordinal, isFound := relation.Table.FindColumn(column.Name)
	if !isFound {
		return nil, sqlerror.New(sqlerror.UndefinedColumn, "table %q lacks the published column %q", relation.FormatName(), column.Name).
			WithHint("Add or rename the column as on the publisher.")
	}
	local := &relation.Table.Columns[ordinal]
	if !column.Type.isStorableIn(local.Type) {
		return nil, sqlerror.New(sqlerror.DatatypeMismatch, "column %q of table %q has the type %s here, and %s on the publisher",
			column.Name, relation.FormatName(), local.Type, column.Type.Name).WithHint("Give it the publisher's type, or text.")
	}
	return local, nil
}
