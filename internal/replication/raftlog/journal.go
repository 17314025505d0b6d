package raftlog

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication/codec"
	"tessel/internal/replication/layout"
	"tessel/internal/storage"
)

// The journal makes log entries durable without an engine key for each. One group commit writes one
// record, which holds the appends of all regions, and the entries stay in memory. Most are truncated
// within milliseconds. A checkpoint spills the others to keys of their own, and deletes the old records.
//
// So a replica's log is its spilled entries, followed by the replay of its appends in the journal.

const (
	// checkpointSize is the size in bytes of new records that starts a checkpoint early. Twice this
	// bounds the memory of the entries that are retained for lagging replicas.
	checkpointSize = 16 << 20
	// maxRetainedRecordSize is the capacity in bytes up to which the buffer of a record is reused.
	maxRetainedRecordSize = 1 << 20
	// sequenceBits is the number of low bits of a Sequence. The high bits are the incarnation.
	sequenceBits = 40
)

// Sequence orders the records of a node's journal, across restarts.
type Sequence uint64

func makeJournalKey(sequence Sequence) []byte {
	return binary.BigEndian.AppendUint64([]byte{layout.HostPrefix, layout.JournalTag}, uint64(sequence))
}

// Journal collects the appends of all logs. Owner identifies a log to the caller.
type Journal[Owner comparable] struct {
	files *EntryFiles
	// record is the next record, and sequence its sequence.
	record   []byte
	sequence Sequence
	// checkpoint describes the records since the last checkpoint, and sizeBytes is their size with that of their files.
	checkpoint Checkpoint[Owner]
	sizeBytes  int
}

// NewJournal takes the number of the node's starts, and the result of ReplayJournal.
func NewJournal[Owner comparable](incarnation uint64, sequences []Sequence, files *EntryFiles) Journal[Owner] {
	return Journal[Owner]{files: files, sequence: Sequence(incarnation << sequenceBits), checkpoint: Checkpoint[Owner]{sequences: sequences, LastIndexes: map[Owner]uint64{}}}
}

// AddLog makes the next checkpoint cover the entries that log has now.
func (j *Journal[Owner]) AddLog(owner Owner, log *Log) {
	j.checkpoint.LastIndexes[owner] = max(j.checkpoint.LastIndexes[owner], log.lastIndex)
}

// Append replaces log from the first of entries on. The next FinishRecord must get the same batch.
func (j *Journal[Owner]) Append(batch *pebble.Batch, owner Owner, log *Log, entries []*raftpb.Entry) error {
	previous := log.GetPosition(entries[0].GetIndex() - 1)
	err := log.deleteSpilledOutside(batch, 1, previous.Index)
	if log.append(entries); slices.ContainsFunc(entries, HasFile) {
		entries = slices.Clone(entries)
		for i, entry := range entries {
			entries[i] = j.files.detach(entry, func(file *entryFile) { file.lastSequence = j.sequence })
			j.sizeBytes += len(entry.Data) - len(entries[i].Data)
		}
	}
	j.record = codec.AppendEntries(codec.AppendUvarints(j.record, uint64(log.regionID), previous.Term, previous.Index), entries)
	j.AddLog(owner, log)
	return err
}

// FinishRecord moves the appends since its last call into batch.
func (j *Journal[Owner]) FinishRecord(batch *pebble.Batch) (isCheckpointDue bool, err error) {
	if len(j.record) == 0 {
		return false, nil
	}
	err = batch.Set(makeJournalKey(j.sequence), j.record, nil)
	j.checkpoint.sequences, j.sizeBytes = append(j.checkpoint.sequences, j.sequence), j.sizeBytes+len(j.record)
	if j.sequence, j.record = j.sequence+1, j.record[:0]; cap(j.record) > maxRetainedRecordSize {
		j.record = nil
	}
	return j.sizeBytes >= checkpointSize, err
}

// GetNextSequence returns the sequence of the unfinished record.
func (j *Journal[Owner]) GetNextSequence() Sequence { return j.sequence }

// TakeCheckpoint returns the records since its last call. It must follow FinishRecord.
func (j *Journal[Owner]) TakeCheckpoint() Checkpoint[Owner] {
	taken := j.checkpoint
	taken.EndSequence = j.sequence
	j.checkpoint, j.sizeBytes = Checkpoint[Owner]{LastIndexes: make(map[Owner]uint64, len(taken.LastIndexes))}, 0
	return taken
}

// Checkpoint is a prefix of the journal, with what each log had in it.
type Checkpoint[Owner comparable] struct {
	sequences []Sequence
	// EndSequence is above the sequences of the prefix, and at most those of all later records.
	EndSequence Sequence
	// LastIndexes holds the highest index that each log had by the end of the prefix.
	LastIndexes map[Owner]uint64
}

// IsEmpty reports whether the prefix has no record.
func (c Checkpoint[Owner]) IsEmpty() bool { return len(c.sequences) == 0 }

// DeleteRecords adds the deletion of the prefix to batch. Each log must be truncated or spilled through its last index.
func (c Checkpoint[Owner]) DeleteRecords(batch *pebble.Batch) error {
	for _, sequence := range c.sequences {
		// Each key is set once, so the deletion and the record cancel out when they meet.
		if err := batch.SingleDelete(makeJournalKey(sequence), nil); err != nil {
			return err
		}
	}
	return nil
}

// ReplayJournal adds the journal's entries to the logs that are being loaded, and returns the sequences of its records.
// findLog returns nil if a record's appends to a region belong to a replica that was destroyed.
func ReplayJournal(reader pebble.Reader, files *EntryFiles, findLog func(protocol.RegionID, Sequence) *Log) (sequences []Sequence, err error) {
	err = storage.ScanSpan(reader, keys.PrefixSpan([]byte{layout.HostPrefix, layout.JournalTag}), func(key, record []byte) error {
		sequence := Sequence(binary.BigEndian.Uint64(key[2:]))
		sequences = append(sequences, sequence)
		input := codec.Decoder{Input: record}
		for len(input.Input) > 0 {
			log := findLog(protocol.RegionID(input.ReadUvarint()), sequence)
			previous := Position{input.ReadUvarint(), input.ReadUvarint()}
			if entries := input.ReadEntries(previous.Index + 1); log != nil && len(entries) > 0 {
				if err := loadFiles(entries, files); err != nil {
					return err
				}
				log.replay(previous, entries)
			}
		}
		if input.Err != nil {
			return fmt.Errorf("journal record %x: %w", key, input.Err)
		}
		return nil
	})
	return sequences, err
}

// loadFiles replaces each of the stored entries that refers to a file by the whole entry.
func loadFiles(entries []*raftpb.Entry, files *EntryFiles) (err error) {
	for i := 0; i < len(entries) && err == nil; i++ {
		if entries[i].GetType() != detachedEntryType {
			continue
		} else if err = files.loadReference(entries[i].Data, nil); err == nil {
			entries[i], err = files.attach(entries[i])
		}
	}
	return err
}
