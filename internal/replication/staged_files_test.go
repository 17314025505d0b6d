package replication

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/replication/snapshot"
	"tessel/internal/storage"
)

func TestOpenRefusesPendingIngestionWithoutItsFiles(t *testing.T) {
	runWithShortLog(t, func(t *testing.T, c *testCluster) {
		refusedCount := 0
		for _, disk := range c.copyDiskAtEachSyncOfInstallation() {
			if !hasPendingIngestion(t, disk) {
				continue
			}
			names, err := disk.List("engine/snapshots")
			require.NoError(t, err)
			for _, name := range names {
				if strings.HasSuffix(name, "-0.sst") {
					require.NoError(t, disk.Remove("engine/snapshots/"+name))
				}
			}
			config := c.nodes[2].config
			config.Engine, err = storage.Open(storage.Config{FS: disk, Directory: "engine", CacheSize: 8 << 20, Logger: discardLogger()})
			require.NoError(t, err)
			_, err = snapshot.OpenStager(config.Engine, 1, config.Logger)
			require.NoError(t, config.Engine.Close())
			require.ErrorContains(t, err, "-0.sst of an installed snapshot is missing")
			refusedCount++
		}
		require.Positive(t, refusedCount)
	})
}
