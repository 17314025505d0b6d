package segment

import (
	"context"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// The commit of a large staging changes too many rows at once for the overlays. Scans would read the row store until the
// segments are built again, so they are built before it. Such a successor has the rows as the transaction sees them. It records
// later versions like any segment, but serves no reader and is not stored. The commit puts it in the place of the old segments.

// successorSweepInterval separates the searches for successors whose transaction has ended without them.
const successorSweepInterval = 10 * time.Second

// getList returns the list that has s, or will have it.
func (t *Table) getList(s *Segment) *segmentList {
	if s.isSuccessor() {
		return &t.successors
	}
	return &t.list
}

func (s *Segment) isSuccessor() bool { return s.stagingStartTS != 0 }

// BuildSuccessors builds successors where spans have segments. Each span is within one region, whose
// replica must have applied all rows of stagingIDs. Those are the final stagings of the transaction at startTS.
func (s *Store) BuildSuccessors(ctx context.Context, spans []keys.Span, startTS protocol.Timestamp, stagingIDs []uint64) {
	var tasks []buildTask
	for _, span := range spans {
		for _, t := range s.listOverlappingTables(span) {
			if part := span.Intersect(keys.TableSpan(t.definition.ID)); t.hasPart([]keys.Span{part}, func(s *Segment) bool { return s != nil }) {
				tasks = append(tasks, buildTask{table: t, span: part, stagingStartTS: startTS, stagingIDs: stagingIDs})
			}
		}
	}
	runWorkers(ctx, getBackgroundWorkerCount(), tasks, func(w *worker, task buildTask) {
		if engine := s.engine.Load(); engine != nil && !s.areBuildsSuspended() {
			w.buildSpan(ctx, engine, task)
		}
	})
}

// takeSuccessorsLocked removes the successors that overlap span. It adds to the table's segments, in place of
// any others, a copy of each that lies within span and belongs to commit, which may be the zero value.
func (t *Table) takeSuccessorsLocked(span keys.Span, commit mvcc.StagingCommit) {
	t.successors.visitParts(span, func(part keys.Span, s *Segment) {
		if s != nil && s.stagingStartTS == commit.StartTS && part.Equal(s.span) && !s.isPlaceholder() && !s.log.isOverflowed.Load() {
			promoted := &Segment{table: t, span: s.span, baseTS: max(s.baseTS, commit.CommitTS), sourceSequence: s.sourceSequence, base: s.base}
			promoted.lastUse.refresh(t.store)
			t.spliceLocked(&t.list, s.span, promoted)
			versions := s.log.getVersions()
			for i := range versions.count() {
				promoted.recordVersion(new(versions.getVersion(i)))
			}
		}
	})
	t.successors.splice(span)
}

// dropUnusedSuccessors removes the successors of the transactions that have no pending staging in their regions.
func (s *Store) dropUnusedSuccessors(engine *mvcc.Engine) {
	for _, successor := range s.listSuccessors() {
		if !slices.ContainsFunc(engine.ListRegions(successor.span), func(region mvcc.RegionSpan) bool { return engine.HasLocks(region.RegionID, successor.stagingStartTS) }) {
			successor.table.dropSegment(successor)
		}
	}
}

func (s *Store) listSuccessors() (successors []*Segment) {
	for _, t := range s.listTables() {
		t.mutex.RLock()
		successors = append(successors, t.successors.segments...)
		t.mutex.RUnlock()
	}
	return successors
}
