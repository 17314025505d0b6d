package fragment

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tessel/internal/exec"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/scan"
	"tessel/internal/vector"
)

const (
	// minBytesPerWorker is the cost, in bytes of the row store, that justifies setting up another worker.
	minBytesPerWorker = 2 << 20
	// scalarCallCostFactor is how much a function without a kernel adds to the cost of a row.
	scalarCallCostFactor = 16
	// minDeclinedBytes of the row store take longer to scan than a request to another replica.
	minDeclinedBytes = 1 << 20
)

// execution runs the morsels of one request.
type execution struct {
	spans []keys.Span
	// pageSize is the size of the output, in bytes, at which the page ends.
	pageSize  int64
	slots     chan struct{}
	fragment  *exec.Fragment
	scan      *scan.Scan
	isOrdered bool
	// morsels is in scan order if isOrdered.
	morsels         []scan.Morsel
	nextMorselIndex atomic.Int64

	mutex      sync.Mutex
	covered    []keys.Span
	statistics scan.Statistics
}

func (e *execution) addView(view *mvcc.View, patches []mvcc.Patch) {
	e.morsels = e.scan.AppendMorsels(e.morsels, view, patches)
}

// estimateRowStoreCost returns the cost of the morsels that lack a segment.
func (e *execution) estimateRowStoreCost() (cost int64) {
	for i := range e.morsels {
		if morsel := &e.morsels[i]; e.scan.LacksSegment(morsel) {
			cost += morsel.EstimateCost()
		}
	}
	return cost
}

// declineRowStoreMorsels removes the morsels that lack a segment, if they are large, and returns their spans.
func (e *execution) declineRowStoreMorsels() (declined []keys.Span) {
	if e.estimateRowStoreCost() < minDeclinedBytes {
		return nil
	}
	for i := range e.morsels {
		if morsel := &e.morsels[i]; e.scan.LacksSegment(morsel) {
			declined = append(declined, morsel.Span)
		}
	}
	e.morsels = slices.DeleteFunc(e.morsels, func(morsel scan.Morsel) bool { return e.scan.LacksSegment(&morsel) })
	return keys.NewSpanSet(declined...).Spans()
}

// run processes morsels until none is left or the page is complete.
func (e *execution) run(ctx context.Context) error {
	var cost int64
	for i := range e.morsels {
		cost += e.morsels[i].EstimateCost()
	}
	if len(e.morsels) > 1 && e.fragment.HasScalarCall() {
		cost *= scalarCallCostFactor
	}
	workerCount := min(cap(e.slots), len(e.morsels), int(cost/minBytesPerWorker))
	if e.isOrdered || workerCount <= 1 {
		return e.runWorker(ctx)
	}
	workers, ctx := errgroup.WithContext(ctx)
	for range workerCount {
		workers.Go(func() error { return e.runWorker(ctx) })
	}
	return workers.Wait()
}

func (e *execution) isPageComplete() bool {
	return e.fragment.IsSatisfied() || e.fragment.OutputSize() >= e.pageSize
}

func (e *execution) runWorker(ctx context.Context) (err error) {
	defer recoverError(&err)
	var w *worker
	for !e.isPageComplete() && err == nil && e.nextMorselIndex.Load() < int64(len(e.morsels)) {
		err = e.withSlot(ctx, func() error {
			index := e.nextMorselIndex.Add(1) - 1
			if index >= int64(len(e.morsels)) {
				return nil
			}
			if w == nil {
				w = &worker{execution: e, scanner: e.scan.NewScanner(), pipeline: e.fragment.NewWorker()}
				w.scanner.GetBound = e.fragment.GetBound
			}
			return w.runMorsel(ctx, &e.morsels[index])
		})
	}
	if w != nil {
		err = errors.Join(err, w.finish(err == nil))
	}
	return err
}

// withSlot calls run while it holds a slot. The first morsel needs none, so that look-ups do not queue behind scans.
func (e *execution) withSlot(ctx context.Context, run func() error) error {
	if e.nextMorselIndex.Load() > 0 {
		select {
		case e.slots <- struct{}{}:
			defer func() { <-e.slots }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return run()
}

// worker is the state of one goroutine of an execution.
type worker struct {
	execution *execution
	scanner   *scan.Scanner
	pipeline  *exec.Worker
	covered   []keys.Span
}

func (w *worker) runMorsel(ctx context.Context, morsel *scan.Morsel) error {
	covered, err := w.scanner.Run(ctx, morsel, func(batch *vector.Batch) (shouldStop bool, err error) {
		err = w.pipeline.Push(batch)
		return w.execution.isPageComplete(), err
	})
	w.covered = append(w.covered, covered)
	return err
}

func (w *worker) finish(hasSucceeded bool) (err error) {
	if hasSucceeded {
		err = w.pipeline.Finish()
	}
	e := w.execution
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.covered = append(e.covered, w.covered...)
	e.statistics.RowStoreRowCount += w.scanner.Statistics.RowStoreRowCount
	e.statistics.SegmentRowCount += w.scanner.Statistics.SegmentRowCount
	return errors.Join(err, w.scanner.Close())
}

// recoverError turns a panic into an error, so that a defect in an operator fails one query, not the store.
func recoverError(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("panic in a query fragment: %v\n%s", value, debug.Stack())
	}
}
