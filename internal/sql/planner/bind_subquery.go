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

// bindSubqueryRows binds the query of link. If isInlined is set, the caller evaluates its only column in place of link.
func (b *binder) bindSubqueryRows(s *scope, link *pg.SubLink, mayInline bool) (subquery relation, isInlined bool) {
	rejectIf(!s.allows(subqueries), "a subquery in "+s.clause.name)
	firstCallIndex, leaveList := len(b.calls.statefulCalls), b.calls.enterCallList(false)
	list := b.calls.callList
	subquery = b.bindSelect(s, link.Subselect.GetSelectStmt())
	leaveList()
	b.calls.applyDetachments(firstCallIndex)
	isInlined = mayInline && b.calls.inlineSubquery(s, subquery, list, b.calls.statefulCalls[firstCallIndex:])
	if !isInlined {
		markSubqueryCalls(b.calls.statefulCalls[firstCallIndex:])
	}
	if s.isConditional {
		rejectConditionalSubquery(b.calls.statefulCalls[firstCallIndex:])
	}
	return subquery, isInlined
}

func requireColumnCount(subquery relation, columnCount int) {
	if len(subquery.columns) != columnCount {
		fail(sqlerror.SyntaxError, "subquery has %d columns, expected %d", len(subquery.columns), columnCount)
	}
}

// bindSubqueryColumns binds a subquery that must have columnCount columns, with each as an output of the node.
func (b *binder) bindSubqueryColumns(s *scope, link *pg.SubLink, columnCount int) (*logical.Node, []*expr.Expr) {
	subquery, _ := b.bindSubqueryRows(s, link, false)
	requireColumnCount(subquery, columnCount)
	subquery = b.storeForRecheck(subquery)
	return b.builder.project(subquery.node, listValues(subquery.columns))
}

func (b *binder) bindSubquery(s *scope, link *pg.SubLink) *expr.Expr {
	switch link.SubLinkType {
	case pg.SubLinkType_EXISTS_SUBLINK:
		query, _ := b.bindSubqueryRows(s, link, false)
		subquery := query.node
		if !b.builder.isCorrelated(subquery) {
			return b.builder.addInitPlan(plan.InitPlanExists, types.Bool, subquery)
		}
		return b.builder.deferColumn(types.Bool, deferredColumn{subquery: subquery, kind: plan.MarkJoin})
	case pg.SubLinkType_ANY_SUBLINK, pg.SubLinkType_ALL_SUBLINK:
		operator := "="
		if len(link.OperName) > 0 {
			operator = getBuiltinName(link.OperName)
		}
		left := b.bindRow(s, link.Testexpr)
		firstCallIndex := len(b.calls.statefulCalls)
		subquery, right := b.bindSubqueryColumns(s, link, len(left))
		isAll := link.SubLinkType == pg.SubLinkType_ALL_SUBLINK
		if len(left) == 1 && !right[0].Type.IsArray && !b.builder.isCorrelated(subquery) && slices.Contains(listClauseNames, s.clause.name) &&
			slices.ContainsFunc(b.calls.statefulCalls[firstCallIndex:], func(call statefulCall) bool { return !call.isRead() }) {
			// A join would have the side effect although no row needs it.
			return must(b.resolver.Quantified(operator, isAll, left[0], b.builder.collectArray(subquery, right[0])))
		}
		left = mapSlice(left, func(operand *expr.Expr) *expr.Expr { return b.calls.deferOperand(s, operand) })
		// x op ALL (q) is NOT (NOT (x op y) for ANY y in q).
		test := negateIf(isAll, must(b.resolver.CoerceToBool("ANY", b.values.compareRows(operator, left, right))))
		return negateIf(isAll, b.builder.deferColumn(types.Bool, deferredColumn{subquery, plan.MarkJoin, test}))
	case pg.SubLinkType_ARRAY_SUBLINK:
		subquery, elements := b.bindSubqueryColumns(s, link, 1)
		return b.values.declareModifier(b.builder.collectArray(subquery, elements[0]), elements[0])
	default:
		return b.bindScalarSubquery(s, link)
	}
}

// bindRowSubquery binds a subquery that may return one row, and returns its fields.
func (b *binder) bindRowSubquery(s *scope, link *pg.SubLink, fieldCount int) []*expr.Expr {
	subquery, fields := b.bindSubqueryColumns(s, link, fieldCount)
	return b.builder.selectOnlyRow(s, subquery, fields)
}

// bindScalarSubquery binds a subquery of one value. A subquery runs even where its value is not needed,
// so a select list that can fail moves to the enclosing expression, whose CASE, AND or OR then guards it.
func (b *binder) bindScalarSubquery(s *scope, link *pg.SubLink) (result *expr.Expr) {
	query, isInlined := b.bindSubqueryRows(s, link, true)
	requireColumnCount(query, 1)
	if b.subqueryNames == nil {
		b.subqueryNames = map[*pg.SubLink]string{}
	}
	b.subqueryNames[link] = query.columns[0].name
	subquery, value := query.node, query.columns[0].value
	defer func() {
		if result != nil {
			b.values.inheritDomain(result, value)
		}
	}()
	if isInlined {
		return b.values.resolveUnknown(value)
	}
	if used := logical.CollectColumns(value); logical.NeedsGuard(value, used) && !value.IsVolatile() && !b.builder.hasDeferredColumn(used) {
		columns, isNullWithoutRow := b.builder.columns.ListColumns(used.Intersect(subquery.Outputs)), value.PropagatesNull(subquery.Outputs.Contains)
		if isNullWithoutRow && len(columns) == 1 && !subquery.IsVolatile {
			return logical.Substitute(value, columns, b.builder.selectOnlyRow(s, subquery, columns))
		}
		if subquery.HasAtMostOneRow && (b.builder.isCorrelated(subquery) || s.isConditional && s.query != nil && !subquery.IsVolatile) {
			if isNullWithoutRow {
				return logical.Substitute(value, columns, b.builder.deferScalars(subquery, columns...))
			}
			fields := b.builder.deferScalars(subquery, append(slices.Clone(columns), expr.NewBool(true))...)
			return expr.NewGuarded(fields[len(columns)], logical.Substitute(value, columns, fields))
		}
	}
	query = b.builder.projectRelation(query)
	return b.builder.selectOnlyRow(s, query.node, listValues(query.columns))[0]
}

// selectOnlyRow returns the values of fields, which are outputs of subquery, in its only row.
func (pb *planBuilder) selectOnlyRow(s *scope, subquery *logical.Node, fields []*expr.Expr) []*expr.Expr {
	fieldCount := len(fields)
	if s.isConditional && fieldCount == 1 && !subquery.HasAtMostOneRow && !fields[0].Type.IsArray {
		// A second row must be an error only where the value is used.
		if !pb.isCorrelated(subquery) {
			subquery = logical.New(logical.Limit{Count: expr.NewBigint(2)}, nil, subquery)
		}
		value := must(pb.resolver.CallInternal(expr.ScalarSubquery, pb.collectArray(subquery, fields[0])))
		return []*expr.Expr{must(pb.resolver.Coerce(value, fields[0].Type, expr.Implicit))}
	}
	if fieldCount == 1 && !pb.isCorrelated(subquery) {
		return []*expr.Expr{pb.addInitPlan(plan.InitPlanScalar, fields[0].Type, subquery, fields[0])}
	}
	return pb.deferScalars(subquery, fields...)
}

// collectArray returns the array of element over the rows of subquery.
func (pb *planBuilder) collectArray(subquery *logical.Node, element *expr.Expr) *expr.Expr {
	rejectIf(element.Type.IsArray, "a multidimensional array")
	arrayType := element.Type.WithoutModifier().Array()
	if element.Type.Kind == types.KindChar {
		arrayType = element.Type.Array() // The length determines the padding.
	}
	if !pb.isCorrelated(subquery) {
		return pb.addInitPlan(plan.InitPlanArray, arrayType, subquery, element)
	}
	call := must(plan.ResolveAggregate(pb.resolver, string(plan.ArrayAgg), []*expr.Expr{element}))
	call.Type = arrayType
	array := pb.columns.NewColumn(call.Type)
	aggregate := logical.New(logical.Aggregate{Calls: []plan.AggregateCall{call}}, []*expr.Expr{array}, subquery)
	return pb.deferScalars(aggregate, must(pb.resolver.Coalesce(array, expr.NewConstant(types.NewArray(nil), arrayType))))[0]
}
