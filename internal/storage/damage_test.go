package storage

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const (
	testDirectory = "/store"
	testValueSize = 4 << 10
)

func openTestEngine(fs vfs.FS) (*Engine, error) {
	return Open(Config{FS: fs, Directory: testDirectory, Logger: slog.New(slog.DiscardHandler)})
}

func makeTestKey(index int) []byte { return fmt.Appendf([]byte{MinStateMachinePrefix}, "%06d", index) }

func writeTestKeys(t *testing.T, db *pebble.DB, start, end int) {
	for index := start; index < end; index++ {
		require.NoError(t, db.Set(makeTestKey(index), make([]byte, testValueSize), pebble.Sync))
	}
}

// countTestKeys opens the engine, and requires that its keys have no gap.
func countTestKeys(t *testing.T, fs vfs.FS) (keyCount int) {
	engine, err := openTestEngine(fs)
	require.NoError(t, err)
	require.NoError(t, Scan(engine, nil, func(key, _ []byte) error {
		require.Equal(t, makeTestKey(keyCount), key)
		keyCount++
		return nil
	}))
	require.NoError(t, engine.Close())
	return keyCount
}

func listTestFiles(t *testing.T, fs vfs.FS, isSelected func(name string) bool) (paths []string) {
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if isSelected(name) {
			paths = append(paths, fs.PathJoin(testDirectory, name))
		}
	}
	return paths
}

func editFile(t *testing.T, fs vfs.FS, path string, edit func(content []byte) []byte) {
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(edit(content))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestDamagedManifestOrLogIsRefused(t *testing.T) {
	// After a restart, the first keys are only in an sstable. The others fill two logs, below the size that starts a flush.
	const flushedKeyCount, keyCount = 10, 300
	original := vfs.NewMem()
	for _, keyRange := range [][2]int{{0, flushedKeyCount}, {flushedKeyCount, keyCount}} {
		engine, err := openTestEngine(original)
		require.NoError(t, err)
		writeTestKeys(t, engine.DB, keyRange[0], keyRange[1])
		require.NoError(t, engine.Close())
	}
	cloneDisk := func() vfs.FS {
		fs := vfs.NewMem()
		_, err := vfs.Clone(original, fs, testDirectory, testDirectory)
		require.NoError(t, err)
		return fs
	}
	logs := listTestFiles(t, original, func(name string) bool { return strings.HasSuffix(name, ".log") })
	manifests := listTestFiles(t, original, func(name string) bool { return strings.HasPrefix(name, "MANIFEST-") })
	markers := listTestFiles(t, original, func(name string) bool { return strings.HasPrefix(name, "marker.manifest.") })
	tables := listTestFiles(t, original, func(name string) bool { return strings.HasSuffix(name, ".sst") })
	require.Len(t, logs, 2)
	require.Equal(t, keyCount, countTestKeys(t, cloneDisk()))

	flipBit := func(content []byte) []byte { content[len(content)-20] ^= 1; return content }
	for name, damage := range map[string]struct {
		path string
		// edit is nil to remove the file.
		edit func([]byte) []byte
	}{
		"flipped bit in the manifest": {manifests[len(manifests)-1], flipBit},
		"truncated manifest":          {manifests[len(manifests)-1], func(content []byte) []byte { return content[:len(content)-1] }},
		"missing manifest marker":     {markers[0], nil},
		"missing log":                 {logs[0], nil},
		"empty log":                   {logs[0], func([]byte) []byte { return nil }},
		"missing sstable":             {tables[0], nil},
		"truncated sstable":           {tables[0], func(content []byte) []byte { return content[:len(content)-1] }},
		"missing last log":            {logs[1], nil},
		"empty last log":              {logs[1], func([]byte) []byte { return nil }},
	} {
		t.Run(name, func(t *testing.T) {
			fs := cloneDisk()
			if damage.edit == nil {
				require.NoError(t, fs.Remove(damage.path))
			} else {
				editFile(t, fs, damage.path, damage.edit)
			}
			for range 2 { // A refusal must not remove the evidence.
				_, err := openTestEngine(fs)
				require.ErrorContains(t, err, "is damaged")
			}
		})
	}
}

func TestDamageThatOnlyPebbleFindsNamesTheRemedy(t *testing.T) {
	original := vfs.NewCrashableMem()
	engine, err := openTestEngine(original)
	require.NoError(t, err)
	writeTestKeys(t, engine.DB, 0, 100) // These fill two logs.
	fs := original.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, engine.Close())
	for _, marker := range listTestFiles(t, fs, func(name string) bool { return strings.HasSuffix(name, markerSuffix) }) {
		require.NoError(t, fs.Remove(marker))
	}
	editFile(t, fs, listTestFiles(t, fs, isLog)[0], func(content []byte) []byte { content[2*testValueSize] ^= 1; return content })
	_, err = openTestEngine(fs)
	require.ErrorContains(t, err, "replaying WAL")
	require.ErrorContains(t, err, damageRemedy)
}

func TestPowerLossAtAnyWriteKeepsSyncedKeys(t *testing.T) {
	type crash struct {
		fs             *vfs.MemFS
		syncedKeyCount int
	}
	var mutex sync.Mutex
	var crashes []crash
	var syncedKeyCount atomic.Int64
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		// The writes of logs and sstables are too many to crash at each.
		isData := strings.HasSuffix(operation.Path, ".log") || strings.HasSuffix(operation.Path, ".sst")
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && (!isData || random.IntN(50) == 0) {
			keyCount := int(syncedKeyCount.Load())
			crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}), keyCount})
		}
		return nil
	}))
	for range 2 {
		engine, err := openTestEngine(fs)
		require.NoError(t, err)
		for range 4 { // Each flush starts a log, and the later ones reuse a file.
			for range 10 {
				index := int(syncedKeyCount.Load())
				writeTestKeys(t, engine.DB, index, index+1)
				syncedKeyCount.Add(1)
			}
			require.NoError(t, engine.Flush())
		}
		require.NoError(t, engine.Close())
	}
	for _, crashed := range crashes {
		keyCount := countTestKeys(t, crashed.fs)
		require.GreaterOrEqual(t, keyCount, crashed.syncedKeyCount)
		require.Equal(t, keyCount, countTestKeys(t, crashed.fs))
	}
}

// Release 0.1.0 opens Pebble directly.
func TestDirectoryOpensAfterRollbackToReleaseWithoutChecksums(t *testing.T) {
	fs := vfs.NewMem()
	for start := 0; start < 40; start += 20 {
		db, err := pebble.Open(testDirectory, &pebble.Options{FS: fs, Logger: Logger{slog.New(slog.DiscardHandler)}})
		require.NoError(t, err)
		writeTestKeys(t, db, start, start+10)
		require.NoError(t, db.Close())
		engine, err := openTestEngine(fs)
		require.NoError(t, err)
		writeTestKeys(t, engine.DB, start+10, start+20)
		require.NoError(t, engine.Close())
	}
	require.Equal(t, 40, countTestKeys(t, fs))
}
