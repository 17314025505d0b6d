package planner

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
)

// An uncorrelated subquery with a side effect must not run unless a row needs it. checkStatefulCalls has refused every statement
// in which the time of its run could matter otherwise. So each use in a list of outputs becomes a stateful call that runs it
// once. A use in a condition or a key stays a parameter that the stores can read, and the subquery then runs first.

// withLazySubqueries returns query with those of its InitPlans marked that may run at their first use.
func withLazySubqueries(query logical.Query) logical.Query {
	withSideEffects := findSideEffects(query.InitPlans)
	var columns, calls []*expr.Expr
	for _, initPlan := range query.InitPlans {
		if withSideEffects.Contains(initPlan.Column.Index) && initPlan.Kind != plan.InitPlanRows {
			columns, calls = append(columns, initPlan.Column), append(calls, expr.NewLazySubquery(initPlan.Column))
		}
	}
	if withSideEffects.IsEmpty() {
		return query
	}
	readAsParameters := logical.CollectColumns(query.Outputs...)
	var replaceUses func(node *logical.Node) *logical.Node
	replaceUses = func(node *logical.Node) *logical.Node {
		operator, inputs := node.Operator, slices.Clone(node.Inputs)
		for i, input := range inputs {
			// A volatile right input would be run for each left row.
			if _, isJoin := operator.(logical.Join); isJoin && i > 0 {
				readAsParameters = readAsParameters.Union(input.Outer)
			} else {
				inputs[i] = replaceUses(input)
			}
		}
		if isList(operator) {
			operator = operator.MapExpressions(func(e *expr.Expr) *expr.Expr { return logical.Substitute(e, columns, calls) })
		} else {
			readAsParameters = readAsParameters.Union(node.Used)
		}
		return logical.New(operator, node.Defined, inputs...)
	}
	query.Root, query.InitPlans = replaceUses(query.Root), slices.Clone(query.InitPlans)
	for i, initPlan := range slices.Backward(query.InitPlans) {
		id := initPlan.Column.Index
		query.InitPlans[i].IsLazy = withSideEffects.Contains(id) && (initPlan.Kind == plan.InitPlanRows || !readAsParameters.Contains(id))
		query.InitPlans[i].Root, readAsParameters = replaceUses(initPlan.Root), readAsParameters.Union(logical.CollectColumns(initPlan.Values...))
	}
	return query
}

// isList reports whether all expressions of operator are outputs.
func isList(operator logical.Operator) bool {
	switch operator := operator.(type) {
	case logical.Project, logical.Values:
		return true
	case logical.SetOperation:
		return operator.Kind == logical.Union
	default:
		return false
	}
}

// findSideEffects returns the columns of those of initPlans that have a side effect, or read another one that has.
func findSideEffects(initPlans []logical.InitPlan) (columns logical.ColumnSet) {
	for _, initPlan := range initPlans {
		if containsSideEffect(initPlan.Root) || !initPlan.Root.Outer.Intersect(columns).IsEmpty() {
			columns = columns.Union(logical.CollectColumns(initPlan.Column))
		}
	}
	return columns
}

func containsSideEffect(node *logical.Node) bool {
	return node.IsVolatile && (slices.ContainsFunc(node.Inputs, containsSideEffect) ||
		slices.ContainsFunc(node.ListExpressions(), func(e *expr.Expr) bool { return e.Contains(hasSideEffect) }))
}
