package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Node 2 misses the move that adds node 3, and first hears of that leader through an append that node 1 forwards.
func TestForwardedAppendOfUnknownLeaderLeavesItReachable(t *testing.T) {
	for name, nextLeaderIndex := range map[string]int{"it leads again": 3, "the receiver leads": 2} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{nodeCount: 4, voterCount: 3}, func(t *testing.T, c *testCluster) {
				c.increment(makeKey(0))
				resume := c.pause(2, firstRegionID)
				c.network.Partition([]string{"node2"}, []string{"node0", "node3"})
				c.setLeader(firstRegionID, 1)
				c.network.Partition([]string{"node2"}, []string{"node1"})
				c.move(makeKey(0), 0, 3)
				c.setLeader(firstRegionID, 3)
				c.increment(makeKey(0))
				c.network.Reset("node2")
				c.network.Heal()
				c.isolate(3)
				resume()
				_, _ = c.tryReadWithOptions(1, makeKey(0), c.getTimestamp(), dataOnly) // Its barrier forwards the entries.
				c.read(2, makeKey(0))

				c.network.Heal()
				c.setLeader(firstRegionID, nextLeaderIndex)
				expected := c.increment(makeKey(0))
				for index := 1; index <= 3; index++ {
					require.Equal(t, expected, c.read(index, makeKey(0)))
				}
			})
		})
	}
}

// A follower that holds several changes of the membership must know that all but the last are committed. It could otherwise need
// the vote of a replica that one of them has removed.
func TestForwardedAppendCarriesTheCommitIndex(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 4, voterCount: 3}, func(t *testing.T, c *testCluster) {
		c.setLeader(firstRegionID, 0)
		c.increment(makeKey(0))
		time.Sleep(settleTime)
		c.network.Partition([]string{"node2"}, []string{"node0", "node3"})
		region, err := c.getHost(0).MoveReplica(t.Context(), firstRegionID, 0, c.nodes[3].id)
		require.NoError(t, err)
		time.Sleep(settleTime)

		sender, receiver := c.getHost(1).GetReplica(firstRegionID), c.getHost(2).GetReplica(firstRegionID)
		before, output := receiver.Status(), dispatcher{host: c.getHost(1)}
		require.Less(t, before.Region.Epoch+1, region.Epoch)
		receiver.mutex.Lock()
		lastIndex := receiver.log.GetLastIndex()
		receiver.mutex.Unlock()
		sender.mutex.Lock()
		sender.forwardEntriesLocked(sender.findMember(uint64(receiver.replicaID)), before.Term, lastIndex, &output)
		sender.mutex.Unlock()
		output.flush()
		time.Sleep(settleTime)
		require.Equal(t, region.Epoch, receiver.Region().Epoch)
	})
}
