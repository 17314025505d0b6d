package replication

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

// delayOracle returns a configuration in which a node's requests to the oracle wait while isCutOff is true for it.
func delayOracle(isCutOff func(nodeID uint64) bool) func(*Config) {
	return func(config *Config) {
		getTimestamp, nodeID := config.GetTimestamp, uint64(config.NodeID)
		config.GetTimestamp = func(ctx context.Context) (protocol.Timestamp, error) {
			for isCutOff(nodeID) && ctx.Err() == nil {
				time.Sleep(settleTime)
			}
			return getTimestamp(ctx)
		}
	}
}

// refuseRelayedTimestamps fails the requests for a peer. Only a node's own request has the whole lowerBoundTimeout left.
func refuseRelayedTimestamps(config *Config) {
	getTimestamp := config.GetTimestamp
	config.GetTimestamp = func(ctx context.Context) (protocol.Timestamp, error) {
		if deadline, _ := ctx.Deadline(); time.Until(deadline) < lowerBoundTimeout {
			return 0, context.DeadlineExceeded
		}
		return getTimestamp(ctx)
	}
}

func TestLeadershipReachesOnlyVoterWithOracle(t *testing.T) {
	var connectedID atomic.Uint64
	configure := func(config *Config) {
		delayOracle(func(nodeID uint64) bool { return connectedID.Load() != nodeID })(config)
		refuseRelayedTimestamps(config)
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

func TestLeaderWithoutOracleGetsLowerBoundFromPeer(t *testing.T) {
	var disconnectedID atomic.Uint64
	configure := delayOracle(func(nodeID uint64) bool { return disconnectedID.Load() == nodeID })
	runCluster(t, clusterOptions{3, 3, configure}, func(t *testing.T, c *testCluster) {
		disconnectedID.Store(uint64(c.nodes[1].id))
		readTS := c.getTimestamp()
		_, err := c.tryRead(2, makeKey(0), readTS)
		require.NoError(t, err)
		c.setLeader(firstRegionID, 1)
		result, err := c.tryIncrement(1, makeKey(0), 0)
		require.NoError(t, err)
		require.Greater(t, result.commitTS, readTS)
	})
}
