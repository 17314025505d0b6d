package types

import (
	"encoding/binary"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// maxZoneOffset is the largest offset of a POSIX zone in seconds.
const maxZoneOffset = 7*SecondsPerDay - 1

// posixZonePattern captures the abbreviation and the offset.
var posixZonePattern = regexp.MustCompile(`^([A-Z]{3,}|<[^>]+>)?([+-]?\d{1,3}(?::\d{1,2}){0,2})$`)

// parsePOSIXZone returns the zone for a specification in upper case, or nil.
func parsePOSIXZone(specification string) *time.Location {
	match := posixZonePattern.FindStringSubmatch(specification)
	if match == nil {
		return nil
	}
	offset, ok := parsePOSIXOffset(match[2])
	if !ok {
		return nil
	}
	return buildZone(specification, zoneState{name: strings.Trim(match[1], "<>"), offset: offset})
}

// parsePOSIXOffset converts [+-]h[:m[:s]], which is positive west of Greenwich, to seconds east of it.
func parsePOSIXOffset(text string) (seconds int, ok bool) {
	unsigned, isNegative := cutSign(text)
	fields, count, _ := cutColonFields(unsigned)
	if count == 0 || fields[0] > maxZoneOffset/3600 || fields[1] > 59 || fields[2] > 60 {
		return 0, false
	}
	if seconds = int(fields[0]*3600 + fields[1]*60 + fields[2]); !isNegative {
		seconds = -seconds
	}
	return seconds, true
}

// parseOffsetZone returns the zone for hours east of Greenwich, such as -5.5, or for INTERVAL '...'. It returns nil for other text.
func parseOffsetZone(text string) *time.Location {
	var seconds int64
	if hours, err := strconv.ParseFloat(strings.TrimLeft(text, " "), 64); err == nil && max(hours, -hours)*3600 <= maxZoneOffset {
		seconds = int64(hours * 3600)
	} else if literal, ok := strings.CutPrefix(strings.ToLower(text), "interval"); ok {
		interval, err := ParseInterval(strings.Trim(literal, " '"), UnitSecond)
		if err != nil || interval.Months != 0 || interval.Days != 0 {
			return nil
		}
		seconds = interval.Microseconds / MicrosecondsPerSecond
	} else {
		return nil
	}
	east := string(appendOffset(nil, seconds*MicrosecondsPerSecond))
	if seconds < 0 {
		return parsePOSIXZone("<" + east + ">+" + east[1:])
	}
	return parsePOSIXZone("<" + east + ">-" + east[1:])
}

// zoneState is the abbreviation and the offset in seconds that a zone has from the Unix time start.
type zoneState struct {
	name   string
	offset int
	start  int64
}

// buildZone returns a zone that is in states[0] until the start of the next state.
// TZif (RFC 9636) is the only input of package time.
func buildZone(name string, states ...zoneState) *time.Location {
	var starts, indexes, records, names []byte
	for index, state := range states {
		if index > 0 {
			starts, indexes = binary.BigEndian.AppendUint64(starts, uint64(state.start)), append(indexes, byte(index))
		}
		records = append(binary.BigEndian.AppendUint32(records, uint32(state.offset)), 0, byte(len(names)))
		names = append(append(names, state.name...), 0)
	}
	// The version 1 block is empty. The first three counts of the second header are 0.
	header := append([]byte("TZif2"), make([]byte, 15+3*4)...)
	data := fmt.Appendf(nil, "%s%s%s", header, make([]byte, 3*4), header)
	for _, count := range []int{len(indexes), len(states), len(names)} {
		data = binary.BigEndian.AppendUint32(data, uint32(count))
	}
	zone, err := time.LoadLocationFromTZData(name, fmt.Appendf(data, "%s%s%s%s\n\n", starts, indexes, records, names))
	if err != nil {
		panic(fmt.Sprintf("invalid TZif data for zone %q: %v", name, err))
	}
	return zone
}
