package planner

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// addInitPlan returns the result of the uncorrelated subquery root, which runs before the query.
func (b *binder) addInitPlan(kind plan.InitPlanKind, resultType types.Type, root *logical.Node, values ...*expr.Expr) *expr.Expr {
	column := b.columns.NewColumn(resultType)
	b.initPlans = append(b.initPlans, logical.InitPlan{Column: column, Kind: kind, Root: root, Values: values})
	b.initPlanColumns = b.initPlanColumns.Union(logical.CollectColumns(column))
	return column
}

// mayInitPlanVary is mayVary for the result of initPlan, which may also show the order of its rows.
func mayInitPlanVary(initPlan logical.InitPlan) bool {
	return initPlan.Kind == plan.InitPlanArray || mayVary(initPlan.Root) || containsOperator(initPlan.Root, func(operator logical.Operator) bool {
		aggregate, _ := operator.(logical.Aggregate)
		return slices.ContainsFunc(aggregate.Calls, func(call plan.AggregateCall) bool { return call.MayDependOnRowOrder() })
	})
}

// usesVaryingInitPlan reports whether node needs an InitPlan whose result may differ from that of its
// counterpart in another copy of node. The copies share only the stored WITH items of outer.
func (b *binder) usesVaryingInitPlan(outer *scope, node *logical.Node, ignoresRowOrder bool) bool {
	var shared logical.ColumnSet
	for ; outer != nil; outer = outer.parent {
		if table := outer.commonTable; table != nil && table.materialized != nil {
			shared = shared.Union(logical.CollectColumns(table.materialized.table.ID))
		}
	}
	used := node.Outer
	for _, initPlan := range slices.Backward(b.initPlans) {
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
