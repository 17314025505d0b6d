package expr

import (
	"math"
	"slices"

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

// repeatedInt presents a constant to the kernels that take arrays.
type repeatedInt []int64

func (r *repeatedInt) get(value int64, length int) []int64 {
	if len(*r) < length || (*r)[0] != value {
		*r = vector.ResizeSlice(*r, length)
		vector.FillSlice(*r, value)
	}
	return (*r)[:length]
}

// expandInts returns one integer for each row of the flat or constant argument at index.
func (c *Call) expandInts(arguments []*vector.Vector, index int) []int64 {
	if argument := arguments[index]; argument.IsConstant {
		return c.repeatedInts[index].get(argument.Ints[0], argument.Length)
	}
	return arguments[index].Ints
}

// alignInts returns one value for each row of two integer or fixed-point arguments, at their
// greater scale. It may use the memory of scratch for an operand.
func (c *Call) alignInts(arguments []*vector.Vector, scratch []int64) (operands [2][]int64, scale int, ok bool) {
	scale = max(arguments[0].Scale, arguments[1].Scale)
	for i, argument := range arguments {
		switch digitCount := scale - argument.Scale; {
		case argument.Storage() != vector.StorageInts || digitCount > types.MaxFixedScale:
			ok = false
		case digitCount == 0:
			operands[i], ok = c.expandInts(arguments, i), true
		case argument.IsConstant:
			var value int64
			value, ok = types.MultiplyInts(argument.Ints[0], types.PowerOfTen(digitCount))
			operands[i] = c.repeatedInts[i].get(value, len(scratch))
		default:
			operands[i], ok = scratch, simd.MultiplyInts(scratch, argument.Ints, c.repeatedInts[i].get(types.PowerOfTen(digitCount), len(scratch)))
		}
		if !ok {
			break
		}
	}
	return operands, scale, ok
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
	operands, scale, ok := call.alignInts(arguments, result.Ints)
	result.Scale = scale
	return ok && combine(result.Ints, operands[0], operands[1]) && isInRange(result)
}

func multiplyFixed(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	left, right := arguments[0], arguments[1]
	result.Scale = left.Scale + right.Scale
	if left.Storage() != vector.StorageInts || right.Storage() != vector.StorageInts || result.Scale > types.MaxNumericScale {
		return false
	}
	return simd.MultiplyInts(result.Ints, call.expandInts(arguments, 0), call.expandInts(arguments, 1)) && isInRange(result)
}

// newNumericKernel returns the kernel that applies computeFixed, or operator if a coefficient needs 128 bits or the scales vary.
func newNumericKernel(computeFixed kernel, operator types.NumericOperator) kernel {
	return func(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
		if computeFixed(call, arguments, result) {
			return true
		}
		result.Ints, result.Scale, result.Datums = result.Ints[:0], 0, vector.ResizeSlice(result.Datums, result.Length)
		if !types.CombineNumerics(operator, result.Datums, call.expandDatums(arguments, 0), call.expandDatums(arguments, 1)) {
			return false
		}
		result.NarrowNumerics()
		return true
	}
}

// expandDatums returns one datum for each row of the flat or constant argument at index.
func (c *Call) expandDatums(arguments []*vector.Vector, index int) []types.Datum {
	argument := arguments[index]
	if len(argument.Datums) == argument.Length && argument.Nulls == nil {
		return argument.Datums
	}
	c.expandedDatums[index] = argument.AppendToDatums(c.expandedDatums[index][:0])
	return c.expandedDatums[index]
}

// nullifyEqualInts implements NULLIF of integers or fixed-point values with a constant.
func nullifyEqualInts(_ *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	source, constant := arguments[0], arguments[1].Get(0)
	if source.IsConstant || source.Storage() != vector.StorageInts || !arguments[1].IsConstant {
		return false
	}
	rows, ok := selectCompared(nil, source, Equal, constant)
	copy(result.Ints, source.Ints)
	for _, row := range rows {
		result.SetNull(int(row))
	}
	result.Scale = source.Scale
	return ok
}

// newExtremeKernel implements GREATEST or LEAST of two integers, or of two numerics of one scale, without NULLs.
func newExtremeKernel(isGreatest bool) kernel {
	return func(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
		isUnsuitable := func(argument *vector.Vector) bool {
			return argument.Storage() != vector.StorageInts || argument.Nulls != nil || argument.Scale != arguments[0].Scale
		}
		if len(arguments) != 2 || slices.ContainsFunc(arguments, isUnsuitable) {
			return false
		}
		// The complement reverses the order.
		left, right, inversion := call.expandInts(arguments, 0), call.expandInts(arguments, 1), -toInt(isGreatest)
		for i := range result.Ints {
			result.Ints[i] = min(left[i]^inversion, right[i]^inversion) ^ inversion
		}
		result.Scale = arguments[0].Scale
		return true
	}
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
