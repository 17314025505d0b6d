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
	fieldCentury
	fieldIsBC
	fieldQuarter
	fieldMonth
	fieldWeek
	fieldWeekOfMonth
	fieldDayOfYear
	fieldDay
	// fieldWeekday is 1 for Sunday.
	fieldWeekday
	fieldJulianDay
	fieldIsAfternoon
	fieldHour
	fieldMinute
	fieldSecond
	fieldSecondOfDay
	fieldMillisecond
	fieldMicrosecond
	fieldZoneHour
	fieldZoneMinute
	templateFieldCount
)

// templateFields is the input of to_timestamp. As in PostgreSQL, a field of 0 counts as absent.
type templateFields struct {
	values [templateFieldCount]int
	// yearWidth is the digits in the keyword of the year, and precision is the n of FFn.
	yearWidth, precision int
	// zoneSign is 0 if the input has no offset.
	zoneSign                        int
	hasMeridiem, isISO, isGregorian bool
}

func (f *templateFields) set(token templateToken, field templateField, value int) error {
	if previous := f.values[field]; previous != 0 && previous != value && field != fieldQuarter {
		return sqlerror.New(sqlerror.InvalidDatetimeFormat, "the value %d for %q conflicts with an earlier field", value, token.text)
	}
	f.values[field] = value
	return nil
}

// getYear returns the year, where 0 is 1 BC.
func (f *templateFields) getYear() int {
	year, century := f.values[fieldYear], f.values[fieldCentury]
	eraSign := 1 - 2*f.values[fieldIsBC]
	switch century *= eraSign; {
	case year != 0 && (century == 0 || f.yearWidth > 2):
		return year*eraSign + int(toInt(year*eraSign < 0))
	case century > 0 && year == 0:
		return century*100 - 99
	case century > 0:
		return century*100 - 100 + cmp.Or(year%100, 100)
	case century < 0:
		return century*100 + 101 - cmp.Or(year%100, 100)
	}
	return 0
}

// findISOYearStart returns the Monday of the week that contains January 4.
func findISOYearStart(year int) int64 {
	date := types.MakeDate(year, time.January, 4)
	return date - int64(getISOWeekday(types.DateToTime(date))-1)
}

// getDate combines the date fields, of which later ones override earlier ones.
func (f *templateFields) getDate() (year int, month time.Month, day int, err error) {
	year, month, day = f.getYear(), time.January, 1
	setDate := func(date int64) { year, month, day = types.DateToTime(date).Date() }
	if julianDay := f.values[fieldJulianDay]; julianDay != 0 {
		setDate(int64(julianDay - julianEpoch))
	}
	dayOfYear := f.values[fieldDayOfYear]
	if week := f.values[fieldWeek]; week != 0 && f.isISO {
		weekday := cmp.Or(f.values[fieldWeekday], 2)
		if weekday <= 1 {
			weekday = 8
		}
		setDate(findISOYearStart(year) + int64((week-1)*7+weekday-2))
	} else if week != 0 {
		dayOfYear = (week-1)*7 + 1
	}
	month, day = cmp.Or(time.Month(f.values[fieldMonth]), month), cmp.Or(f.values[fieldDay], day)
	if week := f.values[fieldWeekOfMonth]; week != 0 {
		day = (week-1)*7 + 1
	}
	switch {
	case dayOfYear == 0 || (month > time.January && day > 1):
	case year == 0 && f.values[fieldIsBC] == 0:
		err = sqlerror.New(sqlerror.InvalidDatetimeFormat, "a day of the year needs a year")
	case f.isISO:
		setDate(findISOYearStart(year) + int64(dayOfYear-1))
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
	values, seconds := &f.values, f.values[fieldSecondOfDay]
	hour, minute, second := cmp.Or(values[fieldHour], seconds/3600), cmp.Or(values[fieldMinute], seconds/60%60), cmp.Or(values[fieldSecond], seconds%60)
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
	if !types.IsValidDay(year, month, day) || min(hour, minute, second, fraction, values[fieldJulianDay]) < 0 ||
		hour > 23 || minute > 59 || second > 59 || fraction >= types.MicrosecondsPerSecond {
		return 0, 0, sqlerror.New(sqlerror.DatetimeFieldOverflow, "date/time field value out of range: %q", input)
	}
	if hours, minutes := values[fieldZoneHour], values[fieldZoneMinute]; min(hours, minutes) < 0 || hours > 15 || minutes > 59 {
		return 0, 0, sqlerror.New(sqlerror.InvalidTimeZoneDisplacementValue, "time zone displacement out of range: %q", input)
	}
	return types.MakeDate(year, month, day), int64((hour*60+minute)*60+second)*types.MicrosecondsPerSecond + int64(fraction), nil
}
