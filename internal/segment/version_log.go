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
	// loggedVersionBytes estimates the element of one version in the log, and indexedVersionBytes those in the overlay, with spare capacity.
	loggedVersionBytes, indexedVersionBytes = 96, 96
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
	// isReleased is set once sizeBytes no longer counts for the store.
	isReleased bool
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
		size := int64(len(copied.Key) + len(copied.Value) + loggedVersionBytes)
		log.sizeBytes.Add(size)
		store.overlayBytes.Add(size)
	}
	versionCount := len(log.versions)
	log.mutex.Unlock()
	if versionCount%max(store.config.TargetRowCount/targetRowsPerBatchedVersion, 1) == 0 || log.isOverflowed.Load() {
		s.enqueue()
	}
}

// estimateIndexBytes returns the memory that versions take in the overlay.
func (s *Segment) estimateIndexBytes(versions []mvcc.Version) (sizeBytes int64) {
	for i := range versions {
		if sizeBytes += indexedVersionBytes; !versions[i].IsDeleted {
			sizeBytes += int64(len(versions[i].Value) + decodedValueBytes*len(s.table.columns))
		}
	}
	return sizeBytes
}

// chargeOverlay counts memory of the overlay. A segment that is not read pays only for its log.
func (s *Segment) chargeOverlay(sizeBytes int64) {
	if sizeBytes == 0 {
		return
	}
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	if !s.log.isReleased {
		s.log.sizeBytes.Add(sizeBytes)
		s.table.store.overlayBytes.Add(sizeBytes)
	}
}

// release returns the bytes that the store has counted for the log and the overlay.
func (l *versionLog) release() (sizeBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isReleased = true
	return l.sizeBytes.Load()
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
