package raftlog

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/replication/codec"
	"tessel/internal/storage"
)

func TestEntryFileOutlastsTheJournalRecordThatRefersToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, err := storage.Open(storage.Config{FS: vfs.NewMem(), Directory: "engine", CacheSize: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		defer func() { require.NoError(t, engine.Close()) }()
		files, err := OpenEntryFiles(engine)
		require.NoError(t, err)
		const recordSequence Sequence = 7
		file := NewFile([]byte("content"))
		require.NoError(t, files.Write(file, storage.DiscardableCategory))
		stored := files.detach(codec.NewEntry(1, 1, raftpb.EntryNormal, file.EncodeEntry(nil)), func(file *entryFile) { file.lastSequence = recordSequence })
		readEntry := func() error {
			_, err := files.attach(stored)
			return err
		}
		time.Sleep(2 * minFileAge)

		require.NoError(t, files.RemoveUnused(recordSequence, func() error { return nil }))
		require.NoError(t, readEntry())
		hasSynced := false
		require.NoError(t, files.RemoveUnused(recordSequence+1, func() error {
			hasSynced = true
			return readEntry() // Until the deletion of the record is durable, a restart reads the file.
		}))
		require.True(t, hasSynced)
		require.Error(t, readEntry())
	})
}
