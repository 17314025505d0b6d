package types

import (
	"strings"
	"time"
)

// abbreviationOffsets holds the minutes east of UTC of common zone abbreviations.
var abbreviationOffsets = map[string]int{
	"Z": 0, "ZULU": 0, "UT": 0, "UTC": 0, "GMT": 0, "WET": 0, "BST": 60, "CET": 60, "MET": 60, "CEST": 120, "EET": 120, "EEST": 180,
	"IST": 120, "HKT": 480, "JST": 540, "KST": 540, "AEST": 600, "AEDT": 660, "NZST": 720,
	"NZDT": 780, "BRT": -180, "AST": -240, "ADT": -180, "EST": -300, "EDT": -240, "CST": -360, "CDT": -300,
	"MST": -420, "MDT": -360, "PST": -480, "PDT": -420, "AKST": -540, "AKDT": -480, "HST": -600,
}

// regionalAbbreviations holds those whose offset has changed, and which therefore stand for an IANA zone.
var regionalAbbreviations = map[string]string{"SGT": "Asia/Singapore"}

// moscowStandardTime is the abbreviation MSK. Unlike Europe/Moscow, it has no daylight saving time.
var moscowStandardTime = buildZone("MSK", zoneState{name: "MSK", offset: 3 * 3600},
	zoneState{name: "MSK", offset: 4 * 3600, start: time.Date(2011, time.March, 26, 23, 0, 0, 0, time.UTC).Unix()},
	zoneState{name: "MSK", offset: 3 * 3600, start: time.Date(2014, time.October, 25, 22, 0, 0, 0, time.UTC).Unix()})

var abbreviationZones = func() map[string]*time.Location {
	zones := map[string]*time.Location{"MSK": moscowStandardTime}
	for name, minutes := range abbreviationOffsets {
		zones[name] = time.FixedZone(name, minutes*60)
	}
	zones["UTC"] = time.UTC
	return zones
}()

// ResolveTimeZone returns the zone that a literal or an argument names. An abbreviation
// takes precedence over LoadTimeZone, so CET has no daylight saving time here.
func ResolveTimeZone(name string) (*time.Location, error) {
	if zone := abbreviationZones[strings.ToUpper(name)]; zone != nil {
		return zone, nil
	}
	return LoadTimeZone(name)
}

// IsRegionalAbbreviation reports whether name is an abbreviation that stands for an IANA zone.
func IsRegionalAbbreviation(name string) bool {
	return regionalAbbreviations[strings.ToUpper(name)] != ""
}

// ResolveCalendarZone is ResolveTimeZone for date_trunc, in which MSK also stands for its IANA zone.
func ResolveCalendarZone(name string) (*time.Location, error) {
	if strings.EqualFold(name, "MSK") {
		name = "Europe/Moscow"
	}
	return ResolveTimeZone(name)
}
