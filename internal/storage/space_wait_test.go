package storage

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// It runs on real time, because Pebble holds mutexes during the writes.
func TestWritesWaitForDiskSpaceAndLoseNothing(t *testing.T) {
	for _, fileName := range []string{".log", ".sst", manifestPrefix, markerSuffix} {
		t.Run(fileName, func(t *testing.T) {
			var failureCount atomic.Int64
			disk := vfs.NewCrashableMem()
			fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				needsSpace := operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite
				if needsSpace && strings.Contains(operation.Path, fileName) && failureCount.Add(-1) >= 0 {
					return syscall.ENOSPC
				}
				return nil
			}))
			config := Config{FS: fs, Directory: "store", Logger: slog.New(slog.DiscardHandler)}
			engine, err := Open(config)
			require.NoError(t, err)
			failureCount.Store(2)
			for index := range byte(2) {
				require.NoError(t, engine.Set([]byte{MinStateMachinePrefix, index}, []byte{index}, pebble.Sync))
				require.NoError(t, engine.Flush())
			}
			require.Negative(t, failureCount.Load())
			config.FS = disk.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, engine.Close())

			engine, err = Open(config)
			require.NoError(t, err)
			for index := range byte(2) {
				value, closer, err := engine.Get([]byte{MinStateMachinePrefix, index})
				require.NoError(t, err)
				require.Equal(t, []byte{index}, value)
				require.NoError(t, closer.Close())
			}
			require.NoError(t, engine.Close())
		})
	}
}

// shortWriteFile accepts one byte of each write.
type shortWriteFile struct {
	vfs.File
	content []byte
}

func (f *shortWriteFile) Write(data []byte) (int, error) {
	if f.content = append(f.content, data[0]); len(data) > 1 {
		return 1, syscall.ENOSPC
	}
	return 1, nil
}

func TestWaitForDiskSpaceContinuesWritesAndEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stopWaiting := make(chan struct{})
		fullDisk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return syscall.ENOSPC }))
		fs := newSpaceWaitingFS(Config{FS: fullDisk, Logger: slog.New(slog.DiscardHandler), StopWaiting: stopWaiting})
		measureFailedCreation := func(category vfs.DiskWriteCategory) time.Duration {
			startTime := time.Now()
			_, err := fs.Create("file", category)
			require.ErrorIs(t, err, syscall.ENOSPC)
			return time.Since(startTime)
		}
		require.Zero(t, measureFailedCreation(walCategory), "wait before the engine is open")
		fs.isOpen.Store(true)

		file := new(shortWriteFile)
		length, err := spaceWaitingFile{file, fs}.Write([]byte("abc"))
		require.NoError(t, err)
		require.Equal(t, "abc", string(file.content[:length]))

		require.Zero(t, measureFailedCreation(DiscardableCategory))
		require.Zero(t, measureFailedCreation(compactionCategory))
		require.Equal(t, compactionRetryDelay, measureFailedCreation(compactionCategory))
		time.AfterFunc(time.Minute, func() { close(stopWaiting) })
		require.Equal(t, time.Minute, measureFailedCreation(walCategory))
	})
}

func TestSpaceForNewLogNeedsItsPreallocation(t *testing.T) {
	fault := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFilePreallocate {
			return syscall.ENOSPC
		}
		return nil
	})}
	engine, err := openTestEngine(errorfs.Wrap(vfs.NewMem(), fault))
	require.NoError(t, err)
	require.True(t, engine.HasSpaceForNewLog())
	fault.On()
	require.False(t, engine.HasSpaceForNewLog())
	require.NoError(t, engine.Close())
}

func TestFullDiskFlushesUntilRecycledLogsAreRemoved(t *testing.T) {
	engine, err := openTestEngine(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFilePreallocate {
			return syscall.ENOSPC
		}
		return nil
	})))
	require.NoError(t, err)
	require.NoError(t, engine.Set(makeTestKey(0), make([]byte, 3*maxFullDiskPreallocationSize), pebble.Sync))
	require.NoError(t, engine.Flush())
	require.Eventually(t, engine.HasSpaceForNewLog, time.Minute, time.Millisecond, "the recycled log does not count as space")

	engine.SetDiskFull(true)
	for range 2 * stopMemTableCount {
		require.NoError(t, engine.Flush())
	}
	require.False(t, engine.HasSpaceForNewLog())
	require.NoError(t, engine.Close())
}
