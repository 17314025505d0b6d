package subscription

import (
	"fmt"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// firstUserOID is the lowest object ID whose meaning differs between servers.
const firstUserOID = 10000

// MatchTable returns the table that receives a published one. It fails unless that can store each value of columns unchanged.
func MatchTable(snapshot *catalog.Snapshot, schemaName, name string, columns []Column) (*schema.Table, error) {
	relation := snapshot.Lookup(schemaName, name)
	if relation == nil || relation.Table == nil {
		return nil, sqlerror.New(sqlerror.UndefinedTable, "the published table %q does not exist here", schema.FormatName(schemaName, name)).
			WithHint("Create or rename it as on the publisher.")
	}
	for _, column := range columns {
		ordinal, isFound := relation.Table.FindColumn(column.Name)
		if !isFound {
			return nil, sqlerror.New(sqlerror.UndefinedColumn, "table %q lacks the published column %q", relation.FormatName(), column.Name).
				WithHint("Add or rename the column as on the publisher.")
		}
		if localType := relation.Table.Columns[ordinal].Type; !canStore(localType, column) {
			return nil, sqlerror.New(sqlerror.DatatypeMismatch, "column %q of table %q has the type %s here, and %s on the publisher",
				column.Name, relation.FormatName(), localType, describeType(column)).WithHint("Give it the publisher's type, or text.")
		}
	}
	return relation.Table, nil
}

// canStore reports whether localType rounds and truncates no value of column. The text of a user's type is checked when it is read.
func canStore(localType types.Type, column Column) bool {
	switch {
	case localType == types.Text:
		return true
	case column.TypeOID >= firstUserOID:
		return localType.Typmod() < 0 || localType.OID() >= firstUserOID
	default:
		return localType.OID() == column.TypeOID && (localType.Typmod() < 0 || localType.Typmod() == column.Modifier)
	}
}

func describeType(column Column) string {
	if known, isKnown := types.LookupOID(column.TypeOID); isKnown {
		known.Modifier = column.Modifier + 1
		return known.String()
	}
	return fmt.Sprint("the type with the OID ", column.TypeOID)
}
