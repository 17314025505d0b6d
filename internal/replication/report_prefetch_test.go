package replication

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

// startBeforeLeaderFails starts node 1, which has missed the split that created childID. Node 0, the leader,
// answers its request for reports, and crashes before it has replicated anything.
func (c *testCluster) startBeforeLeaderFails(childID protocol.RegionID) {
	c.configure = func(config *Config) { config.FirstNewRegionID = childID + 1 }
	resumeParent, resumeChild := c.pause(0, firstRegionID), c.pause(0, childID)
	c.network.Heal()
	c.start(1)
	time.Sleep(time.Second)
	require.Nil(c.t, c.getHost(1).GetReplica(childID))
	c.isolate(0)
	resumeParent()
	resumeChild()
	c.crash(0)
	c.network.Reset("node0")
	c.network.Heal()
}

func TestMissedSplitDoesNotWaitForVoterThatFailedAfterRestart(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.crash(1)
		child := c.split(makeKey(1))[1]
		c.increment(makeKey(1))
		c.waitUntilIdle()
		c.startBeforeLeaderFails(child.ID())
		start := time.Now()
		require.EqualValues(t, 2, c.increment(makeKey(1)).count)
		require.Less(t, time.Since(start), failoverTime)
	})
}

func TestMissedSplitDoesNotWaitForNewVoterThatFailedAfterRestart(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.crash(1)
		child := c.split(makeKey(1))[1]
		// Node 3 is in no descriptor that node 1 has, or asks for, before it creates the child.
		c.move(makeKey(1), 0, 3)
		c.increment(makeKey(1))
		c.waitUntilIdle()
		c.configure = func(config *Config) { config.FirstNewRegionID = child.ID() + 1 }
		resume := c.pause(0, firstRegionID)
		c.start(1)
		time.Sleep(2 * time.Second)
		require.Nil(t, c.getHost(1).GetReplica(child.ID()))
		c.crash(3)
		resume()
		start := time.Now()
		require.EqualValues(t, 2, c.increment(makeKey(1)).count)
		require.Less(t, time.Since(start), failoverTime)
	})
}

func TestPrefetchedReportProtectsLostWrite(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		oldDisk := c.nodes[1].disk.CrashClone(vfs.CrashCloneCfg{})
		child := c.split(makeKey(1))[1]
		c.waitUntilIdle()
		c.isolate(2)
		expected := c.increment(makeKey(1))
		c.crash(1)
		c.nodes[1].disk = oldDisk
		c.network.Reset("node2")
		c.startBeforeLeaderFails(child.ID())
		time.Sleep(longOutage)
		for index := 1; index <= 2; index++ {
			require.False(t, c.getHost(index).GetReplica(child.ID()).Status().IsLeader)
		}
		c.start(0)
		require.Equal(t, expected, c.read(2, makeKey(1)))
	})
}

func TestSuccessorOfStoppedReplicaIgnoresPrefetchedReport(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.configure = func(config *Config) { config.FirstNewRegionID = firstRegionID + 1 }
		c.restart(2)
		time.Sleep(time.Second)
		stopped, resume := c.getHost(2).GetReplica(firstRegionID), c.pause(2, firstRegionID)
		stopped.stop()
		resume()
		c.network.Partition([]string{"node1"}, []string{"node2"})
		c.increment(makeKey(0))
		require.NoError(t, c.deliverChunk(2, c.captureChunk(firstRegionID, 2)))
		time.Sleep(2 * failoverTime)
		require.True(t, c.getHost(2).GetReplica(firstRegionID).Status().IsRecovering)
	})
}
