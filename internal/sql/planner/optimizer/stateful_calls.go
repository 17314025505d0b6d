package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
)

// markRowByRow sets IsRowByRow in the new plan node wherever evaluation by batch would change the order or the number
// of stateful calls: below a limit, or in the whole subtree if isObservable is set.
func markRowByRow(node *plan.Node, isObservable bool) {
	node.IsRowByRow = isObservable && slices.ContainsFunc(node.ListExpressions(), (*expr.Expr).HasStatefulCall)
	for _, input := range node.Inputs {
		markRowByRow(input, isObservable || node.Kind == plan.KindLimit)
	}
}
