package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

const testResumeEpoch = 7 << protocol.TimelineBits

func (c *testCluster) haltRegion(resumeEpoch uint64, indexes ...int) {
	for _, index := range indexes {
		request := &protocol.HaltRegionsRequest{ResumeEpoch: resumeEpoch, RegionIds: []uint64{uint64(firstRegionID)}}
		_, err := c.getHost(index).handleHaltRegions(c.t.Context(), request)
		require.NoError(c.t, err)
	}
}

// resumeOn continues the first region from the log of the node at index, with the nodes at keptIndexes.
func (c *testCluster) resumeOn(index int, resumeEpoch uint64, keptIndexes ...int) error {
	listed, err := c.getHost(index).handleListReplicas(c.t.Context(), nil)
	require.NoError(c.t, err)
	summary := listed.Replicas[0]
	resumption := &protocol.Resumption{RegionId: uint64(firstRegionID), LastTerm: summary.LastTerm, LastIndex: summary.LastIndex}
	for _, kept := range keptIndexes {
		resumption.ReplicaIds = append(resumption.ReplicaIds, summary.Region.FindReplica(c.nodes[kept].id).ReplicaId)
	}
	request := &protocol.ResumeRegionsRequest{ResumeEpoch: resumeEpoch, Resumptions: []*protocol.Resumption{resumption}}
	_, err = c.getHost(index).handleResumeRegions(c.t.Context(), request)
	return err
}

// resumeRegion continues the first region from the log of the first of its remaining nodes.
func (c *testCluster) resumeRegion(indexes ...int) {
	c.haltRegion(testResumeEpoch, indexes...)
	require.NoError(c.t, c.resumeOn(indexes[0], testResumeEpoch, indexes...))
}

func TestHaltOutlastsRestartsAndReturnOfAllVoters(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		previous := c.increment(makeKey(0))
		c.haltRegion(testResumeEpoch, 0, 1)
		for _, stop := range []func(int){c.kill, c.stop, c.crash} {
			stop(1)
			c.start(1)
			time.Sleep(2 * failoverTime)
			require.Zero(t, c.countLeaders(0, 1, 2))
		}
		require.NoError(t, c.resumeOn(0, testResumeEpoch, 0, 1))
		c.requireCommitsAtOnce(previous)
	})
}

func TestOnlyLatestHaltResumesRegion(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		previous := c.increment(makeKey(0))
		require.ErrorContains(t, c.resumeOn(0, testResumeEpoch, 0, 1), "has changed since it was halted")
		c.haltRegion(2*testResumeEpoch, 0, 1)
		c.haltRegion(testResumeEpoch, 0, 1)
		require.ErrorContains(t, c.resumeOn(0, testResumeEpoch, 0, 1), "has changed since it was halted")
		require.NoError(t, c.resumeOn(0, 2*testResumeEpoch, 0, 1))
		c.requireCommitsAtOnce(previous)
	})
}

// After its power loss, the survivor does not know that its last entry is committed.
func TestResumptionCommitsWholeLogDurably(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.isolate(2)
		expected := c.increment(makeKey(0))
		c.crash(0)
		c.restart(1)
		c.network.Reset("node2")
		c.network.Heal()
		c.resumeRegion(1, 2)
		c.restart(1)
		c.restart(2)
		_, leader := c.waitForLeader(makeKey(0))
		require.Len(t, leader.Region.Replicas, 2)
		require.Equal(t, expected, c.read(2, makeKey(0)))
	})
}

func TestRemovedVoterPassesNoBarrierByComparison(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.isolate(1)
		for range 4 {
			c.increment(makeKey(0))
		}
		time.Sleep(2 * failoverTime)
		defer c.pause(0, firstRegionID)()
		c.crash(2)
		c.resumeRegion(1)
		c.waitUntil("node 1 leads", func() bool { return c.countLeaders(1) == 1 })
		c.network.Reset("node1")
		c.network.Heal()
		for range 20 {
			_, err := c.tryReadWithOptions(0, makeKey(0), c.getTimestamp(), BarrierOptions{IsDataOnly: true})
			require.Error(t, err)
			time.Sleep(tickInterval)
		}
	})
}

// Node 1 applies a split only after its region has resumed. The child has a quorum without it.
func TestChildOfHaltedReplicaIsNotHalted(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.isolate(1)
		c.splitEvenly(2)
		c.restart(1)
		c.haltRegion(testResumeEpoch, 0, 1, 2)
		c.network.Heal()
		require.NoError(t, c.resumeOn(0, testResumeEpoch, 0, 1, 2))
		c.waitUntil("both replicas of node 1 vote", func() bool {
			replicas := c.getHost(1).index.listReplicas()
			return len(replicas) == 2 && !replicas[0].Status().IsRecovering && !replicas[1].Status().IsRecovering
		})
	})
}
