package expr

import (
	"tessel/internal/types"
	"tessel/internal/vector"
)

// newRoundingKernel rounds fixed-point values to fewer digits.
func newRoundingKernel(rounding types.Rounding) kernel {
	return func(_ *Call, arguments []*vector.Vector, result *vector.Vector) bool {
		source := arguments[0]
		if len(arguments) > 1 {
			if !arguments[1].IsConstant {
				return false
			}
			result.Scale = int(arguments[1].Ints[0])
		}
		discardedDigits := source.Scale - result.Scale
		if result.Scale < 0 || discardedDigits < 0 || discardedDigits > types.MaxFixedScale {
			return false
		}
		divisor := types.PowerOfTen(discardedDigits)
		return mapInts(source, result, func(value int64) (int64, bool) { return rounding.DivideInts(value, divisor), true })
	}
}

func newFloatKernel(compute func(float64) float64) kernel {
	return func(_ *Call, arguments []*vector.Vector, result *vector.Vector) bool {
		for i, value := range arguments[0].Floats {
			result.Floats[i] = compute(value)
		}
		return !arguments[0].IsConstant
	}
}

// fuseFloorOfQuotient rewrites floor(a / b) on numerics, with which dashboards
// form time buckets, as one call. The quotient alone rarely fits in 64 bits.
func fuseFloorOfQuotient(e *Expr) *Expr {
	isCall := func(e *Expr, name string) bool {
		return e.Kind == KindCall && e.Function.Name == name && e.Type == types.NumericType
	}
	if !isCall(e, "floor") || !isCall(e.Arguments[0], "/") {
		return e
	}
	fused := &Function{kernel: floorQuotients, Evaluate: liftNumerics(func(a, b types.Numeric) (types.Numeric, error) {
		quotient, err := a.Divide(b)
		return quotient.Rescale(0, types.RoundFloor), err
	})}
	return &Expr{Kind: KindCall, Type: e.Type, Function: fused, Arguments: e.Arguments[0].Arguments}
}

func floorQuotients(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	// Divide is wrong by less than |a/b| / 10^16, and a/b is an integer or at least
	// 1/b from one. So rounding cannot cross an integer while |a| is below limit.
	const limit = 1e16
	results := result.Ints
	operands, _, ok := call.alignInts(arguments, results)
	for i := 0; ok && i < len(results); i++ {
		dividend, divisor := operands[0][i], operands[1][i]
		if ok = divisor > 0 && dividend < limit && dividend > -limit; ok {
			results[i], _ = types.FloorDivide(dividend, divisor)
		}
	}
	return ok
}
