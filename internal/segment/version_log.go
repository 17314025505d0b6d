package segment

import (
	"slices"
	"sync"
	"sync/atomic"

	"tessel/internal/mvcc"
)

const (
	// maxLogBytes bounds the overlay of one segment if rebuilds fall behind.
	maxLogBytes = 64 << 20
	// maxChunkSize is the size of the buffers that a log copies versions into.
	maxChunkSize = 16 << 10
	// targetRowsPerBatchedVersion makes maintenance visit a segment after each 32 versions, at the default target
	// row count. A visit costs several versions' time in cache misses. Readers index the remainder.
	targetRowsPerBatchedVersion = 2048
	// versionOverheadBytes estimates the index entries of one version.
	versionOverheadBytes = 160
	// decodedValueBytes estimates one decoded value, without the bytes of a string.
	decodedValueBytes = 12
)

// versionLog holds the versions that were applied in a segment's span, in the
// order of their arrival. Appending is all that the apply loop waits for.
type versionLog struct {
	mutex sync.Mutex
	// versions and chunk are append-only, so a prefix may be read without the mutex.
	versions []mvcc.Version
	chunk    []byte
	// sizeBytes estimates the memory of the log and of the overlay derived from it.
	sizeBytes atomic.Int64
	// checkpointedCount is the length of versions at the last checkpoint. It belongs to the checkpointer.
	checkpointedCount int
	// isQueued is set while the segment is in Store.queue.
	isQueued atomic.Bool
	// isOverflowed is set once a version was discarded. Readers that took their
	// views earlier may finish; no new reader may use the segment.
	isOverflowed atomic.Bool
	// isRebuildForced is set if the store needs the memory of this log, or if it has become too costly to read.
	isRebuildForced atomic.Bool
}

// recordVersion copies version into the log. The caller holds Table.mutex.
func (s *Segment) recordVersion(version *mvcc.Version) {
	store, log := s.table.store, &s.log
	log.mutex.Lock()
	if log.sizeBytes.Load() > maxLogBytes || store.overlayBytes.Load() > store.config.MemoryLimit/2 {
		log.isOverflowed.Store(true)
	}
	if !log.isOverflowed.Load() {
		copied := *version
		copied.Key, copied.Value = log.copyBytes(version.Key), log.copyBytes(version.Value)
		if len(log.versions) == cap(log.versions) {
			log.versions = slices.Grow(log.versions, len(log.versions)) // append alone adds only a quarter.
		}
		log.versions = append(log.versions, copied)
		size := int64(len(copied.Key) + 2*len(copied.Value) + versionOverheadBytes + decodedValueBytes*len(s.columns))
		log.sizeBytes.Add(size)
		store.overlayBytes.Add(size)
	}
	versionCount := len(log.versions)
	log.mutex.Unlock()
	if versionCount%max(store.config.TargetRowCount/targetRowsPerBatchedVersion, 1) == 0 || log.isOverflowed.Load() {
		s.enqueue()
	}
}

// enqueue requests maintenance of the segment.
func (s *Segment) enqueue() {
	if !s.log.isQueued.Swap(true) {
		s.table.store.queue.push(s)
	}
}

func (l *versionLog) copyBytes(data []byte) []byte {
	if len(data) > cap(l.chunk)-len(l.chunk) {
		l.chunk = make([]byte, 0, max(len(data), min(2*cap(l.chunk)+128, maxChunkSize)))
	}
	start := len(l.chunk)
	l.chunk = append(l.chunk, data...)
	return l.chunk[start:len(l.chunk):len(l.chunk)]
}

func (l *versionLog) getVersions() []mvcc.Version {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.versions
}
