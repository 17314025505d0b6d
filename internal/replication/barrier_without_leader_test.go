package replication

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

var dataOnly = BarrierOptions{IsDataOnly: true}

func TestIdleRegionServesDataWithoutItsLeader(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		expected := c.increment(makeKey(0))
		c.waitUntilIdle()
		c.isolate(0)
		readTS, start := c.getTimestamp(), time.Now()
		value, err := c.tryReadWithOptions(2, makeKey(0), readTS, dataOnly)
		require.NoError(t, err)
		require.Equal(t, expected, value)
		require.Less(t, time.Since(start), tickInterval)

		// No leader has raised max_read_ts, so a full barrier must still ask one.
		defer c.pause(1, firstRegionID)()
		_, err = c.tryRead(2, makeKey(0), readTS)
		requireRejection(t, err, codeUnavailable)
	})
}

func TestLateBarrierDoesNotWaitForTheScheduler(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		follower := c.getHost(2).GetReplica(firstRegionID)
		require.True(t, follower.markScheduled(), "no worker will reach the replica")
		expected, start := c.increment(makeKey(0)), time.Now()
		value, err := c.tryReadWithOptions(2, makeKey(0), c.getTimestamp(), dataOnly)
		require.NoError(t, err)
		require.Equal(t, expected, value)
		require.Less(t, time.Since(start), tickInterval)
	})
}

func TestComparisonFindsEntryThatReaderLacks(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(0))
		c.waitUntilIdle()
		defer c.pause(2, firstRegionID)()
		c.increment(makeKey(0))
		_, err := c.tryReadWithOptions(2, makeKey(0), c.getTimestamp(), dataOnly)
		requireRejection(t, err, codeUnavailable)
	})
}

func TestComparisonDoesNotTrustOldDisk(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.loseAcknowledgedWrite()
		// Node 0, which alone has the write, reports its log but replicates nothing.
		defer c.pause(0, firstRegionID)()
		c.network.Reset("node0")
		c.network.Heal()
		c.start(1)
		time.Sleep(time.Second)
		for _, index := range []int{1, 2} {
			_, err := c.tryReadWithOptions(index, makeKey(0), c.getTimestamp(), dataOnly)
			requireRejection(t, err, codeUnavailable)
		}
	})
}

func TestMergeForgetsComparedTimestamp(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.split(makeKey(1))
		c.waitUntilIdle()
		c.network.Block("node0", "node2") // The answer of the leader would complete a full barrier.
		readTS := c.getTimestamp()
		_, err := c.tryReadWithOptions(2, makeKey(0), readTS, dataOnly)
		require.NoError(t, err)
		c.network.Heal()
		_, err = c.tryMerge(0, makeKey(0))
		require.NoError(t, err)
		c.waitUntilIdle()
		c.isolate(2)
		_, err = c.tryReadWithOptions(2, makeKey(1), readTS, dataOnly)
		requireRejection(t, err, codeUnavailable)
	})
}

func TestBatchAsksOtherMemberWhenFirstIsSilent(t *testing.T) {
	for silentIndex := 1; silentIndex <= 2; silentIndex++ {
		runVoters(t, func(t *testing.T, c *testCluster) {
			c.splitEvenly(minSingleProbeCount)
			c.waitUntilIdle()
			// Earlier calls that failed, here for an incomplete request, must not delay the backup probes.
			for _, p := range c.getHost(0).peers.listPeers() {
				p.requestConfirmations(&protocol.BarrierRequest{RegionIds: []uint64{uint64(firstRegionID)}})
			}
			c.isolate(silentIndex)
			host, start := c.getHost(0), time.Now()
			reads := newReads(host.FindReplicas(keys.FullSpan()))
			host.PassBarrier(t.Context(), c.getTimestamp(), reads, BarrierOptions{})
			for _, read := range reads {
				require.NoError(t, read.Err)
			}
			require.Less(t, time.Since(start), 2*backupProbeDelay)
		})
	}
}

// requireDataWithoutElection requires that the node reads expected long before any timeout.
func (c *testCluster) requireDataWithoutElection(index int, expected counter) {
	start, electionCount := time.Now(), c.sumMetric(selectElections)
	value, err := c.tryReadWithOptions(index, makeKey(0), c.getTimestamp(), dataOnly)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, value)
	require.Less(c.t, time.Since(start), tickInterval)
	require.Equal(c.t, electionCount, c.sumMetric(selectElections))
}

func TestBusyRegionServesDataWithoutItsLeader(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		expected := c.increment(makeKey(0))
		c.isolate(0) // The followers have the entry, and do not know that it is committed.
		c.requireDataWithoutElection(1, expected)
		c.network.Heal()
		require.Equal(t, c.increment(makeKey(0)), c.read(1, makeKey(0)))
	})
}

func TestFollowersShareAnEntryThatOnlyOneHas(t *testing.T) {
	for readerIndex := 1; readerIndex <= 2; readerIndex++ {
		runVoters(t, func(t *testing.T, c *testCluster) {
			c.increment(makeKey(0))
			c.network.Block("node0", "node2")
			expected := c.increment(makeKey(0))
			c.isolate(0)
			c.requireDataWithoutElection(readerIndex, expected)
		})
	}
}

// proposeWithoutSyncs sends an entry to both followers, and isolates the leader. The disks of the leader and of stalledIndexes lack it.
func (c *testCluster) proposeWithoutSyncs(stalledIndexes ...int) {
	c.increment(makeKey(0))
	time.Sleep(settleTime)
	for _, index := range append(stalledIndexes, 0) {
		c.stallDisk(index)
	}
	c.network.Block("node1", "node0")
	c.network.Block("node2", "node0")
	c.submitIncrement(0, c.getRegion(0, makeKey(0)), makeKey(0))
	time.Sleep(settleTime)
	c.isolate(0)
}

func TestFollowersCommitOnlyWhatBothHaveSynced(t *testing.T) {
	for stalledIndex := 1; stalledIndex <= 2; stalledIndex++ {
		runVoters(t, func(t *testing.T, c *testCluster) {
			c.proposeWithoutSyncs(stalledIndex)
			c.requireNoCommitByProbes(1)
		})
	}
}

func TestFollowersCommitNothingAcrossAFence(t *testing.T) {
	for fencingIndex := 1; fencingIndex <= 2; fencingIndex++ {
		runVoters(t, func(t *testing.T, c *testCluster) {
			c.proposeWithoutSyncs()
			other := c.getHost(3 - fencingIndex).config.NodeID
			l := &c.getHost(fencingIndex).peers.getPeer(other).liveness
			l.isFenced.Store(true)
			c.requireNoCommitByProbes(1)
		})
	}
}

// requireNoCommitByProbes runs a data barrier on the node for less than a tick, which must neither pass nor commit an entry.
func (c *testCluster) requireNoCommitByProbes(index int) {
	host := c.getHost(index)
	r := host.GetReplica(firstRegionID)
	ctx, cancel := context.WithTimeout(c.t.Context(), tickInterval/4)
	defer cancel()
	reads := newReads([]*Replica{r})
	host.PassBarrier(ctx, c.getTimestamp(), reads, dataOnly)
	require.Error(c.t, reads[0].Err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	require.Less(c.t, r.commitIndex, r.log.GetLastIndex())
}

// startStalledLeaderRead begins a full barrier whose caller has found the leader silent.
func (c *testCluster) startStalledLeaderRead(index int) <-chan readResult {
	results, readTS := make(chan readResult, 1), c.getTimestamp()
	go func() {
		value, err := c.tryReadWithOptions(index, makeKey(0), readTS, BarrierOptions{IsLeaderStalled: true})
		results <- readResult{value, err}
	}()
	return results
}

func TestFullBarriersOfBothFollowersReplaceAStalledLeader(t *testing.T) {
	for _, skew := range []time.Duration{0, networkDelay, 5 * networkDelay, -5 * networkDelay} {
		runVoters(t, func(t *testing.T, c *testCluster) {
			time.Sleep(time.Second)
			expected := c.increment(makeKey(0))
			c.isolate(0)
			start, firstIndex := time.Now(), 1
			if skew < 0 {
				firstIndex = 2
			}
			first := c.startStalledLeaderRead(firstIndex)
			time.Sleep(skew.Abs())
			require.Equal(t, readResult{value: expected}, <-c.startStalledLeaderRead(3-firstIndex))
			require.Equal(t, readResult{value: expected}, <-first)
			require.Less(t, time.Since(start), tickInterval)
		})
	}
}

func TestOneFollowerDoesNotReplaceALeaderThatTheOtherHears(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		expected := c.increment(makeKey(0))
		term := c.getHost(0).GetReplica(firstRegionID).Status().Term
		c.network.Block("node0", "node1")
		alone := c.startStalledLeaderRead(1)
		require.Equal(t, readResult{value: expected}, <-c.startStalledLeaderRead(2))
		time.Sleep(tickInterval / 2)
		value, err := c.tryReadWithOptions(1, makeKey(0), c.getTimestamp(), dataOnly)
		require.NoError(t, err)
		require.Equal(t, expected, value)
		require.Equal(t, term, c.getHost(2).GetReplica(firstRegionID).Status().Term)
		c.network.Heal()
		<-alone
	})
}

// The leader resumes at each moment of the election, and its delayed append may make the candidate's log the shortest.
func TestRegionHasALeaderSoonAfterAStalledOneResumes(t *testing.T) {
	for stall := time.Duration(0); stall < 8*backupProbeDelay; stall += networkDelay {
		for _, lateNode := range []string{"node1", "node2"} {
			runVoters(t, func(t *testing.T, c *testCluster) {
				time.Sleep(time.Second)
				c.isolate(0)
				written := c.submitIncrement(0, c.getRegion(0, makeKey(0)), makeKey(0))
				first, second := c.startStalledLeaderRead(1), c.startStalledLeaderRead(2)
				time.Sleep(stall)
				c.network.Heal()
				c.network.Block("node0", lateNode)
				time.Sleep(2 * networkDelay)
				c.network.Heal()
				start := time.Now()
				<-written
				c.increment(makeKey(0))
				require.Less(t, time.Since(start), tickInterval, "after a stall of %s", stall)
				<-first
				<-second
			})
		}
	}
}
