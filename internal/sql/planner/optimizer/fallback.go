package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// A subquery that becomes a join is computed for all of its own rows, so it can fail for one that no outer row needs:
//
//	SELECT (SELECT sum(value::int) FROM attributes WHERE name = limits.name) FROM limits
//
// Such a query gets a second plan, which evaluates only the needed rows, and which a plan.NewFallback runs after that error.
// A join has read the rows of its subquery before it returns one, unless it looks them up.

// hasFallibleSubquery reports whether a join of the subtree node satisfies mayFailForUnneededRows.
func hasFallibleSubquery(node *logical.Node) bool {
	join, isJoin := node.Operator.(logical.Join)
	return isJoin && mayFailForUnneededRows(node, join) || slices.ContainsFunc(node.Inputs, hasFallibleSubquery)
}

// mayFailForUnneededRows reports whether join, the operator of node, could fail as a plain join, and not for each left row apart.
func mayFailForUnneededRows(node *logical.Node, join logical.Join) bool {
	left, right := node.Inputs[0], node.Inputs[1]
	if !node.IsCorrelatedJoin() {
		return left.Outputs.IsUsedBy(join.Guard) && mayFail(right) && isRepeatable(left, true)
	}
	// PostgreSQL joins EXISTS too.
	isExists := (join.Kind == plan.SemiJoin || join.Kind == plan.AntiJoin) && join.Condition == nil && join.Test == nil
	return !isExists && mayFail(right)
}

// mayFailOnlyInAggregate reports whether node is projections of an aggregate without GROUP BY, whose input cannot fail.
func mayFailOnlyInAggregate(node *logical.Node) bool {
	node, _ = skipProjections(node)
	_, isAggregate := node.Operator.(logical.Aggregate)
	return isAggregate && hasOneRow(node) && !mayFail(node.Inputs[0])
}

// runIfAnyRowIsGuarded returns the uncorrelated node, whose right input runs only if guard is true for some left row.
func (d decorrelator) runIfAnyRowIsGuarded(node *logical.Node, guard *expr.Expr) *logical.Node {
	call := plan.AggregateCall{Function: plan.Count, Type: types.Int8, Filter: guard}
	count := d.columns.NewColumn(call.Type)
	// The aggregate hides the second definition of the columns of the left input.
	counted := logical.New(logical.Aggregate{Calls: []plan.AggregateCall{call}}, []*expr.Expr{count}, node.Inputs[0])
	limit := logical.Limit{Count: newGuardedRowCount(expr.NewCompare(expr.Greater, count, expr.NewBigint(0)))}
	return node.WithInputs(node.Inputs[0], logical.NewJoin(plan.InnerJoin, counted, logical.New(limit, nil, node.Inputs[1])))
}

// lowerFallback lowers node, whose version without errors for unneeded rows is fallbackNode.
func (l *lowering) lowerFallback(node, fallbackNode *logical.Node, r request) stream {
	delete(l.fallbackNodes, node)
	eager := l.lower(node, r)
	barrierOperands := l.barrierOperands
	fallback := l.lower(fallbackNode, r)
	l.barrierOperands = barrierOperands
	layout := l.columns.ListColumns(r.columns.Intersect(node.Outputs))
	return stream{
		node:   plan.NewFallback(l.gatherInLayout(eager, layout, r), l.gatherInLayout(fallback, layout, r)),
		layout: layout, isOrdered: eager.isOrdered && fallback.isOrdered,
	}
}
