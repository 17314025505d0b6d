package snapshot

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/storage"
)

const recordCount = 100

var spans = []keys.Span{keys.PrefixSpan([]byte{0xf0}), keys.PrefixSpan([]byte{0xf2})}

func openEngine(t *testing.T, fs vfs.FS) (*storage.Engine, *Stager) {
	logger := slog.New(slog.DiscardHandler)
	engine, err := storage.Open(storage.Config{FS: fs, Directory: "engine", CacheSize: 1 << 20, Logger: logger})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	stager, err := OpenStager(engine, 1, logger)
	require.NoError(t, err)
	return engine, stager
}

// streamRecords sends recordCount records of each span to stager, and calls afterChunk between the chunks.
func streamRecords(t *testing.T, stager *Stager, afterChunk func()) (fileNames []string, err error) {
	source, _ := openEngine(t, vfs.NewMem())
	for i := range 3 * recordCount {
		require.NoError(t, source.Set([]byte{0xf0 + byte(i/recordCount), byte(i % recordCount), 0}, []byte("value"), pebble.NoSync))
	}
	err = NewStreamer(ChunkSize, 200).Stream(t.Context(), &protocol.SnapshotHeader{}, source.DB, spans, func(chunk *protocol.SnapshotChunk) (*protocol.SnapshotChunkResponse, error) {
		session, err := stager.TakeSession(chunk)
		if err != nil {
			return nil, err
		}
		require.NoError(t, VisitRecords(chunk.Records, spans, bytes.Compare, func(spanIndex uint64, key, value []byte) error {
			return stager.StageRecord(session, spanIndex, key, value)
		}))
		if chunk.IsLast {
			fileNames, err = stager.FinishSession(session)
		} else {
			stager.ReturnSession(session, 5)
			afterChunk()
		}
		return &protocol.SnapshotChunkResponse{SessionId: session.ID, IsComplete: chunk.IsLast}, err
	})
	return fileNames, err
}

func TestRestartIngestsOnlyRecordedFiles(t *testing.T) {
	for isRecorded, expectedCount := range map[bool]int{true: 2 * recordCount, false: 0} {
		fs := vfs.NewCrashableMem()
		engine, stager := openEngine(t, fs)
		fileNames, err := streamRecords(t, stager, func() { stager.ExpireSessions(4) })
		require.NoError(t, err)
		if batch := engine.NewBatch(); isRecorded {
			require.NoError(t, errors.Join(PutPendingIngestion(batch, fileNames), batch.Commit(pebble.Sync), batch.Close()))
		}

		engine, stager = openEngine(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		count := 0
		require.NoError(t, storage.ScanSpan(engine.DB, keys.Span{Start: spans[0].Start, End: spans[1].End}, func(_, _ []byte) error { count++; return nil }))
		require.Equal(t, expectedCount, count)
		requireNoFiles(t, stager)
	}
}

func requireNoFiles(t *testing.T, stager *Stager) {
	names, err := stager.engine.Options.FS.List(stager.directory)
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestExpiredSessionFailsItsStreamAndLeavesNoFile(t *testing.T) {
	_, stager := openEngine(t, vfs.NewMem())
	_, err := streamRecords(t, stager, func() { stager.ExpireSessions(5) })
	require.ErrorContains(t, err, "has expired")
	requireNoFiles(t, stager)
}
