package relay_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/testcluster"
)

// runWithRelay passes the peer address of a gateway that is 20 ms from everything but the host "client".
func runWithRelay(t *testing.T, test func(t *testing.T, cluster *testcluster.Cluster, address string)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{GatewayCount: 1})
		cluster.Connect("gateway-1")
		cluster.Network.SetDelay(func(source, destination string) time.Duration {
			if destination == "gateway-1" && source != "client" {
				return 20 * time.Millisecond
			}
			return 100 * time.Microsecond
		})
		status, err := cluster.Meta.GetClusterStatus(t.Context())
		require.NoError(t, err)
		test(t, cluster, status.Nodes[0].Node.PeerAddress)
	})
}

// A request of the gateway that is in flight has older timestamps than those that another client gets meanwhile.
func TestRelayedTimestampFollowsAllEarlierOnes(t *testing.T) {
	runWithRelay(t, func(t *testing.T, cluster *testcluster.Cluster, address string) {
		var callers sync.WaitGroup
		var issued sync.Map
		for range 200 {
			time.Sleep(time.Millisecond)
			callers.Go(func() {
				earlier, err := cluster.Meta.GetTimestamp(t.Context())
				assert.NoError(t, err)
				const count = 3
				relayed, err := protocol.GetTimestamps.Call(t.Context(), cluster.Transport, address, &protocol.GetTimestampsRequest{Count: count})
				assert.NoError(t, err)
				assert.Greater(t, relayed.GetFirstTimestamp(), uint64(earlier))
				for i := range uint64(count) {
					_, isDuplicate := issued.LoadOrStore(relayed.GetFirstTimestamp()+i, true)
					assert.False(t, isDuplicate)
				}
			})
		}
		callers.Wait()
	})
}

func TestMergedAllocationsAreDisjoint(t *testing.T) {
	runWithRelay(t, func(t *testing.T, cluster *testcluster.Cluster, address string) {
		const callerCount = 100
		countProposals := func() float64 { return cluster.SumCountersOf("meta")["tessel_replication_proposals_total"] }
		before := countProposals()
		var callers sync.WaitGroup
		var allocated sync.Map
		for caller := range uint32(callerCount) {
			callers.Go(func() {
				response, err := protocol.AllocateRegionIDs.Call(t.Context(), cluster.Transport, address, &protocol.AllocateRegionIDsRequest{Count: caller + 1})
				assert.NoError(t, err)
				for i := range uint64(caller + 1) {
					_, isDuplicate := allocated.LoadOrStore(response.GetFirstRegionId()+i, true)
					assert.False(t, isDuplicate)
				}
			})
		}
		callers.Wait()
		require.Less(t, countProposals()-before, float64(callerCount/10))
	})
}
