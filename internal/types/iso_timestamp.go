package types

import "time"

// parseISOTimestamp is a fast path of parseAnyDateTime for what dumps and drivers write, such as
// 2026-01-31 23:59:59.123456+05:30. It leaves every other text, and every invalid one, to that function.
func parseISOTimestamp(t Type, text string, zone *time.Location) (timestamp int64, isParsed bool) {
	const length = len("2026-01-31 23:59:59")
	if len(text) < length || text[4] != '-' || text[7] != '-' || text[10] != ' ' && text[10] != 'T' || text[13] != ':' || text[16] != ':' {
		return 0, false
	}
	isParsed = true
	readPair := func(digits string, limit int64) int64 {
		value := int64(digits[0]-'0')*10 + int64(digits[1]-'0')
		isParsed = isParsed && isDigit(digits[0]) && isDigit(digits[1]) && value < limit
		return value
	}
	year, month, day := int(readPair(text, 100)*100+readPair(text[2:], 100)), time.Month(readPair(text[5:], 13)), int(readPair(text[8:], 32))
	timeOfDay := (readPair(text[11:], 24)*3600 + readPair(text[14:], 60)*60 + readPair(text[17:], 60)) * MicrosecondsPerSecond
	rest := text[length:]
	if len(rest) > 1 && rest[0] == '.' && isDigit(rest[1]) {
		rest = rest[1:]
		for unit := int64(MicrosecondsPerSecond / 10); unit > 0 && rest != "" && isDigit(rest[0]); unit, rest = unit/10, rest[1:] {
			timeOfDay += unit * int64(rest[0]-'0')
		}
	}
	var offsetSeconds int64
	switch {
	case rest == "" || rest == "Z":
	case rest[0] != '+' && rest[0] != '-':
		return 0, false
	case len(rest) == len("+05"):
		offsetSeconds = readPair(rest[1:], 15) * 3600
	case len(rest) == len("+05:30") && rest[3] == ':':
		offsetSeconds = readPair(rest[1:], 15)*3600 + readPair(rest[4:], 60)*60
	default:
		return 0, false
	}
	if !isParsed || year == 0 || !IsValidDay(year, month, day) {
		return 0, false
	}
	local := MakeDate(year, month, day)*MicrosecondsPerDay + timeOfDay
	switch {
	case t.Kind == KindTimestamp:
		return local, true
	case rest == "":
		return FromLocal(local, zone), true
	case rest[0] == '-':
		return local + offsetSeconds*MicrosecondsPerSecond, true
	default:
		return local - offsetSeconds*MicrosecondsPerSecond, true
	}
}
