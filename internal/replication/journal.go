package replication

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/storage"
)

// The journal makes log entries durable without an engine key for each. One group commit writes one
// record, which holds the appends of all regions, and the entries stay in memory. Most are truncated
// within milliseconds. A checkpoint spills the others to keys of their own, and deletes the old records.
//
// So a replica's log is its spilled entries, followed by the replay of its appends in the journal.

const (
	// checkpointInterval exceeds the time that a region needs to go idle, which truncates its log.
	checkpointInterval = 2 * time.Second
	// checkpointSize is the size in bytes of new records that starts a checkpoint early. Twice this
	// bounds the memory of the entries that are retained for lagging replicas.
	checkpointSize = 16 << 20
	// sequenceBits is the number of low bits of a journal sequence. The high bits are the incarnation.
	sequenceBits = 40
)

// journalSequence orders the records of a node's journal, across restarts.
type journalSequence uint64

func makeJournalKey(sequence journalSequence) []byte {
	return binary.BigEndian.AppendUint64([]byte{hostPrefix, journalTag}, uint64(sequence))
}

func appendJournalOperation(record []byte, regionID protocol.RegionID, previous logPosition, entries []*raftpb.Entry) []byte {
	return appendEntries(appendUvarints(record, uint64(regionID), previous.term, previous.index), entries)
}

// replayJournal adds the journal's entries to the logs of replicas, and returns the sequences of its records.
func replayJournal(engine *storage.Engine, replicas []*storedReplica) (sequences []journalSequence, err error) {
	byRegion := make(map[protocol.RegionID]*storedReplica, len(replicas))
	for _, replica := range replicas {
		byRegion[replica.state.Region.ID()] = replica
	}
	err = storage.ScanSpan(engine.DB, keys.PrefixSpan([]byte{hostPrefix, journalTag}), func(key, record []byte) error {
		sequence := binary.BigEndian.Uint64(key[2:])
		sequences = append(sequences, journalSequence(sequence))
		input := decoder{input: record}
		for len(input.input) > 0 {
			replica := byRegion[protocol.RegionID(input.readUvarint())]
			previous := logPosition{input.readUvarint(), input.readUvarint()}
			entries := input.readEntries(previous.index + 1)
			if replica != nil && len(entries) > 0 && sequence >= replica.vote.JournalStart {
				replica.log.replay(previous, entries)
			}
		}
		if input.err != nil {
			return fmt.Errorf("journal record %x: %w", key, input.err)
		}
		return nil
	})
	return sequences, err
}

// checkpoint is a prefix of the journal, with what each replica had in it.
type checkpoint struct {
	sequences []journalSequence
	// lastIndexes holds the highest log index that each replica had appended by the end of the prefix.
	lastIndexes map[*Replica]uint64
}

// runCheckpoints deletes each prefix of the journal one interval after its end, when little of it is live.
func (h *Host) runCheckpoints() {
	ticker := time.NewTicker(checkpointInterval)
	defer ticker.Stop()
	for previous := (checkpoint{}); ; {
		select {
		case <-ticker.C:
		case <-h.logWriter.isCheckpointDue:
		case <-h.ctx.Done():
			return
		}
		next := h.logWriter.takeCheckpoint()
		if h.deleteJournalPrefix(previous) != nil {
			return
		}
		previous = next
	}
}

// deleteJournalPrefix fails only if the host is closing. All of its writes pass through the log writer,
// which keeps them in order with the appends.
func (h *Host) deleteJournalPrefix(prefix checkpoint) error {
	if len(prefix.sequences) == 0 {
		return nil
	}
	var spilled []*Replica
	for r, lastIndex := range prefix.lastIndexes {
		r.mutex.Lock()
		if r.spillThroughLocked(lastIndex) {
			spilled = append(spilled, r)
		}
		r.mutex.Unlock()
	}
	h.logWriter.write(func(w *logWriter) { deleteJournalRecords(w.batch, prefix.sequences) }, logCompletion{})
	if len(spilled) == 0 {
		return nil
	} else if err := h.logWriter.sync(h.ctx); err != nil {
		return err
	}
	for _, r := range spilled {
		r.mutex.Lock()
		r.log.evictThrough(min(r.log.lastSpilledIndex, r.appliedIndex))
		r.mutex.Unlock()
	}
	return nil
}

// spillThroughLocked spills the log if an entry up to index is only in the journal, and reports whether it did.
func (r *Replica) spillThroughLocked(index uint64) bool {
	if r.log.getFirstJournaledIndex() > min(index, r.log.lastIndex) {
		return false
	}
	r.writeLocked(func(w *logWriter) { r.host.metrics.entriesSpilled.Add(float64(r.log.spill(w.batch, r.regionID))) }, logCompletion{})
	return true
}

func deleteJournalRecords(batch *pebble.Batch, sequences []journalSequence) {
	for _, sequence := range sequences {
		// Each key is set once, so the deletion and the record cancel out when they meet.
		mustSucceed(batch.SingleDelete(makeJournalKey(sequence), nil), "delete a journal record")
	}
}
