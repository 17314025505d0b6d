package mvcc

import (
	"bytes"
	"errors"
	"io"
	"math/bits"
	"sync"
	"sync/atomic"

	"tessel/internal/kernel"
	"tessel/internal/keys"
)

// To check an inserted key, a leader searches the memtables and every level of Pebble, and usually finds nothing. So a region
// whose checks have cost as much as a scan gets a Bloom filter of its keys. Later checks do that scan, a few keys each.

const (
	// One fruitless seek takes about as long as a scan of keysPerSeek keys, or of bytesPerSeek of a region.
	keysPerSeek, bytesPerSeek = 32, 3 << 10
	// One step of a scan has the keys of this range of seeks.
	minStepSeekCount, maxStepSeekCount = 8, 32
	// A filter has a word for each regionBytesPerWord of its region, and is full at keysPerWord, with 3% of false positives.
	regionBytesPerWord, keysPerWord = 512, 8
	minFilterWordCount              = 64
	bytesPerWord                    = 8
)

// keyFilter holds the keys that a region has written since the filter's creation, and those that its scan has passed.
// It is safe for concurrent use.
type keyFilter struct {
	words []atomic.Uint64
	// keyCount omits the keys that were positive before they were added.
	keyCount atomic.Int64
	// isComplete is set at the end of the scan. The filter then has each key with a version.
	isComplete atomic.Bool

	scanMutex sync.Mutex
	unscanned keys.Span
}

func (f *keyFilter) findBits(hash uint64) (word *atomic.Uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f *keyFilter) add(hash uint64) {
	if word, mask := f.findBits(hash); word.Load()&mask != mask {
		word.Or(mask)
		f.keyCount.Add(1)
	}
}

func (f *keyFilter) isUsable() bool { return f != nil && f.isComplete.Load() }

// rulesOut reports whether key certainly has no version. f may be nil.
func (f *keyFilter) rulesOut(key keys.Key) bool {
	if !f.isUsable() {
		return false
	}
	word, mask := f.findBits(hashKey(key))
	return word.Load()&mask != mask
}

// RulesOutPoint reports whether the view, whose span is one key, certainly has no version above the safe point. It reads no file.
func (v *View) RulesOutPoint() bool {
	// A filter of now has each key of an earlier snapshot, unless its scan has run after the region's data was removed.
	return v.region.checks.filter.Load().rulesOut(v.Span.Start) && !v.region.isRetired.Load()
}

func (f *keyFilter) isFull() bool { return f.keyCount.Load() > int64(len(f.words))*keysPerWord }

func (f *keyFilter) getSizeBytes() int64 { return int64(len(f.words)) * bytesPerWord }

// recordFruitlessSeeks counts the seeks of a check that a filter would have saved, and continues the scan of the region's filter.
func (e *Engine) recordFruitlessSeeks(r *region, seekCount int) error {
	filter := r.checks.filter.Load()
	if seekCount == 0 || filter.isUsable() {
		return nil
	}
	if r.checks.fruitlessSeekCount.Add(int64(seekCount)) < minStepSeekCount || filter == nil || !filter.scanMutex.TryLock() {
		return nil
	}
	defer filter.scanMutex.Unlock()
	keyCount := min(int(r.checks.fruitlessSeekCount.Swap(0)), maxStepSeekCount) * keysPerSeek
	hashes := make([]uint64, 0, maxStepSeekCount*keysPerSeek)
	err := visitRecords(e.db, versionKeyspace, filter.unscanned, func(storageKey, _ []byte) error {
		key, _ := decodeStorageKey(storageKey)
		hash := hashKey(key)
		word, _ := filter.findBits(hash)
		kernel.PrefetchValue(word)
		if hashes = append(hashes, hash); len(hashes) < keyCount {
			return nil
		}
		filter.unscanned.Start = keys.Next(bytes.Clone(key))
		return io.EOF
	})
	for _, hash := range hashes {
		filter.add(hash)
	}
	if errors.Is(err, io.EOF) {
		return nil
	} else if err == nil {
		filter.isComplete.Store(true)
	}
	return err
}

// maintainFilter creates the region's filter once that pays, and drops a full one. It runs between two
// batches, so each version is either in Pebble before the filter exists, or is added by writeVersion.
func (m *machine) maintainFilter() {
	checks, sizeBytes := &m.region.checks, m.batch.Attributes.SizeBytes
	if filter := checks.filter.Load(); filter != nil {
		if filter.isFull() {
			checks.minWordCount = 2 * int64(len(filter.words))
			m.engine.dropFilter(m.region)
		}
		return
	}
	if checks.fruitlessSeekCount.Load() < minStepSeekCount+sizeBytes/bytesPerSeek {
		return
	}
	checks.fruitlessSeekCount.Store(0)
	if wordCount := max(sizeBytes/regionBytesPerWord, checks.minWordCount, minFilterWordCount); m.engine.reserveFilterBytes(wordCount * bytesPerWord) {
		checks.filter.Store(&keyFilter{words: make([]atomic.Uint64, wordCount), unscanned: m.region.Span})
		m.engine.filteredRegions.setMember(m.region, true)
	}
}

// reserveFilterBytes reports whether the engine has memory for a new filter. Whenever it has refused as much as the
// filters may take, it drops those that no check has used in that time.
func (e *Engine) reserveFilterBytes(sizeBytes int64) bool {
	if e.filterBytes.Add(sizeBytes) <= e.CheckCacheBytes/2 {
		return true
	}
	e.filterBytes.Add(-sizeBytes)
	if e.refusedFilterBytes.Add(sizeBytes) < e.CheckCacheBytes/2 {
		return false
	}
	e.refusedFilterBytes.Store(0)
	for _, filtered := range e.filteredRegions.list() {
		if !filtered.checks.isUsed.Swap(false) {
			e.dropFilter(filtered)
		}
	}
	return false
}

func (e *Engine) dropFilter(r *region) {
	if r.checks.filter.Load() == nil {
		return
	}
	e.filteredRegions.setMember(r, false)
	if filter := r.checks.filter.Swap(nil); filter != nil {
		e.filterBytes.Add(-filter.getSizeBytes())
	}
}
