package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFollowerCutOffFromItsLeaderRejectsReadsAtOnce(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.network.Partition([]string{"node0"}, []string{"node2"})
		expected := c.increment(makeKey(0))
		time.Sleep(2 * time.Second)
		readTS, start := c.getTimestamp(), time.Now()
		_, err := c.tryRead(2, makeKey(0), readTS)
		requireRejection(t, err, codeUnavailable)
		require.Less(t, time.Since(start), refusalTimeout/4)

		c.network.Heal()
		require.Equal(t, expected, c.read(2, makeKey(0)))
	})
}

func TestFollowerWithStalledDiskRejectsReadsAtOnce(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.stallDisk(2)
		expected := c.increment(makeKey(0))
		c.waitUntil("the disk counts as slow", func() bool { return c.getHost(2).isDiskSlow(nil) })
		start := time.Now()
		_, err := c.tryRead(2, makeKey(0), c.getTimestamp())
		require.Error(t, err)
		require.Zero(t, time.Since(start))
		openGate(&c.nodes[2].syncGate)
		require.Equal(t, expected, c.read(2, makeKey(0)))
	})
}
