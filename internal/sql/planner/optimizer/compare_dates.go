package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/types"
)

// compareAsDates rewrites the comparison of a date with a constant timestamp, such as
// day < date '2030-01-01' + interval '1 month', to one of dates, which can bound a key and needs no decoding.
func compareAsDates(e *expr.Expr) *expr.Expr {
	for side, operand := range e.Arguments {
		other := e.Arguments[1-side]
		if operand.Kind != expr.KindCast || operand.Type != types.Timestamp || operand.Arguments[0].Type != types.Date || !isLocalTimeConstant(other) {
			continue
		}
		value, err := other.Evaluate(expr.NewFoldingEnvironment(), nil)
		if err != nil || value.IsNull() || types.IsInfiniteTimestamp(value.Int()) {
			continue
		}
		comparison, date := e.Comparison, types.TimestampToDate(value.Int())
		if side == 1 {
			comparison = comparison.Commute()
		}
		if _, timeOfDay := types.FloorDivide(value.Int(), types.MicrosecondsPerDay); timeOfDay != 0 {
			switch comparison &^ expr.Equal {
			case expr.Less:
				comparison = expr.LessOrEqual
			case expr.Greater:
				comparison = expr.Greater
			default:
				continue
			}
		}
		return expr.NewCompare(comparison, operand.Arguments[0], expr.NewConstant(types.NewInt(date), types.Date))
	}
	return e
}

// isLocalTimeConstant reports whether e adds up constants that no time zone or setting affects.
func isLocalTimeConstant(e *expr.Expr) bool {
	return !e.Contains(func(node *expr.Expr) bool {
		isArithmetic := node.Kind == expr.KindCall && (node.Function.Name == "+" || node.Function.Name == "-")
		return !isArithmetic && node.Kind != expr.KindConstant && node.Kind != expr.KindCast ||
			!slices.Contains([]types.Type{types.Date, types.Timestamp, types.IntervalType, types.Int4}, node.Type.WithoutModifier())
	})
}
