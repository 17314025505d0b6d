package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func (c *testCluster) addMergedTombstone(index int, regionID protocol.RegionID) {
	host := c.getHost(index)
	host.index.update(func() { host.index.tombstones[regionID] = tombstone{minReplicaID: mergedTombstone} })
}

func TestSplitRefusesRegionIDThatNodesHaveSeen(t *testing.T) {
	for name, indexes := range map[string][]int{"all": {0, 1, 2}, "leader": {0}, "followers": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{nodeCount: 3, voterCount: 3}, func(t *testing.T, c *testCluster) {
				expected := c.increment(makeKey(2))
				for _, index := range indexes {
					c.addMergedTombstone(index, firstRegionID+1)
				}
				host, parent := c.getHost(0), c.getRegion(0, makeKey(0))
				points := []SplitPoint{{Key: makeKey(1), RegionID: protocol.RegionID(c.lastRegionID.Add(1))}}
				require.ErrorContains(t, host.CheckNewRegionIDs(t.Context(), parent, points), "has already seen region 2")
				if indexes[0] == 0 {
					_, err := host.Split(t.Context(), parent.ID(), protocol.Epoch(parent.Epoch), points, 0)
					require.ErrorContains(t, err, "cannot create region 2")
				}
				c.isolate(2)
				points[0].RegionID++
				require.NoError(t, host.CheckNewRegionIDs(t.Context(), parent, points))
				c.network.Heal()
				c.split(makeKey(1))
				for index := range c.nodes {
					require.Equal(t, expected, c.read(index, makeKey(2)))
				}
			})
		})
	}
}

func TestTombstoneOfReusedRegionIDRemovesNoOtherReplica(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3, voterCount: 3}, func(t *testing.T, c *testCluster) {
		expected := c.increment(makeKey(2))
		c.addMergedTombstone(2, firstRegionID+1)
		c.isolate(2)
		c.split(makeKey(1))
		c.network.Heal()
		time.Sleep(10 * time.Second)
		for index := range 2 {
			require.Equal(t, expected, c.read(index, makeKey(2)))
		}
	})
}
