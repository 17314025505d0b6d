package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// failoverTime is the virtual time within which commits resume after the loss of a leader.
const failoverTime = 1500 * time.Millisecond

func (c *testCluster) countLeaders(indexes ...int) (count int) {
	for _, index := range indexes {
		for _, r := range c.getHost(index).index.listReplicas() {
			if r.Status().IsLeader {
				count++
			}
		}
	}
	return count
}

func TestIdleRegionsSendNothingEvenDuringReads(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.splitEvenly(100)
		c.waitUntilIdle()
		messageCount := c.sumMetric(selectMessages)
		for index := range 3 {
			host, start := c.getHost(index), time.Now()
			reads := newReads(host.FindReplicas(keys.FullSpan()))
			host.PassBarrier(t.Context(), c.getTimestamp(), reads, BarrierOptions{})
			require.Equal(t, 2*networkDelay, time.Since(start), "one round trip")
			host.Capture(reads, func() {
				for _, read := range reads {
					require.NoError(t, read.Err)
				}
			})
		}
		time.Sleep(time.Minute)
		require.Equal(t, messageCount, c.sumMetric(selectMessages))
	})
}

func TestIdleRegionsElectAfterLeaderFails(t *testing.T) {
	for name, fail := range map[string]func(*testCluster){
		"crash":     func(c *testCluster) { c.crash(0) },
		"restart":   func(c *testCluster) { c.restart(0) },
		"partition": func(c *testCluster) { c.isolate(0) },
		"leader receives nothing": func(c *testCluster) {
			c.network.Block("node1", "node0")
			c.network.Block("node2", "node0")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runVoters(t, func(t *testing.T, c *testCluster) {
				regions := c.splitEvenly(20)
				c.waitUntilIdle()
				fail(c)
				time.Sleep(failoverTime)
				for i := range regions {
					index, _ := c.findLeader(makeKey(i))
					_, err := c.tryIncrement(index, makeKey(i), 0)
					require.NoError(t, err)
				}
			})
		})
	}
}

func TestSimultaneousCampaignsElectInFirstTerm(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		regions := c.splitEvenly(4)
		c.waitUntilIdle()
		c.crash(0)
		updateFollowers := func(update func(*Replica)) {
			for _, r := range slices.Concat(c.getHost(1).index.listReplicas(), c.getHost(2).index.listReplicas()) {
				r.mutex.Lock()
				update(r)
				r.mutex.Unlock()
			}
		}
		terms := map[protocol.RegionID]uint64{}
		updateFollowers(func(r *Replica) {
			r.forgetLeaderLocked()
			r.wakeLocked()
			r.election.schedule.Postpone(int64(neverTick), 0, 0)
			terms[r.regionID] = r.term
		})
		time.Sleep(time.Second + tickInterval/2)
		updateFollowers(func(r *Replica) {
			r.election.schedule.Reset()
			r.election.schedule.Postpone(int64(r.host.getTick()), 0, 0)
		})
		time.Sleep(tickInterval)
		require.Equal(t, len(regions), c.countLeaders(1, 2))
		updateFollowers(func(r *Replica) { assert.Equal(t, terms[r.regionID]+1, r.term) })
	})
}

func TestDelayedHeartbeatDoesNotIdleFollowersOfSuspectedLeader(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		leader := c.getHost(0).GetReplica(firstRegionID)
		c.crash(0)
		c.network.Partition([]string{"node1"}, []string{"node2"})
		time.Sleep(failoverTime)
		for index := 1; index <= 2; index++ {
			r := c.getHost(index).GetReplica(firstRegionID)
			heartbeat := r.newLocalMessage(raftpb.MsgHeartbeat, uint64(leader.replicaID), leader.term)
			*heartbeat.Commit = leader.commitIndex
			r.inbox.pushEnvelope(envelope{message: heartbeat, idleIndex: leader.commitIndex, peer: r.host.peers.getPeer(c.nodes[0].id)})
			r.schedule()
		}
		time.Sleep(failoverTime)
		c.network.Heal()
		c.waitForLeader(makeKey(0))
	})
}

func TestStaleFollowerMakesCurrentOneCampaign(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.crash(1)
		expected := c.increment(makeKey(0))
		c.waitUntilIdle()
		c.start(1)
		c.waitUntil("node 1 has recovered", func() bool { return c.getHost(1).GetReplica(firstRegionID).Status().LeaderNodeID != 0 })
		c.isolate(0)
		time.Sleep(failoverTime)
		require.Equal(t, 1, c.countLeaders(2))
		require.Equal(t, expected, c.read(1, makeKey(0)))
	})
}

func TestFollowerThatMissedTermDoesNotProtectItsLeader(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.waitUntilIdle()
		r := c.getHost(2).GetReplica(firstRegionID)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		candidate := r.findMemberOnPeer(r.host.peers.getPeer(c.nodes[1].id))
		isAccepted := func(candidateTerm uint64) bool {
			request := r.newLocalMessage(raftpb.MsgPreVote, candidate.replicaID, candidateTerm+1)
			*request.LogTerm, *request.Index = candidateTerm, r.log.GetLastIndex()
			return r.acceptVoteRequestLocked(request, candidate, &dispatcher{host: r.host})
		}
		require.False(t, isAccepted(r.term))
		require.True(t, isAccepted(r.term+1))
	})
}

func TestElectionsArePaced(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		const regionCount = 3 * tickBudget
		c.splitEvenly(regionCount)
		c.waitUntilIdle()
		initialCount := c.sumMetric(selectElections)
		c.crash(0)
		for previousCount := initialCount; c.countLeaders(1, 2) < regionCount; {
			time.Sleep(tickInterval)
			count := c.sumMetric(selectElections)
			require.LessOrEqual(t, count-previousCount, 2*tickBudget)
			require.Less(t, count-initialCount, 2*regionCount)
			previousCount = count
		}
	})
}

func TestFollowerThatIsCutOffDoesNotDeposeLeader(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		_, before := c.waitForLeader(makeKey(0))
		c.network.Partition([]string{"node0"}, []string{"node2"})
		for range 100 {
			c.increment(makeKey(0))
			time.Sleep(tickInterval)
		}
		c.network.Heal()
		require.EqualValues(t, 100, c.read(2, makeKey(0)).count)
		_, after := c.waitForLeader(makeKey(0))
		require.Equal(t, before.Term, after.Term)
	})
}

func TestLeaderWithStalledDiskIsReplaced(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.waitUntilIdle()
		c.stallDisk(0)
		time.Sleep((diskProbeTicks+diskStallTicks)*tickInterval + failoverTime)
		require.Equal(t, 1, c.countLeaders(1, 2))
		expected := c.increment(makeKey(0))
		openGate(&c.nodes[0].syncGate)
		require.Equal(t, expected, c.read(0, makeKey(0)))
	})
}

func TestSlowDiskDeposesOnlyBusyLeaders(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.splitEvenly(4)
		c.waitUntilIdle()
		c.stallDisk(0)
		start := time.Now()
		_, err := c.tryIncrement(0, makeKey(0), 0)
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		require.Less(t, time.Since(start), time.Second)
		require.Equal(t, 1, c.countLeaders(1, 2))
	})
}

func TestSlowDisksOfAllVotersCauseNoElection(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(0))
		electionCount := c.sumMetric(selectElections)
		for index := range 3 {
			c.stallDisk(index)
			time.AfterFunc(diskStallTicks*tickInterval*3/4, func() { openGate(&c.nodes[index].syncGate) })
		}
		c.increment(makeKey(0))
		require.Equal(t, electionCount, c.sumMetric(selectElections))
	})
}

func TestEmptyDiskAtOldAddressDoesNotVote(t *testing.T) {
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

		c.start(0)
		time.Sleep(longOutage)
		require.Zero(t, c.countLeaders(0, 1, 2))
		c.resumeRegion(0, 2)
		c.waitUntil("the voter is replaced", func() bool {
			leaderIndex, _ := c.waitForLeader(makeKey(0))
			_, err := c.getHost(leaderIndex).MoveReplica(t.Context(), firstRegionID, 0, node.id)
			return err == nil
		})
		require.Equal(t, expected, c.read(1, makeKey(0)))
	})
}

func TestOpenRefusesEngineOfAnotherNode(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		config := c.nodes[3].config
		config.NodeID++
		_, err := Open(config)
		require.ErrorContains(t, err, "engine belongs to node 103")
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

// Raft reports a leader only if it differs from that of the previous Ready.
func TestFollowerRelearnsLeaderThatItForgotSinceLastReady(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.waitUntilIdle()
		r := c.getHost(1).FindReplica(makeKey(0))
		r.mutex.Lock()
		leader := r.leader
		r.forgetLeaderLocked()
		r.inbox.pushEnvelope(envelope{peer: leader.peer, epoch: r.epoch, message: r.newLocalMessage(raftpb.MsgHeartbeat, leader.replicaID, r.term)})
		r.mutex.Unlock()
		time.Sleep(networkDelay)
		require.Equal(t, leader.nodeID, r.Status().LeaderNodeID)
	})
}
