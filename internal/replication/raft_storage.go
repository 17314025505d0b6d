package replication

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/keys"
	"tessel/internal/storage"
)

// raftStorage implements raft.Storage. Raft calls it with the replica's mutex held.
type raftStorage Replica

func (s *raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hardState := &raftpb.HardState{Term: new(s.term), Vote: new(s.vote), Commit: new(s.commitIndex)}
	return hardState, newConfState(s.state.Region), nil
}

func (s *raftStorage) FirstIndex() (uint64, error) { return s.log.truncated.index + 1, nil }

func (s *raftStorage) LastIndex() (uint64, error) { return s.log.lastIndex, nil }

func (s *raftStorage) Term(index uint64) (uint64, error) {
	if index < s.log.truncated.index {
		return 0, raft.ErrCompacted
	} else if index > s.log.lastIndex {
		return 0, raft.ErrUnavailable
	}
	return s.log.getPosition(index).term, nil
}

// Snapshot always declines, because the host sends snapshots outside Raft.
func (s *raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

var errSizeLimit = errors.New("size limit reached")

func (s *raftStorage) Entries(startIndex, endIndex, maxSize uint64) ([]*raftpb.Entry, error) {
	if startIndex <= s.log.truncated.index {
		return nil, raft.ErrCompacted
	}
	var entries []*raftpb.Entry
	var size uint64
	addEntry := func(entry *raftpb.Entry) error {
		if size += uint64(entryHeaderSize + len(entry.Data)); size > maxSize && len(entries) > 0 {
			return errSizeLimit
		}
		entries = append(entries, entry)
		return nil
	}
	firstCachedIndex := s.log.getFirstCachedIndex()
	if storedEnd := min(endIndex, firstCachedIndex); startIndex < storedEnd {
		span := keys.Span{Start: appendLogKey(nil, s.regionID, startIndex), End: appendLogKey(nil, s.regionID, storedEnd)}
		err := storage.ScanSpan(s.host.config.Engine.DB, span, func(key, value []byte) error {
			index := binary.BigEndian.Uint64(key[regionKeyLength+1:])
			entryType := raftpb.EntryType(value[entryTypeOffset])
			return addEntry(newEntry(binary.BigEndian.Uint64(value), index, entryType, bytes.Clone(value[entryHeaderSize:])))
		})
		if errors.Is(err, errSizeLimit) {
			return entries, nil
		} else if err != nil {
			return nil, err
		} else if uint64(len(entries)) != storedEnd-startIndex {
			return nil, fmt.Errorf("region %d has %d entries in [%d, %d)", s.regionID, len(entries), startIndex, storedEnd)
		}
	}
	for index := max(startIndex, firstCachedIndex); index < endIndex; index++ {
		if addEntry(s.log.cache[index-firstCachedIndex]) != nil {
			break
		}
	}
	return entries, nil
}
