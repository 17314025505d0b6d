package storage

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCorruptSSTableEndsTheProcessDespiteRecover(t *testing.T) {
	const directoryVariable = "TESSEL_TEST_CORRUPT_DIRECTORY"
	directory := os.Getenv(directoryVariable)
	if directory == "" {
		child := exec.Command(os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), directoryVariable+"="+t.TempDir())
		output, err := child.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "panic: on-disk corruption")
		return
	}

	engine, err := Open(Config{FS: vfs.Default, Directory: directory, Logger: slog.Default()})
	require.NoError(t, err)
	key := []byte{MinStateMachinePrefix}
	require.NoError(t, engine.Set(key, key, pebble.Sync))
	require.NoError(t, engine.Flush())
	paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[0] ^= 1
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
	defer func() { t.Log("recovered from", recover()) }()
	_, _, err = engine.Get(key)
	t.Log(err)
}

func TestWritersWaitBeforePebbleStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, err := Open(Config{FS: vfs.NewMem(), Directory: "store", Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		require.NoError(t, engine.Close())
		engine.Options.DisableAutomaticCompactions = true
		engine.DB, err = pebble.Open(engine.Directory, engine.Options)
		require.NoError(t, err)
		defer func() { require.NoError(t, engine.Close()) }()

		key := []byte{MinStateMachinePrefix}
		limit := BacklogLimit{MemTableCount: 3, SublevelCount: 20}
		for sublevelCount := range limit.SublevelCount {
			time.Sleep(backlogSampleInterval)
			require.False(t, engine.WaitForBacklog(t.Context(), limit))
			for valueBytes, expectedLimit := range map[int]int{512 << 10: 20, 4 << 20: 8, 64 << 20: 5} {
				valueLimit := BacklogLimit{MemTableCount: limit.MemTableCount, SublevelCount: limit.SublevelCount, ValueBytes: valueBytes}
				require.Equal(t, sublevelCount >= expectedLimit, engine.WaitForBacklog(t.Context(), valueLimit), "values of %d bytes", valueBytes)
			}
			require.NoError(t, errors.Join(engine.Set(key, key, pebble.NoSync), engine.Flush()))
		}
		time.Sleep(backlogSampleInterval)
		start := time.Now()
		require.True(t, engine.WaitForBacklog(t.Context(), limit))
		require.Equal(t, maxBacklogWait, time.Since(start))
		require.NoError(t, engine.Set(key, key, pebble.Sync), "the Raft log must still be writable")

		require.NoError(t, engine.Compact(t.Context(), key, append(key, 0), false))
		time.Sleep(backlogSampleInterval)
		require.False(t, engine.WaitForBacklog(t.Context(), limit))
	})
}

func TestWritersDoNotWaitForSublevelsThatPebbleLeavesAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, err := Open(Config{FS: vfs.NewMem(), Directory: "store", CacheSize: maxCompactedSublevelCount * cacheBytesPerSublevel, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		defer func() { require.NoError(t, engine.Close()) }()
		limit := BacklogLimit{MemTableCount: 3, SublevelCount: 20}
		// Each file overlaps only the one before it.
		for i := range byte(limit.SublevelCount + 1) {
			first, last := []byte{MinStateMachinePrefix, i}, []byte{MinStateMachinePrefix, i + 1}
			require.NoError(t, errors.Join(engine.Set(first, nil, pebble.NoSync), engine.Set(last, nil, pebble.NoSync), engine.Flush()))
		}
		time.Sleep(backlogSampleInterval)
		require.GreaterOrEqual(t, int(engine.Metrics().Levels[0].Sublevels), limit.SublevelCount)
		require.False(t, engine.WaitForBacklog(t.Context(), limit))
	})
}
