package segment

import (
	"cmp"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"tessel/internal/protocol"
)

const (
	// rowsPerVersion is the ratio of base rows to overlay versions that triggers a rebuild.
	rowsPerVersion = 32
	// thresholdSpreadPercent is how far the threshold of one segment may be above or below the mean.
	thresholdSpreadPercent = 25
	// fixedCostPercent of the target row count takes as long to encode as the fixed part of a rebuild:
	// a file that is created and deleted, its code tables, and a new overlay.
	fixedCostPercent = 25
	// overlayReadsPerRow is the number of overlay rows that a scan reads in the time that a rebuild takes for one row.
	overlayReadsPerRow = 16
	// A segment that is younger than minRebuildInterval waits for youngThresholdFactor times as many
	// versions. Under fast writes they hold their memory only briefly, and share the cost of one rebuild.
	minRebuildInterval   = 10 * time.Second
	youngThresholdFactor = 8
	// overlayPercent of the memory limit is the size of all overlays above which the largest are rebuilt early.
	overlayPercent = 25
	// maxEarlyRebuildCount bounds those rebuilds in one round of maintenance.
	maxEarlyRebuildCount = 64
	// About one in dictionaryRetryInterval rebuilds tries again to find a dictionary for a column that had none.
	dictionaryRetryInterval = 8
)

// estimateRebuildCost returns the number of rows that take about as long to encode as a new base of s does.
func (s *Segment) estimateRebuildCost() int {
	return max(s.base.rowCount, s.table.store.config.TargetRowCount*fixedCostPercent/100)
}

// recordOverlayRead forces a rebuild once the overlay has cost its readers as much. The caller holds overlay.mutex.
func (s *Segment) recordOverlayRead(rowCount int) {
	if s.overlay.readRowCount += rowCount; s.overlay.readRowCount > overlayReadsPerRow*s.estimateRebuildCost() {
		s.forceRebuild()
	}
}

func (s *Segment) forceRebuild() {
	s.log.isRebuildForced.Store(true)
	s.enqueue()
}

// spreadThreshold returns about count. Under uniform writes, equal thresholds would make all segments of a table rebuild within the same second.
func (s *Segment) spreadThreshold(count int) int {
	return count * (100 - thresholdSpreadPercent + int(crc32.ChecksumIEEE(s.span.Start)%(2*thresholdSpreadPercent))) / 100
}

func (s *Segment) getRebuildThreshold() int {
	if s.log.isRebuildForced.Load() {
		return 1
	}
	threshold := max(s.spreadThreshold(s.estimateRebuildCost())/rowsPerVersion, 1)
	if s.isIdle() {
		return 2 * threshold
	}
	return threshold
}

func (s *Store) getOverlayLimit() int64 { return s.config.MemoryLimit / 100 * overlayPercent }

// forceLargestRebuilds queues the segments with the largest overlays, if all overlays are too large. Otherwise,
// overlays below their thresholds could fill the memory of a store whose bases are mostly in files.
func (s *Store) forceLargestRebuilds() {
	excessBytes := s.overlayBytes.Load() - s.getOverlayLimit()
	if excessBytes <= 0 {
		return
	}
	type candidate struct {
		segment   *Segment
		sizeBytes int64
	}
	var candidates []candidate
	for _, segment := range s.listSegments() {
		candidates = append(candidates, candidate{segment, segment.log.sizeBytes.Load()})
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.sizeBytes, a.sizeBytes) })
	for i := 0; i < min(len(candidates), maxEarlyRebuildCount) && excessBytes > 0; i++ {
		candidates[i].segment.forceRebuild()
		excessBytes -= candidates[i].sizeBytes
	}
}

// hasLargeLog reports whether the log of s is halfway to an overflow.
func (s *Segment) hasLargeLog() bool { return s.log.sizeBytes.Load() > maxLogBytes/2 }

// chooseMergeTS returns the highest commit_ts that a rebuild of s should merge. It allows
// for old reads only while the log is small, because an overflow would cost all reads the segment.
func (s *Segment) chooseMergeTS() protocol.Timestamp {
	return max(s.table.readLag.getMergeTS(!s.hasLargeLog()), s.baseTS)
}

// isRebuildDue reports whether a rebuild would merge enough of versions. Those that remain
// are decoded again, so they must be at most a third, or half if the rebuild is urgent.
func (s *Segment) isRebuildDue(versions versionList, mergeTS protocol.Timestamp) bool {
	requiredCount := max(s.getRebuildThreshold(), versions.count()*2/3)
	if s.hasLargeLog() || s.log.isRebuildForced.Load() {
		requiredCount = max(s.getRebuildThreshold(), versions.count()/2)
	} else if s.creationTime.getIdleTime(s.table.store) < minRebuildInterval {
		requiredCount = max(youngThresholdFactor*s.getRebuildThreshold(), requiredCount)
	}
	surplusCount := versions.count() - requiredCount
	for i := versions.count() - 1; i >= 0 && surplusCount >= 0; i-- {
		if versions.getCommitTS(i) > mergeTS {
			surplusCount--
		}
	}
	return surplusCount >= 0
}

// keepsBase reports whether the rows of plan are better stored as the base of s and a delta than as a new base.
//
// If each rebuild adds f rows, and a base of N rows is replaced once its delta has D, a row costs D/2f + N/D written ones. That is least at D = sqrt(2fN).
func (s *Segment) keepsBase(plan *mergePlan) bool {
	changedCount := max(s.base.rowCount-plan.baseRows.Count(), plan.deltaRows.Count()+len(plan.overlayPositions))
	bestCount := int(math.Sqrt(2 * float64(plan.versionCount) * float64(s.base.rowCount)))
	return plan.span.Equal(s.span) && s.base.rowCount >= s.estimateRebuildCost() &&
		changedCount <= s.spreadThreshold(min(bestCount, s.base.rowCount*s.table.store.config.MaxDeltaPercent/100)) &&
		s.delta.sumColumnSizes()+int(plan.overlayRows.MemorySize()) <= s.table.store.getTargetSegmentBytes()/2
}

// rebuildSegment replaces s with segments whose layers include the versions at or below mergeTS.
func (w *worker) rebuildSegment(s *Segment, mergeTS protocol.Timestamp) error {
	t := s.table
	w.finder.reset(s)
	defer w.finder.close()
	plan, err := w.planMerge(s, mergeTS)
	if err != nil {
		return err
	}
	replacements := make([]*Segment, 1)
	if s.keepsBase(&plan) {
		defer t.store.chargeMerge(s.delta.rowCount+len(plan.overlayPositions), s.delta.sumColumnSizes()+int(plan.overlayRows.MemorySize()))()
		replacements[0], err = w.mergeDelta(s, &plan)
	} else {
		defer t.store.chargeMerge(s.GetRowCount()+len(plan.overlayPositions), s.sumColumnSizes()+int(plan.overlayRows.MemorySize()))()
		replacements, err = w.mergeBase(s, &plan)
	}
	if err != nil {
		return err
	}
	isInstalled, err := w.installSegments(s, replacements, plan.versionCount)
	if isInstalled && replacements[0].isSmall() && !s.isSmall() {
		t.gaps.add(plan.span)
	}
	for _, replacement := range replacements {
		t.store.metrics.rebuiltRows.Add(float64(replacement.getNewestLayer().rowCount))
	}
	if replacements[0].hasDelta() {
		t.store.metrics.deltaMerges.Inc()
	}
	return err
}
