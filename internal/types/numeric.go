package types

import (
	"cmp"
	"math"
	"math/big"

	"tessel/internal/sqlerror"
)

// Numeric is an exact decimal, coefficient / 10^scale, or NaN. The scale is the
// number of digits printed after the decimal point. The zero value is 0.
// Arithmetic does not allocate while coefficients fit in an int64.
type Numeric struct {
	// coefficient is the sign (-1 or 1) if magnitude is not empty.
	coefficient int64
	// magnitude is the big-endian absolute value of a coefficient that does not
	// fit in an int64, and empty otherwise.
	magnitude string
	// scale is nanScale or not negative.
	scale int32
}

const (
	nanScale = -1
	// MaxNumericScale and MaxNumericIntegerDigits are PostgreSQL's limits on the
	// digits after and before the decimal point.
	MaxNumericScale         = 16383
	MaxNumericIntegerDigits = 131072
	// minSignificantDigits is the least precision of an inexact result.
	minSignificantDigits = 16
	maxInexactScale      = 1000
	// groupDigits is the number of decimal digits in one of PostgreSQL's base-10000 digits.
	groupDigits = 4
)

// NumericNaN returns the numeric NaN.
func NumericNaN() Numeric { return Numeric{scale: nanScale} }

// NumericFromInt returns value with scale 0.
func NumericFromInt(value int64) Numeric { return Numeric{coefficient: value} }

// NumericFromFixed returns coefficient / 10^scale. scale must not be negative.
func NumericFromFixed(coefficient int64, scale int) Numeric {
	return Numeric{coefficient: coefficient, scale: int32(scale)}
}

// NumericFromBig returns coefficient / 10^scale. A negative scale becomes 0.
func NumericFromBig(coefficient *big.Int, scale int) Numeric {
	if scale < 0 {
		coefficient, scale = shiftLeft(coefficient, -scale), 0
	}
	if coefficient.IsInt64() {
		return NumericFromFixed(coefficient.Int64(), scale)
	}
	return Numeric{coefficient: int64(coefficient.Sign()), magnitude: string(coefficient.Bytes()), scale: int32(scale)}
}

// shiftLeft returns value * 10^digits in a new integer.
func shiftLeft(value *big.Int, digits int) *big.Int {
	return new(big.Int).Mul(value, bigPowerOfTen(digits))
}

func bigPowerOfTen(exponent int) *big.Int {
	if exponent <= MaxFixedScale {
		return big.NewInt(powersOfTen[exponent])
	}
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(exponent)), nil)
}

// IsNaN reports whether n is NaN.
func (n Numeric) IsNaN() bool { return n.scale == nanScale }

// Scale returns the number of digits after the decimal point, which is 0 for NaN.
func (n Numeric) Scale() int { return int(max(n.scale, 0)) }

// Sign returns -1, 0 or 1. It is 0 for NaN.
func (n Numeric) Sign() int { return cmp.Compare(n.coefficient, 0) }

// Coefficient returns n * 10^Scale() in a new integer.
func (n Numeric) Coefficient() *big.Int {
	if n.magnitude == "" {
		return big.NewInt(n.coefficient)
	}
	coefficient := new(big.Int).SetBytes(viewBytes(n.magnitude))
	if n.coefficient < 0 {
		coefficient.Neg(coefficient)
	}
	return coefficient
}

// Fixed returns the arguments for NumericFromFixed. ok is false if n is NaN or
// its coefficient does not fit in an int64.
func (n Numeric) Fixed() (coefficient int64, scale int, ok bool) {
	return n.coefficient, int(n.scale), n.magnitude == "" && !n.IsNaN()
}

// ToFixed returns n * 10^scale. ok is false unless that is exactly an int64.
func (n Numeric) ToFixed(scale int) (coefficient int64, ok bool) {
	coefficient, ownScale, ok := n.Fixed()
	shift := scale - ownScale
	switch {
	case ok && shift >= 0 && shift <= MaxFixedScale:
		return MultiplyInts(coefficient, powersOfTen[shift])
	case ok && shift < 0 && -shift <= MaxFixedScale:
		return coefficient / powersOfTen[-shift], coefficient%powersOfTen[-shift] == 0
	}
	truncated := n.Truncate(scale)
	coefficient, _, ok = truncated.Fixed()
	return coefficient, ok && truncated.compareWide(n) == 0
}

// alignFixed returns both coefficients at the greater scale, if they fit in an int64.
func alignFixed(n, other Numeric) (a, b int64, scale int, ok bool) {
	a, aScale, aOK := n.Fixed()
	b, bScale, bOK := other.Fixed()
	scale = max(aScale, bScale)
	if !aOK || !bOK || scale-min(aScale, bScale) > MaxFixedScale {
		return 0, 0, 0, false
	}
	a, aOK = MultiplyInts(a, powersOfTen[scale-aScale])
	b, bOK = MultiplyInts(b, powersOfTen[scale-bScale])
	return a, b, scale, aOK && bOK
}

// alignWide returns both coefficients at the greater scale.
func alignWide(n, other Numeric) (a, b *big.Int, scale int) {
	scale = max(n.Scale(), other.Scale())
	return shiftLeft(n.Coefficient(), scale-n.Scale()), shiftLeft(other.Coefficient(), scale-other.Scale()), scale
}

// Compare orders by value. NaN equals NaN and is greater than all numbers.
func (n Numeric) Compare(other Numeric) int {
	if a, b, _, ok := alignFixed(n, other); ok {
		return cmp.Compare(a, b)
	}
	if n.IsNaN() || other.IsNaN() {
		return cmp.Compare(other.scale, n.scale)
	}
	return n.compareWide(other)
}

func (n Numeric) compareWide(other Numeric) int {
	a, b, _ := alignWide(n, other)
	return a.Cmp(b)
}

// Negate returns -n.
func (n Numeric) Negate() Numeric {
	if n.magnitude != "" || n.coefficient == math.MinInt64 {
		coefficient := n.Coefficient()
		return NumericFromBig(coefficient.Neg(coefficient), n.Scale())
	}
	n.coefficient = -n.coefficient
	return n
}

// Abs returns the absolute value of n.
func (n Numeric) Abs() Numeric {
	if n.coefficient < 0 {
		return n.Negate()
	}
	return n
}

// Add returns n+other with the greater of the two scales.
func (n Numeric) Add(other Numeric) Numeric {
	if a, b, scale, ok := alignFixed(n, other); ok {
		if sum, ok := AddInts(a, b); ok {
			return NumericFromFixed(sum, scale)
		}
	}
	if n.IsNaN() || other.IsNaN() {
		return NumericNaN()
	}
	a, b, scale := alignWide(n, other)
	return NumericFromBig(a.Add(a, b), scale)
}

// Subtract returns n-other with the greater of the two scales.
func (n Numeric) Subtract(other Numeric) Numeric { return n.Add(other.Negate()) }

// Multiply returns n*other with the sum of the two scales, at most MaxNumericScale.
func (n Numeric) Multiply(other Numeric) Numeric {
	if n.IsNaN() || other.IsNaN() {
		return NumericNaN()
	}
	scale := n.Scale() + other.Scale()
	coefficient, ok := MultiplyInts(n.coefficient, other.coefficient)
	product := NumericFromFixed(coefficient, scale)
	if !ok || n.magnitude != "" || other.magnitude != "" {
		product = NumericFromBig(new(big.Int).Mul(n.Coefficient(), other.Coefficient()), scale)
	}
	if scale > MaxNumericScale {
		return product.Round(MaxNumericScale)
	}
	return product
}

// Divide returns n/divisor with PostgreSQL's result scale, which gives at least
// 16 significant digits. avg is the sum divided by the count with this method.
func (n Numeric) Divide(divisor Numeric) (Numeric, error) {
	dividendWeight, dividendGroup := n.getLeadingGroup()
	divisorWeight, divisorGroup := divisor.getLeadingGroup()
	weight := dividendWeight - divisorWeight
	if dividendGroup <= divisorGroup {
		weight--
	}
	return n.DivideToScale(divisor, ChooseInexactScale(weight*groupDigits, n.Scale(), divisor.Scale()), RoundHalfAway)
}

// ChooseInexactScale returns the scale of an inexact result near 10^exponent
// that was computed from operands with the given scales.
func ChooseInexactScale(exponent int, operandScales ...int) int {
	scale := max(minSignificantDigits-exponent, 0)
	for _, operandScale := range operandScales {
		scale = max(scale, operandScale)
	}
	return min(scale, maxInexactScale)
}

// Exponent returns floor(log10(|n|)), and 0 for zero and NaN.
func (n Numeric) Exponent() int {
	if n.coefficient == 0 {
		return 0
	}
	var buffer [20]byte
	return len(n.appendDigits(buffer[:0])) - n.Scale() - 1
}

// getLeadingGroup returns the exponent and value of the first nonzero base-10000 digit.
func (n Numeric) getLeadingGroup() (weight int, group int64) {
	var buffer [20]byte
	digits := n.appendDigits(buffer[:0])
	quotient, remainder := FloorDivide(int64(n.Exponent()), groupDigits)
	for i := range int(remainder) + 1 {
		group *= 10
		if i < len(digits) {
			group += int64(digits[i] - '0')
		}
	}
	return int(quotient), group
}

// Rounding selects how digits are discarded.
type Rounding uint8

// The rounding modes.
const (
	RoundHalfAway Rounding = iota
	RoundTowardZero
	RoundFloor
	RoundCeiling
)

// getAdjustment returns what to add to a truncated quotient, given the sign of
// the discarded fraction and whether its absolute value is at least one half.
func (r Rounding) getAdjustment(sign int, isAtLeastHalf bool) int64 {
	if (r == RoundHalfAway && isAtLeastHalf) || (r == RoundFloor && sign < 0) || (r == RoundCeiling && sign > 0) {
		return int64(sign)
	}
	return 0
}

func divideRounded(dividend, divisor *big.Int, rounding Rounding) *big.Int {
	quotient, remainder := new(big.Int).QuoRem(dividend, divisor, new(big.Int))
	sign := remainder.Sign() * divisor.Sign()
	isAtLeastHalf := remainder.Lsh(remainder, 1).CmpAbs(divisor) >= 0
	return quotient.Add(quotient, big.NewInt(rounding.getAdjustment(sign, isAtLeastHalf)))
}

// DivideToScale returns n/divisor with the given scale, which must not be negative.
func (n Numeric) DivideToScale(divisor Numeric, scale int, rounding Rounding) (Numeric, error) {
	if n.IsNaN() || divisor.IsNaN() {
		return NumericNaN(), nil
	}
	if divisor.Sign() == 0 {
		return Numeric{}, NewDivisionByZeroError()
	}
	a, b, _ := alignWide(n, divisor)
	return NumericFromBig(divideRounded(shiftLeft(a, scale), b, rounding), scale), nil
}

// Modulo returns the remainder of n/divisor, which has the sign of n.
func (n Numeric) Modulo(divisor Numeric) (Numeric, error) {
	quotient, err := n.DivideToScale(divisor, 0, RoundTowardZero)
	return n.Subtract(quotient.Multiply(divisor)), err
}

// Round rounds half away from zero to scale digits. See Rescale.
func (n Numeric) Round(scale int) Numeric { return n.Rescale(scale, RoundHalfAway) }

// Truncate rounds toward zero to scale digits. See Rescale.
func (n Numeric) Truncate(scale int) Numeric { return n.Rescale(scale, RoundTowardZero) }

// Rescale returns n with exactly scale digits after the decimal point. A
// negative scale rounds to a multiple of 10^-scale.
func (n Numeric) Rescale(scale int, rounding Rounding) Numeric {
	scale = max(min(scale, MaxNumericScale), -MaxNumericIntegerDigits-1)
	shift := scale - n.Scale()
	switch {
	case n.IsNaN() || shift == 0:
		return n
	case shift > 0:
		return n.Add(NumericFromFixed(0, scale))
	case n.magnitude == "" && scale >= 0 && -shift <= MaxFixedScale:
		divisor := powersOfTen[-shift]
		remainder := n.coefficient % divisor
		adjustment := rounding.getAdjustment(cmp.Compare(remainder, 0), 2*max(remainder, -remainder) >= divisor)
		return NumericFromFixed(n.coefficient/divisor+adjustment, scale)
	}
	return NumericFromBig(divideRounded(n.Coefficient(), bigPowerOfTen(-shift), rounding), scale)
}

// TrimScale returns n without trailing zeros after the decimal point.
func (n Numeric) TrimScale() Numeric {
	if n.magnitude != "" {
		digits, scale := n.appendDigits(nil), n.Scale()
		for ; scale > 0 && digits[len(digits)-1] == '0'; scale-- {
			digits = digits[:len(digits)-1]
		}
		return n.Truncate(scale)
	}
	for n.scale > 0 && n.coefficient%10 == 0 {
		n.coefficient /= 10
		n.scale--
	}
	return n
}

// CheckRange returns an error if n has more than MaxNumericIntegerDigits digits
// before the decimal point.
func (n Numeric) CheckRange() error {
	// A byte holds fewer than 3 decimal digits.
	if 3*len(n.magnitude) > MaxNumericIntegerDigits && n.Exponent() >= MaxNumericIntegerDigits {
		return NewNumericOverflowError()
	}
	return nil
}

// NewNumericOverflowError returns the error for a value beyond the limits of numeric.
func NewNumericOverflowError() error {
	return sqlerror.New(sqlerror.NumericValueOutOfRange, "value overflows numeric format")
}

// fitPrecision rounds n to numeric(precision, scale).
func (n Numeric) fitPrecision(precision, scale int) (Numeric, error) {
	n = n.Round(scale)
	if n.magnitude == "" && (precision > MaxFixedScale ||
		(n.coefficient < powersOfTen[precision] && n.coefficient > -powersOfTen[precision])) {
		return n, nil
	}
	if n.Exponent() < precision-scale {
		return n, nil
	}
	return n, sqlerror.New(sqlerror.NumericValueOutOfRange, "numeric field overflow").WithDetail(
		"A field with precision %d, scale %d must round to an absolute value less than 10^%d.", precision, scale, precision-scale)
}

// Shift returns n * 10^digits exactly, by moving the decimal point.
func (n Numeric) Shift(digits int) Numeric {
	switch scale := n.Scale() - digits; {
	case n.IsNaN():
		return n
	case scale >= 0:
		n.scale = int32(scale)
		return n
	case -scale <= MaxFixedScale:
		n.scale = 0
		return n.Multiply(NumericFromInt(powersOfTen[-scale]))
	default:
		return NumericFromBig(n.Coefficient(), scale)
	}
}

// SquareRoot returns the square root of n, which must not be negative or NaN,
// rounded to scale digits.
func (n Numeric) SquareRoot(scale int) Numeric {
	radicand := n.Shift(2 * (scale + 1)).Truncate(0).Coefficient()
	return NumericFromBig(radicand.Sqrt(radicand), scale+1).Round(scale)
}
