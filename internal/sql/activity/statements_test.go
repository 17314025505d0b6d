package activity

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

func TestQuantilesAreWithinAnEighth(t *testing.T) {
	for duration := 4 * bucketUnit; duration < 7*time.Minute; duration += duration / 20 {
		histogram := Histogram{}.Add(0, 98).Add(findBucket(duration), 2)
		require.InEpsilon(t, duration, histogram.FindQuantile(0.99), 0.125)
		require.Less(t, histogram.FindQuantile(0.98), bucketUnit)
	}
}

func TestStatisticsAreBoundedAndExpire(t *testing.T) {
	tracker := NewTracker(Config{})
	first := NewStatement("SELECT 1")
	tracker.RecordExecution(Key{}, "", first, time.Second, "", noScans{})
	tracker.RecordExecution(Key{}, "", NewStatement("SELECT 2"), time.Second, sqlerror.QueryCanceled, noScans{})
	tracker.RecordExecution(Key{}, "", NewUnparsedStatement(), time.Microsecond, sqlerror.SyntaxError, noScans{})
	for i := range maxStatementCount + 9 {
		tracker.RecordExecution(Key{}, "", NewStatement(fmt.Sprint("SELECT column", i)), time.Millisecond, "", noScans{})
	}
	describe := func() (lines []string) {
		latencies, _ := tracker.statements.summarize()
		for _, latency := range latencies {
			if !strings.Contains(latency.Text, "column") {
				lines = append(lines, fmt.Sprintf("%s: %d, %v", latency.Text, Histogram(latency.BucketCounts).Count(), latency.ErrorCounts))
			}
		}
		return lines
	}
	for range slotCount {
		require.Equal(t, []string{"SELECT ?: 2, map[57014:1]", unparsedText + ": 1, map[42601:1]", otherText + ": 910, map[]"}, describe())
		tracker.statements.advanceSlot()
	}
	require.Empty(t, describe())
	tracker.RecordExecution(Key{}, "", first, time.Second, "", noScans{})
	require.Equal(t, []string{"SELECT ?: 1, map[]"}, describe())
}

func TestSummaryCountsErrorsBeyondItsLimit(t *testing.T) {
	tracker := NewTracker(Config{})
	for i := range 3 * maxSummarizedCount {
		tracker.RecordExecution(Key{}, "", NewStatement(fmt.Sprint("SELECT column", i)), time.Millisecond, sqlerror.UndefinedColumn, noScans{})
	}
	latencies, _ := tracker.statements.summarize()
	var errorCount uint64
	for _, latency := range latencies {
		errorCount += latency.ErrorCounts[string(sqlerror.UndefinedColumn)]
	}
	require.EqualValues(t, 3*maxSummarizedCount, errorCount)
}

func TestSummaryHasTheSlowestAndTheMostFrequentStatement(t *testing.T) {
	for _, textCount := range []int{2 * maxSummarizedCount, 5 * maxStatementCount} {
		tracker, executionCount := NewTracker(Config{}), 0
		record := func(text string, count int, duration time.Duration) {
			for range count {
				tracker.RecordExecution(Key{}, "", NewStatement(text), duration, "", noScans{})
			}
			executionCount += count
		}
		for i := range 2 * textCount {
			if record(fmt.Sprint("SELECT column", i), 4, 100*time.Millisecond); i == textCount {
				record("SELECT slowest", 1, 200*time.Millisecond)
				record("SELECT frequent", 10, time.Millisecond)
			}
		}
		counts := countExecutions(tracker)
		require.Equal(t, 1, counts["SELECT slowest"])
		require.Equal(t, 10, counts["SELECT frequent"])
		for _, count := range counts {
			executionCount -= count
		}
		require.Zero(t, executionCount)
		require.LessOrEqual(t, len(tracker.statements.byText), maxStatementCount)
	}
}

func TestSummaryHasTheSlowestStatementAfterSlowerOnesExpire(t *testing.T) {
	tracker := NewTracker(Config{})
	recordTexts := func(prefix string, textCount int, duration time.Duration) {
		for i := range textCount {
			tracker.RecordExecution(Key{}, "", NewStatement(fmt.Sprint(prefix, i)), duration, "", noScans{})
		}
	}
	recordTexts("SELECT expired", 2*maxSummarizedCount, time.Minute)
	tracker.statements.advanceSlot()
	recordTexts("SELECT slowest", 1, time.Second)
	recordTexts("SELECT column", 2*maxStatementCount, time.Millisecond)
	for range slotCount - 1 {
		tracker.statements.advanceSlot()
	}
	require.Equal(t, 1, countExecutions(tracker)["SELECT slowest0"])
}

// countExecutions returns the execution count of each text of the summary.
func countExecutions(tracker *Tracker) map[string]int {
	latencies, _ := tracker.statements.summarize()
	counts := map[string]int{}
	for _, latency := range latencies {
		counts[latency.Text] = int(Histogram(latency.BucketCounts).Count())
	}
	return counts
}

func BenchmarkRecordNewText(b *testing.B) {
	tracker := NewTracker(Config{})
	for i := 0; b.Loop(); i++ {
		tracker.RecordExecution(Key{}, "", NewStatement(fmt.Sprint("SELECT column", i)), time.Millisecond, "", noScans{})
	}
}

func TestSlowLogIsRateLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		tracker := NewTracker(Config{SlowQueryThreshold: time.Second, Logger: slog.New(slog.NewTextHandler(&output, nil))})
		statement := NewStatement("SELECT 'secret'")
		tracker.RecordExecution(Key{}, "ann", statement, time.Second-1, "", noScans{})
		require.Empty(t, output.String())
		for range slowLogBurst + 7 {
			tracker.RecordExecution(Key{ProcessID: 5}, "ann", statement, time.Second, "", noScans{})
		}
		time.Sleep(time.Second)
		tracker.RecordExecution(Key{ProcessID: 5}, "ann", statement, time.Minute, sqlerror.QueryCanceled, noScans{})
		require.Equal(t, slowLogBurst+1, strings.Count(output.String(), "\n"))
		require.Contains(t, output.String(), `msg="slow query" duration_ms=60000 pid=5 user=ann sqlstate=57014 query="SELECT ?" skipped_count=7`)
	})
}

func BenchmarkRecordExecution(b *testing.B) {
	tracker, statement := NewTracker(Config{SlowQueryThreshold: time.Second}), NewStatement("BEGIN")
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			tracker.RecordExecution(Key{}, "", statement, time.Millisecond, "", noScans{})
		}
	})
}

type noScans struct{}

func (noScans) LogValue() slog.Value { return slog.GroupValue() }
