package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"tessel/internal/workload/client"
)

// series holds the latencies, in microseconds, of one kind of operation.
type series struct {
	latencies   *hdrhistogram.Histogram
	errorCount  int64
	lastSuccess time.Time
	longestGap  time.Duration
}

func newSeries() *series {
	return &series{latencies: hdrhistogram.New(1, time.Hour.Microseconds(), 3), lastSuccess: time.Now()}
}

func (s *series) record(latency time.Duration, err error) {
	if err != nil {
		s.errorCount++
		return
	}
	_ = s.latencies.RecordValue(min(latency, time.Hour).Microseconds()) // The value is within the histogram's range.
	s.longestGap, s.lastSuccess = max(s.longestGap, time.Since(s.lastSuccess)), time.Now()
}

func (s *series) summarize(name string) Latency {
	getMilliseconds := func(percentile float64) float64 { return float64(s.latencies.ValueAtPercentile(percentile)) / 1000 }
	return Latency{
		Name: name, Count: s.latencies.TotalCount(), ErrorCount: s.errorCount,
		P50: getMilliseconds(50), P99: getMilliseconds(99), P999: getMilliseconds(99.9), Max: getMilliseconds(100),
	}
}

// getLongestGap returns the longest time without a success, in milliseconds.
func (s *series) getLongestGap() int64 {
	if s.latencies.TotalCount()+s.errorCount == 0 {
		return 0
	}
	return max(s.longestGap, time.Since(s.lastSuccess)).Milliseconds()
}

// seriesSet holds a series per name: of a query, of a class, transferSeries or allQueriesSeries.
type seriesSet map[string]*series

const (
	transferSeries   = "transfer"
	allQueriesSeries = "all queries"
)

func newSeriesSet() seriesSet {
	set := seriesSet{transferSeries: newSeries(), allQueriesSeries: newSeries()}
	for _, q := range queries {
		set[q.name], set[string(q.class)] = newSeries(), newSeries()
	}
	return set
}

// recorder collects the results of a run. It is safe for concurrent use.
type recorder struct {
	startTime time.Time

	mutex sync.Mutex
	total seriesSet
	// recent covers the time since recentStartTime.
	recent           seriesSet
	recentStartTime  time.Time
	retryCount       int64
	wrongAnswerCount int64
	firstWrongAnswer error
	errorsByCode     map[string]*ErrorSummary
}

func newRecorder() *recorder {
	now := time.Now()
	return &recorder{
		startTime: now, recentStartTime: now, total: newSeriesSet(), recent: newSeriesSet(),
		errorsByCode: map[string]*ErrorSummary{},
	}
}

func (r *recorder) recordTransfer(latency time.Duration, retryCount int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.retryCount += int64(retryCount)
	r.recordLocked(latency, err, transferSeries)
}

func (r *recorder) recordQuery(q *query, latency time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if errors.Is(err, ErrWrongAnswer) {
		if r.wrongAnswerCount++; r.firstWrongAnswer == nil {
			r.firstWrongAnswer = err
		}
	}
	r.recordLocked(latency, err, q.name, string(q.class), allQueriesSeries)
}

func (r *recorder) recordLocked(latency time.Duration, err error, names ...string) {
	for _, name := range names {
		r.total[name].record(latency, err)
		r.recent[name].record(latency, err)
	}
	if err != nil {
		code := names[0] + " " + client.GetSQLState(err)
		if r.errorsByCode[code] == nil {
			r.errorsByCode[code] = &ErrorSummary{Operation: names[0], SQLState: client.GetSQLState(err), FirstMessage: err.Error()}
		}
		r.errorsByCode[code].Count++
	}
}

// takeProgress describes the time since its last call.
func (r *recorder) takeProgress() string {
	r.mutex.Lock()
	recent, seconds, wrongAnswerCount := r.recent, time.Since(r.recentStartTime).Seconds(), r.wrongAnswerCount
	r.recent, r.recentStartTime = newSeriesSet(), time.Now()
	r.mutex.Unlock()

	transfers, answers := recent[transferSeries].summarize(""), recent[allQueriesSeries].summarize("")
	line := fmt.Sprintf("%4.0fs %6.0f transfers/s %4.0f queries/s | p99 ms: commit %.1f",
		time.Since(r.startTime).Seconds(), float64(transfers.Count)/seconds, float64(answers.Count)/seconds, transfers.P99)
	for _, class := range queryClasses {
		if summary := recent[string(class)].summarize(""); summary.Count > 0 {
			line += fmt.Sprintf(", %s %.1f", class, summary.P99)
		}
	}
	return line + fmt.Sprintf(" | %d errors, %d wrong answers", transfers.ErrorCount+answers.ErrorCount, wrongAnswerCount)
}

// buildReport summarizes the run. No operation may be in flight.
func (r *recorder) buildReport() *Report {
	report := &Report{
		DurationSeconds:    time.Since(r.startTime).Seconds(),
		Transfers:          r.total[transferSeries].summarize(transferSeries),
		TransferRetryCount: r.retryCount,
		LongestCommitGap:   r.total[transferSeries].getLongestGap(),
		AllQueries:         r.total[allQueriesSeries].summarize(allQueriesSeries),
		LongestAnswerGap:   r.total[allQueriesSeries].getLongestGap(),
		WrongAnswerCount:   r.wrongAnswerCount,
	}
	report.TransferRate = float64(report.Transfers.Count) / report.DurationSeconds
	for _, q := range queries {
		report.Queries = append(report.Queries, r.total[q.name].summarize(q.name))
	}
	for _, class := range queryClasses {
		report.Classes = append(report.Classes, r.total[string(class)].summarize(string(class)))
	}
	for _, code := range slices.Sorted(maps.Keys(r.errorsByCode)) {
		report.Errors = append(report.Errors, *r.errorsByCode[code])
	}
	return report
}
