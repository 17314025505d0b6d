package planner

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/types"
)

// The first subscript of an int2vector is 0, also after a cast to an array. No array value can record that, so
// the binder shifts the subscripts that it can see, and rejects the expressions that would show or pass on the bounds.

const zeroBasedArray = "an array whose first subscript is 0"

// isZeroBased reports whether value is an int2vector, or a cast of one to an array.
func isZeroBased(value *expr.Expr) bool {
	return value.Type == types.Int2Vector || value.Kind == expr.KindCast && value.Type.IsArray && isZeroBased(value.Arguments[0])
}

// isZeroBasedArray is isZeroBased for a value whose type does not tell.
func isZeroBasedArray(value *expr.Expr) bool {
	return value.Type != types.Int2Vector && isZeroBased(value)
}

// rejectLostBounds rejects an array or a text that is computed from the bounds of a zero-based value.
func rejectLostBounds(value *expr.Expr) {
	if value.Kind == expr.KindCast {
		rejectIf(!value.Type.IsArray && isZeroBasedArray(value.Arguments[0]), zeroBasedArray)
	} else if value.Type.IsArray && value.Type != types.Int2Vector {
		rejectIf(slices.ContainsFunc(value.Arguments, isZeroBased), zeroBasedArray)
	}
}

// rejectCastOfBounds checks result, the cast of operand to target.
func rejectCastOfBounds(operand *expr.Expr, target types.Type, result *expr.Expr) {
	rejectIf(target == types.Int2Vector && operand.Type.IsArray && operand.Type != target, "a cast of an array to int2vector")
	rejectIf(target.IsArray && isZeroBased(operand) && !isZeroBased(result), zeroBasedArray)
}
