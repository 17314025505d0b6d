package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sqlerror"
)

func (b *binder) bindJoin(outer *scope, preceding namespace, join *pg.JoinExpr) source {
	b.builder.usesAllColumns = b.builder.usesAllColumns || join.IsNatural
	left := b.bindFromItem(outer, preceding, join.Larg)
	right := b.bindFromItem(outer, preceding.merge(left.namespace), join.Rarg)
	keepsLeft := join.Jointype == pg.JoinType_JOIN_LEFT || join.Jointype == pg.JoinType_JOIN_FULL
	keepsRight := join.Jointype == pg.JoinType_JOIN_RIGHT || join.Jointype == pg.JoinType_JOIN_FULL
	if keepsRight && right.node.Outer.Intersects(left.node.Outputs) {
		fail(sqlerror.InvalidColumnReference, "the right side of a RIGHT or FULL JOIN cannot refer to its left side")
	}
	for _, entry := range left.entries {
		entry.isNullable = entry.isNullable || keepsRight
	}
	for _, entry := range right.entries {
		entry.isNullable = entry.isNullable || keepsLeft
	}

	joined := source{namespace: left.merge(right.namespace)}
	on := &scope{parent: outer, namespace: joined.namespace, clause: clause{"JOIN conditions", subqueries}}
	condition := b.bindCondition(on, "JOIN/ON", join.Quals)
	usingNames := listUsingNames(join, left.columns, right.columns)
	var merged []namedValue
	for _, name := range usingNames {
		leftValue, rightValue := findUsingColumn(left.columns, name, "left"), findUsingColumn(right.columns, name, "right")
		values, _, err := b.resolver.CoerceToCommonType("JOIN/USING", leftValue, rightValue)
		value := must(values, err)[0]
		if keepsLeft && keepsRight {
			value = b.values.declareCommonType(must(b.resolver.Coalesce(values...)), leftValue, rightValue)
		} else if keepsRight || (!keepsLeft && value != leftValue && values[1] == rightValue) {
			value = values[1] // An inner join prefers the column that needs no conversion.
		}
		merged = append(merged, namedValue{name: name, value: value})
		condition = expr.NewAnd(condition, must(b.resolver.Operator("=", leftValue, rightValue)))
	}

	switch {
	case keepsLeft && keepsRight:
		joined.node = b.builder.joinOuter(plan.FullJoin, left.node, right.node, condition)
	case keepsLeft:
		joined.node = b.builder.joinOuter(plan.LeftJoin, left.node, right.node, condition)
	case keepsRight:
		joined.node = b.builder.joinOuter(plan.LeftJoin, right.node, left.node, condition)
	default:
		joined.node = b.builder.addFilter(logical.NewJoin(plan.InnerJoin, left.node, right.node), condition)
	}
	using := b.builder.newSource(relation{node: joined.node, columns: merged}, rangeEntry{}, join.JoinUsingAlias)
	joined.node = using.node
	joined.columns = slices.Concat(using.columns,
		slices.DeleteFunc(joined.columns, func(column namedValue) bool { return slices.Contains(usingNames, column.name) }))
	if join.JoinUsingAlias != nil {
		joined.namespace = joined.merge(namespace{entries: using.entries})
	}
	if join.Alias != nil {
		joined.namespace = newNamespace(rangeEntry{columns: joined.columns}, join.Alias)
	}
	return joined
}

// listUsingNames returns the columns of USING or NATURAL.
func listUsingNames(join *pg.JoinExpr, left, right []namedValue) []string {
	names := parser.ListNames(join.UsingClause)
	for i, name := range names {
		if slices.Contains(names[:i], name) {
			fail(sqlerror.DuplicateColumn, "column name %q appears more than once in USING clause", name)
		}
	}
	for _, column := range left {
		if join.IsNatural && !column.isHidden && findColumn(right, column.name) != nil {
			names = append(names, column.name)
		}
	}
	return names
}

func findUsingColumn(columns []namedValue, name, side string) *expr.Expr {
	value := findColumn(columns, name)
	if value == nil {
		fail(sqlerror.UndefinedColumn, "column %q specified in USING clause does not exist in %s table", name, side)
	}
	return value
}

// joinOuter builds an outer join. A subquery in condition is joined to the side
// that it refers to. If it refers to both, the condition becomes a correlated
// filter on right.
func (pb *planBuilder) joinOuter(kind plan.JoinKind, left, right *logical.Node, condition *expr.Expr) *logical.Node {
	for id := range logical.CollectColumns(condition).All() {
		if _, isDeferred := pb.deferred[id]; !isDeferred {
			continue
		}
		column := pb.columns.GetColumn(id)
		switch needed := pb.collectInputColumns(column); {
		case !needed.Intersects(left.Outputs):
			right = pb.attachDeferred(right, logical.CollectColumns(column))
		case !needed.Intersects(right.Outputs):
			left = pb.attachDeferred(left, logical.CollectColumns(column))
		default:
			rejectIf(kind == plan.FullJoin, "a subquery that refers to both sides of a FULL JOIN in its condition")
			right = pb.attachDeferred(right, logical.CollectColumns(column))
		}
	}
	return logical.NewJoin(kind, left, right, condition)
}
