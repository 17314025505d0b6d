package testcluster

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/storage"
)

// EditEngine calls edit with the engine in the data directory of a stopped store.
func EditEngine(t testing.TB, fs vfs.FS, dataDirectory string, edit func(*storage.Engine)) {
	engine, err := storage.Open(storage.Config{
		FS: fs, Directory: fs.PathJoin(dataDirectory, "store"), Comparer: mvcc.NewComparer(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	edit(engine)
	require.NoError(t, engine.Close())
}

// DamageRows replaces a text by one of the same length in the row versions of a stopped store, as a bug
// above Pebble's checksums would. An empty replacement deletes those versions. Its segments keep the original.
func DamageRows(t testing.TB, fs vfs.FS, dataDirectory, original, replacement string) {
	EditEngine(t, fs, dataDirectory, func(engine *storage.Engine) {
		batch := engine.NewBatch()
		spans := mvcc.NewEngine(engine.DB, nil).EngineSpans(keys.FullSpan())
		options := &pebble.IterOptions{LowerBound: spans[len(spans)-1].Start, UpperBound: spans[len(spans)-1].End}
		require.NoError(t, storage.Scan(engine, options, func(key, value []byte) error {
			if !bytes.Contains(value, []byte(original)) {
				return nil
			}
			if replacement == "" {
				return batch.Delete(key, nil)
			}
			return batch.Set(key, bytes.ReplaceAll(value, []byte(original), []byte(replacement)), nil)
		}))
		require.Positive(t, batch.Count(), "records that contain %q", original)
		require.NoError(t, batch.Commit(pebble.Sync))
	})
}

// SaveRecords copies the locks, outcomes and versions of the user tables of a stopped store. The result restores them
// on its later disk, so that the store loses the effects of the commands that it has applied in between.
func SaveRecords(t testing.TB, fs vfs.FS, dataDirectory string) (restoreRecords func(vfs.FS)) {
	var saved pebble.Batch
	EditEngine(t, fs, dataDirectory, func(engine *storage.Engine) {
		for _, span := range mvcc.NewEngine(engine.DB, nil).EngineSpans(keys.Span{Start: keys.TablePrefix(keys.FirstUserTableID), End: keys.Max}) {
			require.NoError(t, saved.DeleteRange(span.Start, span.End, nil))
			require.NoError(t, storage.Scan(engine, &pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End}, func(key, value []byte) error {
				return saved.Set(key, value, nil)
			}))
		}
	})
	return func(fs vfs.FS) {
		EditEngine(t, fs, dataDirectory, func(engine *storage.Engine) { require.NoError(t, engine.Apply(&saved, pebble.Sync)) })
	}
}
