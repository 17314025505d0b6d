package segment

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"tessel/internal/kernel"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/vector"
)

const (
	// rowsPerVersion is the ratio of base rows to overlay versions that triggers a
	// rebuild, and so the number of rows that are re-encoded per change.
	rowsPerVersion = 32
	// thresholdSpreadPercent is how far the threshold of one segment may be above or below that ratio.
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
	maxEarlyRebuildCount = 32
	// About one in dictionaryRetryInterval rebuilds tries again to find a dictionary for a column that had none.
	dictionaryRetryInterval = 8
)

// estimateRebuildCost returns the number of rows that take about as long to encode as a rebuild of s does.
func (s *Segment) estimateRebuildCost() int {
	return max(s.rowCount, s.table.store.config.TargetRowCount*fixedCostPercent/100)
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

func (s *Segment) getRebuildThreshold() int {
	if s.log.isRebuildForced.Load() {
		return 1
	}
	// Under uniform writes, equal thresholds would make all segments of a table rebuild within the same second.
	percent := 100 - thresholdSpreadPercent + int(crc32.ChecksumIEEE(s.span.Start)%(2*thresholdSpreadPercent))
	threshold := max(s.estimateRebuildCost()*percent/100/rowsPerVersion, 1)
	if s.isIdle() {
		return 2 * threshold
	}
	return threshold
}

// forceLargestRebuilds queues the segments with the largest overlays, if all overlays are too large. Otherwise,
// overlays below their thresholds could fill the memory of a store whose bases are mostly in files.
func (s *Store) forceLargestRebuilds() {
	excessBytes := s.overlayBytes.Load() - s.config.MemoryLimit/100*overlayPercent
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
func (s *Segment) isRebuildDue(versions []mvcc.Version, mergeTS protocol.Timestamp) bool {
	requiredCount := max(s.getRebuildThreshold(), len(versions)*2/3)
	if s.hasLargeLog() || s.log.isRebuildForced.Load() {
		requiredCount = max(s.getRebuildThreshold(), len(versions)/2)
	} else if s.creationTime.getIdleTime(s.table.store) < minRebuildInterval {
		requiredCount = max(youngThresholdFactor*s.getRebuildThreshold(), requiredCount)
	}
	surplusCount := len(versions) - requiredCount
	for i := len(versions) - 1; i >= 0 && surplusCount >= 0; i-- {
		if versions[i].CommitTS > mergeTS {
			surplusCount--
		}
	}
	return surplusCount >= 0
}

// mergePlan describes the rows of a segment at one timestamp.
type mergePlan struct {
	// span is the valid span of the segment.
	span keys.Span
	// baseTS is the highest commit_ts that the rows reflect.
	baseTS protocol.Timestamp
	// versionCount is the length of the prefix of the log that was considered.
	versionCount int
	// order lists the rows in key order, as indexes into the concatenation of the
	// base and overlayRows.
	order       []uint32
	overlayRows *vector.Batch
}

// rebuildSegment replaces s with segments whose bases include the versions at or
// below mergeTS.
func (w *worker) rebuildSegment(s *Segment, mergeTS protocol.Timestamp) error {
	t := s.table
	defer t.store.chargeBuild()()
	columns, err := s.loadAllColumns()
	if err != nil {
		return err
	}
	plan, err := w.planMerge(s, mergeTS)
	if err != nil {
		return err
	}
	// Rounding to the nearest count splits a segment at 1.5 times the target size.
	rowCount, targetRowCount, targetBytes := len(plan.order), t.getTargetRowCount(), t.store.getTargetSegmentBytes()
	sizeBytes := s.sumColumnSizes() + int(plan.overlayRows.MemorySize()) + w.measureRepeatedValues(s, columns)
	count := max((rowCount+targetRowCount/2)/targetRowCount, (sizeBytes+targetBytes/2)/targetBytes)
	replacements := make([]*Segment, max(min(count, rowCount), 1))
	for i := range replacements {
		replacements[i] = t.newSegment((rowCount+i)/len(replacements), plan.baseTS, s.sourceSequence)
	}
	defer func() { w.encoder.skipsDictionary = false }()
	for ordinal, c := range columns {
		w.concatenateColumn(c, s.rowCount, plan.overlayRows.Columns[ordinal])
		w.encoder.skipsDictionary = c.encoding == encodingString && rowCount < 2*s.rowCount && s.fileNumber%dictionaryRetryInterval != 0
		order := plan.order
		for _, replacement := range replacements {
			w.merged.Gather(&w.concatenation, order[:replacement.rowCount])
			replacement.encodeColumn(&w.encoder, ordinal, &w.merged)
			order = order[replacement.rowCount:]
		}
	}
	for i, replacement := range replacements {
		replacement.finishBase()
		if replacement.span = plan.span; i > 0 {
			replacement.span.Start, replacements[i-1].span.End = replacement.firstKeys[0], replacement.firstKeys[0]
		}
	}
	isInstalled, err := t.installSegments(s, replacements, plan.versionCount)
	if isInstalled && replacements[0].isSmall() && !s.isSmall() {
		t.gaps.add(plan.span)
	}
	t.store.metrics.rebuiltRows.Add(float64(rowCount))
	return err
}

// measureRepeatedValues returns the bytes that the columns with long dictionary entries would take without their
// dictionaries, which a rebuild may have to give up.
func (w *worker) measureRepeatedValues(s *Segment, columns []loadedColumn) (sizeBytes int) {
	for _, c := range columns {
		if c.encoding == encodingDictionary {
			w.visitBlocks(c, s.rowCount, func(values *vector.Vector) {
				if size := (&vector.Batch{Columns: []*vector.Vector{values}}).MeasureValues(); size > vector.MaxBatchBytes {
					sizeBytes += int(size)
				}
			})
		}
	}
	return sizeBytes
}

// visitBlocks passes the values of each block of c to visit, in w.merged.
func (w *worker) visitBlocks(c loadedColumn, rowCount int, visit func(values *vector.Vector)) {
	var selection kernel.Selection
	for i := range c.blocks {
		selection = kernel.SelectRange(selection, 0, min(blockSize, rowCount-i*blockSize))
		w.decoder.decode(c, &c.blocks[i], selection, &w.merged)
		visit(&w.merged)
	}
}

// concatenateColumn sets w.concatenation to the rows of c followed by added. If added
// has codes of the shared dictionary, c has too, and no string is hashed again.
func (w *worker) concatenateColumn(c loadedColumn, rowCount int, added *vector.Vector) {
	all := &w.concatenation
	all.Reset(c.valueType)
	all.Dictionary = added.Dictionary
	appendValues := func(values *vector.Vector) {
		if all.Dictionary == nil {
			all.Append(values)
		} else {
			all.Codes, all.Length = append(all.Codes, values.Codes...), all.Length+values.Length
		}
	}
	w.visitBlocks(c, rowCount, appendValues)
	appendValues(added)
}

func (w *worker) planMerge(s *Segment, mergeTS protocol.Timestamp) (mergePlan, error) {
	// The plan must not end inside a report: a late increment reports an old version
	// together with the newer ones that it rewrites, and alone would override them.
	o := &s.overlay
	o.mutex.Lock()
	defer o.mutex.Unlock()
	s.table.mutex.Lock()
	versions, span := s.log.getVersions(), s.validSpan
	s.table.mutex.Unlock()
	// The replacements inherit the versions above mergeTS, so those at the end need no decoding here.
	for len(versions) > 0 && versions[len(versions)-1].CommitTS > mergeTS {
		versions = versions[:len(versions)-1]
	}
	w.finder.reset(s)
	if err := o.catchUp(versions, &w.finder); err != nil {
		return mergePlan{}, err
	}
	startRow, endRow, err := w.finder.findRows(span)
	if err != nil {
		return mergePlan{}, err
	}

	plan := mergePlan{span: span, baseTS: s.baseTS, versionCount: len(versions)}
	retained, isWhole := kernel.SelectRange(nil, startRow, endRow), span.Equal(s.span)
	var liveEntries []int
	for i, entry := range o.entries {
		if entry.commitTS > mergeTS || !isWhole && !span.ContainsKey(o.versions[i].Key) {
			continue
		}
		plan.baseTS = max(plan.baseTS, entry.commitTS)
		if entry.isInBase {
			retained.Remove(int(entry.baseRow))
		}
		if entry.isLiveAt(mergeTS) {
			liveEntries = append(liveEntries, i)
		}
	}
	slices.SortFunc(liveEntries, func(a, b int) int {
		return o.getPosition(a).Compare(o.getPosition(b))
	})

	baseRows, decodedRows := retained.ListRows(nil), make([]uint32, len(liveEntries))
	plan.order = make([]uint32, 0, len(baseRows)+len(liveEntries))
	for i, index := range liveEntries {
		count, _ := slices.BinarySearch(baseRows, uint32(o.entries[index].baseRow))
		plan.order, baseRows = append(append(plan.order, baseRows[:count]...), uint32(s.rowCount+i)), baseRows[count:]
		decodedRows[i] = uint32(o.entries[index].decodedRow)
	}
	plan.order = append(plan.order, baseRows...)
	definition := s.table.definition
	plan.overlayRows = vector.NewBatch(definition.ListTypes(definition.ListOrdinals()))
	for ordinal, output := range plan.overlayRows.Columns {
		o.gatherColumn(ordinal, decodedRows, output)
	}
	return plan, nil
}
