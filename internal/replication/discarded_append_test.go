package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommitIndexIsRepeatedAfterDiscardedAppend(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(0))
		c.waitUntilIdle()
		time.Sleep(time.Until(time.Now().Truncate(tickInterval).Add(tickInterval + tickInterval/10)))
		c.increment(makeKey(0))
		time.Sleep(tickInterval / 4)
		leader, follower := c.getHost(0).GetReplica(firstRegionID), c.getHost(1).GetReplica(firstRegionID)
		require.Less(t, getCommitIndex(c, 1), leader.Status().AppliedIndex)

		// The withheld notice becomes an append that starts below the follower's commit index.
		output := dispatcher{host: leader.host}
		leader.mutex.Lock()
		notice := leader.findMember(uint64(follower.replicaID)).notices.withheld
		notice.Index = new(notice.GetIndex() - 2)
		leader.announceCommitLocked(leader.commitIndex, &output)
		leader.mutex.Unlock()
		output.flush()

		time.Sleep(2 * tickInterval)
		require.Equal(t, leader.Status().AppliedIndex, getCommitIndex(c, 1))
	})
}
