package segment

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// targetSegmentBytes ends a segment of large rows early.
const targetSegmentBytes = 16 << 20

// buildTask is a span of one region to build from the row store.
type buildTask struct {
	table *Table
	mvcc.RegionSpan
}

func (s *Store) buildMissingSegments(ctx context.Context, engine *mvcc.Engine) {
	var regions []mvcc.RegionSpan
	var tasks []buildTask
	for _, t := range s.listTables() {
		if !s.areBuildsSuspended() && t.mayHaveGaps.Swap(false) {
			if regions == nil {
				regions = engine.ListRegions()
			}
			tasks = t.appendBuildTasks(tasks, regions)
		}
	}
	s.runBuildTasks(ctx, engine, getBackgroundWorkerCount(), tasks)
}

// BuildRegions builds, on up to workerCount goroutines, the missing segments of the regions whose
// part of the table lies within spans. Concurrent calls run one at a time, so they share one build.
// It affects only speed: a range that another goroutine is building, or that fails, remains missing.
func (t *Table) BuildRegions(ctx context.Context, spans []keys.Span, workerCount int) (wasMissing bool) {
	s := t.store
	engine := s.engine.Load()
	if engine == nil || !t.hasGaps(spans) {
		return false
	}
	requested, tableSpan := keys.NewSpanSet(spans...), keys.TableSpan(t.definition.ID)
	tasks := t.appendBuildTasks(nil, slices.DeleteFunc(engine.ListRegions(), func(region mvcc.RegionSpan) bool {
		return !region.Span.Overlaps(tableSpan) || !requested.Contains(region.Span.Intersect(tableSpan))
	}))
	if len(tasks) == 0 {
		return false
	}
	select {
	case s.foregroundBuildSlot <- struct{}{}:
		defer func() { <-s.foregroundBuildSlot }()
		s.runBuildTasks(ctx, engine, workerCount, tasks)
	case <-ctx.Done():
	}
	return true
}

func (t *Table) hasGaps(spans []keys.Span) (hasGap bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, span := range spans {
		t.visitPartsLocked(span, func(_ keys.Span, s *Segment) { hasGap = hasGap || s == nil })
	}
	return hasGap
}

func (s *Store) runBuildTasks(ctx context.Context, engine *mvcc.Engine, workerCount int, tasks []buildTask) {
	runWorkers(ctx, workerCount, tasks, func(w *worker, task buildTask) {
		if s.areBuildsSuspended() {
			task.table.mayHaveGaps.Store(true)
			return
		}
		startTime := time.Now()
		// Another goroutine may have built some or all of the task since it was listed.
		for _, remaining := range task.table.appendBuildTasks(nil, []mvcc.RegionSpan{task.RegionSpan}) {
			w.buildSpan(ctx, engine, remaining)
		}
		s.metrics.buildSeconds.Add(time.Since(startTime).Seconds())
	})
}

// appendBuildTasks appends the parts of regions that no segment covers. It also
// includes the small segments next to them or to each other, which merges and
// deletions leave behind, so that they are replaced by larger ones.
func (t *Table) appendBuildTasks(tasks []buildTask, regions []mvcc.RegionSpan) []buildTask {
	tableSpan := keys.TableSpan(t.definition.ID)
	first := sort.Search(len(regions), func(i int) bool { return bytes.Compare(regions[i].Span.End, tableSpan.Start) > 0 })
	for _, region := range regions[first:] {
		if region.Span = region.Span.Intersect(tableSpan); region.Span.IsEmpty() {
			break
		}
		var run keys.Span
		isWorthBuilding := false
		finishRun := func() {
			if isWorthBuilding {
				tasks = append(tasks, buildTask{t, mvcc.RegionSpan{RegionID: region.RegionID, Span: run}})
			}
			run, isWorthBuilding = keys.Span{}, false
		}
		t.mutex.RLock()
		t.visitPartsLocked(region.Span, func(part keys.Span, s *Segment) {
			switch {
			case s != nil && (s.isPlaceholder() || !s.isSmall() || !part.Equal(s.span)):
				finishRun()
			case run.IsEmpty():
				run, isWorthBuilding = part, s == nil
			default:
				run.End, isWorthBuilding = part.End, true
			}
		})
		t.mutex.RUnlock()
		finishRun()
	}
	return tasks
}

func (s *Segment) isSmall() bool {
	const smallFraction = 16
	return s.rowCount < s.table.store.config.TargetRowCount/smallFraction && s.sumColumnSizes() < targetSegmentBytes/smallFraction
}

// buildSpan starts recording before it takes its view, so each version is in the
// view, in the log or in both.
func (w *worker) buildSpan(ctx context.Context, engine *mvcc.Engine, task buildTask) {
	t := task.table
	placeholder := t.addPlaceholder(task.Span)
	if placeholder == nil {
		return
	}
	snapshot, err := engine.NewSnapshot(protocol.MaxTimestamp, []mvcc.RegionSpan{task.RegionSpan})
	if err == nil {
		if view := &snapshot.Views[0]; !view.IsRejected {
			placeholder, err = w.buildView(ctx, view, placeholder)
		}
		err = errors.Join(err, snapshot.Close())
	}
	if err != nil {
		t.store.suspendBuilds()
		t.store.config.Logger.Warn("building column segments failed", "region_id", task.RegionID, "error", err)
	}
	if placeholder != nil {
		t.dropSegment(placeholder)
	}
}

// buildView replaces placeholder with segments, from left to right. It returns the
// placeholder of the keys that it has not built, or nil.
func (w *worker) buildView(ctx context.Context, view *mvcc.View, placeholder *Segment) (remaining *Segment, err error) {
	t, store := placeholder.table, placeholder.table.store
	var iterator mvcc.Iterator
	defer func() { err = errors.Join(err, iterator.Close()) }()
	iterator.Reset(view, view.Span, nil, false)
	decoder := t.codec.NewDecoder(t.definition.ListOrdinals())
	for hasRow := iterator.Next(); placeholder != nil && ctx.Err() == nil; {
		decoder.Reset()
		sourceBytes := 0
		for ; hasRow && decoder.RowCount() < store.config.TargetRowCount && sourceBytes < targetSegmentBytes; hasRow = iterator.Next() {
			if err := decoder.AppendRow(iterator.Key(), iterator.Value()); err != nil {
				return placeholder, err
			}
			sourceBytes += len(iterator.Key()) + len(iterator.Value())
		}
		if err := iterator.Err(); err != nil {
			return placeholder, err
		}
		built := t.newSegment(decoder.RowCount(), iterator.MaxCommitTS(), view.GetSequence())
		for ordinal, values := range decoder.Finish().Columns {
			built.encodeColumn(&w.encoder, ordinal, values)
		}
		built.finishBase()
		built.span = placeholder.span
		replacements := []*Segment{built}
		var rest *Segment
		if hasRow {
			built.span.End = bytes.Clone(iterator.Key())
			rest = t.newPlaceholder(keys.Span{Start: built.span.End, End: view.Span.End})
			replacements = append(replacements, rest)
		}
		if !t.replaceSegment(placeholder, replacements, 0) {
			break
		}
		placeholder = rest
		store.metrics.builtRows.Add(float64(decoder.RowCount()))
		store.evictColumns()
	}
	return placeholder, nil
}
