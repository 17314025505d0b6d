package storage

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestNodesHaveMemTablesOfDifferentSizes(t *testing.T) {
	const cacheSize = 64 << 20
	sizes := map[uint64]bool{}
	for _, name := range []string{"store-1", "store-2", "store-3"} {
		engine, err := Open(Config{FS: vfs.NewMem(), Directory: "data", CacheSize: cacheSize, NodeName: name, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		size := engine.Options.MemTableSize
		require.LessOrEqual(t, size, uint64(cacheSize/8))
		require.Greater(t, size, uint64(cacheSize/8*(100-maxMemTableSpreadPercent)/100))
		sizes[size] = true
		require.NoError(t, engine.Close())
	}
	require.Len(t, sizes, 3)
}
