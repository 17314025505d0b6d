package replication

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// entryHeaderSize is the size of the term and the type that precede a stored entry's data.
const entryHeaderSize = 9

type logPosition struct{ term, index uint64 }

// isBefore is Raft's order of logs by how recent they are.
func (p logPosition) isBefore(other logPosition) bool {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index)) < 0
}

// raftLog is the in-memory index of a replica's log. It includes entries that are still being written.
type raftLog struct {
	// truncated is the last entry that was removed. truncated.index <= applied index <= lastIndex.
	truncated logPosition
	lastIndex uint64
	// termStarts holds the first entry of each term after truncated.term, in log order.
	termStarts []logPosition
	// cache is a suffix of the log. It includes every entry that may not be in the engine yet.
	cache []*raftpb.Entry
	// sizeBytes is approximate.
	sizeBytes int64
}

func newRaftLog(applied *protocol.AppliedState) raftLog {
	return raftLog{truncated: logPosition{applied.TruncatedTerm, applied.TruncatedIndex}, lastIndex: applied.TruncatedIndex}
}

// getPosition requires truncated.index <= index <= lastIndex.
func (l *raftLog) getPosition(index uint64) logPosition {
	for _, start := range slices.Backward(l.termStarts) {
		if start.index <= index {
			return logPosition{start.term, index}
		}
	}
	return logPosition{l.truncated.term, index}
}

func (l *raftLog) getLastPosition() logPosition { return l.getPosition(l.lastIndex) }

func (l *raftLog) getFirstCachedIndex() uint64 { return l.lastIndex + 1 - uint64(len(l.cache)) }

// estimateSizeAfter returns the approximate size in bytes of the entries after index.
func (l *raftLog) estimateSizeAfter(index uint64) int64 {
	if index >= l.lastIndex {
		return 0
	}
	count := l.lastIndex - max(index, l.truncated.index)
	return l.sizeBytes * int64(count) / int64(max(l.lastIndex-l.truncated.index, 1))
}

func (l *raftLog) extend(term uint64, sizeBytes int) {
	if term != l.getLastPosition().term {
		l.termStarts = append(l.termStarts, logPosition{term, l.lastIndex + 1})
	}
	l.lastIndex++
	l.sizeBytes += int64(sizeBytes)
}

// appendEntries replaces the log from the first of entries on, in memory and in batch.
func (l *raftLog) appendEntries(batch *pebble.Batch, regionID protocol.RegionID, entries []*raftpb.Entry) {
	firstIndex := entries[0].GetIndex()
	if firstIndex <= l.lastIndex {
		deleteLogEntries(batch, regionID, firstIndex+uint64(len(entries)), l.lastIndex)
		// Raft may still hold the replaced part of the cache, so its array is not reused.
		l.cache = slices.Clip(l.cache[:max(0, len(l.cache)-int(l.lastIndex+1-firstIndex))])
		l.termStarts = slices.DeleteFunc(l.termStarts, func(start logPosition) bool { return start.index >= firstIndex })
		l.lastIndex = firstIndex - 1
	}
	for _, entry := range entries {
		operation := batch.SetDeferred(logKeyLength, entryHeaderSize+len(entry.Data))
		appendLogKey(operation.Key[:0], regionID, entry.GetIndex())
		binary.BigEndian.PutUint64(operation.Value, entry.GetTerm())
		operation.Value[entryHeaderSize-1] = byte(entry.GetType())
		copy(operation.Value[entryHeaderSize:], entry.Data)
		mustSucceed(operation.Finish(), "write a log entry")
		l.extend(entry.GetTerm(), entryHeaderSize+len(entry.Data))
	}
	l.cache = append(l.cache, entries...)
}

// evictThrough drops entries up to index from the cache. They must be in the engine.
func (l *raftLog) evictThrough(index uint64) {
	if firstIndex := l.getFirstCachedIndex(); index >= l.lastIndex {
		l.cache = nil
	} else if index >= firstIndex {
		l.cache = l.cache[index+1-firstIndex:]
	}
}

// truncateThrough forgets the entries up to index. The caller then deletes them from the engine.
func (l *raftLog) truncateThrough(index uint64) {
	l.evictThrough(index)
	l.sizeBytes = l.estimateSizeAfter(index)
	l.truncated = l.getPosition(index)
	l.termStarts = slices.DeleteFunc(l.termStarts, func(start logPosition) bool { return start.index <= index })
}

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
		err := scanSpan(s.host.config.Engine.DB, span, func(key, value []byte) error {
			index := binary.BigEndian.Uint64(key[regionKeyLength+1:])
			entryType := raftpb.EntryType(value[entryHeaderSize-1])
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
