package ledger

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"tessel/internal/workload/client"
)

// gapTracker finds the longest time without a success.
type gapTracker struct {
	isUsed      bool
	lastSuccess time.Time
	longestGap  time.Duration
}

func (g *gapTracker) record(err error) {
	g.isUsed = true
	if err == nil {
		g.longestGap, g.lastSuccess = max(g.longestGap, time.Since(g.lastSuccess)), time.Now()
	}
}

func (g *gapTracker) getLongestMilliseconds() int64 {
	if !g.isUsed {
		return 0
	}
	return max(g.longestGap, time.Since(g.lastSuccess)).Milliseconds()
}

// recorder collects the results of a run. It is safe for concurrent use.
type recorder struct {
	mutex sync.Mutex
	// report holds the counters, the errors and the intervals that precede those in openIntervals.
	report        Report
	total         *seriesSet
	openIntervals intervalSets
	// recent covers the time since recentStartTime.
	recent                 *seriesSet
	recentStartTime        time.Time
	commitGaps, answerGaps gapTracker
	firstWrongAnswer       error
}

func newRecorder() *recorder {
	now := time.Now()
	return &recorder{
		report: Report{FormatVersion: ReportVersion, StartTime: now}, total: newSeriesSet(totalDigitCount), openIntervals: intervalSets{},
		recent: newSeriesSet(totalDigitCount), recentStartTime: now,
		commitGaps: gapTracker{lastSuccess: now}, answerGaps: gapTracker{lastSuccess: now},
	}
}

func (r *recorder) recordTransfer(latency, connectionWait time.Duration, retryCount int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.TransferRetryCount += int64(retryCount)
	r.commitGaps.record(err)
	r.recordLatencyLocked(latency, err, transferSeries)
	r.total.getSeries(connectionWaitSeries).record(connectionWait, nil)
	r.recordErrorLocked(transferSeries, err)
}

func (r *recorder) recordQuery(q *query, isLocked bool, latency time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.answerGaps.record(err)
	r.recordLatencyLocked(latency, err, string(q.class), q.name, allQueriesSeries)
	r.recordErrorLocked(q.name, err)
	if isLocked {
		r.total.getSeries(getLockedSeriesName(q.class)).record(latency, err)
	}
}

func (r *recorder) recordRetention(deletedCount int64, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.report.DeletedTransferCount += deletedCount
	}
	r.recordErrorLocked("retention", err)
}

func (r *recorder) recordError(operation string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recordErrorLocked(operation, err)
}

// recordLatencyLocked records an operation in the named series. The time series has only the first.
func (r *recorder) recordLatencyLocked(latency time.Duration, err error, names ...string) {
	r.openIntervals.getSet(time.Now().Unix()).getSeries(names[0]).record(latency, err)
	for _, name := range names {
		r.total.getSeries(name).record(latency, err)
		r.recent.getSeries(name).record(latency, err)
	}
}

func (r *recorder) recordErrorLocked(operation string, err error) {
	if errors.Is(err, ErrWrongAnswer) {
		if r.report.WrongAnswerCount++; r.firstWrongAnswer == nil {
			r.firstWrongAnswer = err
		}
	}
	if err != nil {
		r.report.addErrors(ErrorSummary{Operation: operation, SQLState: client.GetSQLState(err), Count: 1, FirstMessage: err.Error()})
	}
}

// takeProgress describes the time since its last call, and encodes the intervals that have ended.
// Only the goroutine that calls buildReport calls it.
func (r *recorder) takeProgress() string {
	r.mutex.Lock()
	now, endedIntervals := time.Now(), r.openIntervals
	recent, seconds, wrongAnswerCount := r.recent, now.Sub(r.recentStartTime).Seconds(), r.report.WrongAnswerCount
	r.recent, r.recentStartTime = newSeriesSet(totalDigitCount), now
	r.openIntervals = intervalSets{}
	if current := endedIntervals[now.Unix()]; current != nil {
		r.openIntervals[now.Unix()] = current
		delete(endedIntervals, now.Unix())
	}
	r.mutex.Unlock()
	r.report.TimeSeries = append(r.report.TimeSeries, endedIntervals.summarize()...)

	transfers, answers := recent.getSeries(transferSeries), recent.getSeries(allQueriesSeries)
	line := fmt.Sprintf("%4.0fs %6.0f transfers/s %4.0f queries/s | p99 ms: commit %.1f", now.Sub(r.report.StartTime).Seconds(),
		float64(transfers.latencies.TotalCount())/seconds, float64(answers.latencies.TotalCount())/seconds, transfers.getMilliseconds(99))
	for _, class := range queryClasses {
		if s := recent.byName[string(class)]; s != nil {
			line += fmt.Sprintf(", %s %.1f", class, s.getMilliseconds(99))
		}
	}
	return line + fmt.Sprintf(" | %d errors, %d wrong answers", transfers.errorCount+answers.errorCount, wrongAnswerCount)
}

// stopClock ends the duration and the gaps of the run.
func (r *recorder) stopClock() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.DurationSeconds = time.Since(r.report.StartTime).Seconds()
	r.report.LongestCommitGap, r.report.LongestAnswerGap = r.commitGaps.getLongestMilliseconds(), r.answerGaps.getLongestMilliseconds()
}

// buildReport summarizes the run, after stopClock. No operation may be in flight.
func (r *recorder) buildReport() *Report {
	report := &r.report
	report.TimeSeries = append(report.TimeSeries, r.openIntervals.summarize()...)
	r.total.fillReport(report)
	return report
}
