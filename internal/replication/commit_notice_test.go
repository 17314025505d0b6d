package replication

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func getAppliedIndex(c *testCluster, nodeIndex int) uint64 {
	return c.getHost(nodeIndex).GetReplica(firstRegionID).Status().AppliedIndex
}

func TestTwoWritesToIdleRegionCostTwelveMessages(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		selectMessages := func(m *metrics) prometheus.Counter { return m.messages }
		c.increment(makeKey(0))
		time.Sleep(2 * time.Second)
		before := c.sumMetric(selectMessages)
		c.increment(makeKey(0))
		c.increment(makeKey(0))
		time.Sleep(3 * tickInterval)
		require.Equal(t, getAppliedIndex(c, 0), getAppliedIndex(c, 2))
		time.Sleep(2 * time.Second)
		// Each follower gets two appends and one heartbeat, and answers them.
		require.EqualValues(t, 12, c.sumMetric(selectMessages)-before)
	})
}

func TestFollowerReadDoesNotWaitForHeartbeat(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(0))
		expected := c.increment(makeKey(0))
		time.Sleep(settleTime)
		require.Less(t, getAppliedIndex(c, 2), getAppliedIndex(c, 0))
		start := time.Now()
		require.Equal(t, expected, c.read(2, makeKey(0)))
		require.Less(t, time.Since(start), settleTime)
	})
}

func TestDeferrableProposalSharesEntryOrIsReleased(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		key := makeKey(0)
		first := c.increment(key)
		submitDeferrable := func() {
			c.getHost(0).Submit(Proposal{
				RegionID: firstRegionID, Epoch: protocol.Epoch(c.getRegion(0, key).Epoch), Data: encodeIncrement(key, 0), IsDeferrable: true,
			}, func(Result) {})
		}
		firstIndex := getAppliedIndex(c, 0)
		submitDeferrable()
		time.Sleep(deferralInterval / 2)
		require.Equal(t, first.count+2, c.increment(key).count)
		require.Equal(t, firstIndex+1, getAppliedIndex(c, 0))

		submitDeferrable()
		time.Sleep(2*deferralInterval + settleTime)
		require.Equal(t, firstIndex+2, getAppliedIndex(c, 0))
	})
}
