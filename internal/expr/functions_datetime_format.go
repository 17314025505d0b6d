package expr

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// dateTimeKeywords lists each keyword before those that are its prefixes.
var dateTimeKeywords = strings.Fields(`FM FX TM TH HH24 HH12 HH MI SSSSS SSSS SS MS US FF1 FF2 FF3 FF4 FF5 FF6 A.M. P.M. AM PM
	Y,YYY YYYY YYY YY Y IYYY IYY IY IDDD ID IW I B.C. A.D. BC AD MONTH MON MM DAY DY DDD DD D WW W CC J Q RM TZH TZM TZ OF`)

func getDateTimeTemplate(call *Call, template string) []templateToken {
	tokens, _ := getCached(call, template, func(string) ([]templateToken, error) { return tokenizeTemplate(template, dateTimeKeywords), nil })
	return tokens
}

func (r *registry) defineDateTimeFormatting() {
	r.define(forTypes("to_char($, text) text", "interval "+timestampTypes), formatDateTime)
	r.define("to_date(text, text) date; to_timestamp(text, text) timestamptz", parseWithTemplate)
}

// calendarFields is a timestamp or an interval, split for formatting.
type calendarFields struct {
	// local is the zero time for an interval.
	local            time.Time
	isInterval       bool
	hasZone          bool
	year, month, day int
	microseconds     int64
}

func splitForFormatting(call *Call, value datum) calendarFields {
	source := call.Expr.Function.Arguments[0]
	if source == types.IntervalType {
		interval := value.Interval()
		months := int(interval.Months)
		return calendarFields{
			isInterval: true, year: months / types.MonthsPerYear, month: months % types.MonthsPerYear,
			day: int(interval.Days), microseconds: interval.Microseconds,
		}
	}
	zone := call.Environment.GetZone(source)
	local := types.TimestampToTime(value.Int()).In(zone)
	_, microseconds := types.FloorDivide(types.ToLocal(value.Int(), zone), types.MicrosecondsPerDay)
	year := countPeriods(local.Year(), 1)
	return calendarFields{
		local: local, hasZone: source == types.TimestampTZ,
		year: max(year, -year), month: int(local.Month()), day: local.Day(), microseconds: microseconds,
	}
}

// getNumber returns the value of a keyword that applies to timestamps and
// intervals, and its width. The width is 0 for other keywords.
func (f *calendarFields) getNumber(keyword string) (value, width int) {
	seconds, fraction := int(f.microseconds/types.MicrosecondsPerSecond), int(f.microseconds%types.MicrosecondsPerSecond)
	switch keyword {
	case "HH24":
		return seconds / 3600, 2
	case "HH12", "HH":
		if hour := seconds / 3600 % 12; hour != 0 {
			return hour, 2
		}
		return 12, 2
	case "MI":
		return seconds / 60 % 60, 2
	case "SS":
		return seconds % 60, 2
	case "SSSS", "SSSSS":
		return seconds, 1
	case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6":
		digits := countFractionDigits(keyword)
		return fraction / int(types.PowerOfTen(secondScale-digits)), digits
	case "YYYY":
		return f.year, 4
	case "YYY", "YY", "Y":
		return f.year % int(types.PowerOfTen(len(keyword))), len(keyword)
	case "MM":
		return f.month, 2
	case "DD":
		// The sign of a negative interval counts toward the width of this field only.
		return f.day, 2 - int(toInt(f.day < 0))
	}
	return 0, 0
}

// countFractionDigits returns the digits of a keyword for fractional seconds, and 0 for others.
func countFractionDigits(keyword string) int {
	switch {
	case keyword == "MS":
		return 3
	case keyword == "US":
		return secondScale
	case strings.HasPrefix(keyword, "FF"):
		return int(keyword[2] - '0')
	}
	return 0
}

// getCalendarNumber is like getNumber for the keywords that need a date.
func (f *calendarFields) getCalendarNumber(keyword string) (value, width int) {
	isoYear := getISOYear(f.local)
	switch isoYear = max(isoYear, -isoYear); keyword {
	case "IYYY":
		return isoYear, 4
	case "IYY", "IY", "I":
		return isoYear % int(types.PowerOfTen(len(keyword))), len(keyword)
	case "IW":
		return getISOWeek(f.local), 2
	case "ID":
		return getISOWeekday(f.local), 1
	case "IDDD":
		return (getISOWeek(f.local)-1)*7 + getISOWeekday(f.local), 3
	case "DDD":
		return f.local.YearDay(), 3
	case "D":
		return int(f.local.Weekday()) + 1, 1
	case "WW":
		return (f.local.YearDay()-1)/7 + 1, 2
	case "W":
		return (f.day-1)/7 + 1, 1
	case "CC":
		return countPeriods(f.local.Year(), 100), 2
	case "J":
		return int(types.MakeDate(f.local.Date())) + julianEpoch, 1
	case "Q":
		return getQuarter(f.local), 1
	}
	return 0, 0
}

var romanMonths = strings.Fields("I II III IV V VI VII VIII IX X XI XII")

// getWord returns the text of any other keyword, and the width to which it is padded.
func (f *calendarFields) getWord(keyword string) (word string, width int) {
	const longestName = len("September")
	switch keyword {
	case "MONTH":
		return f.local.Month().String(), longestName
	case "MON":
		return f.local.Format("Jan"), 0
	case "DAY":
		return f.local.Weekday().String(), longestName
	case "DY":
		return f.local.Format("Mon"), 0
	case "RM":
		return romanMonths[f.month-1], len("VIII")
	case "Y,YYY":
		return fmt.Sprintf("%d,%03d", f.year/1000, f.year%1000), 0
	case "BC", "AD", "B.C.", "A.D.":
		return selectIndicator(keyword, "AD", "BC", f.local.Year() <= 0), 0
	case "TZH":
		return f.local.Format("-07"), 0
	case "TZM":
		return f.local.Format("-0700")[3:], 0
	case "OF":
		return strings.TrimSuffix(f.local.Format("-07:00"), ":00"), 0
	}
	if !f.hasZone {
		return "", 0
	}
	word, _ = f.local.Zone()
	return types.GetZoneAbbreviation(word), 0
}

// selectIndicator returns one of two pairs of letters, with periods if keyword has them.
func selectIndicator(keyword, first, second string, isSecond bool) string {
	letters := first
	if isSecond {
		letters = second
	}
	if strings.Contains(keyword, ".") {
		return letters[:1] + "." + letters[1:] + "."
	}
	return letters
}

// matchCase gives word the letter case in which its keyword was written.
func matchCase(word string, token templateToken) string {
	switch token.text {
	case token.keyword:
		return strings.ToUpper(word)
	case strings.ToLower(token.keyword):
		return strings.ToLower(word)
	}
	return word
}

func getOrdinalSuffix(value int) string {
	if value = max(value, -value); value%100/10 != 1 && value%10 >= 1 && value%10 <= 3 {
		return [...]string{"st", "nd", "rd"}[value%10-1]
	}
	return "th"
}

func formatDateTime(call *Call, arguments []datum) (datum, error) {
	if getInfinitySign(call.Expr.Arguments[0].Type, arguments[0]) != 0 || arguments[1].Text() == "" {
		return types.Null, nil
	}
	fields := splitForFormatting(call, arguments[0])
	var result []byte
	var previous templateToken
	var number, width int
	for _, token := range getDateTimeTemplate(call, arguments[1].Text()) {
		isPadded, followsNumber := previous.keyword != "FM" && previous.keyword != "TM", width > 0
		previous, width = token, 0
		switch token.keyword {
		case "FM", "FX", "TM":
			continue
		case "", "TH":
			if token.keyword == "TH" && followsNumber {
				token.text = matchCase(getOrdinalSuffix(number), token)
			}
			result = append(result, token.text...)
			continue
		case "AM", "PM", "A.M.", "P.M.":
			isAfternoon := fields.microseconds%types.MicrosecondsPerDay >= 12*types.MicrosecondsPerHour
			result = append(result, matchCase(selectIndicator(token.keyword, "AM", "PM", isAfternoon), token)...)
			continue
		}
		if number, width = fields.getNumber(token.keyword); width == 0 {
			if fields.isInterval {
				return types.Null, sqlerror.New(sqlerror.InvalidDatetimeFormat, "invalid format specification %q for an interval value", token.text)
			}
			number, width = fields.getCalendarNumber(token.keyword)
		}
		if width == 0 {
			word, wordWidth := fields.getWord(token.keyword)
			result = fmt.Appendf(result, "%-*s", wordWidth*int(toInt(isPadded)), matchCase(word, token))
		} else if isPadded || countFractionDigits(token.keyword) > 0 {
			result = fmt.Appendf(result, "%.*d", width, number)
		} else {
			result = strconv.AppendInt(result, int64(number), 10)
		}
	}
	return types.NewString(string(result)), nil
}
