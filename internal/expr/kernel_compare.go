package expr

import (
	"math"
	"strings"

	"tessel/internal/types"
	"tessel/internal/vector"
)

func compareVectors(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	comparison, results := call.Expr.Comparison, result.Ints
	left, right := arguments[0], arguments[1]
	if left.Type.Class() == types.ClassNumeric && left.Storage() == vector.StorageDatums && right.IsConstant && !left.IsConstant {
		compareNumerics(comparison, left.Datums, right.Get(0).Numeric(), results)
		return true
	}
	if left.IsConstant && !right.IsConstant {
		comparison, left, right = comparison.Commute(), right, left
		arguments = []*vector.Vector{left, right}
	}
	if left.Type.Class() == types.ClassNumeric && left.Storage() == vector.StorageInts && right.IsConstant && !left.IsConstant {
		if operand, ok := RoundOperand(comparison, right.Get(0).Numeric(), left.Scale); ok {
			compareInts(comparison, left.Ints, call.repeatedInts[1].get(operand, len(results)), results)
			return true
		}
	}
	switch left.Storage() {
	case vector.StorageInts:
		operands, _, ok := call.alignInts(arguments, results)
		if ok {
			compareInts(comparison, operands[0], operands[1], results)
		}
		return ok
	case vector.StorageFloats:
		a, b := newOperand(left, left.Floats), newOperand(right, right.Floats)
		for i := range results {
			x, y := a.get(i), b.get(i)
			order := int(toInt(x > y) - toInt(x < y))
			if math.IsNaN(x - y) {
				order = types.CompareFloats(x, y)
			}
			results[i] = toInt(comparison.Holds(order))
		}
		return true
	case vector.StorageStrings:
		compareStrings(comparison, newOperand(left, left.Strings), newOperand(right, right.Strings), results)
		return true
	default:
		return false
	}
}

// compareInts expresses all six operators by = or <, a swap and a negation.
func compareInts(comparison Comparison, a, b, results []int64) {
	negation := toInt(comparison == NotEqual || comparison == LessOrEqual || comparison == GreaterOrEqual)
	if comparison == Greater || comparison == LessOrEqual {
		a, b = b, a
	}
	a, b = a[:len(results)], b[:len(results)]
	if comparison == Equal || comparison == NotEqual {
		for i := range results {
			results[i] = toInt(a[i] == b[i]) ^ negation
		}
		return
	}
	for i := range results {
		results[i] = toInt(a[i] < b[i]) ^ negation
	}
}

// compareNumerics gives the constant the scale of the values, because wide numerics
// of different scales cannot be compared without allocating.
func compareNumerics(comparison Comparison, values []types.Datum, constant types.Numeric, results []int64) {
	for i := range results {
		value := values[i].Numeric()
		if _, _, isFixed := value.Fixed(); !isFixed && value.Scale() > constant.Scale() && !constant.IsNaN() {
			constant = constant.Round(value.Scale())
		}
		results[i] = toInt(comparison.Holds(value.Compare(constant)))
	}
}

func compareStrings(comparison Comparison, a, b operand[string], results []int64) {
	if comparison == Equal || comparison == NotEqual {
		for i := range results {
			results[i] = toInt((a.get(i) == b.get(i)) == (comparison == Equal))
		}
		return
	}
	for i := range results {
		results[i] = toInt(comparison.Holds(strings.Compare(a.get(i), b.get(i))))
	}
}

func negateBools(_ *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	return mapInts(arguments[0], result, func(value int64) (int64, bool) { return value ^ 1, true })
}

func testNulls(_ *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	clear(result.Ints)
	for i, isNull := range arguments[0].Nulls {
		result.Ints[i] = toInt(isNull)
	}
	return !arguments[0].IsConstant
}
