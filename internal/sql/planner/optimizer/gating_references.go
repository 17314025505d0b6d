package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/sql/planner/logical"
)

// skipSelectList returns the Filter of the WHERE clause of root, if it always starts and if every
// expression above it runs after it has returned a row or has ended. Otherwise it returns root.
func skipSelectList(root *logical.Node) *logical.Node {
	for node := root; ; node = node.Inputs[0] {
		switch operator := node.Operator.(type) {
		case logical.Filter:
			if isGrouped(node.Inputs[0]) {
				return root
			}
			return node
		case logical.Project, logical.Aggregate, logical.Sort, logical.Distinct, logical.Window:
		case logical.Limit:
			count := logical.Rewriter(foldConstants).Apply(operator.Count)
			if operator.Offset != nil || count == nil || count.Kind != expr.KindConstant || count.Value.IsNull() || count.Value.Int() <= 0 {
				return root
			}
		default:
			return root
		}
	}
}

// isGrouped reports whether a Filter on node may be a HAVING clause.
func isGrouped(node *logical.Node) bool {
	switch node.Operator.(type) {
	case logical.Aggregate, logical.SetOperation, logical.Materialize:
		return true
	default:
		return len(node.Inputs) > 0 && isGrouped(node.Inputs[0])
	}
}

// listGatingConditions returns the conjuncts of node, if it is a Filter or a Join, whose only columns are initPlanColumns.
func listGatingConditions(node *logical.Node, initPlanColumns logical.ColumnSet) []*expr.Expr {
	switch node.Operator.(type) {
	case logical.Filter, logical.Join:
		return slices.DeleteFunc(expr.NewAnd(node.ListExpressions()...).Conjuncts(), node.Used.Subtract(initPlanColumns).IsUsedBy)
	default:
		return nil
	}
}

func hasGatingCondition(node *logical.Node, initPlanColumns logical.ColumnSet) bool {
	return len(listGatingConditions(node, initPlanColumns)) > 0 ||
		slices.ContainsFunc(node.Inputs, func(input *logical.Node) bool { return hasGatingCondition(input, initPlanColumns) })
}

// findGatingReferences returns the lazy InitPlans that PostgreSQL runs before it reads a row of the Filter node: those
// of a conjunct without columns that has a side effect. It returns none if another such conjunct may precede them.
func findGatingReferences(node *logical.Node) logical.ColumnSet {
	if _, isFilter := node.Operator.(logical.Filter); !isFilter || isGrouped(node.Inputs[0]) || hasGatingCondition(node.Inputs[0], node.Outer) {
		return nil
	}
	conditions := listGatingConditions(node, node.Outer)
	calls := listStatefulCalls(conditions)
	if len(conditions) != 1 || conditions[0].IsVolatile() || !conditions[0].HasSideEffect() ||
		slices.ContainsFunc(calls, func(call *expr.Expr) bool { return !isAlwaysEvaluated(conditions[0], call) }) {
		return nil
	}
	return logical.CollectColumns(calls...)
}

// isAlwaysEvaluated reports whether every evaluation of e evaluates its descendant part.
func isAlwaysEvaluated(e, part *expr.Expr) bool {
	arguments := e.Arguments
	if e.IsConditional() || e.Kind == expr.KindIn {
		arguments = arguments[:1]
	}
	return e == part || slices.ContainsFunc(arguments, func(argument *expr.Expr) bool { return isAlwaysEvaluated(argument, part) })
}
