package types

import (
	"strings"
	"time"
)

// fixedAbbreviations lists the abbreviations that PostgreSQL accepts by default, by their minutes east of UTC.
//
//nolint:misspell // These are not words.
var fixedAbbreviations = map[int]string{
	-600: "HST TAHT", -570: "MART", -540: "AKST GAMT", -480: "AKDT PST", -420: "MST PDT", -360: "CST GALT MDT",
	-300: "ACT CDT COT EST PET", -240: "AMT AST BOT EDT", -210: "NFT NST", -180: "ADT BRA BRT CLST GFT PMST PYST UYT WGT",
	-150: "NDT", -120: "BRST FNT PMDT UYST WGST", -60: "AZOT EGT FNST", 0: "AZOST EGST GMT UCT UT UTC WET Z ZULU",
	60: "BST CET MET MEZ WAT WETDST", 120: "BDST CEST CETDST EET IST MEST MESZ METDST SAST", 180: "EAT EEST EETDST FET IDT",
	210: "IRT", 240: "MSD MUT RET SCT", 270: "AFT", 300: "MUST MVT PKT TFT TJT UZT", 345: "NPT",
	360: "ALMT BDT BTT KGST PKST UZST XJT YEKST", 390: "MMT", 420: "ALMST CXT ICT WAST", 480: "AWST BNT BORT CCT HKT MYT PHT WADT",
	525: "ACWST", 540: "AWSST JAYT JST KST PWT ULAST WDT", 570: "ACST CAST", 600: "AEST CHUT DDUT KDT LIGT MPT PGT TRUT YAPT",
	630: "ACDT ACSST CADT LHST SADT", 660: "AEDT AESST PONT VUT", 720: "FJT GILT MHT NZST NZT TVT WAKT WFT", 765: "CHAST",
	780: "FJST NZDT TOT", 825: "CHADT",
}

// regionalAbbreviations holds those whose offset has changed, and which therefore stand for an IANA zone.
var regionalAbbreviations = map[string]string{
	"AMST": "Asia/Yerevan", "ANAST": "Asia/Anadyr", "ANAT": "Asia/Anadyr", "ARST": "America/Argentina/Buenos_Aires",
	"ART": "America/Argentina/Buenos_Aires", "AZST": "Asia/Baku", "AZT": "Asia/Baku", "CKT": "Pacific/Rarotonga",
	"CLT": "America/Santiago", "DAVT": "Antarctica/Davis", "EASST": "Pacific/Easter", "EAST": "Pacific/Easter",
	"FKST": "Atlantic/Stanley", "FKT": "Atlantic/Stanley", "GEST": "Asia/Tbilisi", "GET": "Asia/Tbilisi", "GYT": "America/Guyana",
	"IOT": "Indian/Chagos", "IRKST": "Asia/Irkutsk", "IRKT": "Asia/Irkutsk", "KGT": "Asia/Bishkek", "KOST": "Pacific/Kosrae",
	"KRAST": "Asia/Krasnoyarsk", "KRAT": "Asia/Krasnoyarsk", "LHDT": "Australia/Lord_Howe", "LINT": "Pacific/Kiritimati",
	"LKT": "Asia/Colombo", "MAGST": "Asia/Magadan", "MAGT": "Asia/Magadan", "MAWT": "Antarctica/Mawson", "NOVST": "Asia/Novosibirsk",
	"NOVT": "Asia/Novosibirsk", "NUT": "Pacific/Niue", "OMSST": "Asia/Omsk", "OMST": "Asia/Omsk", "PETST": "Asia/Kamchatka",
	"PETT": "Asia/Kamchatka", "PYT": "America/Asuncion", "SGT": "Asia/Singapore", "TKT": "Pacific/Fakaofo", "TMT": "Asia/Ashgabat",
	"ULAT": "Asia/Ulaanbaatar", "VET": "America/Caracas", "VLAST": "Asia/Vladivostok", "VLAT": "Asia/Vladivostok",
	"VOLT": "Europe/Volgograd", "YAKST": "Asia/Yakutsk", "YAKT": "Asia/Yakutsk", "YEKT": "Asia/Yekaterinburg",
}

// moscowStandardTime is the abbreviation MSK. Unlike Europe/Moscow, it has no daylight saving time.
var moscowStandardTime = buildZone("MSK", "", zoneState{name: "MSK", offset: 3 * 3600},
	zoneState{name: "MSK", offset: 4 * 3600, start: time.Date(2011, time.March, 26, 23, 0, 0, 0, time.UTC).Unix()},
	zoneState{name: "MSK", offset: 3 * 3600, start: time.Date(2014, time.October, 25, 22, 0, 0, 0, time.UTC).Unix()})

var abbreviationZones = func() map[string]*time.Location {
	zones := map[string]*time.Location{"MSK": moscowStandardTime}
	for minutes, names := range fixedAbbreviations {
		zone := time.UTC
		if minutes != 0 {
			zone = time.FixedZone("", minutes*60)
		}
		for name := range strings.FieldsSeq(names) {
			zones[name] = zone
		}
	}
	return zones
}()

// ResolveTimeZone returns the zone that a literal or an argument names. An abbreviation
// takes precedence over LoadTimeZone, so CET has no daylight saving time here.
func ResolveTimeZone(name string) (*time.Location, error) {
	upper := strings.ToUpper(name)
	if zone := abbreviationZones[upper]; zone != nil {
		return zone, nil
	}
	if region, ok := regionalAbbreviations[upper]; ok {
		name = region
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
