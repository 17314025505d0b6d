package logical

import (
	"slices"

	"tessel/internal/expr"
)

// MapIndexExpressions returns the expressions of the index at position, over the columns of the Scan node n.
func (n *Node) MapIndexExpressions(position int) (mapped expr.IndexExpressions) {
	indexes := n.Operator.(Scan).Indexes
	if indexes == nil {
		return mapped
	}
	toScanColumns := Rewriter(func(e *expr.Expr) *expr.Expr {
		return e.MapColumns(func(ordinal int) int { return n.Defined[ordinal].Index })
	})
	return expr.IndexExpressions{Keys: toScanColumns.ApplyAll(indexes[position].Keys), Predicate: toScanColumns.Apply(indexes[position].Predicate)}
}

// FindIndexingScan returns the speculative Scan in the subtree n that has e, which is over the outputs of n, as an expression of an index, or nil.
func (n *Node) FindIndexingScan(e *expr.Expr) *Node {
	if !n.IsSpeculative {
		return nil
	}
	switch operator := n.Operator.(type) {
	case Scan:
		for position := range operator.Indexes {
			if slices.ContainsFunc(n.MapIndexExpressions(position).Keys, e.Equal) {
				return n
			}
		}
	case Project:
		if index := FindColumn(n.Defined, e.Index); e.Kind == expr.KindColumn && index >= 0 {
			e = operator.Values[index]
		}
	}
	for _, input := range n.Inputs {
		if input.Outputs.IsUsedBy(e) {
			return input.FindIndexingScan(e)
		}
	}
	return nil
}
