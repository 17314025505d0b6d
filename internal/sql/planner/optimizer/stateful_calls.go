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

// maxComparedCallCount bounds the quadratic work of areIndependent. More calls count as dependent, which is always safe.
const maxComparedCallCount = 32

// areIndependent reports whether calls only take the next values of different sequences.
func areIndependent(calls []*expr.Expr) bool {
	for i, call := range calls {
		if i == maxComparedCallCount || call.Function.Name != "nextval" || slices.ContainsFunc(calls[:i], func(other *expr.Expr) bool { return other.Arguments[0].Equal(call.Arguments[0]) }) {
			return len(calls) == 1
		}
	}
	return true
}

// markRowByRow sets IsRowByRow or RowByRowParameters in the new plan node wherever evaluation by batch would change the
// order or the number of stateful calls. laterCalls and isLimited describe the operators above node.
// It returns the stateful calls of the subtree node.
func markRowByRow(node *plan.Node, laterCalls []*expr.Expr, isLimited bool) []*expr.Expr {
	calls := listStatefulCalls(node.ListExpressions())
	if len(calls) > 0 {
		laterCalls = slices.Concat(calls, laterCalls)
		references, directCalls := partition(laterCalls, (*expr.Expr).IsLazyReference)
		node.IsRowByRow = slices.ContainsFunc(calls, (*expr.Expr).IsVolatile) && (isLimited || !areIndependent(directCalls))
		if isLimited || len(laterCalls) > 1 {
			for _, reference := range references {
				node.RowByRowParameters = append(node.RowByRowParameters, reference.Arguments[0].Index)
			}
		}
	}
	for _, input := range slices.Backward(node.Inputs) {
		inputCalls := markRowByRow(input, laterCalls, isLimited || node.Kind == plan.KindLimit)
		if calls = append(calls, inputCalls...); node.Kind == plan.KindApply {
			laterCalls = slices.Concat(inputCalls, laterCalls)
		}
	}
	return calls
}
