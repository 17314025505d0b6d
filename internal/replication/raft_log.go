package replication

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
)

// A spilled entry is its term, the term of the previous entry, its type and its data.
const (
	previousTermOffset = 8
	entryTypeOffset    = 16
	entryHeaderSize    = 17
)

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
	// cache is a suffix of the log. It includes every entry that is only in the journal.
	cache []*raftpb.Entry
	// The entries from firstSpilledIndex to lastSpilledIndex have keys of their own. Both are 0 if none has.
	firstSpilledIndex, lastSpilledIndex uint64
	// sizeBytes is approximate.
	sizeBytes int64
}

func getAppliedPosition(applied *protocol.AppliedState) logPosition {
	return logPosition{applied.AppliedTerm, applied.AppliedIndex}
}

// newRaftLog returns an empty log that ends at position.
func newRaftLog(position logPosition) raftLog {
	return raftLog{truncated: position, lastIndex: position.index}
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

// discardAfter removes the entries after index, if there are any.
func (l *raftLog) discardAfter(index uint64) {
	if index < l.lastIndex {
		l.cache = l.cache[:max(0, len(l.cache)-int(l.lastIndex-index))]
		l.termStarts = slices.DeleteFunc(l.termStarts, func(start logPosition) bool { return start.index > index })
		l.lastIndex = index
	}
}

// append replaces the log from the first of entries on.
func (l *raftLog) append(entries []*raftpb.Entry) {
	l.discardAfter(entries[0].GetIndex() - 1)
	for _, entry := range entries {
		l.extend(entry.GetTerm(), entryHeaderSize+len(entry.Data))
	}
	l.cache = append(l.cache, entries...)
}

// getFirstJournaledIndex returns the index from which the entries are only in the journal.
func (l *raftLog) getFirstJournaledIndex() uint64 {
	return max(l.truncated.index, l.lastSpilledIndex) + 1
}

// spill writes the entries that are only in the journal to batch, and returns their count.
func (l *raftLog) spill(batch *pebble.Batch, regionID protocol.RegionID) int {
	firstIndex := l.getFirstJournaledIndex()
	entries := l.cache[firstIndex-l.getFirstCachedIndex():]
	for _, entry := range entries {
		operation := batch.SetDeferred(logKeyLength, entryHeaderSize+len(entry.Data))
		appendLogKey(operation.Key[:0], regionID, entry.GetIndex())
		binary.BigEndian.PutUint64(operation.Value, entry.GetTerm())
		binary.BigEndian.PutUint64(operation.Value[previousTermOffset:], l.getPosition(entry.GetIndex()-1).term)
		operation.Value[entryTypeOffset] = byte(entry.GetType())
		copy(operation.Value[entryHeaderSize:], entry.Data)
		mustSucceed(operation.Finish(), "write a log entry")
	}
	l.firstSpilledIndex, l.lastSpilledIndex = cmp.Or(l.firstSpilledIndex, firstIndex), l.lastIndex
	return len(entries)
}

// deleteSpilledOutside adds to batch the deletion of the spilled entries outside [firstIndex, lastIndex].
func (l *raftLog) deleteSpilledOutside(batch *pebble.Batch, regionID protocol.RegionID, firstIndex, lastIndex uint64) {
	if l.lastSpilledIndex == 0 {
		return
	}
	deleteLogEntries(batch, regionID, l.firstSpilledIndex, min(firstIndex-1, l.lastSpilledIndex))
	deleteLogEntries(batch, regionID, max(lastIndex+1, l.firstSpilledIndex), l.lastSpilledIndex)
	l.firstSpilledIndex, l.lastSpilledIndex = max(l.firstSpilledIndex, firstIndex), min(l.lastSpilledIndex, lastIndex)
	if l.firstSpilledIndex > l.lastSpilledIndex {
		l.firstSpilledIndex, l.lastSpilledIndex = 0, 0
	}
}

// loadSpilled adds a spilled entry to a log that is being loaded, starting from the zero value.
func (l *raftLog) loadSpilled(index uint64, value []byte) error {
	if l.lastSpilledIndex == 0 {
		*l = newRaftLog(logPosition{binary.BigEndian.Uint64(value[previousTermOffset:]), index - 1})
		l.firstSpilledIndex = index
	} else if index != l.lastIndex+1 {
		return fmt.Errorf("log entry %d follows entry %d", index, l.lastIndex)
	}
	l.extend(binary.BigEndian.Uint64(value), len(value))
	l.lastSpilledIndex = index
	return nil
}

// replay repeats an append of the journal, which may be older than the spilled entries. Those are
// never stale, because an append that replaces them deletes them in its own batch.
func (l *raftLog) replay(previous logPosition, entries []*raftpb.Entry) {
	entries = slices.DeleteFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetIndex() <= l.lastSpilledIndex })
	if len(entries) == 0 {
		l.discardAfter(l.lastSpilledIndex)
		return
	}
	firstIndex := entries[0].GetIndex()
	if firstIndex > l.lastIndex+1 && l.lastSpilledIndex != 0 {
		return // A later append replaced this one and the entries before it.
	} else if firstIndex > l.lastIndex+1 || firstIndex <= l.truncated.index {
		*l = newRaftLog(previous)
	}
	l.append(entries)
}

// finishLoading checks the loaded log against the applied position.
func (l *raftLog) finishLoading(applied logPosition) error {
	if l.lastIndex == 0 {
		*l = newRaftLog(applied)
	} else if applied.index < l.truncated.index || applied.index > l.lastIndex || l.getPosition(applied.index) != applied {
		return fmt.Errorf("log (%d, %d] does not contain the applied position %v", l.truncated.index, l.lastIndex, applied)
	}
	return nil
}

// evictThrough drops entries up to index from the cache. They must be spilled or truncated.
func (l *raftLog) evictThrough(index uint64) {
	if firstIndex := l.getFirstCachedIndex(); index >= l.lastIndex {
		l.cache = nil
	} else if index >= firstIndex {
		clear(l.cache[:index+1-firstIndex])
		l.cache = l.cache[index+1-firstIndex:]
	}
}

// truncateThrough forgets the entries up to index. The caller deletes those that were spilled.
func (l *raftLog) truncateThrough(index uint64) {
	l.evictThrough(index)
	l.sizeBytes = l.estimateSizeAfter(index)
	l.truncated = l.getPosition(index)
	l.termStarts = slices.DeleteFunc(l.termStarts, func(start logPosition) bool { return start.index <= index })
}
