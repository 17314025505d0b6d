package segment

import (
	"sync"
	"sync/atomic"

	"tessel/internal/mvcc"
)

const (
	// maxLogBytes bounds the overlay of one segment if rebuilds fall behind.
	maxLogBytes = 64 << 20
	// targetRowsPerBatchedVersion makes maintenance visit a segment after each 32 versions, at the default target
	// row count. A visit costs several versions' time in cache misses. Readers index the remainder.
	targetRowsPerBatchedVersion = 2048
	// indexedVersionBytes estimates the elements of one version in the overlay, with spare capacity.
	indexedVersionBytes = 96
	// decodedValueBytes estimates one decoded value, without the bytes of a string.
	decodedValueBytes = 12
)

// versionLog holds the versions that were applied in a segment's span, in the
// order of their arrival. Appending is all that the apply loop waits for.
type versionLog struct {
	mutex    sync.Mutex
	versions versionList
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

// recordVersion copies version into the log. The caller holds Table.mutex, unless s is not yet in its table.
func (s *Segment) recordVersion(version *mvcc.Version) {
	store, log := s.table.store, &s.log
	log.mutex.Lock()
	if log.sizeBytes.Load() > maxLogBytes || store.overlayBytes.Load() > store.config.MemoryLimit/2 {
		log.isOverflowed.Store(true)
	}
	if !log.isOverflowed.Load() {
		previousSize := log.versions.getMemorySize()
		log.versions.addVersion(version)
		if growth := log.versions.getMemorySize() - previousSize; growth > 0 {
			log.sizeBytes.Add(growth)
			store.overlayBytes.Add(growth)
		}
	}
	versionCount := log.versions.count()
	log.mutex.Unlock()
	if versionCount%max(store.config.TargetRowCount/targetRowsPerBatchedVersion, 1) == 0 || log.isOverflowed.Load() {
		s.enqueue()
	}
}

// estimateIndexBytes returns the memory that version takes in the overlay.
func (s *Segment) estimateIndexBytes(version *mvcc.Version) int64 {
	if version.IsDeleted {
		return indexedVersionBytes
	}
	return int64(indexedVersionBytes + len(version.Value) + decodedValueBytes*len(s.table.columns))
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

func (l *versionLog) getVersions() versionList {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.versions
}
