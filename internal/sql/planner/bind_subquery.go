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

// deferredColumn is a column that an expression refers to before the node that
// evaluates the expression exists. attachDeferred later adds the join or the
// projection that computes it.
type deferredColumn struct {
	// subquery is nil if the column is just value.
	subquery *logical.Node
	// kind is plan.SingleJoin if subquery outputs the column, and plan.MarkJoin if
	// the column is the mark of EXISTS (value is nil) or ANY (value is the test).
	kind  plan.JoinKind
	value *expr.Expr
}

func (b *binder) deferColumn(columnType types.Type, definition deferredColumn) *expr.Expr {
	column := b.columns.NewColumn(columnType)
	b.deferred[column.Index] = definition
	return column
}

// deferVolatile returns a column for one evaluation of value per row if it is volatile, and otherwise value.
func (b *binder) deferVolatile(value *expr.Expr) *expr.Expr {
	if !value.IsVolatile() {
		return value
	}
	b.detachCalls(value)
	return b.deferColumn(value.Type, deferredColumn{value: value})
}

// deferOperand is deferVolatile for an operand in s, which then runs for every row.
func (b *binder) deferOperand(s *scope, value *expr.Expr) *expr.Expr {
	if value.Contains(hasSideEffect) && s.isWithinConditional() {
		rejectCall("a side effect in the operand of a CASE or of IN (subquery) within CASE or COALESCE", "Compute the operand in a subquery in FROM.")
	}
	return b.deferVolatile(value)
}

// shareValue returns an expression to use useCount times for one evaluation of value.
func (b *binder) shareValue(s *scope, value *expr.Expr, useCount int) *expr.Expr {
	if useCount > 1 && value.IsVolatile() {
		rejectIf(!s.allows(subqueries), "a volatile CASE operand in "+s.clause.name)
		return b.deferOperand(s, value)
	}
	b.chargeCopies(value, useCount-1)
	return value
}

// collectInputColumns returns the columns that expressions need, those of their
// deferred columns included.
func (b *binder) collectInputColumns(expressions ...*expr.Expr) logical.ColumnSet {
	columns := logical.CollectColumns(expressions...)
	for id := range columns.All() {
		if definition, isDeferred := b.deferred[id]; isDeferred {
			columns = columns.Union(b.collectInputColumns(definition.value))
			if definition.subquery != nil {
				columns = columns.Union(definition.subquery.Outer)
			}
		}
	}
	return columns
}

// attachDeferred extends input by the deferred columns among needed that it lacks.
func (b *binder) attachDeferred(input *logical.Node, needed logical.ColumnSet) *logical.Node {
	for id := range needed.All() {
		definition, isDeferred := b.deferred[id]
		if !isDeferred || input.Outputs.Contains(id) {
			continue
		}
		column := []*expr.Expr{b.columns.GetColumn(id)}
		switch {
		case definition.subquery == nil:
			input = b.addNode(logical.Project{Values: []*expr.Expr{definition.value}}, column, input)
		case definition.kind == plan.MarkJoin:
			input = b.joinSubquery(input, definition, column)
		default:
			input = b.joinSubquery(input, definition, nil)
		}
	}
	return input
}

func (b *binder) joinSubquery(input *logical.Node, definition deferredColumn, mark []*expr.Expr) *logical.Node {
	input = b.attachDeferred(input, logical.CollectColumns(definition.value).Subtract(definition.subquery.Outputs))
	join := logical.Join{Kind: definition.kind, Test: definition.value}
	if join.Kind == plan.SemiJoin {
		join.Condition, join.Test = join.Test, nil
	}
	return logical.New(join, mark, input, definition.subquery)
}

// addNode returns a unary node above input and the deferred columns that it uses.
func (b *binder) addNode(operator logical.Operator, defined []*expr.Expr, input *logical.Node) *logical.Node {
	node := logical.New(operator, defined, input)
	return node.WithInputs(b.attachDeferred(input, node.Used))
}

// addFilter filters input by condition, which may be nil. An EXISTS or ANY among
// its conjuncts becomes a semi join, and a negated one an anti join.
func (b *binder) addFilter(input *logical.Node, condition *expr.Expr) *logical.Node {
	var remaining []*expr.Expr
	conjuncts, lastGuardedIndex := condition.Conjuncts(), -1
	for i, conjunct := range conjuncts {
		if logical.NeedsGuard(conjunct, input.Outputs) {
			lastGuardedIndex = i
		}
	}
	for i, conjunct := range conjuncts {
		mark, kind := conjunct, plan.SemiJoin
		if conjunct.Kind == expr.KindNot {
			mark, kind = conjunct.Arguments[0], plan.AntiJoin
		}
		if definition := b.deferred[mark.Index]; mark.Kind == expr.KindColumn && definition.kind == plan.MarkJoin {
			definition.kind = kind
			input = b.joinSubquery(input, definition, nil)
			if i < lastGuardedIndex {
				// This mark is always true. It stands for the join, below which no condition that uses it can move.
				isKept := []*expr.Expr{b.columns.NewColumn(types.Bool)}
				input = logical.New(logical.Join{Kind: plan.MarkJoin}, isKept, input, logical.NewSingleRow())
				remaining = append(remaining, isKept...)
			}
		} else {
			remaining = append(remaining, conjunct)
		}
	}
	return logical.NewFilter(b.attachDeferred(input, logical.CollectColumns(remaining...)), remaining...)
}

// project returns input extended so that each of values is one of its columns,
// and those columns. No column is a deferred one, so the scope of an enclosing
// query never attaches it again.
func (b *binder) project(input *logical.Node, values []*expr.Expr) (*logical.Node, []*expr.Expr) {
	var defined, computed []*expr.Expr
	columns := mapSlice(values, func(value *expr.Expr) *expr.Expr {
		if _, isDeferred := b.deferred[value.Index]; value.Kind == expr.KindColumn && !isDeferred && input.Outputs.Contains(value.Index) {
			return value
		}
		value = b.resolveUnknown(value)
		defined, computed = append(defined, b.inheritDomain(b.columns.NewColumn(value.Type), value)), append(computed, value)
		return defined[len(defined)-1]
	})
	if len(defined) == 0 {
		return input, columns
	}
	return b.addNode(logical.Project{Values: computed}, defined, input), columns
}

// bindSubqueryRows binds the query of link. If isInlined is set, the caller evaluates its only column in place of link.
func (b *binder) bindSubqueryRows(s *scope, link *pg.SubLink, mayInline bool) (subquery relation, isInlined bool) {
	rejectIf(!s.allows(subqueries), "a subquery in "+s.clause.name)
	firstCallIndex, leaveList := len(b.statefulCalls), b.enterCallList(false)
	list := b.callList
	subquery = b.bindSelect(s, link.Subselect.GetSelectStmt())
	leaveList()
	b.applyDetachments(firstCallIndex)
	isInlined = mayInline && b.inlineSubquery(s, subquery, list, b.statefulCalls[firstCallIndex:])
	if !isInlined {
		markSubqueryCalls(b.statefulCalls[firstCallIndex:])
	}
	if s.isConditional {
		rejectConditionalSubquery(b.statefulCalls[firstCallIndex:])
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
	return b.project(subquery.node, listValues(subquery.columns))
}

func (b *binder) isCorrelated(subquery *logical.Node) bool {
	return !subquery.Outer.Subtract(b.initPlanColumns).IsEmpty()
}

func (b *binder) bindSubquery(s *scope, link *pg.SubLink) *expr.Expr {
	switch link.SubLinkType {
	case pg.SubLinkType_EXISTS_SUBLINK:
		query, _ := b.bindSubqueryRows(s, link, false)
		subquery := query.node
		if !b.isCorrelated(subquery) {
			return b.addInitPlan(plan.InitPlanExists, types.Bool, subquery)
		}
		return b.deferColumn(types.Bool, deferredColumn{subquery: subquery, kind: plan.MarkJoin})
	case pg.SubLinkType_ANY_SUBLINK, pg.SubLinkType_ALL_SUBLINK:
		operator := "="
		if len(link.OperName) > 0 {
			operator = getBuiltinName(link.OperName)
		}
		left := b.bindRow(s, link.Testexpr)
		subquery, right := b.bindSubqueryColumns(s, link, len(left))
		left = mapSlice(left, func(operand *expr.Expr) *expr.Expr { return b.deferOperand(s, operand) })
		// x op ALL (q) is NOT (NOT (x op y) for ANY y in q).
		isAll := link.SubLinkType == pg.SubLinkType_ALL_SUBLINK
		test := negateIf(isAll, must(b.resolver.CoerceToBool("ANY", b.compareRows(operator, left, right))))
		return negateIf(isAll, b.deferColumn(types.Bool, deferredColumn{subquery, plan.MarkJoin, test}))
	case pg.SubLinkType_ARRAY_SUBLINK:
		subquery, elements := b.bindSubqueryColumns(s, link, 1)
		return b.collectArray(subquery, elements[0])
	default:
		return b.bindScalarSubquery(s, link)
	}
}

// bindRowSubquery binds a subquery that may return one row, and returns its fields.
func (b *binder) bindRowSubquery(s *scope, link *pg.SubLink, fieldCount int) []*expr.Expr {
	subquery, fields := b.bindSubqueryColumns(s, link, fieldCount)
	return b.selectOnlyRow(s, subquery, fields)
}

// bindScalarSubquery binds a subquery of one value. A subquery runs even where its value is not needed,
// so a select list that can fail moves to the enclosing expression, whose CASE, AND or OR then guards it.
func (b *binder) bindScalarSubquery(s *scope, link *pg.SubLink) (result *expr.Expr) {
	query, isInlined := b.bindSubqueryRows(s, link, true)
	requireColumnCount(query, 1)
	subquery, value := query.node, query.columns[0].value
	defer func() {
		if result != nil {
			b.inheritDomain(result, value)
		}
	}()
	if isInlined {
		return b.resolveUnknown(value)
	}
	if used := logical.CollectColumns(value); logical.NeedsGuard(value, used) && !value.IsVolatile() && !b.hasDeferredColumn(used) {
		columns, isNullWithoutRow := b.columns.ListColumns(used.Intersect(subquery.Outputs)), value.PropagatesNull(subquery.Outputs.Contains)
		if isNullWithoutRow && len(columns) == 1 && !subquery.IsVolatile {
			return logical.Substitute(value, columns, b.selectOnlyRow(s, subquery, columns))
		}
		if subquery.HasAtMostOneRow && (b.isCorrelated(subquery) || s.isConditional && s.query != nil && !subquery.IsVolatile) {
			if isNullWithoutRow {
				return logical.Substitute(value, columns, b.deferScalars(subquery, columns...))
			}
			fields := b.deferScalars(subquery, append(slices.Clone(columns), expr.NewBool(true))...)
			return expr.NewGuarded(fields[len(columns)], logical.Substitute(value, columns, fields))
		}
	}
	query = b.projectRelation(query)
	return b.selectOnlyRow(s, query.node, listValues(query.columns))[0]
}

// selectOnlyRow returns the values of fields, which are outputs of subquery, in its only row.
func (b *binder) selectOnlyRow(s *scope, subquery *logical.Node, fields []*expr.Expr) []*expr.Expr {
	fieldCount := len(fields)
	if s.isConditional && fieldCount == 1 && !subquery.HasAtMostOneRow && !fields[0].Type.IsArray {
		// A second row must be an error only where the value is used.
		if !b.isCorrelated(subquery) {
			subquery = logical.New(logical.Limit{Count: expr.NewBigint(2)}, nil, subquery)
		}
		value := must(b.resolver.CallInternal(expr.ScalarSubquery, b.collectArray(subquery, fields[0])))
		return []*expr.Expr{must(b.resolver.Coerce(value, fields[0].Type, expr.Implicit))}
	}
	if fieldCount == 1 && !b.isCorrelated(subquery) {
		return []*expr.Expr{b.addInitPlan(plan.InitPlanScalar, fields[0].Type, subquery, fields[0])}
	}
	return b.deferScalars(subquery, fields...)
}

// deferScalars returns deferred columns for values over the only row of subquery.
func (b *binder) deferScalars(subquery *logical.Node, values ...*expr.Expr) []*expr.Expr {
	columns := b.columns.NewColumns(values)
	subquery = logical.NewProject(subquery, columns, values)
	for _, column := range columns {
		b.deferred[column.Index] = deferredColumn{subquery: subquery, kind: plan.SingleJoin}
	}
	return columns
}

// collectArray returns the array of element over the rows of subquery.
func (b *binder) collectArray(subquery *logical.Node, element *expr.Expr) *expr.Expr {
	rejectIf(element.Type.IsArray, "a multidimensional array")
	arrayType := element.Type.WithoutModifier().Array()
	if element.Type.Kind == types.KindChar {
		arrayType = element.Type.Array() // The length determines the padding.
	}
	if !b.isCorrelated(subquery) {
		return b.addInitPlan(plan.InitPlanArray, arrayType, subquery, element)
	}
	call := must(plan.ResolveAggregate(b.resolver, string(plan.ArrayAgg), []*expr.Expr{element}))
	call.Type = arrayType
	array := b.columns.NewColumn(call.Type)
	aggregate := logical.New(logical.Aggregate{Calls: []plan.AggregateCall{call}}, []*expr.Expr{array}, subquery)
	return b.deferScalars(aggregate, must(b.resolver.Coalesce(array, expr.NewConstant(types.NewArray(nil), arrayType))))[0]
}

func (b *binder) hasDeferredColumn(columns logical.ColumnSet) bool {
	for id := range columns.All() {
		if _, isDeferred := b.deferred[id]; isDeferred {
			return true
		}
	}
	return false
}
