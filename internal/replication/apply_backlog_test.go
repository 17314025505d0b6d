package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFollowerAppliesEntriesTogether(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		const writeCount, writesPerTick = 120, 4
		c.increment(makeKey(0))
		c.waitUntilIdle()
		appliedIndexes := map[uint64]bool{}
		for range writeCount {
			c.increment(makeKey(0))
			time.Sleep(tickInterval / writesPerTick)
			appliedIndexes[getAppliedIndex(c, 1)] = true
			require.LessOrEqual(t, getAppliedIndex(c, 0)-getAppliedIndex(c, 1), uint64((applyIntervalTicks+1)*writesPerTick))
		}
		require.LessOrEqual(t, len(appliedIndexes), writeCount/writesPerTick/applyIntervalTicks+2)
		c.waitUntilIdle()
		require.Equal(t, getAppliedIndex(c, 0), getAppliedIndex(c, 1))
	})
}

func TestFollowerAppliesItsBacklogForARead(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		for range 2 * applyIntervalTicks {
			c.increment(makeKey(0))
			expected := c.increment(makeKey(0))
			start := time.Now()
			require.Equal(t, expected, c.read(1, makeKey(0)))
			require.Less(t, time.Since(start), tickInterval/4)
			time.Sleep(tickInterval)
		}
	})
}
