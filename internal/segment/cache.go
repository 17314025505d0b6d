package segment

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"tessel/internal/vector"
)

const (
	// evictionPercent of the memory limit is freed at once, to amortize the search.
	evictionPercent = 5
	// fixedPercent of the memory limit is the size of unevictable data from which segments get no dictionary of their own.
	fixedPercent = 25
	// columnIdleTimeout is how long a column must be unused to make room for one
	// that is read from a file. Plain LRU would have no hits in a repeated scan that
	// exceeds the memory limit.
	columnIdleTimeout = 30 * time.Second
)

// cacheState accounts for the memory of one segment.
type cacheState struct {
	lastUse useTime
	// fixedBytes is the memory that cannot be evicted.
	fixedBytes int64

	// mutex guards changes of isReleased and of the columns' data pointers.
	mutex sync.Mutex
	// isReleased is set once the segment has left its table. Its memory is then no
	// longer counted, and lasts only as long as its readers.
	isReleased atomic.Bool
}

// register counts a segment that joins its table.
func (s *Segment) register() {
	s.creationTime.refresh(s.table.store)
	s.cache.fixedBytes = int64(unsafe.Sizeof(*s))
	for ordinal := range s.columns {
		c := &s.columns[ordinal]
		s.cache.fixedBytes += int64(unsafe.Sizeof(*c)) + int64(len(c.blocks))*int64(unsafe.Sizeof(block{}))
		if c.dictionary != nil && !s.hasSharedDictionary(ordinal) {
			s.cache.fixedBytes += c.dictionary.getValues().MemorySize()
		}
	}
	s.table.store.baseBytes.Add(s.getMemorySize())
	s.table.store.fixedBytes.Add(s.cache.fixedBytes)
	s.table.store.fileBytes.Add(s.fileSize)
}

// release undoes register. The caller holds Table.mutex, so the log is final.
func (s *Segment) release() {
	store := s.table.store
	store.overlayBytes.Add(-s.log.sizeBytes.Load())
	store.fixedBytes.Add(-s.cache.fixedBytes)
	store.fileBytes.Add(-s.fileSize)
	s.discardFile()
	s.cache.mutex.Lock()
	defer s.cache.mutex.Unlock()
	s.cache.isReleased.Store(true)
	store.baseBytes.Add(-s.getMemorySize())
}

func (s *Segment) getMemorySize() int64 {
	size := s.cache.fixedBytes
	for i := range s.columns {
		if s.columns[i].data.Load() != nil {
			size += int64(s.columns[i].size)
		}
	}
	return size
}

func (s *Segment) discardFile() {
	if s.fileNumber != 0 {
		s.table.store.obsoleteFiles.push(s.fileNumber)
	}
}

func (s *Store) getFreeBytes() int64 {
	return s.config.MemoryLimit - s.baseBytes.Load() - s.overlayBytes.Load() - s.dictionaryBytes.Load() - s.buildBytes.Load()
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

// loadColumns replaces columns with those at ordinals, and keeps those that it reads from
// the file in memory if they fit. buffers is nil, or has a reusable buffer for each of
// ordinals, which a column that does not fit may occupy until the next call.
func (s *Segment) loadColumns(columns []loadedColumn, ordinals []int, buffers [][]byte) ([]loadedColumn, error) {
	store := s.table.store
	for _, ordinal := range ordinals {
		s.table.columns[ordinal].lastUse.refresh(store)
	}
	columns, missingBytes := s.getResidentColumns(columns, ordinals)
	if missingBytes == 0 {
		return columns, nil
	}
	fits := store.getFreeBytes() >= missingBytes
	err := s.readColumns(columns, func(i int) []byte {
		// Decoded strings reference the column's data, and outlive the call.
		if fits || buffers == nil || columns[i].hasBytes() {
			return nil
		}
		buffers[i] = vector.ResizeSlice(buffers[i], columns[i].size)
		return buffers[i]
	})
	if err != nil {
		return nil, err
	}
	if fits {
		s.admitColumns(columns)
	} else {
		store.hasRefusedColumn.Store(true)
	}
	return columns, nil
}

// getResidentColumns replaces columns with those at ordinals. Those that are not in memory have no data.
func (s *Segment) getResidentColumns(columns []loadedColumn, ordinals []int) (_ []loadedColumn, missingBytes int64) {
	columns = columns[:0]
	for _, ordinal := range ordinals {
		c, isResident := s.columns[ordinal].getResident()
		if columns = append(columns, c); !isResident {
			missingBytes += int64(c.size)
		}
	}
	return columns, missingBytes
}

// loadAllColumns returns every column without counting that as a use.
func (s *Segment) loadAllColumns() ([]loadedColumn, error) {
	columns, missingBytes := s.getResidentColumns(nil, s.table.definition.ListOrdinals())
	if missingBytes > 0 {
		if err := s.readColumns(columns, func(int) []byte { return nil }); err != nil {
			return nil, err
		}
	}
	return columns, nil
}

func (s *Segment) admitColumns(columns []loadedColumn) {
	s.cache.mutex.Lock()
	defer s.cache.mutex.Unlock()
	for _, c := range columns {
		if !s.cache.isReleased.Load() && c.column.data.CompareAndSwap(nil, &c.data[0]) {
			s.table.store.baseBytes.Add(int64(c.size))
		}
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
	s.evictionMutex.Lock()
	defer s.evictionMutex.Unlock()
	isOverLimit := s.getFreeBytes() < 0
	if !s.hasRefusedColumn.Swap(false) && !isOverLimit {
		return
	}
	for _, candidate := range s.listEvictionCandidates(isOverLimit) {
		if s.getFreeBytes() >= s.config.MemoryLimit/100*evictionPercent {
			return
		}
		candidate.segment.evictColumn(candidate.column)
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

func (s *Segment) evictColumn(c *column) {
	s.cache.mutex.Lock()
	defer s.cache.mutex.Unlock()
	if !s.cache.isReleased.Load() && c.data.Swap(nil) != nil {
		s.table.store.baseBytes.Add(-int64(c.size))
		s.table.store.metrics.evictedBytes.Add(float64(c.size))
	}
}
