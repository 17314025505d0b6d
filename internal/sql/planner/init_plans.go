package planner

import (
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// addInitPlan returns the result of the uncorrelated subquery root. As in PostgreSQL, it runs at its first use.
// If no stateful call can tell the difference, it runs before the query instead.
func (b *binder) addInitPlan(kind plan.InitPlanKind, resultType types.Type, root *logical.Node, values ...*expr.Expr) *expr.Expr {
	column := b.columns.NewColumn(resultType)
	isLazy := b.changesSettings || root.HasStatefulCall() || root.Outer.Intersects(b.lazyInitPlanColumns)
	hasSideEffect := root.HasSideEffect() || root.Outer.Intersects(b.sideEffectInitPlanColumns)
	b.initPlans = append(b.initPlans, logical.InitPlan{Column: column, Kind: kind, Root: root, Values: values, IsLazy: isLazy})
	b.initPlanColumns = b.initPlanColumns.Union(logical.CollectColumns(column))
	if kind != plan.InitPlanRows && (root.IsVolatile || b.usesVolatileInitPlan(root)) {
		b.volatileInitPlanColumns = b.volatileInitPlanColumns.Union(logical.CollectColumns(column))
	}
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

func (b *binder) usesVolatileInitPlan(node *logical.Node) bool {
	return node.Outer.Intersects(b.volatileInitPlanColumns)
}
