package replication

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

func TestProposalsShareEntriesAndGetTheirOwnResults(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		regions := c.splitEvenly(2)
		var proposals []Proposal
		for i := range 100 {
			region := regions[i%2]
			proposals = append(proposals, Proposal{
				RegionID: region.ID(), Epoch: protocol.Epoch(region.Epoch), Data: encodeIncrement(makeKey(i%2), 0),
			})
		}
		time.Sleep(settleTime)
		selectEntries := func(m *metrics) prometheus.Counter { return m.entries }
		entryCount := c.sumMetric(selectEntries)
		for i, result := range c.getHost(0).ProposeAll(t.Context(), proposals) {
			require.Equal(t, Result{Value: counter{count: uint64(i/2 + 1)}}, result)
		}
		require.Less(t, c.sumMetric(selectEntries)-entryCount, len(proposals)/2)
	})
}

func TestProposalRejections(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		valid := Proposal{RegionID: firstRegionID, Epoch: 1, Data: encodeIncrement(makeKey(0), 0)}
		_, err := c.getHost(1).Propose(t.Context(), valid)
		requireRejection(t, err, codeNotLeader)
		_, err = c.getHost(3).Propose(t.Context(), valid)
		requireRejection(t, err, codeNotFound)
		_, err = c.getHost(0).Propose(t.Context(), Proposal{RegionID: firstRegionID, Epoch: 1, Data: make([]byte, MaxProposalSize+1)})
		require.ErrorContains(t, err, "exceeds the limit")
		require.Zero(t, c.read(1, makeKey(0)))
		require.EqualValues(t, c.nodes[0].id, c.getHost(1).FindRoutes(keys.FullSpan())[0].LeaderNodeId)
	})
}

func TestOverwrittenProposalIsRejected(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(0))
		c.isolate(0)
		results := c.submitIncrement(0, c.getRegion(0, makeKey(0)), makeKey(0))
		c.forceElection(1, firstRegionID)
		c.network.Heal()
		requireRejection(t, (<-results).Err, codeNotLeader)
		require.EqualValues(t, 1, c.read(0, makeKey(0)).count)
	})
}

func TestProposalWithoutQuorumHasUnknownOutcome(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(0))
		c.network.Block("node1", "node0")
		c.network.Block("node2", "node0")
		require.ErrorIs(t, (<-c.submitIncrement(0, c.getRegion(0, makeKey(0)), makeKey(0))).Err, ErrOutcomeUnknown)
		require.EqualValues(t, 2, c.read(1, makeKey(0)).count, "the followers commit the entry under a new leader")
	})
}

func TestWriteBehindSplitIsRejectedAtApply(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		key := makeKey(5)
		c.increment(key)
		parent := c.getRegion(0, key)
		go c.split(makeKey(1))
		time.Sleep(networkDelay / 2)
		requireRejection(t, (<-c.submitIncrement(0, parent, key)).Err, codeStaleEpoch)
		for index := range 3 {
			require.EqualValues(t, 1, c.read(index, key).count)
		}
	})
}

func TestRequestAheadOfReplicaIsRejected(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		host, ahead := c.getHost(0), newNextDescriptor(c.getRegion(0, makeKey(0)))
		requireRejection(t, (<-c.submitIncrement(0, ahead, makeKey(0))).Err, codeStaleEpoch)
		reads := []Read{{Replica: host.GetReplica(firstRegionID), Region: ahead}}
		host.PassBarrier(t.Context(), c.getTimestamp(), reads, BarrierOptions{})
		requireRejection(t, reads[0].Err, codeStaleEpoch)
	})
}

func TestCommitTimestampExceedsEarlierReads(t *testing.T) {
	key := makeKey(5)
	for name, change := range map[string]func(c *testCluster){
		"same term and epoch": func(*testCluster) {},
		"new leader":          func(c *testCluster) { c.setLeader(c.getRegion(0, key).ID(), 1) },
		"split":               func(c *testCluster) { c.split(key) },
		"merge": func(c *testCluster) {
			_, err := c.tryMerge(0, makeKey(0))
			require.NoError(c.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runVoters(t, func(t *testing.T, c *testCluster) {
				// Both regions, and the next leader, have valid lower bounds from before the read.
				right := c.splitEvenly(2)[1]
				for _, index := range []int{1, 0} {
					c.setLeader(right.ID(), index)
					c.increment(makeKey(0))
					c.increment(key)
				}
				readTS := c.getTimestamp()
				_, err := c.tryRead(2, key, readTS)
				require.NoError(t, err)
				change(c)
				require.Greater(t, c.increment(key).commitTS, readTS)
			})
		})
	}
}

func TestLateLowerBoundDoesNotLowerMaxReadTimestamp(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.closeOracleGate()
		results := c.submitIncrement(0, c.getRegion(0, makeKey(0)), makeKey(0))
		readTS := c.getTimestamp()
		value, err := c.tryRead(1, makeKey(0), readTS)
		require.NoError(t, err)
		require.Zero(t, value)
		c.openOracleGate()
		require.Greater(t, (<-results).Value.(counter).commitTS, readTS)
	})
}

func TestLowerBoundRequestedInEarlierTermIsDiscarded(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		region := c.getRegion(0, makeKey(0))
		c.closeOracleGate()
		rejected := c.submitIncrement(0, region, makeKey(0))
		c.setLeader(firstRegionID, 1)
		requireRejection(t, (<-rejected).Err, codeNotLeader)
		readTS := c.getTimestamp()
		_, err := c.tryRead(1, makeKey(0), readTS)
		require.NoError(t, err)
		c.setLeader(firstRegionID, 0)
		results := c.submitIncrement(0, region, makeKey(0))
		c.openOracleGate()
		require.Greater(t, (<-results).Value.(counter).commitTS, readTS)
	})
}

func TestChangeFeedReportsSplitsLeadersSizesAndRemovals(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		host := c.getHost(1)
		takeChanges := func() []Status {
			time.Sleep(settleTime)
			<-host.Changes()
			return host.TakeChanges()
		}
		takeChanges()
		right := c.splitEvenly(2)[1]
		require.Len(t, takeChanges(), 2)
		c.setLeader(right.ID(), 1)
		changes := takeChanges()
		require.Len(t, changes, 1)
		require.True(t, changes[0].IsLeader)
		c.incrementWithPadding(makeKey(1), 1000)
		require.Greater(t, takeChanges()[0].Attributes.SizeBytes, int64(1000))
		c.increment(makeKey(1))
		require.Empty(t, host.TakeChanges(), "a small change of size is not reported")
		c.move(makeKey(1), 1, 3)
		require.True(t, takeChanges()[0].IsRemoved)
	})
}
