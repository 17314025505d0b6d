package planner

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/parser"
)

// subqueryNamer is deriveName for a subquery.
type subqueryNamer func(*pg.SubLink) (name string, isFallback bool)

// nameTarget returns the name of a bound select list item, as PostgreSQL derives it. Stored SQL keeps the rule of the first releases,
// which read only the syntax of a subquery: another name could change what its ORDER BY or an enclosing query refers to.
func (b *binder) nameTarget(target *pg.ResTarget) string {
	name, storedName := getTargetName(target, b.nameBoundSubquery), getTargetName(target, nameStoredSubquery)
	if name == storedName {
		return name
	} else if b.names.isStored {
		name = storedName
	}
	if b.neededAliases != nil && len(b.names.expandingViews) == 0 {
		b.neededAliases[target.Location] = name
	}
	return name
}

func (b *binder) nameBoundSubquery(link *pg.SubLink) (name string, isFallback bool) {
	if name, isScalar := b.subqueryNames[link]; isScalar {
		return name, false
	}
	name = deriveSubqueryName(link)
	return name, name == ""
}

func nameStoredSubquery(link *pg.SubLink) (name string, isFallback bool) {
	return deriveSubqueryName(link), false
}

// getTargetName returns the name of a select list item.
func getTargetName(target *pg.ResTarget, nameSubquery subqueryNamer) string {
	if target.Name != "" {
		return target.Name
	}
	if name, _ := deriveName(target.Val, nameSubquery); name != "" {
		return name
	}
	return "?column?"
}

func getLastName(names []*pg.Node) string { return parser.ListNames(names)[len(names)-1] }

// deriveName returns the name of an expression, or "". A fallback name, such as
// the type of a cast, yields to the name of an enclosing cast or CASE.
func deriveName(node *pg.Node, nameSubquery subqueryNamer) (name string, isFallback bool) {
	switch n := node.GetNode().(type) {
	case *pg.Node_ColumnRef:
		return getLastName(n.ColumnRef.Fields), false
	case *pg.Node_FuncCall:
		return getLastName(n.FuncCall.Funcname), false
	case *pg.Node_AIndirection:
		if field := getLastName(n.AIndirection.Indirection); field != "" {
			return field, false
		}
		return deriveName(n.AIndirection.Arg, nameSubquery)
	case *pg.Node_CollateClause:
		return deriveName(n.CollateClause.Arg, nameSubquery)
	case *pg.Node_TypeCast:
		return deriveNameOr(n.TypeCast.Arg, getLastName(n.TypeCast.TypeName.Names), nameSubquery)
	case *pg.Node_CaseExpr:
		return deriveNameOr(n.CaseExpr.Defresult, "case", nameSubquery)
	case *pg.Node_SubLink:
		return nameSubquery(n.SubLink)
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

func deriveNameOr(node *pg.Node, fallback string, nameSubquery subqueryNamer) (name string, isFallback bool) {
	if name, isFallback = deriveName(node, nameSubquery); isFallback {
		return fallback, true
	}
	return name, false
}

func deriveSubqueryName(link *pg.SubLink) string {
	switch link.SubLinkType {
	case pg.SubLinkType_EXISTS_SUBLINK:
		return "exists"
	case pg.SubLinkType_ARRAY_SUBLINK:
		return "array"
	case pg.SubLinkType_EXPR_SUBLINK:
		query := link.Subselect.GetSelectStmt()
		for query.Larg != nil {
			query = query.Larg
		}
		if len(query.TargetList) > 0 {
			return getTargetName(query.TargetList[0].GetResTarget(), nameStoredSubquery)
		}
	}
	return ""
}

// NameExpression returns the name that an index gives to a column with the expression node.
func NameExpression(node *pg.Node) string {
	name, _ := deriveName(node, nameStoredSubquery)
	return cmp.Or(name, "expr")
}
