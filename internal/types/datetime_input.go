package types

import (
	"math"
	"strconv"
	"strings"
	"time"

	"tessel/internal/sqlerror"
)

// maxFieldDigits keeps every parsed field far from integer overflow.
const maxFieldDigits = 9

// DateOrder is the order of the fields in an ambiguous date such as 01/02/03.
type DateOrder uint8

// The date orders.
const (
	MonthFirst DateOrder = iota
	DayFirst
	YearFirst
)

// fieldSet is a set of the parts of a date and time, each of which may occur once.
type fieldSet uint8

const (
	yearField fieldSet = 1 << iota
	monthField
	dayField
	timeField
	zoneField
	weekdayField
	meridiemField
	eraField

	dateFields = yearField | monthField | dayField
)

// dateTimeParser collects the fields of a date, time or timestamp. ISO input does not allocate.
type dateTimeParser struct {
	order DateOrder
	// isTimeOnly makes a lone number HHMMSS instead of YYMMDD.
	isTimeOnly bool
	kind       Kind
	seen       fieldSet

	year, month, day          int64
	isShortYear, hasMonthName bool
	// dayOfYear, unless 0, replaces month and day.
	dayOfYear int64

	hour, minute, second, microsecond int64
	// meridiem is "am", "pm" or empty.
	meridiem string
	isBC     bool

	// zone is nil if the input has a numeric offset, in seconds east of UTC.
	zone   *time.Location
	offset int64
	// err is a more specific error than invalid syntax.
	err error
}

// parseDateTime parses a value of type date, time, timestamp or timestamptz.
func parseDateTime(t Type, text string, settings InputSettings) (int64, error) {
	if t.Kind == KindTimestamp || t.Kind == KindTimestampTZ {
		if timestamp, isParsed := parseISOTimestamp(t, text, settings.Zone); isParsed {
			return timestamp, nil
		}
	}
	return parseAnyDateTime(t, text, settings)
}

func parseAnyDateTime(t Type, text string, settings InputSettings) (int64, error) {
	zone := settings.Zone
	parser := dateTimeParser{order: settings.DateOrder, isTimeOnly: t.Kind == KindTime, kind: t.Kind}
	if special, ok := parseSpecialTimestamp(trimSpace(text)); ok && t.Kind != KindTime {
		if t.Kind == KindDate {
			return TimestampToDate(special), nil
		}
		return special, nil
	}
	if !parser.parseTokens(text) || !parser.isComplete() {
		if parser.err != nil {
			return 0, parser.err
		}
		return 0, newSyntaxError(t, text)
	}
	timeOfDay, isTimeValid := parser.getTimeOfDay()
	date, isDateValid := parser.getDate()
	if !isTimeValid || (parser.has(dateFields) && !isDateValid) {
		return 0, sqlerror.New(sqlerror.DatetimeFieldOverflow, `date/time field value out of range: "%s"`, text)
	}
	switch t.Kind {
	case KindTime:
		return timeOfDay, nil
	case KindDate:
		return CheckDate(date)
	case KindTimestamp:
		return MakeTimestamp(date, timeOfDay)
	}
	if parser.has(zoneField) {
		zone = parser.zone
	}
	local, err := MakeTimestamp(date, timeOfDay-parser.offset*MicrosecondsPerSecond)
	if err != nil {
		return 0, err
	}
	return CheckTimestamp(FromLocal(local, zone))
}

func parseSpecialTimestamp(text string) (int64, bool) {
	switch {
	case text == "" || isDigit(text[0]):
	case strings.EqualFold(text, "infinity"):
		return TimestampInfinity, true
	case strings.EqualFold(text, "-infinity"):
		return TimestampNegativeInfinity, true
	case strings.EqualFold(text, "epoch"):
		return -UnixEpochOffset * MicrosecondsPerSecond, true
	}
	return 0, false
}

func (p *dateTimeParser) has(fields fieldSet) bool { return p.seen&fields == fields }

// claim returns false if one of fields has occurred before.
func (p *dateTimeParser) claim(fields fieldSet) bool {
	isFirst := p.seen&fields == 0
	p.seen |= fields
	return isFirst
}

func (p *dateTimeParser) isComplete() bool {
	return p.has(dateFields) && !p.isTimeOnly || p.isTimeOnly && p.has(timeField)
}

func (p *dateTimeParser) parseTokens(text string) (ok bool) {
	for isFirst := true; ; isFirst = false {
		kind, token, rest := cutToken(text)
		switch kind {
		case tokenEnd:
			return true
		case tokenNumber:
			// In a time, PostgreSQL takes 2024.123 before a zone name for a day of the year.
			nextKind, next, _ := cutToken(rest)
			precedesTime := strings.Contains(rest, ":") || nextKind == tokenNumber || strings.EqualFold(next, "t")
			if p.isTimeOnly && isFirst && precedesTime && isDayOfYear(token) && getLastTokenKind(rest) == tokenCompound {
				ok = true
			} else {
				ok = p.parseNumber(token) && (!p.isTimeOnly || !isFirst || nextKind != tokenCompound || !strings.Contains(token, "."))
			}
		case tokenClock:
			ok = p.parseClock(token)
		case tokenSigned:
			ok = p.parseOffset(token)
		case tokenCompound:
			isDate := !p.has(monthField | dayField)
			if p.isTimeOnly {
				nextKind, _, _ := cutToken(rest)
				isDate = isFirst && (nextKind == tokenClock || getLastTokenKind(rest) == tokenCompound)
			}
			ok = isDate && p.parseCompoundDate(token) || !isDate && p.parseCompoundZone(token)
		case tokenWord:
			if token == "T" || token == "t" {
				nextKind, next, _ := cutToken(rest)
				ok = (p.isTimeOnly || p.has(dateFields)) && (nextKind == tokenClock || nextKind != tokenEnd && isDigit(next[0]) && !p.has(timeField))
			} else {
				ok = p.parseWord(token)
			}
		default:
			ok = false
		}
		if text = rest; !ok {
			return false
		}
	}
}

// isDayOfYear reports whether token is a date such as 2024.366.
func isDayOfYear(token string) bool {
	year, day, _ := strings.Cut(token, ".")
	return len(year) > 2 && len(year) <= maxFieldDigits && parseDigits(year) > 0 && len(day) == len("366") && "001" <= day && day <= "366"
}

// parseNumber reads one field of a date, a date such as 20240229, or a time such as 0304.
func (p *dateTimeParser) parseNumber(token string) bool {
	switch digits, fraction := cutDigits(token); {
	case p.isTimeOnly || p.has(dateFields):
		return p.parsePackedTime(token)
	case fraction != "" || len(digits) > maxFieldDigits:
		return false
	case len(digits) >= len("YYMMDD") && (p.seen&dateFields == 0 || !p.has(timeField)):
		yearDigits, monthAndDay := digits[:len(digits)-4], parseDigits(digits[len(digits)-4:])
		p.year, p.month, p.day, p.isShortYear = parseDigits(yearDigits), monthAndDay/100, monthAndDay%100, len(yearDigits) == 2
		return p.claim(dateFields)
	default:
		return p.addDateField(digits, p.hasMonthName)
	}
}

func (p *dateTimeParser) parsePackedTime(token string) bool {
	digits, rest := cutDigits(token)
	if len(digits) != len("HHMM") && len(digits) != len("HHMMSS") {
		return false
	}
	p.hour, p.minute, p.second = parseDigits(digits[:2]), parseDigits(digits[2:4]), parseDigits(digits[4:])
	p.microsecond, rest = cutFraction(rest)
	return rest == "" && p.claim(timeField)
}

// addDateField assigns digits to the year, month or day, by its length, the date order and the fields before it.
func (p *dateTimeParser) addDateField(digits string, hasMonthName bool) bool {
	value, isLong := parseDigits(digits), len(digits) > 2
	switch seen := p.seen & dateFields; {
	case seen == dateFields || seen == yearField|dayField:
		return false
	case seen == yearField && len(digits) == len("366") && value >= 1 && value <= 366:
		p.dayOfYear = value
		return p.claim(monthField | dayField)
	case seen == monthField|dayField, (seen == 0 || seen == monthField && hasMonthName) && (isLong || p.order == YearFirst):
		p.year, p.isShortYear = value, !isLong
		return p.claim(yearField)
	case seen == yearField|monthField && hasMonthName && isLong && p.isShortYear:
		// What seemed to be the year is the day.
		p.year, p.day, p.isShortYear = value, p.year, false
		return p.claim(dayField)
	case seen&monthField != 0 || seen == 0 && p.order == DayFirst:
		p.day = value
		return p.claim(dayField)
	default:
		p.month = value
		return p.claim(monthField)
	}
}

// parseCompoundDate reads the fields of a date from a token such as 29-Feb-2024.
func (p *dateTimeParser) parseCompoundDate(token string) bool {
	var numbers [3]string
	numberCount, hasMonthName := 0, false
	for rest := token; ; rest = rest[1:] {
		var part string
		if part, rest = cutDigits(rest); part != "" && len(part) <= maxFieldDigits && numberCount < len(numbers) {
			numbers[numberCount] = part
			numberCount++
		} else if part != "" {
			return false
		} else {
			part, rest = cutLetters(rest)
			if p.month, hasMonthName = int64(findMonth(part)), true; p.month == 0 || !p.claim(monthField) {
				return false
			}
		}
		// PostgreSQL takes any character after a field for a separator, which is harmless only for these two.
		if rest == "" || strings.EqualFold(rest, "z") {
			break
		} else if isDigit(rest[0]) && rest[0] != '0' || isLetter(rest[0]) {
			return false
		}
	}
	p.hasMonthName = p.hasMonthName || hasMonthName
	for _, digits := range numbers[:numberCount] {
		if !p.addDateField(digits, hasMonthName) {
			return false
		}
	}
	return !p.isTimeOnly || p.has(dateFields)
}

// parseCompoundZone reads a zone such as Europe/Paris, or a time with an offset such as 030405-08.
func (p *dateTimeParser) parseCompoundZone(token string) bool {
	if word, offset := cutLetters(token); word != "" {
		if p.allowsZonePrefix(strings.ToLower(word)) {
			token = "UTC" + offset
		}
		return p.parseZoneName(token)
	}
	index := strings.IndexByte(token, '-')
	return index >= 0 && (p.isTimeOnly || p.has(dateFields)) && p.parsePackedTime(token[:index]) && p.parseOffset(token[index:])
}

// allowsZonePrefix reports whether word may start a POSIX zone. PostgreSQL reads "pm-05" as such
// a zone, which loses the meridiem and inverts the offset, so only a type without them accepts it.
func (p *dateTimeParser) allowsZonePrefix(word string) bool {
	switch word {
	case "am", "ad", "at", "on":
		return p.kind != KindTimestampTZ
	case "pm":
		return p.kind == KindDate
	case "bc":
		return p.kind == KindTime
	default:
		return word == "z"
	}
}

// cutColonFields consumes up to three numbers that are separated by colons.
func cutColonFields(text string) (fields [3]int64, count int, rest string) {
	for ; ; text = rest[1:] {
		var digits string
		if digits, rest = cutDigits(text); digits == "" || len(digits) > MaxFixedScale {
			return fields, 0, rest
		}
		fields[count] = parseDigits(digits)
		if count++; count == len(fields) || !strings.HasPrefix(rest, ":") {
			return fields, count, rest
		}
	}
}

// cutFraction consumes an optional fraction of a second and rounds it to microseconds.
func cutFraction(text string) (microseconds int64, rest string) {
	if !strings.HasPrefix(text, ".") {
		return 0, text
	}
	digits, rest := cutDigits(text[1:])
	if len(digits) <= maxFractionalDigits {
		return parseDigits(digits) * powersOfTen[maxFractionalDigits-len(digits)], rest
	}
	fraction, _ := strconv.ParseFloat(text[:1+len(digits)], 64)
	return int64(math.RoundToEven(fraction * MicrosecondsPerSecond)), rest
}

// cutClock consumes h:m, h:m:s[.fraction] or m:s.fraction.
func cutClock(text string) (fields [3]int64, microseconds int64, rest string, ok bool) {
	fields, count, rest := cutColonFields(text)
	if count == 2 && strings.HasPrefix(rest, ".") {
		fields = [3]int64{0, fields[0], fields[1]}
	}
	microseconds, rest = cutFraction(rest)
	return fields, microseconds, rest, count >= 2
}

func (p *dateTimeParser) parseClock(token string) bool {
	fields, microseconds, rest, ok := cutClock(token)
	p.hour, p.minute, p.second, p.microsecond = fields[0], fields[1], fields[2], microseconds
	return ok && rest == "" && p.claim(timeField)
}

func (p *dateTimeParser) parseOffset(token string) bool {
	const maxOffsetHours = 15
	unsigned, isNegative := cutSign(token)
	unsigned = trimSpace(unsigned)
	fields, count, rest := cutColonFields(unsigned)
	if count == 0 || rest != "" {
		return false
	}
	if count == 1 && len(unsigned) > 2 {
		fields = [3]int64{fields[0] / 100, fields[0] % 100}
	}
	if fields[0] > maxOffsetHours || fields[1] >= 60 || fields[2] >= 60 {
		p.err = sqlerror.New(sqlerror.InvalidTimeZoneDisplacementValue, `time zone displacement out of range: "%s"`, token)
		return false
	}
	if p.offset = fields[0]*3600 + fields[1]*60 + fields[2]; isNegative {
		p.offset = -p.offset
	}
	return p.claim(zoneField)
}

func (p *dateTimeParser) parseWord(word string) bool {
	if word == "Z" {
		p.zone = time.UTC
		return p.claim(zoneField)
	}
	if month := findMonth(word); month != 0 {
		field := monthField
		if p.has(monthField) && !p.hasMonthName && !p.has(dayField) && p.month <= 31 {
			// What seemed to be the month is the day.
			p.day, field = p.month, dayField
		}
		p.month, p.hasMonthName = int64(month), true
		return p.claim(field)
	}
	if isWeekday(word) {
		return p.claim(weekdayField)
	}
	switch word = strings.ToLower(word); word {
	case "am", "pm":
		p.meridiem = word
		return p.claim(meridiemField)
	case "ad", "bc":
		p.isBC = word == "bc"
		return p.claim(eraField)
	case "at", "on":
		return true
	default:
		return p.parseZoneName(word)
	}
}

func (p *dateTimeParser) parseZoneName(name string) bool {
	zone, err := ResolveTimeZone(name)
	if err != nil {
		if strings.Contains(name, "/") {
			p.err = err
		}
		return false
	}
	p.zone = zone
	return p.claim(zoneField)
}

func (p *dateTimeParser) getTimeOfDay() (microseconds int64, ok bool) {
	hour := p.hour
	if hour > 24 || p.minute > 59 || p.second > 60 || (p.meridiem != "" && hour > 12) {
		return 0, false
	}
	switch p.meridiem {
	case "am":
		hour %= 12
	case "pm":
		hour = hour%12 + 12
	}
	microseconds = (hour*3600+p.minute*60+p.second)*MicrosecondsPerSecond + p.microsecond
	return microseconds, microseconds <= MicrosecondsPerDay
}

func (p *dateTimeParser) getDate() (date int64, ok bool) {
	year, month, day := int(p.year), time.Month(p.month), int(p.day)
	if p.isShortYear && !p.isBC {
		// Two-digit years are 1970 to 2069.
		year = 1970 + (year+30)%100
	}
	if year == 0 {
		return 0, false
	}
	if p.isBC {
		year = 1 - year
	}
	if p.dayOfYear != 0 {
		return MakeDate(year, time.January, 1) + p.dayOfYear - 1, true
	}
	return MakeDate(year, month, day), IsValidDay(year, month, day)
}
