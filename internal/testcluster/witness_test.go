package testcluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/testcluster"
)

func TestTimestampsDoNotWaitForPreviousMetaLeader(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		clients := make([]*testcluster.Client, 16)
		previousAddress := cluster.Meta.LeaderAddress()
		for i := range clients {
			clients[i] = cluster.NewClient("client")
			cluster.WaitUntil("the client knows the leader", func() bool { return clients[i].Meta.LeaderAddress() == previousAddress })
		}
		cluster.Isolate(cluster.GetMetaLeaderName())
		_, err := cluster.Meta.GetTimestamp(t.Context())
		require.NoError(t, err)
		time.Sleep(200 * time.Millisecond)
		for _, client := range clients {
			startTime := time.Now()
			_, err := client.Meta.GetTimestamp(t.Context())
			require.NoError(t, err)
			require.Less(t, time.Since(startTime), 50*time.Millisecond)
		}
	})
}
