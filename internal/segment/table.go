package segment

import (
	"slices"
	"sync"
	"sync/atomic"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
)

// Table holds the segments of one table, in one layout of its columns.
type Table struct {
	store      *Store
	definition *schema.Table
	codec      *rowcodec.Codec
	keyPrefix  keys.Key
	// columns is indexed by ordinal.
	columns []tableColumn
	// firstSequence is the journal's next sequence when the table joined the store. Earlier reports
	// may have journaled nothing, so no segment is stored until they have all been observed.
	firstSequence uint64
	lastUse       useTime
	readLag       readLag
	gaps          gapList

	// mutex is held for reading during each report of versions, so its writer sees
	// whole reports in the logs.
	mutex sync.RWMutex
	// Only the members of list and of successors receive versions.
	list, successors segmentList
	// isClosed is set, under the mutex, when the table is replaced or idle. list then stays empty.
	isClosed atomic.Bool
}

type tableColumn struct {
	dictionary sharedDictionary
	lastUse    useTime
}

func (s *Store) newTable(definition *schema.Table) *Table {
	t := &Table{
		store: s, definition: definition, codec: rowcodec.New(definition), keyPrefix: keys.TablePrefix(definition.ID),
		columns: make([]tableColumn, len(definition.Columns)),
	}
	for i := range t.columns {
		t.columns[i].dictionary.budget = &s.dictionaries
	}
	t.gaps.add(keys.FullSpan())
	return t
}

// hasLayout reports whether definition decodes rows as the table's own does.
func (t *Table) hasLayout(definition *schema.Table) bool {
	return slices.Equal(t.definition.PrimaryKey, definition.PrimaryKey) &&
		slices.EqualFunc(t.definition.Columns, definition.Columns, func(a, b schema.Column) bool {
			return a.ID == b.ID && a.Type == b.Type && a.MissingValue == b.MissingValue
		})
}

// VisitSegments cuts the span of view into consecutive parts, and calls visit with
// the segment that can serve each, or with nil if only the row store can. visit
// must not call into this package.
func (t *Table) VisitSegments(view *mvcc.View, visit func(part keys.Span, s *Segment)) {
	t.readLag.observeRead(view.ReadTS)
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	t.list.visitParts(view.Span, func(part keys.Span, s *Segment) {
		if s == nil {
			t.gaps.add(part)
		} else if s.isPlaceholder() || s.baseTS > view.ReadTS || s.sourceSequence > view.GetSequence() || s.log.isOverflowed.Load() || view.HasUnobservedRows() {
			s = nil
		}
		visit(part, s)
	})
}

// recordVersions appends each version to the log of the segment that covers it.
func (t *Table) recordVersions(versions []mvcc.Version) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	var s *Segment
	var newestTS protocol.Timestamp
	for i := range versions {
		version := &versions[i]
		newestTS = max(newestTS, version.CommitTS)
		if s == nil || !s.validSpan.ContainsKey(version.Key) {
			s = t.list.findSegment(version.Key)
		}
		if s != nil {
			s.recordVersion(version)
		}
		if successor := t.successors.findSegment(version.Key); successor != nil {
			successor.recordVersion(version)
		}
	}
	t.readLag.advance(newestTS)
}

// spliceLocked replaces the segments of list that overlap span with added.
func (t *Table) spliceLocked(list *segmentList, span keys.Span, added ...*Segment) {
	list.splice(span, added...)
	t.store.isCheckpointDue.Store(true)
}

// addPlaceholder starts recording the versions of span, in place of the segments
// that overlap it. It returns nil if the table is closed.
func (t *Table) addPlaceholder(span keys.Span, stagingStartTS protocol.Timestamp) *Segment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed.Load() {
		return nil
	}
	placeholder := t.newPlaceholder(span)
	placeholder.stagingStartTS = stagingStartTS
	placeholder.lastUse.refresh(t.store)
	t.spliceLocked(t.getList(placeholder), span, placeholder)
	return placeholder
}

// dropSpan makes no segment serve span. One that reaches beyond span keeps serving the rest, so
// that a region that moves away does not take the segment of its neighbors with it.
// commit is the zero value, or the only cause of the change. Its successors then serve span.
func (t *Table) dropSpan(span keys.Span, commit mvcc.StagingCommit) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var overlapping []*Segment
	t.list.visitParts(span, func(_ keys.Span, s *Segment) {
		if s != nil {
			overlapping = append(overlapping, s)
		}
	})
	var copies []*Segment
	for _, s := range overlapping {
		t.gaps.add(s.validSpan)
		kept, other := keys.Span{Start: span.End, End: s.validSpan.End}, keys.Span{Start: s.validSpan.Start, End: span.Start}
		if kept.IsEmpty() {
			kept, other = other, kept
		}
		if kept.IsEmpty() || s.isPlaceholder() {
			continue
		} else if !other.IsEmpty() && !s.log.isOverflowed.Load() {
			copies = append(copies, s.copyPart(other))
		}
		t.list.trimSegment(s, kept)
		s.enqueue()
	}
	t.spliceLocked(&t.list, span, copies...)
	t.takeSuccessorsLocked(span, commit)
	for _, s := range copies {
		s.enqueue()
	}
}

// dropSegment removes s and reports whether it was still in the table.
func (t *Table) dropSegment(s *Segment) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.getList(s).findSegment(s.validSpan.Start) != s {
		return false
	}
	t.spliceLocked(t.getList(s), s.validSpan)
	t.gaps.add(s.validSpan)
	return true
}

// dropFailedSegment removes a segment that is unusable because of err. A segment
// that has already been replaced may fail merely because its file is gone.
func (t *Table) dropFailedSegment(s *Segment, err error) {
	if t.dropSegment(s) {
		t.store.metrics.failures.Inc()
		t.store.config.Logger.Warn("dropped a column segment", "table_id", t.definition.ID, "error", err)
	}
}

func (t *Table) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.spliceLocked(&t.list, keys.FullSpan())
	t.spliceLocked(&t.successors, keys.FullSpan())
	t.isClosed.Store(true)
	t.store.isCheckpointDue.Store(true)
}

func (t *Table) listSegments() []*Segment {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Clone(t.list.segments)
}
