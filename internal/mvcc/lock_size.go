package mvcc

import (
	"slices"

	"tessel/internal/protocol"
)

// MeasureLocks returns the bytes of the keys and values of all locks, and the lowest start_ts of the
// prewrites of at least minPrewriteBytes, or protocol.MaxTimestamp.
func (e *Engine) MeasureLocks(minPrewriteBytes int64) (sizeBytes int64, oldestTS protocol.Timestamp) {
	oldestTS = protocol.MaxTimestamp
	isLarge := func(group *lockGroup) bool { return int64(len(group.mutations.encoded)) >= minPrewriteBytes }
	for _, candidate := range e.lockedRegions.list() {
		candidate.mutex.RLock()
		if sizeBytes += candidate.locks.sizeBytes; candidate.locks.sizeBytes >= minPrewriteBytes {
			for startTS, groups := range candidate.locks.iterateHolders() {
				if startTS < oldestTS && slices.ContainsFunc(groups, isLarge) {
					oldestTS = startTS
				}
			}
		}
		candidate.mutex.RUnlock()
	}
	return sizeBytes, oldestTS
}
