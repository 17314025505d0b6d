package types

import (
	"regexp"
	"strings"
	"time"

	"tessel/internal/sqlerror"
)

// abbreviationOffsets holds the minutes east of UTC of common zone abbreviations.
var abbreviationOffsets = map[string]int{
	"Z": 0, "ZULU": 0, "UT": 0, "UTC": 0, "GMT": 0, "WET": 0, "BST": 60, "CET": 60, "CEST": 120, "EET": 120, "EEST": 180,
	"MSK": 180, "IST": 120, "SGT": 480, "HKT": 480, "JST": 540, "KST": 540, "AEST": 600, "AEDT": 660, "NZST": 720,
	"NZDT": 780, "BRT": -180, "AST": -240, "ADT": -180, "EST": -300, "EDT": -240, "CST": -360, "CDT": -300,
	"MST": -420, "MDT": -360, "PST": -480, "PDT": -420, "AKST": -540, "AKDT": -480, "HST": -600,
}

var posixZonePattern = regexp.MustCompile(`^([A-Za-z]{3,}|<[^>]+>)?([+-]?)(\d{1,2})(?::([0-5]\d))?(?::([0-5]\d))?$`)

// LoadTimeZone returns the zone for an IANA name, an abbreviation, or a POSIX
// offset such as "UTC+3" or "<+05>-05", whose sign is positive west of Greenwich.
// LoadTimeZone(zone.String()) returns an equivalent zone.
func LoadTimeZone(name string) (*time.Location, error) {
	upper := strings.ToUpper(name)
	if upper == "UTC" || upper == "ETC/UTC" {
		return time.UTC, nil
	}
	if minutes, ok := abbreviationOffsets[upper]; ok {
		return time.FixedZone(upper, minutes*60), nil
	}
	loaders, err := getZoneLoaders()
	if err != nil {
		return nil, err
	}
	if load := loaders[upper]; load != nil {
		return load()
	}
	if match := posixZonePattern.FindStringSubmatch(name); match != nil {
		seconds := int(parseDigits(match[3])*3600 + parseDigits(match[4])*60 + parseDigits(match[5]))
		if match[2] != "-" {
			seconds = -seconds
		}
		return time.FixedZone(upper, seconds), nil
	}
	return nil, sqlerror.New(sqlerror.InvalidParameterValue, "time zone %q not recognized", name)
}

// GetZoneAbbreviation returns the abbreviation in a name that time.Time.Zone has returned, which
// for a POSIX zone such as "<+05>-05" also holds the offset.
func GetZoneAbbreviation(name string) string {
	if match := posixZonePattern.FindStringSubmatch(name); match != nil && match[1] != "" {
		return strings.Trim(match[1], "<>")
	}
	return name
}

// GetZoneOffset returns the microseconds by which zone is ahead of UTC at a
// timestamptz. A nil zone is UTC. The offset of an infinite timestamp is 0.
func GetZoneOffset(timestamp int64, zone *time.Location) int64 {
	if zone == nil || zone == time.UTC || IsInfiniteTimestamp(timestamp) {
		return 0
	}
	_, seconds := TimestampToTime(timestamp).In(zone).Zone()
	return int64(seconds) * MicrosecondsPerSecond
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
	return local - GetZoneOffset(local-MicrosecondsPerDay, zone)
}
