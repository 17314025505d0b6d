package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

// quarantineLeftReplica splits the first region, and quarantines the left part on node 2.
func (c *testCluster) quarantineLeftReplica() (left, right *protocol.RegionDescriptor) {
	regions := c.splitEvenly(2)
	c.waitUntilIdle()
	_, err := c.getHost(2).Quarantine(c.t.Context(), regions[0].ID(), protocol.Epoch(regions[0].Epoch))
	require.NoError(c.t, err)
	return regions[0], regions[1]
}

func TestMergeWithQuarantinedLeftReplicaFreezesNothing(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		_, right := c.quarantineLeftReplica()
		_, err := c.tryMerge(0, makeKey(0))
		requireRejection(t, err, codeUnavailable)
		c.increment(makeKey(1))
		require.Equal(t, right.Epoch, c.getRegion(0, makeKey(1)).Epoch)
	})
}

// The quarantine falls between the first check of the merge and its begin.
func TestAbortedMergeUnfreezesRegionWhoseLeaderHasNoLeftReplica(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		left, right := c.quarantineLeftReplica()
		host, merge := c.getHost(0), &protocol.PendingMerge{RightRegionId: right.RegionId, RightEpoch: right.Epoch}
		coordinator, err := host.beginAdmin(left.ID())
		require.NoError(t, err)
		require.NoError(t, host.proposeAdminCommand(t.Context(), left.ID(), &protocol.AdminCommand{Kind: commandBeginMerge, Epoch: left.Epoch, Merge: merge}))
		require.NoError(t, host.proposeAdminCommand(t.Context(), right.ID(), &protocol.AdminCommand{Kind: commandFreeze, Epoch: right.Epoch}))
		require.NoError(t, host.TransferLeader(t.Context(), right.ID(), c.nodes[2].id))
		coordinator.endAdmin()
		require.EqualValues(t, 1, c.increment(makeKey(1)).count)
		c.waitUntil("the merge is forgotten", func() bool { return !coordinator.hasPendingMerge() })
	})
}
