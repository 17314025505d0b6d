package types

import (
	"cmp"
	"strings"
	"time"

	"tessel/internal/sqlerror"
)

// LoadTimeZone returns the zone for an IANA name, or else for an abbreviation, or for a POSIX
// offset such as "UTC+3" or "<+05>-05", whose sign is positive west of Greenwich.
// LoadTimeZone(zone.String()) returns an equivalent zone.
func LoadTimeZone(name string) (*time.Location, error) {
	upper := strings.ToUpper(name)
	if upper == "UTC" {
		return time.UTC, nil
	}
	loaders, err := getZoneLoaders()
	if err != nil {
		return nil, err
	}
	if region, ok := regionalAbbreviations[upper]; ok {
		upper = strings.ToUpper(region)
	}
	if load := loaders[upper]; load != nil {
		return load()
	}
	if zone := cmp.Or(abbreviationZones[upper], parsePOSIXZone(upper)); zone != nil {
		return zone, nil
	}
	return nil, sqlerror.New(sqlerror.InvalidParameterValue, "time zone %q not recognized", name)
}

// LoadSessionZone returns the zone for a value of the setting TimeZone. A number
// or an interval is an offset east of Greenwich, and other text is for LoadTimeZone.
func LoadSessionZone(text string) (*time.Location, error) {
	if zone := parseOffsetZone(text); zone != nil {
		return zone, nil
	}
	return LoadTimeZone(text)
}

// GetZoneState returns the abbreviation of zone at a finite timestamptz, and its seconds east of UTC.
func GetZoneState(timestamp int64, zone *time.Location) (abbreviation string, seconds int) {
	return TimestampToTime(timestamp).In(zone).Zone()
}

// GetZoneOffset returns the microseconds by which zone is ahead of UTC at a
// timestamptz. A nil zone is UTC. The offset of an infinite timestamp is 0.
func GetZoneOffset(timestamp int64, zone *time.Location) int64 {
	if zone == nil || zone == time.UTC || IsInfiniteTimestamp(timestamp) {
		return 0
	}
	_, seconds := GetZoneState(timestamp, zone)
	return int64(seconds) * MicrosecondsPerSecond
}

// GetZonePeriod returns timestamps with start <= timestamp < end between which the offset of zone is constant.
func GetZonePeriod(timestamp int64, zone *time.Location) (start, end int64) {
	getBounds := func(timestamp int64) (start, end int64) {
		instant := TimestampToTime(timestamp).In(zone)
		start, end = MinTimestamp, MaxTimestamp+1
		first, last := instant.ZoneBounds()
		if !first.IsZero() && first.After(TimestampToTime(start)) {
			start = TimestampFromTime(first)
		}
		if !last.IsZero() && last.Before(TimestampToTime(end)) {
			end = TimestampFromTime(last)
		}
		return start, end
	}
	// Where a rule applies, ZoneBounds may report a start before the last listed transition, and it ends
	// a leap year one day early. An end is never too late, so follow the periods from that start.
	for start, _ = getBounds(timestamp); start <= timestamp; start = end {
		if _, end = getBounds(start); end > timestamp {
			return start, end
		} else if end <= start {
			break
		}
	}
	return timestamp, timestamp + 1
}

// ToLocal converts a timestamptz to the timestamp that clocks in zone show.
func ToLocal(timestamp int64, zone *time.Location) int64 {
	return timestamp + GetZoneOffset(timestamp, zone)
}

// FromLocal is the inverse of ToLocal. As in PostgreSQL, a local time that
// occurs twice takes the offset after the transition, and one that is skipped
// takes the offset before it.
func FromLocal(local int64, zone *time.Location) int64 {
	if IsInfiniteTimestamp(local) {
		return local
	}
	laterOffset := GetZoneOffset(local+MicrosecondsPerDay, zone)
	if GetZoneOffset(local-laterOffset, zone) == laterOffset {
		return local - laterOffset
	}
	timestamp := local - GetZoneOffset(local-MicrosecondsPerDay, zone)
	if zone == moscowStandardTime {
		// An abbreviation has the meaning that it has at the instant, even for a skipped time.
		return local - GetZoneOffset(timestamp, zone)
	}
	return timestamp
}
