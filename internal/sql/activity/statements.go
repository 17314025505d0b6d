package activity

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
)

const (
	// The statistics cover the current slot and the slotCount-1 before it: 50 to 60 s.
	slotDuration = 10 * time.Second
	slotCount    = 6
	// maxStatementCount bounds the normalized texts with statistics of their own. A full table merges those that rank low into otherText.
	maxStatementCount = 1000
	otherText         = "(other statements)"
	unparsedText      = "(statements that could not be parsed)"
	// maxSummarizedCount bounds the statements that each of rankingMeasures selects.
	maxSummarizedCount = 100
)

// Statement is the handle by which the executions of a parsed statement are recorded without a look-up.
type Statement struct {
	// NormalizedText is empty for an empty statement.
	NormalizedText string
	counters       atomic.Pointer[statementCounters]
}

// NewStatement returns the handle of a statement that the parser has accepted.
func NewStatement(text string) *Statement { return &Statement{NormalizedText: parser.Normalize(text)} }

// NewUnparsedStatement returns the handle for all texts that the parser rejects. Their literals cannot be told from the rest.
func NewUnparsedStatement() *Statement { return &Statement{NormalizedText: unparsedText} }

type statementCounters struct {
	// isEvicted is set once the table no longer has these counters.
	isEvicted atomic.Bool
	slots     [slotCount]slotCounters
}

type slotCounters struct {
	totalNanoseconds atomic.Int64
	buckets          [bucketCount]atomic.Uint32

	errorMutex  sync.Mutex
	errorCounts map[sqlerror.Code]uint64
}

// statementTable holds the latencies of the last minute. An execution that ends while its text is evicted may be lost.
type statementTable struct {
	currentSlot atomic.Uint32

	mutex  sync.Mutex
	byText map[string]*statementCounters
	// slotStarts holds when each slot was last cleared. It and byText are guarded by mutex.
	slotStarts [slotCount]time.Time
}

func (t *statementTable) initialize() {
	t.byText = map[string]*statementCounters{}
	for i := range t.slotStarts {
		t.slotStarts[i] = time.Now()
	}
}

// RecordExecution counts one execution of statement by the session with key. code is empty after a success.
// scans is a group that describes the statement's scans in the slow query log.
func (t *Tracker) RecordExecution(key Key, user string, statement *Statement, duration time.Duration, code sqlerror.Code, scans slog.LogValuer) {
	if statement.NormalizedText == "" {
		return
	}
	counters := statement.counters.Load()
	if counters == nil || counters.isEvicted.Load() {
		counters = t.statements.findCounters(statement)
	}
	slot := &counters.slots[t.statements.currentSlot.Load()]
	slot.buckets[findBucket(duration)].Add(1)
	slot.totalNanoseconds.Add(int64(duration))
	if code != "" {
		slot.errorMutex.Lock()
		slot.errorCounts = addCount(slot.errorCounts, code, 1)
		slot.errorMutex.Unlock()
	}
	if threshold := t.config.SlowQueryThreshold; threshold > 0 && duration >= threshold {
		trace := scans.LogValue()
		t.slowLog.write(len(trace.Group()) > 0, "duration_ms", duration.Milliseconds(), "pid", key.ProcessID, "user", user,
			"sqlstate", string(cmp.Or(code, sqlerror.SuccessfulCompletion)), "scan", trace, "query", statement.NormalizedText)
	}
}

func (t *statementTable) findCounters(statement *Statement) *statementCounters {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	text := statement.NormalizedText
	if t.byText[text] == nil {
		if len(t.byText) >= maxStatementCount {
			t.mergeUnrankedTexts()
		}
		t.byText[text] = &statementCounters{}
	}
	statement.counters.Store(t.byText[text])
	return t.byText[text]
}

// mergeUnrankedTexts moves the executions of most texts to otherText. It keeps the slowest text of each slot, which may
// be the slowest of all once the earlier slots have expired.
func (t *statementTable) mergeUnrankedTexts() {
	_, unranked := rankStatements(t.byText)
	if t.byText[otherText] == nil {
		t.byText[otherText] = &statementCounters{}
	}
	var slowest [slotCount]struct {
		text   string
		bucket int
	}
	for text, counters := range t.byText {
		for i := range slowest {
			if bucket := counters.slots[i].findLastBucket(); text != otherText && bucket >= slowest[i].bucket {
				slowest[i].text, slowest[i].bucket = text, bucket
			}
		}
	}
	keptTexts := map[string]bool{otherText: true}
	for _, statement := range slowest {
		keptTexts[statement.text] = true
	}
	for _, latency := range unranked {
		if counters := t.byText[latency.Text]; !keptTexts[latency.Text] {
			counters.isEvicted.Store(true)
			delete(t.byText, latency.Text)
			for i := range counters.slots {
				t.byText[otherText].slots[i].addCounters(&counters.slots[i])
			}
		}
	}
}

// findLastBucket returns the bucket of the longest execution, or -1.
func (c *slotCounters) findLastBucket() int {
	bucket := bucketCount - 1
	for bucket >= 0 && c.buckets[bucket].Load() == 0 {
		bucket--
	}
	return bucket
}

// addCounters requires the mutex of the table, since it holds the errorMutex of both slots.
func (c *slotCounters) addCounters(other *slotCounters) {
	c.totalNanoseconds.Add(other.totalNanoseconds.Load())
	for bucket := range other.buckets {
		if count := other.buckets[bucket].Load(); count > 0 {
			c.buckets[bucket].Add(count)
		}
	}
	other.errorMutex.Lock()
	defer other.errorMutex.Unlock()
	c.errorMutex.Lock()
	defer c.errorMutex.Unlock()
	for code, count := range other.errorCounts {
		c.errorCounts = addCount(c.errorCounts, code, count)
	}
}

// advanceSlot reuses the oldest slot, and evicts the texts that then have no execution left.
func (t *statementTable) advanceSlot() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	next := (t.currentSlot.Load() + 1) % slotCount
	maps.DeleteFunc(t.byText, func(text string, counters *statementCounters) bool {
		slot := &counters.slots[next]
		slot.totalNanoseconds.Store(0)
		slot.errorMutex.Lock()
		slot.errorCounts = nil
		slot.errorMutex.Unlock()
		for i := range slot.buckets {
			slot.buckets[i].Store(0)
		}
		counters.isEvicted.Store(len(counters.summarize(text).BucketCounts) == 0)
		return counters.isEvicted.Load()
	})
	t.slotStarts[next] = time.Now()
	t.currentSlot.Store(next)
}

// summarize returns all executions, and the time that they cover. The statements that rankStatements does not select share otherText.
func (t *statementTable) summarize() (latencies []*protocol.StatementLatency, windowSeconds float64) {
	t.mutex.Lock()
	byText, windowStart := maps.Clone(t.byText), t.slotStarts[(t.currentSlot.Load()+1)%slotCount]
	t.mutex.Unlock()
	listed, unranked := rankStatements(byText)
	others := &protocol.StatementLatency{Text: otherText}
	for _, latency := range unranked {
		AddLatency(others, latency)
	}
	if len(others.BucketCounts) > 0 {
		listed = append(listed, others)
	}
	return listed, time.Since(windowStart).Seconds()
}

// rankingMeasures has the orders in which the console lists statements: total time, executions, p99 and errors.
var rankingMeasures = []func(*protocol.StatementLatency) float64{
	(*protocol.StatementLatency).GetTotalSeconds,
	func(latency *protocol.StatementLatency) float64 {
		return float64(Histogram(latency.BucketCounts).Count())
	},
	func(latency *protocol.StatementLatency) float64 {
		return Histogram(latency.BucketCounts).FindQuantile(0.99).Seconds()
	},
	func(latency *protocol.StatementLatency) (errorCount float64) {
		for _, count := range latency.ErrorCounts {
			errorCount += float64(count)
		}
		return errorCount
	},
}

// rankStatements selects the first maxSummarizedCount statements by each of rankingMeasures, except otherText.
// Both results are in descending order of total time, which also breaks ties.
func rankStatements(byText map[string]*statementCounters) (selected, unranked []*protocol.StatementLatency) {
	latencies := make([]*protocol.StatementLatency, 0, len(byText))
	for text, counters := range byText {
		latencies = append(latencies, counters.summarize(text))
	}
	slices.SortFunc(latencies, func(a, b *protocol.StatementLatency) int { return cmp.Compare(b.TotalSeconds, a.TotalSeconds) })
	isSelected, values := make([]bool, len(latencies)), make([]float64, len(latencies))
	for _, measure := range rankingMeasures {
		var indexes []int
		for i, latency := range latencies {
			if values[i] = measure(latency); values[i] > 0 && latency.Text != otherText {
				indexes = append(indexes, i)
			}
		}
		slices.SortFunc(indexes, func(a, b int) int { return cmp.Or(cmp.Compare(values[b], values[a]), cmp.Compare(a, b)) })
		for _, i := range indexes[:min(len(indexes), maxSummarizedCount)] {
			isSelected[i] = true
		}
	}
	for i, latency := range latencies {
		if isSelected[i] {
			selected = append(selected, latency)
		} else {
			unranked = append(unranked, latency)
		}
	}
	return selected, unranked
}

// AddLatency adds the executions of latency to sum.
func AddLatency(sum, latency *protocol.StatementLatency) {
	sum.TotalSeconds += latency.TotalSeconds
	for bucket, count := range latency.BucketCounts {
		sum.BucketCounts = Histogram(sum.BucketCounts).Add(bucket, count)
	}
	for code, count := range latency.ErrorCounts {
		sum.ErrorCounts = addCount(sum.ErrorCounts, code, count)
	}
}

// addCount allocates counts if it is nil.
func addCount[Key comparable](counts map[Key]uint64, key Key, count uint64) map[Key]uint64 {
	if counts == nil {
		counts = map[Key]uint64{}
	}
	counts[key] += count
	return counts
}

func (c *statementCounters) summarize(text string) *protocol.StatementLatency {
	latency := &protocol.StatementLatency{Text: text}
	for i := range c.slots {
		slot := &c.slots[i]
		latency.TotalSeconds += time.Duration(slot.totalNanoseconds.Load()).Seconds()
		slot.errorMutex.Lock()
		for code, count := range slot.errorCounts {
			latency.ErrorCounts = addCount(latency.ErrorCounts, string(code), count)
		}
		slot.errorMutex.Unlock()
		for bucket := range slot.buckets {
			latency.BucketCounts = Histogram(latency.BucketCounts).Add(bucket, uint64(slot.buckets[bucket].Load()))
		}
	}
	return latency
}
