package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
)

// hoistLazyReferences selects the InitPlans among lazyColumns that can run before root, because no side effect precedes their
// use: work tables, and values without a side effect of their own. It makes the latter plain columns, which stores can read.
// With hasBarrier, errors are not deferred, so the references within CASE and COALESCE remain.
func hoistLazyReferences(root *logical.Node, lazyColumns logical.ColumnSet, hasBarrier bool) (_ *logical.Node, hoisted logical.ColumnSet) {
	hoist := func(e *expr.Expr) *expr.Expr {
		switch {
		case e.IsLazyReference():
			hoisted = hoisted.Union(logical.CollectColumns(e))
			return e.Arguments[0]
		case hasBarrier && (e.Kind == expr.KindCase || e.Kind == expr.KindCoalesce):
			return e
		}
		return nil
	}
	followsSideEffect := false
	var visit func(node *logical.Node) *logical.Node
	visit = func(node *logical.Node) *logical.Node {
		inputs := slices.Clone(node.Inputs)
		inputOrder := slices.All(inputs)
		if _, isMaterialize := node.Operator.(logical.Materialize); isMaterialize {
			inputOrder = slices.Backward(inputs)
		}
		for i, input := range inputOrder {
			inputs[i] = visit(input)
			if operation, isSetOperation := node.Operator.(logical.SetOperation); isSetOperation {
				followsSideEffect = followsSideEffect || slices.ContainsFunc(operation.InputColumns[i], (*expr.Expr).HasSideEffect)
			}
		}
		if followsSideEffect = followsSideEffect || slices.ContainsFunc(node.ListExpressions(), (*expr.Expr).HasSideEffect); followsSideEffect {
			return node.WithInputs(inputs...)
		}
		if _, isWorkTable := node.Operator.(logical.WorkTable); isWorkTable {
			hoisted = hoisted.Union(node.Used.Intersect(lazyColumns))
		}
		return logical.New(node.Operator.MapExpressions(func(e *expr.Expr) *expr.Expr { return e.Rewrite(hoist) }), node.Defined, inputs...)
	}
	if root.Outer.Intersects(lazyColumns) {
		root = visit(root)
	}
	return root, hoisted
}

// readLazyInitPlan returns a plan that runs the lazy InitPlan of column, stores its result in its parameter, and then runs input.
func (l *lowering) readLazyInitPlan(column *expr.Expr, input *plan.Node) *plan.Node {
	row := []*expr.Expr{l.newCompiler(nil)(expr.NewLazyReference(column, false))}
	result := plan.NewInitPlan(input, plan.NewValues(plan.ListTypes(row), [][]*expr.Expr{row}), plan.InitPlanScalar, l.parameters[column.Index])
	result.DefersErrors = !l.hasBarrier
	return result
}
