package mvcc

import (
	"hash/maphash"
	"slices"
	"sort"

	"tessel/internal/keys"
)

const (
	maxRecentWriteCount = 4096
	// recentWriteSlack is how many log entries a prewrite's check may lag behind that of an earlier one.
	recentWriteSlack = 16
	// A region without locks keeps one write for each regionBytesPerWrite of its size, and at least minRetainedWriteCount.
	regionBytesPerWrite, minRetainedWriteCount = 4 << 10, 32
)

// recentWrites tells which keys and which transactions were written after a log index.
// It lets replicas skip
// the Pebble reads of a prewrite that the leader has checked at that index. A false positive only
// repeats the check, so replicas with different contents reach the same result.
type recentWrites struct {
	// baseIndex is 0 until the region applies a command. Then writes has every write after it.
	baseIndex uint64
	writes    []recentWrite // In log order.
}

type recentWrite struct {
	index uint64
	// hash is the hash of a key, or the start_ts of a transaction.
	hash uint64
}

var keyHashSeed = maphash.MakeSeed()

func hashKey(key keys.Key) uint64 { return maphash.Bytes(keyHashSeed, key) }

func (w *recentWrites) isComplete(sinceIndex uint64) bool {
	return sinceIndex != 0 && sinceIndex >= w.baseIndex
}

func (w *recentWrites) add(index, hash uint64) {
	if len(w.writes) == maxRecentWriteCount {
		w.forgetThrough(w.writes[maxRecentWriteCount/2].index)
	}
	if index > w.baseIndex {
		w.writes = append(w.writes, recentWrite{index: index, hash: hash})
	}
}

func (w *recentWrites) getSince(index uint64) []recentWrite {
	return w.writes[sort.Search(len(w.writes), func(i int) bool { return w.writes[i].index > index }):]
}

func (w *recentWrites) forgetThrough(index uint64) {
	if index > w.baseIndex {
		w.baseIndex, w.writes = index, w.getSince(index)
	}
}

// shrink frees the oldest writes of a region that has regionSizeBytes and may stay idle. Otherwise each
// replica of a small region would keep a hash of every row that was loaded into it.
func (w *recentWrites) shrink(regionSizeBytes int64) {
	if limit := max(int(regionSizeBytes/regionBytesPerWrite), minRetainedWriteCount); len(w.writes) > limit {
		w.forgetThrough(w.writes[len(w.writes)-limit/2].index)
		w.writes = append([]recentWrite(nil), w.writes...)
	}
}

// writeSet is the recent writes after one log index. The zero value is empty.
type writeSet struct {
	sinceIndex uint64
	writes     []recentWrite
	// filter is a Bloom filter of writes, or nil if they are few.
	filter []uint64
}

// load sets s to the writes after sinceIndex, for which recent must be complete.
func (s *writeSet) load(recent *recentWrites, sinceIndex uint64) {
	const maxUnfilteredCount = 16
	writes := recent.getSince(sinceIndex)
	if sinceIndex == s.sinceIndex && len(writes) == len(s.writes) {
		return
	}
	if *s = (writeSet{sinceIndex: sinceIndex, writes: writes}); len(writes) > maxUnfilteredCount {
		s.filter = make([]uint64, len(writes))
		for _, write := range writes {
			word, bits := s.findBits(write.hash)
			*word |= bits
		}
	}
}

func (s *writeSet) findBits(hash uint64) (word *uint64, bits uint64) {
	return &s.filter[uint32(hash>>12)%uint32(len(s.filter))], 1<<(hash&63) | 1<<(hash>>6&63)
}

func (s *writeSet) contains(hash uint64) bool {
	if s.filter != nil {
		if word, bits := s.findBits(hash); *word&bits != bits {
			return false
		}
	}
	return slices.ContainsFunc(s.writes, func(write recentWrite) bool { return write.hash == hash })
}
