package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func TestSplitOmitsBytesFreedSinceItsMeasurement(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		const measuredBytes = 1 << 20
		c.increment(makeKey(0))
		index, leader := c.waitForLeader(makeKey(0))
		host, point := c.getHost(index), SplitPoint{Key: makeKey(1), RegionID: firstRegionID + 1, SizeBytes: measuredBytes / 2}
		_, err := host.Split(t.Context(), firstRegionID, protocol.Epoch(leader.Region.Epoch), []SplitPoint{point}, measuredBytes)
		require.NoError(t, err)
		require.Equal(t, leader.Attributes.SizeBytes/2, host.GetReplica(point.RegionID).Status().Attributes.SizeBytes)
	})
}
