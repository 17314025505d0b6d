package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
)

func TestLeaderWithSlowDiskEndsProposalsWithoutWorker(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(0))
		region := c.getRegion(0, makeKey(0))
		c.stallDisk(0)
		appended := c.submitIncrement(0, region, makeKey(0))
		// All workers may wait for the disk, so that the leader does not learn of its successor.
		defer c.pause(0, firstRegionID)()
		queued := c.submitIncrement(0, region, makeKey(0))
		time.Sleep(failoverTime)
		require.Len(t, appended, 1)
		require.Len(t, queued, 1)
		require.ErrorIs(t, (<-appended).Err, ErrOutcomeUnknown)
		requireRejection(t, (<-queued).Err, codeNotLeader)
		require.EqualValues(t, 2, c.read(1, makeKey(0)).count)
	})
}

func TestLeaderWithoutJointQuorumIsReplaced(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		host := c.getHost(0)
		proposeMoveStep := func() {
			region := c.getRegion(0, makeKey(0))
			next, err := planMoveStep(region, c.nodes[1].id, c.nodes[3].id)
			require.NoError(t, err)
			command := &protocol.AdminCommand{Kind: commandChangeReplicas, Epoch: region.Epoch, Regions: []*protocol.RegionDescriptor{next}}
			require.NoError(t, host.proposeAdminCommand(t.Context(), firstRegionID, command))
		}
		proposeMoveStep()
		time.Sleep(time.Second)
		// The leader reaches only the outgoing voter.
		c.network.Partition([]string{"node0"}, []string{"node2", "node3"})
		proposeMoveStep()
		require.True(t, isJoint(c.getRegion(0, makeKey(0))))
		time.Sleep(failoverTime)
		index, _ := c.findLeader(makeKey(0))
		_, err := c.tryIncrement(index, makeKey(0), 0)
		require.NoError(t, err)
	})
}

func TestSlowSyncsDoNotRestartElection(t *testing.T) {
	for _, syncDuration := range []time.Duration{230 * time.Millisecond, 370 * time.Millisecond, 530 * time.Millisecond, 830 * time.Millisecond} {
		t.Run(syncDuration.String(), func(t *testing.T) {
			runVoters(t, func(t *testing.T, c *testCluster) {
				_, before := c.waitForLeader(makeKey(0))
				c.crash(0)
				for _, node := range c.nodes {
					node.beforeSync.Store(new(func() { time.Sleep(syncDuration) }))
					defer node.beforeSync.Store(nil)
				}
				c.waitUntil("a follower leads", func() bool { return c.countLeaders(1, 2) > 0 })
				time.Sleep(10 * syncDuration)
				_, after := c.waitForLeader(makeKey(0))
				require.Equal(t, before.Term+1, after.Term)
			})
		})
	}
}

func TestFollowerDoesNotProtectLeaderThatItDoesNotMonitor(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.isolate(2)
		c.move(makeKey(0), 0, 3)
		c.setLeader(firstRegionID, 3)
		leader, lagging := c.getHost(3).GetReplica(firstRegionID), c.getHost(2).GetReplica(firstRegionID)
		c.crash(3)
		c.network.Reset("node2")
		c.network.Heal()
		// Node 2 has missed the move, and gets a single message from node 3.
		heartbeat := lagging.newLocalMessage(raftpb.MsgHeartbeat, uint64(leader.replicaID), leader.term)
		lagging.inbox.pushEnvelope(envelope{message: heartbeat, epoch: leader.epoch, peer: lagging.host.peers.getPeer(c.nodes[3].id)})
		lagging.schedule()
		time.Sleep(failoverTime)
		require.Equal(t, 1, c.countLeaders(1))
	})
}

// Node 0 has led the region before it was cut off. Its descriptor lacks node 3, and has node 1, which is live.
func TestDeposedLeaderVotesForMemberThatItDoesNotKnow(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(0))
		c.isolate(0)
		c.waitUntil("the voter is replaced", func() bool {
			_, err := c.getHost(2).MoveReplica(t.Context(), firstRegionID, c.nodes[1].id, c.nodes[3].id)
			if err != nil {
				_ = c.getHost(1).TransferLeader(t.Context(), firstRegionID, c.nodes[2].id) // It fails until node 1 leads.
			}
			return err == nil
		})
		time.Sleep(failoverTime)
		c.crash(2)
		c.network.Reset("node0")
		c.network.Heal()
		c.waitUntil("node 3 leads", func() bool { return c.countLeaders(3) == 1 })
	})
}

// K1473: with its grants, the other two voters became candidates in the same terms whenever their vote requests waited for a sync.
func TestReplicaWithStalledDiskGrantsNoPreVote(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(0))
		c.waitUntilIdle()
		r, output := c.getHost(1).GetReplica(firstRegionID), dispatcher{host: c.getHost(1)}
		acceptsPreVote := func() bool {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.forgetLeaderLocked()
			candidate, last := r.findMemberOnPeer(r.host.peers.getPeer(c.nodes[2].id)), r.log.GetLastPosition()
			request := r.newLocalMessage(raftpb.MsgPreVote, candidate.replicaID, r.term+1)
			request.LogTerm, request.Index = &last.Term, &last.Index
			return r.acceptVoteRequestLocked(request, candidate, &output)
		}
		require.True(t, acceptsPreVote())
		c.stallDisk(1)
		time.Sleep((diskProbeTicks + diskStallTicks + 2) * tickInterval)
		require.False(t, acceptsPreVote())
	})
}
