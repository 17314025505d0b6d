package types

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"
)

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
	if n.magnitude == "" {
		return countDigits(getAbsolute(n.coefficient)) - n.Scale() - 1
	}
	return len(n.appendDigits(nil)) - n.Scale() - 1
}

// countDigits returns the decimal length of value, which is from 1 to 1<<63.
func countDigits(value uint64) int {
	// 1233 / 4096 is just below log10(2), so the count is this estimate or one more.
	estimate := min(bits.Len64(value)*1233>>12, MaxFixedScale)
	if value >= uint64(powersOfTen[estimate]) {
		return estimate + 1
	}
	return estimate
}

// getLeadingGroup returns the exponent and value of the first nonzero base-10000 digit.
func (n Numeric) getLeadingGroup() (weight int, group int64) {
	exponent := n.Exponent()
	quotient, remainder := FloorDivide(int64(exponent), groupDigits)
	if n.magnitude == "" {
		value := getAbsolute(n.coefficient)
		switch surplusCount := exponent + n.Scale() - int(remainder); {
		case value == 0:
			return 0, 0
		case surplusCount < 0:
			return int(quotient), int64(value) * powersOfTen[-surplusCount]
		default:
			return int(quotient), int64(value / uint64(powersOfTen[surplusCount]))
		}
	}
	digits := n.appendDigits(nil)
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

// DivideInts returns the rounded quotient. divisor must be positive.
func (r Rounding) DivideInts(dividend, divisor int64) int64 {
	remainder := dividend % divisor
	distance := max(remainder, -remainder)
	if r == RoundHalfAway {
		// The difference is negative from one half on. A branch on it would be mispredicted half of the time.
		return dividend/divisor + (divisor-distance-distance-1)>>63&(dividend>>63|1)
	}
	return dividend/divisor + r.getAdjustment(cmp.Compare(remainder, 0), distance >= divisor-distance)
}

// divideFixed is DivideToScale for a scaled dividend that fits in 128 bits.
func divideFixed(n, divisor Numeric, scale int, rounding Rounding) (quotient Numeric, ok bool) {
	shift := scale + divisor.Scale() - n.Scale()
	if n.magnitude != "" || divisor.magnitude != "" || shift < 0 || shift > 2*MaxFixedScale {
		return quotient, false
	}
	overflow, partial := bits.Mul64(getAbsolute(n.coefficient), uint64(powersOfTen[max(shift-MaxFixedScale, 0)]))
	high, low := bits.Mul64(partial, uint64(powersOfTen[min(shift, MaxFixedScale)]))
	denominator, sign := getAbsolute(divisor.coefficient), int64(n.Sign()*divisor.Sign())
	low, remainder := bits.Div64(high%denominator, low, denominator)
	adjustment := rounding.getAdjustment(int(sign)*cmp.Compare(remainder, 0), remainder >= denominator-remainder)
	low, carry := bits.Add64(low, getAbsolute(adjustment), 0)
	if high = high/denominator + carry; high == 0 && low <= math.MaxInt64 {
		return NumericFromFixed(sign*int64(low), scale), overflow == 0
	}
	var magnitude [16]byte
	binary.BigEndian.PutUint64(magnitude[:], high)
	binary.BigEndian.PutUint64(magnitude[8:], low)
	quotient = Numeric{coefficient: sign, magnitude: string(bytes.TrimLeft(magnitude[:], "\x00")), scale: int32(scale)}
	// -2^63 would have to be stored as an int64.
	return quotient, overflow == 0 && (high != 0 || low != 1<<63)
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
	if quotient, ok := divideFixed(n, divisor, scale, rounding); ok {
		return quotient, nil
	}
	a, b := n.Coefficient(), divisor.Coefficient()
	if shift := scale + divisor.Scale() - n.Scale(); shift >= 0 {
		a = shiftLeft(a, shift)
	} else {
		b = shiftLeft(b, -shift)
	}
	return NumericFromBig(divideRounded(a, b, rounding), scale), nil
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
		return NumericFromFixed(rounding.DivideInts(n.coefficient, powersOfTen[-shift]), scale)
	}
	return NumericFromBig(divideRounded(n.Coefficient(), bigPowerOfTen(-shift), rounding), scale)
}

// SquareRoot returns the square root of n, which must not be negative or NaN,
// rounded to scale digits.
func (n Numeric) SquareRoot(scale int) Numeric {
	radicand := n.Coefficient()
	if shift := 2*(scale+1) - n.Scale(); shift >= 0 {
		radicand = shiftLeft(radicand, shift)
	} else {
		radicand.Quo(radicand, bigPowerOfTen(-shift))
	}
	return NumericFromBig(computeIntegerRoot(radicand), scale+1).Round(scale)
}

// computeIntegerRoot equals big.Int.Sqrt. Newton's method starts just above the root, and so needs two steps instead of seven.
func computeIntegerRoot(radicand *big.Int) *big.Int {
	const floatBits = 52
	if radicand.Sign() == 0 {
		return radicand
	}
	halfShift := uint(max(radicand.BitLen()-2*floatBits+1, 0) / 2)
	leading, _ := new(big.Int).Rsh(radicand, 2*halfShift).Float64()
	root, next := big.NewInt(int64(math.Sqrt(leading))+2), new(big.Int)
	for root.Lsh(root, halfShift); ; root, next = next, root {
		if next.Rsh(next.Add(next.Quo(radicand, root), root), 1).Cmp(root) >= 0 {
			return root
		}
	}
}
