package segment

import (
	"cmp"
	"math"
	"slices"
	"time"
	"unsafe"
)

const (
	// reservePercent of the memory limit is freed at once, to amortize the search. Columns that are
	// read from files leave it free, so that they are not evicted for the next overlay or build.
	reservePercent = 5
	// fixedPercent of the memory limit is the size of unevictable data from which segments get no dictionary of their own.
	fixedPercent = 25
	// columnIdleTimeout is how long a column must at least be unused to make room for one that is read
	// from a file. Plain LRU would have no hits in a repeated scan that exceeds the memory limit.
	columnIdleTimeout = 30 * time.Second
	// noReuseInterval is the value of Store.reuseInterval while no column waits for memory.
	noReuseInterval = math.MaxInt64
)

// register counts a segment that joins its table. The caller holds Table.mutex.
func (s *Segment) register() {
	s.creationTime.refresh(s.table.store)
	s.table.store.addFixedBytes(s.getFixedBytes())
	for _, l := range s.listLayers() {
		if l.file.segmentCount++; l.file.segmentCount == 1 {
			s.table.registerLayer(l)
		}
	}
}

// release undoes register. The caller holds Table.mutex, so the log is final.
func (s *Segment) release() {
	store := s.table.store
	s.isReleased.Store(true)
	store.overlayBytes.Add(-s.log.release())
	store.addFixedBytes(-s.getFixedBytes())
	for _, l := range s.listLayers() {
		if l.file.segmentCount--; l.file.segmentCount == 0 {
			store.releaseLayer(l)
		}
	}
}

func (s *Segment) getFixedBytes() int64 { return int64(unsafe.Sizeof(*s)) + 8*int64(len(s.deleted)) }

func (s *Store) addFixedBytes(sizeBytes int64) {
	s.baseBytes.Add(sizeBytes)
	s.fixedBytes.Add(sizeBytes)
}

func (t *Table) registerLayer(l *layer) {
	for ordinal := range l.columns {
		c := &l.columns[ordinal]
		l.file.fixedBytes += int64(unsafe.Sizeof(*c)) + int64(len(c.blocks))*int64(unsafe.Sizeof(block{}))
		if c.dictionary != nil && !t.hasSharedDictionary(l, ordinal) {
			l.file.fixedBytes += c.dictionary.getValues().MemorySize()
		}
	}
	t.store.addFixedBytes(l.file.fixedBytes)
	t.store.baseBytes.Add(l.sumResidentBytes())
	t.store.fileBytes.Add(l.file.size)
}

func (s *Store) releaseLayer(l *layer) {
	s.addFixedBytes(-l.file.fixedBytes)
	s.fileBytes.Add(-l.file.size)
	s.discardFile(l)
	l.file.mutex.Lock()
	defer l.file.mutex.Unlock()
	l.file.isReleased.Store(true)
	s.removeResultsLocked(l.file, math.MinInt64)
	s.baseBytes.Add(-l.sumResidentBytes())
}

func (l *layer) sumResidentBytes() (size int64) {
	for i := range l.columns {
		if l.columns[i].data.Load() != nil {
			size += int64(l.columns[i].size)
		}
	}
	return size
}

func (s *Store) getFreeBytes() int64 {
	return s.config.MemoryLimit - s.baseBytes.Load() - s.overlayBytes.Load() - s.dictionaries.usedBytes.Load() - s.bufferBytes.Load() - s.results.sizeBytes.Load()
}

func (s *Store) getReserveBytes() int64 { return s.config.MemoryLimit / 100 * reservePercent }

func (s *Store) hasRoomFor(sizeBytes int) bool {
	return s.getFreeBytes() >= int64(sizeBytes)+s.getReserveBytes()
}

// admitColumn keeps a copy of c, a column of l with all blocks loaded, in memory.
func (s *Store) admitColumn(l *layer, c loadedColumn) {
	data := slices.Clone(c.data)
	l.file.mutex.Lock()
	defer l.file.mutex.Unlock()
	if !l.file.isReleased.Load() && c.column.data.CompareAndSwap(nil, &data[0]) {
		s.baseBytes.Add(int64(c.size))
	}
}

// recordRefusal notes that c was read from its file and did not fit. From its second read on, it may displace
// the columns that have not been used since its previous one. So a scan that is not repeated displaces none.
func (s *Store) recordRefusal(c *column) {
	now := s.clock.Load()
	if previous := c.lastRefusal.Swap(now); previous != 0 {
		s.refusedBytes.Add(int64(c.size))
		s.reuseInterval.Store(min(now-previous, s.reuseInterval.Load()))
	}
}

type evictionCandidate struct {
	layer    *layer
	column   *column
	idleTime time.Duration
}

// evictExcess evicts the least recently used columns if the store exceeds its memory limit.
func (s *Store) evictExcess() {
	if s.getFreeBytes() < 0 {
		s.evictColumns(0, s.getReserveBytes())
	}
}

// evictIdleColumns makes room for the columns that were refused since the previous call.
func (s *Store) evictIdleColumns() {
	if interval := s.reuseInterval.Swap(noReuseInterval); interval != noReuseInterval {
		s.evictColumns(max(time.Duration(interval), columnIdleTimeout), 2*s.getReserveBytes()+s.refusedBytes.Swap(0))
	}
}

// evictColumns evicts columns that have been unused for minIdleTime, the most idle first, until freeBytes are free.
func (s *Store) evictColumns(minIdleTime time.Duration, freeBytes int64) {
	s.evictionMutex.Lock()
	defer s.evictionMutex.Unlock()
	if s.getFreeBytes() >= freeBytes {
		return
	}
	for _, candidate := range s.listEvictionCandidates(minIdleTime) {
		if s.getFreeBytes() >= freeBytes {
			return
		}
		s.evictColumn(candidate.layer, candidate.column)
	}
}

func (s *Store) listEvictionCandidates(minIdleTime time.Duration) []evictionCandidate {
	var candidates []evictionCandidate
	for _, segment := range append(s.listSegments(), s.listSuccessors()...) {
		for _, l := range segment.listLayers() {
			for i := range l.columns {
				idleTime := max(segment.lastUse.getIdleTime(s), segment.table.columns[i].lastUse.getIdleTime(s))
				if l.columns[i].data.Load() != nil && idleTime >= minIdleTime {
					candidates = append(candidates, evictionCandidate{l, &l.columns[i], idleTime})
				}
			}
		}
	}
	// Columns that are in use count as equally idle. Among those, a small one saves more reads for its size.
	getRank := func(c evictionCandidate) time.Duration { return c.idleTime / segmentIdleTimeout }
	slices.SortFunc(candidates, func(a, b evictionCandidate) int {
		return cmp.Or(cmp.Compare(getRank(b), getRank(a)), cmp.Compare(b.column.size, a.column.size))
	})
	return candidates
}

func (s *Store) evictColumn(l *layer, c *column) {
	l.file.mutex.Lock()
	defer l.file.mutex.Unlock()
	if !l.file.isReleased.Load() && c.data.Swap(nil) != nil {
		s.baseBytes.Add(-int64(c.size))
		s.metrics.evictedBytes.Add(float64(c.size))
	}
}
