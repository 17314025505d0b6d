package expr

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// templateParser reads the input of to_date and to_timestamp.
type templateParser struct {
	rest string
	// values holds the fields read so far, by their canonical keyword.
	values map[string]int
}

// numericKeywordWidths holds the digits of a field that another number directly follows.
var numericKeywordWidths = map[string]int{
	"YYYY": 4, "YY": 2, "MM": 2, "DD": 2, "DDD": 3, "HH24": 2, "HH12": 2, "HH": 2, "MI": 2, "SS": 2,
	"MS": 3, "US": 6, "FF3": 3, "FF6": 6, "TZH": 2, "TZM": 2,
}

const digitCharacters = "0123456789"

func isSeparator(character rune) bool {
	return character < 0x80 && lowerCharacter(character) == upperCharacter(character) && !strings.ContainsRune(digitCharacters, character)
}

// readName consumes one of count names and returns its index.
func (p *templateParser) readName(count int, getName func(index int) string) (int, bool) {
	for index := range count {
		if name := getName(index); hasPrefixInAnyCase(p.rest, name) {
			p.rest = p.rest[len(name):]
			return index, true
		}
	}
	return 0, false
}

func (p *templateParser) readNumber(keyword string, isFixedWidth bool) bool {
	if keyword == "TZH" {
		p.values["TZ"] = 1 - 2*int(toInt(strings.HasPrefix(p.rest, "-")))
		p.rest = strings.TrimLeft(p.rest, "+-")
	}
	length := len(p.rest) - len(strings.TrimLeft(p.rest, digitCharacters))
	if isFixedWidth {
		length = min(length, numericKeywordWidths[keyword])
	}
	digits := p.rest[:length]
	if p.rest = p.rest[length:]; countFractionDigits(keyword) > 0 && digits != "" {
		keyword, digits = "US", (digits + "00000")[:secondScale]
	}
	value, err := strconv.ParseInt(digits, 10, 32)
	if keyword == "YY" {
		if keyword = "YYYY"; length <= 2 {
			value = 1970 + (value+30)%100
		}
	}
	p.values[keyword] = int(value)
	return err == nil
}

func (p *templateParser) readToken(token, next templateToken) error {
	abbreviate := func(name string) string {
		if len(token.keyword) <= 3 && token.keyword != "DAY" {
			return name[:3]
		}
		return name
	}
	ok := true
	switch p.rest = strings.TrimLeft(p.rest, " "); token.keyword {
	case "FM", "FX":
	case "":
		// A separator of the template skips any one separator, and other text any characters.
		if isOffsetSign := next.keyword == "TZH"; strings.TrimFunc(token.text, isSeparator) != "" {
			_, p.rest = types.SplitAtCharacter(p.rest, len([]rune(token.text)))
		} else if p.rest != "" && isSeparator(rune(p.rest[0])) && !isOffsetSign {
			p.rest = p.rest[1:]
		}
	case "MONTH", "MON":
		p.values["MM"], ok = p.readName(types.MonthsPerYear, func(index int) string { return abbreviate(time.Month(index + 1).String()) })
		p.values["MM"]++
	case "DAY", "DY":
		_, ok = p.readName(7, func(index int) string { return abbreviate(time.Weekday(index).String()) })
	case "AM", "PM", "A.M.", "P.M.":
		p.values["PM"], ok = p.readName(2, func(index int) string { return selectIndicator(token.keyword, "AM", "PM", index == 1) })
	default:
		if numericKeywordWidths[token.keyword] == 0 {
			return sqlerror.Unsupported("the pattern %s in to_date or to_timestamp", token.keyword)
		}
		ok = p.readNumber(token.keyword, numericKeywordWidths[next.keyword] > 0)
	}
	if !ok {
		return sqlerror.New(sqlerror.InvalidDatetimeFormat, "invalid value for %q", token.text)
	}
	return nil
}

// getLocalTimestamp combines the fields. ok is false if one is out of range.
func (p *templateParser) getLocalTimestamp() (date, timeOfDay int64, ok bool) {
	year, month, day := p.values["YYYY"], time.Month(max(p.values["MM"], 1)), max(p.values["DD"], 1)
	date, ok = types.MakeDate(year, month, day), types.IsValidDay(year, month, day)
	if dayOfYear := p.values["DDD"]; dayOfYear > 0 {
		date = types.MakeDate(year, time.January, dayOfYear)
		ok = date < types.MakeDate(year+1, time.January, 1)
	}
	clockHour := cmp.Or(p.values["HH12"], p.values["HH"])
	hour, minute, second := cmp.Or(p.values["HH24"], clockHour%12+12*p.values["PM"]), p.values["MI"], p.values["SS"]
	timeOfDay = int64((hour*60+minute)*60+second)*types.MicrosecondsPerSecond + int64(p.values["US"])
	return date, timeOfDay, ok && clockHour <= 12 && hour < 24 && minute < 60 && second < 60 && p.values["TZH"] < 16 && p.values["TZM"] < 60
}

func parseWithTemplate(call *Call, arguments []datum) (datum, error) {
	parser := templateParser{rest: arguments[0].Text(), values: map[string]int{}}
	tokens := getDateTimeTemplate(call, arguments[1].Text())
	for i := 0; i < len(tokens) && parser.rest != ""; i++ {
		var next templateToken
		if i+1 < len(tokens) {
			next = tokens[i+1]
		}
		if err := parser.readToken(tokens[i], next); err != nil {
			return types.Null, err
		}
	}
	date, timeOfDay, ok := parser.getLocalTimestamp()
	if !ok {
		return types.Null, sqlerror.New(sqlerror.DatetimeFieldOverflow, "date/time field value out of range: %q", arguments[0].Text())
	}
	if call.Expr.Type == types.Date {
		return wrapInt(types.CheckDate(date))
	}
	zone := call.Environment.getLocation()
	if sign := parser.values["TZ"]; sign != 0 {
		zone = time.FixedZone("", sign*(parser.values["TZH"]*3600+parser.values["TZM"]*60))
	}
	local, err := types.MakeTimestamp(date, timeOfDay)
	return types.NewInt(types.FromLocal(local, zone)), err
}
