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
	"tessel/internal/replication/layout"
	"tessel/internal/storage"
	"tessel/internal/timeouts"
)

// longOutage exceeds every timeout of the package.
const longOutage = time.Minute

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

func (c *testCluster) getWaitReason(index int) string {
	return c.getHost(index).GetReplica(firstRegionID).Status().WaitReason
}

func TestProofOfCurrentDiskReplacesReportOfLostVoter(t *testing.T) {
	for name, stop := range map[string]func(*testCluster){
		"sync counter":    func(c *testCluster) { c.kill(1) },
		"shutdown marker": func(c *testCluster) { c.stop(1) },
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

func TestSyncCounterRevealsOldDisk(t *testing.T) {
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

func TestOldDiskWaitsForOperatorAcrossRestarts(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		bootMemory := c.nodes[1].bootMemory
		c.loseAcknowledgedWrite()
		c.nodes[1].bootMemory = bootMemory
		c.crash(0)
		c.network.Heal()
		for range 2 {
			c.restart(2)
			c.kill(1)
			c.start(1)
			time.Sleep(longOutage)
			require.Zero(t, c.countLeaders(1, 2))
		}
		c.resumeRegion(1, 2)
		c.waitForLeader(makeKey(0))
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

// requireWaitForNewVoter restarts node 1 on oldDisk beside node 2, while node 3 has the only copy of the last write.
func (c *testCluster) requireWaitForNewVoter(oldDisk *vfs.MemFS, expected counter) {
	for index := range c.nodes {
		c.kill(index)
		c.network.Reset(c.nodes[index].name)
	}
	c.network.Heal()
	c.nodes[1].disk = oldDisk
	c.start(1)
	c.start(2)
	time.Sleep(longOutage)
	require.Zero(c.t, c.countLeaders(1, 2))
	require.NotEmpty(c.t, c.getWaitReason(1))
	c.start(3)
	require.Equal(c.t, expected, c.read(1, makeKey(0)))
}

func TestOldDiskThatHasFencedBothVotersWaitsForNewVoter(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.setLeader(firstRegionID, 2)
		c.network.Partition([]string{"node1"}, []string{"node0", "node2"})
		time.Sleep(2 * timeouts.FenceTicks * tickInterval)
		oldDisk := c.nodes[1].disk.CrashClone(vfs.CrashCloneCfg{})
		c.move(makeKey(0), 0, 3)
		c.isolate(2)
		time.Sleep(2 * failoverTime)
		c.requireWaitForNewVoter(oldDisk, c.increment(makeKey(0)))
	})
}

func TestSoleVoterRecordsCounterBeforeItHasPeers(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 2, voterCount: 1}, func(t *testing.T, c *testCluster) {
		c.nodes[0].isMetaDown.Store(true)
		_, err := c.getHost(0).MoveReplica(t.Context(), firstRegionID, 0, c.nodes[1].id)
		require.ErrorContains(t, err, "meta is down")
		c.nodes[0].isMetaDown.Store(false)
		_, err = c.getHost(0).MoveReplica(t.Context(), firstRegionID, 0, 0)
		require.NoError(t, err)
		require.False(t, isJoint(c.getRegion(0, makeKey(0))))
	})
}

func TestFollowersSyncTimestampOfProposal(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		const timestamp = 1 << 40
		c.crash(2)
		epoch := protocol.Epoch(c.getRegion(0, makeKey(0)).Epoch)
		_, err := c.getHost(0).Propose(t.Context(), Proposal{RegionID: firstRegionID, Epoch: epoch, Data: encodeIncrement(makeKey(0), 0), Timestamp: timestamp})
		require.NoError(t, err)
		c.crash(0)
		c.restart(1)
		require.EqualValues(t, timestamp, c.getHost(1).GetHighestTimestamp())
	})
}

func TestStartRecordsCounterAfterDeletingShutdownMarker(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.stop(1)
		var stored *protocol.HostState
		c.configure = func(config *Config) {
			config.RecordDiskCounter = func(context.Context) error {
				stored = &protocol.HostState{}
				_, err := storage.ReadRecord(config.Engine, layout.MakeHostStateKey(), stored)
				return err
			}
		}
		c.start(1)
		require.EqualValues(t, 2, stored.GetIncarnation())
		require.False(t, stored.HasShutdownMarker)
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
		c.resumeRegion(1, 2)
		c.requireCommitsAtOnce(previous)
		require.Empty(t, c.getWaitReason(1))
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
// It stays a voter, as it did in the releases before 0.3.0.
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
	unpause := c.pause(0, firstRegionID)
	c.start(1)
	c.haltRegion(testResumeEpoch, 1, 2)
	require.NoError(c.t, c.resumeOn(1, testResumeEpoch, 0, 1, 2))
	c.waitUntil("node 1 or 2 leads", func() bool { return c.countLeaders(1, 2) == 1 })
	c.isolate(0)
	time.Sleep(failoverTime)
	c.getHost(0).GetReplica(firstRegionID).inbox.take(nil)
	unpause()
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
		r.inbox.pushEnvelope(envelope{message: r.newLocalMessage(raftpb.MsgHeartbeat, leader.Region.FindReplica(c.nodes[leaderIndex].id).ReplicaId, leader.Term)})
		resume()
		r.schedule()
		time.Sleep(settleTime)
		require.Equal(t, leader.LeaderNodeID, r.Status().LeaderNodeID)
		require.Greater(t, r.Status().AppliedIndex, leader.AppliedIndex)
		_, err := c.tryRead(0, makeKey(0), c.getTimestamp())
		requireRejection(t, err, codeUnavailable)
	})
}

func TestVotersRecordIncarnationOfNodeWithoutDiskCounter(t *testing.T) {
	runCluster(t, clusterOptions{3, 3, func(config *Config) { config.RecordDiskCounter = nil }}, func(t *testing.T, c *testCluster) {
		c.stop(1)
		c.start(1)
		c.read(1, makeKey(0))
		for _, index := range []int{0, 2} {
			c.restart(index)
			_, recorded, err := ReadIncarnations(c.nodes[index].config.Engine, c.nodes[1].id)
			require.NoError(t, err)
			require.EqualValues(t, 2, recorded)
		}
	})
}

// restartLearnerBesideLostVoter leaves node 3 as a learner that is caught up, and that waits for the report of node 2.
func (c *testCluster) restartLearnerBesideLostVoter() {
	_, leader := c.waitForLeader(makeKey(0))
	next, err := planMoveStep(leader.Region, c.nodes[2].id, c.nodes[3].id)
	require.NoError(c.t, err)
	command := &protocol.AdminCommand{Kind: commandChangeReplicas, Epoch: leader.Region.Epoch, Regions: []*protocol.RegionDescriptor{next}}
	require.NoError(c.t, c.getHost(0).proposeAdminCommand(c.t.Context(), firstRegionID, command))
	c.waitUntil("the learner has its snapshot", func() bool { return c.getHost(3).GetReplica(firstRegionID) != nil })
	time.Sleep(settleTime)
	c.crash(2)
	c.restart(3)
}

func TestWaitingLearnerDoesNotBlockReplacementOfLostVoter(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.restartLearnerBesideLostVoter()
		c.setLeader(firstRegionID, 1) // The new leader has no acknowledgement from the learner.
		previous := c.increment(makeKey(0))
		ctx, cancel := context.WithTimeout(t.Context(), longOutage)
		defer cancel()
		_, err := c.getHost(1).MoveReplica(ctx, firstRegionID, c.nodes[2].id, c.nodes[3].id)
		require.NoError(t, err)
		c.kill(0)
		c.requireCommitsAtOnce(previous)
	})
}

func TestWaitEndsWhenLostVoterLeavesRegion(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 5, voterCount: 5}, func(t *testing.T, c *testCluster) {
		previous := c.increment(makeKey(0))
		c.crash(4)
		c.restart(3)
		c.waitUntil("node 3 waits for node 4", func() bool { return c.getWaitReason(3) != "" })
		_, err := c.getHost(0).MoveReplica(t.Context(), firstRegionID, c.nodes[4].id, 0)
		require.NoError(t, err)
		time.Sleep(2 * failoverTime)
		require.Empty(t, c.getWaitReason(3))
		c.kill(1)
		c.requireCommitsAtOnce(previous)
	})
}
