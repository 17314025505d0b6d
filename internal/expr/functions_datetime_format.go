package expr

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

var dateTimeSyntax = templateSyntax{
	prefixes: []string{"FM", "TM"},
	keywords: strings.Fields(`FX HH24 HH12 HH MI SSSSS SSSS SS MS US FF1 FF2 FF3 FF4 FF5 FF6 A.M. P.M. AM PM
		Y,YYY YYYY YYY YY Y IYYY IYY IY IDDD ID IW I B.C. A.D. BC AD MONTH MON MM DAY DY DDD DD D WW W CC J Q RM TZH TZM TZ OF`),
	suffixes: []string{"TH", "SP"},
}

func getDateTimeTemplate(call *Call, template string) []templateToken {
	tokens, _ := getCached(call, template, func(string) ([]templateToken, error) { return dateTimeSyntax.tokenize(template), nil })
	return tokens
}

func (r *registry) defineDateTimeFormatting() {
	r.define(forTypes("to_char($, text) text", "interval "+timestampTypes), formatDateTime, parsingTemplate)
	r.define("to_date(text, text) date; to_timestamp(text, text) timestamptz", parseWithTemplate, parsingTemplate)
}

// calendarFields is a timestamp or an interval, split for formatting.
type calendarFields struct {
	// local is the zero time for an interval.
	local            time.Time
	isInterval       bool
	year, month, day int
	microseconds     int64
	// abbreviation and offset, in seconds, are set for a timestamptz.
	abbreviation string
	offset       int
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
	abbreviation, offset := types.GetZoneState(value.Int(), zone)
	if source != types.TimestampTZ {
		abbreviation = ""
	}
	timestamp := types.ToLocal(value.Int(), zone)
	local := types.TimestampToTime(timestamp)
	_, microseconds := types.FloorDivide(timestamp, types.MicrosecondsPerDay)
	year := countPeriods(local.Year(), 1)
	return calendarFields{
		local: local, abbreviation: abbreviation, offset: offset,
		year: max(year, -year), month: int(local.Month()), day: local.Day(), microseconds: microseconds,
	}
}

// getWidth returns the characters of a field of digitCount digits, including the sign that the quantity has.
func getWidth(digitCount, quantity int) int { return digitCount + int(toInt(quantity < 0)) }

// getNumber returns the value of a keyword that applies to timestamps and
// intervals, and its width. The width is 0 for other keywords.
func (f *calendarFields) getNumber(keyword string) (value, width int) {
	seconds, fraction := int(f.microseconds/types.MicrosecondsPerSecond), int(f.microseconds%types.MicrosecondsPerSecond)
	switch keyword {
	case "HH24":
		return seconds / 3600, getWidth(2, seconds/3600)
	case "HH12", "HH":
		return cmp.Or(seconds/3600%12, 12), getWidth(2, seconds/3600)
	case "MI":
		return seconds / 60 % 60, getWidth(2, seconds/60%60)
	case "SS":
		return seconds % 60, getWidth(2, seconds%60)
	case "SSSS", "SSSSS":
		return seconds, 1
	case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6":
		digits := countFractionDigits(keyword)
		return fraction / int(types.PowerOfTen(secondScale-digits)), digits
	case "YYYY", "Y,YYY":
		return f.year, getWidth(4, f.year)
	case "YYY", "YY":
		return f.year % int(types.PowerOfTen(len(keyword))), getWidth(len(keyword), f.year)
	case "Y":
		return f.year % 10, 1
	case "MM":
		return f.month, getWidth(2, f.month)
	case "DD":
		return f.day, 2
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
		return countPeriods(f.local.Year(), 100), getWidth(2, f.local.Year()-1)
	case "J":
		return int(types.MakeDate(f.local.Date())) + julianEpoch, 1
	case "Q":
		return getQuarter(f.local), 1
	}
	return 0, 0
}

// getWord returns the text of any other keyword, and the width to which it is padded.
func (f *calendarFields) getWord(token templateToken) (word string, width int) {
	const longestName = len("September")
	switch token.keyword {
	case "MONTH":
		return f.local.Month().String(), longestName
	case "MON":
		return f.local.Format("Jan"), 0
	case "DAY":
		return f.local.Weekday().String(), longestName
	case "DY":
		return f.local.Format("Mon"), 0
	case "BC", "AD", "B.C.", "A.D.":
		return selectIndicator(token.keyword, "AD", "BC", f.local.Year() <= 0), 0
	}
	sign, minutes := '+', max(f.offset, -f.offset)/60
	if f.offset < 0 {
		sign = '-'
	}
	switch token.keyword {
	case "TZH":
		return fmt.Sprintf("%c%02d", sign, minutes/60), 0
	case "TZM":
		return fmt.Sprintf("%02d", minutes%60), 0
	case "OF":
		if word = fmt.Sprintf("%c%0*d", sign, 2*toInt(token.prefix != "FM"), minutes/60); f.offset%3600 != 0 {
			word += fmt.Sprintf(":%02d", minutes%60)
		}
		return word, 0
	}
	return f.abbreviation, 0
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
	case "TZ":
		return word
	case token.keyword:
		return strings.ToUpper(word)
	case strings.ToLower(token.keyword):
		return strings.ToLower(word)
	}
	return word
}

// formatToken returns the text for one token. ok is false if it does not apply to an interval.
func (f *calendarFields) formatToken(token templateToken) (text string, ok bool) {
	switch token.keyword {
	case "":
		return token.text, true
	case "FX":
		return "", true
	case "AM", "PM", "A.M.", "P.M.":
		isAfternoon := f.microseconds%types.MicrosecondsPerDay >= 12*types.MicrosecondsPerHour
		return matchCase(selectIndicator(token.keyword, "AM", "PM", isAfternoon), token), true
	case "RM":
		if text = matchCase(formatRoman(f.getRomanMonth()), token); text != "" && token.prefix != "FM" {
			text = fmt.Sprintf("%-4s", text)
		}
		return text, true
	}
	number, width := f.getNumber(token.keyword)
	if width == 0 {
		if f.isInterval {
			return "", false
		}
		number, width = f.getCalendarNumber(token.keyword)
	}
	switch {
	case width == 0:
		word, width := f.getWord(token)
		return fmt.Sprintf("%-*s", width*int(toInt(token.prefix == "")), matchCase(word, token)), true
	case token.keyword == "Y,YYY":
		text = fmt.Sprintf("%d,%03d", number/1000, number%1000)
	case token.prefix == "FM" && countFractionDigits(token.keyword) == 0:
		text = strconv.Itoa(number)
	default:
		text = fmt.Sprintf("%0*d", width, number)
	}
	if strings.EqualFold(token.suffix, "TH") {
		text += getOrdinalSuffix(text, token.suffix)
	}
	return text, true
}

// formatRoman returns the Roman numeral of a value from 1 to 3999.
func formatRoman(value int) string {
	const letters = "IVXLCDM  "
	numeral := ""
	for index := 0; value > 0; index, value = index+2, value/10 {
		var digit []byte
		for _, letter := range [...]string{"", "0", "00", "000", "01", "1", "10", "100", "1000", "02"}[value%10] {
			digit = append(digit, letters[index+int(letter-'0')])
		}
		numeral = string(digit) + numeral
	}
	return numeral
}

// getRomanMonth returns the month for RM. A negative interval counts back from December, and 0 is none.
func (f *calendarFields) getRomanMonth() int {
	switch {
	case f.month < 0:
		return types.MonthsPerYear + 1 + f.month
	case f.month == 0 && f.year > 0:
		return types.MonthsPerYear
	case f.month == 0 && f.year < 0:
		return 1
	}
	return f.month
}

func formatDateTime(call *Call, arguments []datum) (datum, error) {
	if getInfinitySign(call.Expr.Arguments[0].Type, arguments[0]) != 0 || arguments[1].Text() == "" {
		return types.Null, nil
	}
	fields := splitForFormatting(call, arguments[0])
	var result strings.Builder
	for _, token := range getDateTimeTemplate(call, arguments[1].Text()) {
		text, ok := fields.formatToken(token)
		if !ok {
			return types.Null, sqlerror.New(sqlerror.InvalidDatetimeFormat, "invalid format specification %q for an interval value", token.text)
		}
		result.WriteString(text)
	}
	return types.NewString(result.String()), nil
}
