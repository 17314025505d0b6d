package planner

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/parser"
)

// getTargetName returns the name of a select list item, as PostgreSQL derives it.
func (b *binder) getTargetName(target *pg.ResTarget) string {
	if target.Name != "" {
		return target.Name
	}
	if name, _ := b.deriveName(target.Val); name != "" {
		return name
	}
	return "?column?"
}

func getLastName(names []*pg.Node) string { return parser.ListNames(names)[len(names)-1] }

// deriveName returns the name of an expression, or "". A fallback name, such as
// the type of a cast, yields to the name of an enclosing cast or CASE.
func (b *binder) deriveName(node *pg.Node) (name string, isFallback bool) {
	switch n := node.GetNode().(type) {
	case *pg.Node_ColumnRef:
		return getLastName(n.ColumnRef.Fields), false
	case *pg.Node_FuncCall:
		return getLastName(n.FuncCall.Funcname), false
	case *pg.Node_AIndirection:
		if field := getLastName(n.AIndirection.Indirection); field != "" {
			return field, false
		}
		return b.deriveName(n.AIndirection.Arg)
	case *pg.Node_CollateClause:
		return b.deriveName(n.CollateClause.Arg)
	case *pg.Node_TypeCast:
		return b.deriveNameOr(n.TypeCast.Arg, getLastName(n.TypeCast.TypeName.Names))
	case *pg.Node_CaseExpr:
		return b.deriveNameOr(n.CaseExpr.Defresult, "case")
	case *pg.Node_SubLink:
		name = b.deriveSubqueryName(n.SubLink)
		return name, name == ""
	case *pg.Node_AExpr:
		if n.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF {
			return "nullif", false
		}
	case *pg.Node_AArrayExpr:
		return "array", false
	case *pg.Node_CoalesceExpr:
		return "coalesce", false
	case *pg.Node_GroupingFunc:
		return "grouping", false
	case *pg.Node_MinMaxExpr:
		return getMinMaxName(n.MinMaxExpr), false
	case *pg.Node_SqlvalueFunction:
		return getValueFunctionName(n.SqlvalueFunction), false
	}
	return "", true
}

func (b *binder) deriveNameOr(node *pg.Node, fallback string) (name string, isFallback bool) {
	if name, isFallback = b.deriveName(node); isFallback {
		return fallback, true
	}
	return name, false
}

func (b *binder) deriveSubqueryName(link *pg.SubLink) string {
	switch link.SubLinkType {
	case pg.SubLinkType_EXISTS_SUBLINK:
		return "exists"
	case pg.SubLinkType_ARRAY_SUBLINK:
		return "array"
	case pg.SubLinkType_EXPR_SUBLINK:
		return b.subqueryNames[link]
	}
	return ""
}
