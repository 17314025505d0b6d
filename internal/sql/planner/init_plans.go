package planner

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

func (b *binder) addInitPlan(kind plan.InitPlanKind, resultType types.Type, root *logical.Node, values ...*expr.Expr) *expr.Expr {
	column := b.columns.NewColumn(resultType)
	// A subquery that may observe the side effect of a lazy one must not run before it.
	followsLazyPlan := hasLazyPlan(b.initPlans) && usesSession(root)
	isLazy := kind != plan.InitPlanRows && b.conditionalDepth > 0 && (followsLazyPlan || root.HasStatefulCall())
	if followsLazyPlan && !isLazy {
		b.makeInitPlansEager(0)
	}
	b.initPlans = append(b.initPlans, logical.InitPlan{Column: column, Kind: kind, Root: root, Values: values, IsLazy: isLazy})
	b.initPlanColumns = b.initPlanColumns.Union(logical.CollectColumns(column))
	if kind != plan.InitPlanRows && (root.IsVolatile || b.usesVolatileInitPlan(root)) {
		b.volatileInitPlanColumns = b.volatileInitPlanColumns.Union(logical.CollectColumns(column))
	}
	if isLazy {
		return expr.NewLazyReference(column)
	}
	return column
}

func hasLazyPlan(initPlans []logical.InitPlan) bool {
	return slices.ContainsFunc(initPlans, func(initPlan logical.InitPlan) bool { return initPlan.IsLazy })
}

// makeInitPlansEager makes all InitPlans run before the query, in their order, if one at or after startIndex is lazy.
// FROM and WITH items need this, because the optimizer reorders and prunes their columns.
func (b *binder) makeInitPlansEager(startIndex int) {
	if hasLazyPlan(b.initPlans[startIndex:]) {
		for i := range b.initPlans {
			b.initPlans[i].IsLazy = false
		}
	}
}

func (b *binder) usesVolatileInitPlan(node *logical.Node) bool {
	return node.Outer.Intersects(b.volatileInitPlanColumns)
}

// usesSession reports whether the subtree node calls a function of the session or reads a lazy InitPlan.
func usesSession(node *logical.Node) bool {
	return slices.ContainsFunc(node.ListExpressions(), func(e *expr.Expr) bool { return !e.IsSerializable() }) || slices.ContainsFunc(node.Inputs, usesSession)
}
