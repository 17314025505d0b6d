package expr

import (
	"cmp"
	"time"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// templateField is a quantity that one or more keywords of to_timestamp read.
type templateField int

const (
	fieldYear templateField = iota
	fieldMonth
	fieldDayOfYear
	fieldDay
	// fieldWeekday is 1 for Sunday.
	fieldWeekday
	fieldIsAfternoon
	fieldHour
	fieldMinute
	fieldSecond
	fieldMillisecond
	fieldMicrosecond
	fieldZoneHour
	fieldZoneMinute
	templateFieldCount
)

// templateFields is the input of to_timestamp. As in PostgreSQL, a field of 0 counts as absent.
type templateFields struct {
	values [templateFieldCount]int
	// precision is the n of FFn.
	precision int
	// zoneSign is 0 if the input has no offset.
	zoneSign    int
	hasMeridiem bool
}

func (f *templateFields) set(token templateToken, field templateField, value int) error {
	if previous := f.values[field]; previous != 0 && previous != value {
		return sqlerror.New(sqlerror.InvalidDatetimeFormat, "the value %d for %q conflicts with an earlier field", value, token.text)
	}
	f.values[field] = value
	return nil
}

// getDate combines the date fields. The year 0 is 1 BC. A month and a day override the day of the year.
func (f *templateFields) getDate() (year int, month time.Month, day int, err error) {
	year, month, day = f.values[fieldYear], cmp.Or(time.Month(f.values[fieldMonth]), time.January), cmp.Or(f.values[fieldDay], 1)
	if year < 0 {
		year++
	}
	dayOfYear := f.values[fieldDayOfYear]
	switch {
	case dayOfYear == 0 || (month > time.January && day > 1):
	case year == 0:
		err = sqlerror.New(sqlerror.InvalidDatetimeFormat, "a day of the year needs a year")
	default:
		// A day beyond the year falls in the invalid month 13.
		newYear := types.MakeDate(year, time.January, 1)
		foundMonth := time.January
		for foundMonth <= time.December && newYear+int64(dayOfYear) > types.MakeDate(year, foundMonth+1, 1) {
			foundMonth++
		}
		if month <= time.January {
			month = foundMonth
		}
		if day <= 1 {
			day = dayOfYear - int(types.MakeDate(year, foundMonth, 1)-newYear)
		}
	}
	return year, month, day, err
}

// combine returns the local date and time. input is for error messages.
func (f *templateFields) combine(input string) (date, timeOfDay int64, err error) {
	values := &f.values
	hour, minute, second := values[fieldHour], values[fieldMinute], values[fieldSecond]
	if f.hasMeridiem {
		if hour < 1 || hour > 12 {
			return 0, 0, sqlerror.New(sqlerror.InvalidDatetimeFormat, "hour %d is invalid for the 12-hour clock", hour).WithHint("Use HH24.")
		}
		hour = hour%12 + 12*values[fieldIsAfternoon]
	}
	year, month, day, err := f.getDate()
	if err != nil {
		return 0, 0, err
	}
	fraction := values[fieldMillisecond]*1000 + values[fieldMicrosecond]
	if !types.IsValidDay(year, month, day) || min(hour, minute, second, fraction) < 0 ||
		hour > 23 || minute > 59 || second > 59 || fraction >= types.MicrosecondsPerSecond {
		return 0, 0, sqlerror.New(sqlerror.DatetimeFieldOverflow, "date/time field value out of range: %q", input)
	}
	if hours, minutes := values[fieldZoneHour], values[fieldZoneMinute]; min(hours, minutes) < 0 || hours > 15 || minutes > 59 {
		return 0, 0, sqlerror.New(sqlerror.InvalidTimeZoneDisplacementValue, "time zone displacement out of range: %q", input)
	}
	return types.MakeDate(year, month, day), int64((hour*60+minute)*60+second)*types.MicrosecondsPerSecond + int64(fraction), nil
}
