package expr

import (
	"math"
	"time"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

const timestampTypes = "timestamp timestamptz"

// GetZone returns the zone in whose calendar a value of type t is interpreted.
func (e *Environment) GetZone(t types.Type) *time.Location {
	if t.Kind == types.KindTimestampTZ {
		return e.getLocation()
	}
	return time.UTC
}

func wrapInterval(value types.Interval, err error) (datum, error) {
	return types.NewInterval(value), err
}

// commute swaps the two arguments of a scalar definition.
func commute(evaluate implementation) implementation {
	return func(call *Call, arguments []datum) (datum, error) {
		arguments[0], arguments[1] = arguments[1], arguments[0]
		return evaluate(call, arguments)
	}
}

// negateSecond derives the subtraction of an interval from its addition.
func negateSecond(add implementation) implementation {
	return func(call *Call, arguments []datum) (_ datum, err error) {
		if arguments[1], err = wrapInterval(arguments[1].Interval().Negate()); err != nil {
			return types.Null, err
		}
		return add(call, arguments)
	}
}

func (r *registry) defineDateTime() {
	r.defineClock()
	r.defineDateTimeOperators()
	r.defineIntervalOperators()
	r.defineDateTimeConstructors()
	r.defineDateTimeFields()

	r.define("timezone(text, timestamptz) timestamp", convertZone(types.ToLocal), withKernel(localizeVector))
	r.define("timezone(interval, timestamptz) timestamp", convertZone(types.ToLocal))
	r.define("timezone(text, timestamp) timestamptz; timezone(interval, timestamp) timestamptz", convertZone(types.FromLocal))
	r.define(forTypes("age($, $) interval", timestampTypes), func(call *Call, arguments []datum) (datum, error) {
		return computeAge(arguments[0].Int(), arguments[1].Int(), call.Environment.GetZone(call.Expr.Arguments[0].Type))
	})
	r.define(forTypes("age($) interval", timestampTypes), func(call *Call, arguments []datum) (datum, error) {
		source := call.Expr.Arguments[0].Type.WithoutModifier()
		midnight, err := parseValue(call.Environment, source, "today")
		if err != nil {
			return types.Null, err
		}
		return computeAge(midnight.Int(), arguments[0].Int(), call.Environment.GetZone(source))
	}, readingClock(TransactionTime))
	r.define(forTypes("isfinite($) bool", "date interval "+timestampTypes), func(call *Call, arguments []datum) (datum, error) {
		return types.NewBool(getInfinitySign(call.Expr.Arguments[0].Type, arguments[0]) == 0), nil
	})
}

// getInfinitySign returns 1 for infinity, -1 for -infinity and 0 for a finite date or time value.
func getInfinitySign(t types.Type, value datum) int {
	if t.Kind == types.KindDate && types.IsInfiniteDate(value.Int()) || isDated(t) && types.IsInfiniteTimestamp(value.Int()) {
		return types.Compare(value, types.NewInt(0))
	}
	return 0
}

func addDays(date, days int64) (datum, error) {
	if types.IsInfiniteDate(date) {
		return types.NewInt(date), nil
	}
	return wrapInt(types.CheckDate(date + days))
}

func addToTimestamp(call *Call, arguments []datum) (datum, error) {
	return wrapInt(types.AddInterval(arguments[0].Int(), arguments[1].Interval(), call.Environment.GetZone(call.Expr.Type)))
}

func addToDate(_ *Call, arguments []datum) (datum, error) {
	midnight, err := types.DateToTimestamp(arguments[0].Int())
	if err != nil {
		return types.Null, err
	}
	// A time is read as an interval of its microseconds.
	return wrapInt(types.AddInterval(midnight, arguments[1].Interval(), time.UTC))
}

func addToTime(_ *Call, arguments []datum) (datum, error) {
	_, microseconds := arguments[1].Interval().Span()
	return types.NewInt((arguments[0].Int() + microseconds) % types.MicrosecondsPerDay), nil
}

func (r *registry) defineDateTimeOperators() {
	addToDateInDays := func(_ *Call, arguments []datum) (datum, error) {
		return addDays(arguments[0].Int(), arguments[1].Int())
	}
	r.define("+(date, int4) date", addToDateInDays, withKernel(newDateKernel(addFixed)))
	r.define("+(int4, date) date", commute(addToDateInDays), withKernel(newDateKernel(addFixed)))
	r.define("-(date, int4) date", func(_ *Call, arguments []datum) (datum, error) {
		return addDays(arguments[0].Int(), -arguments[1].Int())
	}, withKernel(newDateKernel(subtractFixed)))
	r.define("-(date, date) int4", func(_ *Call, arguments []datum) (datum, error) {
		if types.IsInfiniteDate(arguments[0].Int()) || types.IsInfiniteDate(arguments[1].Int()) {
			return types.Null, sqlerror.New(sqlerror.DatetimeFieldOverflow, "cannot subtract infinite dates")
		}
		return checkInt(types.Int4, arguments[0].Int()-arguments[1].Int(), true)
	}, withKernel(newDateKernel(subtractFixed)))
	r.define("+(date, interval) timestamp; +(date, time) timestamp", addToDate)
	r.define("+(interval, date) timestamp; +(time, date) timestamp", commute(addToDate))
	r.define("-(date, interval) timestamp", negateSecond(addToDate))
	r.define(forTypes("+($, interval) $", timestampTypes), addToTimestamp)
	r.define(forTypes("+(interval, $) $", timestampTypes), commute(addToTimestamp))
	r.define(forTypes("-($, interval) $", timestampTypes), negateSecond(addToTimestamp))
	r.define("+(time, interval) time", addToTime)
	r.define("+(interval, time) time", commute(addToTime))
	r.define("-(time, interval) time", negateSecond(addToTime))
	r.define(forTypes("-($, $) interval", timestampTypes), func(_ *Call, arguments []datum) (datum, error) {
		difference, ok := types.SubtractInts(arguments[0].Int(), arguments[1].Int())
		if !ok || types.IsInfiniteTimestamp(arguments[0].Int()) || types.IsInfiniteTimestamp(arguments[1].Int()) {
			return types.Null, types.NewOutOfRangeError(types.IntervalType)
		}
		return wrapInterval(types.MakeInterval(0, difference/types.MicrosecondsPerDay, difference%types.MicrosecondsPerDay))
	})
	r.define("-(time, time) interval", func(_ *Call, arguments []datum) (datum, error) {
		return types.NewInterval(types.Interval{Microseconds: arguments[0].Int() - arguments[1].Int()}), nil
	})
}

// carryUnits moves whole multiples of ratio from minor to major, and gives both the same sign.
func carryUnits(major, minor, ratio int64) (int64, int64) {
	major, minor = major+minor/ratio, minor%ratio
	switch {
	case major > 0 && minor < 0:
		return major - 1, minor + ratio
	case major < 0 && minor > 0:
		return major + 1, minor - ratio
	}
	return major, minor
}

func (r *registry) defineIntervalOperators() {
	add := func(_ *Call, arguments []datum) (datum, error) {
		return wrapInterval(arguments[0].Interval().Add(arguments[1].Interval()))
	}
	multiply := func(_ *Call, arguments []datum) (datum, error) {
		return wrapInterval(arguments[0].Interval().Multiply(arguments[1].Float()))
	}
	r.define("+(interval, interval) interval", add)
	r.define("-(interval, interval) interval", negateSecond(add))
	r.define("*(interval, float8) interval", multiply)
	r.define("*(float8, interval) interval", commute(multiply))
	r.define("/(interval, float8) interval", func(_ *Call, arguments []datum) (datum, error) {
		return wrapInterval(arguments[0].Interval().Divide(arguments[1].Float()))
	})
	r.define("-(interval) interval", func(_ *Call, arguments []datum) (datum, error) {
		return wrapInterval(arguments[0].Interval().Negate())
	})
	r.define("justify_hours justify_days justify_interval(interval) interval", func(call *Call, arguments []datum) (datum, error) {
		interval := arguments[0].Interval()
		months, days, microseconds := int64(interval.Months), int64(interval.Days), interval.Microseconds
		name := call.Expr.Function.Name
		if name == "justify_interval" {
			months, days = 0, days+months*types.DaysPerMonth
		}
		if name != "justify_days" {
			days, microseconds = carryUnits(days, microseconds, types.MicrosecondsPerDay)
		}
		if name != "justify_hours" {
			months, days = carryUnits(months, days, types.DaysPerMonth)
		}
		return wrapInterval(types.MakeInterval(months, days, microseconds))
	})
}

func makeDate(_ *Call, arguments []datum) (datum, error) {
	year, month, day := int(arguments[0].Int()), time.Month(arguments[1].Int()), int(arguments[2].Int())
	astronomicalYear := year + int(toInt(year < 0))
	if year == 0 || !types.IsValidDay(astronomicalYear, month, day) {
		return types.Null, sqlerror.New(sqlerror.DatetimeFieldOverflow, "date field value out of range: %d-%02d-%02d", year, month, day)
	}
	return wrapInt(types.CheckDate(types.MakeDate(astronomicalYear, month, day)))
}

func makeTime(_ *Call, arguments []datum) (datum, error) {
	hour, minute, second := arguments[0].Int(), arguments[1].Int(), arguments[2].Float()
	microseconds := (hour*60+minute)*types.MicrosecondsPerMinute + int64(math.RoundToEven(second*types.MicrosecondsPerSecond))
	if hour >= 0 && hour <= 24 && minute >= 0 && minute < 60 && second >= 0 && second <= 60 && microseconds <= types.MicrosecondsPerDay {
		return types.NewInt(microseconds), nil
	}
	return types.Null, sqlerror.New(sqlerror.DatetimeFieldOverflow, "time field value out of range: %d:%02d:%02g", hour, minute, second)
}

func makeTimestamp(call *Call, arguments []datum) (datum, error) {
	date, err := makeDate(call, arguments)
	if err != nil {
		return types.Null, err
	}
	timeOfDay, err := makeTime(call, arguments[3:])
	if err != nil {
		return types.Null, err
	}
	local, err := types.MakeTimestamp(date.Int(), timeOfDay.Int())
	if err != nil {
		return types.Null, err
	}
	name := getOptional(arguments, 6, types.Null).Text()
	if startsWithAny(name, digitCharacters) {
		return types.Null, sqlerror.New(sqlerror.InvalidParameterValue, "the numeric time zone %q must start with + or -", name)
	}
	if startsWithAny(name, "+-") {
		// As in a literal, and unlike in AT TIME ZONE, a bare offset is positive east of Greenwich.
		return types.ParseText(types.TimestampTZ, types.FormatText(types.Timestamp, types.NewInt(local), nil)+" "+name, nil)
	}
	zone, err := getOptionalZone(call, arguments, 6)
	return types.NewInt(types.FromLocal(local, zone)), err
}

// getOptionalZone returns the zone that arguments[index] names, or else the zone of the result type.
func getOptionalZone(call *Call, arguments []datum, index int) (*time.Location, error) {
	if index < len(arguments) {
		return resolveZoneArgument(call, arguments[index].Text())
	}
	return call.Environment.GetZone(call.Expr.Type), nil
}

func resolveZoneArgument(call *Call, name string) (*time.Location, error) {
	if call.Expr.Function.Name == "date_trunc" {
		return getCached(call, name, types.ResolveCalendarZone)
	}
	return getCached(call, name, types.ResolveTimeZone)
}

// convertSeconds rounds seconds to microseconds. ok is false if they do not fit.
func convertSeconds(seconds float64) (microseconds int64, ok bool) {
	rounded := math.RoundToEven(seconds * types.MicrosecondsPerSecond)
	return int64(rounded), math.Abs(rounded) < math.MaxInt64
}

func makeInterval(_ *Call, arguments []datum) (datum, error) {
	get := func(index int) datum { return getOptional(arguments, index, types.Null) }
	microseconds, isSecondValid := convertSeconds(get(6).Float())
	clock, isClockValid := types.MultiplyInts(get(4).Int()*60+get(5).Int(), types.MicrosecondsPerMinute)
	microseconds, isSumValid := types.AddInts(microseconds, clock)
	if !isSecondValid || !isClockValid || !isSumValid {
		return types.Null, types.NewOutOfRangeError(types.IntervalType)
	}
	return wrapInterval(types.MakeInterval(get(0).Int()*types.MonthsPerYear+get(1).Int(), get(2).Int()*7+get(3).Int(), microseconds))
}

func (r *registry) defineDateTimeConstructors() {
	r.define("make_date(int4, int4, int4) date", makeDate)
	r.define("make_time(int4, int4, float8) time", makeTime)
	r.define("make_timestamp(int4, int4, int4, int4, int4, float8) timestamp;"+
		"make_timestamptz(int4, int4, int4, int4, int4, float8, text?) timestamptz", makeTimestamp)
	r.define("make_interval(int4?, int4?, int4?, int4?, int4?, int4?, float8?) interval", makeInterval)
	r.define("to_timestamp(float8) timestamptz", func(_ *Call, arguments []datum) (datum, error) {
		switch seconds := arguments[0].Float(); {
		case math.IsInf(seconds, 1):
			return types.NewInt(types.TimestampInfinity), nil
		case math.IsInf(seconds, -1):
			return types.NewInt(types.TimestampNegativeInfinity), nil
		}
		timestamp, ok := convertSeconds(arguments[0].Float() - types.UnixEpochOffset)
		if !ok {
			return types.Null, types.NewOutOfRangeError(types.Timestamp)
		}
		return wrapInt(types.CheckTimestamp(timestamp))
	})
}

// convertZone implements AT TIME ZONE, whose first argument is a zone name or an offset.
func convertZone(convert func(int64, *time.Location) int64) implementation {
	return func(call *Call, arguments []datum) (datum, error) {
		if call.Expr.Arguments[0].Type.Kind != types.KindInterval {
			zone, err := getOptionalZone(call, arguments, 0)
			if err != nil {
				return types.Null, err
			}
			result := convert(arguments[1].Int(), zone)
			if call.Expr.Type.Kind == types.KindTimestamp && types.IsRegionalAbbreviation(arguments[0].Text()) {
				// PostgreSQL takes the offset of an abbreviation from the local time, even in a repeated hour.
				result = arguments[1].Int() + (result - types.FromLocal(result, zone))
			}
			return checkTimestamp(result)
		}
		offset := arguments[0].Interval()
		if offset.Months != 0 || offset.Days != 0 || max(offset.Microseconds, ^offset.Microseconds) > 7*types.MicrosecondsPerDay {
			return types.Null, sqlerror.New(sqlerror.InvalidParameterValue, "interval time zone must have no months or days and at most 168 hours")
		}
		return checkTimestamp(convert(arguments[1].Int(), time.FixedZone("", int(offset.Microseconds/types.MicrosecondsPerSecond))))
	}
}

// computeAge subtracts field by field, borrowing the length of the earlier month.
func computeAge(end, start int64, zone *time.Location) (datum, error) {
	if types.IsInfiniteTimestamp(end) || types.IsInfiniteTimestamp(start) {
		return types.Null, types.NewOutOfRangeError(types.Timestamp)
	}
	sign := int64(1)
	if end < start {
		sign, end, start = -1, start, end
	}
	endDate, endTime := types.FloorDivide(types.ToLocal(end, zone), types.MicrosecondsPerDay)
	startDate, startTime := types.FloorDivide(types.ToLocal(start, zone), types.MicrosecondsPerDay)
	endYear, endMonth, endDay := types.DateToTime(endDate).Date()
	startYear, startMonth, startDay := types.DateToTime(startDate).Date()
	days, microseconds := types.FloorDivide(endTime-startTime, types.MicrosecondsPerDay)
	days += int64(endDay - startDay)
	months := int64(endYear-startYear)*types.MonthsPerYear + int64(endMonth-startMonth)
	if days < 0 {
		months, days = months-1, days+int64(types.CountDaysInMonth(startYear, startMonth))
	}
	return wrapInterval(types.MakeInterval(sign*months, sign*days, sign*microseconds))
}
