package expr

import (
	"math"

	simd "tessel/internal/kernel"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// toInt compiles to a flag instruction, not a branch.
func toInt(condition bool) int64 {
	var value int64
	if condition {
		value = 1
	}
	return value
}

// operand reads a flat or a constant vector with the same code.
type operand[T any] struct {
	values []T
	// mask is 0 for a constant, and all ones otherwise.
	mask int
}

func newOperand[T any](source *vector.Vector, values []T) operand[T] {
	return operand[T]{values: values, mask: -int(toInt(!source.IsConstant))}
}

func (o operand[T]) get(row int) T { return o.values[row&o.mask] }

// scaleInts sets results to values * 10^digits and reports whether that is exact.
func scaleInts(results, values []int64, digits int) bool {
	if digits < 0 || digits > types.MaxFixedScale {
		return false
	}
	factor := types.PowerOfTen(digits)
	limit := math.MaxInt64 / factor
	for i, value := range values {
		results[i] = value * factor
		if value > limit || value < -limit {
			return false
		}
	}
	return true
}

// alignInts returns two integer or fixed-point arguments at their greater scale.
// It may use the memory of scratch for an operand.
func alignInts(arguments []*vector.Vector, scratch []int64) (a, b operand[int64], scale int, ok bool) {
	left, right := arguments[0], arguments[1]
	if left.Storage() != vector.StorageInts || right.Storage() != vector.StorageInts {
		return a, b, 0, false
	}
	a, b = newOperand(left, left.Ints), newOperand(right, right.Ints)
	if left.Scale == right.Scale {
		return a, b, left.Scale, true
	}
	narrow := &a
	if right.Scale < left.Scale {
		narrow = &b
	}
	scale = max(left.Scale, right.Scale)
	ok = scaleInts(scratch, narrow.values, scale-min(left.Scale, right.Scale))
	if narrow.mask == 0 {
		// scratch is also the result, so a constant must not stay in its first element.
		for i := range scratch {
			scratch[i] = scratch[0]
		}
	}
	*narrow = operand[int64]{values: scratch, mask: -1}
	return a, b, scale, ok
}

// isInRange reports whether all values of result fit its type.
func isInRange(result *vector.Vector) bool {
	minimum, maximum := result.Type.IntRange()
	if minimum == math.MinInt64 {
		return true
	}
	least, greatest := vector.FindBounds(result.Ints)
	return least >= minimum && greatest <= maximum
}

func addFixed(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	return combineFixed(call, arguments, result, simd.AddInts)
}

func subtractFixed(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	return combineFixed(call, arguments, result, simd.SubtractInts)
}

// combineFixed applies combine to two arguments at their greater scale.
func combineFixed(call *Call, arguments []*vector.Vector, result *vector.Vector, combine func(output, left, right []int64) bool) bool {
	a, b, scale, ok := alignInts(arguments, result.Ints)
	if !ok {
		return false
	}
	operands := [2][]int64{a.values, b.values}
	for i, values := range operands {
		if len(values) < result.Length {
			call.repeatedInts[i] = vector.ResizeSlice(call.repeatedInts[i], result.Length)
			operands[i] = call.repeatedInts[i]
			vector.FillSlice(operands[i], values[0])
		}
	}
	result.Scale = scale
	return combine(result.Ints, operands[0], operands[1]) && isInRange(result)
}

func multiplyFixed(_ *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	left, right := arguments[0], arguments[1]
	result.Scale = left.Scale + right.Scale
	if left.Storage() != vector.StorageInts || right.Storage() != vector.StorageInts || result.Scale > types.MaxNumericScale {
		return false
	}
	a, b, results := newOperand(left, left.Ints), newOperand(right, right.Ints), result.Ints
	for i := range results {
		var ok bool
		if results[i], ok = types.MultiplyInts(a.get(i), b.get(i)); !ok {
			return false
		}
	}
	return isInRange(result)
}

func divideInts(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	a, b, results := newOperand(arguments[0], arguments[0].Ints), newOperand(arguments[1], arguments[1].Ints), result.Ints
	isQuotient := call.Expr.Function.Name == "/"
	for i := range results {
		// The divisor 0 raises an error, and -1 may overflow.
		switch divisor := b.get(i); {
		case divisor == 0 || divisor == -1:
			if !result.IsNull(i) {
				return false
			}
		case isQuotient:
			results[i] = a.get(i) / divisor
		default:
			results[i] = a.get(i) % divisor
		}
	}
	return true
}

// mapInts applies convert to a flat integer or fixed-point vector. It is small
// enough that the compiler inlines it together with convert.
func mapInts(source, result *vector.Vector, convert func(int64) (int64, bool)) bool {
	results := result.Ints[:len(source.Ints)]
	for i, value := range source.Ints {
		var ok bool
		if results[i], ok = convert(value); !ok {
			return false
		}
	}
	return len(results) == result.Length
}

func negateFixed(_ *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	result.Scale = arguments[0].Scale
	return mapInts(arguments[0], result, func(value int64) (int64, bool) { return -value, value != math.MinInt64 }) && isInRange(result)
}

func absFixed(_ *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	result.Scale = arguments[0].Scale
	return mapInts(arguments[0], result, func(value int64) (int64, bool) {
		return max(value, -value), value != math.MinInt64
	}) && isInRange(result)
}

// computeFloats implements + - * / on double precision. It declines results that
// need PostgreSQL's checks: infinite, NaN, or zero from nonzero factors.
func computeFloats(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	a, b := newOperand(arguments[0], arguments[0].Floats), newOperand(arguments[1], arguments[1].Floats)
	results, canUnderflow := result.Floats, false
	switch operator := call.Expr.Function.Name; {
	case result.Type.Kind != types.KindFloat8:
		return false
	case operator == "+":
		for i := range results {
			results[i] = a.get(i) + b.get(i)
		}
	case operator == "-":
		for i := range results {
			results[i] = a.get(i) - b.get(i)
		}
	case operator == "*":
		canUnderflow = true
		for i := range results {
			results[i] = a.get(i) * b.get(i)
		}
	default:
		canUnderflow = true
		for i := range results {
			results[i] = a.get(i) / b.get(i)
		}
	}
	for i, value := range results {
		isFinite := math.Abs(value) <= math.MaxFloat64
		if (!isFinite || (canUnderflow && value == 0 && a.get(i) != 0 && b.get(i) != 0)) && !result.IsNull(i) {
			return false
		}
	}
	return true
}

// castVector converts between numbers, and from timestamps to dates.
func castVector(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	source, target := arguments[0], result.Type
	sourceType := call.Expr.Arguments[0].Type
	if source.IsConstant || source.Storage() != vector.StorageInts || target.Modifier != 0 {
		return false
	}
	switch {
	case sourceType.IsInteger() && (target.IsInteger() || target == types.NumericType):
		copy(result.Ints, source.Ints)
		return isInRange(result)
	case isNumber(sourceType) && target == types.Float8:
		for i, value := range source.Ints {
			if result.Floats[i] = float64(value); source.Scale != 0 {
				result.Floats[i] = types.NumericFromFixed(value, source.Scale).Float()
			}
		}
		return true
	case isDated(sourceType) && sourceType.Kind != types.KindDate && target == types.Date:
		return convertToLocal(getZoneCache(call, call.Environment.GetZone(sourceType)), source, result) &&
			mapInts(result, result, func(local int64) (int64, bool) { return types.TimestampToDate(local), true })
	}
	return false
}
