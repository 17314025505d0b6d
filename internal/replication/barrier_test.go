package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication/readindex"
)

func TestNewLeaderWaitsForItsOwnTerm(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		key := makeKey(0)
		expected := c.increment(key)
		c.isolate(0) // The followers have the entry, but never learn from node 0 that it is committed.
		r := c.getHost(1).GetReplica(firstRegionID)
		go c.forceElection(1, firstRegionID)
		for !r.Status().IsLeader {
			time.Sleep(networkDelay / 4)
		}
		c.stallDisk(2) // Node 2 confirms the term, but the new leader commits nothing.
		_, err := c.tryRead(1, key, c.getTimestamp())
		requireRejection(t, err, codeUnavailable)
		_, err = c.getHost(1).ConfirmLeadership(t.Context(), firstRegionID)
		requireRejection(t, err, codeUnavailable)
		openGate(&c.nodes[2].syncGate)
		require.Equal(t, expected, c.read(1, key))
	})
}

func TestBarrierDoesNotJoinEarlierRound(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		key := makeKey(0)
		require.Equal(t, c.increment(key), c.read(2, key))
		resume := c.pause(2, firstRegionID)
		c.network.Block("node0", "node2")
		var earlier []<-chan readResult
		for range maxBarrierCalls {
			earlier = append(earlier, c.startRead(2, key))
		}
		expected := c.increment(key)
		later := c.startRead(2, key)
		c.network.Heal()
		for _, results := range earlier {
			require.NoError(t, (<-results).err)
		}
		time.Sleep(settleTime)
		resume()
		require.Equal(t, readResult{value: expected}, <-later)
	})
}

func TestFollowerWaitsUntilItHasApplied(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		resume := c.pause(2, firstRegionID)
		expected := c.increment(makeKey(0))
		requireRejection(t, (<-c.startRead(2, makeKey(0))).err, codeUnavailable)
		results := c.startRead(2, makeKey(0))
		resume()
		require.Equal(t, readResult{value: expected}, <-results)
	})
}

func TestRemovedReplicaServesNothing(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		host := c.getHost(2)
		reads := newReads(host.FindReplicas(keys.FullSpan()))
		host.PassBarrier(t.Context(), c.getTimestamp(), reads, BarrierOptions{})
		require.NoError(t, reads[0].Err)
		c.move(makeKey(0), 2, 3)
		time.Sleep(settleTime)
		host.Capture(reads, func() { requireRejection(t, reads[0].Err, codeNotFound) })
	})
}

func TestBarrierCoversCommitInFlight(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		key := makeKey(0)
		c.increment(key)
		resumeFirst, resumeSecond := c.pause(1, firstRegionID), c.pause(2, firstRegionID)
		written := c.submitIncrement(0, c.getRegion(0, key), key)
		results := c.startRead(0, key)
		resumeFirst()
		resumeSecond()
		require.Equal(t, readResult{value: (<-written).Value.(counter)}, <-results)
	})
}

func TestBarrierWaitsForPlainCommandOnlyOnceItIsAcknowledged(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		key, written := makeKey(0), make(chan Result, 1)
		resumeFirst, resumeSecond := c.pause(1, firstRegionID), c.pause(2, firstRegionID)
		proposal := Proposal{RegionID: firstRegionID, Epoch: 1, Data: encodeIncrement(key, 0)}
		c.getHost(0).Submit(slices.Values([]Proposal{proposal}), func(result Result) { written <- result })
		time.Sleep(settleTime)
		require.Equal(t, readResult{}, <-c.startRead(2, key))
		resumeFirst()
		expected := (<-written).Value.(counter)
		results := c.startRead(2, key)
		resumeSecond()
		require.Equal(t, readResult{value: expected}, <-results)
	})
}

func TestBarrierIsRepeatedAfterTermChange(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		key := makeKey(0)
		expected := c.increment(key)
		// Node 0 takes the index of the second of two entries that are lost. The next leader's log is shorter.
		resumeFirst, resumeSecond := c.pause(1, firstRegionID), c.pause(2, firstRegionID)
		c.submitIncrement(0, c.getRegion(0, key), key)
		lost := c.submitIncrement(0, c.getRegion(0, key), key)
		results := c.startRead(0, key)
		resumeOldLeader := c.pause(0, firstRegionID)
		for _, index := range []int{1, 2} {
			c.getHost(index).GetReplica(firstRegionID).inbox.take(nil)
		}
		resumeFirst()
		resumeSecond()
		c.forceElection(1, firstRegionID)
		resumeOldLeader()
		require.Equal(t, readResult{value: expected}, <-results)
		requireRejection(t, (<-lost).Err, codeNotLeader)
	})
}

func TestSplitDuringWaitRejectsRead(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		key := makeKey(5)
		resume := c.pause(2, firstRegionID)
		c.split(makeKey(1))
		expected := c.increment(key)
		host, readTS := c.getHost(2), c.getTimestamp()
		reads := newReads(host.FindReplicas(keys.FullSpan()))
		time.AfterFunc(settleTime, resume)
		host.PassBarrier(t.Context(), readTS, reads, BarrierOptions{})
		requireRejection(t, reads[0].Err, codeStaleEpoch)
		// The child did not inherit that barrier's timestamp.
		c.waitUntil("the child serves", func() bool {
			value, err := c.tryRead(2, key, readTS)
			require.True(t, err != nil || value == expected, "child returned %v", value)
			return err == nil
		})
	})
}

func TestSplitAfterBarrierRejectsCapture(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		host := c.getHost(0)
		reads := newReads(host.FindReplicas(keys.FullSpan()))
		host.PassBarrier(t.Context(), c.getTimestamp(), reads, BarrierOptions{})
		c.split(makeKey(1))
		host.Capture(reads, func() { requireRejection(t, reads[0].Err, codeStaleEpoch) })
	})
}

func TestDeposedLeaderAndItsMinorityServeNothing(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 5, voterCount: 5}, func(t *testing.T, c *testCluster) {
		key := makeKey(0)
		c.increment(key)
		require.EqualValues(t, 1, c.read(1, key).count)
		defer c.pause(0, firstRegionID)()
		defer c.pause(1, firstRegionID)()
		c.forceElection(2, firstRegionID)
		_, err := c.tryIncrement(2, key, 0)
		require.NoError(t, err)
		require.True(t, c.getHost(0).GetReplica(firstRegionID).Status().IsLeader)
		for index := range 2 {
			_, err = c.tryRead(index, key, c.getTimestamp())
			requireRejection(t, err, codeUnavailable)
		}
		_, err = c.getHost(0).ConfirmLeadership(t.Context(), firstRegionID)
		requireRejection(t, err, codeUnavailable)
	})
}

func TestSafeTimestampIsInheritedMergedAndReset(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		left, right := makeKey(0), makeKey(1)
		isSafe := func(key keys.Key, readTS protocol.Timestamp) bool {
			r := c.getHost(2).FindReplica(key)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			return r.reads.HasPassed(readTS, readindex.Full)
		}
		c.read(2, left)
		beforeSplit := protocol.Timestamp(c.clock.Load())
		c.split(right)
		time.Sleep(settleTime)
		require.True(t, isSafe(right, beforeSplit))

		c.read(2, left)
		afterSplit := protocol.Timestamp(c.clock.Load())
		require.True(t, isSafe(left, afterSplit))
		_, err := c.tryMerge(0, left)
		require.NoError(t, err)
		time.Sleep(settleTime)
		require.True(t, isSafe(left, beforeSplit))
		require.False(t, isSafe(left, afterSplit))

		c.restart(2)
		require.False(t, isSafe(left, beforeSplit))
	})
}

func TestSafeTimestampNeedsNoMessageUnlessIgnored(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		host, readTS := c.getHost(2), c.getTimestamp()
		_, err := c.tryRead(2, makeKey(0), readTS)
		require.NoError(t, err)
		c.isolate(2)
		_, err = c.tryRead(2, makeKey(0), readTS)
		require.NoError(t, err)
		reads := newReads(host.FindReplicas(keys.FullSpan()))
		host.PassBarrier(t.Context(), readTS, reads, BarrierOptions{IgnoreSafeTimestamp: true})
		requireRejection(t, reads[0].Err, codeUnavailable)
	})
}

func TestSlowRegionDoesNotHoldUpBatch(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		regions := c.splitEvenly(3)
		defer c.pause(2, regions[1].ID())()
		c.increment(makeKey(1))
		host, start := c.getHost(2), time.Now()
		reads := newReads(host.FindReplicas(keys.FullSpan()))
		host.PassBarrier(t.Context(), c.getTimestamp(), reads, BarrierOptions{})
		require.Less(t, time.Since(start), barrierTimeout)
		require.NoError(t, reads[0].Err)
		requireRejection(t, reads[1].Err, codeUnavailable)
		require.NoError(t, reads[2].Err)
	})
}

// newReads returns a read of each replica at its current epoch.
func newReads(replicas []*Replica) []Read {
	reads := make([]Read, len(replicas))
	for i, replica := range replicas {
		reads[i] = Read{Replica: replica, Region: replica.Region()}
	}
	return reads
}

func TestTermStampsDoNotConfirmDeposedLeader(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.splitEvenly(4 * minSingleProbeCount)
		c.waitUntilIdle()
		host := c.getHost(0)
		passBarrier := func() []Read {
			reads := host.PrepareReads([]keys.Span{keys.FullSpan()})
			host.PassBarrier(t.Context(), c.getTimestamp(), reads, BarrierOptions{})
			return reads
		}
		require.NoError(t, passBarrier()[0].Err)
		first := host.GetReplica(firstRegionID)
		first.mutex.Lock()
		stamp := first.reads.confirmation.stamp
		first.mutex.Unlock()
		require.NotZero(t, stamp)

		defer c.pause(0, firstRegionID)()
		c.forceElection(1, firstRegionID)
		require.True(t, first.Status().IsLeader)
		reads := passBarrier()
		requireRejection(t, reads[0].Err, codeUnavailable)
		for _, read := range reads[1:] {
			require.NoError(t, read.Err)
		}
	})
}
