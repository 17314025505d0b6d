package planner

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// planBuilder assembles logical nodes from bound expressions, and owns their columns.
type planBuilder struct {
	*environment
	values  *valueResolver
	columns *logical.ColumnAllocator
	// deferred holds the columns that expressions refer to before any node computes them.
	deferred  map[logical.ColumnID]deferredColumn
	initPlans []logical.InitPlan
	// initPlanColumns holds the Column of each of initPlans.
	initPlanColumns logical.ColumnSet
	// origins has the columns of tables and views, by the index of their expression.
	origins        map[int]Origin
	usesAllColumns bool
}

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

// projectRelation makes each column of query an output of its node.
func (pb *planBuilder) projectRelation(query relation) relation {
	node, columns := pb.project(query.node, listValues(query.columns))
	return relation{node, replaceValues(query.columns, columns)}
}

func (pb *planBuilder) deferColumn(columnType types.Type, definition deferredColumn) *expr.Expr {
	column := pb.columns.NewColumn(columnType)
	pb.deferred[column.Index] = definition
	return column
}

// collectInputColumns returns the columns that expressions need, those of their
// deferred columns included.
func (pb *planBuilder) collectInputColumns(expressions ...*expr.Expr) logical.ColumnSet {
	columns := logical.CollectColumns(expressions...)
	for id := range columns.All() {
		if definition, isDeferred := pb.deferred[id]; isDeferred {
			columns = columns.Union(pb.collectInputColumns(definition.value))
			if definition.subquery != nil {
				columns = columns.Union(definition.subquery.Outer)
			}
		}
	}
	return columns
}

// attachDeferred extends input by the deferred columns among needed that it lacks.
func (pb *planBuilder) attachDeferred(input *logical.Node, needed logical.ColumnSet) *logical.Node {
	for id := range needed.All() {
		definition, isDeferred := pb.deferred[id]
		if !isDeferred || input.Outputs.Contains(id) {
			continue
		}
		column := []*expr.Expr{pb.columns.GetColumn(id)}
		switch {
		case definition.subquery == nil:
			input = pb.addNode(logical.Project{Values: []*expr.Expr{definition.value}}, column, input)
		case definition.kind == plan.MarkJoin:
			input = pb.joinSubquery(input, definition, column)
		default:
			input = pb.joinSubquery(input, definition, nil)
		}
	}
	return input
}

func (pb *planBuilder) joinSubquery(input *logical.Node, definition deferredColumn, mark []*expr.Expr) *logical.Node {
	input = pb.attachDeferred(input, logical.CollectColumns(definition.value).Subtract(definition.subquery.Outputs))
	join := logical.Join{Kind: definition.kind, Test: definition.value}
	if join.Kind == plan.SemiJoin {
		join.Condition, join.Test = join.Test, nil
	}
	return logical.New(join, mark, input, definition.subquery)
}

// addNode returns a unary node above input and the deferred columns that it uses.
func (pb *planBuilder) addNode(operator logical.Operator, defined []*expr.Expr, input *logical.Node) *logical.Node {
	node := logical.New(operator, defined, input)
	return node.WithInputs(pb.attachDeferred(input, node.Used))
}

// addFilter filters input by condition, which may be nil. An EXISTS or ANY among
// its conjuncts becomes a semi join, and a negated one an anti join.
func (pb *planBuilder) addFilter(input *logical.Node, condition *expr.Expr) *logical.Node {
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
		if definition := pb.deferred[mark.Index]; mark.Kind == expr.KindColumn && definition.kind == plan.MarkJoin {
			definition.kind = kind
			input = pb.joinSubquery(input, definition, nil)
			if i < lastGuardedIndex {
				// This mark is always true. It stands for the join, below which no condition that uses it can move.
				isKept := []*expr.Expr{pb.columns.NewColumn(types.Bool)}
				input = logical.New(logical.Join{Kind: plan.MarkJoin}, isKept, input, logical.NewSingleRow())
				remaining = append(remaining, isKept...)
			}
		} else {
			remaining = append(remaining, conjunct)
		}
	}
	return logical.NewFilter(pb.attachDeferred(input, logical.CollectColumns(remaining...)), remaining...)
}

// project returns input extended so that each of values is one of its columns,
// and those columns. No column is a deferred one, so the scope of an enclosing
// query never attaches it again.
func (pb *planBuilder) project(input *logical.Node, values []*expr.Expr) (*logical.Node, []*expr.Expr) {
	var defined, computed []*expr.Expr
	columns := mapSlice(values, func(value *expr.Expr) *expr.Expr {
		if _, isDeferred := pb.deferred[value.Index]; value.Kind == expr.KindColumn && !isDeferred && input.Outputs.Contains(value.Index) {
			return value
		}
		value = pb.values.resolveUnknown(value)
		defined, computed = append(defined, pb.values.inheritDomain(pb.columns.NewColumn(value.Type), value)), append(computed, value)
		return defined[len(defined)-1]
	})
	if len(defined) == 0 {
		return input, columns
	}
	return pb.addNode(logical.Project{Values: computed}, defined, input), columns
}

func (pb *planBuilder) isCorrelated(subquery *logical.Node) bool {
	return !subquery.Outer.Subtract(pb.initPlanColumns).IsEmpty()
}

// deferScalars returns deferred columns for values over the only row of subquery.
func (pb *planBuilder) deferScalars(subquery *logical.Node, values ...*expr.Expr) []*expr.Expr {
	columns := pb.columns.NewColumns(values)
	subquery = logical.NewProject(subquery, columns, values)
	for _, column := range columns {
		pb.deferred[column.Index] = deferredColumn{subquery: subquery, kind: plan.SingleJoin}
	}
	return columns
}

func (pb *planBuilder) hasDeferredColumn(columns logical.ColumnSet) bool {
	for id := range columns.All() {
		if _, isDeferred := pb.deferred[id]; isDeferred {
			return true
		}
	}
	return false
}

// addInitPlan returns the result of the uncorrelated subquery root, which runs before the query.
func (pb *planBuilder) addInitPlan(kind plan.InitPlanKind, resultType types.Type, root *logical.Node, values ...*expr.Expr) *expr.Expr {
	column := pb.columns.NewColumn(resultType)
	pb.initPlans = append(pb.initPlans, logical.InitPlan{Column: column, Kind: kind, Root: root, Values: values})
	pb.initPlanColumns = pb.initPlanColumns.Union(logical.CollectColumns(column))
	return column
}

// usesVaryingInitPlan reports whether node needs an InitPlan whose result may differ from that of its
// counterpart in another copy of node. The copies share only the stored WITH items of outer.
func (pb *planBuilder) usesVaryingInitPlan(outer *scope, node *logical.Node, ignoresRowOrder bool) bool {
	var shared logical.ColumnSet
	for ; outer != nil; outer = outer.parent {
		if table := outer.commonTable; table != nil && table.materialized != nil {
			shared = shared.Union(logical.CollectColumns(table.materialized.table.ID))
		}
	}
	used := node.Outer
	for _, initPlan := range slices.Backward(pb.initPlans) {
		if id := initPlan.Column.Index; !used.Contains(id) || shared.Contains(id) {
			continue
		}
		if initPlan.Root.IsVolatile || !ignoresRowOrder && mayInitPlanVary(initPlan) {
			return true
		}
		used = used.Union(initPlan.Root.Outer)
	}
	return false
}

// mayInitPlanVary is mayVary for the result of initPlan, which may also show the order of its rows.
func mayInitPlanVary(initPlan logical.InitPlan) bool {
	return initPlan.Kind == plan.InitPlanArray || mayVary(initPlan.Root) || containsOperator(initPlan.Root, func(operator logical.Operator) bool {
		aggregate, _ := operator.(logical.Aggregate)
		return slices.ContainsFunc(aggregate.Calls, func(call plan.AggregateCall) bool { return call.MayDependOnRowOrder() })
	})
}
