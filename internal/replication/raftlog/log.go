// Package raftlog owns the Raft logs of one node: the index and the cache of each, their entries in the engine, and the
// journal through which one write makes the appends of all of them durable. It starts no goroutine, and only EntryFiles takes a lock.
// It adds to the caller's batches, which must be committed in order.
package raftlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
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

// A spilled entry is its term, the term of the previous entry, its type and its data.
const (
	previousTermOffset = 8
	entryTypeOffset    = 16
	entryHeaderSize    = 17
)

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// IsBefore is Raft's order of logs by how recent they are.
func (p Position) IsBefore(other Position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

// Log is the in-memory index of a replica's log. It includes entries that are still being written.
type Log struct {
	regionID protocol.RegionID
	// truncated is the last entry that was removed. truncated.Index <= applied index <= lastIndex.
	truncated Position
	lastIndex uint64
	// termStarts holds the first entry of each term after truncated.Term, in log order.
	termStarts []Position
	// cache is a suffix of the log. It includes every entry that is only in the journal.
	cache []*raftpb.Entry
	// The entries from firstSpilledIndex to lastSpilledIndex have keys of their own. Both are 0 if none has.
	firstSpilledIndex, lastSpilledIndex uint64
	// sizeBytes is approximate.
	sizeBytes int64
}

// NewLog returns an empty log that ends at position.
func NewLog(regionID protocol.RegionID, position Position) Log {
	return Log{regionID: regionID, truncated: position, lastIndex: position.Index}
}

// GetLastIndex returns the index of the last entry.
func (l *Log) GetLastIndex() uint64 { return l.lastIndex }

// GetTruncatedIndex returns the index of the last entry that was removed.
func (l *Log) GetTruncatedIndex() uint64 { return l.truncated.Index }

// GetPosition requires GetTruncatedIndex() <= index <= GetLastIndex().
func (l *Log) GetPosition(index uint64) Position {
	for _, start := range slices.Backward(l.termStarts) {
		if start.Index <= index {
			return Position{start.Term, index}
		}
	}
	return Position{l.truncated.Term, index}
}

// GetLastPosition returns the position of the last entry.
func (l *Log) GetLastPosition() Position { return l.GetPosition(l.lastIndex) }

func (l *Log) getFirstCachedIndex() uint64 { return l.lastIndex + 1 - uint64(len(l.cache)) }

// ListCachedAfter returns the entries after index, which the caller must not change or keep. It returns nil if there are none, or some are not in memory.
func (l *Log) ListCachedAfter(index uint64) []*raftpb.Entry {
	if firstIndex := l.getFirstCachedIndex(); index < l.lastIndex && index+1 >= firstIndex {
		return l.cache[index+1-firstIndex:]
	}
	return nil
}

// EstimateSizeAfter returns the approximate size in bytes of the entries after index.
func (l *Log) EstimateSizeAfter(index uint64) int64 {
	if index >= l.lastIndex {
		return 0
	}
	count := l.lastIndex - max(index, l.truncated.Index)
	return l.sizeBytes * int64(count) / int64(max(l.lastIndex-l.truncated.Index, 1))
}

func (l *Log) extend(term uint64, sizeBytes int) {
	if term != l.GetLastPosition().Term {
		l.termStarts = append(l.termStarts, Position{term, l.lastIndex + 1})
	}
	l.lastIndex++
	l.sizeBytes += int64(sizeBytes)
}

// discardAfter removes the entries after index, if there are any.
func (l *Log) discardAfter(index uint64) {
	if index < l.lastIndex {
		l.cache = l.cache[:max(0, len(l.cache)-int(l.lastIndex-index))]
		l.termStarts = slices.DeleteFunc(l.termStarts, func(start Position) bool { return start.Index > index })
		l.lastIndex = index
	}
}

// append replaces the log from the first of entries on.
func (l *Log) append(entries []*raftpb.Entry) {
	l.discardAfter(entries[0].GetIndex() - 1)
	for _, entry := range entries {
		l.extend(entry.GetTerm(), entryHeaderSize+len(entry.Data))
	}
	l.cache = append(l.cache, entries...)
}

// getFirstJournaledIndex returns the index from which the entries are only in the journal.
func (l *Log) getFirstJournaledIndex() uint64 {
	return max(l.truncated.Index, l.lastSpilledIndex) + 1
}

// NeedsSpill reports whether an entry up to index is only in the journal.
func (l *Log) NeedsSpill(index uint64) bool {
	return l.getFirstJournaledIndex() <= min(index, l.lastIndex)
}

// Spill writes the entries that are only in the journal to batch, and returns their count.
func (l *Log) Spill(batch *pebble.Batch, files *EntryFiles) (int, error) {
	firstIndex := l.getFirstJournaledIndex()
	entries := l.cache[firstIndex-l.getFirstCachedIndex():]
	for _, entry := range entries {
		entry := files.detach(entry, func(file *entryFile) {
			file.spilledKeys = append(file.spilledKeys, layout.AppendLogKey(nil, l.regionID, entry.GetIndex()))
		})
		operation := batch.SetDeferred(layout.LogKeyLength, entryHeaderSize+len(entry.Data))
		layout.AppendLogKey(operation.Key[:0], l.regionID, entry.GetIndex())
		binary.BigEndian.PutUint64(operation.Value, entry.GetTerm())
		binary.BigEndian.PutUint64(operation.Value[previousTermOffset:], l.GetPosition(entry.GetIndex()-1).Term)
		operation.Value[entryTypeOffset] = byte(entry.GetType())
		copy(operation.Value[entryHeaderSize:], entry.Data)
		if err := operation.Finish(); err != nil {
			return 0, err
		}
	}
	l.firstSpilledIndex, l.lastSpilledIndex = cmp.Or(l.firstSpilledIndex, firstIndex), l.lastIndex
	return len(entries), nil
}

// deleteSpilledOutside adds to batch the deletion of the spilled entries outside [firstIndex, lastIndex].
func (l *Log) deleteSpilledOutside(batch *pebble.Batch, firstIndex, lastIndex uint64) error {
	if l.lastSpilledIndex == 0 {
		return nil
	}
	err := errors.Join(
		l.deleteEntries(batch, l.firstSpilledIndex, min(firstIndex-1, l.lastSpilledIndex)),
		l.deleteEntries(batch, max(lastIndex+1, l.firstSpilledIndex), l.lastSpilledIndex))
	l.firstSpilledIndex, l.lastSpilledIndex = max(l.firstSpilledIndex, firstIndex), min(l.lastSpilledIndex, lastIndex)
	if l.firstSpilledIndex > l.lastSpilledIndex {
		l.firstSpilledIndex, l.lastSpilledIndex = 0, 0
	}
	return err
}

func (l *Log) deleteEntries(batch *pebble.Batch, firstIndex, lastIndex uint64) error {
	for index := firstIndex; index <= lastIndex; index++ {
		operation := batch.DeleteDeferred(layout.LogKeyLength)
		layout.AppendLogKey(operation.Key[:0], l.regionID, index)
		if err := operation.Finish(); err != nil {
			return err
		}
	}
	return nil
}

// LoadSpilled adds a spilled entry to a log that is being loaded, starting from the zero position.
func (l *Log) LoadSpilled(index uint64, value []byte, files *EntryFiles) error {
	if l.lastSpilledIndex == 0 {
		*l = NewLog(l.regionID, Position{binary.BigEndian.Uint64(value[previousTermOffset:]), index - 1})
		l.firstSpilledIndex = index
	} else if index != l.lastIndex+1 {
		return fmt.Errorf("log entry %d follows entry %d", index, l.lastIndex)
	}
	sizeBytes := len(value)
	if data := value[entryHeaderSize:]; raftpb.EntryType(value[entryTypeOffset]) == detachedEntryType {
		if err := files.loadReference(data, layout.AppendLogKey(nil, l.regionID, index)); err != nil {
			return err
		}
		sizeBytes += int(binary.BigEndian.Uint32(data[fileLengthOffset:]))
	}
	l.extend(binary.BigEndian.Uint64(value), sizeBytes)
	l.lastSpilledIndex = index
	return nil
}

// replay repeats an append of the journal, which may be older than the spilled entries. Those are
// never stale, because an append that replaces them deletes them in its own batch.
func (l *Log) replay(previous Position, entries []*raftpb.Entry) {
	entries = slices.DeleteFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetIndex() <= l.lastSpilledIndex })
	if len(entries) == 0 {
		l.discardAfter(l.lastSpilledIndex)
		return
	}
	firstIndex := entries[0].GetIndex()
	if firstIndex > l.lastIndex+1 && l.lastSpilledIndex != 0 {
		return // A later append replaced this one and the entries before it.
	} else if firstIndex > l.lastIndex+1 || firstIndex <= l.truncated.Index {
		*l = NewLog(l.regionID, previous)
	}
	l.append(entries)
}

// FinishLoading checks the loaded log against the applied position.
func (l *Log) FinishLoading(applied Position) error {
	if l.lastIndex == 0 {
		*l = NewLog(l.regionID, applied)
	} else if applied.Index < l.truncated.Index || applied.Index > l.lastIndex || l.GetPosition(applied.Index) != applied {
		return fmt.Errorf("log (%d, %d] does not contain the applied position %v", l.truncated.Index, l.lastIndex, applied)
	}
	return nil
}

// evictThrough drops entries up to index from the cache. They must be spilled or truncated.
func (l *Log) evictThrough(index uint64) {
	if firstIndex := l.getFirstCachedIndex(); index >= l.lastIndex {
		l.cache = nil
	} else if index >= firstIndex {
		clear(l.cache[:index+1-firstIndex])
		l.cache = l.cache[index+1-firstIndex:]
	}
}

// EvictSpilled drops the spilled entries up to index from the cache. Their batch must be committed.
func (l *Log) EvictSpilled(index uint64) { l.evictThrough(min(l.lastSpilledIndex, index)) }

// DeleteTruncated adds to batch the deletion of the spilled entries that TruncateThrough has removed.
func (l *Log) DeleteTruncated(batch *pebble.Batch) error {
	return l.deleteSpilledOutside(batch, l.truncated.Index+1, l.lastIndex)
}

// TruncateThrough forgets the entries up to index, and reports whether DeleteTruncated must follow.
func (l *Log) TruncateThrough(index uint64) (hasSpilledEntries bool) {
	l.evictThrough(index)
	l.sizeBytes = l.EstimateSizeAfter(index)
	l.truncated = l.GetPosition(index)
	l.termStarts = slices.DeleteFunc(l.termStarts, func(start Position) bool { return start.Index <= index })
	return l.lastSpilledIndex != 0
}

var errSizeLimit = errors.New("size limit reached")

// ReadEntries returns the entries in [startIndex, endIndex) that fit into maxSize bytes, and at least one. None may be truncated.
func (l *Log) ReadEntries(reader pebble.Reader, files *EntryFiles, startIndex, endIndex, maxSize uint64) ([]*raftpb.Entry, error) {
	var entries []*raftpb.Entry
	var size uint64
	addEntry := func(entry *raftpb.Entry) error {
		if size += uint64(entryHeaderSize + len(entry.Data)); size > maxSize && len(entries) > 0 {
			return errSizeLimit
		}
		entries = append(entries, entry)
		return nil
	}
	firstCachedIndex := l.getFirstCachedIndex()
	if storedEnd := min(endIndex, firstCachedIndex); startIndex < storedEnd {
		span := keys.Span{Start: layout.AppendLogKey(nil, l.regionID, startIndex), End: layout.AppendLogKey(nil, l.regionID, storedEnd)}
		err := storage.ScanSpan(reader, span, func(key, value []byte) error {
			index := binary.BigEndian.Uint64(key[layout.RegionKeyLength+1:])
			entryType := raftpb.EntryType(value[entryTypeOffset])
			entry, err := files.attach(codec.NewEntry(binary.BigEndian.Uint64(value), index, entryType, bytes.Clone(value[entryHeaderSize:])))
			if err != nil {
				return err
			}
			return addEntry(entry)
		})
		if errors.Is(err, errSizeLimit) {
			return entries, nil
		} else if err != nil {
			return nil, err
		} else if uint64(len(entries)) != storedEnd-startIndex {
			return nil, fmt.Errorf("region %d has %d entries in [%d, %d)", l.regionID, len(entries), startIndex, storedEnd)
		}
	}
	for index := max(startIndex, firstCachedIndex); index < endIndex; index++ {
		if addEntry(l.cache[index-firstCachedIndex]) != nil {
			break
		}
	}
	return entries, nil
}
