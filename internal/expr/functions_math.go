package expr

import (
	"math"
	"math/rand/v2"
	"slices"

	"tessel/internal/expr/libm"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

func (r *registry) defineMath() {
	r.defineRounding()
	r.defineFloatMath()
	r.defineNumericMath()
	r.define("width_bucket(numeric, numeric, numeric, int4) int4; width_bucket(float8, float8, float8, int4) int4", findBucket)
	r.define("width_bucket(anyelement, anyarray) int4", func(_ *Call, arguments []datum) (datum, error) {
		thresholds := arguments[1].Elements()
		if slices.Contains(thresholds, types.Null) {
			return types.Null, sqlerror.New(sqlerror.NullValueNotAllowed, "thresholds array must not contain NULLs")
		}
		count, _ := slices.BinarySearchFunc(thresholds, arguments[0], func(threshold, value datum) int {
			return 2*int(toInt(types.Compare(threshold, value) > 0)) - 1
		})
		return types.NewInt(int64(count)), nil
	})
	r.define("random() float8", func(*Call, []datum) (datum, error) { return types.NewFloat(rand.Float64()), nil }, volatile,
		withKernel(func(_ *Call, _ []*vector.Vector, result *vector.Vector) bool {
			for i := range result.Floats {
				result.Floats[i] = rand.Float64()
			}
			return true
		}))
}

func (r *registry) defineRoundingMode(names, optionalScale string, rounding types.Rounding, roundFloat func(float64) float64) {
	r.define(names+"(float8) float8", liftFloat(roundFloat), withKernel(newFloatKernel(roundFloat)))
	r.define(names+"(numeric"+optionalScale+") numeric", func(_ *Call, arguments []datum) (datum, error) {
		return checkNumeric(arguments[0].Numeric().Rescale(int(getOptional(arguments, 1, types.NewInt(0)).Int()), rounding), nil)
	}, withKernel(newRoundingKernel(rounding)))
}

func (r *registry) defineRounding() {
	r.defineRoundingMode("round", ", int4?", types.RoundHalfAway, math.RoundToEven)
	r.defineRoundingMode("trunc", ", int4?", types.RoundTowardZero, math.Trunc)
	r.defineRoundingMode("floor", "", types.RoundFloor, math.Floor)
	r.defineRoundingMode("ceil ceiling", "", types.RoundCeiling, math.Ceil)
	r.defineFloatFunction("sign(float8) float8", func(value float64) float64 { return float64(toInt(value > 0) - toInt(value < 0)) }, newDomainError)
	r.define("sign(numeric) numeric", liftNumeric(func(value types.Numeric) types.Numeric {
		if value.IsNaN() {
			return value
		}
		return types.NumericFromInt(int64(value.Sign()))
	}))
	r.define("trim_scale(numeric) numeric", liftNumeric(types.Numeric.TrimScale))
	r.define("scale(numeric) int4", func(_ *Call, arguments []datum) (datum, error) {
		if arguments[0].Numeric().IsNaN() {
			return types.Null, nil
		}
		return types.NewInt(int64(arguments[0].Numeric().Scale())), nil
	})
}

func newSquareRootError() error {
	return sqlerror.New(sqlerror.InvalidArgumentForPowerFunction, "cannot take square root of a negative number")
}

func newLogarithmError() error {
	return sqlerror.New(sqlerror.InvalidArgumentForLogarithm, "cannot take logarithm of zero or a negative number")
}

func newPowerError() error {
	return sqlerror.New(sqlerror.InvalidArgumentForPowerFunction,
		"power is undefined for zero with a negative exponent and for a negative base with a non-integer exponent")
}

func newDomainError() error {
	return sqlerror.New(sqlerror.NumericValueOutOfRange, "input is out of range")
}

// liftFloatFunction lifts a function that raises newError() if compute maps a number to NaN, or a
// finite number to an infinity.
func liftFloatFunction(compute func(float64) float64, newError func() error) implementation {
	return func(_ *Call, arguments []datum) (datum, error) {
		value := arguments[0].Float()
		result := compute(value)
		if (math.IsNaN(result) && !math.IsNaN(value)) || (math.IsInf(result, 0) && !math.IsInf(value, 0)) {
			return types.Null, newError()
		}
		return types.NewFloat(result), nil
	}
}

func (r *registry) defineFloatFunction(declaration string, compute func(float64) float64, newError func() error) {
	r.define(declaration, liftFloatFunction(compute, newError), withKernel(newFloatKernel(compute)))
}

func (r *registry) defineLibraryFunction(names string, function libm.Function, newError func() error) {
	r.define(names+"(float8) float8", liftFloatFunction(function.Apply, newError), withKernel(newLibraryKernel(function)))
}

// newLibraryKernel declines results that are not finite, for which the function may raise an error.
func newLibraryKernel(function libm.Function) kernel {
	return func(_ *Call, arguments []*vector.Vector, result *vector.Vector) bool {
		if arguments[0].IsConstant {
			return false
		}
		function.ApplyToAll(result.Floats, arguments[0].Floats)
		for i, value := range result.Floats {
			if (math.IsNaN(value) || math.IsInf(value, 0)) && !result.IsNull(i) {
				return false
			}
		}
		return true
	}
}

func (r *registry) defineFloatMath() {
	const radiansPerDegree = math.Pi / 180
	r.defineFloatFunction("sqrt |/(float8) float8", math.Sqrt, newSquareRootError)
	r.defineLibraryFunction("ln", libm.Log, newLogarithmError)
	r.defineLibraryFunction("log log10", libm.Log10, newLogarithmError)
	for names, function := range map[string]libm.Function{
		"cbrt ||/": libm.Cbrt, "sin": libm.Sin, "cos": libm.Cos, "tan": libm.Tan, "asin": libm.Asin, "acos": libm.Acos, "atan": libm.Atan,
	} {
		r.defineLibraryFunction(names, function, newDomainError)
	}
	r.defineFloatFunction("degrees(float8) float8", func(radians float64) float64 { return radians / radiansPerDegree }, newDomainError)
	r.defineFloatFunction("radians(float8) float8", func(degrees float64) float64 { return degrees * radiansPerDegree }, newDomainError)
	r.define("atan2(float8, float8) float8", liftFloats(libm.Atan2, func(_, _ float64) bool { return true }))
	r.define("pi() float8", func(*Call, []datum) (datum, error) { return types.NewFloat(math.Pi), nil })
	r.define("exp(float8) float8", func(_ *Call, arguments []datum) (datum, error) {
		isInfinite := math.IsInf(arguments[0].Float(), 0)
		return checkFloat(types.Float8, libm.Exp.Apply(arguments[0].Float()), isInfinite, isInfinite)
	})
	r.define("^ power pow(float8, float8) float8", func(_ *Call, arguments []datum) (datum, error) {
		base, exponent := arguments[0].Float(), arguments[1].Float()
		if (base == 0 && exponent < 0) || (base < 0 && math.Floor(exponent) < exponent) {
			return types.Null, newPowerError()
		}
		hasInfinity := math.IsInf(base, 0) || math.IsInf(exponent, 0)
		return checkFloat(types.Float8, libm.Pow(base, exponent), hasInfinity, hasInfinity || base == 0)
	})
}

func findBucket(call *Call, arguments []datum) (datum, error) {
	value, low, high, count := arguments[0], arguments[1], arguments[2], arguments[3].Int()
	isFloat := call.Expr.Function.Arguments[0] == types.Float8
	direction := types.Compare(high, low)
	isValid := !value.Numeric().IsNaN() && !low.Numeric().IsNaN() && !high.Numeric().IsNaN()
	if isFloat {
		isValid = !math.IsNaN(value.Float()) && max(math.Abs(high.Float()), math.Abs(low.Float())) <= math.MaxFloat64
	}
	switch {
	case !isValid || count <= 0 || direction == 0:
		return types.Null, sqlerror.New(sqlerror.InvalidArgumentForWidthBucket,
			"width_bucket requires a number, two different finite bounds and a positive count")
	case types.Compare(low, value) == direction:
		return types.NewInt(0), nil
	case types.Compare(high, value) != direction:
		return checkInt(types.Int4, count+1, true)
	case isFloat:
		position := float64(count)*(value.Float()-low.Float())/(high.Float()-low.Float()) + 1
		return convertNumber(types.Float8, types.Int4, types.NewFloat(math.Floor(position)))
	}
	distance := value.Numeric().Subtract(low.Numeric()).Multiply(types.NumericFromInt(count))
	quotient, err := distance.Divide(high.Numeric().Subtract(low.Numeric()))
	if err != nil {
		return types.Null, err
	}
	bucket, _, _ := quotient.Rescale(0, types.RoundFloor).Fixed()
	return checkInt(types.Int4, bucket+1, true)
}
