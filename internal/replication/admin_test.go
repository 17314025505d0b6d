package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

func TestSplitChildrenHaveLeaderWithoutElection(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		electionCount := c.sumMetric(selectElections)
		regions := c.splitEvenly(50)
		for i := range regions {
			_, err := c.tryIncrement(0, makeKey(i), 0)
			require.NoError(t, err)
		}
		c.waitUntilIdle()
		require.Equal(t, electionCount, c.sumMetric(selectElections))
		require.Zero(t, c.sumMetric(selectSnapshots))
	})
}

func TestInvalidAdminRequestsAreRefused(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		host, region := c.getHost(0), c.split(makeKey(5))[0]
		for _, splitKeys := range [][]keys.Key{nil, {keys.Min}, {makeKey(5)}, {makeKey(2), makeKey(1)}, {makeKey(2), makeKey(2)}} {
			_, err := c.trySplit(0, region, splitKeys...)
			require.ErrorContains(t, err, "split")
		}
		for _, nodes := range [][2]int{{3, 3}, {1, 1}, {1, 2}} {
			_, err := host.MoveReplica(t.Context(), region.ID(), c.nodes[nodes[0]].id, c.nodes[nodes[1]].id)
			require.ErrorContains(t, err, "voter on node")
		}
		require.Equal(t, region.Epoch, c.getRegion(0, makeKey(0)).Epoch)
		c.move(makeKey(0), 2, 3)
		_, err := c.tryMerge(0, makeKey(0))
		require.ErrorContains(t, err, "not its right neighbor on the same nodes")
	})
}

func TestEpochsAndAttributesAcrossSplitAndMerge(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		getAttributes := func(key keys.Key) Attributes { return c.getHost(0).FindReplica(key).Status().Attributes }
		c.incrementWithPadding(makeKey(0), 1000)
		parent, before := c.getRegion(0, makeKey(0)), getAttributes(makeKey(0))
		for _, child := range c.split(makeKey(1)) {
			require.Greater(t, child.Epoch, parent.Epoch)
		}
		require.Equal(t, Attributes{GCSafePoint: before.GCSafePoint, SizeBytes: before.SizeBytes / 2}, getAttributes(makeKey(1)))

		right := c.split(makeKey(2))[0]
		safePoint := c.increment(makeKey(1)).commitTS
		size := getAttributes(makeKey(0)).SizeBytes + getAttributes(makeKey(1)).SizeBytes
		merged, err := c.tryMerge(0, makeKey(0))
		require.NoError(t, err)
		require.Greater(t, merged.Epoch, right.Epoch)
		c.restart(0)
		c.read(0, makeKey(1))
		require.Equal(t, Attributes{GCSafePoint: safePoint, SizeBytes: size}, getAttributes(makeKey(1)))
	})
}

func TestChildThatIsMissingDoesNotVote(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		resume := c.pause(2, firstRegionID)
		child := c.split(makeKey(1))[1]
		expected := c.increment(makeKey(1))
		c.crash(0)
		time.Sleep(3 * time.Second)
		require.Nil(t, c.getHost(2).GetReplica(child.ID()), "neither a vote request nor a snapshot creates the child inside its parent")
		require.False(t, c.getHost(1).GetReplica(child.ID()).Status().IsLeader)
		resume()
		require.Equal(t, expected, c.read(2, makeKey(1)))
	})
}

// beginMerge splits the first region and takes a merge of the two parts to the point of its commit.
func (c *testCluster) beginMerge() (left, right *protocol.RegionDescriptor, commit *protocol.AdminCommand) {
	regions := c.splitEvenly(2)
	c.increment(makeKey(1))
	left, right = regions[0], regions[1]
	_, err := c.getHost(0).beginAdmin(left.ID())
	require.NoError(c.t, err)
	merge := &protocol.PendingMerge{RightRegionId: right.RegionId, RightEpoch: right.Epoch}
	require.NoError(c.t, c.getHost(0).prepareMerge(c.t.Context(), left, merge))
	merged := newNextDescriptor(left)
	merged.EndKey = right.EndKey
	return left, right, &protocol.AdminCommand{
		Kind: commandCommitMerge, Epoch: left.Epoch, Merge: merge, Regions: []*protocol.RegionDescriptor{merged},
	}
}

func TestFrozenRegionServesNothingEvenAfterRestart(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		_, right, _ := c.beginMerge()
		c.restart(2)
		time.Sleep(time.Second)
		c.forceElection(2, right.ID())
		for index := range 3 {
			_, err := c.tryRead(index, makeKey(1), c.getTimestamp())
			require.ErrorContains(t, err, "frozen")
			_, err = c.tryIncrement(index, makeKey(1), 0)
			require.ErrorContains(t, err, "frozen")
		}
	})
}

func TestMergeIsAbortedWhenItsCoordinatorFails(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		left, right, commit := c.beginMerge()
		c.crash(0)
		require.EqualValues(t, 2, c.increment(makeKey(1)).count)
		require.Equal(t, 2, c.sumMetric(selectAborts))
		index, _ := c.waitForLeader(makeKey(0))
		require.ErrorContains(t, c.getHost(index).proposeAdminCommand(t.Context(), left.ID(), commit), "already decided")
		index, _ = c.waitForLeader(makeKey(1))
		lateFreeze := &protocol.AdminCommand{Kind: commandFreeze, Epoch: right.Epoch}
		requireRejection(t, c.getHost(index).proposeAdminCommand(t.Context(), right.ID(), lateFreeze), codeStaleEpoch)

		c.start(0)
		c.waitUntilIdle()
		index, _ = c.waitForLeader(makeKey(0))
		_, err := c.tryMerge(index, makeKey(0))
		require.NoError(t, err)
	})
}

func TestRetriedMergeDoesNotDelayTheAbortOfTheLastAttempt(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		left, right, _ := c.beginMerge()
		c.isolate(2)
		c.getHost(0).GetReplica(left.ID()).endAdmin()
		for startTime := time.Now(); c.getHost(0).GetReplica(right.ID()).Status().IsFrozen; time.Sleep(tickInterval / 10) {
			_, err := c.tryMerge(0, makeKey(0))
			require.Error(t, err)
			require.Less(t, time.Since(startTime), mergeTimeout)
		}
	})
}

func TestRightRegionStaysFrozenWhileLeftLogIsUndecided(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		left, right, commit := c.beginMerge()
		// Nodes 1 and 2 are a majority of the right region, and have no news of the left one.
		resumeFirst, resumeSecond := c.pause(1, left.ID()), c.pause(2, left.ID())
		c.forceElection(1, right.ID())
		committed := make(chan error)
		go func() { committed <- c.getHost(0).proposeAdminCommand(t.Context(), left.ID(), commit) }()
		time.Sleep(3 * mergeTimeout)
		require.True(t, c.getHost(1).GetReplica(right.ID()).Status().IsFrozen)
		resumeFirst()
		resumeSecond()
		require.NoError(t, <-committed)
		require.EqualValues(t, 2, c.increment(makeKey(1)).count)
	})
}

func TestOneNodeWithoutRightReplicaProvesNothing(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		left, _, commit := c.beginMerge()
		state := &protocol.RegionState{Region: left, PendingMerge: commit.Merge}
		require.False(t, c.getHost(0).hasRightRegionAdvanced(state))
		c.getHost(0).GetReplica(left.ID()).endAdmin()
		c.waitUntilIdle()
		require.True(t, c.getHost(0).hasRightRegionAdvanced(state))
	})
}

func TestMergeNeedsEveryRightReplica(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		right := c.splitEvenly(2)[1]
		resume := c.pause(2, right.ID())
		_, err := c.tryMerge(0, makeKey(0))
		requireRejection(t, err, codeUnavailable)
		expected := c.increment(makeKey(1))
		resume()
		require.Equal(t, expected, c.read(2, makeKey(1)))
	})
}

func TestFrozenReplicaIsKeptForLaggingLeftReplica(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		left, right, commit := c.beginMerge()
		resume := c.pause(2, left.ID())
		require.NoError(t, c.getHost(0).proposeAdminCommand(t.Context(), left.ID(), commit))
		_, err := c.getHost(0).beginAdmin(right.ID())
		requireRejection(t, err, codeNotFound)
		time.Sleep(2 * leaderSilenceTicks * tickInterval) // The right replica campaigns, and is told of the merge.
		require.NotNil(t, c.getHost(2).GetReplica(right.ID()))
		resume()
		require.EqualValues(t, 1, c.read(2, makeKey(1)).count)
		require.Zero(t, c.sumMetric(selectSnapshots))
	})
}

func TestSnapshotReplacesBothMergedReplicas(t *testing.T) {
	runWithShortLog(t, func(t *testing.T, c *testCluster) {
		left, right, commit := c.beginMerge()
		c.crash(2)
		require.NoError(t, c.getHost(0).proposeAdminCommand(t.Context(), left.ID(), commit))
		expected := c.overflowLog(makeKey(1))
		c.start(2)
		require.Equal(t, expected, c.read(2, makeKey(1)))
		require.Nil(t, c.getHost(2).GetReplica(right.ID()))
		require.Equal(t, 1, c.sumMetric(selectSnapshots))
	})
}

// addLearner adds a learner on node 3 to the first region, and waits until it has the data.
func (c *testCluster) addLearner() {
	region := c.getRegion(0, makeKey(0))
	next, err := planMoveStep(region, 0, c.nodes[3].id)
	require.NoError(c.t, err)
	require.NoError(c.t, c.getHost(0).proposeAdminCommand(c.t.Context(), region.ID(), &protocol.AdminCommand{
		Kind: commandChangeReplicas, Epoch: region.Epoch, Regions: []*protocol.RegionDescriptor{next},
	}))
	c.read(3, makeKey(0))
}

func TestLearnerCountsInNoQuorum(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.addLearner()
		c.increment(makeKey(0))
		c.crash(1)
		c.crash(2)
		written := c.submitIncrement(0, c.getRegion(0, makeKey(0)), makeKey(0))
		require.Error(t, (<-c.startRead(3, makeKey(0))).err)
		require.ErrorIs(t, (<-written).Err, ErrOutcomeUnknown)
	})
}

func TestRegionElectsWhenOnlyDemotedReplicaKnowsOfCommit(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		const source, target = 2, 3
		c.addLearner()
		proposeNextStep := func() {
			region := c.getRegion(0, makeKey(0))
			next, err := planMoveStep(region, c.nodes[source].id, c.nodes[target].id)
			require.NoError(t, err)
			c.getHost(0).enqueueProposal(newAdminProposal(region.ID(), &protocol.AdminCommand{
				Kind: commandChangeReplicas, Epoch: region.Epoch, Regions: []*protocol.RegionDescriptor{next},
			})).schedule()
		}
		proposeNextStep() // Enters joint consensus.
		time.Sleep(settleTime)
		proposeNextStep() // Leaves it. Only the source learns of the commit, and gets the next entry.
		time.Sleep(3 * networkDelay / 2)
		c.network.Block("node0", "node1")
		c.network.Block("node0", "node3")
		time.Sleep(settleTime)
		proposeNextStep()
		time.Sleep(settleTime)
		c.crash(0)
		require.True(t, isJoint(c.getRegion(target, makeKey(0))))
		require.False(t, isJoint(c.getRegion(source, makeKey(0))))
		require.EqualValues(t, 1, c.increment(makeKey(0)).count)
	})
}

func TestAbandonedLearnerIsRemoved(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(0))
		c.addLearner()
		c.waitUntilIdle()
		require.Len(t, c.getRegion(0, makeKey(0)).Replicas, 3)
		require.Nil(t, c.getHost(3).GetReplica(firstRegionID))
		c.requireNoData(3, makeKey(0))
	})
}

func TestOnlyVoterMovesAndRegionGrows(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3, voterCount: 1}, func(t *testing.T, c *testCluster) {
		expected := c.increment(makeKey(0))
		require.Len(t, c.move(makeKey(0), 0, 1).Replicas, 1)
		_, err := c.getHost(1).MoveReplica(t.Context(), firstRegionID, c.nodes[1].id, 0)
		require.ErrorContains(t, err, "must keep")
		region, err := c.getHost(1).MoveReplica(t.Context(), firstRegionID, 0, c.nodes[2].id)
		require.NoError(t, err)
		require.Len(t, region.Replicas, 2)
		require.Equal(t, expected, c.read(2, makeKey(0)))
	})
}

func TestReplicaRemovedWhileDownDestroysItself(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(0))
		c.waitUntilIdle()
		c.crash(2)
		c.move(makeKey(0), 2, 3)
		c.start(2)
		c.waitUntil("the replica is gone", func() bool { return c.getHost(2).GetReplica(firstRegionID) == nil })
		c.requireNoData(2, makeKey(0))
	})
}
