package replication

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/storage"
)

// TestLoadedLogMatchesModel appends, overwrites, truncates and checkpoints a log in random order, and
// loads it from the engine after each step.
func TestLoadedLogMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		engine, err := storage.Open(storage.Config{FS: vfs.NewMem(), Directory: "engine", CacheSize: 1 << 20, Logger: discardLogger()})
		require.NoError(t, err)
		defer func() { require.NoError(t, engine.Close()) }()
		h := &Host{config: Config{NodeID: 1, Engine: engine, Logger: discardLogger()}, metrics: newMetrics(nil), incarnation: 1}
		w := &h.logWriter
		w.initialize(h, nil)
		region := &protocol.RegionDescriptor{RegionId: 1, EndKey: keys.Max, Replicas: []*protocol.Replica{{ReplicaId: 1, NodeId: 1}}}
		stored := newInitialReplica(region, Attributes{}, &protocol.VoteState{ReplicaId: 1, Term: initialTerm})
		stored.writeTo(w.batch)
		r := h.newReplica(stored, nil)

		// terms[i] is the term of the entry at initialIndex + i.
		terms, term := []uint64{initialTerm}, uint64(initialTerm)
		var previous checkpoint
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				firstIndex := rapid.Uint64Range(r.appliedIndex+1, r.log.lastIndex+1).Draw(t, "first_index")
				if terms = terms[:firstIndex-initialIndex]; firstIndex <= r.log.lastIndex {
					term++
				}
				var entries []*raftpb.Entry
				for i := range rapid.Uint64Range(1, 4).Draw(t, "entry_count") {
					entries, terms = append(entries, newEntry(term, firstIndex+i, raftpb.EntryNormal, []byte{byte(term)})), append(terms, term)
				}
				r.writeLogLocked(entries, false, logCompletion{}, &dispatcher{})
			},
			"apply": func(t *rapid.T) {
				r.appliedIndex = rapid.Uint64Range(r.appliedIndex, r.log.lastIndex).Draw(t, "applied_index")
				putRecord(w.batch, makeRecordKey(1, appliedStateSuffix), newAppliedState(r.log.getPosition(r.appliedIndex), Attributes{}))
			},
			"truncate": func(t *rapid.T) {
				r.truncationIndex = rapid.Uint64Range(initialIndex, r.appliedIndex).Draw(t, "truncation_index")
				r.truncateLogLocked()
			},
			"checkpoint": func(*rapid.T) {
				r.spillThroughLocked(previous.lastIndexes[r])
				deleteJournalRecords(w.batch, previous.sequences)
				previous = w.takeCheckpoint()
			},
			"": func(t *rapid.T) {
				w.finishRecordLocked()
				commitBatch(w.batch, pebble.NoSync)
				w.batch = engine.NewBatch()
				replicas, _, err := readStoredReplicas(engine)
				require.NoError(t, err)
				loaded := h.newReplica(replicas[0], nil)
				require.LessOrEqual(t, loaded.log.truncated.index, max(r.log.truncated.index, initialIndex))
				require.Equal(t, r.log.lastIndex, loaded.log.lastIndex)
				require.Equal(t, terms[loaded.log.truncated.index-initialIndex], loaded.log.truncated.term)
				entries, err := (*raftStorage)(loaded).Entries(loaded.log.truncated.index+1, loaded.log.lastIndex+1, maxAppendSize)
				require.NoError(t, err)
				require.Len(t, entries, int(loaded.log.lastIndex-loaded.log.truncated.index))
				for _, entry := range entries {
					expectedTerm := terms[entry.GetIndex()-initialIndex]
					require.Equal(t, []byte{byte(expectedTerm)}, entry.Data)
					require.Equal(t, expectedTerm, loaded.log.getPosition(entry.GetIndex()).term)
				}
			},
		})
	})
}
