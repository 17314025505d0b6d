package fragment

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/scan"
	"tessel/internal/syncutil"
	"tessel/internal/vector"
)

const (
	// minBytesPerWorker is the cost, in bytes of the row store, that justifies setting up another worker.
	minBytesPerWorker = 2 << 20
	// maxShortDuration is how long a cheaper request keeps the priority of its caller. On a busy core, its
	// millisecond of work may take ten, and ten times as long again on a thread of the scheduler.
	maxShortDuration = 10 * admission.Quantum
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
	scheduler *admission.Scheduler
	memory    *requestMemory
	fragment  *exec.Fragment
	scan      *scan.Scan
	isOrdered bool
	isReverse bool
	// morsels is in scan order if isOrdered.
	morsels []scan.Morsel
	// queue has the morsels while the execution runs.
	queue *scan.Queue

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
	job := e.scheduler.NewJob(e.memory.budget.StartTime)
	e.queue = e.scan.NewQueue(e.morsels)
	workerCount := min(e.scheduler.ThreadCount(), len(e.morsels), int(cost/(minBytesPerWorker+e.scan.EstimateWorkerCost())))
	if e.isOrdered {
		workerCount = 1
	}
	workerCount, err := e.fragment.ReserveWorkers(workerCount)
	if err != nil {
		return err
	}
	if workerCount <= 1 {
		// In an overload, the first steps of all the scans that arrive could take the whole store.
		if cost < minBytesPerWorker && !e.scheduler.IsOverloaded() {
			return e.runWorker(ctx, job, maxShortDuration)
		} else if cost < minBytesPerWorker || e.fragment.RowLimit() > 0 || !e.scheduler.IsOverloaded() {
			return e.runWorker(ctx, job, admission.Quantum)
		}
		workerCount = 1
	}
	if err := e.memory.reserveWorkers(workerCount); err != nil {
		return err
	}
	workers, ctx := errgroup.WithContext(ctx)
	for range workerCount {
		workers.Go(func() error { return e.runWorker(ctx, job, 0) })
	}
	return workers.Wait()
}

func (e *execution) isPageComplete() bool {
	return e.fragment.IsSatisfied() || e.fragment.IsPageFull(e.pageSize)
}

// runWorker runs morsels as steps of job. It stays on the calling goroutine for up to directDuration.
func (e *execution) runWorker(ctx context.Context, job *admission.Job, directDuration time.Duration) (err error) {
	defer syncutil.RecoverError(&err)
	w, hasMore := &worker{execution: e}, true
	step := func() (bool, error) { return w.runStep(ctx) }
	if directDuration > 0 {
		hasMore, err = e.scheduler.RunDirectly(directDuration, step)
		if hasMore = hasMore || w.isBlocked; hasMore && err == nil {
			err = e.memory.reserveWorkers(1)
		}
	}
	for ; hasMore && err == nil; hasMore = w.isBlocked {
		if w.isBlocked {
			err = w.remainder.WaitForRead(ctx)
		}
		if err == nil {
			err = job.Run(ctx, step)
		}
	}
	if w.scanner != nil {
		err = errors.Join(err, w.close())
	}
	return err
}

// worker is the state of one goroutine of an execution.
type worker struct {
	execution *execution
	scanner   *scan.Scanner
	pipeline  *exec.Worker
	covered   []keys.Span
	// remainder is the part of the current morsel that is not covered yet, or nil.
	remainder *scan.Morsel
	// isBlocked is set if the last step has returned false only because remainder is being read from the disk.
	isBlocked bool
}

// runStep runs a morsel, or about a quantum of it, and finishes the pipeline after the last one.
func (w *worker) runStep(ctx context.Context) (hasMore bool, err error) {
	if w.isBlocked = false; w.takeMorsel() {
		if w.isBlocked = w.remainder.IsBeingRead(); w.isBlocked {
			return false, nil
		}
		err := w.runMorsel(ctx)
		if err != nil || w.remainder != nil || !w.execution.queue.IsEmpty() || w.scanner.HasDeferred() {
			return true, err
		}
	}
	if w.pipeline == nil {
		return false, nil
	}
	if err := w.scanner.Finish(); err != nil {
		return false, err
	}
	return false, w.pipeline.Finish()
}

// takeMorsel sets remainder to the next morsel if it is nil, and reports whether there is work. A complete page takes only deferred rows.
func (w *worker) takeMorsel() bool {
	if w.remainder != nil && w.remainder.IsDeferred() {
		return true
	}
	if w.execution.isPageComplete() {
		w.remainder = nil
	} else if w.remainder == nil {
		w.remainder = w.execution.queue.Take(w.scanner)
	}
	if w.remainder == nil && w.scanner != nil {
		w.remainder = w.scanner.TakeDeferred()
	}
	return w.remainder != nil
}

func (w *worker) runMorsel(ctx context.Context) error {
	if e := w.execution; w.scanner == nil {
		w.scanner, w.pipeline = e.scan.NewScanner(), e.fragment.NewWorker()
		w.scanner.GetBound, w.scanner.KeyFilters, w.scanner.Recorder = e.fragment.GetBound, e.fragment.NewKeyFilters(), w.pipeline
		w.scanner.Ranking = e.fragment.GetRanking()
	}
	morsel := w.remainder
	w.remainder, w.scanner.Deadline = nil, time.Now().Add(admission.Quantum)
	covered, err := w.scanner.Run(ctx, morsel, func(batch *vector.Batch) (shouldStop bool, err error) {
		err = w.pipeline.Push(batch)
		return w.execution.isPageComplete(), err
	})
	if err != nil || morsel.IsDeferred() {
		return err
	}
	if w.covered = append(w.covered, covered); !covered.Contains(morsel.Span) {
		remainder := morsel.SelectRemainder(covered)
		w.remainder = &remainder
	}
	return nil
}

func (w *worker) close() error {
	e := w.execution
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.covered = append(e.covered, w.covered...)
	e.statistics.RowStoreRowCount += w.scanner.Statistics.RowStoreRowCount
	e.statistics.SegmentRowCount += w.scanner.Statistics.SegmentRowCount
	return w.scanner.Close()
}
