package admission

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runThrottled runs statementCount statements for a second, in batches of one quantum. It returns the
// most that were past their first batches and computed at once, and the fewest batches of one.
func runThrottled(t *testing.T, statementCount, otherBusyCount int) (maxRunningCount, minBatchCount int64) {
	var runningCount atomic.Int64
	throttle := &Throttle{maxBusyCount: 2, countBusy: func() int { return int(runningCount.Load()) + otherBusyCount + 1 }}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	batchCounts := make([]int64, statementCount)
	var statements sync.WaitGroup
	for i := range batchCounts {
		statements.Go(func() {
			statement := &ThrottledStatement{Throttle: throttle}
			defer statement.Close()
			// The offset keeps the statements from checking at the same instant.
			for time.Sleep(time.Duration(i) * time.Microsecond); ctx.Err() == nil; statement.Yield(ctx) {
				runningCount.Add(1)
				time.Sleep(Quantum)
				runningCount.Add(-1)
				batchCounts[i]++
			}
		})
	}
	for time.Sleep(100 * time.Millisecond); ctx.Err() == nil; time.Sleep(Quantum) {
		if count := runningCount.Load(); ctx.Err() == nil {
			maxRunningCount = max(maxRunningCount, count)
		}
	}
	statements.Wait()
	time.Sleep(2 * Quantum)
	require.Zero(t, throttle.longCount.Load())
	return maxRunningCount, slices.Min(batchCounts)
}

func TestThrottleBoundsRunningStatementsAndStarvesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		maxRunningCount, minBatchCount := runThrottled(t, 16, 0)
		require.LessOrEqual(t, maxRunningCount, int64(3))
		require.Greater(t, minBatchCount, int64(2*minTimedCheckCount))
	})
}

func TestThrottleParksNothingWithoutAnOverloadOfLongStatements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, minBatchCount := runThrottled(t, 2, 100)
		require.GreaterOrEqual(t, minBatchCount, int64(time.Second/Quantum))
	})
}

func TestStatementThatWasLongParksAtOnceInAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := &Throttle{maxBusyCount: 1, countBusy: func() int { return 100 }}
		for longCount, expectedWait := range map[int64]time.Duration{overloadFactor: 0, overloadFactor + 1: maxWakeInterval} {
			throttle.longCount.Store(longCount)
			statement, startTime := &ThrottledStatement{Throttle: throttle}, time.Now()
			statement.Begin(t.Context(), startTime)
			require.Equal(t, expectedWait, time.Since(startTime))
			require.False(t, statement.IsLong(), "it has not computed yet")
			statement.Close()
			require.Equal(t, longCount, throttle.longCount.Load())
		}
	})
}
