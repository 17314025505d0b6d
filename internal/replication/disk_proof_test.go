package replication

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/storage"
)

func TestCrashBeforeFirstSyncCounterWriteKeepsProof(t *testing.T) {
	engine, err := storage.Open(storage.Config{FS: vfs.NewMem(), Directory: "/data", CacheSize: 8 << 20, Logger: discardLogger()})
	require.NoError(t, err)
	defer func() { require.NoError(t, engine.Close()) }()
	config := &Config{NodeID: 1, Engine: engine, SyncCounter: SyncCounterDirectory{FS: vfs.NewMem()}, Logger: discardLogger()}
	for startIndex, writesSyncCounter := range []bool{false, true, false, false, true} {
		var disk diskProof
		proof, err := disk.load(config)
		require.NoError(t, err)
		require.Equal(t, startProof{isComplete: true}, proof, "start %d", startIndex)
		batch := engine.NewBatch()
		syncCount := disk.countSync(batch)
		if commitBatch(batch, pebble.Sync); writesSyncCounter {
			disk.writeSyncCounter(syncCount)
		}
		disk.close()
	}
}

func TestPeersRaiseRegionIDLimitOfOldMetaState(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(0))
		c.stop(1)
		child := c.split(makeKey(1))[1]
		c.configure = func(config *Config) { config.IsCounterUnverified, config.FirstNewRegionID = true, child.ID() }
		c.start(1)
		c.read(1, makeKey(1))
		require.True(t, c.getHost(1).disk.mayHaveLostReplica(child.ID()))
		require.False(t, c.getHost(1).disk.mayHaveLostReplica(child.ID()+1))
	})
}
