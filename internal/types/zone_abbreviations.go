package types

import (
	"strings"
	"time"
)

// abbreviationOffsets holds the minutes east of UTC of the zone abbreviations whose offset has never changed.
//
//nolint:misspell // TAHT is the time of Tahiti.
var abbreviationOffsets = map[string]int{
	"HST": -600, "TAHT": -600, "MART": -570, "AKST": -540, "GAMT": -540, "AKDT": -480, "PST": -480, "MST": -420, "PDT": -420,
	"CST": -360, "GALT": -360, "MDT": -360, "ACT": -300, "CDT": -300, "COT": -300, "EST": -300, "PET": -300, "AMT": -240,
	"AST": -240, "BOT": -240, "EDT": -240, "NFT": -210, "NST": -210, "ADT": -180, "BRA": -180, "BRT": -180, "CLST": -180,
	"GFT": -180, "PMST": -180, "PYST": -180, "UYT": -180, "WGT": -180, "NDT": -150, "BRST": -120, "FNT": -120, "PMDT": -120,
	"UYST": -120, "WGST": -120, "AZOT": -60, "EGT": -60, "FNST": -60, "AZOST": 0, "EGST": 0, "GMT": 0, "UCT": 0, "UT": 0,
	"UTC": 0, "WET": 0, "Z": 0, "ZULU": 0, "BST": 60, "CET": 60, "MET": 60, "MEZ": 60, "WAT": 60, "WETDST": 60, "BDST": 120,
	"CEST": 120, "CETDST": 120, "EET": 120, "IST": 120, "MEST": 120, "MESZ": 120, "METDST": 120, "SAST": 120, "EAT": 180,
	"EEST": 180, "EETDST": 180, "FET": 180, "IDT": 180, "IRT": 210, "MSD": 240, "MUT": 240, "RET": 240, "SCT": 240, "AFT": 270,
	"MUST": 300, "MVT": 300, "PKT": 300, "TFT": 300, "TJT": 300, "UZT": 300, "NPT": 345, "ALMT": 360, "BDT": 360, "BTT": 360,
	"KGST": 360, "PKST": 360, "UZST": 360, "XJT": 360, "YEKST": 360, "MMT": 390, "ALMST": 420, "CXT": 420, "ICT": 420,
	"WAST": 420, "AWST": 480, "BNT": 480, "BORT": 480, "CCT": 480, "HKT": 480, "MYT": 480, "PHT": 480, "WADT": 480, "ACWST": 525,
	"AWSST": 540, "JAYT": 540, "JST": 540, "KST": 540, "PWT": 540, "ULAST": 540, "WDT": 540, "ACST": 570, "CAST": 570,
	"AEST": 600, "CHUT": 600, "DDUT": 600, "KDT": 600, "LIGT": 600, "MPT": 600, "PGT": 600, "TRUT": 600, "YAPT": 600,
	"ACDT": 630, "ACSST": 630, "CADT": 630, "LHST": 630, "SADT": 630, "AEDT": 660, "AESST": 660, "PONT": 660, "VUT": 660,
	"FJT": 720, "GILT": 720, "MHT": 720, "NZST": 720, "NZT": 720, "TVT": 720, "WAKT": 720, "WFT": 720, "CHAST": 765, "FJST": 780,
	"NZDT": 780, "TOT": 780, "CHADT": 825,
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
