// Package layout defines the keys under which a node stores its replicas' logs and states.
package layout

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/protocol"
	"tessel/internal/storage"
)

// FormatVersion is the version of all keys and values below HostPrefix.
const FormatVersion = 4

// MinFormatVersion is that of release 0.1.0, whose records only lack some fields.
const MinFormatVersion = 2

// HostPrefix starts all keys of package replication.
const HostPrefix = storage.ReplicationPrefix

// The second byte of a key below HostPrefix.
const (
	HostStateTag       byte = 'h'
	IngestionTag       byte = 'i'
	JournalTag         byte = 'j' // Followed by the sequence.
	ReplicaTag         byte = 'r' // Followed by the region ID and a record suffix.
	TombstoneTag       byte = 't' // Followed by the region ID. The value is a tombstone.
	PeerIncarnationTag byte = 'w' // Followed by a node ID.
)

// The suffixes of a replica's records, in key order.
const (
	AppliedStateSuffix byte = 'a'
	RegionStateSuffix  byte = 'd'
	VoteStateSuffix    byte = 'h'
	LogEntrySuffix     byte = 'l' // Followed by the log index.
)

// The lengths of keys, in bytes.
const (
	RegionKeyLength = 10
	LogKeyLength    = RegionKeyLength + 9
)

// AppendRegionKey appends the key or the prefix of a region under tag.
func AppendRegionKey(buffer []byte, tag byte, regionID protocol.RegionID) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, HostPrefix, tag), uint64(regionID))
}

// MakeHostStateKey returns the key of the protocol.HostState.
func MakeHostStateKey() []byte { return []byte{HostPrefix, HostStateTag} }

// MakeRecordKey returns the key of one of a replica's records.
func MakeRecordKey(regionID protocol.RegionID, suffix byte) []byte {
	return append(AppendRegionKey(make([]byte, 0, RegionKeyLength+1), ReplicaTag, regionID), suffix)
}

// AppendLogKey appends the key of a spilled log entry.
func AppendLogKey(buffer []byte, regionID protocol.RegionID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(AppendRegionKey(buffer, ReplicaTag, regionID), LogEntrySuffix), index)
}

// Record is a Protobuf message.
type Record interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// PutRecord encodes value directly into batch.
func PutRecord(batch *pebble.Batch, key []byte, value Record) error {
	operation := batch.SetDeferred(len(key), value.SizeVT())
	copy(operation.Key, key)
	_, err := value.MarshalToSizedBufferVT(operation.Value)
	return errors.Join(err, operation.Finish())
}
