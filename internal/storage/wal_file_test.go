package storage

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSmallSyncsRarelyChangeTheLogSize(t *testing.T) {
	fs, sizes := vfs.NewMem(), map[int64]bool{}
	engine, err := openTestEngine(fs)
	require.NoError(t, err)
	defer func() { require.NoError(t, engine.Close()) }()
	for i := range 100 {
		require.NoError(t, engine.Set(makeTestKey(i), make([]byte, 1000), pebble.Sync))
		names, err := fs.List(testDirectory)
		require.NoError(t, err)
		for _, name := range names {
			if info, err := fs.Stat(fs.PathJoin(testDirectory, name)); err == nil && strings.HasSuffix(name, ".log") {
				sizes[info.Size()] = true
			}
		}
	}
	require.Len(t, sizes, 1)
}

func TestPowerLossKeepsSyncedWritesOfAZeroFilledLog(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	fs, keyCount := vfs.NewCrashableMem(), 0
	for range 40 {
		engine, err := openTestEngine(fs)
		require.NoError(t, err)
		for i := range keyCount {
			_, closer, err := engine.Get(makeTestKey(i))
			require.NoError(t, err, "key %d of %d", i, keyCount)
			require.NoError(t, closer.Close())
		}
		for range random.IntN(50) {
			require.NoError(t, engine.Set(makeTestKey(keyCount), make([]byte, random.IntN(20<<10)), pebble.Sync))
			keyCount++
		}
		for range random.IntN(30) {
			require.NoError(t, engine.Set(makeTestKey(keyCount), make([]byte, 10<<10), pebble.NoSync))
		}
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
		require.NoError(t, engine.Close())
	}
}

func TestFullDiskKeepsNoSpaceForLogs(t *testing.T) {
	fs := vfs.NewMem()
	engine, err := openTestEngine(fs)
	require.NoError(t, err)
	defer func() { require.NoError(t, engine.Close()) }()
	measureLargestLog := func(valueSize int) (sizeBytes int64) {
		for i := range stopMemTableCount {
			require.NoError(t, engine.Set(makeTestKey(i), make([]byte, valueSize), pebble.Sync))
			require.NoError(t, engine.Flush())
		}
		names, err := fs.List(testDirectory)
		require.NoError(t, err)
		for _, name := range names {
			if info, err := fs.Stat(fs.PathJoin(testDirectory, name)); err == nil && isLog(name) {
				sizeBytes = max(sizeBytes, info.Size())
			}
		}
		return sizeBytes
	}
	measureLargestLog(4 * zeroFillSize)
	require.Greater(t, measureLargestLog(1), int64(4*zeroFillSize))
	engine.SetDiskFull(true)
	require.Less(t, measureLargestLog(1), int64(2*zeroFillSize))
}
