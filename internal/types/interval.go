package types

import (
	"cmp"
	"math"
)

// Lengths of time units.
const (
	MicrosecondsPerSecond = 1_000_000
	MicrosecondsPerMinute = 60 * MicrosecondsPerSecond
	MicrosecondsPerHour   = 60 * MicrosecondsPerMinute
	MicrosecondsPerDay    = 24 * MicrosecondsPerHour
	SecondsPerDay         = MicrosecondsPerDay / MicrosecondsPerSecond
	// DaysPerMonth is the length of a month when intervals are compared or scaled.
	DaysPerMonth  = 30
	MonthsPerYear = 12
)

// Interval is a duration in three independent units, because months and days
// have no fixed length.
type Interval struct {
	Months       int32
	Days         int32
	Microseconds int64
}

// MakeInterval returns the interval with the given fields, or an error if months
// or days overflows.
func MakeInterval(months, days, microseconds int64) (Interval, error) {
	if months != int64(int32(months)) || days != int64(int32(days)) {
		return Interval{}, NewOutOfRangeError(IntervalType)
	}
	return Interval{Months: int32(months), Days: int32(days), Microseconds: microseconds}, nil
}

// Span returns the length with 30-day months and 24-hour days, by which
// intervals are ordered. microseconds is in [0, MicrosecondsPerDay).
func (i Interval) Span() (days, microseconds int64) {
	days, microseconds = FloorDivide(i.Microseconds, MicrosecondsPerDay)
	return days + int64(i.Days) + int64(i.Months)*DaysPerMonth, microseconds
}

// Compare orders intervals by Span.
func (i Interval) Compare(other Interval) int {
	days, microseconds := i.Span()
	otherDays, otherMicroseconds := other.Span()
	return cmp.Or(cmp.Compare(days, otherDays), cmp.Compare(microseconds, otherMicroseconds))
}

// Add returns i+other.
func (i Interval) Add(other Interval) (Interval, error) {
	microseconds, ok := AddInts(i.Microseconds, other.Microseconds)
	if !ok {
		return Interval{}, NewOutOfRangeError(IntervalType)
	}
	return MakeInterval(int64(i.Months)+int64(other.Months), int64(i.Days)+int64(other.Days), microseconds)
}

// Negate returns -i.
func (i Interval) Negate() (Interval, error) {
	if i.Microseconds == math.MinInt64 {
		return Interval{}, NewOutOfRangeError(IntervalType)
	}
	return MakeInterval(-int64(i.Months), -int64(i.Days), -i.Microseconds)
}

// Multiply returns i*factor. Fractional months carry into days, and fractional
// days into microseconds.
func (i Interval) Multiply(factor float64) (Interval, error) {
	return carryFractions(float64(i.Months)*factor, float64(i.Days)*factor, float64(i.Microseconds)*factor)
}

// Divide returns i/divisor. Fractions carry as in Multiply.
func (i Interval) Divide(divisor float64) (Interval, error) {
	if divisor == 0 {
		return Interval{}, NewDivisionByZeroError()
	}
	return carryFractions(float64(i.Months)/divisor, float64(i.Days)/divisor, float64(i.Microseconds)/divisor)
}

func carryFractions(months, days, microseconds float64) (Interval, error) {
	roundToSixDigits := func(value float64) float64 { return math.RoundToEven(value*1e6) / 1e6 }
	wholeMonths, monthFraction := math.Modf(months)
	wholeDays, dayFraction := math.Modf(days)
	carriedDays, carriedFraction := math.Modf(roundToSixDigits(monthFraction * DaysPerMonth))
	seconds := roundToSixDigits((dayFraction + carriedFraction) * SecondsPerDay)
	extraDays := math.Trunc(seconds / SecondsPerDay)
	wholeDays += carriedDays + extraDays
	microseconds = math.RoundToEven(microseconds + (seconds-extraDays*SecondsPerDay)*MicrosecondsPerSecond)
	// The comparisons are false for NaN.
	if math.Abs(wholeMonths) <= math.MaxInt32 && math.Abs(wholeDays) <= math.MaxInt32 && math.Abs(microseconds) < math.MaxInt64 {
		return Interval{Months: int32(wholeMonths), Days: int32(wholeDays), Microseconds: int64(microseconds)}, nil
	}
	return Interval{}, NewOutOfRangeError(IntervalType)
}
