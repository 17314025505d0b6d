package segment

import (
	"bytes"
	"sync/atomic"

	"tessel/internal/kernel"
	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// Segment holds the rows of one key span of a table.
type Segment struct {
	table *Table
	span  keys.Span
	// validSpan is the part of span that the segment serves and receives versions for. Table.mutex guards it.
	validSpan keys.Span
	// isTrimmed is set once validSpan is smaller than span. The segment is then not stored, and due for a rebuild.
	isTrimmed atomic.Bool
	// isReleased is set once the segment has left its table.
	isReleased atomic.Bool
	// creationTime is the reading of Store.clock when the segment joined its table.
	creationTime, lastUse useTime
	// baseTS is S: at least the commit_ts of every change that the layers reflect,
	// deletions included. It is MaxTimestamp in a placeholder, which has no layer
	// and records the versions that are applied while its span is being built.
	baseTS protocol.Timestamp
	// sourceSequence is that of the view that the segment, or its ancestor, was built
	// from. Garbage collection may have removed rows since an earlier view was taken.
	sourceSequence uint64
	// stagingStartTS is 0 except in a successor, which awaits the commit of that transaction.
	stagingStartTS protocol.Timestamp
	// isUnmerged is set in a successor that only has the layers of the segment that it derives from.
	isUnmerged bool
	// branchTS is the stagingStartTS of the last successor among the segment and those from which it has inherited base, or 0.
	branchTS protocol.Timestamp

	// The rows at S are those of base that are not in deleted, and those of delta. No key is among both.
	base layer
	// deleted is empty, or has a bit for each row of base.
	deleted kernel.Selection
	// delta is the zero layer unless the segment has inherited base from an earlier one.
	delta layer

	log     versionLog
	overlay overlay
}

func (t *Table) newPlaceholder(span keys.Span) *Segment {
	return &Segment{table: t, span: span, baseTS: protocol.MaxTimestamp}
}

// trim reduces the valid span to part. The caller holds Table.mutex.
func (s *Segment) trim(part keys.Span) {
	s.validSpan = keys.Span{Start: bytes.Clone(part.Start), End: bytes.Clone(part.End)}
	s.isTrimmed.Store(true)
}

// copyLayers returns a segment with the rows that s has at baseTS, and an empty log.
func (s *Segment) copyLayers() *Segment {
	copied := &Segment{table: s.table, span: s.span, baseTS: s.baseTS, sourceSequence: s.sourceSequence, branchTS: s.branchTS, base: s.base, deleted: s.deleted, delta: s.delta}
	copied.lastUse.Store(s.lastUse.Load())
	return copied
}

// copyPart returns a segment that is trimmed to part, and shares the layers of s. The caller holds Table.mutex, and adds it to the table.
func (s *Segment) copyPart(part keys.Span) *Segment {
	copied := s.copyLayers()
	copied.trim(part)
	copied.inheritVersions(s, part)
	return copied
}

// inheritVersions records the versions that the log of source has in span. The caller holds Table.mutex.
func (s *Segment) inheritVersions(source *Segment, span keys.Span) {
	versions := source.log.getVersions()
	for i := range versions.count() {
		if version := versions.getVersion(i); span.ContainsKey(version.Key) {
			s.recordVersion(&version)
		}
	}
}

// GetRowCount returns the number of rows in the layers, deleted ones included.
func (s *Segment) GetRowCount() int { return s.base.rowCount + s.delta.rowCount }

func (s *Segment) isPlaceholder() bool { return s.baseTS == protocol.MaxTimestamp }

func (s *Segment) hasDelta() bool { return s.delta.file != nil }

// listLayers returns the layers that exist, the newest last.
func (s *Segment) listLayers() []*layer {
	switch {
	case s.isPlaceholder():
		return nil
	case s.hasDelta():
		return []*layer{&s.base, &s.delta}
	}
	return []*layer{&s.base}
}

// getNewestLayer returns the layer that was made for s. The number of its file identifies s.
func (s *Segment) getNewestLayer() *layer {
	if s.hasDelta() {
		return &s.delta
	}
	return &s.base
}

// getDeltaOffset returns the index of the delta's first row in a selection of the rows of both layers.
func (s *Segment) getDeltaOffset() int { return kernel.CountGroups(s.base.rowCount) * kernel.GroupSize }

// countRowGroups returns the length of a selection of the rows of both layers.
func (s *Segment) countRowGroups() int {
	return kernel.CountGroups(s.getDeltaOffset() + s.delta.rowCount)
}

func (s *Segment) sumColumnSizes() int { return s.base.sumColumnSizes() + s.delta.sumColumnSizes() }
