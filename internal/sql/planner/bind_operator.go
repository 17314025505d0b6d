package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

func (b *binder) bindOperator(s *scope, node *pg.A_Expr) *expr.Expr {
	name := getBuiltinName(node.Name)
	switch node.Kind {
	case pg.A_Expr_Kind_AEXPR_OP, pg.A_Expr_Kind_AEXPR_LIKE, pg.A_Expr_Kind_AEXPR_ILIKE, pg.A_Expr_Kind_AEXPR_SIMILAR:
		if node.Lexpr == nil {
			return must(b.resolver.Operator(name, b.bindExpression(s, node.Rexpr)))
		}
		if link := node.Rexpr.GetSubLink(); link.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK && node.Lexpr.GetRowExpr() != nil {
			left := b.bindRow(s, node.Lexpr)
			return b.values.compareRows(name, left, b.bindRowSubquery(s, link, len(left)))
		}
		return b.values.compareRows(name, b.bindRow(s, node.Lexpr), b.bindRow(s, node.Rexpr))
	case pg.A_Expr_Kind_AEXPR_OP_ANY, pg.A_Expr_Kind_AEXPR_OP_ALL:
		isAll := node.Kind == pg.A_Expr_Kind_AEXPR_OP_ALL
		return must(b.resolver.Quantified(name, isAll, b.bindExpression(s, node.Lexpr), b.bindExpression(s, node.Rexpr)))
	case pg.A_Expr_Kind_AEXPR_DISTINCT, pg.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		equalities := zipFields(b.bindRow(s, node.Lexpr), b.bindRow(s, node.Rexpr), b.resolver.NotDistinct)
		return negateIf(node.Kind == pg.A_Expr_Kind_AEXPR_DISTINCT, expr.NewAnd(equalities...))
	case pg.A_Expr_Kind_AEXPR_NULLIF:
		value := b.bindExpression(s, node.Lexpr)
		return b.values.declareNullIf(must(b.resolver.NullIf(value, b.bindExpression(s, node.Rexpr))), value)
	case pg.A_Expr_Kind_AEXPR_IN:
		return negateIf(name == "<>", b.bindInList(s, node.Lexpr, node.Rexpr.GetList().Items))
	default:
		return b.bindBetween(s, node)
	}
}

// bindRow binds the fields of a row constructor. Any other expression is a row of one field.
func (b *binder) bindRow(s *scope, node *pg.Node) []*expr.Expr {
	if row := node.GetRowExpr(); row != nil {
		rejectIf(len(row.Args) == 0, "a row without fields")
		return b.bindExpressions(s, row.Args)
	}
	return []*expr.Expr{b.bindExpression(s, node)}
}

// zipFields combines the corresponding fields of two rows.
func zipFields(left, right []*expr.Expr, combine func(left, right *expr.Expr) (*expr.Expr, error)) []*expr.Expr {
	if len(left) != len(right) {
		fail(sqlerror.SyntaxError, "unequal number of entries in row expressions")
	}
	combined := make([]*expr.Expr, len(left))
	for i := range left {
		combined[i] = must(combine(left[i], right[i]))
	}
	return combined
}

// compareRows applies an operator to two rows. An ordering is expanded to scalar
// comparisons: (a, b) <= (x, y) becomes a < x OR (a = x AND b <= y).
func (vr *valueResolver) compareRows(operator string, left, right []*expr.Expr) *expr.Expr {
	tests := zipFields(left, right, func(left, right *expr.Expr) (*expr.Expr, error) {
		return vr.resolver.Operator(operator, left, right)
	})
	if len(tests) == 1 {
		return vr.declareElementDomain(tests[0], operator, []*expr.Expr{left[0], right[0]})
	}
	comparison, isComparison := expr.ParseComparison(operator)
	rejectIf(!isComparison, "operator "+operator+" on rows")
	switch comparison {
	case expr.Equal:
		return expr.NewAnd(tests...)
	case expr.NotEqual:
		return expr.NewOr(tests...)
	}
	result := tests[len(tests)-1]
	for _, test := range slices.Backward(tests[:len(tests)-1]) {
		vr.chargeCopies(test, 1)
		leftField, rightField := test.Arguments[0], test.Arguments[1]
		result = expr.NewOr(expr.NewCompare(comparison&^expr.Equal, leftField, rightField),
			expr.NewAnd(expr.NewCompare(expr.Equal, leftField, rightField), result))
	}
	return result
}

func (b *binder) bindInList(s *scope, operand *pg.Node, items []*pg.Node) *expr.Expr {
	left := b.bindRow(s, operand)
	if operand.GetRowExpr() == nil {
		return b.builder.compareWithList(s, left[0], b.bindExpressions(s, items))
	}
	for _, field := range left {
		b.values.chargeCopies(field, len(items)-1)
	}
	return expr.NewOr(mapSlice(items, func(item *pg.Node) *expr.Expr { return b.values.compareRows("=", left, b.bindRow(s, item)) })...)
}

// compareWithList binds operand IN (list). As in PostgreSQL, several items without columns of their own
// query first get a common type with operand. Each item is then compared as by =, whatever the types of the others.
func (pb *planBuilder) compareWithList(s *scope, operand *expr.Expr, list []*expr.Expr) *expr.Expr {
	var indexes []int
	values := []*expr.Expr{operand}
	for i, item := range list {
		if !pb.usesLocalColumns(s, item) {
			indexes, values = append(indexes, i), append(values, item)
		}
	}
	if _, err := expr.SelectCommonType("IN", plan.ListTypes(values)...); err == nil && len(indexes) > 1 {
		coerced, _, err := pb.resolver.CoerceToCommonType("IN", values...)
		for i, item := range must(coerced, err)[1:] {
			list[indexes[i]] = item
		}
	}
	var listTypes []types.Type
	itemsByType := map[types.Type][]*expr.Expr{}
	for _, item := range list {
		itemType := item.Type.WithoutModifier()
		if itemsByType[itemType] == nil {
			listTypes = append(listTypes, itemType)
		}
		itemsByType[itemType] = append(itemsByType[itemType], item)
	}
	if len(list) > 1 && (len(indexes) < len(list) || len(listTypes) > 1) && operand.Contains(hasSideEffect) {
		// PostgreSQL may evaluate the operand once for each item.
		rejectCall("a side effect before IN, unless its items have one type and no column", withItemHint)
	}
	pb.values.chargeCopies(operand, len(listTypes)-1)
	return expr.NewOr(mapSlice(listTypes, func(itemType types.Type) *expr.Expr { return must(pb.resolver.In(operand, itemsByType[itemType]...)) })...)
}

// usesLocalColumns reports whether e refers to a column other than those of enclosing queries and uncorrelated subqueries.
func (pb *planBuilder) usesLocalColumns(s *scope, e *expr.Expr) bool {
	used := logical.CollectColumns(e).Subtract(pb.initPlanColumns)
	for outer := s.parent; outer != nil && !used.IsEmpty(); outer = outer.parent {
		used = used.Subtract(outer.collectColumns())
	}
	return !used.IsEmpty()
}

func (b *binder) bindBetween(s *scope, node *pg.A_Expr) *expr.Expr {
	bounds := node.Rexpr.GetList().GetItems()
	operand, low, high := b.bindRow(s, node.Lexpr), b.bindRow(s, bounds[0]), b.bindRow(s, bounds[1])
	buildTest := func(low, high []*expr.Expr) *expr.Expr {
		test := expr.NewAnd(b.values.compareRows(">=", operand, low), b.values.compareRows("<=", operand, high))
		b.values.chargeCopies(test, 1)
		return test
	}
	test := buildTest(low, high)
	if node.Kind == pg.A_Expr_Kind_AEXPR_BETWEEN_SYM || node.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM {
		test = expr.NewOr(test, buildTest(high, low))
	}
	return negateIf(node.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN || node.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM, test)
}
