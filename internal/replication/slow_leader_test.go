package replication

import (
	"fmt"
	"slices"
	"sync/atomic"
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

// K1471: each leader in turn was the only node with an overdue sync, and yielded to one whose disk was as slow.
func TestEquallySlowDisksChangeNoLeader(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		const syncDuration, cycleLength = 350 * time.Millisecond, 3
		c.increment(makeKey(0))
		_, before := c.waitForLeader(makeKey(0))
		for index, node := range c.nodes {
			var syncCount atomic.Int64
			node.beforeSync.Store(new(func() {
				// Some syncs wait for another write of the engine.
				if count := int(syncCount.Add(1)); count >= cycleLength && count%cycleLength == index%cycleLength {
					time.Sleep(syncDuration)
				}
				time.Sleep(syncDuration)
			}))
			defer node.beforeSync.Store(nil)
		}
		for range 20 {
			_, err := c.tryIncrement(0, makeKey(0), 0)
			require.NoError(t, err)
		}
		_, after := c.waitForLeader(makeKey(0))
		require.Equal(t, before.Term, after.Term)

		c.stallDisk(0)
		c.waitUntil("a follower replaces the stalled leader", func() bool { return c.countLeaders(1, 2) > 0 })
	})
}

// K1474: one follower with long syncs kept any slow leader, however much slower that was.
func TestSlowLeaderIsReplacedBesideLessSlowFollowers(t *testing.T) {
	for _, syncMilliseconds := range [][]int{{900, 260, 0}, {600, 300, 0}, {900, 260, 260}} {
		t.Run(fmt.Sprint(syncMilliseconds), func(t *testing.T) {
			runVoters(t, func(t *testing.T, c *testCluster) {
				c.increment(makeKey(0))
				for index, milliseconds := range slices.Backward(syncMilliseconds) {
					time.Sleep(2 * time.Second) // The followers report their syncs before the leader's disk is slow.
					c.nodes[index].beforeSync.Store(new(func() { time.Sleep(time.Duration(milliseconds) * time.Millisecond) }))
					defer c.nodes[index].beforeSync.Store(nil)
				}
				for deadline := time.Now().Add(10 * time.Second); c.countLeaders(1, 2) == 0; time.Sleep(tickInterval) {
					require.True(t, time.Now().Before(deadline), "the leader has not been replaced")
					_, _ = c.tryIncrement(0, makeKey(0), 0) // It fails once the leader yields.
				}
			})
		})
	}
}
