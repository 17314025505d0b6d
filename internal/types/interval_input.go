package types

import (
	"math"
	"strconv"
	"strings"

	"tessel/internal/sqlerror"
)

// intervalParser sums the fields of an interval.
type intervalParser struct {
	months, days, microseconds int64
	// seenUnits has one bit per Unit, because a unit may occur only once.
	seenUnits       uint16
	hasOverflow     bool
	hasClock        bool
	usesDefaultUnit bool
}

// ParseInterval parses PostgreSQL's formats ("1 day 02:03:04", "1-2", "3 hours
// ago") and ISO 8601 durations with designators ("P1DT2H"). A number without a
// unit has defaultUnit, which is UnitSecond unless the type names a field.
func ParseInterval(text string, defaultUnit Unit) (Interval, error) {
	return new(intervalParser).parse(text, defaultUnit)
}

// ParseIntervalWithUnits is ParseInterval for a text in which no number needs a default unit.
func ParseIntervalWithUnits(text string) (Interval, error) {
	var parser intervalParser
	interval, err := parser.parse(text, UnitSecond)
	if err == nil && parser.usesDefaultUnit {
		return Interval{}, newSyntaxError(IntervalType, text)
	}
	return interval, err
}

func (p *intervalParser) parse(text string, defaultUnit Unit) (Interval, error) {
	var ok bool
	if duration, isISO := strings.CutPrefix(trimSpace(text), "P"); isISO {
		ok = p.parseISO(duration)
	} else {
		ok = p.parseFields(text, defaultUnit)
	}
	if !ok || p.seenUnits == 0 {
		return Interval{}, newSyntaxError(IntervalType, text)
	}
	interval, err := MakeInterval(p.months, p.days, p.microseconds)
	if err != nil || p.hasOverflow {
		return Interval{}, sqlerror.New(sqlerror.IntervalFieldOverflow, `interval field value out of range: "%s"`, text)
	}
	return interval, nil
}

// quantity is a decimal number. Both parts have the sign of the number.
type quantity struct {
	whole    int64
	fraction float64
}

func (p *intervalParser) cutQuantity(text string) (value quantity, rest string, ok bool) {
	unsigned, isNegative := cutSign(text)
	digits, rest := cutDigits(trimSpace(unsigned))
	var fractionDigits string
	if strings.HasPrefix(rest, ".") {
		fractionDigits, rest = cutDigits(rest[1:])
		value.fraction, _ = strconv.ParseFloat("0."+fractionDigits, 64)
	}
	var err error
	if value.whole, err = strconv.ParseInt("0"+digits, 10, 64); err != nil {
		p.hasOverflow = true
	}
	if isNegative {
		value = quantity{-value.whole, -value.fraction}
	}
	return value, rest, digits != "" || fractionDigits != ""
}

func (p *intervalParser) accumulate(total *int64, count, length int64) {
	product, isProductValid := MultiplyInts(count, length)
	sum, isSumValid := AddInts(*total, product)
	*total, p.hasOverflow = sum, p.hasOverflow || !isProductValid || !isSumValid
}

// add adds value units, and returns false if that conflicts with an earlier field.
func (p *intervalParser) add(value quantity, unit Unit) bool {
	length := unit.Length()
	p.accumulate(&p.months, value.whole, int64(length.Months))
	p.accumulate(&p.days, value.whole, int64(length.Days))
	p.accumulate(&p.microseconds, value.whole, length.Microseconds)
	days := value.fraction * float64(length.Days)
	if unit == UnitMonth {
		days = value.fraction * DaysPerMonth
	} else {
		p.accumulate(&p.months, int64(math.RoundToEven(value.fraction*float64(length.Months))), 1)
	}
	wholeDays, dayFraction := math.Modf(days)
	p.accumulate(&p.days, int64(wholeDays), 1)
	microseconds := dayFraction*MicrosecondsPerDay + value.fraction*float64(length.Microseconds)
	// Half a microsecond rounds toward zero.
	p.accumulate(&p.microseconds, int64(math.Copysign(math.Ceil(math.Abs(microseconds)-0.5), microseconds)), 1)
	isFirst := p.seenUnits&(1<<unit) == 0
	p.seenUnits |= 1 << unit
	// PostgreSQL would drop the microseconds of a fraction that follows a time.
	return isFirst && (!p.hasClock || math.Abs(microseconds) <= 0.5)
}

func (p *intervalParser) parseFields(text string, defaultUnit Unit) (ok bool) {
	for {
		switch kind, token, rest := cutToken(text); {
		case kind == tokenEnd:
			return true
		case kind == tokenWord:
			p.hasOverflow = p.hasOverflow || p.microseconds == math.MinInt64
			p.months, p.days, p.microseconds = -p.months, -p.days, -p.microseconds
			kind, _, _ = cutToken(rest)
			return strings.EqualFold(token, "ago") && kind == tokenEnd
		case strings.Contains(token, ":"):
			text, ok = rest, p.addClock(token)
		default:
			text, ok = p.addQuantity(token, rest, defaultUnit)
			ok = ok && kind != tokenInvalid
		}
		if !ok {
			return false
		}
	}
}

// getSign returns -1 or 1.
func getSign(token string) int64 {
	if strings.HasPrefix(token, "-") {
		return -1
	}
	return 1
}

func (p *intervalParser) addClock(token string) bool {
	unsigned, _ := cutSign(token)
	clock, microseconds, rest, isClock := cutClock(trimSpace(unsigned))
	p.hasClock, p.hasOverflow = true, p.hasOverflow || clock[1] > 59 || clock[2] > 60
	add := func(count int64, unit Unit) bool { return p.add(quantity{whole: getSign(token) * count}, unit) }
	return isClock && rest == "" && add(clock[0], UnitHour) && add(clock[1], UnitMinute) && add(clock[2], UnitSecond) &&
		add(microseconds, UnitMicrosecond)
}

// addQuantity adds the number in token. It returns following without the number's unit.
func (p *intervalParser) addQuantity(token, following string, defaultUnit Unit) (rest string, ok bool) {
	value, suffix, ok := p.cutQuantity(token)
	if ok = ok || token == "."; !ok { // PostgreSQL reads a lone point as 0.
		return "", false
	}
	if suffix != "" {
		digits, excess := cutDigits(suffix[1:])
		if suffix[0] != '-' || digits == "" || excess != "" || len(digits) > maxFieldDigits || strings.Contains(token, ".") {
			return "", false
		}
		p.hasOverflow = p.hasOverflow || parseDigits(digits) >= MonthsPerYear
		return following, p.add(value, UnitYear) && p.add(quantity{whole: getSign(token) * parseDigits(digits)}, UnitMonth)
	}
	kind, name, rest := cutToken(following)
	unit := defaultUnit
	switch kind {
	case tokenEnd:
		p.usesDefaultUnit = true
	case tokenWord:
		unit, ok = LookupUnit(name)
	default:
		_, nextName, _ := cutToken(rest)
		nextUnit, hasNextUnit := LookupUnit(nextName)
		// Before a time or a number of hours, a number counts days.
		unit, rest, ok = UnitDay, following, strings.Contains(name, ":") || hasNextUnit && nextUnit == UnitHour
	}
	return rest, ok && unit != UnitQuarter && p.add(value, unit)
}

func (p *intervalParser) parseISO(text string) bool {
	datePart, timePart, _ := strings.Cut(text, "T")
	return p.parseDesignated(datePart, "YMWD", UnitYear, UnitMonth, UnitWeek, UnitDay) &&
		p.parseDesignated(timePart, "HMS", UnitHour, UnitMinute, UnitSecond)
}

// parseDesignated parses numbers that are each followed by one of designators.
func (p *intervalParser) parseDesignated(text, designators string, units ...Unit) bool {
	for text != "" {
		value, rest, ok := p.cutQuantity(text)
		if !ok || rest == "" {
			return false
		}
		// PostgreSQL reads the whole number as a float, whose fraction has fewer digits.
		value.fraction = float64(value.whole) + value.fraction - float64(value.whole)
		index := strings.IndexByte(designators, rest[0])
		if index < 0 || !p.add(value, units[index]) {
			return false
		}
		text = rest[1:]
	}
	return true
}
