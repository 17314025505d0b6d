package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication/election"
	"tessel/internal/replication/liveness"
	"tessel/internal/timeouts"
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

func TestH46IdleRegionsSendNothingEvenDuringReads(t *testing.T) {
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

func TestH47IdleRegionsElectAfterLeaderFails(t *testing.T) {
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
			r.election.AwaitLeader(election.Turn{Now: neverTick / 2})
			terms[r.regionID] = r.term
		})
		time.Sleep(time.Second + tickInterval/2)
		updateFollowers(func(r *Replica) {
			r.election.Reset()
			r.election.IsCampaignDue(election.Turn{Now: r.host.getTick()}, 0)
		})
		time.Sleep(tickInterval)
		require.Equal(t, len(regions), c.countLeaders(1, 2))
		updateFollowers(func(r *Replica) { assert.Equal(t, terms[r.regionID]+1, r.term) })
	})
}

func TestH47DelayedHeartbeatDoesNotIdleFollowersOfSuspectedLeader(t *testing.T) {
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

func TestH47StaleFollowerMakesCurrentOneCampaign(t *testing.T) {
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
			*request.LogTerm, *request.Index = candidateTerm, r.log.lastIndex
			return r.acceptVoteRequestLocked(request, candidate, &dispatcher{host: r.host})
		}
		require.False(t, isAccepted(r.term))
		require.True(t, isAccepted(r.term+1))
	})
}

func TestH48ElectionsArePaced(t *testing.T) {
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

func TestH44LeaderWithStalledDiskIsReplaced(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.waitUntilIdle()
		c.stallDisk(0)
		time.Sleep((liveness.DiskProbeTicks+liveness.DiskStallTicks)*tickInterval + failoverTime)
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

func TestRequestForRowLocksDeposesAnIdleLeaderWithASlowDisk(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.splitEvenly(2)
		c.waitUntilIdle()
		c.stallDisk(0)
		_, err := c.tryIncrement(0, makeKey(0), 0)
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		replicas := c.getHost(0).FindReplicas(keys.FullSpan())
		require.Zero(t, replicas[len(replicas)-1].GetSettledTerm())
		time.Sleep(timeouts.ElectionTicks * tickInterval)
		require.Equal(t, 2, c.countLeaders(1, 2))
	})
}

func TestSlowDisksOfAllVotersCauseNoElection(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(0))
		electionCount := c.sumMetric(selectElections)
		for index := range 3 {
			c.stallDisk(index)
			time.AfterFunc(liveness.DiskStallTicks*tickInterval*3/4, func() { openGate(&c.nodes[index].syncGate) })
		}
		c.increment(makeKey(0))
		require.Equal(t, electionCount, c.sumMetric(selectElections))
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
