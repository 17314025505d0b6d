package optimizer

import (
	"cmp"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// guardSubqueries returns root, in which each correlated subquery with a stateful
// call has LIMIT 0 for the rows whose CASE or COALESCE does not reach it.
func guardSubqueries(root *logical.Node, outputs []*expr.Expr) *logical.Node {
	// required holds the columns that are used elsewhere than in the expressions of ancestors.
	var visit func(node *logical.Node, ancestors []*logical.Node, required logical.ColumnSet) *logical.Node
	visit = func(node *logical.Node, ancestors []*logical.Node, required logical.ColumnSet) *logical.Node {
		inputRequired, path := required, append(ancestors, node) //nolint:gocritic // ancestors is a stack.
		if node.IsCorrelatedJoin() {
			inputRequired = required.Union(node.Inputs[1].Outer)
		}
		node = node.MapInputs(func(input *logical.Node) *logical.Node { return visit(input, path, inputRequired) })
		if join, isJoin := node.Operator.(logical.Join); !isJoin || join.Kind != plan.SingleJoin && join.Kind != plan.MarkJoin {
			return node
		}
		left := node.Inputs[0]
		results := node.Outputs.Subtract(left.Outputs)
		if required.Intersects(results) || !node.IsCorrelatedJoin() || !node.Inputs[1].HasStatefulCall() {
			return node
		}
		guard := findGuard(ancestors, results, left.Outputs)
		if guard == nil {
			return node
		}
		count := newCase(expr.NewTry(guard), expr.NewConstant(types.Null, types.Int8), expr.NewBigint(0))
		// The Project keeps the Limit from becoming part of a Sort.
		return node.WithInputs(left, logical.New(logical.Limit{Count: count}, nil, logical.New(logical.Project{}, nil, node.Inputs[1])))
	}
	return visit(root, nil, logical.CollectColumns(outputs...))
}

// findGuard returns a condition over the available and the outer columns that is true if one of users reads results, or nil.
func findGuard(users []*logical.Node, results, available logical.ColumnSet) *expr.Expr {
	var guards []*expr.Expr
	for _, user := range users {
		if user.Used.Intersects(results) {
			unavailable := user.Used.Subtract(user.Outer).Subtract(available)
			guards = append(guards, listUseConditions(user.ListExpressions(), results, unavailable)...)
		}
	}
	if guard := combineUseConditions(guards); logical.CountNodes(guard) <= maxSubstitutedSize {
		return guard
	}
	return nil
}

// listUseConditions returns the getUseCondition of each of expressions that uses results.
func listUseConditions(expressions []*expr.Expr, results, unavailable logical.ColumnSet) (conditions []*expr.Expr) {
	for _, e := range expressions {
		if results.IsUsedBy(e) {
			conditions = append(conditions, getUseCondition(e, results, unavailable))
		}
	}
	return conditions
}

func combineUseConditions(conditions []*expr.Expr) *expr.Expr {
	if len(conditions) == 0 || slices.Contains(conditions, nil) {
		return nil
	}
	return expr.NewOr(conditions...)
}

// getUseCondition returns a condition without unavailable that is true if evaluating e reads results. nil stands for true.
func getUseCondition(e *expr.Expr, results, unavailable logical.ColumnSet) *expr.Expr {
	getCondition := func(operands []*expr.Expr) *expr.Expr {
		conditions := listUseConditions(operands, results, unavailable)
		return cmp.Or(combineUseConditions(conditions), expr.NewBool(len(conditions) > 0))
	}
	var branches []*expr.Expr
	rest := e.Arguments
	for ; e.Kind == expr.KindCase && len(rest) > 1 && logical.IsConstantOver(rest[0], unavailable); rest = rest[2:] {
		branches = append(branches, rest[0], getCondition(rest[1:2]))
	}
	for ; e.Kind == expr.KindCoalesce && len(rest) > 1 && logical.IsConstantOver(rest[0], unavailable); rest = rest[1:] {
		branches = append(branches, expr.NewNot(expr.NewIsNull(rest[0])), expr.NewBool(false))
	}
	if len(branches) == 0 {
		return combineUseConditions(listUseConditions(rest, results, unavailable))
	}
	return newCase(append(branches, getCondition(rest))...)
}

// newCase takes pairs of a condition and a result, and then the result of ELSE.
func newCase(arguments ...*expr.Expr) *expr.Expr {
	return &expr.Expr{Kind: expr.KindCase, Type: arguments[1].Type, Arguments: arguments}
}
