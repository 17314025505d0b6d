package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
)

// addRankLimit returns node with a plan.Window.RankLimit if it is a Window, and condition, which
// filters its output, has an upper bound on its row_number or rank. Otherwise it returns node.
func addRankLimit(node *plan.Node, condition *expr.Expr) *plan.Node {
	if node.Kind != plan.KindWindow || len(node.Window.OrderBy) == 0 || slices.ContainsFunc(node.Window.Calls, mayReadLaterRows) {
		return node
	}
	window, input := *node.Window, node.Inputs[0]
	for _, conjunct := range condition.Conjuncts() {
		if conjunct.Kind != expr.KindCompare {
			continue
		}
		rank, comparison, bound := conjunct.Arguments[0], conjunct.Comparison, conjunct.Arguments[1]
		if bound.Kind == expr.KindColumn {
			rank, comparison, bound = bound, comparison.Commute(), rank
		}
		callIndex := rank.Index - len(input.Types)
		isRank := rank.Kind == expr.KindColumn && callIndex >= 0 && window.Calls[callIndex].WindowFunction != plan.DenseRank
		// Any other expression could fail, even if there is no row.
		isInteger := (bound.Kind == expr.KindConstant || bound.Kind == expr.KindParameter) && bound.Type.IsInteger()
		if isRank && isInteger && comparison&expr.Greater == 0 {
			window.RankLimit = bound
			return plan.NewWindow(input, window)
		}
	}
	return node
}

func mayReadLaterRows(call plan.WindowCall) bool {
	return call.WindowFunction != plan.RowNumber && call.WindowFunction != plan.Rank && call.WindowFunction != plan.DenseRank
}
