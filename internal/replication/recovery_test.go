package replication

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/storage"
	"tessel/internal/timeouts"
)

// longOutage exceeds every timeout of the package.
const longOutage = time.Minute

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

func TestInventoryReportProtectsLostWrite(t *testing.T) {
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

func TestSuccessorOfStoppedReplicaIgnoresInventoryReport(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.crash(2)
		childID := c.split(makeKey(1))[1].ID()
		c.configure = func(config *Config) { config.FirstNewRegionID = childID + 1 }
		c.start(2)
		c.read(2, makeKey(1))
		stopped, resume := c.getHost(2).GetReplica(childID), c.pause(2, childID)
		stopped.stop()
		resume()
		c.network.Partition([]string{"node1"}, []string{"node2"})
		c.increment(makeKey(1))
		require.NoError(t, c.deliverChunk(2, c.captureChunk(childID, 2)))
		time.Sleep(2 * failoverTime)
		require.True(t, c.getHost(2).GetReplica(childID).Status().IsRecovering)
	})
}

func TestRestartDoesNotWaitForReplacedVoter(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.configure = func(config *Config) {
			config.IsReplaced = func(id protocol.NodeID) bool { return id == c.nodes[0].id }
		}
		c.increment(makeKey(0))
		c.crash(0)
		c.restart(1)
		start := time.Now()
		c.increment(makeKey(0))
		require.Less(t, time.Since(start), failoverTime)
	})
}

func TestH42EmptyDiskAtOldAddressDoesNotVote(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.isolate(2)
		expected := c.increment(makeKey(0))
		c.crash(0)
		c.crash(1)
		oldID, node := c.nodes[1].id, c.nodes[1]
		node.disk, node.id = vfs.NewCrashableMem(), oldID+100
		c.start(1)
		c.network.Reset("node2")
		c.network.Heal()
		time.Sleep(longOutage)
		require.Zero(t, c.countLeaders(1, 2))

		c.configure = func(config *Config) { config.IsReplaced = func(id protocol.NodeID) bool { return id == oldID } }
		c.start(0)
		c.waitUntil("the voter is replaced", func() bool {
			leaderIndex, _ := c.waitForLeader(makeKey(0))
			_, err := c.getHost(leaderIndex).MoveReplica(t.Context(), firstRegionID, oldID, node.id)
			return err == nil
		})
		require.Equal(t, expected, c.read(1, makeKey(0)))
	})
}

// loseAcknowledgedWrite commits an increment on nodes 0 and 1 only, and stops node 1 with a disk that lacks it.
func (c *testCluster) loseAcknowledgedWrite() counter {
	c.increment(makeKey(0))
	c.waitUntilIdle()
	oldDisk := c.nodes[1].disk.CrashClone(vfs.CrashCloneCfg{})
	c.isolate(2)
	expected := c.increment(makeKey(0))
	c.crash(1)
	c.nodes[1].disk = oldDisk
	c.network.Reset("node2")
	return expected
}

func TestOldDiskWaitsForUnreachableVoter(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		expected := c.loseAcknowledgedWrite()
		c.crash(0)
		c.network.Heal()
		c.start(1)
		time.Sleep(longOutage)
		require.Zero(t, c.countLeaders(1, 2))
		c.start(0)
		require.Equal(t, expected, c.read(1, makeKey(0)))
	})
}

func TestOldDiskNeverVotesBelowReportedCommit(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		expected := c.loseAcknowledgedWrite()
		// Node 0 reports its log, but replicates nothing before it fails.
		resume := c.pause(0, firstRegionID)
		c.network.Heal()
		c.start(1)
		time.Sleep(time.Second)
		c.isolate(0)
		resume()
		c.crash(0)
		c.network.Reset("node0")
		c.network.Heal()
		time.Sleep(longOutage)
		require.Zero(t, c.countLeaders(1, 2))
		c.start(0)
		require.Equal(t, expected, c.read(2, makeKey(0)))
	})
}

func TestOldDiskDoesNotElectInConfigurationThatItHasLeft(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		key := makeKey(0)
		c.increment(key)
		c.waitUntilIdle()
		oldDisk := c.nodes[0].disk.CrashClone(vfs.CrashCloneCfg{})
		// Node 1 misses the move from node 2 to node 3, and a write that only nodes 0 and 3 have.
		resume := c.pause(1, firstRegionID)
		c.move(key, 2, 3)
		expected := c.increment(key)
		time.Sleep(settleTime)
		c.crash(0)
		c.nodes[0].disk = oldDisk
		c.getHost(1).GetReplica(firstRegionID).inbox.take(nil)
		c.network.Partition([]string{"node3"}, []string{"node0", "node1"})
		resume()
		c.start(0)
		time.Sleep(longOutage)
		require.Zero(t, c.countLeaders(0, 1))
		c.network.Heal()
		require.Equal(t, expected, c.read(0, key))
	})
}

func TestPowerLossAfterMoveDoesNotBlockRecovery(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		key := makeKey(0)
		expected := c.increment(key)
		c.move(key, 2, 3)
		time.Sleep(settleTime)
		// The removed replica's tombstone is durable, but no other node has synced the removal as applied.
		require.NoError(t, c.getHost(2).logWriter.sync(t.Context()))
		survivors := []int{0, 1, 3}
		for _, index := range survivors {
			c.crash(index)
		}
		for _, index := range survivors {
			c.start(index)
			require.True(t, isMoving(c.getRegion(index, key)))
		}
		require.Equal(t, expected, c.read(3, key))
	})
}

func TestOldDiskCatchesUpUnderSameLeader(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		expected := c.loseAcknowledgedWrite()
		c.network.Heal()
		c.start(1)
		require.Equal(t, expected, c.read(1, makeKey(0)))
	})
}

func TestOldDiskWaitsForVoterThatItSuspectedWhenCopied(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(0))
		c.network.Partition([]string{"node0"}, []string{"node1"})
		time.Sleep(failoverTime)
		oldDisk := c.nodes[1].disk.CrashClone(vfs.CrashCloneCfg{})
		c.network.Heal()
		c.isolate(2)
		expected := c.increment(makeKey(0))
		c.crash(1)
		c.nodes[1].disk = oldDisk
		c.network.Reset("node2")
		c.crash(0)
		c.network.Heal()
		c.start(1)
		time.Sleep(longOutage)
		require.Zero(t, c.countLeaders(1, 2))
		c.start(0)
		require.Equal(t, expected, c.read(1, makeKey(0)))
	})
}

// requireCommitsAtOnce checks that the two nodes that are up form a quorum.
func (c *testCluster) requireCommitsAtOnce(previous counter) {
	start := time.Now()
	require.Equal(c.t, previous.count+1, c.increment(makeKey(0)).count)
	require.Less(c.t, time.Since(start), failoverTime)
}

// stop ends the node cleanly, and reboots its machine.
func (c *testCluster) stop(index int) {
	node := c.nodes[index]
	node.config.Client.Close()
	node.config.Server.Close()
	c.getHost(index).Close()
	require.NoError(c.t, node.config.Engine.Close())
	node.bootMemory = vfs.NewCrashableMem()
}

func (c *testCluster) abandon(index, abandonedIndex int) *protocol.AbandonPeerResponse {
	response, err := c.getHost(index).handleAbandonPeer(c.t.Context(), &protocol.AbandonPeerRequest{Peer: c.nodes[abandonedIndex].config.Address})
	require.NoError(c.t, err)
	return response
}

func (c *testCluster) getWaitReason(index int) string {
	return c.getHost(index).GetReplica(firstRegionID).Status().WaitReason
}

func TestProofOfCurrentDiskReplacesReportOfLostVoter(t *testing.T) {
	for name, stop := range map[string]func(*testCluster){
		"mirror": func(c *testCluster) { c.kill(1) },
		"seal":   func(c *testCluster) { c.stop(1) },
		"fence": func(c *testCluster) {
			time.Sleep(2 * timeouts.FenceTicks * tickInterval)
			c.restart(1)
			c.crash(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runVoters(t, func(t *testing.T, c *testCluster) {
				previous := c.increment(makeKey(0))
				c.crash(0)
				stop(c)
				c.start(1)
				c.requireCommitsAtOnce(previous)
			})
		})
	}
}

func TestMirrorRevealsOldDisk(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		bootMemory := c.nodes[1].bootMemory
		c.loseAcknowledgedWrite()
		c.nodes[1].bootMemory = bootMemory // It has all syncs of the run.
		c.crash(0)
		c.network.Heal()
		c.start(1)
		time.Sleep(longOutage)
		require.Zero(t, c.countLeaders(1, 2))
	})
}

func TestLaterRestartsDoNotEndRecovery(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		expected := c.loseAcknowledgedWrite()
		c.crash(0)
		c.network.Heal()
		c.start(1)
		for _, stop := range []func(int){c.kill, c.stop, c.crash} {
			time.Sleep(2 * timeouts.FenceTicks * tickInterval)
			stop(1)
			c.start(1)
			time.Sleep(2 * failoverTime)
			require.Zero(t, c.countLeaders(1, 2))
		}
		c.start(0)
		require.Equal(t, expected, c.read(1, makeKey(0)))
	})
}

func TestCompletedRecoveryIsNotRepeatedAfterProcessCrash(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.restart(1)
		previous := c.increment(makeKey(0))
		c.waitUntilIdle()
		c.crash(0)
		c.kill(1)
		c.start(1)
		c.requireCommitsAtOnce(previous)
	})
}

func TestFenceEndsOnlyAfterMetaHasRecordedCounter(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		previous := c.increment(makeKey(0))
		c.kill(1)
		time.Sleep(2 * timeouts.FenceTicks * tickInterval)
		c.nodes[0].isMetaDown.Store(true)
		c.crash(2)
		c.start(1)
		leader, follower := c.getHost(0).GetReplica(firstRegionID), c.getHost(1).GetReplica(firstRegionID)
		term := leader.Status().Term
		follower.inbox.pushEnvelope(envelope{message: follower.newLocalMessage(raftpb.MsgTimeoutNow, 0, term)})
		follower.schedule()
		time.Sleep(2 * failoverTime)
		require.Equal(t, term, leader.Status().Term, "the request for a vote is dropped")
		c.nodes[0].isMetaDown.Store(false)
		c.requireCommitsAtOnce(previous)
	})
}

func TestStartRecordsCounterAfterDeletingSeal(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.stop(1)
		var stored *protocol.HostState
		c.configure = func(config *Config) {
			config.RecordDiskCounter = func(context.Context) error {
				stored = &protocol.HostState{}
				_, err := storage.ReadRecord(config.Engine, makeHostStateKey(), stored)
				return err
			}
		}
		c.start(1)
		require.EqualValues(t, 2, stored.GetIncarnation())
		require.False(t, stored.IsSealed)
	})
}

func TestOldDiskNeverVotesBelowReportedLogEnd(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		expected := c.loseAcknowledgedWrite()
		// After its own power loss, node 0 no longer knows that the entry is committed.
		c.crash(0)
		c.start(0)
		resume := c.pause(0, firstRegionID)
		c.network.Heal()
		c.start(1)
		time.Sleep(longOutage)
		require.Zero(t, c.countLeaders(1, 2))
		resume()
		require.Equal(t, expected, c.read(2, makeKey(0)))
	})
}

func TestOperatorResumesRegionAfterPowerLossOfTwoNodes(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		previous := c.increment(makeKey(0))
		c.crash(0)
		c.restart(1)
		time.Sleep(longOutage)
		require.Contains(t, c.getWaitReason(1), "tessel node abandon node0:1")
		var metric dto.Metric
		require.NoError(t, c.getHost(1).metrics.waitingReplicas.Write(&metric))
		require.EqualValues(t, 1, metric.Gauge.GetValue())
		require.True(t, c.abandon(1, 2).IsLive)
		require.EqualValues(t, 1, c.abandon(1, 0).ReplicaCount)
		c.requireCommitsAtOnce(previous)
		require.Empty(t, c.getWaitReason(1))

		c.start(0)
		require.Equal(t, previous.count+1, c.read(0, makeKey(0)).count)
		require.Zero(t, c.sumMetric(selectSnapshots), "a replica that has lost nothing follows the log")
	})
}

func TestLeaderRejectsProposalsWhileItsLastFollowerWaits(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		previous := c.increment(makeKey(0))
		c.crash(2)
		c.restart(1)
		time.Sleep(2 * failoverTime)
		require.Zero(t, c.getHost(0).FindRoutes(keys.FullSpan())[0].LeaderNodeId, "so that a gateway asks the replica that knows the reason")
		_, err := c.tryIncrement(0, makeKey(0), 0)
		requireRejection(t, err, codeNotLeader)
		c.start(2)
		c.requireCommitsAtOnce(previous)
	})
}

// divergeFromFirstNode makes nodes 1 and 2 resume without the increments that node 0, which is isolated, has applied.
func (c *testCluster) divergeFromFirstNode(newIncrementCount int) (expected counter) {
	oldDisk := c.nodes[1].disk.CrashClone(vfs.CrashCloneCfg{})
	c.isolate(2)
	for range 5 {
		c.increment(makeKey(0))
	}
	c.crash(1)
	c.nodes[1].disk = oldDisk
	c.network.Reset("node2")
	c.network.Heal()
	c.isolate(0)
	c.start(1)
	time.Sleep(failoverTime)
	c.abandon(1, 0)
	c.waitUntil("node 1 or 2 leads", func() bool { return c.countLeaders(1, 2) == 1 })
	for range newIncrementCount {
		expected = c.increment(makeKey(0))
	}
	return expected
}

func TestDivergedReplicaNeverAnswers(t *testing.T) {
	for _, newIncrementCount := range []int{1, 10} {
		runVoters(t, func(t *testing.T, c *testCluster) {
			expected := c.divergeFromFirstNode(newIncrementCount)
			require.EqualValues(t, newIncrementCount, expected.count)
			c.network.Heal()
			answerCount := 0
			for start := time.Now(); time.Since(start) < 2*failoverTime; time.Sleep(networkDelay) {
				for _, isDataOnly := range []bool{true, false} {
					if value, err := c.tryReadWithOptions(0, makeKey(0), c.getTimestamp(), BarrierOptions{IsDataOnly: isDataOnly}); err == nil {
						require.Equal(t, expected, value)
						answerCount++
					}
				}
			}
			require.Positive(t, answerCount)
		})
	}
}

func TestDivergedReplicaPassesNoBarrierOfNewLeader(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.divergeFromFirstNode(1)
		leaderIndex, leader := c.findLeader(makeKey(0))
		// Node 0 gets a heartbeat but no append, and has applied more entries than the leader has.
		defer c.pause(leaderIndex, firstRegionID)()
		resume := c.pause(0, firstRegionID)
		c.network.Heal()
		time.Sleep(failoverTime)
		r := c.getHost(0).GetReplica(firstRegionID)
		r.inbox.take(nil)
		r.inbox.pushEnvelope(envelope{message: r.getAdapter().forgeLeaderContact(leader.Region.FindReplica(c.nodes[leaderIndex].id).ReplicaId, leader.Term)})
		resume()
		r.schedule()
		time.Sleep(settleTime)
		require.Equal(t, leader.LeaderNodeID, r.Status().LeaderNodeID)
		require.Greater(t, r.Status().AppliedIndex, leader.AppliedIndex)
		_, err := c.tryRead(0, makeKey(0), c.getTimestamp())
		requireRejection(t, err, codeUnavailable)
	})
}

func TestVotersWitnessIncarnationOfNodeWithoutDiskCounter(t *testing.T) {
	runCluster(t, clusterOptions{3, 3, func(config *Config) { config.RecordDiskCounter = nil }}, func(t *testing.T, c *testCluster) {
		c.stop(1)
		c.start(1)
		c.read(1, makeKey(0))
		for _, index := range []int{0, 2} {
			c.restart(index)
			_, witnessed, err := ReadIncarnations(c.nodes[index].config.Engine, c.nodes[1].id)
			require.NoError(t, err)
			require.EqualValues(t, 2, witnessed)
		}
	})
}
