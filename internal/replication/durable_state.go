package replication

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication/layout"
	"tessel/internal/replication/raftlog"
	"tessel/internal/storage"
)

// A new region starts with a truncated log, so that a replica added later begins with a snapshot.
const (
	initialIndex = 10
	initialTerm  = 5
)

// maxPointDeletions is the key count above which a span is cleared by a range deletion. Each range
// deletion slows all reads of the memtable that holds it.
const maxPointDeletions = 2048

// mustSucceed stops the process after a failure of the engine or the state machine. A replica cannot
// skip a committed entry or a log write, and its peers take over.
func mustSucceed(err error, action string) {
	if err != nil {
		panic(fmt.Sprintf("replication: %s: %v", action, err))
	}
}

func putRecord(batch *pebble.Batch, key []byte, value layout.Record) {
	mustSucceed(layout.PutRecord(batch, key, value), "write a record")
}

func commitBatch(batch *pebble.Batch, options *pebble.WriteOptions) {
	mustSucceed(errors.Join(batch.Commit(options), batch.Close()), "commit a batch")
}

var errTooManyKeys = errors.New("too many keys for point deletions")

// clearSpan adds to batch the deletion of all keys that reader holds in an engine span.
func clearSpan(reader pebble.Reader, batch *pebble.Batch, span keys.Span) {
	keyCount := 0
	err := storage.ScanSpan(reader, span, func(key, _ []byte) error {
		if keyCount++; keyCount > maxPointDeletions {
			return errTooManyKeys
		}
		return batch.Delete(key, nil)
	})
	if errors.Is(err, errTooManyKeys) {
		err = batch.DeleteRange(span.Start, span.End, nil)
	}
	mustSucceed(err, "clear a span")
}

// storedReplica is everything that the engine holds about a replica, except its data.
type storedReplica struct {
	state   *protocol.RegionState
	applied *protocol.AppliedState
	vote    *protocol.VoteState
	log     raftlog.Log
}

// newStoredReplica returns a replica whose log is empty and ends at the applied position.
func newStoredReplica(state *protocol.RegionState, applied *protocol.AppliedState, vote *protocol.VoteState) *storedReplica {
	return &storedReplica{state: state, applied: applied, vote: vote, log: raftlog.NewLog(state.Region.ID(), getAppliedPosition(applied))}
}

func getAppliedPosition(applied *protocol.AppliedState) raftlog.Position {
	return raftlog.Position{Term: applied.AppliedTerm, Index: applied.AppliedIndex}
}

func newAppliedState(position raftlog.Position, attributes Attributes) *protocol.AppliedState {
	return &protocol.AppliedState{
		AppliedIndex:       position.Index,
		AppliedTerm:        position.Term,
		GcSafePoint:        uint64(attributes.GCSafePoint),
		SnapshotTimestamps: attributes.SnapshotTimestamps,
		OutcomeHorizon:     uint64(attributes.OutcomeHorizon),
		SizeBytes:          attributes.SizeBytes,
		MachineState:       attributes.MachineState,
	}
}

func newInitialReplica(region *protocol.RegionDescriptor, attributes Attributes, vote *protocol.VoteState) *storedReplica {
	applied := newAppliedState(raftlog.Position{Term: initialTerm, Index: initialIndex}, attributes)
	return newStoredReplica(&protocol.RegionState{Region: region}, applied, vote)
}

func (s *storedReplica) writeTo(batch *pebble.Batch) {
	regionID := s.state.Region.ID()
	putRecord(batch, layout.MakeRecordKey(regionID, layout.AppliedStateSuffix), s.applied)
	putRecord(batch, layout.MakeRecordKey(regionID, layout.RegionStateSuffix), s.state)
	putRecord(batch, layout.MakeRecordKey(regionID, layout.VoteStateSuffix), s.vote)
}

// readStoredReplicas opens h.entryFiles, and reads all replicas and the sequences of the journal's records.
func (h *Host) readStoredReplicas() (replicas []*storedReplica, sequences []raftlog.Sequence, err error) {
	engine := h.config.Engine
	if h.entryFiles, err = raftlog.OpenEntryFiles(engine); err != nil {
		return nil, nil, err
	}
	err = storage.ScanSpan(engine.DB, keys.PrefixSpan([]byte{layout.HostPrefix, layout.ReplicaTag}), func(key, value []byte) error {
		suffix := key[layout.RegionKeyLength]
		if suffix == layout.AppliedStateSuffix {
			replicas = append(replicas, &storedReplica{
				state: new(protocol.RegionState), applied: new(protocol.AppliedState), vote: new(protocol.VoteState),
				log: raftlog.NewLog(protocol.RegionID(binary.BigEndian.Uint64(key[2:])), raftlog.Position{}),
			})
		} else if len(replicas) == 0 {
			return fmt.Errorf("record %x belongs to no replica", key)
		}
		switch replica := replicas[len(replicas)-1]; suffix {
		case layout.AppliedStateSuffix:
			return replica.applied.UnmarshalVT(value)
		case layout.RegionStateSuffix:
			return replica.state.UnmarshalVT(value)
		case layout.VoteStateSuffix:
			return replica.vote.UnmarshalVT(value)
		default:
			return replica.log.LoadSpilled(binary.BigEndian.Uint64(key[layout.RegionKeyLength+1:]), value, h.entryFiles)
		}
	})
	if err == nil {
		sequences, err = h.replayJournal(replicas)
	}
	for _, replica := range replicas {
		if err == nil {
			if err = replica.log.FinishLoading(getAppliedPosition(replica.applied)); err != nil {
				err = fmt.Errorf("region %d: %w", replica.state.Region.ID(), err)
			}
		}
	}
	return replicas, sequences, err
}

func (h *Host) replayJournal(replicas []*storedReplica) ([]raftlog.Sequence, error) {
	byRegion := make(map[protocol.RegionID]*storedReplica, len(replicas))
	for _, replica := range replicas {
		byRegion[replica.state.Region.ID()] = replica
	}
	return raftlog.ReplayJournal(h.config.Engine.DB, h.entryFiles, func(regionID protocol.RegionID, sequence raftlog.Sequence) *raftlog.Log {
		if replica := byRegion[regionID]; replica != nil && uint64(sequence) >= replica.vote.JournalStart {
			return &replica.log
		}
		return nil
	})
}
