package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// K34: each idle region of a leader with a slow disk took up to three ticks to change its leader.
func TestIdleRegionsOfSlowLeaderAreReplacedWithinATick(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		const regionCount = 4
		c.splitEvenly(regionCount)
		c.waitUntilIdle()
		c.stallDisk(0)
		time.Sleep((diskProbeTicks + slowSyncTicks + 1) * tickInterval)
		for index := range regionCount {
			_, err := c.tryIncrement(0, makeKey(index), 0)
			requireRejection(t, err, codeNotLeader)
			time.Sleep(tickInterval / 2)
			require.Equal(t, index+1, c.countLeaders(1, 2))
		}
	})
}

func TestSlowLeaderEndsProposalsWithinATickOfNoticing(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(0))
		c.stallDisk(0)
		start := time.Now()
		_, err := c.tryIncrement(0, makeKey(0), 0)
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		require.Less(t, time.Since(start), (slowSyncTicks+1)*tickInterval+tickInterval/2)
	})
}
