package segment

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/syncutil"
	"tessel/internal/timeutil"
)

// maxBuildWait is about twice the time that one core needs to build a region of 96 MiB.
const maxBuildWait = 3 * time.Second

// buildTask is a span of one chain to build from the row store.
type buildTask struct {
	table *Table
	span  keys.Span
	// These are zero except for successors.
	stagingStartTS protocol.Timestamp
	stagingIDs     []uint64
}

// ObserveLoad implements mvcc.Observer.
func (s *Store) ObserveLoad(span keys.Span) {
	for _, t := range s.listOverlappingTables(span) {
		t.gaps.add(span)
	}
}

// WaitForSegments returns when the tables that have segments have them throughout span, or after maxBuildWait.
func (s *Store) WaitForSegments(ctx context.Context, span keys.Span) {
	ctx, cancel := context.WithTimeout(ctx, maxBuildWait)
	defer cancel()
	for _, t := range s.listOverlappingTables(span) {
		spans := []keys.Span{span.Intersect(keys.TableSpan(t.definition.ID))}
		for t.hasPart(spans, func(s *Segment) bool { return s == nil || s.isPlaceholder() }) {
			if s.areBuildsSuspended() || !timeutil.Sleep(ctx, maintenanceInterval) {
				return
			}
		}
	}
}

// revisitEmptySegments has the builder join each empty segment with its small neighbors in the same chain. A
// queue leaves one behind in each of its regions, which merge only after their garbage is collected.
func (s *Store) revisitEmptySegments() {
	for _, segment := range s.listSegments() {
		if !segment.isPlaceholder() && segment.GetRowCount() == 0 {
			segment.table.gaps.add(segment.span)
		}
	}
}

func (s *Store) buildMissingSegments(ctx context.Context, engine *mvcc.Engine) {
	if s.areBuildsSuspended() {
		return
	}
	var tasks []buildTask
	for _, t := range s.listTables() {
		tasks = t.appendBuildTasks(tasks, t.listChains(engine.ListRegions(t.gaps.takeAll().Spans()...))...)
	}
	s.runBuildTasks(ctx, engine, getBackgroundWorkerCount(), s.config.RunBuild, tasks)
}

// BuildRegions builds, on up to workerCount goroutines, the missing segments of the regions whose
// part of the table lies within spans. Concurrent calls run one at a time, so they share one build.
// It affects only speed: a range that another goroutine is building, or that fails, remains missing.
func (t *Table) BuildRegions(ctx context.Context, spans []keys.Span, workerCount int) (wasMissing bool) {
	s := t.store
	engine := s.engine.Load()
	if engine == nil || !t.hasPart(spans, func(s *Segment) bool { return s == nil }) {
		return false
	}
	requested, tableSpan := keys.NewSpanSet(spans...), keys.TableSpan(t.definition.ID)
	tasks := t.appendBuildTasks(nil, t.listChains(slices.DeleteFunc(engine.ListRegions(spans...), func(region mvcc.RegionSpan) bool {
		return !region.Span.Overlaps(tableSpan) || !requested.Contains(region.Span.Intersect(tableSpan))
	}))...)
	if len(tasks) == 0 {
		return false
	}
	if s.foregroundBuildSlot.Acquire(ctx) == nil {
		defer s.foregroundBuildSlot.Release()
		s.runBuildTasks(ctx, engine, s.limitBuildWorkers(workerCount), nil, tasks)
	}
	return true
}

// hasPart reports whether matches is true for the segment of any part of spans. A gap has a nil segment.
func (t *Table) hasPart(spans []keys.Span, matches func(s *Segment) bool) (hasMatch bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, span := range spans {
		t.list.visitParts(span, func(_ keys.Span, s *Segment) { hasMatch = hasMatch || matches(s) })
	}
	return hasMatch
}

func (s *Store) runBuildTasks(ctx context.Context, engine *mvcc.Engine, workerCount int, runOnThread threadRunner, tasks []buildTask) {
	runWorkers(ctx, workerCount, tasks, func(w *worker, task buildTask) {
		if s.areBuildsSuspended() {
			task.table.gaps.add(task.span)
			return
		}
		startTime := time.Now()
		// Another goroutine may have built some or all of the task since it was listed.
		for _, remaining := range task.table.appendBuildTasks(nil, task.span) {
			runOnThread.run(func() { w.buildSpan(ctx, engine, remaining) })
		}
		s.metrics.buildSeconds.Add(time.Since(startTime).Seconds())
	})
}

// appendBuildTasks appends the parts of chains that no segment covers. It also
// includes the small segments next to them or to each other, which merges and
// deletions leave behind, so that they are replaced by larger ones.
func (t *Table) appendBuildTasks(tasks []buildTask, chains ...keys.Span) []buildTask {
	for _, chain := range chains {
		var run keys.Span
		isWorthBuilding := false
		finishRun := func() {
			if isWorthBuilding {
				tasks = append(tasks, buildTask{table: t, span: run})
			}
			run, isWorthBuilding = keys.Span{}, false
		}
		t.mutex.RLock()
		t.list.visitParts(chain, func(part keys.Span, s *Segment) {
			switch {
			case s != nil && (s.isPlaceholder() || !s.isSmall() || !part.Equal(s.validSpan)):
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
	return s.GetRowCount() < s.table.getTargetRowCount()/smallFraction && s.sumColumnSizes() < s.table.store.getTargetSegmentBytes()/smallFraction
}

// buildSpan starts recording before it takes its view, so each version is in the
// view, in the log or in both.
func (w *worker) buildSpan(ctx context.Context, engine *mvcc.Engine, task buildTask) {
	t := task.table
	placeholder := t.addPlaceholder(task.span, task.stagingStartTS)
	if placeholder == nil {
		return
	}
	defer t.store.chargeBuffers(t.store.estimateBuildBytes())()
	chain, err := openChain(engine, task.span, task.stagingIDs)
	if chain != nil {
		placeholder, err = w.buildChain(ctx, chain, placeholder)
		err = errors.Join(err, chain.close())
	}
	if err != nil {
		t.store.suspendBuilds()
		t.store.config.Logger.Warn("building column segments failed", "table_id", t.definition.ID, "error", err)
	}
	if placeholder != nil {
		t.dropSegment(placeholder)
	}
}

// buildChain replaces placeholder with segments, from left to right. It returns the
// placeholder of the keys that it has not built, or nil.
func (w *worker) buildChain(ctx context.Context, chain *chainIterator, whole *Segment) (placeholder *Segment, err error) {
	defer syncutil.RecoverError(&err)
	placeholder = whole
	t, store, iterator := placeholder.table, placeholder.table.store, &chain.rows
	decoder := t.codec.NewDecoder(t.definition.ListOrdinals())
	targetRowCount, targetBytes := t.getTargetRowCount(), store.getTargetSegmentBytes()
	missingBytes := t.definition.MeasureMissingValues(t.definition.ListOrdinals())
	for hasRow := chain.advance(); placeholder != nil && ctx.Err() == nil; {
		decoder.Reset()
		sourceBytes := 0
		for ; hasRow && decoder.RowCount() < targetRowCount && sourceBytes < targetBytes; hasRow = chain.advance() {
			if err := decoder.AppendRow(iterator.Key(), iterator.Value()); err != nil {
				return placeholder, err
			}
			sourceBytes += len(iterator.Key()) + len(iterator.Value()) + missingBytes
		}
		if err := iterator.Err(); err != nil {
			return placeholder, err
		}
		built := &Segment{table: t, span: placeholder.span, baseTS: chain.getMaxCommitTS(), sourceSequence: chain.snapshot.Views[0].GetSequence(), base: t.newLayer(decoder.RowCount())}
		for ordinal, values := range decoder.Finish().Columns {
			t.encodeColumn(&w.encoder, &built.base, ordinal, values)
		}
		t.setFirstKeys(&built.base)
		replacements := []*Segment{built}
		var rest *Segment
		if hasRow {
			built.span.End = bytes.Clone(iterator.Key())
			rest = t.newPlaceholder(keys.Span{Start: built.span.End, End: whole.span.End})
			replacements = append(replacements, rest)
		}
		if isInstalled, err := w.installSegments(placeholder, replacements, 0); !isInstalled {
			return placeholder, err
		}
		placeholder = rest
		store.metrics.builtRows.Add(float64(decoder.RowCount()))
		store.evictExcess()
	}
	return placeholder, nil
}
