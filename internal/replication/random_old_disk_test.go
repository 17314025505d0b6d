package replication

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/timeouts"
)

// fenceTime suffices for a fence against a silent peer, and for an election.
const fenceTime = 2*timeouts.FenceTicks*tickInterval + failoverTime

// TestRandomMovesBesideAnOldDisk copies the disk of one voter, and then isolates voters, moves replicas and writes. The
// node returns on the copy beside each other node alone, and then beside all. None of those may lose an acknowledged write.
func TestRandomMovesBesideAnOldDisk(t *testing.T) {
	const oldIndex = 1
	runSeeds(t, 6, func(c *randomRun, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		acknowledgedCount := c.increment(makeKey(0)).count
		c.isolateUntilFenced([]int{oldIndex, oldIndex, 0}[random.IntN(3)])
		oldDisk := c.nodes[oldIndex].disk.CrashClone(vfs.CrashCloneCfg{})
		c.nodes[oldIndex].isMetaDown.Store(true) // A higher disk counter would reveal the copy.
		for range 1 + random.IntN(2) {
			c.moveRandomReplica(random)
			_, leader := c.waitForLeader(makeKey(0))
			c.isolateUntilFenced(int(leader.Region.Replicas[random.IntN(len(leader.Region.Replicas))].Node() - c.nodes[0].id))
			acknowledgedCount = max(acknowledgedCount, c.incrementAnywhere())
		}
		disks := make([]*vfs.MemFS, len(c.nodes))
		for index, node := range c.nodes {
			c.crash(index)
			disks[index] = node.disk
		}
		disks[oldIndex] = oldDisk
		c.nodes[oldIndex].isMetaDown.Store(false)
		for _, otherIndex := range []int{0, 2, 3, 4} {
			c.restartOnCopies(disks, oldIndex, otherIndex)
			time.Sleep(2 * fenceTime)
			if count := c.incrementAnywhere(); count != 0 {
				require.Greater(c.t, count, acknowledgedCount, "the count beside node %d", otherIndex)
			}
		}
		c.restartOnCopies(disks, 0, 1, 2, 3, 4)
		var count uint64
		c.waitUntil("an increment is acknowledged", func() bool {
			count = c.incrementAnywhere()
			return count != 0
		})
		require.Greater(c.t, count, acknowledgedCount)
	})
}

// isolateUntilFenced ends the earlier partitions, and drops the messages that they have held back.
func (c *testCluster) isolateUntilFenced(index int) {
	for _, node := range c.nodes {
		c.network.Reset(node.name)
	}
	c.network.Heal()
	c.isolate(index)
	time.Sleep(fenceTime)
}

// moveRandomReplica may fail at any step, because one voter is isolated.
func (c *testCluster) moveRandomReplica(random *rand.Rand) {
	index, leader := c.waitForLeader(makeKey(0))
	targets := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return leader.Region.FindReplica(node.id) != nil })
	source := leader.Region.Replicas[random.IntN(len(leader.Region.Replicas))].Node()
	ctx, cancel := context.WithTimeout(c.t.Context(), []time.Duration{20 * networkDelay, requestTimeout, requestTimeout}[random.IntN(3)])
	defer cancel()
	if len(targets) > 0 {
		_, _ = c.getHost(index).MoveReplica(ctx, firstRegionID, source, targets[random.IntN(len(targets))].id)
	}
}

// incrementAnywhere proposes on each running node until one acknowledges. It returns the new count, or 0.
func (c *testCluster) incrementAnywhere() (count uint64) {
	for index := range c.nodes {
		if c.isUp(index) {
			if value, err := c.tryIncrement(index, makeKey(0), 0); err == nil {
				return value.count
			}
		}
	}
	return 0
}

// restartOnCopies cuts the power of all nodes, and starts those at indexes on copies of their disks.
func (c *testCluster) restartOnCopies(disks []*vfs.MemFS, indexes ...int) {
	for index, node := range c.nodes {
		c.crash(index)
		c.network.Reset(node.name)
	}
	c.network.Heal()
	for _, index := range indexes {
		c.nodes[index].disk = disks[index].CrashClone(vfs.CrashCloneCfg{})
		c.start(index)
	}
}
