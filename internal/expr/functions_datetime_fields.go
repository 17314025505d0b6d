package expr

import (
	"math"
	"strings"
	"time"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

const (
	// firstMonday is 2000-01-03, the origin of all units up to a week.
	firstMonday = 2 * types.MicrosecondsPerDay
	// julianEpoch is the Julian day of 2000-01-01.
	julianEpoch = 2_451_545
	// secondScale is the scale of a count of microseconds that is read as seconds.
	secondScale = 6
)

func (r *registry) defineDateTimeFields() {
	r.define(forTypes("date_trunc(text, $) $", timestampTypes), truncateTimestamp, withKernel(truncateVector))
	r.define("date_trunc(text, timestamptz, text) timestamptz", truncateTimestamp, withKernel(truncateVector))
	r.define("date_trunc(text, interval) interval", truncateInterval)
	r.define(forTypes("date_bin(interval, $, $) $", timestampTypes), binTimestamp, withKernel(binVector))
	const extractDeclarations = "extract(text, $) numeric; date_part(text, $) float8"
	r.define(forTypes(extractDeclarations, timestampTypes), extractField, withKernel(extractVector))
	r.define(forTypes(extractDeclarations, "date time interval"), extractField)
}

func newUnknownUnitError(name string, t types.Type) error {
	return sqlerror.New(sqlerror.InvalidParameterValue, "unit %q not recognized for type %s", name, t.WithoutModifier())
}

func newUnsupportedUnitError(name string, t types.Type) error {
	return sqlerror.New(sqlerror.FeatureNotSupported, "unit %q not supported for type %s", name, t.WithoutModifier())
}

func truncateTimestamp(call *Call, arguments []datum) (datum, error) {
	unit, ok := types.LookupUnit(arguments[0].Text())
	if !ok {
		return types.Null, newUnknownUnitError(arguments[0].Text(), call.Expr.Type)
	}
	timestamp := arguments[1].Int()
	zone, err := getOptionalZone(call, arguments, 2)
	if err != nil || types.IsInfiniteTimestamp(timestamp) {
		return arguments[1], err
	}
	return truncateInZone(timestamp, unit, zone)
}

func truncateInZone(timestamp int64, unit types.Unit, zone *time.Location) (datum, error) {
	local := types.ToLocal(timestamp, zone)
	if length := unit.Length(); unit <= types.UnitWeek {
		_, excess := types.FloorDivide(local-firstMonday, int64(length.Days)*types.MicrosecondsPerDay+length.Microseconds)
		if unit < types.UnitDay {
			// The result keeps the offset of the input, which matters in a repeated hour.
			return checkTimestamp(timestamp - excess)
		}
		return checkTimestamp(types.FromLocal(local-excess, zone))
	}
	year, month, _ := types.TimestampToTime(local).Date()
	// Centuries and millennia start in the year 1, and decades in the year 0.
	firstYear := toInt(unit > types.UnitDecade)
	_, excess := types.FloorDivide((int64(year)-firstYear)*types.MonthsPerYear+int64(month-1), int64(unit.Length().Months))
	local, err := types.MakeTimestamp(types.MakeDate(year, month-time.Month(excess), 1), 0)
	return types.NewInt(types.FromLocal(local, zone)), err
}

func truncateInterval(_ *Call, arguments []datum) (datum, error) {
	name, interval := arguments[0].Text(), arguments[1].Interval()
	switch unit, ok := types.LookupUnit(name); {
	case !ok:
		return types.Null, newUnknownUnitError(name, types.IntervalType)
	case unit == types.UnitWeek:
		return types.Null, newUnsupportedUnitError(name, types.IntervalType)
	case unit < types.UnitDay:
		interval.Microseconds -= interval.Microseconds % unit.Length().Microseconds
	case unit == types.UnitDay:
		interval.Microseconds = 0
	default:
		interval = types.Interval{Months: interval.Months - interval.Months%unit.Length().Months}
	}
	return types.NewInterval(interval), nil
}

// getStride returns the microseconds of the first argument of date_bin.
func getStride(interval types.Interval) (int64, error) {
	if interval.Months != 0 {
		return 0, sqlerror.New(sqlerror.FeatureNotSupported, "timestamps cannot be binned into intervals containing months or years")
	}
	days, isProductValid := types.MultiplyInts(int64(interval.Days), types.MicrosecondsPerDay)
	stride, isSumValid := types.AddInts(days, interval.Microseconds)
	if !isProductValid || !isSumValid || stride <= 0 {
		return 0, sqlerror.New(sqlerror.DatetimeFieldOverflow, "stride must be greater than zero and less than 2^63 microseconds")
	}
	return stride, nil
}

func binTimestamp(_ *Call, arguments []datum) (datum, error) {
	timestamp, origin := arguments[1].Int(), arguments[2].Int()
	if types.IsInfiniteTimestamp(timestamp) {
		return arguments[1], nil
	}
	distance, ok := types.SubtractInts(timestamp, origin)
	if !ok || types.IsInfiniteTimestamp(origin) {
		return types.Null, sqlerror.New(sqlerror.DatetimeFieldOverflow, "origin out of range")
	}
	stride, err := getStride(arguments[0].Interval())
	if err != nil {
		return types.Null, err
	}
	_, excess := types.FloorDivide(distance, stride)
	return wrapInt(types.CheckTimestamp(timestamp - excess))
}

// field is a first argument of extract.
type field struct {
	// read returns the field times 10^scale, given a finite timestamp and its zone
	// offset. ok is false on overflow.
	read  func(timestamp, offset int64) (value int64, ok bool)
	scale int
	// isUnit is true if unit is valid.
	isUnit bool
	unit   types.Unit
	// isMonotonic fields are infinite for an infinite timestamp. Others are NULL.
	isMonotonic, isEpoch, needsZone bool
}

func newCalendarField(isMonotonic bool, read func(local time.Time) int) field {
	return field{isMonotonic: isMonotonic, read: func(timestamp, offset int64) (int64, bool) {
		return int64(read(types.TimestampToTime(timestamp + offset))), true
	}}
}

func newClockField(scale int, read func(timeOfDay int64) int64) field {
	return field{scale: scale, read: func(timestamp, offset int64) (int64, bool) {
		_, timeOfDay := types.FloorDivide(timestamp+offset, types.MicrosecondsPerDay)
		return read(timeOfDay), true
	}}
}

func newZoneField(read func(offset int64) int64) field {
	return field{needsZone: true, read: func(_, offset int64) (int64, bool) { return read(offset), true }}
}

// countPeriods numbers periods of length years from the year 1, with no period 0.
func countPeriods(year, length int) int {
	if year > 0 {
		return (year + length - 1) / length
	}
	return -((length - year) / length)
}

func getMicrosecondOfMinute(timeOfDay int64) int64 { return timeOfDay % types.MicrosecondsPerMinute }

func getISOWeekday(local time.Time) int { return (int(local.Weekday())+6)%7 + 1 }

func getQuarter(local time.Time) int { return (int(local.Month()) + 2) / 3 }

func getISOWeek(local time.Time) int {
	_, week := local.ISOWeek()
	return week
}

func getISOYear(local time.Time) int {
	year, _ := local.ISOWeek()
	return countPeriods(year, 1)
}

var unitFields = [...]field{
	types.UnitMicrosecond: newClockField(0, getMicrosecondOfMinute),
	types.UnitMillisecond: newClockField(3, getMicrosecondOfMinute),
	types.UnitSecond:      newClockField(secondScale, getMicrosecondOfMinute),
	types.UnitMinute:      newClockField(0, func(timeOfDay int64) int64 { return timeOfDay / types.MicrosecondsPerMinute % 60 }),
	types.UnitHour:        newClockField(0, func(timeOfDay int64) int64 { return timeOfDay / types.MicrosecondsPerHour }),
	types.UnitDay:         newCalendarField(false, time.Time.Day),
	types.UnitWeek:        newCalendarField(false, getISOWeek),
	types.UnitMonth:       newCalendarField(false, func(local time.Time) int { return int(local.Month()) }),
	types.UnitQuarter:     newCalendarField(false, getQuarter),
	types.UnitYear:        newCalendarField(true, func(local time.Time) int { return countPeriods(local.Year(), 1) }),
	types.UnitDecade:      newCalendarField(true, func(local time.Time) int { return int(math.Floor(float64(local.Year()) / 10)) }),
	types.UnitCentury:     newCalendarField(true, func(local time.Time) int { return countPeriods(local.Year(), 100) }),
	types.UnitMillennium:  newCalendarField(true, func(local time.Time) int { return countPeriods(local.Year(), 1000) }),
}

var otherFields = map[string]field{
	"dow":             newCalendarField(false, func(local time.Time) int { return int(local.Weekday()) }),
	"isodow":          newCalendarField(false, getISOWeekday),
	"doy":             newCalendarField(false, time.Time.YearDay),
	"isoyear":         newCalendarField(true, getISOYear),
	"timezone":        newZoneField(func(offset int64) int64 { return offset / types.MicrosecondsPerSecond }),
	"timezone_hour":   newZoneField(func(offset int64) int64 { return offset / types.MicrosecondsPerHour }),
	"timezone_minute": newZoneField(func(offset int64) int64 { return offset / types.MicrosecondsPerMinute % 60 }),
	"epoch": {scale: secondScale, isMonotonic: true, isEpoch: true, read: func(timestamp, _ int64) (int64, bool) {
		return types.AddInts(timestamp, types.UnixEpochOffset*types.MicrosecondsPerSecond)
	}},
}

func lookupField(name string, source types.Type) (field, error) {
	selected, ok := otherFields[strings.ToLower(name)]
	if unit, isUnit := types.LookupUnit(name); isUnit {
		selected = unitFields[unit]
		selected.isUnit, selected.unit = true, unit
	} else if !ok {
		return selected, newUnknownUnitError(name, source)
	}
	isClockField := selected.isUnit && selected.unit < types.UnitDay
	var isSupported bool
	switch source.Kind {
	case types.KindDate:
		isSupported = !isClockField && !selected.needsZone
	case types.KindTime:
		isSupported = isClockField || selected.isEpoch
	case types.KindInterval:
		isSupported = (selected.isUnit && selected.unit != types.UnitWeek) || selected.isEpoch
	default:
		isSupported = !selected.needsZone || source.Kind == types.KindTimestampTZ
	}
	if !isSupported {
		return selected, newUnsupportedUnitError(name, source)
	}
	return selected, nil
}

func extractField(call *Call, arguments []datum) (datum, error) {
	source, value := call.Expr.Arguments[1].Type.WithoutModifier(), arguments[1]
	isFloat := call.Expr.Type.Kind == types.KindFloat8
	var err error
	if source == types.Date && isFloat {
		// date_part, unlike extract, treats a date as a timestamp.
		source = types.Timestamp
		if value, err = wrapInt(types.DateToTimestamp(value.Int())); err != nil {
			return types.Null, err
		}
	}
	selected, err := getCached(call, arguments[0].Text(), func(name string) (field, error) { return lookupField(name, source) })
	if err != nil {
		return types.Null, err
	}
	if sign := getInfinitySign(source, value); sign != 0 {
		if !selected.isMonotonic {
			return types.Null, nil
		}
		return convertNumber(types.Float8, call.Expr.Type, types.NewFloat(math.Inf(sign)))
	}
	number, err := selected.extract(source, value, call.Environment.GetZone(source))
	switch fixed, _, isFixed := number.Fixed(); {
	case !isFloat:
		return types.NewNumeric(number), err
	case selected.isEpoch && source.Kind == types.KindInterval:
		return types.NewFloat(getFloatEpoch(value.Interval())), err
	case isFixed:
		return types.NewFloat(selected.toFloat(fixed)), err
	default:
		return types.NewFloat((float64(value.Int()) + types.UnixEpochOffset*types.MicrosecondsPerSecond) / types.MicrosecondsPerSecond), err
	}
}

// toFloat converts a result of read for date_part, in the steps in which PostgreSQL rounds it.
func (f field) toFloat(value int64) float64 {
	switch divisor := math.Pow10(f.scale); {
	case f.scale == 0:
		return float64(value)
	case f.isEpoch:
		return float64(value) / divisor
	default:
		microseconds := value % types.MicrosecondsPerSecond
		return float64(value-microseconds)/divisor + float64(microseconds)/divisor
	}
}

const secondsPerYear = 365.25 * types.SecondsPerDay

func getFloatEpoch(interval types.Interval) float64 {
	years, months := int64(interval.Months/types.MonthsPerYear), int64(interval.Months%types.MonthsPerYear)
	return float64(interval.Microseconds)/types.MicrosecondsPerSecond + float64(years*secondsPerYear) +
		float64(months*types.DaysPerMonth*types.SecondsPerDay) + float64(int64(interval.Days)*types.SecondsPerDay)
}

func (f field) extract(source types.Type, value datum, zone *time.Location) (types.Numeric, error) {
	timestamp := value.Int()
	switch source.Kind {
	case types.KindTime, types.KindInterval:
		// A time is read as an interval of its microseconds.
		return f.extractFromInterval(value.Interval()), nil
	case types.KindDate:
		if f.isEpoch {
			return types.NumericFromInt(timestamp*types.SecondsPerDay + types.UnixEpochOffset), nil
		}
		var err error
		if timestamp, err = types.DateToTimestamp(timestamp); err != nil {
			return types.Numeric{}, err
		}
	}
	if f.isEpoch {
		return types.NumericFromFixed(timestamp, secondScale).Add(types.NumericFromInt(types.UnixEpochOffset)), nil
	}
	number, _ := f.read(timestamp, types.GetZoneOffset(timestamp, zone))
	return types.NumericFromFixed(number, f.scale), nil
}

func (f field) extractFromInterval(interval types.Interval) types.Numeric {
	years, months := int64(interval.Months/types.MonthsPerYear), int64(interval.Months%types.MonthsPerYear)
	var value int64
	switch {
	case f.isEpoch:
		seconds := years*secondsPerYear + (months*types.DaysPerMonth+int64(interval.Days))*types.SecondsPerDay
		return types.NumericFromFixed(interval.Microseconds, secondScale).Add(types.NumericFromInt(seconds))
	case f.unit <= types.UnitSecond:
		value = getMicrosecondOfMinute(interval.Microseconds)
	case f.unit == types.UnitMinute:
		value = interval.Microseconds / types.MicrosecondsPerMinute % 60
	case f.unit == types.UnitHour:
		value = interval.Microseconds / types.MicrosecondsPerHour
	case f.unit == types.UnitDay:
		value = int64(interval.Days)
	case f.unit == types.UnitMonth:
		value = months
	case f.unit == types.UnitQuarter:
		value = months/3 + 1
	default:
		value = int64(interval.Months / f.unit.Length().Months)
	}
	return types.NumericFromFixed(value, f.scale)
}
