package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimelineStartsOnlyWithPermissionAndFollowsTime(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.configure = func(config *Config) { config.HasRoutingTable = true }
		previous := c.increment(makeKey(0))
		c.crash(0)
		c.restart(1)
		time.Sleep(failoverTime)
		c.abandon(1, 0)
		time.Sleep(longOutage)
		require.Zero(t, c.countLeaders(1, 2))
		c.getHost(1).PermitNewTimelines(time.Unix(timelineOrigin+1000, 0))
		require.Equal(t, previous.count+1, c.increment(makeKey(0)).count)
		_, leader := c.waitForLeader(makeKey(0))
		require.EqualValues(t, 1001, getTimeline(leader.Region.Epoch))
	})
}
