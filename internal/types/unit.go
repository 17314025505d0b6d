package types

import "strings"

// Unit is a unit of time in interval input, date_trunc and extract.
type Unit uint8

// The units in ascending order of length.
const (
	UnitMicrosecond Unit = iota
	UnitMillisecond
	UnitSecond
	UnitMinute
	UnitHour
	UnitDay
	UnitWeek
	UnitMonth
	UnitQuarter
	UnitYear
	UnitDecade
	UnitCentury
	UnitMillennium
)

var unitProperties = [...]struct {
	spellings string
	length    Interval
}{
	UnitMicrosecond: {"microsecond microseconds us usec usecs usecond useconds", Interval{Microseconds: 1}},
	UnitMillisecond: {"millisecond milliseconds ms msec msecs msecond mseconds", Interval{Microseconds: 1000}},
	UnitSecond:      {"second seconds s sec secs", Interval{Microseconds: MicrosecondsPerSecond}},
	UnitMinute:      {"minute minutes m min mins", Interval{Microseconds: MicrosecondsPerMinute}},
	UnitHour:        {"hour hours h hr hrs", Interval{Microseconds: MicrosecondsPerHour}},
	UnitDay:         {"day days d", Interval{Days: 1}},
	UnitWeek:        {"week weeks w", Interval{Days: 7}},
	UnitMonth:       {"month months mon mons", Interval{Months: 1}},
	UnitQuarter:     {"quarter qtr", Interval{Months: 3}},
	UnitYear:        {"year years y yr yrs", Interval{Months: MonthsPerYear}},
	UnitDecade:      {"decade decades dec decs", Interval{Months: 10 * MonthsPerYear}},
	UnitCentury:     {"century centuries c cent", Interval{Months: 100 * MonthsPerYear}},
	UnitMillennium:  {"millennium millennia mil mils", Interval{Months: 1000 * MonthsPerYear}},
}

var unitsByName = func() map[string]Unit {
	units := map[string]Unit{}
	for unit, properties := range unitProperties {
		for spelling := range strings.FieldsSeq(properties.spellings) {
			units[spelling] = Unit(unit)
		}
	}
	return units
}()

// LookupUnit returns the unit with the given name or abbreviation, in any case.
func LookupUnit(name string) (Unit, bool) {
	unit, ok := unitsByName[strings.ToLower(name)]
	return unit, ok
}

// Length returns one unit as an interval, which has one nonzero field.
func (u Unit) Length() Interval { return unitProperties[u].length }
