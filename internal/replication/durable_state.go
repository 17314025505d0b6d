package replication

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/storage"
)

// formatVersion is the version of all keys and values below hostPrefix.
const formatVersion = 3

// minFormatVersion is that of release 0.1.0, whose records only lack some fields.
const minFormatVersion = 2

// hostPrefix starts all keys of this package.
const hostPrefix = storage.ReplicationPrefix

// The second byte of a key below hostPrefix.
const (
	hostStateTag       byte = 'h'
	ingestionTag       byte = 'i'
	journalTag         byte = 'j' // Followed by the sequence.
	replicaTag         byte = 'r' // Followed by the region ID and a record suffix.
	tombstoneTag       byte = 't' // Followed by the region ID. The value is a tombstone.
	peerIncarnationTag byte = 'w' // Followed by a node ID.
)

// The suffixes of a replica's records, in key order.
const (
	appliedStateSuffix byte = 'a'
	regionStateSuffix  byte = 'd'
	voteStateSuffix    byte = 'h'
	logEntrySuffix     byte = 'l' // Followed by the log index.
)

const (
	regionKeyLength = 10
	logKeyLength    = regionKeyLength + 9
)

// A new region starts with a truncated log, so that a replica added later begins with a snapshot.
const (
	initialIndex = 10
	initialTerm  = 5
)

// maxPointDeletions is the key count above which a span is cleared by a range deletion. Each range
// deletion slows all reads of the memtable that holds it.
const maxPointDeletions = 2048

func appendRegionKey(buffer []byte, tag byte, regionID protocol.RegionID) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, hostPrefix, tag), uint64(regionID))
}

func makeRecordKey(regionID protocol.RegionID, suffix byte) []byte {
	return append(appendRegionKey(make([]byte, 0, regionKeyLength+1), replicaTag, regionID), suffix)
}

func appendLogKey(buffer []byte, regionID protocol.RegionID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(appendRegionKey(buffer, replicaTag, regionID), logEntrySuffix), index)
}

// mustSucceed stops the process after a failure of the engine or the state machine. A replica cannot
// skip a committed entry or a log write, and its peers take over.
func mustSucceed(err error, action string) {
	if err != nil {
		panic(fmt.Sprintf("replication: %s: %v", action, err))
	}
}

type record interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func putRecord(batch *pebble.Batch, key []byte, value record) {
	operation := batch.SetDeferred(len(key), value.SizeVT())
	copy(operation.Key, key)
	_, err := value.MarshalToSizedBufferVT(operation.Value)
	mustSucceed(errors.Join(err, operation.Finish()), "write a record")
}

func deleteLogEntries(batch *pebble.Batch, regionID protocol.RegionID, firstIndex, lastIndex uint64) {
	for index := firstIndex; index <= lastIndex; index++ {
		operation := batch.DeleteDeferred(logKeyLength)
		appendLogKey(operation.Key[:0], regionID, index)
		mustSucceed(operation.Finish(), "delete a log entry")
	}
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
	log     raftLog
}

// newStoredReplica returns a replica whose log is empty and ends at the applied position.
func newStoredReplica(state *protocol.RegionState, applied *protocol.AppliedState, vote *protocol.VoteState) *storedReplica {
	return &storedReplica{state: state, applied: applied, vote: vote, log: newRaftLog(getAppliedPosition(applied))}
}

func newAppliedState(position logPosition, attributes Attributes) *protocol.AppliedState {
	return &protocol.AppliedState{
		AppliedIndex:       position.index,
		AppliedTerm:        position.term,
		GcSafePoint:        uint64(attributes.GCSafePoint),
		SnapshotTimestamps: attributes.SnapshotTimestamps,
		OutcomeHorizon:     uint64(attributes.OutcomeHorizon),
		SizeBytes:          attributes.SizeBytes,
		MachineState:       attributes.MachineState,
	}
}

func newInitialReplica(region *protocol.RegionDescriptor, attributes Attributes, vote *protocol.VoteState) *storedReplica {
	applied := newAppliedState(logPosition{initialTerm, initialIndex}, attributes)
	return newStoredReplica(&protocol.RegionState{Region: region}, applied, vote)
}

func (s *storedReplica) writeTo(batch *pebble.Batch) {
	regionID := s.state.Region.ID()
	putRecord(batch, makeRecordKey(regionID, appliedStateSuffix), s.applied)
	putRecord(batch, makeRecordKey(regionID, regionStateSuffix), s.state)
	putRecord(batch, makeRecordKey(regionID, voteStateSuffix), s.vote)
}

// readStoredReplicas reads all replicas, and the sequences of the journal's records.
func readStoredReplicas(engine *storage.Engine) (replicas []*storedReplica, sequences []journalSequence, err error) {
	err = storage.ScanSpan(engine.DB, keys.PrefixSpan([]byte{hostPrefix, replicaTag}), func(key, value []byte) error {
		suffix := key[regionKeyLength]
		if suffix == appliedStateSuffix {
			replicas = append(replicas, &storedReplica{
				state: new(protocol.RegionState), applied: new(protocol.AppliedState), vote: new(protocol.VoteState),
			})
		} else if len(replicas) == 0 {
			return fmt.Errorf("record %x belongs to no replica", key)
		}
		switch replica := replicas[len(replicas)-1]; suffix {
		case appliedStateSuffix:
			return replica.applied.UnmarshalVT(value)
		case regionStateSuffix:
			return replica.state.UnmarshalVT(value)
		case voteStateSuffix:
			return replica.vote.UnmarshalVT(value)
		default:
			return replica.log.loadSpilled(binary.BigEndian.Uint64(key[regionKeyLength+1:]), value)
		}
	})
	if err == nil {
		sequences, err = replayJournal(engine, replicas)
	}
	for _, replica := range replicas {
		if err == nil {
			if err = replica.log.finishLoading(getAppliedPosition(replica.applied)); err != nil {
				err = fmt.Errorf("region %d: %w", replica.state.Region.ID(), err)
			}
		}
	}
	return replicas, sequences, err
}
