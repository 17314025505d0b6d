package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

func getAppliedIndex(c *testCluster, nodeIndex int) uint64 {
	return c.getHost(nodeIndex).GetReplica(firstRegionID).Status().AppliedIndex
}

func getCommitIndex(c *testCluster, nodeIndex int) uint64 {
	r := c.getHost(nodeIndex).GetReplica(firstRegionID)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.commitIndex
}

func submitBackground(c *testCluster, key keys.Key) {
	c.getHost(0).Submit(slices.Values([]Proposal{{
		RegionID: firstRegionID, Epoch: protocol.Epoch(c.getRegion(0, key).Epoch), Data: encodeIncrement(key, 0), IsBackground: true,
	}}), func(Result) {})
}

func TestTwoWritesToIdleRegionCostTwelveMessages(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		selectMessages := func(m *metrics) prometheus.Counter { return m.messages }
		c.increment(makeKey(0))
		time.Sleep(2 * time.Second)
		before := c.sumMetric(selectMessages)
		c.increment(makeKey(0))
		c.increment(makeKey(0))
		time.Sleep(5 * tickInterval)
		require.Equal(t, getAppliedIndex(c, 0), getCommitIndex(c, 2))
		time.Sleep(2 * time.Second)
		require.Equal(t, getAppliedIndex(c, 0), getAppliedIndex(c, 2))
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

func TestUrgentWorkDoesNotWaitForBackgroundEntries(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		key := makeKey(0)
		expectedCount := c.increment(key).count
		for range 20 {
			for range 3 {
				submitBackground(c, key)
				time.Sleep(2 * networkDelay)
			}
			start := time.Now()
			c.read(2, key)
			expectedCount += 4
			require.Equal(t, expectedCount, c.increment(key).count)
			require.Equal(t, expectedCount, c.read(1, key).count)
			require.Less(t, time.Since(start), settleTime)
		}
	})
}

func TestBackgroundEntrySendsNoBatch(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(0))
		time.Sleep(2 * time.Second)
		start, firstIndex := time.Now(), getAppliedIndex(c, 0)
		submitBackground(c, makeKey(0))
		time.Sleep(time.Second)
		for nodeIndex := range 3 {
			require.Equal(t, firstIndex+1, getCommitIndex(c, nodeIndex))
			for _, p := range c.getHost(nodeIndex).peers.listPeers() {
				p.outboxMutex.Lock()
				flushTime := p.flushTime
				p.outboxMutex.Unlock()
				require.True(t, flushTime.Before(start), "node %d sent a batch to node %d", nodeIndex, p.nodeID)
			}
		}
	})
}
