package raftlog

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication/codec"
	"tessel/internal/replication/layout"
	"tessel/internal/storage"
)

// TestLoadedLogMatchesModel appends, overwrites, truncates and checkpoints a log in random order, and
// loads it from the engine after each step. Some entries have files, of which some are written before the append.
func TestLoadedLogMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const regionID, initialTerm, initialIndex = 1, 5, 10
		engine, err := storage.Open(storage.Config{FS: vfs.NewMem(), Directory: "engine", CacheSize: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		defer func() { require.NoError(t, engine.Close()) }()
		files, err := OpenEntryFiles(engine)
		require.NoError(t, err)
		batch, journal := engine.NewBatch(), NewJournal[protocol.RegionID](1, nil, files)
		commitBatch := func() error {
			_, err := journal.FinishRecord(batch)
			err, batch = errors.Join(err, batch.Commit(pebble.NoSync), batch.Close()), engine.NewBatch()
			return err
		}
		expectedData := map[Position][]byte{}
		log, appliedIndex := NewLog(regionID, Position{initialTerm, initialIndex}), uint64(initialIndex)

		// terms[i] is the term of the entry at initialIndex + i.
		terms, term := []uint64{initialTerm}, uint64(initialTerm)
		var previous Checkpoint[protocol.RegionID]
		runCheckpoint := func(t *rapid.T) {
			if log.NeedsSpill(previous.LastIndexes[regionID]) {
				_, err := log.Spill(batch, files)
				require.NoError(t, errors.Join(err, commitBatch()))
			}
			require.NoError(t, errors.Join(previous.DeleteRecords(batch), files.RemoveUnused(previous.EndSequence, commitBatch)))
			previous = journal.TakeCheckpoint()
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				firstIndex := rapid.Uint64Range(appliedIndex+1, log.lastIndex+1).Draw(t, "first_index")
				if terms = terms[:firstIndex-initialIndex]; firstIndex <= log.lastIndex {
					term++
				}
				var entries []*raftpb.Entry
				for i := range rapid.Uint64Range(1, 4).Draw(t, "entry_count") {
					data := []byte{0, byte(term)}
					if rapid.Bool().Draw(t, "has_file") {
						file := NewFile([]byte{byte(term), byte(firstIndex + i)})
						if data = file.EncodeEntry(data); rapid.Bool().Draw(t, "is_written") {
							require.NoError(t, files.Write(file, storage.DiscardableCategory))
							files.files[file.ID].writeTime = time.Time{}
						}
					}
					expectedData[Position{term, firstIndex + i}] = data
					entries, terms = append(entries, codec.NewEntry(term, firstIndex+i, raftpb.EntryNormal, data)), append(terms, term)
				}
				require.NoError(t, journal.Append(batch, regionID, &log, entries))
			},
			"apply": func(t *rapid.T) {
				appliedIndex = rapid.Uint64Range(appliedIndex, log.lastIndex).Draw(t, "applied_index")
			},
			"truncate": func(t *rapid.T) {
				if index := rapid.Uint64Range(initialIndex, appliedIndex).Draw(t, "truncation_index"); index > log.truncated.Index && log.TruncateThrough(index) {
					require.NoError(t, log.DeleteTruncated(batch))
				}
			},
			"checkpoint": func(t *rapid.T) { runCheckpoint(t) },
			"": func(t *rapid.T) {
				require.NoError(t, commitBatch())
				loadedFiles, err := OpenEntryFiles(engine)
				require.NoError(t, err)
				loaded := NewLog(regionID, Position{})
				require.NoError(t, storage.ScanSpan(engine.DB, keys.PrefixSpan(layout.MakeRecordKey(regionID, layout.LogEntrySuffix)), func(key, value []byte) error {
					return loaded.LoadSpilled(binary.BigEndian.Uint64(key[layout.RegionKeyLength+1:]), value, loadedFiles)
				}))
				_, err = ReplayJournal(engine.DB, loadedFiles, func(protocol.RegionID, Sequence) *Log { return &loaded })
				require.NoError(t, errors.Join(err, loaded.FinishLoading(log.GetPosition(appliedIndex))))
				require.LessOrEqual(t, loaded.truncated.Index, log.truncated.Index)
				require.Equal(t, log.lastIndex, loaded.lastIndex)
				require.Equal(t, terms[loaded.truncated.Index-initialIndex], loaded.truncated.Term)
				entries, err := loaded.ReadEntries(engine.DB, loadedFiles, loaded.truncated.Index+1, loaded.lastIndex+1, math.MaxUint64)
				require.NoError(t, err)
				require.Len(t, entries, int(loaded.lastIndex-loaded.truncated.Index))
				for _, entry := range entries {
					expectedTerm := terms[entry.GetIndex()-initialIndex]
					require.Equal(t, expectedData[Position{expectedTerm, entry.GetIndex()}], entry.Data)
					require.Equal(t, raftpb.EntryNormal, entry.GetType())
					require.Equal(t, expectedTerm, loaded.GetPosition(entry.GetIndex()).Term)
				}
			},
		})

		log.TruncateThrough(log.lastIndex)
		require.NoError(t, errors.Join(log.DeleteTruncated(batch), commitBatch()))
		runCheckpoint(t)
		runCheckpoint(t)
		names, err := engine.Options.FS.List(files.directory)
		require.NoError(t, err)
		require.Empty(t, names, "files of a truncated log")
	})
}
