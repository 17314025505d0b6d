// Package optimizer turns a logical query into a physical plan.
//
// It makes a fixed sequence of passes, each of which preserves the result:
//
//  1. addComparisonKeys prepares jsonb for sorting, and simplify folds constants and flattens unions.
//     attachGuards keeps the conditions that can fail behind their guards.
//  2. pushFilters moves each condition as close to the scans as possible, copies
//     constraints across join equalities, and turns outer joins into inner joins.
//  3. decorrelate turns correlated subqueries into plain joins where that is possible
//     and cheaper. The others run once per row. pushFilters then runs again.
//  4. shareGroupingSets reads the input of ROLLUP once, and aggregateEarly groups before the joins that only add labels.
//     convertToAntiJoins finds the left joins that keep only rows without a match, and
//     reorderJoins orders inner, left, semi and anti joins by estimated cost.
//  5. A lowering pass prunes columns, derives key ranges, selects join methods, and
//     keeps each operator on the stores for as long as it can run there.
//  6. plan.Distribute moves the operators that need an exchange to the stores.
//
// Passes 3 to 5 may run again, for a speculative plan or a fallback; see speculate.go and fallback.go.
//
// Estimates affect only speed, never the result.
package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
)

// Optimize returns the physical plan of query.
func Optimize(query logical.Query) *plan.Node {
	l := &lowering{columns: query.Columns, parameters: map[logical.ColumnID]int{}, parameterCount: query.ParameterCount}
	l.speculativeNodes, l.fallbackNodes = map[*logical.Node]*logical.Node{}, map[*logical.Node]*logical.Node{}
	l.hasLazyInitPlan = slices.ContainsFunc(query.InitPlans, func(initPlan logical.InitPlan) bool { return initPlan.IsLazy })
	for _, initPlan := range query.InitPlans {
		l.addParameter(initPlan.Column.Index)
	}
	var stored []logical.InitPlan
	for _, initPlan := range query.InitPlans {
		if initPlan.Kind == plan.InitPlanRows {
			initPlan.Root = l.rewriteJoins(l.normalize(initPlan.Root, initPlan.Values, stored))
			stored = append(stored, initPlan)
		}
	}
	root := l.rewrite(query.Root, query.Outputs, stored)
	result, used, readers := l.lowerColumns(root, query.Outputs), root.Outer, []*logical.Node{root}
	for _, initPlan := range slices.Backward(query.InitPlans) {
		if !used.Contains(initPlan.Column.Index) {
			continue
		}
		subquery := initPlan.Root
		if initPlan.Kind == plan.InitPlanExists {
			subquery = limitToOneRow(subquery)
		}
		// Below a barrier, a deferred error would reveal that a hidden row has reached it.
		defersErrors := !l.hasBarrier
		subquery = l.rewrite(logical.NewFilter(subquery, listNeededConditions(initPlan, readers)...), initPlan.Values, stored)
		result = plan.NewInitPlan(result, l.lowerColumns(subquery, initPlan.Values), initPlan.Kind, l.parameters[initPlan.Column.Index])
		result.IsLazy = initPlan.IsLazy && (defersErrors || initPlan.Kind != plan.InitPlanRows) // So would the first read of a work table.
		result.ResultID = initPlan.ResultID
		result.DefersErrors, used, readers = defersErrors, used.Union(subquery.Outer), append(readers, subquery)
	}
	if operands := l.barrierOperands; len(operands) > 0 {
		result = plan.NewInitPlan(result, plan.NewValues(plan.ListTypes(operands), [][]*expr.Expr{operands}), plan.InitPlanScalar, l.parameterCount)
	}
	markRowByRow(result, query.HasDependentCalls)
	return plan.Distribute(result)
}

// rewrite runs the passes before the lowering of outputs over node. stored has the optimized InitPlans whose rows node may read.
func (l *lowering) rewrite(node *logical.Node, outputs []*expr.Expr, stored []logical.InitPlan) *logical.Node {
	node = l.normalize(node, outputs, stored)
	if isSpeculated := mayGainFromSpeculation(node, false); !l.hasLazyInitPlan && (isSpeculated || hasFallibleSubquery(node)) {
		return l.addSpeculativeNode(node, isSpeculated)
	}
	return l.rewriteJoins(node)
}

// normalize runs the passes of rewrite that use no estimates.
func (l *lowering) normalize(node *logical.Node, outputs []*expr.Expr, stored []logical.InitPlan) *logical.Node {
	if len(stored) > 0 {
		node = describeWorkTables(node, stored)
	}
	return pushFilters(attachGuards(simplify(addComparisonKeys(l.columns, guardSubqueries(node, outputs)))), nil)
}

// rewriteJoins runs the other passes of rewrite.
func (l *lowering) rewriteJoins(node *logical.Node) *logical.Node {
	return l.rewriteJoinsWith(decorrelator{columns: l.columns}, node)
}

func (l *lowering) rewriteJoinsWith(d decorrelator, node *logical.Node) *logical.Node {
	if decorrelated := d.decorrelate(node); decorrelated != node {
		node = pushFilters(decorrelated, nil)
	}
	return l.reorderJoins(l.convertToAntiJoins(l.aggregateEarly(l.shareGroupingSets(node))))
}
