package replication

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func TestLeadershipReachesOnlyVoterWithOracle(t *testing.T) {
	var connectedID atomic.Uint64
	configure := func(config *Config) {
		getTimestamp, nodeID := config.GetTimestamp, uint64(config.NodeID)
		config.GetTimestamp = func(ctx context.Context) (protocol.Timestamp, error) {
			for connectedID.Load() != nodeID && ctx.Err() == nil {
				time.Sleep(settleTime)
			}
			return getTimestamp(ctx)
		}
	}
	runCluster(t, clusterOptions{3, 3, configure}, func(t *testing.T, c *testCluster) {
		// From the second round on, the connected node has been cut off before.
		for round := range 6 {
			connectedID.Store(uint64(c.nodes[round%3].id))
			c.setLeader(firstRegionID, (round+1)%3)
			start := time.Now()
			c.waitUntil("the increment is applied", func() bool {
				index, _ := c.waitForLeader(makeKey(0))
				_, err := c.tryIncrement(index, makeKey(0), 0)
				return err == nil
			})
			require.Less(t, time.Since(start), 2*failoverTime)
		}
	})
}
