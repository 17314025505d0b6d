package testcluster_test

import (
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
