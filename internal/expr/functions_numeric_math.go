package expr

import (
	"math"

	"github.com/cockroachdb/apd/v3"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

const (
	// guardDigits are computed beyond the result scale so that rounding is correct.
	guardDigits = 12
	// maxResultExponent bounds the time that exp and power take.
	maxResultExponent = 2600
)

func (r *registry) defineNumericMath() {
	liftUnary := func(compute func(types.Numeric) (types.Numeric, error)) implementation {
		return func(_ *Call, arguments []datum) (datum, error) {
			if arguments[0].Numeric().IsNaN() {
				return arguments[0], nil
			}
			return checkNumeric(compute(arguments[0].Numeric()))
		}
	}
	r.define("sqrt(numeric) numeric", liftUnary(computeSquareRoot))
	r.define("exp(numeric) numeric", liftUnary(computeExponential))
	r.define("ln(numeric) numeric", liftUnary(computeNaturalLogarithm))
	r.define("log log10(numeric) numeric", liftUnary(func(value types.Numeric) (types.Numeric, error) {
		return computeLogarithm(types.NumericFromInt(10), value)
	}))
	r.define("log(numeric, numeric) numeric", liftNumerics(computeLogarithm))
	r.define("^ power pow(numeric, numeric) numeric", liftNumerics(computePower))
}

func toDecimal(value types.Numeric) *apd.Decimal {
	return apd.NewWithBigInt(new(apd.BigInt).SetMathBigInt(value.Coefficient()), int32(-value.Scale()))
}

// checkResultExponent decides a result near 10^exponent that rounds to zero at scale, or is too large.
func checkResultExponent(exponent, scale int) (zero types.Numeric, isDecided bool, err error) {
	if exponent > maxResultExponent {
		return zero, true, sqlerror.New(sqlerror.NumericValueOutOfRange, "result has more than %d digits", maxResultExponent)
	}
	return types.NumericFromFixed(0, scale), exponent < -scale-2, nil
}

// computeDecimal runs an operation whose result is near 10^exponent and rounds it to scale.
func computeDecimal(operation func(*apd.Context, *apd.Decimal, *apd.Decimal) (apd.Condition, error),
	operand types.Numeric, exponent, scale int,
) (types.Numeric, error) {
	if result, isDecided, err := checkResultExponent(exponent, scale); isDecided {
		return result, err
	}
	var result apd.Decimal
	if _, err := operation(apd.BaseContext.WithPrecision(uint32(exponent+scale+guardDigits)), &result, toDecimal(operand)); err != nil {
		return types.Numeric{}, types.NewNumericOverflowError()
	}
	value := types.NumericFromBig(result.Coeff.MathBigInt(), int(-result.Exponent)).Round(scale)
	if result.Negative {
		return value.Negate(), nil
	}
	return value, nil
}

// estimateLog10 returns log10(|value|), also beyond the range of float64.
func estimateLog10(value types.Numeric) float64 {
	return float64(value.Exponent()) + math.Log10(value.Abs().Shift(-value.Exponent()).Float())
}

// truncateExponent converts an estimated decimal exponent, which may be infinite.
func truncateExponent(exponent float64) int {
	return int(max(min(exponent, math.MaxInt32), math.MinInt32))
}

// estimateLogarithmExponent returns PostgreSQL's estimate of the decimal exponent of ln(value).
func estimateLogarithmExponent(value types.Numeric) int {
	if distance := value.Subtract(types.NumericFromInt(1)); distance.Abs().Compare(types.NumericFromFixed(1, 1)) <= 0 {
		return distance.Exponent()
	}
	return int(math.Log10(math.Abs(estimateLog10(value) * math.Ln10)))
}

func computeSquareRoot(value types.Numeric) (types.Numeric, error) {
	if value.Sign() < 0 {
		return value, newSquareRootError()
	}
	// PostgreSQL estimates the result from the exponent in base 10000.
	weight, _ := types.FloorDivide(int64(value.Exponent()), 4)
	return value.SquareRoot(types.ChooseInexactScale(2*int(weight)+1, value.Scale())), nil
}

func computeExponential(value types.Numeric) (types.Numeric, error) {
	exponent := truncateExponent(value.Float() * math.Log10E)
	return computeDecimal((*apd.Context).Exp, value, exponent, types.ChooseInexactScale(exponent, value.Scale()))
}

func computeNaturalLogarithm(value types.Numeric) (types.Numeric, error) {
	if value.Sign() <= 0 {
		return value, newLogarithmError()
	}
	exponent := estimateLogarithmExponent(value)
	return computeDecimal((*apd.Context).Ln, value, exponent, types.ChooseInexactScale(exponent, value.Scale()))
}

func computeLogarithm(base, value types.Numeric) (types.Numeric, error) {
	if base.IsNaN() || value.IsNaN() {
		return types.NumericNaN(), nil
	}
	if base.Sign() <= 0 || value.Sign() <= 0 {
		return value, newLogarithmError()
	}
	exponent := estimateLogarithmExponent(value) - estimateLogarithmExponent(base)
	scale := types.ChooseInexactScale(exponent, base.Scale(), value.Scale())
	logarithms := [...]types.Numeric{value, base}
	for i, operand := range logarithms {
		var err error
		operandExponent := estimateLogarithmExponent(operand)
		operandScale := max(scale+exponent-operandExponent+guardDigits, guardDigits)
		if logarithms[i], err = computeDecimal((*apd.Context).Ln, operand, operandExponent, operandScale); err != nil {
			return value, err
		}
	}
	return logarithms[0].DivideToScale(logarithms[1], scale, types.RoundHalfAway)
}

func computePower(base, power types.Numeric) (types.Numeric, error) {
	one := types.NumericFromInt(1)
	isOne := base.Compare(one) == 0 || (power.Sign() == 0 && !power.IsNaN())
	integerPower, isInteger := power.ToFixed(0)
	switch {
	case (base.IsNaN() || power.IsNaN()) && isOne:
		return one, nil
	case base.IsNaN() || power.IsNaN():
		return types.NumericNaN(), nil
	case (base.Sign() == 0 && power.Sign() < 0) || (base.Sign() < 0 && power.Truncate(0).Compare(power) != 0):
		return base, newPowerError()
	}
	exponent := 0
	if !isOne && base.Sign() != 0 {
		exponent = estimatePowerExponent(base, power)
	}
	scale := types.ChooseInexactScale(exponent, base.Scale(), power.Scale())
	if base.Sign() == 0 || (isInteger && integerPower == int64(int32(integerPower))) {
		scale = types.ChooseInexactScale(0, base.Scale())
	}
	if isOne || base.Sign() == 0 {
		return types.NumericFromInt(toInt(isOne)).Round(scale), nil
	}
	if isInteger {
		return computeDecimal(func(context *apd.Context, result, operand *apd.Decimal) (apd.Condition, error) {
			// Each digit of power multiplies the rounding errors of the repeated squaring by 10.
			return context.WithPrecision(context.Precision+uint32(power.Exponent()+1)).Pow(result, operand, toDecimal(power))
		}, base, exponent, scale)
	}
	return computePowerByLogarithm(base, power, exponent, scale)
}

// estimatePowerExponent returns the decimal exponent of base^power. The factors may be beyond the range of float64.
func estimatePowerExponent(base, power types.Numeric) int {
	one := types.NumericFromInt(1)
	if distance := base.Abs().Subtract(one); distance.Exponent() < -4 {
		ratio := 1.0 // ln(1 + distance) / distance
		if approximate := distance.Float(); approximate != 0 {
			ratio = math.Log1p(approximate) / approximate
		}
		return truncateExponent(distance.Multiply(power).Float() * ratio * math.Log10E)
	} else if distance.Sign() == 0 {
		return 0
	}
	return truncateExponent(estimateLog10(base) * power.Float())
}

// computePowerByLogarithm returns exp(power * ln(base)), which is near 10^exponent. A negative base needs an integer power.
func computePowerByLogarithm(base, power types.Numeric, exponent, scale int) (types.Numeric, error) {
	if result, isDecided, err := checkResultExponent(exponent, scale); isDecided {
		return result, err
	}
	// The absolute error of the product is the relative error of the result.
	productScale := exponent + scale + guardDigits
	logarithm, err := computeDecimal((*apd.Context).Ln, base.Abs(), estimateLogarithmExponent(base.Abs()), productScale+max(power.Exponent(), 0)+1)
	if err != nil {
		return base, err
	}
	result, err := computeDecimal((*apd.Context).Exp, logarithm.Multiply(power).Round(productScale), exponent, scale)
	if remainder, _ := power.Modulo(types.NumericFromInt(2)); base.Sign() < 0 && remainder.Sign() != 0 {
		result = result.Negate()
	}
	return result, err
}
