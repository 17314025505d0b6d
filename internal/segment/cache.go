package segment

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/vector"
)

const (
	// evictionPercent of the memory limit is freed at once, to amortize the search.
	evictionPercent = 5
	// columnIdleTimeout is how long a column must be unused to make room for one
	// that is read from a file. Plain LRU would have no hits in a repeated scan that
	// exceeds the memory limit.
	columnIdleTimeout = 30 * time.Second
)

// cacheState accounts for the memory and the file of one segment.
type cacheState struct {
	lastUse useTime
	// fixedBytes is the memory that cannot be evicted.
	fixedBytes int64

	// mutex guards path, and changes of isReleased and of the columns' data pointers.
	mutex sync.Mutex
	// path is empty until the first eviction.
	path string
	// isReleased is set once the segment has left its table. Its memory is then no
	// longer counted, and lasts only as long as its readers.
	isReleased atomic.Bool
}

// register counts a segment that joins its table.
func (s *Segment) register() {
	s.table.store.baseBytes.Add(s.cache.fixedBytes + int64(s.sumColumnSizes()))
}

// release undoes register. The caller holds Table.mutex, so the log is final.
func (s *Segment) release() {
	store := s.table.store
	store.overlayBytes.Add(-s.log.sizeBytes)
	s.cache.mutex.Lock()
	s.cache.isReleased.Store(true)
	size, path := s.cache.fixedBytes, s.cache.path
	for i := range s.columns {
		if s.columns[i].data.Load() != nil {
			size += int64(s.columns[i].size)
		}
	}
	s.cache.mutex.Unlock()
	store.baseBytes.Add(-size)
	if path != "" {
		store.obsoleteFiles.push(path)
	}
}

func (s *Store) getFreeBytes() int64 {
	return s.config.MemoryLimit - s.baseBytes.Load() - s.overlayBytes.Load() - s.dictionaryBytes.Load()
}

func (s *Store) measureDictionaries() {
	var sizeBytes int64
	for _, t := range s.listTables() {
		for i := range t.columns {
			sizeBytes += t.columns[i].dictionary.sizeBytes.Load()
		}
	}
	s.dictionaryBytes.Store(sizeBytes)
}

func (s *Segment) hasKeysInMemory() bool {
	return !slices.ContainsFunc(s.table.definition.PrimaryKey, func(ordinal int) bool { return s.columns[ordinal].data.Load() == nil })
}

// appendLoadedColumns appends the columns at ordinals, and keeps those that it reads
// from the file in memory if they fit. buffers is nil, or has a reusable buffer for each
// of ordinals, which a column that does not fit may occupy until the next call.
func (s *Segment) appendLoadedColumns(columns []loadedColumn, ordinals []int, buffers [][]byte) ([]loadedColumn, error) {
	store := s.table.store
	for i, ordinal := range ordinals {
		s.table.columns[ordinal].lastUse.refresh(store)
		c := &s.columns[ordinal]
		loaded, isResident := c.getResident()
		if !isResident {
			fits := store.getFreeBytes() >= int64(c.size)
			// Decoded strings reference the column's data, and outlive the call.
			if fits || buffers == nil || c.encoding == encodingString || c.encoding == encodingDatum {
				loaded = loadedColumn{c, make([]byte, c.size)}
			} else {
				buffers[i] = vector.ResizeSlice(buffers[i], c.size)
				loaded = loadedColumn{c, buffers[i]}
			}
			if err := s.readColumn(ordinal, loaded.data); err != nil {
				return nil, err
			}
			if fits {
				s.admitColumn(loaded)
			} else {
				store.hasRefusedColumn.Store(true)
			}
		}
		columns = append(columns, loaded)
	}
	return columns, nil
}

// loadAllColumns returns every column without counting that as a use.
func (s *Segment) loadAllColumns() ([]loadedColumn, error) {
	columns := make([]loadedColumn, len(s.columns))
	for ordinal := range columns {
		c := &s.columns[ordinal]
		var isResident bool
		if columns[ordinal], isResident = c.getResident(); !isResident {
			columns[ordinal] = loadedColumn{c, make([]byte, c.size)}
			if err := s.readColumn(ordinal, columns[ordinal].data); err != nil {
				return nil, err
			}
		}
	}
	return columns, nil
}

func (s *Segment) admitColumn(loaded loadedColumn) {
	s.cache.mutex.Lock()
	defer s.cache.mutex.Unlock()
	if !s.cache.isReleased.Load() && loaded.column.data.CompareAndSwap(nil, &loaded.data[0]) {
		s.table.store.baseBytes.Add(int64(loaded.size))
	}
}

type evictionCandidate struct {
	segment  *Segment
	column   *column
	idleTime time.Duration
}

// evictColumns evicts the least recently used columns if the store exceeds its
// memory limit, and idle ones if others are waiting for memory.
func (s *Store) evictColumns() {
	if s.getFreeBytes() >= 0 && !s.hasRefusedColumn.Load() {
		return
	}
	s.evictionSlot <- struct{}{}
	defer func() { <-s.evictionSlot }()
	isOverLimit := s.getFreeBytes() < 0
	if !s.hasRefusedColumn.Swap(false) && !isOverLimit {
		return
	}
	for _, candidate := range s.listEvictionCandidates(isOverLimit) {
		if s.getFreeBytes() >= s.config.MemoryLimit/100*evictionPercent {
			return
		}
		if err := candidate.segment.evictColumn(candidate.column); err != nil {
			s.suspendBuilds()
			candidate.segment.table.dropFailedSegment(candidate.segment, err)
		}
	}
}

// listEvictionCandidates returns columns that are in memory, the most idle first.
func (s *Store) listEvictionCandidates(includesActive bool) []evictionCandidate {
	var candidates []evictionCandidate
	for _, t := range s.listTables() {
		for _, segment := range t.listSegments() {
			for i := range segment.columns {
				idleTime := max(segment.cache.lastUse.getIdleTime(s), t.columns[i].lastUse.getIdleTime(s))
				if segment.columns[i].data.Load() != nil && (includesActive || idleTime > columnIdleTimeout) {
					candidates = append(candidates, evictionCandidate{segment, &segment.columns[i], idleTime})
				}
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b evictionCandidate) int { return cmp.Compare(b.idleTime, a.idleTime) })
	return candidates
}

// evictColumn must be called by the holder of Store.evictionSlot.
func (s *Segment) evictColumn(c *column) error {
	store := s.table.store
	if s.cache.isReleased.Load() {
		return nil
	}
	path := s.getPath()
	if path == "" {
		var err error
		if path, err = s.writeFile(); err != nil {
			store.obsoleteFiles.push(path)
			return err
		}
	}
	s.cache.mutex.Lock()
	isReleased := s.cache.isReleased.Load()
	if !isReleased {
		s.cache.path = path
		c.data.Store(nil)
		store.baseBytes.Add(-int64(c.size))
		store.metrics.evictedBytes.Add(float64(c.size))
	}
	s.cache.mutex.Unlock()
	if isReleased {
		store.obsoleteFiles.push(path)
	}
	return nil
}

func (s *Segment) getPath() string {
	s.cache.mutex.Lock()
	defer s.cache.mutex.Unlock()
	return s.cache.path
}
