package segment

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"tessel/internal/kernel"
)

const (
	// resultPercent of the memory limit bounds the cached results.
	resultPercent = 15
	// resultOverheadBytes estimates the memory of a cached result without its data.
	resultOverheadBytes = 128
	// A result is removed after resultIdleTimeout without a use, or after columnIdleTimeout if others do not fit.
	resultIdleTimeout   = 15 * time.Minute
	resultSweepInterval = 10 * time.Second
	// targetRowsPerCachedRow makes 1,024 rows, at the default target row count, the fewest whose result is cached.
	targetRowsPerCachedRow = 64
	// seenKeyCount is the number of keys that MarkSeen remembers at most.
	seenKeyCount = 1 << 14
)

// ResultKey identifies a computation over some rows of a layer.
type ResultKey [sha256.Size]byte

// cachedResult lasts no longer than its layer, which never changes. So nothing has to invalidate it.
type cachedResult struct {
	data    []byte
	lastUse useTime
}

func (r *cachedResult) getSize() int64 { return int64(cap(r.data) + resultOverheadBytes) }

// resultCache is the state of a store's cached results, which their layers hold.
type resultCache struct {
	sizeBytes atomic.Int64
	// hasRefused is set if a result has not fit since the last sweep.
	hasRefused atomic.Bool
	// seenKeys is direct-mapped.
	seenKeys [seenKeyCount]atomic.Uint32
}

// LayerRows identifies the rows that a reader yields from one layer.
type LayerRows struct {
	StartRow, EndRow int
	// DeletedCount identifies the deleted rows, because each segment that inherits a base only adds to them.
	DeletedCount int
	// IsWhole is set if the range is that of all rows.
	IsWhole bool
}

// IsLayerLarge reports whether the current layer has enough rows in the span for a cached result to save time.
func (r *Reader) IsLayerLarge() bool {
	return (r.current.endRow-r.current.startRow)*targetRowsPerCachedRow >= r.finder.segment.table.store.config.TargetRowCount
}

// GetLayerRows describes the current layer. It returns false if the overlay or a patch overrides a row of it.
func (r *Reader) GetLayerRows() (rows LayerRows, isUnchanged bool) {
	s, l := r.finder.segment, r.current
	rows = LayerRows{StartRow: l.startRow, EndRow: l.endRow, IsWhole: l.endRow-l.startRow == l.source.layer.rowCount}
	overridden, baseGroupCount := r.overridden, min(kernel.CountGroups(s.base.rowCount), len(r.overridden))
	if r.IsInDelta() {
		overridden = overridden[baseGroupCount:]
	} else {
		overridden, rows.DeletedCount = overridden[:baseGroupCount], s.deleted.Count()
	}
	return rows, !slices.ContainsFunc(overridden, func(word uint64) bool { return word != 0 })
}

// FindResult returns what StoreResult has stored for the current layer. The caller must not change it.
func (r *Reader) FindResult(key ResultKey) (data []byte, isFound bool) {
	store, file := r.finder.segment.table.store, r.current.source.layer.file
	file.mutex.Lock()
	result := file.results[key]
	file.mutex.Unlock()
	if result == nil {
		return nil, false
	}
	result.lastUse.refresh(store)
	store.metrics.resultHits.Inc()
	return result.data, true
}

// CanStoreResults reports whether the cache has room. If it has not, idle results make some.
func (r *Reader) CanStoreResults() bool {
	store := r.finder.segment.table.store
	hasRoom := store.results.sizeBytes.Load() < store.config.MemoryLimit/100*resultPercent
	if !hasRoom {
		store.results.hasRefused.Store(true)
	}
	return hasRoom
}

// StoreResult caches a copy of data for the current layer. key must cover the result of GetLayerRows.
func (r *Reader) StoreResult(key ResultKey, data []byte) {
	store, file, result := r.finder.segment.table.store, r.current.source.layer.file, &cachedResult{data: bytes.Clone(data)}
	result.lastUse.refresh(store)
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.isReleased.Load() || file.results[key] != nil {
		return
	}
	if file.results == nil {
		file.results = map[ResultKey]*cachedResult{}
	}
	file.results[key] = result
	store.results.sizeBytes.Add(result.getSize())
}

// MarkSeen reports whether it has probably been called for key recently. Callers use it to cache only what recurs.
func (s *Store) MarkSeen(key ResultKey) (wasSeen bool) {
	tag := binary.LittleEndian.Uint32(key[4:]) | 1
	return s.results.seenKeys[binary.LittleEndian.Uint32(key[:])%seenKeyCount].Swap(tag) == tag
}

func (s *Store) removeIdleResults() {
	if s.results.sizeBytes.Load() == 0 {
		return
	}
	minIdleTime := resultIdleTimeout
	if s.results.hasRefused.Swap(false) {
		minIdleTime = columnIdleTimeout
	}
	for _, segment := range s.listSegments() {
		for _, l := range segment.listLayers() {
			l.file.mutex.Lock()
			s.removeResultsLocked(l.file, minIdleTime)
			l.file.mutex.Unlock()
		}
	}
}

func (s *Store) removeResultsLocked(file *layerFile, minIdleTime time.Duration) {
	maps.DeleteFunc(file.results, func(_ ResultKey, result *cachedResult) bool {
		isIdle := result.lastUse.getIdleTime(s) >= minIdleTime
		if isIdle {
			s.results.sizeBytes.Add(-result.getSize())
		}
		return isIdle
	})
	if len(file.results) == 0 {
		file.results = nil
	}
}
