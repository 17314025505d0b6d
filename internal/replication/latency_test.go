package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const slowLinkDelay = 150 * time.Millisecond

func TestNodeOnSlowLinkHandsOverItsLeaderships(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.splitEvenly(4)
		c.waitUntilIdle()
		c.network.SetDelay(func(from, _ string) time.Duration {
			if from == "node0" {
				return slowLinkDelay
			}
			return networkDelay
		})
		time.Sleep(2 * time.Second)
		require.Zero(t, c.countLeaders(0))
		require.Error(t, c.getHost(0).TransferLeader(t.Context(), firstRegionID, c.nodes[0].id))

		c.network.SetDelay(func(string, string) time.Duration { return networkDelay })
		time.Sleep((slowLatencyHoldTicks + 10) * tickInterval)
		require.NoError(t, c.getHost(0).TransferLeader(t.Context(), firstRegionID, c.nodes[0].id))
	})
}

func TestUniformlySlowNetworkMovesNoLeadership(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.waitUntilIdle()
		c.network.SetDelay(func(string, string) time.Duration { return slowLinkDelay })
		time.Sleep(5 * time.Second)
		require.True(t, c.getHost(0).GetReplica(firstRegionID).Status().IsLeader)
	})
}
