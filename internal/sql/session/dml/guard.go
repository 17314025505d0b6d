package dml

import (
	"tessel/internal/expr"
	"tessel/internal/rowcodec"
	"tessel/internal/sql/planner"
	"tessel/internal/types"
)

var boundsByComparison = [...]rowcodec.Bound{
	expr.GreaterOrEqual: rowcodec.BoundAtLeast, expr.Greater: rowcodec.BoundAbove, expr.LessOrEqual: rowcodec.BoundAtMost, expr.Less: rowcodec.BoundBelow,
}

// appendGuards appends the guards that the stores must check for addition. isValid is false if one cannot be expressed.
func (w *Writer) appendGuards(deltas []rowcodec.Delta, addition rowcodec.Delta, guards []planner.Guard) (_ []rowcodec.Delta, isValid bool) {
	for _, guard := range guards {
		bound := boundsByComparison[guard.Comparison]
		approachesLimit := addition.IsDecreasing() == bound.IsLower()
		if guard.Source == planner.GuardFromInvariant && !approachesLimit {
			continue
		}
		limit, err := guard.Limit.Evaluate(w.Environment, nil)
		if err != nil || limit.IsNull() || (!addition.Type.IsInteger() && limit.Numeric().IsNaN()) {
			return nil, false
		}
		// The stores compare a limit with the column after the changes toward it, and a filter applies before them.
		if guard.Source == planner.GuardFromFilter && approachesLimit {
			shift := rowcodec.Delta{Type: types.NumericType, Amount: addition.Amount}
			if addition.Type.IsInteger() {
				shift.Type = types.Int8
			}
			if limit, err = shift.Apply(limit); err != nil {
				return nil, false
			}
		}
		deltas = append(deltas, rowcodec.Delta{Column: addition.Column, Type: addition.Type, Amount: limit, Bound: bound})
	}
	return deltas, true
}
