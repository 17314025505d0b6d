package storage

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func makeReclaimKey(index int) []byte {
	return binary.BigEndian.AppendUint32([]byte{MinStateMachinePrefix}, uint32(index))
}

// openFilledEngine returns an engine whose last level has valueCount incompressible values of valueBytes.
func openFilledEngine(t *testing.T, reserveBytes int64, valueCount, valueBytes int) *Engine {
	engine, err := Open(Config{FS: vfs.NewMem(), Directory: "data", DiskReserveBytes: reserveBytes, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	for index := range valueCount {
		_, _ = random.Read(value) // It cannot fail.
		require.NoError(t, engine.Set(makeReclaimKey(index), value, pebble.NoSync))
	}
	require.NoError(t, engine.Compact(t.Context(), makeReclaimKey(0), makeReclaimKey(valueCount), false))
	return engine
}

func TestFilesAndLogsAreSmallBesideASmallReserve(t *testing.T) {
	const reserveBytes = 16 << 20
	engine := openFilledEngine(t, reserveBytes, 2048, 4<<10)
	require.LessOrEqual(t, engine.Options.MemTableSize, uint64(reserveBytes/8))
	levels, err := engine.SSTables()
	require.NoError(t, err)
	for _, tables := range levels {
		for _, table := range tables {
			require.Less(t, table.Size, uint64(reserveBytes/32))
		}
	}
}

func TestReclaimSpaceCompactsTheTombstonesOfLargeValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const valueCount, valueBytes = 512, 16 << 10
		engine := openFilledEngine(t, 0, valueCount, valueBytes)
		measureTables := func() int64 {
			time.Sleep(time.Second) // The statistics of new files, and automatic compactions.
			return engine.Metrics().Total().TablesSize
		}
		for index := 0; index < valueCount; index += 4 {
			require.NoError(t, engine.Delete(makeReclaimKey(index), pebble.NoSync))
		}
		require.NoError(t, engine.Flush())
		require.NoError(t, engine.ReclaimSpace(t.Context(), func() bool { return false }))
		require.Greater(t, measureTables(), int64(valueCount*valueBytes))

		require.NoError(t, engine.ReclaimSpace(t.Context(), func() bool { return true }))
		require.Less(t, measureTables(), int64(valueCount*valueBytes/5*4))
		candidates, err := engine.listReclaimCandidates()
		require.NoError(t, err)
		require.Empty(t, candidates)
	})
}

// boundedFS reports what the files of one directory leave of totalBytes.
type boundedFS struct {
	vfs.FS
	totalBytes int64
}

func (f *boundedFS) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	names, err := f.List(directory)
	freeBytes := f.totalBytes
	for _, name := range names {
		if info, err := f.Stat(f.PathJoin(directory, name)); err == nil {
			freeBytes -= info.Size()
		}
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(freeBytes, 0))}, err
}

func TestCompactionLeavesSpaceForTheManifest(t *testing.T) {
	const reserveBytes, outputBytes = 32 << 20, 8 << 20
	disk := &boundedFS{FS: vfs.NewMem(), totalBytes: outputBytes}
	require.NoError(t, disk.MkdirAll("data", 0o755))
	fs := newSpaceWaitingFS(Config{FS: disk, Directory: "data", DiskReserveBytes: reserveBytes})
	var err error
	for index := 0; index < outputBytes/(16<<10) && err == nil; index++ {
		err = WriteFile(fs, fmt.Sprintf("data/%d.sst", index), make([]byte, 16<<10), compactionCategory)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	usage, err := disk.GetDiskUsage("data")
	require.NoError(t, err)
	require.InDelta(t, maxProtectedBytes, usage.AvailBytes, spaceCheckBytes)
}
