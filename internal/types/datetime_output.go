package types

import (
	"bytes"
	"strconv"
	"time"
)

// appendPadded appends value with leading zeros up to width digits.
func appendPadded(buffer []byte, value uint64, width int) []byte {
	for ; width > 1 && value < uint64(powersOfTen[width-1]); width-- {
		buffer = append(buffer, '0')
	}
	return strconv.AppendUint(buffer, value, 10)
}

// appendClock appends HH:MM:SS and any nonzero fraction.
func appendClock(buffer []byte, microseconds uint64) []byte {
	buffer = append(appendPadded(buffer, microseconds/MicrosecondsPerHour, 2), ':')
	buffer = append(appendPadded(buffer, microseconds/MicrosecondsPerMinute%60, 2), ':')
	buffer = appendPadded(buffer, microseconds/MicrosecondsPerSecond%60, 2)
	if fraction := microseconds % MicrosecondsPerSecond; fraction != 0 {
		buffer = bytes.TrimRight(appendPadded(append(buffer, '.'), fraction, maxFractionalDigits), "0")
	}
	return buffer
}

// appendOffset appends +HH, with minutes and seconds if they are not zero.
func appendOffset(buffer []byte, microseconds int64) []byte {
	sign := byte('+')
	if microseconds < 0 {
		sign, microseconds = '-', -microseconds
	}
	buffer = appendClock(append(buffer, sign), uint64(microseconds))
	for range 2 {
		buffer = bytes.TrimSuffix(buffer, []byte(":00"))
	}
	return buffer
}

// appendDateTime appends a date, timestamp or timestamptz in the ISO date style.
func appendDateTime(buffer []byte, kind Kind, value int64, zone *time.Location) []byte {
	date, timeOfDay, offset := value, int64(0), int64(0)
	if kind == KindTimestampTZ {
		offset = GetZoneOffset(value, zone)
	}
	if kind != KindDate {
		date = TimestampToDate(value + offset)
		_, timeOfDay = FloorDivide(value+offset, MicrosecondsPerDay)
	}
	switch date {
	case DateInfinity:
		return append(buffer, "infinity"...)
	case DateNegativeInfinity:
		return append(buffer, "-infinity"...)
	}
	year, month, day := DateToTime(date).Date()
	era := ""
	if year <= 0 {
		year, era = 1-year, " BC"
	}
	buffer = append(appendPadded(buffer, uint64(year), 4), '-')
	buffer = append(appendPadded(buffer, uint64(month), 2), '-')
	buffer = appendPadded(buffer, uint64(day), 2)
	if kind != KindDate {
		buffer = appendClock(append(buffer, ' '), uint64(timeOfDay))
	}
	if kind == KindTimestampTZ {
		buffer = appendOffset(buffer, offset)
	}
	return append(buffer, era...)
}

// Append appends i in the interval style "postgres".
func (i Interval) Append(buffer []byte) []byte {
	start, followsNegative := len(buffer), false
	startField := func(value int64) {
		if len(buffer) > start {
			buffer = append(buffer, ' ')
		}
		if followsNegative && value > 0 {
			buffer = append(buffer, '+')
		}
		followsNegative = value < 0
	}
	units := [...]string{" year", " mon", " day"}
	for index, value := range [...]int32{i.Months / MonthsPerYear, i.Months % MonthsPerYear, i.Days} {
		if value == 0 {
			continue
		}
		startField(int64(value))
		buffer = append(strconv.AppendInt(buffer, int64(value), 10), units[index]...)
		if value != 1 {
			buffer = append(buffer, 's')
		}
	}
	if i.Microseconds == 0 && len(buffer) > start {
		return buffer
	}
	startField(i.Microseconds)
	if i.Microseconds < 0 {
		return appendClock(append(buffer, '-'), -uint64(i.Microseconds))
	}
	return appendClock(buffer, uint64(i.Microseconds))
}
