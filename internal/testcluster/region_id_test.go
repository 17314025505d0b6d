package testcluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/testcluster"
)

func TestOldMetaDiskReusesNoRegionID(t *testing.T) {
	runCluster(t, testcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		loadRows(t, cluster, accountTable, testRowCount, 8)
		require.NoError(t, cluster.Meta.SplitAt(t.Context(), getRowKey(accountTable, 0)))
		time.Sleep(time.Second)
		oldDisk := cluster.CopyDisk("meta-1")
		usedIDs := map[protocol.RegionID]bool{}
		for range 3 {
			// The split does not wait for the heartbeats that show meta its loss.
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			splitKey := getRowKey(accountTable, testRowCount/2)
			require.NoError(t, cluster.NewClient("client").Meta.SplitAt(ctx, splitKey))
			cancel()
			requireAllRows(t, cluster)
			id := cluster.FindRegion(splitKey).ID
			require.NotContains(t, usedIDs, id)
			usedIDs[id] = true
			require.NoError(t, cluster.Meta.MergeRegion(t.Context(), cluster.FindRegion(getRowKey(accountTable, 0)).ID))
			time.Sleep(3 * time.Second)
			cluster.ReplaceDisk("meta-1", oldDisk.CrashClone(vfs.CrashCloneCfg{}))
			cluster.Restart("meta-1")
		}
	})
}
