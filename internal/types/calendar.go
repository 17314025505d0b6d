package types

import (
	"math"
	"time"
)

// The infinite dates and timestamps, which sort before and after all others.
const (
	TimestampInfinity         = math.MaxInt64
	TimestampNegativeInfinity = math.MinInt64
	DateInfinity              = math.MaxInt32
	DateNegativeInfinity      = math.MinInt32
)

const (
	// UnixEpochOffset is the seconds from 1970-01-01 to 2000-01-01.
	UnixEpochOffset = 946_684_800
	// minDate is 4714-11-24 BC. maxDate is 5874897-12-31.
	minDate = -2_451_545
	maxDate = 2_145_031_948
	// MinTimestamp and MaxTimestamp (the end of the year 294276) bound finite timestamps.
	MinTimestamp = minDate * MicrosecondsPerDay
	MaxTimestamp = 106_751_983*MicrosecondsPerDay - 1
)

// IsInfiniteTimestamp reports whether timestamp is infinity or -infinity.
func IsInfiniteTimestamp(timestamp int64) bool {
	return timestamp == TimestampInfinity || timestamp == TimestampNegativeInfinity
}

// IsInfiniteDate reports whether date is infinity or -infinity.
func IsInfiniteDate(date int64) bool { return date == DateInfinity || date == DateNegativeInfinity }

// CheckTimestamp returns timestamp, and an error unless it is finite and in range.
func CheckTimestamp(timestamp int64) (int64, error) {
	if timestamp < MinTimestamp || timestamp > MaxTimestamp {
		return 0, NewOutOfRangeError(Timestamp)
	}
	return timestamp, nil
}

// CheckDate returns date, and an error unless it is finite and in range.
func CheckDate(date int64) (int64, error) {
	if date < minDate || date > maxDate {
		return 0, NewOutOfRangeError(Date)
	}
	return date, nil
}

// TimestampFromTime returns instant as a timestamptz, truncated to microseconds.
func TimestampFromTime(instant time.Time) int64 {
	return (instant.Unix()-UnixEpochOffset)*MicrosecondsPerSecond + int64(instant.Nanosecond()/1000)
}

// TimestampToTime returns a finite timestamp as a time in UTC.
func TimestampToTime(timestamp int64) time.Time {
	seconds, microseconds := FloorDivide(timestamp, MicrosecondsPerSecond)
	return time.Unix(seconds+UnixEpochOffset, microseconds*1000).UTC()
}

// DateToTime returns midnight UTC of a finite date.
func DateToTime(date int64) time.Time { return time.Unix(date*SecondsPerDay+UnixEpochOffset, 0).UTC() }

// MakeDate returns the date of a Gregorian day, where year 0 is 1 BC. Like
// time.Date, it normalizes a month or day that is out of range.
func MakeDate(year int, month time.Month, day int) int64 {
	return (time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix() - UnixEpochOffset) / SecondsPerDay
}

// CountDaysInMonth returns the length of a month.
func CountDaysInMonth(year int, month time.Month) int {
	return int(MakeDate(year, month+1, 1) - MakeDate(year, month, 1))
}

// IsValidDay reports whether month and day exist in year.
func IsValidDay(year int, month time.Month, day int) bool {
	const minDaysInMonth = 28
	return month >= time.January && month <= time.December && day >= 1 &&
		(day <= minDaysInMonth || day <= CountDaysInMonth(year, month))
}

// MakeTimestamp returns the timestamp that is microseconds after the start of a finite date.
func MakeTimestamp(date, microseconds int64) (int64, error) {
	midnight, isProductValid := MultiplyInts(date, MicrosecondsPerDay)
	timestamp, isSumValid := AddInts(midnight, microseconds)
	if !isProductValid || !isSumValid {
		return 0, NewOutOfRangeError(Timestamp)
	}
	return CheckTimestamp(timestamp)
}

// DateToTimestamp returns the start of date, which may be infinite.
func DateToTimestamp(date int64) (int64, error) {
	switch date {
	case DateInfinity:
		return TimestampInfinity, nil
	case DateNegativeInfinity:
		return TimestampNegativeInfinity, nil
	}
	return MakeTimestamp(date, 0)
}

// TimestampToDate returns the date of timestamp, which may be infinite.
func TimestampToDate(timestamp int64) int64 {
	switch timestamp {
	case TimestampInfinity:
		return DateInfinity
	case TimestampNegativeInfinity:
		return DateNegativeInfinity
	}
	date, _ := FloorDivide(timestamp, MicrosecondsPerDay)
	return date
}

// AddInterval returns timestamp + interval. Months and days are added on the
// calendar of zone, which is time.UTC for a timestamp without time zone.
func AddInterval(timestamp int64, interval Interval, zone *time.Location) (int64, error) {
	if IsInfiniteTimestamp(timestamp) {
		return timestamp, nil
	}
	// Months and days are separate steps, because each result may fall in a daylight saving gap.
	for _, step := range [...]Interval{{Months: interval.Months}, {Days: interval.Days}} {
		if step == (Interval{}) {
			continue
		}
		date, timeOfDay := FloorDivide(ToLocal(timestamp, zone), MicrosecondsPerDay)
		if step.Months != 0 {
			year, month, day := DateToTime(date).Date()
			month += time.Month(step.Months)
			date = MakeDate(year, month, min(day, CountDaysInMonth(year, month)))
		}
		local, err := MakeTimestamp(date+int64(step.Days), timeOfDay)
		if err != nil {
			return 0, err
		}
		timestamp = FromLocal(local, zone)
	}
	timestamp, ok := AddInts(timestamp, interval.Microseconds)
	if !ok {
		return 0, NewOutOfRangeError(Timestamp)
	}
	return CheckTimestamp(timestamp)
}
