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
