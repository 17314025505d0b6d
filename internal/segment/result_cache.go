package segment

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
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
	// seenKeyCount is the number of keys that a seenKeys remembers at most.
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
	// The keys of layers are so many that they would displace those of queries.
	seenQueries, seenLayers seenKeys
}

// IsLayerLarge reports whether the current layer has enough rows in the span for a cached result to save time.
func (r *Reader) IsLayerLarge() bool {
	return r.CountLayerRows()*targetRowsPerCachedRow >= r.finder.segment.table.store.config.TargetRowCount
}

// CountLayerRows returns the number of rows of the current layer in the span, invisible ones included.
func (r *Reader) CountLayerRows() int { return r.current.endRow - r.current.startRow }

// AppendVisibleRows appends what identifies the rows that the reader yields from the current layer. isComplete
// is set if they are all that its segment has stored there, so that other reads probably yield the same.
func (r *Reader) AppendVisibleRows(buffer []byte) (_ []byte, isComplete bool) {
	s, l := r.finder.segment, r.current
	overridden, deletedCount := r.overridden, 0
	if baseGroupCount := min(kernel.CountGroups(s.base.rowCount), len(overridden)); r.IsInDelta() {
		overridden = overridden[baseGroupCount:]
	} else {
		// The count identifies the deleted rows, because each segment that inherits a base and its branchTS only adds to them.
		overridden, deletedCount = overridden[:baseGroupCount], s.deleted.Count()
	}
	for _, number := range [...]int{l.startRow, l.endRow, deletedCount} {
		buffer = binary.AppendUvarint(buffer, uint64(number))
	}
	if deletedCount > 0 {
		buffer = binary.AppendUvarint(buffer, uint64(s.branchTS))
	}
	isComplete = r.CountLayerRows() == l.source.layer.rowCount
	for i, word := range overridden {
		if word != 0 {
			buffer, isComplete = binary.LittleEndian.AppendUint64(binary.AppendUvarint(buffer, uint64(i+1)), word), false
		}
	}
	return append(buffer, 0), isComplete
}

// FindResult returns what StoreResult has stored for the current layer.
func (r *Reader) FindResult(key ResultKey) (result FoundResult, isFound bool) {
	result = FoundResult{file: r.current.source.layer.file, key: key}
	if result.Data, isFound = r.table.store.findResult(result.file, key); isFound {
		r.table.store.metrics.resultHits.Inc()
	}
	return result, isFound
}

func (s *Store) findResult(file *layerFile, key ResultKey) (data []byte, isFound bool) {
	file.mutex.Lock()
	result := file.results[key]
	file.mutex.Unlock()
	if result == nil {
		return nil, false
	}
	result.lastUse.refresh(s)
	return result.data, true
}

func (f *layerFile) hasResults() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.results) > 0
}

// CanStoreResults reports whether the cache has room. If it has not, idle results make some.
func (s *Store) CanStoreResults() bool {
	hasRoom := s.results.sizeBytes.Load() < s.config.MemoryLimit/100*resultPercent
	if !hasRoom {
		s.results.hasRefused.Store(true)
	}
	return hasRoom
}

// StoreResult caches a copy of data for the current layer. key must cover the result of AppendVisibleRows.
func (r *Reader) StoreResult(key ResultKey, data []byte) {
	r.table.store.storeResult(r.current.source.layer.file, key, data)
}

func (s *Store) storeResult(file *layerFile, key ResultKey, data []byte) {
	result := &cachedResult{data: bytes.Clone(data)}
	result.lastUse.refresh(s)
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.isReleased.Load() || file.results[key] != nil {
		return
	}
	if file.results == nil {
		file.results = map[ResultKey]*cachedResult{}
	}
	file.results[key] = result
	s.results.sizeBytes.Add(result.getSize())
}

// seenKeys is a direct-mapped set of hashes. It lets callers cache only what recurs.
type seenKeys [seenKeyCount]atomic.Uint32

func (s *seenKeys) addKey(key ResultKey, salt uint32) (wasSeen bool) {
	tag := binary.LittleEndian.Uint32(key[4:]) | 1
	return s[(binary.LittleEndian.Uint32(key[:])+salt)%seenKeyCount].Swap(tag) == tag
}

// MarkQuerySeen reports whether it has probably been called for key recently.
func (s *Store) MarkQuerySeen(key ResultKey) (wasSeen bool) {
	return s.results.seenQueries.addKey(key, 0)
}

// MarkLayerSeen is MarkQuerySeen for the key of a result of the current layer.
func (r *Reader) MarkLayerSeen(key ResultKey) (wasSeen bool) {
	return r.finder.segment.table.store.results.seenLayers.addKey(key, uint32(r.current.source.layer.file.number))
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
