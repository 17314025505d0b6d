package expr

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/types"
)

var posixZones = []string{"UTC+3", "utc-5:30", "+03:00", "5", "<+0545>-5:45", "GMT-14", "AAA+200", "AAA"}

// listZoneNames returns the supported abbreviations, PostgreSQL's IANA names and some POSIX zones.
func listZoneNames(t *testing.T, r reference) []string {
	const query = `(SELECT string_agg(name, ' ') FROM pg_timezone_names WHERE name !~ '^(posix|right|localtime)')`
	const abbreviations = "Z UT BST CEST EEST MSK IST SGT HKT JST KST AEST AEDT NZST NZDT BRT AST ADT EDT CST CDT MDT PST PDT AKST AKDT SAST WAT EAT ACST AWST PKT NST NPT"
	return slices.Concat(strings.Fields(r.evaluate(t, query, nil, nil).Text), strings.Fields(abbreviations), posixZones)
}

// checkZones compares the conversions of each zone around some of its transitions.
func checkZones(t *testing.T, r reference) {
	s := newSampler(t)
	for _, name := range listZoneNames(t, r) {
		zone, err := types.ResolveTimeZone(name)
		if err != nil {
			checkCall(t, r, "timezone", []types.Type{types.Text, types.Timestamp}, types.NewString(name), types.NewInt(0))
			continue
		}
		// Releases of the zone database differ in early history and in the future.
		const firstYear, yearCount = 1997, 25
		for range 1 + *caseCount/20 {
			timestamp := types.TimestampFromTime(time.Date(firstYear+s.IntN(yearCount), time.January, 1+s.IntN(365), 0, 0, 0, 0, time.UTC))
			if start, _ := types.GetZonePeriod(timestamp, zone); timestamp-start < 400*types.MicrosecondsPerDay && start > types.MinTimestamp {
				timestamp = start + int64(s.IntN(9)-4)*30*types.MicrosecondsPerMinute
			}
			local := types.NewInt(timestamp + types.GetZoneOffset(timestamp+pick[int64](s, -1, 1)*types.MicrosecondsPerDay, zone))
			checkCall(t, r, "timezone", []types.Type{types.Text, types.TimestampTZ}, types.NewString(name), types.NewInt(timestamp))
			checkCall(t, r, "timezone", []types.Type{types.Text, types.Timestamp}, types.NewString(name), local)
			checkCall(t, r, "date_trunc", []types.Type{types.Text, types.TimestampTZ, types.Text},
				types.NewString(pick(s, "hour", "day", "month")), types.NewInt(timestamp), types.NewString(name))
			if !strings.ContainsAny(name, ",<") {
				checkTextCall(t, r, "timestamptz", fmt.Sprintf("%s %s", types.FormatText(types.Timestamp, local, nil), name))
			}
		}
	}
	checkSessionZones(t, r)
}

// checkSessionZones compares the canonical name of each value of TimeZone, and an output in summer and in winter.
func checkSessionZones(t *testing.T, r reference) {
	for _, name := range append(listZoneNames(t, r), "-5", "+5.5", "0", "3.2575", "1e1", "200", "nan", "interval '-08:30'", "interval '1 day'", "", "europe/paris") {
		expected := r.evaluate(t, "set_config('TimeZone', $1, false)", []types.Type{types.Text}, []types.Datum{types.NewString(name)})
		zone, err := types.LoadSessionZone(name)
		if err != nil || expected.Code != "" {
			// Unlike PostgreSQL, Tessel accepts an abbreviation here.
			isAbbreviation := len(name) <= len("CEST") && name == strings.ToUpper(name) && !slices.Contains([]string{"", "200", "AAA"}, name)
			require.Equal(t, expected.Code != "" && !isAbbreviation, err != nil, "TimeZone %q: %v", name, err)
			continue
		}
		require.Equal(t, expected.Text, zone.String())
		if name == "MET" {
			continue // Debian defines this zone with other abbreviations than IANA.
		}
		encoded, _ := TimeZone{Location: zone}.MarshalBinary()
		require.NoError(t, r.environment.TimeZone.UnmarshalBinary(encoded))
		for _, month := range []time.Month{time.January, time.July} {
			instant := types.NewInt(types.TimestampFromTime(time.Date(2021, month, 1, 0, 0, 0, 0, time.UTC)))
			checkCall(t, r, "to_char", []types.Type{types.TimestampTZ, types.Text}, instant, types.NewString("DD HH24:MI:SS TZ OF"))
		}
	}
}

// The kernels reuse an offset throughout a period.
func TestZonePeriodsHaveOneOffset(t *testing.T) {
	for _, name := range []string{"America/Ciudad_Juarez", "America/Nuuk", "Europe/Dublin", "Africa/Casablanca", "America/Asuncion", "MSK"} {
		zone, err := types.ResolveTimeZone(name)
		require.NoError(t, err)
		const step = 11 * types.MicrosecondsPerHour
		var previousStart, previousEnd, previousOffset int64
		for timestamp := int64(45 * 365 * types.MicrosecondsPerDay); timestamp > -32*365*types.MicrosecondsPerDay; timestamp -= step {
			start, end := types.GetZonePeriod(timestamp, zone)
			offset := types.GetZoneOffset(timestamp, zone)
			if timestamp < start || timestamp >= end || types.GetZoneOffset(end-1, zone) != offset ||
				(timestamp >= previousStart && timestamp < previousEnd && offset != previousOffset) {
				t.Fatalf("%s has the period [%d, %d) at %s", name, start, end, types.TimestampToTime(timestamp))
			}
			previousStart, previousEnd, previousOffset = start, end, offset
		}
	}
}

func TestStoredLiteralsIgnoreDateOrder(t *testing.T) {
	for ignoresDateOrder, expected := range map[bool]string{true: "2024-01-02", false: "2024-02-01"} {
		resolver := Resolver{IgnoresDateOrder: func() bool { return ignoresDateOrder }}
		literal, err := resolver.Coerce(NewConstant(types.NewString("01/02/2024"), types.Unknown), types.Date, Explicit)
		require.NoError(t, err)
		value, err := literal.Evaluate(&Environment{DateOrder: types.DayFirst}, nil)
		require.NoError(t, err)
		require.Equal(t, expected, types.FormatText(types.Date, value, nil))
	}
}
