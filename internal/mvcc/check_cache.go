package mvcc

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"tessel/internal/keys"
)

// The leader's check needs the state of its keys at the published index, or at any later one. Two caches supply that without
// Pebble. The region's machine updates both as it writes a batch, and a check must read the published index before them.

const (
	// maxUncheckedWriteCount is the number of versions without a check after which a replica is taken for a follower.
	maxUncheckedWriteCount = 1 << 14
	// A range seek reads a block of every level. After one that has not paid, a region checks rangeSeekBackoffKeyCount keys without.
	rangeSeekBackoffKeyCount = 512
	// cachedVersionOverheadBytes estimates the map's memory for an entry.
	cachedVersionOverheadBytes = 80
)

// checkState is what a region keeps for the checks of its leader.
type checkState struct {
	filter atomic.Pointer[keyFilter]
	// fruitlessSeekCount counts the seeks that have not yet paid for a filter, or for a step of its scan.
	fruitlessSeekCount atomic.Int64
	// rangeSeekBackoff is the number of keys to check before the next range seek.
	rangeSeekBackoff atomic.Int64
	// minWordCount belongs to the machine.
	minWordCount int64
	isUsed       atomic.Bool
	// cacheID marks the region's entries in the engine's versionCache, or is 0 if it adds none. No ID is used twice.
	cacheID             atomic.Uint64
	uncheckedWriteCount atomic.Int64
}

// beginCheck returns the region's cacheID for a check of mutations.
func (e *Engine) beginCheck(r *region, mutations MutationList) uint64 {
	r.checks.uncheckedWriteCount.Store(0)
	r.checks.isUsed.Store(true)
	for i := 0; i < mutations.Len() && r.checks.cacheID.Load() == 0 && e.CheckCacheBytes > 0; i++ {
		if mutations.getKind(i) == KindIncrement {
			r.checks.cacheID.CompareAndSwap(0, e.lastCacheID.Add(1))
		}
	}
	return r.checks.cacheID.Load()
}

// maintainCheckState follows a batch of commands.
func (m *machine) maintainCheckState() {
	checks := &m.region.checks
	if checks.uncheckedWriteCount.Add(int64(m.versionCount)) > maxUncheckedWriteCount {
		checks.cacheID.Store(0)
		checks.fruitlessSeekCount.Store(0)
		m.engine.dropFilter(m.region)
	}
	m.maintainFilter()
}

// versionCache holds the newest versions of recently incremented rows. It is safe for concurrent use.
type versionCache struct {
	mutex sync.RWMutex
	// An entry is a length-prefixed key, and then a checked version. It is immutable, and current overrides previous.
	current, previous map[versionCacheKey][]byte
	currentBytes      int64
}

type versionCacheKey struct{ cacheID, keyHash uint64 }

// findVersion returns the key's newest version as encodeCheckedVersion would, or nil.
func (c *versionCache) findVersion(cacheID uint64, key keys.Key) []byte {
	cacheKey := versionCacheKey{cacheID, hashKey(key)}
	c.mutex.RLock()
	entry := c.current[cacheKey]
	if entry == nil {
		entry = c.previous[cacheKey]
	}
	c.mutex.RUnlock()
	if cachedKey, version, isValid := cutField(entry); isValid && bytes.Equal(cachedKey, key) {
		return version
	}
	return nil
}

// cacheNewestVersion must be called for every write of a key's newest version: with it if it is an increment, or else with the zero value.
func (m *machine) cacheNewestVersion(key keys.Key, newest storedVersion) {
	cacheID, c := m.region.checks.cacheID.Load(), &m.engine.versionCache
	if cacheID == 0 {
		return
	}
	cacheKey := versionCacheKey{cacheID, hashKey(key)}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if newest.stored == nil || len(newest.stored) > maxCheckedVersionBytes {
		delete(c.current, cacheKey)
		delete(c.previous, cacheKey)
		return
	}
	if c.current == nil || c.currentBytes > m.engine.CheckCacheBytes/4 {
		c.current, c.previous, c.currentBytes = map[versionCacheKey][]byte{}, c.current, 0
	}
	entry := appendField(make([]byte, 0, binary.MaxVarintLen16+len(key)+timestampLength+len(newest.stored)), key)
	entry = appendCheckedVersion(entry, newest)
	entryCount := len(c.current)
	if c.current[cacheKey] = entry; len(c.current) > entryCount {
		c.currentBytes += int64(cachedVersionOverheadBytes + len(entry))
	}
}
