package expr

import (
	"math"

	simd "tessel/internal/kernel"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// newRoundingKernel rounds fixed-point values to a constant scale.
func newRoundingKernel(rounding types.Rounding) kernel {
	return func(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
		if len(arguments) == 1 {
			return rescaleFixed(call, arguments[0], result, 0, rounding)
		}
		return arguments[1].IsConstant && rescaleFixed(call, arguments[0], result, int(arguments[1].Ints[0]), rounding)
	}
}

// rescaleFixed fills result with source at scale, if source is a flat vector of integers or fixed-point values.
func rescaleFixed(call *Call, source, result *vector.Vector, scale int, rounding types.Rounding) bool {
	addedDigitCount := scale - source.Scale
	if result.Scale = scale; scale < 0 || max(addedDigitCount, -addedDigitCount) > types.MaxFixedScale || len(source.Ints) != result.Length {
		return false
	}
	switch {
	case addedDigitCount == 0:
		copy(result.Ints, source.Ints)
		return true
	case addedDigitCount > 0:
		return simd.MultiplyInts(result.Ints, source.Ints, call.repeatedInts[1].get(types.PowerOfTen(addedDigitCount), result.Length))
	}
	divisor := types.PowerOfTen(-addedDigitCount)
	return mapInts(source, result, func(value int64) (int64, bool) { return rounding.DivideInts(value, divisor), true })
}

// newFloatKernel declines results that are not finite, for which the function may raise an error.
func newFloatKernel(compute func(float64) float64) kernel {
	return func(_ *Call, arguments []*vector.Vector, result *vector.Vector) bool {
		for i, value := range arguments[0].Floats {
			if result.Floats[i] = compute(value); !(math.Abs(result.Floats[i]) <= math.MaxFloat64) && !result.IsNull(i) {
				return false
			}
		}
		return !arguments[0].IsConstant
	}
}

var roundingsByName = map[string]types.Rounding{
	"round": types.RoundHalfAway, "trunc": types.RoundTowardZero, "floor": types.RoundFloor, "ceil": types.RoundCeiling, "ceiling": types.RoundCeiling,
}

// fuseRoundedQuotient rewrites the rounding of a / b on numerics, with which dashboards form time buckets
// and convert cents, as one call. The quotient alone rarely fits in 64 bits.
func fuseRoundedQuotient(e *Expr) *Expr {
	if len(e.Arguments) == 0 || e.Arguments[0].Kind != KindCall || e.Arguments[0].Function.Name != "/" || e.Arguments[0].Type != types.NumericType {
		return e
	}
	if _, scale, hasScale := e.Type.PrecisionAndScale(); e.Kind == KindCast && (hasScale || e.Type.IsInteger()) {
		cast := *e
		cast.Arguments = []*Expr{newRoundedQuotient(e.Arguments[0], scale, types.RoundHalfAway)}
		return &cast
	}
	if e.Kind != KindCall || e.Function.key == "" {
		return e
	}
	rounding, isRounding := roundingsByName[e.Function.Name]
	switch scale := e.Arguments[len(e.Arguments)-1]; {
	case isRounding && len(e.Arguments) == 1:
		return newRoundedQuotient(e.Arguments[0], 0, rounding)
	case isRounding && scale.Kind == KindConstant && !scale.Value.IsNull():
		return newRoundedQuotient(e.Arguments[0], int(scale.Value.Int()), rounding)
	}
	return e
}

func newRoundedQuotient(division *Expr, scale int, rounding types.Rounding) *Expr {
	fused := &Function{Evaluate: liftNumerics(func(a, b types.Numeric) (types.Numeric, error) {
		quotient, err := a.Divide(b)
		return quotient.Rescale(scale, rounding), err
	})}
	if scale >= 0 && scale <= types.MaxFixedScale {
		fused.kernel = newQuotientKernel(scale, rounding)
	}
	return &Expr{Kind: KindCall, Type: types.NumericType, Function: fused, Arguments: division.Arguments}
}

func newQuotientKernel(scale int, rounding types.Rounding) kernel {
	// With A = a * 10^scale, Divide is wrong by at most |A/(2b)| / 10^16 of the result's last digit, and A/b is a
	// multiple of 1/2 or at least 1/(2b) from one. So rounding twice changes nothing while |A| is below 10^16.
	factor := types.PowerOfTen(scale)
	limit := 1e16 / factor
	return func(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
		results := result.Ints
		operands, _, ok := call.alignInts(arguments, results)
		for i := 0; ok && i < len(results); i++ {
			if dividend, divisor := operands[0][i], operands[1][i]; divisor > 0 && dividend < limit && dividend > -limit {
				results[i] = rounding.DivideInts(dividend*factor, divisor)
			} else {
				ok = result.IsNull(i)
			}
		}
		result.Scale = scale
		return ok
	}
}
