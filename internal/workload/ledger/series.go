package ledger

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// The significant decimal digits of the histograms of a whole run, and of those of one second.
const totalDigitCount, intervalDigitCount = 3, 2

// series holds the latencies, in microseconds, of one kind of operation.
type series struct {
	latencies  *hdrhistogram.Histogram
	errorCount int64
}

func (s *series) record(latency time.Duration, err error) {
	if err != nil {
		s.errorCount++
		return
	}
	_ = s.latencies.RecordValue(min(latency, time.Hour).Microseconds()) // The value is within the histogram's range.
}

func (s *series) merge(summary Latency) error {
	latencies, err := hdrhistogram.Decode([]byte(summary.Histogram))
	if err != nil {
		return fmt.Errorf("decode the histogram of %s: %w", summary.Name, err)
	}
	s.latencies.Merge(latencies)
	s.errorCount += summary.ErrorCount
	return nil
}

func (s *series) getMilliseconds(percentile float64) float64 {
	return float64(s.latencies.ValueAtPercentile(percentile)) / 1000
}

func (s *series) summarize(name string) Latency {
	encoded, _ := s.latencies.Encode(hdrhistogram.V2CompressedEncodingCookieBase) // It writes to memory, in a supported version.
	return Latency{
		Name: name, Count: s.latencies.TotalCount(), ErrorCount: s.errorCount, Histogram: string(encoded),
		P50: s.getMilliseconds(50), P99: s.getMilliseconds(99), P999: s.getMilliseconds(99.9), Max: s.getMilliseconds(100),
	}
}

const (
	transferSeries       = "transfer"
	connectionWaitSeries = "connection wait"
	allQueriesSeries     = "all queries"
)

// seriesSet holds a series per name: of a query, of a class, transferSeries, connectionWaitSeries or allQueriesSeries.
type seriesSet struct {
	digitCount int
	byName     map[string]*series
}

func newSeriesSet(digitCount int) *seriesSet {
	return &seriesSet{digitCount: digitCount, byName: map[string]*series{}}
}

// getSeries returns the series of a name, which is empty at first.
func (set *seriesSet) getSeries(name string) *series {
	if set.byName[name] == nil {
		set.byName[name] = &series{latencies: hdrhistogram.New(1, time.Hour.Microseconds(), set.digitCount)}
	}
	return set.byName[name]
}

func (set *seriesSet) summarize(name string) Latency { return set.getSeries(name).summarize(name) }

func (set *seriesSet) merge(summaries []Latency) error {
	for _, summary := range summaries {
		if summary.Name == "" {
			continue // The report of an earlier release lacks the series.
		} else if err := set.getSeries(summary.Name).merge(summary); err != nil {
			return err
		}
	}
	return nil
}

// fillReport sets the latencies and the transfer rate of a report that has its duration.
func (set *seriesSet) fillReport(report *Report) {
	report.Transfers, report.AllQueries = set.summarize(transferSeries), set.summarize(allQueriesSeries)
	report.ConnectionWaits = set.summarize(connectionWaitSeries)
	report.TransferRate = float64(report.Transfers.Count) / report.DurationSeconds
	for _, q := range queries {
		report.Queries = append(report.Queries, set.summarize(q.name))
	}
	for _, class := range queryClasses {
		report.Classes = append(report.Classes, set.summarize(string(class)))
		if name := getLockedSeriesName(class); set.byName[name] != nil {
			report.Classes = append(report.Classes, set.summarize(name))
		}
	}
}

// intervalSets holds a seriesSet per Unix time in seconds.
type intervalSets map[int64]*seriesSet

func (sets intervalSets) getSet(unixTime int64) *seriesSet {
	if sets[unixTime] == nil {
		sets[unixTime] = newSeriesSet(intervalDigitCount)
	}
	return sets[unixTime]
}

func (sets intervalSets) summarize() (intervals []Interval) {
	for _, unixTime := range slices.Sorted(maps.Keys(sets)) {
		interval := Interval{UnixTime: unixTime}
		for _, name := range slices.Sorted(maps.Keys(sets[unixTime].byName)) {
			interval.Classes = append(interval.Classes, sets[unixTime].summarize(name))
		}
		intervals = append(intervals, interval)
	}
	return intervals
}
