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

// dateTimeParser collects the fields of a date, time or timestamp in any order.
// Ambiguous numeric dates are month, day, year. ISO input does not allocate.
type dateTimeParser struct {
	rest string
	// isTimeOnly makes a lone number HHMMSS instead of YYMMDD.
	isTimeOnly bool
	// numbers[:numberCount] are the numeric date fields in input order.
	numbers     [3]string
	numberCount int
	// month is nonzero if the input names the month.
	month time.Month

	hasTime                           bool
	hour, minute, second, microsecond int64
	// meridiem is "am", "pm" or empty.
	meridiem string
	isBC     bool

	hasZone bool
	// zone is nil if the input has a numeric offset, in seconds east of UTC.
	zone   *time.Location
	offset int64
	// err is a more specific error than invalid syntax.
	err error
}

// parseDateTime parses a value of type date, time, timestamp or timestamptz.
func parseDateTime(t Type, text string, zone *time.Location) (int64, error) {
	parser := dateTimeParser{rest: trimSpace(text), isTimeOnly: t.Kind == KindTime}
	if special, ok := parseSpecialTimestamp(parser.rest); ok && t.Kind != KindTime {
		if t.Kind == KindDate {
			return TimestampToDate(special), nil
		}
		return special, nil
	}
	for parser.rest != "" {
		if !parser.parseField() {
			if parser.err != nil {
				return 0, parser.err
			}
			return 0, newSyntaxError(t, text)
		}
	}
	if (t.Kind == KindTime && !parser.hasTime) || (t.Kind != KindTime && !parser.hasDate()) {
		return 0, newSyntaxError(t, text)
	}
	timeOfDay, isTimeValid := parser.getTimeOfDay()
	date, isDateValid := parser.getDate()
	if !isTimeValid || (parser.hasDate() && !isDateValid) {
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
	if parser.hasZone {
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

func (p *dateTimeParser) hasDate() bool {
	return p.numberCount == 3 && p.month == 0 || p.numberCount == 2 && p.month != 0
}

// skipAny consumes the next character if it is one of characters.
func (p *dateTimeParser) skipAny(characters string) bool {
	if p.rest == "" || strings.IndexByte(characters, p.rest[0]) < 0 {
		return false
	}
	p.rest = p.rest[1:]
	return true
}

// skipDateSeparator consumes the separator after a field of an incomplete date.
func (p *dateTimeParser) skipDateSeparator() bool {
	if !p.hasDate() {
		p.skipAny("-/.")
	}
	return true
}

func (p *dateTimeParser) parseField() bool {
	switch first := p.rest[0]; {
	case isDigit(first):
		return p.parseNumber()
	case isSpace(first) || first == ',':
		p.rest = p.rest[1:]
		return true
	case first == '+' || first == '-':
		return p.parseOffset()
	default:
		return p.parseWord()
	}
}

func (p *dateTimeParser) parseNumber() bool {
	digits, rest := cutDigits(p.rest)
	if strings.HasPrefix(rest, ":") {
		return p.parseTime()
	}
	p.rest = rest
	switch length := len(digits); {
	case (p.hasDate() || (p.isTimeOnly && rest == "")) && !p.hasTime && (length == 4 || length == 6):
		p.hasTime, p.hour, p.minute, p.second = true, parseDigits(digits[:2]), parseDigits(digits[2:4]), parseDigits(digits[4:])
		p.microsecond, p.rest = cutFraction(p.rest)
		return true
	case p.hasDate() || p.numberCount == len(p.numbers) || length > maxFieldDigits:
		return false
	case p.numberCount == 0 && p.month == 0 && (length == 6 || length == 8) && !strings.HasPrefix(rest, "-"):
		p.numbers, p.numberCount = [3]string{digits[:length-4], digits[length-4 : length-2], digits[length-2:]}, 3
		if length == 6 {
			p.numbers = [3]string{p.numbers[1], p.numbers[2], p.numbers[0]}
		}
		return true
	}
	p.numbers[p.numberCount] = digits
	p.numberCount++
	return p.skipDateSeparator()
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

func (p *dateTimeParser) parseTime() bool {
	fields, microseconds, rest, ok := cutClock(p.rest)
	ok = ok && !p.hasTime
	p.hasTime, p.hour, p.minute, p.second, p.microsecond, p.rest = true, fields[0], fields[1], fields[2], microseconds, rest
	return ok
}

func (p *dateTimeParser) parseOffset() bool {
	const maxOffsetHours = 15
	unsigned, isNegative := cutSign(p.rest)
	fields, count, rest := cutColonFields(unsigned)
	if count == 0 || p.hasZone {
		return false
	}
	if count == 1 && len(unsigned)-len(rest) > 2 {
		fields = [3]int64{fields[0] / 100, fields[0] % 100}
	}
	if fields[0] > maxOffsetHours || fields[1] >= 60 || fields[2] >= 60 {
		p.err = sqlerror.New(sqlerror.InvalidTimeZoneDisplacementValue, `time zone displacement out of range: "%s"`, p.rest)
		return false
	}
	p.hasZone, p.offset, p.rest = true, fields[0]*3600+fields[1]*60+fields[2], rest
	if isNegative {
		p.offset = -p.offset
	}
	return true
}

// isNameOrAbbreviation reports whether word is at least the first three letters of name.
func isNameOrAbbreviation(word, name string) bool {
	return len(word) >= 3 && len(word) <= len(name) && strings.EqualFold(word, name[:len(word)])
}

func (p *dateTimeParser) parseWord() bool {
	word, rest := cutLetters(p.rest)
	switch word {
	case "":
		return false
	case "T", "t":
		p.rest = rest
		return rest != "" && isDigit(rest[0])
	case "Z", "z":
		p.rest = rest
		return p.setZone(time.UTC)
	}
	for month := time.January; month <= time.December; month++ {
		if isNameOrAbbreviation(word, month.String()) && p.month == 0 {
			p.month, p.rest = month, rest
			return p.skipDateSeparator()
		}
	}
	for weekday := time.Sunday; weekday <= time.Saturday; weekday++ {
		if isNameOrAbbreviation(word, weekday.String()) {
			p.rest = rest
			return true
		}
	}
	switch word = strings.ToLower(word); word {
	case "am", "pm":
		p.meridiem = word
	case "bc":
		p.isBC = true
	case "ad", "at", "on":
	default:
		return p.parseZoneName()
	}
	p.rest = rest
	return true
}

func (p *dateTimeParser) parseZoneName() bool {
	var name string
	name, p.rest, _ = strings.Cut(p.rest, " ")
	zone, err := LoadTimeZone(name)
	if err != nil && strings.Contains(name, "/") {
		p.err = err
	}
	return err == nil && p.setZone(zone)
}

func (p *dateTimeParser) setZone(zone *time.Location) bool {
	isFirst := !p.hasZone
	p.hasZone, p.zone = true, zone
	return isFirst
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
	first, second, third := p.numbers[0], p.numbers[1], p.numbers[2]
	var yearDigits, dayDigits string
	month := p.month
	switch isYearFirst := len(first) > 2; {
	case month != 0 && isYearFirst:
		yearDigits, dayDigits = first, second
	case month != 0:
		dayDigits, yearDigits = first, second
	case isYearFirst:
		yearDigits, month, dayDigits = first, time.Month(parseDigits(second)), third
	default:
		month, dayDigits, yearDigits = time.Month(parseDigits(first)), second, third
	}
	year, day := int(parseDigits(yearDigits)), int(parseDigits(dayDigits))
	if len(yearDigits) <= 2 && !p.isBC {
		// Two-digit years are 1970 to 2069.
		year = 1970 + (year+30)%100
	}
	if year == 0 {
		return 0, false
	}
	if p.isBC {
		year = 1 - year
	}
	return MakeDate(year, month, day), IsValidDay(year, month, day)
}
