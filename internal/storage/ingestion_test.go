package storage

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// blockedFlushFS blocks each flush until canFlush is closed.
type blockedFlushFS struct {
	vfs.FS
	canFlush chan struct{}
}

func (fs blockedFlushFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-memtable-flush" {
		<-fs.canFlush
	}
	return fs.FS.Create(name, category)
}

func TestWritersDoNotWaitForTheFlushOfAnIngestion(t *testing.T) {
	for name, test := range map[string]struct {
		memTableCount, ingestionCount int
		// The files have the keys 10 and 20, and the first memtable has writtenKey.
		writtenKey            byte
		expectedFinishedCount int
	}{
		"short queue":                 {memTableCount: 1, ingestionCount: 1, writtenKey: 15, expectedFinishedCount: 1},
		"small memtables":             {memTableCount: stopMemTableCount, ingestionCount: 1, writtenKey: 15},
		"overlap at the first key":    {memTableCount: stopMemTableCount, ingestionCount: 1, writtenKey: 10},
		"overlap at the last key":     {memTableCount: stopMemTableCount, ingestionCount: 1, writtenKey: 20},
		"small memtables, no overlap": {memTableCount: stopMemTableCount, ingestionCount: 1, writtenKey: 21, expectedFinishedCount: 1},
		"concurrent ingestions":       {memTableCount: 1, ingestionCount: 5, writtenKey: 15, expectedFinishedCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fs := blockedFlushFS{FS: vfs.NewMem(), canFlush: make(chan struct{})}
				engine, err := Open(Config{FS: fs, Directory: "store", CacheSize: 512 << 20, Logger: slog.New(slog.DiscardHandler)})
				require.NoError(t, err)
				defer func() { require.NoError(t, engine.Close()) }()
				makeKey := func(suffix byte) []byte { return []byte{MinStateMachinePrefix, suffix} }
				require.NoError(t, engine.Set(makeKey(test.writtenKey), []byte("written"), pebble.NoSync))
				for engine.Metrics().MemTable.Count < int64(test.memTableCount) {
					require.NoError(t, engine.Set(makeKey(0), make([]byte, 64<<10), pebble.NoSync))
				}
				builder := engine.NewFileBuilder()
				require.NoError(t, errors.Join(builder.Set(makeKey(10), []byte("ingested")), builder.Set(makeKey(20), []byte("ingested"))))
				content, err := builder.Finish()
				require.NoError(t, err)

				var tasks errgroup.Group
				ingested, written := make(chan struct{}, test.ingestionCount), make(chan struct{}, 1)
				for range test.ingestionCount {
					tasks.Go(func() error {
						defer func() { ingested <- struct{}{} }()
						return engine.IngestFile(engine.NewBatch(), DurableFile{Content: content})
					})
				}
				synctest.Wait()
				tasks.Go(func() error {
					defer func() { written <- struct{}{} }()
					return engine.Set(makeKey(0), nil, pebble.Sync)
				})
				synctest.Wait()
				ingestedCount, writtenCount := len(ingested), len(written)
				close(fs.canFlush)
				require.NoError(t, tasks.Wait())

				require.Equal(t, 1, writtenCount, "the write has waited for the flush")
				require.Equal(t, test.expectedFinishedCount, ingestedCount)
				value, closer, err := engine.Get(makeKey(20))
				require.NoError(t, err)
				require.Equal(t, "ingested", string(value))
				require.NoError(t, closer.Close())
			})
		})
	}
}

func TestFilesWithVersionsOfOneRowAreIngestedInAnyOrder(t *testing.T) {
	// A row's key has two bytes, and a version's three.
	comparer := *pebble.DefaultComparer
	comparer.Split = func(key []byte) int { return min(len(key), 2) }
	comparer.ImmediateSuccessor = func(buffer, row []byte) []byte { return append(buffer, row[0], row[1]+1) }
	comparer.ComparePointSuffixes = bytes.Compare
	for _, versions := range [][]byte{{1, 2}, {2, 1}} {
		fs := vfs.NewMem()
		engine, err := Open(Config{FS: fs, Directory: "store", Comparer: &comparer, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		var paths []string
		for _, version := range versions {
			builder := engine.NewFileBuilder()
			require.NoError(t, builder.Set([]byte{MinStateMachinePrefix, 7, version}, []byte{version}))
			content, err := builder.Finish()
			require.NoError(t, err)
			paths = append(paths, fmt.Sprintf("%d.sst", version))
			require.NoError(t, WriteFile(fs, paths[len(paths)-1], content, DiscardableCategory))
		}
		require.NoError(t, engine.Ingest(t.Context(), paths))
		for _, version := range versions {
			value, closer, err := engine.Get([]byte{MinStateMachinePrefix, 7, version})
			require.NoError(t, err)
			require.Equal(t, []byte{version}, value)
			require.NoError(t, closer.Close())
		}
		require.NoError(t, engine.Close())
	}
}
