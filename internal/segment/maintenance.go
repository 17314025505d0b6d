package segment

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/mvcc"
	"tessel/internal/syncutil"
	"tessel/internal/timeutil"
	"tessel/internal/vector"
)

const (
	maintenanceInterval = 100 * time.Millisecond
	// tableIdleTimeout is how long a table keeps its segments without a scan.
	tableIdleTimeout = 6 * time.Hour
	// segmentIdleTimeout is how long the overlay of a segment is kept ready after a read.
	segmentIdleTimeout   = 10 * time.Second
	emptySegmentInterval = time.Minute
	// failureBackoff suspends builds after an error, which would probably recur.
	failureBackoff = 10 * time.Second
	maxWorkerCount = 4
	// diskCheckInterval exceeds the time from the drop of a segment to the removal of its files.
	diskCheckInterval = 5 * checkpointInterval
)

// Run builds, rebuilds, stores and evicts the segments of engine's regions, until ctx ends or Pebble fails.
func (s *Store) Run(ctx context.Context, engine *mvcc.Engine) error {
	s.engine.Store(engine)
	defer s.reads.close()
	group, ctx := errgroup.WithContext(ctx)
	runPeriodically := func(interval time.Duration, prepare func(), run func() error) {
		group.Go(func() (err error) {
			if prepare != nil {
				prepare()
			}
			sleep := timeutil.Sleep
			if interval == maintenanceInterval {
				sleep = timeutil.SleepUntilTick
			}
			for err == nil && sleep(ctx, interval) {
				err = run()
			}
			return err
		})
	}
	startTime := time.Now()
	runPeriodically(checkpointInterval, s.config.PrepareThread, s.checkpointer.writeCheckpoint)
	runPeriodically(emptySegmentInterval, nil, func() error {
		s.revisitEmptySegments()
		return nil
	})
	runPeriodically(successorSweepInterval, nil, func() error {
		s.dropUnusedSuccessors(engine)
		return nil
	})
	runPeriodically(resultSweepInterval, nil, func() error {
		s.removeIdleResults()
		return nil
	})
	if measureExcess := s.config.MeasureExcessFileBytes; measureExcess != nil {
		runPeriodically(diskCheckInterval, nil, func() error {
			s.dropSegmentsOfSize(measureExcess())
			return nil
		})
	}
	runPeriodically(maintenanceInterval, nil, func() error {
		s.buildMissingSegments(ctx, engine)
		return nil
	})
	runPeriodically(maintenanceInterval, s.config.PrepareThread, func() error {
		s.clock.Store(int64(initialClock + time.Since(startTime)))
		s.forceLargestRebuilds()
		runWorkers(ctx, getBackgroundWorkerCount(), s.queue.takeAll(), (*worker).maintainSegment)
		s.closeIdleTables()
		s.maintainDictionaries()
		s.evictExcess()
		s.evictIdleColumns()
		return nil
	})
	s.preloadSegments(ctx)
	return group.Wait()
}

// worker holds the buffers of one background goroutine.
type worker struct {
	encoder columnEncoder
	decoder blockDecoder
	// indexFinder may be in use together with finder, for another segment.
	finder, indexFinder segmentFinder
	// concatenation and merged hold one column during a rebuild.
	concatenation, merged vector.Vector
}

var workerPool = sync.Pool{New: func() any { return new(worker) }}

// getBackgroundWorkerCount returns a quarter of the processors, within [1, maxWorkerCount].
func getBackgroundWorkerCount() int { return min(max(runtime.GOMAXPROCS(0)/4, 1), maxWorkerCount) }

// runWorkers processes items on at most workerCount goroutines, the calling one included, until ctx ends.
func runWorkers[T any](ctx context.Context, workerCount int, items []T, process func(w *worker, item T)) {
	if len(items) == 0 {
		return
	}
	pending := make(chan T, len(items))
	for _, item := range items {
		pending <- item
	}
	close(pending)
	var group sync.WaitGroup
	processPending := func() {
		w := workerPool.Get().(*worker)
		defer workerPool.Put(w)
		for item := range pending {
			if ctx.Err() == nil {
				process(w, item)
			}
		}
	}
	for range min(workerCount, len(items)) - 1 {
		group.Go(processPending)
	}
	processPending()
	group.Wait()
}

// maintainSegment brings the overlay of s up to date, so that readers need not,
// and rebuilds s if its overlay is large.
func (w *worker) maintainSegment(s *Segment) {
	s.log.isQueued.Store(false)
	table, store := s.table, s.table.store
	switch {
	case s.log.isOverflowed.Load():
		table.dropSegment(s)
		return
	case s.isPlaceholder() || s.isSuccessor() || s.isReleased.Load():
		return
	}
	var err error
	startTime, versions, isIdle := time.Now(), s.log.getVersions(), s.isIdle()
	if mergeTS := s.chooseMergeTS(); s.isTrimmed.Load() || s.isRebuildDue(versions, mergeTS) {
		err = syncutil.RunRecovering(func() error { return w.rebuildSegment(s, mergeTS) })
		store.metrics.rebuildSeconds.Add(time.Since(startTime).Seconds())
		store.evictExcess()
	} else if !isIdle {
		err = w.indexOverlay(s)
	}
	if err != nil {
		table.dropFailedSegment(s, err)
	}
	// Versions that are too new to merge now become old enough without another write.
	if versions.count() >= s.getRebuildThreshold() {
		s.enqueue()
	}
}

func (w *worker) indexOverlay(s *Segment) (err error) {
	if s.log.sizeBytes.Load() == 0 {
		return nil
	}
	defer syncutil.RecoverError(&err)
	startTime := time.Now()
	defer func() { s.table.store.metrics.indexSeconds.Add(time.Since(startTime).Seconds()) }()
	w.indexFinder.reset(s)
	defer w.indexFinder.close()
	return s.overlay.catchUpInSteps(s.log.getVersions(), &w.indexFinder)
}

// isIdle reports whether s has not been read recently, as on a follower. Its versions are
// then indexed only for a rebuild: all at once, they take a fraction of the cache misses.
func (s *Segment) isIdle() bool {
	return s.lastUse.getIdleTime(s.table.store) > segmentIdleTimeout
}

func (s *Store) closeIdleTables() {
	for _, t := range s.listTables() {
		if t.lastUse.getIdleTime(s) > tableIdleTimeout {
			t.close()
		}
	}
}

// dropSegmentsOfSize drops segments until their files have sizeBytes. They are built again once the disk has space.
func (s *Store) dropSegmentsOfSize(sizeBytes int64) {
	if sizeBytes <= 0 {
		return
	}
	for _, segment := range s.listSegments() {
		if sizeBytes > 0 && !segment.isPlaceholder() && segment.table.dropSegment(segment) {
			for _, l := range segment.listLayers() {
				sizeBytes -= l.file.size
			}
		}
	}
}

func (s *Store) suspendBuilds() { s.buildResumeTime.Store(s.clock.Load() + int64(failureBackoff)) }

func (s *Store) areBuildsSuspended() bool { return s.clock.Load() < s.buildResumeTime.Load() }
