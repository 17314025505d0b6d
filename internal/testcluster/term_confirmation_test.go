package testcluster_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
			require.Less(t, measureTimestampLatency(t, client), 50*time.Millisecond)
		}
	})
}

func TestTimestampsResumeWithTermConfirmationsAfterMetaFailover(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		// The leader fails just after its heartbeats have arrived.
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(2*time.Second + 20*time.Millisecond)))
		cluster.Isolate(cluster.GetMetaLeaderName())
		assert.Less(t, measureTimestampLatency(t, cluster.Client), 650*time.Millisecond)
		cluster.Network.SetDelay(func(source, destination string) time.Duration {
			if strings.HasPrefix(source, "meta") && strings.HasPrefix(destination, "meta") {
				return 40 * time.Millisecond
			}
			return time.Millisecond
		})
		assert.Less(t, measureTimestampLatency(t, cluster.Client), 40*time.Millisecond)
	})
}

func measureTimestampLatency(t *testing.T, client *testcluster.Client) time.Duration {
	startTime := time.Now()
	_, err := client.Meta.GetTimestamp(t.Context())
	require.NoError(t, err)
	return time.Since(startTime)
}
