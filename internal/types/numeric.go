package types

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"
	"strings"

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

// bigPowersOfTen covers the scales of a quotient of two quotients.
var bigPowersOfTen = func() (powers [96]*big.Int) {
	powers[0] = big.NewInt(1)
	for i := 1; i < len(powers); i++ {
		powers[i] = new(big.Int).Mul(powers[i-1], big.NewInt(10))
	}
	return powers
}()

// bigPowerOfTen returns an integer that the caller must not modify.
func bigPowerOfTen(exponent int) *big.Int {
	if exponent < len(bigPowersOfTen) {
		return bigPowersOfTen[exponent]
	}
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(exponent)), nil)
}

// IsNaN reports whether n is NaN.
func (n Numeric) IsNaN() bool { return n.scale == nanScale }

// Scale returns the number of digits after the decimal point, which is 0 for NaN.
func (n Numeric) Scale() int { return int(max(n.scale, 0)) }

// GetMagnitudeSize returns the bytes that n references.
func (n Numeric) GetMagnitudeSize() int { return len(n.magnitude) }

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
	if n.scale == other.scale && (n.magnitude == "") == (other.magnitude == "") {
		if n.magnitude == "" || n.coefficient != other.coefficient {
			return cmp.Compare(n.coefficient, other.coefficient)
		}
		return int(n.coefficient) * compareMagnitudes(n.magnitude, other.magnitude)
	}
	if a, b, _, ok := alignWordPairs(n, other); ok {
		return a.compare(b)
	}
	if n.IsNaN() || other.IsNaN() {
		return cmp.Compare(other.scale, n.scale)
	}
	return n.compareWide(other)
}

// compareMagnitudes relies on a magnitude having at least 8 bytes and no leading zero.
func compareMagnitudes(a, b string) int {
	x, y := uint64(len(a)), uint64(len(b))
	if x == y {
		x, y = binary.BigEndian.Uint64(viewBytes(a)), binary.BigEndian.Uint64(viewBytes(b))
	}
	if x == y {
		return cmp.Compare(a, b)
	}
	_, isLess := bits.Sub64(x, y, 0)
	return 1 - 2*int(isLess)
}

// approximate returns n with a relative error below 1e-14, unless that is out of the range of a float.
func (n Numeric) approximate() float64 {
	value := float64(n.coefficient)
	if n.magnitude != "" {
		var magnitude float64
		for i := range len(n.magnitude) {
			magnitude = magnitude*256 + float64(n.magnitude[i])
		}
		value *= magnitude
	}
	return value / math.Pow10(n.Scale())
}

func (n Numeric) compareWide(other Numeric) int {
	// Most pairs are far enough apart to need no allocation.
	const maxApproximatedScale, maxApproximatedLength = 100, 40
	if max(n.scale, other.scale) <= maxApproximatedScale && max(len(n.magnitude), len(other.magnitude)) <= maxApproximatedLength {
		if a, b := n.approximate(), other.approximate(); math.Abs(a-b) > 1e-12*math.Abs(a) {
			return cmp.Compare(a, b)
		}
	}
	if n == other {
		return 0
	}
	// Aligning the scales of 1e130000 and 1e-16000 takes milliseconds.
	if n.Sign() != other.Sign() || n.Sign() == 0 {
		return cmp.Compare(n.Sign(), other.Sign())
	}
	if a, b := n.estimateLog2(), other.estimateLog2(); math.Abs(a-b) > 2 {
		return n.Sign() * cmp.Compare(a, b)
	}
	a, b, _ := alignWide(n, other)
	return a.Cmp(b)
}

// estimateLog2 returns the binary logarithm of the absolute value of n, or up to 1 more. n is not 0.
func (n Numeric) estimateLog2() float64 {
	bitCount := bits.Len64(getAbsolute(n.coefficient))
	if n.magnitude != "" {
		bitCount = 8*(len(n.magnitude)-1) + bits.Len8(n.magnitude[0])
	}
	return float64(bitCount) - float64(n.scale)*(math.Ln10/math.Ln2)
}

// Negate returns -n.
func (n Numeric) Negate() Numeric {
	// The coefficient 2^63 needs a magnitude, and its negation does not.
	if pair, ok := n.getWordPair(); ok && pair.high == 0 && pair.low == 1<<63 {
		pair.isNegative = !pair.isNegative
		return pair.toNumeric(n.Scale())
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
	if a, b, scale, ok := alignWordPairs(n, other); ok {
		if sum, ok := a.add(b); ok {
			return sum.toNumeric(scale)
		}
	}
	if n.IsNaN() || other.IsNaN() {
		return NumericNaN()
	}
	a, b, scale := alignWide(n, other)
	return NumericFromBig(a.Add(a, b), scale)
}

// AddInPlace sets n to n.Add(other). It is fastest for a fixed-point value of the scale of n, and for zero.
func (n *Numeric) AddInPlace(other Numeric) {
	scaleDifference := int64(n.scale - other.scale)
	if other.coefficient == 0 {
		scaleDifference = min(scaleDifference, 0)
	}
	sum, ok := AddInts(n.coefficient, other.coefficient)
	if ok && scaleDifference == 0 && len(n.magnitude)+len(other.magnitude) == 0 && !other.IsNaN() {
		n.coefficient = sum
	} else {
		*n = n.Add(other)
	}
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
		if pair, ok := multiplyWordPairs(n, other); ok {
			product = pair.toNumeric(scale)
		} else {
			product = NumericFromBig(new(big.Int).Mul(n.Coefficient(), other.Coefficient()), scale)
		}
	}
	if scale > MaxNumericScale {
		return product.Round(MaxNumericScale)
	}
	return product
}

// TrimScale returns n without trailing zeros after the decimal point.
func (n Numeric) TrimScale() Numeric {
	if n.magnitude != "" {
		if n.scale == 0 || n.magnitude[len(n.magnitude)-1]%2 != 0 {
			return n
		}
		// Only the fraction is printed: all digits of a long number would take milliseconds.
		fraction := n.Coefficient()
		if fraction.Rem(fraction, bigPowerOfTen(n.Scale())).Sign() == 0 {
			return n.Truncate(0)
		}
		digits := fraction.String()
		return n.Truncate(n.Scale() - len(digits) + len(strings.TrimRight(digits, "0")))
	}
	for n.scale > 0 && n.coefficient%10 == 0 {
		n.coefficient /= 10
		n.scale--
	}
	return n
}

// HasValidScale is false only for a value that was decoded from corrupt data.
func (n Numeric) HasValidScale() bool { return n.scale >= nanScale && n.scale <= MaxNumericScale }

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
