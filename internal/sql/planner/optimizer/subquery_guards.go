package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// guardSubqueries returns root, in which a subquery raises no error and has no side effect for the rows whose CASE, COALESCE,
// AND, OR or FILTER does not reach it. That excludes what a plain join computes from only the subquery's own rows.
func guardSubqueries(root *logical.Node, outputs []*expr.Expr) *logical.Node {
	required := logical.CollectColumns(outputs...)
	var visit func(node *logical.Node, ancestors []*logical.Node) *logical.Node
	visit = func(node *logical.Node, ancestors []*logical.Node) *logical.Node {
		user := node
		if join, isJoin := node.Operator.(logical.Join); isJoin && (join.Kind == plan.SingleJoin || join.Kind == plan.MarkJoin) {
			needsGuard := isObservable(join, node.Inputs[1])
			// The guard of a Test also applies to the subqueries in it.
			if results := node.Outputs.Subtract(node.Inputs[0].Outputs); !required.Intersects(results) && (needsGuard || join.Test != nil) {
				// Another outer column could keep an enclosing subquery from becoming a join. root.Outer holds the InitPlans.
				join.Guard = findGuard(ancestors, results, node.Inputs[0].Outputs.Union(node.Inputs[1].Outer).Union(node.Used).Union(root.Outer))
				user = logical.New(join, node.Defined, node.Inputs...)
			}
			if needsGuard {
				node = user
			}
		}
		ancestors = append(ancestors, user)
		return node.MapInputs(func(input *logical.Node) *logical.Node { return visit(input, ancestors) })
	}
	return visit(root, nil)
}

// isObservable reports whether join may fail or have a side effect for a row that does not need its subquery.
func isObservable(join logical.Join, subquery *logical.Node) bool {
	return join.Kind == plan.SingleJoin && !subquery.HasAtMostOneRow || join.Test.Contains(logical.MayRejectOperands) ||
		subquery.HasStatefulCall() || mayFail(subquery)
}

// mayFail reports whether the subtree node may fail for some rows or outer values, and not for others.
func mayFail(node *logical.Node) bool {
	switch operator := node.Operator.(type) {
	case logical.Aggregate, logical.Window, logical.Limit, logical.TableFunction:
		if node.Used.Intersects(node.Outer) {
			return true // The value may be a fraction, a count or a step.
		}
	case logical.Join:
		if operator.Kind == plan.SingleJoin && !node.Inputs[1].HasAtMostOneRow {
			return true
		}
	}
	return slices.ContainsFunc(node.ListExpressions(), func(e *expr.Expr) bool { return e.Contains(logical.MayRejectOperands) }) ||
		slices.ContainsFunc(node.Inputs, mayFail)
}

// guardPlainJoin applies the Guard of join, the operator of the uncorrelated node, to its Test. The subquery
// runs once, so the Guard remains only if it is the same for all rows.
func guardPlainJoin(node *logical.Node, join logical.Join) *logical.Node {
	if join.Guard == nil {
		return node
	}
	left, right := node.Inputs[0], node.Inputs[1]
	join.Test = guardParts(join.Guard, join.Test, func(part *expr.Expr) bool { return !right.Outputs.IsUsedBy(part) })
	if left.Outputs.IsUsedBy(join.Guard) {
		join.Guard = nil
	}
	return logical.New(join, node.Defined, left, right)
}

// newGuardRewriter returns a rewriter that makes each part that can fail NULL unless guard, which may be nil, is true.
func newGuardRewriter(guard *expr.Expr) logical.Rewriter {
	return func(e *expr.Expr) *expr.Expr { return guardParts(guard, e, func(*expr.Expr) bool { return true }) }
}

// guardParts is newGuardRewriter for only the parts of e that satisfy selects.
func guardParts(guard, e *expr.Expr, selects func(*expr.Expr) bool) *expr.Expr {
	return e.Rewrite(func(part *expr.Expr) *expr.Expr {
		switch {
		case guard == nil || part.Kind == expr.KindTry:
			return part
		case logical.MayRejectOperands(part) && selects(part):
			return expr.NewGuarded(guard, part)
		}
		return nil
	})
}

// runIf returns a plan that runs node only if the row-independent guard is true or nil, and otherwise has no rows.
func runIf(guard *expr.Expr, node *plan.Node) *plan.Node {
	if guard == nil {
		return node
	}
	return plan.NewLimit(node, plan.Limit{Count: newGuardedRowCount(guard)})
}

// newGuardedRowCount returns the count of a limit that keeps all rows if guard is true, and otherwise none.
func newGuardedRowCount(guard *expr.Expr) *expr.Expr {
	return newCase(guard, expr.NewConstant(types.Null, types.Int8), expr.NewBigint(0))
}
