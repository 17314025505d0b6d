package mvcc

import "tessel/internal/protocol"

// MeasureLocks returns the bytes of the keys and values of all locks, and the lowest start_ts of the
// prewrites of at least minPrewriteBytes, or protocol.MaxTimestamp.
func (e *Engine) MeasureLocks(minPrewriteBytes int) (sizeBytes int64, oldestTS protocol.Timestamp) {
	oldestTS = protocol.MaxTimestamp
	for _, locked := range e.lockedRegions.list() {
		locked.mutex.RLock()
		for startTS, groups := range locked.locks.groups {
			for _, group := range groups {
				if sizeBytes += int64(len(group.mutations.encoded)); len(group.mutations.encoded) >= minPrewriteBytes {
					oldestTS = min(oldestTS, startTS)
				}
			}
		}
		locked.mutex.RUnlock()
	}
	return sizeBytes, oldestTS
}
