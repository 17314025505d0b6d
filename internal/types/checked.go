package types

import (
	"math"
	"math/bits"
	"strings"

	"tessel/internal/sqlerror"
)

// MaxFixedScale is the greatest exponent that PowerOfTen accepts.
const MaxFixedScale = 18

var powersOfTen = [MaxFixedScale + 1]int64{
	1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18,
}

// PowerOfTen returns 10^exponent for 0 <= exponent <= MaxFixedScale.
func PowerOfTen(exponent int) int64 { return powersOfTen[exponent] }

// AddInts returns a+b. ok is false on overflow.
func AddInts(a, b int64) (sum int64, ok bool) {
	sum = a + b
	return sum, (a^sum)&(b^sum) >= 0
}

// SubtractInts returns a-b. ok is false on overflow.
func SubtractInts(a, b int64) (difference int64, ok bool) {
	difference = a - b
	return difference, (a^b)&(a^difference) >= 0
}

// MultiplyInts returns a*b. ok is false on overflow.
func MultiplyInts(a, b int64) (product int64, ok bool) {
	high, low := bits.Mul64(uint64(a), uint64(b))
	signedHigh := int64(high) - (a>>63)&b - (b>>63)&a
	return int64(low), signedHigh == int64(low)>>63
}

// getAbsolute returns |value|, which is also correct for math.MinInt64.
func getAbsolute(value int64) uint64 { return uint64((value ^ value>>63) - value>>63) }

// FloorDivide returns the quotient rounded toward negative infinity and the
// remainder in [0, divisor). divisor must be positive.
func FloorDivide(dividend, divisor int64) (quotient, remainder int64) {
	quotient, remainder = dividend/divisor, dividend%divisor
	if remainder < 0 {
		return quotient - 1, remainder + divisor
	}
	return quotient, remainder
}

// IntRange returns the least and greatest value of an integer or object ID type.
func (t Type) IntRange() (minimum, maximum int64) {
	switch t.Kind {
	case KindInt2:
		return math.MinInt16, math.MaxInt16
	case KindInt4:
		return math.MinInt32, math.MaxInt32
	case KindOID, KindRegClass, KindRegType, KindRegNamespace:
		return 0, math.MaxUint32
	default:
		return math.MinInt64, math.MaxInt64
	}
}

// NewOutOfRangeError returns the error for a result that does not fit in t.
func NewOutOfRangeError(t Type) error {
	name, _, _ := strings.Cut(t.WithoutModifier().String(), " with")
	if category := t.Category(); category == CategoryDateTime || category == CategoryTimespan {
		return sqlerror.New(sqlerror.DatetimeFieldOverflow, "%s out of range", name)
	}
	return sqlerror.New(sqlerror.NumericValueOutOfRange, "%s out of range", name)
}

// NewDivisionByZeroError returns PostgreSQL's error for a zero divisor.
func NewDivisionByZeroError() error {
	return sqlerror.New(sqlerror.DivisionByZero, "division by zero")
}
