package segment

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// maxConcurrentReads bounds what the scans of a store have queued at the disk, and so the delay of a commit's sync.
	// Each read also takes a Go processor from the requests, until the runtime notices that it is in a system call.
	maxConcurrentReads = 4
	// A read that takes minDiskReadTime has probably missed the page cache.
	minDiskReadTime = 100 * time.Microsecond
	// Two extents within maxGapBytes are read as one: a request costs a disk as much as that many bytes.
	maxGapBytes = 64 << 10
	// prefetchUnitBytes is the lowest limit that Linux commonly has for one call of readahead, which omits the rest.
	prefetchUnitBytes = 128 << 10
)

// extent is the bytes [start, end) of the file with fileNumber.
type extent struct {
	fileNumber uint64
	start, end int64
}

// mergeExtents sorts extents, and joins those within maxGapBytes.
func mergeExtents(extents []extent) []extent {
	slices.SortFunc(extents, func(a, b extent) int {
		return cmp.Or(cmp.Compare(a.fileNumber, b.fileNumber), cmp.Compare(a.start, b.start))
	})
	merged := extents[:0]
	for _, e := range extents {
		if last := len(merged) - 1; last >= 0 && merged[last].fileNumber == e.fileNumber && e.start <= merged[last].end+maxGapBytes {
			merged[last].end = max(merged[last].end, e.end)
		} else {
			merged = append(merged, e)
		}
	}
	return merged
}

// PendingRead brings extents of one segment into the page cache. It affects only speed: the Reader that needs them reports errors.
type PendingRead struct {
	segment *Segment
	// extents are merged. readQueue.mutex guards them until isStarted is set.
	extents   []extent
	isStarted bool
	done      chan struct{}
	wasSlow   bool
}

// Done returns a channel that is closed when the read has ended.
func (r *PendingRead) Done() <-chan struct{} { return r.done }

// WasSlow reports whether the read, which has ended, has waited for the disk.
func (r *PendingRead) WasSlow() bool { return r.wasSlow }

func (r *PendingRead) covers(extents []extent) bool {
	return slices.Equal(mergeExtents(slices.Concat(r.extents, extents)), r.extents)
}

// readQueue runs the reads of all scans in the order of their arrival. Scans that need one segment at about the same time share a read.
type readQueue struct {
	mutex   sync.Mutex
	waiting []*PendingRead
	// newest has the last read of each segment, until it ends.
	newest      map[*Segment]*PendingRead
	workerCount int
	workers     sync.WaitGroup
	isClosed    bool
}

// enqueueRead returns a read that covers extents, which lie in the files of segment. It returns nil if there is nothing to wait for.
func (s *Store) enqueueRead(segment *Segment, extents []extent) *PendingRead {
	if len(extents) == 0 {
		return nil
	}
	q, extents := &s.reads, mergeExtents(extents)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch read := q.newest[segment]; {
	case q.isClosed:
		return nil
	case read != nil && !read.isStarted:
		read.extents = mergeExtents(append(read.extents, extents...))
		return read
	case read != nil && read.covers(extents):
		return read
	}
	read := &PendingRead{segment: segment, extents: extents, done: make(chan struct{})}
	q.waiting, q.newest[segment] = append(q.waiting, read), read
	if q.workerCount < maxConcurrentReads {
		q.workerCount++
		q.workers.Go(func() {
			s.config.RunReads.run(func() {
				for next := q.takeRead(nil); next != nil; next = q.takeRead(next) {
					s.runRead(next)
				}
			})
		})
	}
	return read
}

// takeRead ends finished, which may be nil, and returns the next read of its worker. After nil, that worker must exit.
func (q *readQueue) takeRead(finished *PendingRead) (next *PendingRead) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if finished != nil {
		if close(finished.done); q.newest[finished.segment] == finished {
			delete(q.newest, finished.segment)
		}
	}
	if len(q.waiting) == 0 {
		q.workerCount--
		return nil
	}
	next, q.waiting[0], q.waiting = q.waiting[0], nil, q.waiting[1:]
	next.isStarted = true
	return next
}

func (q *readQueue) close() {
	q.mutex.Lock()
	q.isClosed = true
	q.mutex.Unlock()
	q.workers.Wait()
}

func (s *Store) runRead(read *PendingRead) {
	startTime := time.Now()
	for _, l := range read.segment.listLayers() {
		extents := slices.DeleteFunc(slices.Clone(read.extents), func(e extent) bool { return e.fileNumber != l.file.number })
		if len(extents) > 0 {
			s.loadExtents(l, extents)
		}
	}
	if read.wasSlow = time.Since(startTime) >= minDiskReadTime; read.wasSlow {
		s.metrics.diskReads.Inc()
	}
}

// loadExtents returns once extents are in the page cache. It does not copy them, which would also make them count as used twice.
func (s *Store) loadExtents(l *layer, extents []extent) {
	file, err := s.openLayerFile(l)
	if err != nil {
		return
	}
	for _, e := range extents {
		_ = file.Prefetch(e.start, e.end-e.start)
		for start := e.start + prefetchUnitBytes; start < e.end; start += prefetchUnitBytes {
			_ = file.Prefetch(start, min(prefetchUnitBytes, e.end-start))
		}
	}
	var lastByte [1]byte
	for _, e := range extents {
		_, _ = file.ReadAt(lastByte[:], e.end-1)
	}
	_ = file.Close() // Nothing was written.
}

// FindPendingRead returns the lowest index below count whose segment some scan is reading from the disk, or 0. getSegment may return nil.
func (s *Store) FindPendingRead(count int, getSegment func(index int) *Segment) (index int) {
	q := &s.reads
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := 0; index < count && len(q.newest) > 0; index++ {
		if q.newest[getSegment(index)] != nil {
			return index
		}
	}
	return 0
}
