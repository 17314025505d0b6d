package segment

import (
	"bytes"
	"cmp"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/segment/kernel"
	"tessel/internal/vector"
)

const (
	// rowsPerVersion is the ratio of base rows to overlay versions that triggers a
	// rebuild, and so the number of rows that are re-encoded per change.
	rowsPerVersion = 32
	// minRebuildVersionCount amortizes the fixed cost of rebuilding a small segment.
	minRebuildVersionCount = 16
)

func (s *Segment) getRebuildThreshold() int {
	return max(s.rowCount/rowsPerVersion, minRebuildVersionCount)
}

// isRebuildDue reports whether a rebuild would merge enough of versions. Those that
// remain are decoded again, so they must not be the majority.
func (s *Segment) isRebuildDue(versions []mvcc.Version, mergeTS protocol.Timestamp) bool {
	requiredCount := max(s.getRebuildThreshold(), len(versions)/2)
	if len(versions) < requiredCount {
		return false
	}
	for i := range versions {
		if versions[i].CommitTS <= mergeTS {
			requiredCount--
		}
	}
	return requiredCount <= 0
}

// mergePlan describes the rows of a segment at one timestamp.
type mergePlan struct {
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
	columns, err := s.loadAllColumns()
	if err != nil {
		return err
	}
	plan, err := w.planMerge(s, mergeTS)
	if err != nil {
		return err
	}
	rows := plan.overlayRows
	sizeBytes := s.sumColumnSizes() + int(rows.MemorySize())
	var concatenation, decoded vector.Vector
	var selection kernel.Selection
	for ordinal, c := range columns {
		concatenation.Reset(c.valueType)
		for i := range c.blocks {
			selection = kernel.SelectRange(selection, 0, min(blockSize, s.rowCount-i*blockSize))
			w.decoder.decode(c, &c.blocks[i], selection, &decoded)
			concatenation.Append(&decoded)
		}
		concatenation.Append(rows.Columns[ordinal])
		rows.Columns[ordinal].Gather(&concatenation, plan.order)
	}
	rows.RowCount = len(plan.order)

	// Rounding to the nearest count splits a segment at 1.5 times the target size.
	targetRowCount := t.store.config.TargetRowCount
	count := max((rows.RowCount+targetRowCount/2)/targetRowCount, (sizeBytes+targetSegmentBytes/2)/targetSegmentBytes)
	replacements := make([]*Segment, max(min(count, rows.RowCount), 1))
	span := keys.Span{End: s.span.Start}
	for i := range replacements {
		start, end := i*rows.RowCount/len(replacements), (i+1)*rows.RowCount/len(replacements)
		if span = (keys.Span{Start: span.End, End: s.span.End}); end < rows.RowCount {
			span.End = t.encodeKey(rows, end)
		}
		replacements[i] = t.newSegment(&w.encoder, span, plan.baseTS, rows.Slice(start, end))
		replacements[i].sourceSequence = s.sourceSequence
	}
	if t.replaceSegment(s, replacements, plan.versionCount) && replacements[0].isSmall() && !s.isSmall() {
		t.mayHaveGaps.Store(true)
	}
	t.store.metrics.rebuiltRows.Add(float64(rows.RowCount))
	return nil
}

func (w *worker) planMerge(s *Segment, mergeTS protocol.Timestamp) (mergePlan, error) {
	// The plan must not end inside a report: a late increment reports an old version
	// together with the newer ones that it rewrites, and alone would override them.
	o := &s.overlay
	o.mutex.Lock()
	defer o.mutex.Unlock()
	s.table.mutex.Lock()
	versions := s.log.getVersions()
	s.table.mutex.Unlock()
	w.finder.reset(s)
	if err := o.catchUp(versions, &w.finder); err != nil {
		return mergePlan{}, err
	}

	plan := mergePlan{baseTS: s.baseTS, versionCount: len(versions)}
	retained := kernel.SelectRange(nil, 0, s.rowCount)
	var liveEntries []int
	for i, entry := range o.entries {
		if entry.commitTS > mergeTS {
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
		if order := cmp.Compare(o.entries[a].baseRow, o.entries[b].baseRow); order != 0 {
			return order
		}
		return bytes.Compare(versions[a].Key, versions[b].Key)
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
	plan.overlayRows.Gather(o.decoder.Finish(), decodedRows)
	return plan, nil
}
