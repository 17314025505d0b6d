package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
)

// hoistLazyReferences selects the lazy InitPlans that can run before root, because no side effect precedes their use, and
// makes their references plain columns, which stores can read. These are work tables and values without a side effect,
// and in a condition also values whose only side effect is that of a work table.
// With hasBarrier, errors are not deferred, so the references within CASE and COALESCE remain.
// It returns the selected columns in the order in which they must run.
func (l *lowering) hoistLazyReferences(root *logical.Node, hasBarrier bool) (*logical.Node, []*expr.Expr) {
	var tableColumns, valueColumns logical.ColumnSet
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
		node = node.WithInputs(inputs...)
		if followsSideEffect {
			return node
		}
		rewritten, hoisted := node, logical.ColumnSet(nil)
		switch node.Operator.(type) {
		case logical.WorkTable:
			hoisted = node.Used.Intersect(l.lazyColumns)
		case logical.Filter, logical.Join:
			rewritten, hoisted = unwrapLazyReferences(node, true, func(e *expr.Expr) bool { return e.HasSideEffect() && l.readOnlyColumns.IsUsedBy(e) })
		}
		if followsSideEffect = slices.ContainsFunc(rewritten.ListExpressions(), (*expr.Expr).HasSideEffect); followsSideEffect {
			return node
		}
		tableColumns = tableColumns.Union(hoisted)
		rewritten, hoisted = unwrapLazyReferences(rewritten, hasBarrier, l.lazyColumns.IsUsedBy)
		valueColumns = valueColumns.Union(hoisted)
		return rewritten
	}
	if root.Outer.Intersects(l.lazyColumns) {
		root = visit(root)
	}
	return root, slices.Concat(l.columns.ListColumns(tableColumns), l.columns.ListColumns(valueColumns))
}

// unwrapLazyReferences replaces the lazy references of node that satisfy selects by their columns, which it also returns.
func unwrapLazyReferences(node *logical.Node, skipsBranches bool, selects func(*expr.Expr) bool) (_ *logical.Node, columns logical.ColumnSet) {
	unwrap := func(e *expr.Expr) *expr.Expr {
		switch {
		case e.IsLazyReference() && selects(e):
			columns = columns.Union(logical.CollectColumns(e))
			return e.Arguments[0]
		case skipsBranches && (e.Kind == expr.KindCase || e.Kind == expr.KindCoalesce):
			return e
		}
		return nil
	}
	operator := node.Operator.MapExpressions(func(e *expr.Expr) *expr.Expr { return e.Rewrite(unwrap) })
	return logical.New(operator, node.Defined, node.Inputs...), columns
}

// readLazyInitPlan returns a plan that runs the lazy InitPlan of column, stores its result in its parameter, and then runs input.
func (l *lowering) readLazyInitPlan(column *expr.Expr, input *plan.Node) *plan.Node {
	row := []*expr.Expr{l.newCompiler(nil)(expr.NewLazyReference(column, false))}
	result := plan.NewInitPlan(input, plan.NewValues(plan.ListTypes(row), [][]*expr.Expr{row}), plan.InitPlanScalar, l.parameters[column.Index])
	result.DefersErrors = !l.hasBarrier
	return result
}
