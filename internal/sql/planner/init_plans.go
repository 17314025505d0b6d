package planner

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// addInitPlan returns the result of the uncorrelated subquery root. As in PostgreSQL, it runs at its first use.
// If no stateful call can tell the difference, it runs before the query instead.
func (b *binder) addInitPlan(kind plan.InitPlanKind, resultType types.Type, root *logical.Node, values ...*expr.Expr) *expr.Expr {
	column := b.columns.NewColumn(resultType)
	isLazy := b.changesSettings && mayReadSettings(root) || root.HasStatefulCall() || root.Outer.Intersects(b.lazyInitPlanColumns)
	hasSideEffect := root.HasSideEffect() || root.Outer.Intersects(b.sideEffectInitPlanColumns)
	b.initPlans = append(b.initPlans, logical.InitPlan{Column: column, Kind: kind, Root: root, Values: values, IsLazy: isLazy})
	b.initPlanColumns = b.initPlanColumns.Union(logical.CollectColumns(column))
	if isLazy {
		b.lazyInitPlanColumns = b.lazyInitPlanColumns.Union(logical.CollectColumns(column))
	}
	if hasSideEffect {
		b.sideEffectInitPlanColumns = b.sideEffectInitPlanColumns.Union(logical.CollectColumns(column))
	}
	if isLazy && kind != plan.InitPlanRows {
		return expr.NewLazyReference(column, hasSideEffect)
	}
	return column
}

// markFromItemInitPlans sets IsInFromItem in the InitPlans from startIndex on.
func (b *binder) markFromItemInitPlans(startIndex int) {
	for i := startIndex; i < len(b.initPlans); i++ {
		b.initPlans[i].IsInFromItem = true
	}
}

// mayReadSettings reports whether the subtree node reads a virtual table, calls a function of the session or may need the time zone.
func mayReadSettings(node *logical.Node) bool {
	isDateTime := func(e *expr.Expr) bool { return e.Type.Element().Category() == types.CategoryDateTime }
	_, isFunction := node.Operator.(logical.TableFunction)
	_, isWindow := node.Operator.(logical.Window)
	mayRead := func(e *expr.Expr) bool {
		return !e.IsSerializable() || e.Contains(func(part *expr.Expr) bool {
			isComputed := isFunction || isWindow || part.Kind == expr.KindCall || part.Kind == expr.KindCast
			return isComputed && (isDateTime(part) || slices.ContainsFunc(part.Arguments, isDateTime))
		})
	}
	scan, _ := node.Operator.(logical.Scan)
	return scan.VirtualSchema != "" || slices.ContainsFunc(node.ListExpressions(), mayRead) || slices.ContainsFunc(node.Inputs, mayReadSettings)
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
