package expr

import (
	"fmt"
	"math"
	"strings"

	"tessel/internal/types"
)

const (
	integerTypes = "int2 int4 int8"
	floatTypes   = "float4 float8"
)

// forTypePairs declares a binary operator on every pair of typeNames, which are
// in ascending order of width. The result has the wider type.
func forTypePairs(operator, typeNames string) string {
	names := strings.Fields(typeNames)
	var declarations []string
	for i, left := range names {
		for j, right := range names {
			declarations = append(declarations, fmt.Sprintf("%s(%s, %s) %s", operator, left, right, names[max(i, j)]))
		}
	}
	return strings.Join(declarations, ";")
}

func (r *registry) defineArithmetic() {
	r.defineIntegerArithmetic()
	r.defineFloatArithmetic()
	r.defineNumericArithmetic()
	r.define(forTypes("+($) $", integerTypes+" "+floatTypes+" numeric"), returnFirst)
}

func liftInts(compute func(a, b int64) (int64, bool)) implementation {
	return func(call *Call, arguments []datum) (datum, error) {
		result, ok := compute(arguments[0].Int(), arguments[1].Int())
		return checkInt(call.Expr.Type, result, ok)
	}
}

func rejectZeroDivisor(divide implementation) implementation {
	return func(call *Call, arguments []datum) (datum, error) {
		if arguments[1].Int() == 0 {
			return types.Null, types.NewDivisionByZeroError()
		}
		return divide(call, arguments)
	}
}

func (r *registry) defineIntegerArithmetic() {
	r.define(forTypePairs("+", integerTypes), liftInts(types.AddInts), withKernel(addFixed))
	r.define("-(pg_lsn, pg_lsn) numeric; pg_wal_lsn_diff(pg_lsn, pg_lsn) numeric", func(_ *Call, arguments []datum) (datum, error) {
		return types.NewNumeric(types.NumericFromInt(arguments[0].Int() - arguments[1].Int())), nil
	})
	r.define(forTypePairs("-", integerTypes), liftInts(types.SubtractInts), withKernel(subtractFixed))
	r.define(forTypePairs("*", integerTypes), liftInts(types.MultiplyInts), withKernel(multiplyFixed))
	r.define(forTypePairs("/", integerTypes), rejectZeroDivisor(liftInts(func(a, b int64) (int64, bool) {
		return a / b, a != math.MinInt64 || b != -1
	})), withKernel(divideInts))
	r.define(forTypes("% mod($, $) $", integerTypes),
		rejectZeroDivisor(liftInts(func(a, b int64) (int64, bool) { return a % b, true })), withKernel(divideInts))
	r.define(forTypes("-($) $", integerTypes), negateInt, withKernel(negateFixed))
	r.define(forTypes("@ abs($) $", integerTypes), func(call *Call, arguments []datum) (datum, error) {
		if arguments[0].Int() < 0 {
			return negateInt(call, arguments)
		}
		return arguments[0], nil
	}, withKernel(absFixed))

	r.define(forTypes("&($, $) $", integerTypes), liftInts(func(a, b int64) (int64, bool) { return a & b, true }))
	r.define(forTypes("|($, $) $", integerTypes), liftInts(func(a, b int64) (int64, bool) { return a | b, true }))
	r.define(forTypes("#($, $) $", integerTypes), liftInts(func(a, b int64) (int64, bool) { return a ^ b, true }))
	r.define(forTypes("~($) $", integerTypes), func(_ *Call, arguments []datum) (datum, error) {
		return types.NewInt(^arguments[0].Int()), nil
	})
	r.define(forTypes("<<($, int4) $", integerTypes), liftShift(func(value, count int64) int64 { return value << count }))
	r.define(forTypes(">>($, int4) $", integerTypes), liftShift(func(value, count int64) int64 { return value >> count }))
}

func negateInt(call *Call, arguments []datum) (datum, error) {
	result, ok := types.SubtractInts(0, arguments[0].Int())
	return checkInt(call.Expr.Type, result, ok)
}

// liftShift takes the count modulo the register width and discards overflowing bits, as PostgreSQL does.
func liftShift(shift func(value, count int64) int64) implementation {
	return func(call *Call, arguments []datum) (datum, error) {
		width := 8 * int64(call.Expr.Type.Size())
		shifted := shift(arguments[0].Int(), arguments[1].Int()&(max(width, 32)-1))
		return types.NewInt(shifted << (64 - width) >> (64 - width)), nil
	}
}

// liftFloats checks the result for overflow, and for underflow unless allowsZero(a, b).
func liftFloats(compute func(a, b float64) float64, allowsZero func(a, b float64) bool) implementation {
	return func(call *Call, arguments []datum) (datum, error) {
		a, b := arguments[0].Float(), arguments[1].Float()
		return checkFloat(call.Expr.Type, compute(a, b), math.IsInf(a, 0) || math.IsInf(b, 0), allowsZero(a, b))
	}
}

// liftFloat lifts a function that cannot fail.
func liftFloat(compute func(float64) float64) implementation {
	return func(_ *Call, arguments []datum) (datum, error) {
		return types.NewFloat(compute(arguments[0].Float())), nil
	}
}

func (r *registry) defineFloatArithmetic() {
	always := func(_, _ float64) bool { return true }
	r.define(forTypePairs("+", floatTypes), liftFloats(func(a, b float64) float64 { return a + b }, always), withKernel(computeFloats))
	r.define(forTypePairs("-", floatTypes), liftFloats(func(a, b float64) float64 { return a - b }, always), withKernel(computeFloats))
	r.define(forTypePairs("*", floatTypes), liftFloats(func(a, b float64) float64 { return a * b },
		func(a, b float64) bool { return a == 0 || b == 0 }), withKernel(computeFloats))
	divide := liftFloats(func(a, b float64) float64 { return a / b }, func(a, b float64) bool { return a == 0 || math.IsInf(b, 0) })
	r.define(forTypePairs("/", floatTypes), func(call *Call, arguments []datum) (datum, error) {
		if arguments[1].Float() == 0 && !math.IsNaN(arguments[0].Float()) {
			return types.Null, types.NewDivisionByZeroError()
		}
		return divide(call, arguments)
	}, withKernel(computeFloats))
	r.define(forTypes("-($) $", floatTypes), liftFloat(negateFloat), withKernel(newFloatKernel(negateFloat)))
	r.define(forTypes("@ abs($) $", floatTypes), liftFloat(math.Abs), withKernel(newFloatKernel(math.Abs)))
}

func negateFloat(value float64) float64 { return -value }

// liftNumerics checks the result against the limits of numeric.
func liftNumerics(compute func(a, b types.Numeric) (types.Numeric, error)) implementation {
	return func(_ *Call, arguments []datum) (datum, error) {
		return checkNumeric(compute(arguments[0].Numeric(), arguments[1].Numeric()))
	}
}

func liftExactNumerics(compute func(a, b types.Numeric) types.Numeric) implementation {
	return liftNumerics(func(a, b types.Numeric) (types.Numeric, error) { return compute(a, b), nil })
}

// liftNumeric lifts a function that cannot fail.
func liftNumeric(compute func(types.Numeric) types.Numeric) implementation {
	return func(_ *Call, arguments []datum) (datum, error) {
		return types.NewNumeric(compute(arguments[0].Numeric())), nil
	}
}

func checkNumeric(value types.Numeric, err error) (datum, error) {
	if err != nil {
		return types.Null, err
	}
	return types.NewNumeric(value), value.CheckRange()
}

func (r *registry) defineNumericArithmetic() {
	r.define("+(numeric, numeric) numeric", liftExactNumerics(types.Numeric.Add), withKernel(newNumericKernel(addFixed, types.NumericAdd)))
	r.define("-(numeric, numeric) numeric", liftExactNumerics(types.Numeric.Subtract), withKernel(newNumericKernel(subtractFixed, types.NumericSubtract)))
	r.define("*(numeric, numeric) numeric", liftExactNumerics(types.Numeric.Multiply), withKernel(newNumericKernel(multiplyFixed, types.NumericMultiply)))
	r.define("/(numeric, numeric) numeric", liftNumerics(types.Numeric.Divide))
	r.define("% mod(numeric, numeric) numeric", liftNumerics(types.Numeric.Modulo))
	r.define("div(numeric, numeric) numeric", liftNumerics(func(a, b types.Numeric) (types.Numeric, error) {
		return a.DivideToScale(b, 0, types.RoundTowardZero)
	}))
	r.define("-(numeric) numeric", liftNumeric(types.Numeric.Negate), withKernel(negateFixed))
	r.define("@ abs(numeric) numeric", liftNumeric(types.Numeric.Abs), withKernel(absFixed))
}
