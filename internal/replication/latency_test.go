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

func TestBusyLeaderHandsOverOnlyOnce(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.configure = func(config *Config) { config.LoadFollowsLeader = true }
		for index := range c.nodes {
			c.crash(index)
			c.start(index)
		}
		time.Sleep(15 * time.Second)
		findLeader := func() int {
			for index := range c.nodes {
				if c.countLeaders(index) > 0 {
					return index
				}
			}
			require.FailNow(t, "the region has no leader")
			return 0
		}
		delayNode := func(index int, duration time.Duration) {
			c.network.SetDelay(func(from, _ string) time.Duration {
				if from == c.nodes[index].name {
					return slowLinkDelay
				}
				return networkDelay
			})
			time.Sleep(duration)
			c.network.SetDelay(func(string, string) time.Duration { return networkDelay })
			time.Sleep(time.Second)
		}
		first := findLeader()
		for range 5 {
			delayNode(first, 3*time.Second)
			require.Equal(t, first, findLeader(), "a burst of load moved the leadership")
		}
		delayNode(first, 7*time.Second)
		second := findLeader()
		require.NotEqual(t, first, second)
		delayNode(second, time.Minute)
		require.Equal(t, second, findLeader(), "the load has followed the leadership, which moved again")
	})
}
