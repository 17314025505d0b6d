package settings

import (
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/sqlerror"
)

// FormatConstant returns the text of a constant in a SET statement.
func FormatConstant(constant *pg.A_Const) string {
	switch value := constant.Val.(type) {
	case *pg.A_Const_Ival:
		return strconv.Itoa(int(value.Ival.Ival))
	case *pg.A_Const_Fval:
		return value.Fval.Fval
	default:
		return constant.GetSval().GetSval()
	}
}

// FormatAssignment returns the value of SET name = value as the text that With takes.
func FormatAssignment(node *pg.VariableSetStmt) (string, error) {
	texts := make([]string, len(node.Args))
	for i, argument := range node.Args {
		constant := argument.GetAConst()
		if constant == nil {
			return "", sqlerror.Unsupported("SET %s to an expression", node.Name)
		}
		texts[i] = FormatConstant(constant)
		if node.Name == "search_path" {
			texts[i] = expr.QuoteIdentifier(texts[i])
		}
	}
	return strings.Join(texts, ", "), nil
}
