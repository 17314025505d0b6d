package recovery

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/storage"
)

func newDiskConfig(t *testing.T) DiskConfig {
	logger := slog.New(slog.DiscardHandler)
	engine, err := storage.Open(storage.Config{FS: vfs.NewMem(), Directory: "/data", CacheSize: 8 << 20, Logger: logger})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	memory := vfs.NewMem()
	directory := SyncCounterDirectory{FS: memory, Path: "/shm", Create: func() error { return memory.MkdirAll("/shm", 0o700) }}
	require.NoError(t, directory.Create())
	return DiskConfig{NodeID: 1, Engine: engine, SyncCounter: directory, Logger: logger}
}

func TestCrashBeforeFirstSyncCounterWriteKeepsProof(t *testing.T) {
	config := newDiskConfig(t)
	for startIndex, writesSyncCounter := range []bool{false, true, false, false, true} {
		disk, proof, err := OpenDisk(config)
		require.NoError(t, err)
		require.Equal(t, Proof{isComplete: true}, proof, "start %d", startIndex)
		batch := config.Engine.NewBatch()
		syncCount, err := disk.CountSync(batch)
		if require.NoError(t, errors.Join(err, batch.Commit(pebble.Sync), batch.Close())); writesSyncCounter {
			require.NoError(t, disk.WriteSyncCounter(syncCount))
		}
		disk.Close()
	}
}

func TestRestoredSyncCounterFollowsLaterSyncs(t *testing.T) {
	for name, test := range map[string]struct{ isRestored, isLastSyncLost, expectsProof bool }{
		"deleted": {}, "restored": {isRestored: true, expectsProof: true}, "restored beside an old disk": {isRestored: true, isLastSyncLost: true},
	} {
		config := newDiskConfig(t)
		disk, _, err := OpenDisk(config)
		require.NoError(t, err)
		for range 2 {
			require.NoError(t, disk.Commit(config.Engine.NewBatch()))
		}
		if require.NoError(t, config.SyncCounter.FS.RemoveAll(config.SyncCounter.Path)); test.isRestored {
			disk.RestoreSyncCounter()
		}
		if test.isLastSyncLost {
			require.NoError(t, disk.WriteSyncCounter(3))
		}
		disk.Close()
		require.NoError(t, config.SyncCounter.Create())
		disk, proof, err := OpenDisk(config)
		require.NoError(t, err)
		require.Equal(t, test.expectsProof, proof.IsComplete(), name)
		disk.Close()
	}
}
