package membership

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func TestHeartbeatsOfALargeClusterSpreadOverTheirInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const storeCount = 3000
		interval := GetHeartbeatInterval(protocol.NodeRole_NODE_ROLE_STORE, storeCount)
		var countsByQuarter [4]int
		for range storeCount {
			pause := GetHeartbeatPause(&protocol.Node{NodeId: GenerateID()}, storeCount)
			require.True(t, pause > 0 && pause <= interval, "the pause is %s, expected at most %s", pause, interval)
			countsByQuarter[4*(pause-time.Nanosecond)/interval]++
		}
		for _, count := range countsByQuarter {
			require.InEpsilon(t, storeCount/4, count, 0.3)
		}
	})
}
