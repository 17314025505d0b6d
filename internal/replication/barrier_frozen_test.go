package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFrozenRegionServesRowsWhileItsMergeIsUndecided(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.beginMerge()
		for index := range 3 {
			value, err := c.tryReadWithOptions(index, makeKey(1), c.getTimestamp(), dataOnly)
			require.NoError(t, err)
			require.EqualValues(t, 1, value.count)
		}
	})
}

func TestFrozenRegionServesNoRowsAfterACommitThatItsNodeLacks(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		left, _, commit := c.beginMerge()
		defer c.pause(2, left.ID())()
		require.NoError(t, c.getHost(0).proposeAdminCommand(t.Context(), left.ID(), commit))
		c.increment(makeKey(1))
		_, err := c.tryReadWithOptions(2, makeKey(1), c.getTimestamp(), dataOnly)
		require.ErrorContains(t, err, "frozen")
	})
}

func TestFrozenRegionServesNoRowsAfterAnAbort(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		left, right, _ := c.beginMerge()
		defer c.pause(2, right.ID())()
		c.getHost(0).GetReplica(left.ID()).endAdmin()
		for c.getHost(0).GetReplica(right.ID()).Status().IsFrozen {
			time.Sleep(networkDelay)
		}
		c.increment(makeKey(1))
		_, err := c.tryReadWithOptions(2, makeKey(1), c.getTimestamp(), dataOnly)
		require.ErrorContains(t, err, "frozen")
	})
}
