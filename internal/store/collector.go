package store

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/syncutil"
	"tessel/internal/timeutil"
)

const (
	// maxConcurrentCollections bounds the regions whose garbage a store deletes at once.
	maxConcurrentCollections = 4
	// minBackgroundRegionBytes is the size from which a pass over a region costs far more than a change of threads.
	minBackgroundRegionBytes = 1 << 20
	// The approximate CPU times of a collection's operations, on all replicas together.
	visitCost, deletionCost, commandCost = 250 * time.Nanosecond, 6 * time.Microsecond, 500 * time.Microsecond
	// A pass over the queue starts with initialCoreShare of a core, which grows by a factor of e in each shareGrowthTime.
	initialCoreShare, shareGrowthTime = 0.01, 20 * time.Second
)

// collectionJob is a region whose span has no lock at or below collection.SafePoint.
type collectionJob struct {
	region     *protocol.RegionDescriptor
	collection mvcc.Collection
}

// collectionQueue holds the latest job of each region.
type collectionQueue struct {
	signal syncutil.Signal
	mutex  sync.Mutex
	jobs   map[protocol.RegionID]collectionJob
}

func (q *collectionQueue) push(jobs []collectionJob) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.jobs == nil {
		q.jobs = map[protocol.RegionID]collectionJob{}
	}
	for _, job := range jobs {
		q.jobs[job.region.ID()] = job
	}
	q.signal.Notify()
}

// takeAll returns the jobs in random order.
func (q *collectionQueue) takeAll() []collectionJob {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	jobs := slices.Collect(maps.Values(q.jobs))
	q.jobs = nil
	return jobs
}

// collectionPacer spreads one pass over the queue. All stores receive a round at the same moment, and at
// full speed they would delay every request for seconds. The amount of garbage is unknown in advance, and a
// fixed rate could fall behind the writes. With a growing rate, the duration is logarithmic in the work:
// 8 s for 0.1 s of CPU time, 36 s for 1 s, and 2 minutes for 80 s.
type collectionPacer struct {
	startTime       time.Time
	costNanoseconds atomic.Int64
}

// pause adds work to the pass, and waits until the time at which the pass may have done that much.
func (p *collectionPacer) pause(ctx context.Context, work mvcc.CollectionWork) error {
	cost := time.Duration(work.VisitedRecordCount)*visitCost + time.Duration(work.DeletedRecordCount)*deletionCost +
		time.Duration(work.CommandCount)*commandCost
	totalCost, growthTime := float64(p.costNanoseconds.Add(int64(cost))), float64(shareGrowthTime)
	resumeTime := p.startTime.Add(time.Duration(growthTime * math.Log1p(totalCost/(initialCoreShare*growthTime))))
	timeutil.Sleep(ctx, time.Until(resumeTime))
	return ctx.Err()
}

// runCollector runs the queued jobs until ctx ends. The next round repeats a job that fails.
func (s *Store) runCollector(ctx context.Context) {
	for s.collections.signal.Wait(ctx) {
		pacer := collectionPacer{startTime: time.Now()}
		var group errgroup.Group
		group.SetLimit(maxConcurrentCollections)
		for _, job := range s.collections.takeAll() {
			job.collection.Pause = func(work mvcc.CollectionWork) error {
				s.metrics.collectedRecords.Add(float64(work.DeletedRecordCount))
				return pacer.pause(ctx, work)
			}
			group.Go(func() error {
				s.runCollectionJob(ctx, job)
				return nil
			})
		}
		_ = group.Wait() // No job returns an error.
	}
}

// runCollectionJob uses the current descriptors, because the region may have split or moved in the queue. It
// skips a region that has grown by a merge, whose other part may have locks below the safe point.
func (s *Store) runCollectionJob(ctx context.Context, job collectionJob) {
	for _, replica := range s.host.FindReplicas(job.region.Span()) {
		status := replica.Status()
		region := status.Region
		job.collection.SizeBytes = max(status.Attributes.SizeBytes, 1)
		if ctx.Err() != nil || !status.IsLeader || !job.region.Span().Contains(region.Span()) {
			continue
		}
		var err error
		if collect := func() { err = s.collectRegion(ctx, region, job.collection) }; job.collection.SizeBytes >= minBackgroundRegionBytes {
			s.engine.RunInBackground(collect)
		} else {
			collect()
		}
		if err != nil {
			s.logger.Debug("cannot collect garbage", "region", region.ID(), "error", err)
		}
	}
}

func (s *Store) collectRegion(ctx context.Context, region *protocol.RegionDescriptor, collection mvcc.Collection) error {
	return s.rows.CollectGarbage(region.ID(), collection, func(collect *protocol.Collect) error {
		if err := s.admitCollection(ctx, region, collect); err != nil {
			return err
		}
		command := &protocol.Command{Operation: &protocol.Command_Collect{Collect: collect}}
		err := s.runOwnCommands(ctx, newRegionCommand(region, command))
		if err == nil && slices.ContainsFunc(collect.GetStorageKeys(), mvcc.IsOutcomeKey) {
			s.metrics.outcomeCollections.Inc()
		}
		return err
	})
}
