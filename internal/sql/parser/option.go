package parser

import (
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sqlerror"
)

// FormatOption returns the value of an option of any statement as text. It fails if the value is absent or has no such form.
func FormatOption(option *pg.DefElem) (string, error) {
	switch value := option.Arg.GetNode().(type) {
	case nil:
		return "", sqlerror.New(sqlerror.SyntaxError, "%s requires a parameter", option.Defname)
	case *pg.Node_String_:
		return value.String_.Sval, nil
	case *pg.Node_Boolean:
		return strconv.FormatBool(value.Boolean.Boolval), nil
	case *pg.Node_Integer:
		return strconv.Itoa(int(value.Integer.Ival)), nil
	case *pg.Node_Float:
		return value.Float.Fval, nil
	case *pg.Node_AStar:
		return "*", nil
	case *pg.Node_List:
		return strings.Join(ListNames(value.List.Items), "."), nil
	case *pg.Node_TypeName: // The grammar reads a word without single quotes as the name of a type.
		if name := value.TypeName; len(name.Typmods)+len(name.ArrayBounds) == 0 && !name.Setof && !name.PctType {
			return strings.Join(ListNames(name.Names), "."), nil
		}
	}
	return "", sqlerror.New(sqlerror.SyntaxError, "%s requires a string, a name or a number", option.Defname)
}

// FormatBoolOption is FormatOption for an option that is true without a value.
func FormatBoolOption(option *pg.DefElem) (string, error) {
	if option.Arg == nil {
		return "true", nil
	}
	return FormatOption(option)
}

// IsSnapshotOption reports whether option is the storage parameter by which CREATE TABLE AS reads a named snapshot.
func IsSnapshotOption(option *pg.Node) bool {
	definition := option.GetDefElem()
	return definition.GetDefnamespace() == "" && definition.GetDefname() == "snapshot"
}
