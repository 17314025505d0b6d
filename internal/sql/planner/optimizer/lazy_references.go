package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
)

// hoistLazyReferences selects the lazy InitPlans that can run before root, because no side effect precedes their use, and
// makes their references plain columns, which stores can read. These are work tables and values without a side effect.
// With hasBarrier, errors are not deferred, so the references within CASE and COALESCE remain.
// It returns the selected columns in the order in which they must run.
func (l *lowering) hoistLazyReferences(root *logical.Node, outputs []*expr.Expr, hasBarrier bool) (*logical.Node, []*expr.Expr) {
	var hoisted logical.ColumnSet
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
		if followsSideEffect = followsSideEffect || slices.ContainsFunc(node.ListExpressions(), (*expr.Expr).HasSideEffect); followsSideEffect {
			return node
		}
		if _, isWorkTable := node.Operator.(logical.WorkTable); isWorkTable {
			hoisted = hoisted.Union(node.Used.Intersect(l.lazyColumns))
		}
		node, columns := unwrapLazyReferences(node, hasBarrier, l.lazyColumns.IsUsedBy)
		hoisted = hoisted.Union(columns)
		return node
	}
	if !root.Outer.Intersects(l.lazyColumns) {
		return root, nil
	}
	if nodes := listUnguardedNodes(guardSubqueries(root, outputs, false)); slices.ContainsFunc(nodes, mayReorderSideEffect) {
		// The order of first use would depend on the plan, so the InitPlans run first, as they are written.
		lastID := findLastEarlyReference(nodes, root.Outer.Intersect(l.fromItemColumns))
		for id := range root.Outer.Intersect(l.lazyColumns).All() {
			if id <= lastID {
				hoisted = hoisted.Union(logical.CollectColumns(l.columns.GetColumn(id))).Union(l.lazyWorkTables[id])
			}
		}
		root = visit(unwrapSubtree(root, hoisted))
		return root, l.columns.ListColumns(hoisted)
	}
	gating := findGatingReferences(skipSelectList(root))
	root = visit(unwrapSubtree(root, gating))
	return root, slices.Concat(l.columns.ListColumns(gating), l.columns.ListColumns(hoisted.Subtract(gating)))
}

// listUnguardedNodes returns the nodes of the subtree node, except those of guarded subqueries with a side effect.
func listUnguardedNodes(node *logical.Node) []*logical.Node {
	if join, _ := node.Operator.(logical.Join); join.Guard != nil && node.Inputs[1].HasSideEffect() {
		return listUnguardedNodes(node.Inputs[0])
	}
	nodes := []*logical.Node{node}
	for _, input := range node.Inputs {
		nodes = append(nodes, listUnguardedNodes(input)...)
	}
	return nodes
}

// mayReorderSideEffect reports whether node is a condition that reads an InitPlan with a side effect,
// or a join with a side effect, in which two of the inputs and the condition have stateful calls.
func mayReorderSideEffect(node *logical.Node) bool {
	switch node.Operator.(type) {
	case logical.Filter:
	case logical.Join:
		isLeftStateful, isRightStateful := node.Inputs[0].HasStatefulCall(), node.Inputs[1].HasStatefulCall()
		isStateful := slices.ContainsFunc(node.ListExpressions(), (*expr.Expr).HasStatefulCall)
		if (isLeftStateful && isRightStateful || isStateful && (isLeftStateful || isRightStateful)) && node.HasSideEffect() {
			return true
		}
	default:
		return false
	}
	_, columns := unwrapLazyReferences(node, true, (*expr.Expr).HasSideEffect)
	return !columns.IsEmpty()
}

// findLastEarlyReference returns the highest of columns and of the lazy references of nodes outside CASE and COALESCE, or -1.
func findLastEarlyReference(nodes []*logical.Node, columns logical.ColumnSet) logical.ColumnID {
	for _, node := range nodes {
		_, unconditional := unwrapLazyReferences(node, true, (*expr.Expr).IsLazyReference)
		columns = columns.Union(unconditional)
	}
	return slices.Max(slices.AppendSeq([]int{-1}, columns.All()))
}

func unwrapSubtree(node *logical.Node, columns logical.ColumnSet) *logical.Node {
	node, _ = unwrapLazyReferences(node.MapInputs(func(input *logical.Node) *logical.Node { return unwrapSubtree(input, columns) }), false, columns.IsUsedBy)
	return node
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
	result := newValueInitPlan(input, l.newCompiler(nil)(expr.NewLazyReference(column, false)), l.parameters[column.Index])
	result.DefersErrors = !l.hasBarrier
	return result
}
