package testcluster_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/testcluster"
)

func TestBulkSplitDoesNotWaitForStoreWithBrokenLinks(t *testing.T) {
	runCluster(t, testcluster.Options{StoreCount: 6}, func(t *testing.T, cluster *testcluster.Cluster) {
		names := cluster.ListNames("store")
		cluster.Network.Partition([]string{cluster.AddStore()}, names)
		time.Sleep(2 * time.Second)
		var splitKeys []keys.Key
		for i := range 128 {
			splitKeys = append(splitKeys, getRowKey(accountTable, i))
		}
		start := time.Now()
		require.NoError(t, cluster.Meta.SplitAt(t.Context(), splitKeys...))
		require.Less(t, time.Since(start), 10*time.Second)
	})
}

func TestBulkSplitProgressesWhileMetaLeaderKeepsChanging(t *testing.T) {
	runCluster(t, testcluster.Options{MetaCount: 3, StoreCount: 6}, func(t *testing.T, cluster *testcluster.Cluster) {
		// At this latency, a move outlasts each term.
		cluster.Network.SetDelay(func(source, destination string) time.Duration {
			if strings.HasPrefix(source, "store") && strings.HasPrefix(destination, "store") {
				return 250 * time.Millisecond
			}
			return 0
		})
		var splitKeys []keys.Key
		for i := range 128 {
			splitKeys = append(splitKeys, getRowKey(accountTable, i))
		}
		result := make(chan error, 1)
		go func() { result <- cluster.Meta.SplitAt(t.Context(), splitKeys...) }()
		for changeCount := 0; ; changeCount++ {
			time.Sleep(2 * time.Second)
			regions, err := cluster.Meta.ListRegions(t.Context(), keys.TableSpan(accountTable))
			require.NoError(t, err)
			// There are 12 seeds.
			if len(regions) > 20 {
				break
			}
			require.Less(t, changeCount, 30, "SplitAt has not got past its seeds")
			cluster.Restart(cluster.GetMetaLeaderName())
		}
		require.NoError(t, <-result)
	})
}
