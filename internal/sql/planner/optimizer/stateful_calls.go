package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
)

func listStatefulCalls(expressions []*expr.Expr) (calls []*expr.Expr) {
	for _, e := range expressions {
		e.Walk(func(node *expr.Expr) bool {
			if node.IsStatefulCall() {
				calls = append(calls, node)
			}
			return true
		})
	}
	return calls
}

// keepsStatefulCalls reports whether merged starts with all stateful calls of inner, in their order.
func keepsStatefulCalls(inner, merged []*expr.Expr) bool {
	innerCalls, mergedCalls := listStatefulCalls(inner), listStatefulCalls(merged)
	return len(mergedCalls) >= len(innerCalls) && slices.Equal(innerCalls, mergedCalls[:len(innerCalls)])
}

// markRowByRow sets IsRowByRow in the new plan node wherever evaluation by batch would change the order or the number
// of stateful calls: below a limit, or in the whole subtree if isObservable is set.
func markRowByRow(node *plan.Node, isObservable bool) {
	node.IsRowByRow = isObservable && slices.ContainsFunc(node.ListExpressions(), (*expr.Expr).HasStatefulCall)
	for _, input := range node.Inputs {
		markRowByRow(input, isObservable || node.Kind == plan.KindLimit)
	}
}
