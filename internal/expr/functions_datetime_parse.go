package expr

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

const (
	digitCharacters = "0123456789"
	spaceCharacters = " \t\n\v\f\r"
	// separatorCharacters holds white space and the ASCII punctuation.
	separatorCharacters = spaceCharacters + "!\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~"
)

// templateParser reads the input of to_date and to_timestamp.
type templateParser struct {
	input, rest string
	// isFixed is set after FX, which stops the skipping of spaces and separators.
	isFixed bool
	// surplus counts the characters that were skipped since the last field, less the separators of the template.
	surplus int
	templateFields
}

// numericKeyword describes a field of decimal digits.
type numericKeyword struct {
	field templateField
	// width is the number of digits if another number directly follows.
	width int
}

var numericKeywords = map[string]numericKeyword{
	"YYYY": {fieldYear, 4}, "YY": {fieldYear, 2}, "MM": {fieldMonth, 2}, "DDD": {fieldDayOfYear, 3}, "DD": {fieldDay, 2},
	"HH24": {fieldHour, 2}, "HH12": {fieldHour, 2}, "HH": {fieldHour, 2}, "MI": {fieldMinute, 2}, "SS": {fieldSecond, 2},
	"MS": {fieldMillisecond, 3}, "US": {fieldMicrosecond, 6}, "FF3": {fieldMicrosecond, 3}, "FF6": {fieldMicrosecond, 6},
	"TZH": {fieldZoneHour, 2}, "TZM": {fieldZoneMinute, 2},
}

// wordKeywords lists the keywords whose input does not start with a digit.
var wordKeywords = strings.Fields("MONTH MON DAY DY AM PM A.M. P.M. AD BC A.D. B.C. RM TZ TZH OF FX")

func (p *templateParser) skipSpaces() {
	if !p.isFixed {
		trimmed := strings.TrimLeft(p.rest, spaceCharacters)
		p.surplus, p.rest = p.surplus+len(p.rest)-len(trimmed), trimmed
	}
}

// skipLiteral skips the input for a literal of the template, which it need not equal.
func (p *templateParser) skipLiteral(token templateToken) {
	switch isSeparator := !token.isQuoted && startsWithAny(token.text, separatorCharacters); {
	case p.isFixed:
	case isSeparator && !startsWithAny(p.rest, separatorCharacters), !isSeparator && p.surplus > 0:
		p.surplus--
		return
	}
	p.rest = skipCharacter(p.rest)
}

func newFieldError(token templateToken, text string) error {
	return sqlerror.New(sqlerror.InvalidDatetimeFormat, "invalid value %q for %q", text, token.text)
}

// readName consumes the longest of the names first to last, and stores its number in field.
func (p *templateParser) readName(token templateToken, field templateField, first, last int, getName func(int) string) error {
	value, length := 0, 0
	for number := first; number <= last; number++ {
		if name := getName(number); len(name) > length && hasPrefixInAnyCase(p.rest, name) {
			value, length = number, len(name)
		}
	}
	if length == 0 {
		return newFieldError(token, p.rest)
	}
	p.rest = p.rest[length:]
	return p.set(token, field, value)
}

// readInteger consumes a signed integer, which has exactly width characters unless width is 0.
func (p *templateParser) readInteger(token templateToken, width int) (int, error) {
	p.rest = strings.TrimLeft(p.rest, spaceCharacters)
	text := p.rest
	if width > 0 {
		text = text[:min(width, len(text))]
	}
	signLength := int(toInt(startsWithAny(text, "+-")))
	length := len(text) - len(strings.TrimLeft(text[signLength:], digitCharacters))
	if length == signLength || length < width {
		return 0, newFieldError(token, text)
	}
	value, err := strconv.ParseInt(text[:length], 10, 32)
	if err != nil {
		return 0, sqlerror.New(sqlerror.DatetimeFieldOverflow, "value %s for %q is out of range", text[:length], token.text)
	}
	p.rest = p.rest[length:]
	return int(value), nil
}

func (p *templateParser) readZoneSign() {
	isNegative := p.surplus > 0 && strings.HasSuffix(p.input[:len(p.input)-len(p.rest)], "-")
	if startsWithAny(p.rest, "+- ") {
		isNegative, p.rest = p.rest[0] == '-', p.rest[1:]
	}
	p.zoneSign = 1 - 2*int(toInt(isNegative))
}

// completeYear returns the year nearest to 2020 that ends with the given digits.
func completeYear(year int) int {
	switch {
	case year >= 70 && year < 100:
		return year + 1900
	case year < 520:
		return year + 2000
	case year < 1000:
		return year + 1000
	}
	return year
}

// readNumber consumes a numeric field. next is the following token, if any.
func (p *templateParser) readNumber(token, next templateToken) error {
	number, isOrdinal := numericKeywords[token.keyword], strings.EqualFold(token.suffix, "TH")
	width := 0
	precedesDigit := (next.keyword != "" && !slices.Contains(wordKeywords, next.keyword)) || startsWithAny(next.text, digitCharacters)
	if precedesDigit && token.prefix != "FM" && !isOrdinal {
		width = number.width
	}
	if token.keyword == "TZH" {
		p.readZoneSign()
	}
	length := len(p.rest)
	value, err := p.readInteger(token, width)
	if err == nil {
		err = p.set(token, number.field, value)
	}
	length -= len(p.rest)
	switch stored := &p.values[number.field]; number.field {
	case fieldYear:
		if number.width < 4 && length < 4 {
			*stored = completeYear(*stored)
		}
	case fieldMillisecond:
		*stored *= int(types.PowerOfTen(max(3-length, 0)))
	case fieldMicrosecond:
		*stored *= int(types.PowerOfTen(max(secondScale-length, 0)))
		if token.keyword != "US" {
			p.precision = number.width
		}
	case fieldHour:
		p.hasMeridiem = p.hasMeridiem || token.keyword != "HH24"
	case fieldZoneHour, fieldZoneMinute:
		p.zoneSign, isOrdinal = cmp.Or(p.zoneSign, 1), false
	}
	if isOrdinal {
		p.rest = skipCharacter(skipCharacter(p.rest))
	}
	return err
}

func (p *templateParser) readField(token, next templateToken) error {
	switch token.keyword {
	case "FX":
		p.isFixed = true
		return nil
	case "MONTH":
		return p.readName(token, fieldMonth, 1, 12, func(month int) string { return time.Month(month).String() })
	case "MON":
		return p.readName(token, fieldMonth, 1, 12, func(month int) string { return time.Month(month).String()[:3] })
	case "DAY", "DY":
		err := p.readName(token, fieldWeekday, 0, 6, func(day int) string {
			if token.keyword == "DY" {
				return time.Weekday(day).String()[:3]
			}
			return time.Weekday(day).String()
		})
		p.values[fieldWeekday]++
		return err
	case "AM", "PM", "A.M.", "P.M.":
		p.hasMeridiem = true
		return p.readName(token, fieldIsAfternoon, 0, 1, func(index int) string { return selectIndicator(token.keyword, "AM", "PM", index == 1) })
	}
	if numericKeywords[token.keyword].width == 0 {
		return sqlerror.Unsupported("the pattern %s in to_date or to_timestamp", token.keyword)
	}
	return p.readNumber(token, next)
}

func (p *templateParser) read(tokens []templateToken) error {
	for i := 0; i < len(tokens) && p.rest != ""; i++ {
		token := tokens[i]
		if token.keyword != "FX" && (token.keyword != "" || i == 0) {
			p.skipSpaces()
		}
		if token.keyword == "" {
			p.skipLiteral(token)
			continue
		}
		var next templateToken
		if i+1 < len(tokens) {
			next = tokens[i+1]
		}
		if err := p.readField(token, next); err != nil {
			return err
		}
		if !p.isFixed {
			p.surplus = 0
			p.skipSpaces()
		}
	}
	return nil
}

func parseWithTemplate(call *Call, arguments []datum) (datum, error) {
	parser := templateParser{input: arguments[0].Text(), rest: arguments[0].Text()}
	if err := parser.read(getDateTimeTemplate(call, arguments[1].Text())); err != nil {
		return types.Null, err
	}
	date, timeOfDay, err := parser.combine(parser.input)
	if err != nil {
		return types.Null, err
	}
	if call.Expr.Type == types.Date {
		return wrapInt(types.CheckDate(date))
	}
	zone := call.Environment.getLocation()
	if parser.zoneSign != 0 {
		zone = time.UTC
		timeOfDay -= int64(parser.zoneSign*(parser.values[fieldZoneHour]*60+parser.values[fieldZoneMinute])) * types.MicrosecondsPerMinute
	}
	local, err := types.MakeTimestamp(date, timeOfDay)
	if err != nil {
		return types.Null, err
	}
	timestamp, err := checkTimestamp(types.FromLocal(local, zone))
	if err != nil || parser.precision == 0 {
		return timestamp, err
	}
	rounded, _ := types.TimestampTZ.WithModifiers(int32(parser.precision))
	return types.ApplyModifier(rounded, timestamp, false)
}
