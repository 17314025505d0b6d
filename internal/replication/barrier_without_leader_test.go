package replication

import (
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
