package mvcc

import (
	"slices"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
)

// A pass over a region reads all its records, and the compaction of its tombstones rewrites every block that had garbage.
// Both costs follow the size of the region, so a large one waits until it has much garbage, or until that is old.
const (
	// maxEagerRecordCount is the size up to which a region does not wait.
	maxEagerRecordCount = 1 << 14
	// A pass is due once 1/denseGarbageDivisor of the records are garbage, or after delayPerRecord for each: 3 hours for a million.
	denseGarbageDivisor = 4
	delayPerRecord      = 10 * time.Millisecond
)

// garbageDensity estimates how much of a region is garbage, or will be. With the zero value a pass is due.
type garbageDensity struct {
	// keptCount is the number of records that the last pass has found to be needed for good.
	keptCount atomic.Int64
	// garbageCount is the number of the other rows that it has kept, plus the writes since it began that replace or delete a row.
	garbageCount atomic.Int64
}

// isPassDue reports whether a pass at safePoint is worth its cost, if garbage has existed since garbageTS.
func (d *garbageDensity) isPassDue(garbageTS, safePoint protocol.Timestamp) bool {
	keptCount := d.keptCount.Load()
	return keptCount <= maxEagerRecordCount || d.garbageCount.Load() >= keptCount/denseGarbageDivisor ||
		safePoint.Sub(garbageTS) >= time.Duration(keptCount)*delayPerRecord
}

// hasDueVersions reports whether the region may have versions that collection should delete now.
func (r *region) hasDueVersions(collection Collection) bool {
	garbageTS := r.versionGarbageTS.get()
	return garbageTS <= collection.SafePoint && (collection.IsUrgent || r.density.isPassDue(garbageTS, collection.SafePoint) ||
		slices.ContainsFunc(r.stagings.Load().listEntries(), func(entry *protocol.Staging) bool { return entry.State == stagingRolledBack }))
}
