package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeersRaiseRegionIDLimitOfOldMetaState(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(0))
		c.stop(1)
		child := c.split(makeKey(1))[1]
		c.configure = func(config *Config) { config.IsCounterUnverified, config.FirstNewRegionID = true, child.ID() }
		c.start(1)
		c.read(1, makeKey(1))
		require.True(t, c.getHost(1).disk.MayHaveLostReplica(child.ID()))
		require.False(t, c.getHost(1).disk.MayHaveLostReplica(child.ID()+1))
	})
}
