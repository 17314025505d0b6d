package replication

import (
	"testing"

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
