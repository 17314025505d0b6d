package parser

import (
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// FormatOption returns the text of the argument of a COPY or EXPLAIN option. An absent one means true.
func FormatOption(argument *pg.Node) string {
	switch value := argument.GetNode().(type) {
	case nil:
		return "true"
	case *pg.Node_Boolean:
		return strconv.FormatBool(value.Boolean.Boolval)
	case *pg.Node_Integer:
		return strconv.Itoa(int(value.Integer.Ival))
	case *pg.Node_Float:
		return value.Float.Fval
	case *pg.Node_AStar:
		return "*"
	case *pg.Node_List:
		return strings.Join(ListNames(value.List.Items), ".")
	default:
		return argument.GetString_().GetSval()
	}
}

// IsSnapshotOption reports whether option is the storage parameter by which CREATE TABLE AS reads a named snapshot.
func IsSnapshotOption(option *pg.Node) bool {
	definition := option.GetDefElem()
	return definition.GetDefnamespace() == "" && definition.GetDefname() == "snapshot"
}
