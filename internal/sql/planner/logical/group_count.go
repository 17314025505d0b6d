package logical

import (
	"slices"

	"tessel/internal/expr"
)

// estimateGroupCount estimates the combinations of the values of groupKeys among the rows of n.
func (n *Node) estimateGroupCount(groupKeys []*expr.Expr) float64 {
	count := 1.0
	// The keys from one input have at most a combination for each of its rows.
	for _, input := range n.Inputs {
		var own []*expr.Expr
		groupKeys = slices.DeleteFunc(slices.Clone(groupKeys), func(key *expr.Expr) bool {
			isOwn := key.Kind == expr.KindColumn && input.Outputs.Contains(key.Index) && FindColumn(n.Defined, key.Index) < 0
			if isOwn {
				own = append(own, key)
			}
			return isOwn
		})
		if len(own) > 0 {
			count *= n.estimateFilteredCount(input, own)
		}
	}
	for _, key := range groupKeys {
		count *= n.estimateDomain(key).distinctCount
	}
	return max(min(count, n.RowCount), 1)
}

// estimateFilteredCount is estimateGroupCount for columns of input, which n passes on.
func (n *Node) estimateFilteredCount(input *Node, columns []*expr.Expr) float64 {
	count := input.estimateGroupCount(columns)
	if filter, isFilter := n.Operator.(Filter); isFilter {
		// A condition on the keys alone removes whole groups.
		others := input.Outputs.Subtract(CollectColumns(columns...))
		count *= input.EstimateSelectivity(slices.DeleteFunc(filter.Condition.Conjuncts(), others.IsUsedBy)...)
	}
	return max(count, 1)
}
