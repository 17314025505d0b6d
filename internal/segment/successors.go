package segment

import (
	"context"
	"errors"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/syncutil"
)

// The commit of a large staging changes too many rows at once for the overlays. Scans would read the row store until the
// segments are built again, so they are built before it. Such a successor has the rows as the transaction sees them. It records
// later versions like any segment, but serves no reader and is not stored. The commit puts it in the place of the old segments.
//
// A successor is the merge of a current segment and the staged versions, which mostly writes only a delta. Where that is not possible, it is built from the row store.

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
		if engine := s.engine.Load(); engine != nil {
			s.config.RunBuild.run(func() { w.buildSuccessors(ctx, engine, task) })
		}
	})
}

func (w *worker) buildSuccessors(ctx context.Context, engine *mvcc.Engine, task buildTask) {
	t := task.table
	for rest := task.span; !rest.IsEmpty() && ctx.Err() == nil && !t.store.areBuildsSuspended(); rest.Start = task.span.End {
		task.span = t.cutFirstPart(rest)
		var isMerged bool
		err := syncutil.RunRecovering(func() (err error) {
			isMerged, err = w.mergeSuccessor(engine, task)
			return err
		})
		if err != nil {
			t.store.config.Logger.Warn("merging staged rows into a column segment failed", "table_id", t.definition.ID, "error", err)
		}
		if !isMerged {
			w.buildSpan(ctx, engine, task)
		}
	}
}

// cutFirstPart returns the prefix of span that one segment covers, or none.
func (t *Table) cutFirstPart(span keys.Span) (first keys.Span) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	t.list.visitParts(span, func(part keys.Span, _ *Segment) {
		if first.IsEmpty() {
			first = part
		}
	})
	return first
}

// mergeSuccessor does nothing unless a usable segment has exactly the span of task, and its staged versions are few enough for its log.
func (w *worker) mergeSuccessor(engine *mvcc.Engine, task buildTask) (isMerged bool, err error) {
	t := task.table
	chain, err := openChain(engine, task.span, task.stagingIDs)
	if chain == nil {
		return false, err
	}
	var staged versionList
	maxBytes := int64(t.store.getTargetSegmentBytes())
	for i := 0; i < len(chain.snapshot.Views) && err == nil; i++ {
		err = chain.snapshot.Views[i].VisitStagedVersions(task.stagingIDs, func(version *mvcc.Version) bool {
			staged.addVersion(version)
			return staged.getMemorySize() <= maxBytes
		})
	}
	if err = errors.Join(err, chain.close()); err != nil || staged.getMemorySize() > maxBytes {
		return false, err
	}
	unmerged, mergeTS := t.addUnmergedSuccessor(task, staged)
	if unmerged == nil {
		return false, nil
	}
	defer func() { isMerged = !t.dropSegment(unmerged) }()
	defer t.store.evictExcess()
	return false, w.rebuildSegment(unmerged, mergeTS)
}

// addUnmergedSuccessor returns a copy of the segment with the span of task, or nil. Its log ends with staged, at the highest commit_ts of the others.
// They replace those of their keys, which no other transaction can write before the staging ends.
func (t *Table) addUnmergedSuccessor(task buildTask, staged versionList) (unmerged *Segment, maxCommitTS protocol.Timestamp) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.list.findSegment(task.span.Start)
	if current == nil || current.isPlaceholder() || current.isTrimmed.Load() || current.log.isOverflowed.Load() || !current.span.Equal(task.span) {
		return nil, 0
	}
	unmerged, maxCommitTS = current.copyLayers(), current.baseTS
	unmerged.stagingStartTS, unmerged.branchTS, unmerged.isUnmerged = task.stagingStartTS, task.stagingStartTS, true
	t.spliceLocked(&t.successors, task.span, unmerged)
	unmerged.inheritVersions(current, task.span)
	versions := current.log.getVersions()
	for i := range versions.count() {
		maxCommitTS = max(maxCommitTS, versions.getCommitTS(i))
	}
	for i := range staged.count() {
		version := staged.getVersion(i)
		version.CommitTS = maxCommitTS
		unmerged.recordVersion(&version)
	}
	return unmerged, maxCommitTS
}

// takeSuccessorsLocked removes the successors that overlap span. It adds to the table's segments, in place of
// any others, a copy of each that lies within span and belongs to commit, which may be the zero value.
func (t *Table) takeSuccessorsLocked(span keys.Span, commit mvcc.StagingCommit) {
	t.successors.visitParts(span, func(part keys.Span, s *Segment) {
		if s != nil && s.stagingStartTS == commit.StartTS && part.Equal(s.span) && !s.isPlaceholder() && !s.isUnmerged && !s.log.isOverflowed.Load() {
			promoted := s.copyLayers()
			promoted.baseTS = max(s.baseTS, commit.CommitTS)
			promoted.lastUse.refresh(t.store)
			t.spliceLocked(&t.list, s.span, promoted)
			promoted.inheritVersions(s, s.span)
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
