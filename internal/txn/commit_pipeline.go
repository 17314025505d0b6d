package txn

import (
	"sync"
	"sync/atomic"
	"time"
)

// commitPipeline batches write-only transactions, and slows down when their groups take long. It returns
// the writers of stalled regions with a *stallError, so that they share no group and no window with the others.
type commitPipeline struct {
	client *Client
	queue  chan *groupMember
	window *requestWindow
	// isLastBatchWide is what isWideBatch returned for the last batch.
	isLastBatchWide atomic.Bool
}

func (c *Client) startCommitPipeline() *commitPipeline {
	pipeline := &commitPipeline{
		client: c,
		queue:  make(chan *groupMember, maxQueuedItemCount),
		window: newRequestWindow(c.limits.MinWindowRequestCount, c.metrics.windowWaits),
	}
	batches := batcher[*groupMember]{
		queue:    pipeline.queue,
		getSize:  func(member *groupMember) int { return member.sizeBytes },
		fullSize: fullGroupBytes,
		runBatch: pipeline.commitBatch,
		window:   pipeline.window,
		isWide:   pipeline.isLastBatchWide.Load,
	}
	c.goroutines.Go(func() { batches.run(c.ctx) })
	return pipeline
}

// commitBatch commits members in one or more concurrent groups. It returns when all have left the pipeline.
func (p *commitPipeline) commitBatch(members []*groupMember) {
	c, routes := p.client, p.client.router.Snapshot()
	observeSince(c.metrics.queueSeconds, members[0].queueTime)
	if members = c.removeStalledMembers(members); len(members) == 0 {
		return
	}
	isBusy := c.committingCount.Add(int64(len(members))) > 1
	defer c.committingCount.Add(-int64(len(members)))
	isWide := c.isWideBatch(members)
	if p.isLastBatchWide.Store(isWide); isWide {
		c.metrics.wideBatches.Inc()
	}
	partition := partitionMembers(routes, members, c.limits.TargetStoreCount)
	if len(partition) > 1 {
		c.metrics.partitionedBatches.Inc()
	}
	var running sync.WaitGroup
	running.Add(len(partition))
	for _, part := range partition {
		p.startGroup(part, isBusy, running.Done)
	}
	running.Wait()
}

// removeStalledMembers finishes the members that write to a stalled region, and returns the others.
func (c *Client) removeStalledMembers(members []*groupMember) []*groupMember {
	writers, others := c.stalledRegions.separateWriters(c.router.Snapshot(), members)
	for _, member := range writers {
		member.finish(0, &stallError{firstFailureTime: time.Now()})
	}
	return others
}

// startGroup calls onRelease once, when the group has finished or must no longer delay the pipeline.
func (p *commitPipeline) startGroup(members []*groupMember, isBusy bool, onRelease func()) {
	c := p.client
	c.metrics.groupSize.Observe(float64(len(members)))
	finish := p.window.add(c.estimateRequestCount(members))
	release := sync.OnceFunc(func() {
		finish()
		onRelease()
	})
	group := c.newCommitGroup(members)
	group.isBusy, group.onStall = isBusy, release
	c.goroutines.Go(func() {
		defer release()
		group.run(c.ctx)
	})
}

// isWideBatch reports whether members write to many stores of a cluster that is so small that further
// members would share those requests.
func (c *Client) isWideBatch(members []*groupMember) bool {
	storeCount := len(*c.meta.GetDirectory())
	return storeCount > c.limits.TargetStoreCount && storeCount <= c.limits.MaxWideBatchStoreCount &&
		exceedsTargetStoreCount(c.router.Snapshot(), members, c.limits.TargetStoreCount)
}

// estimateRequestCount returns an upper bound of the stores that members write to.
func (c *Client) estimateRequestCount(members []*groupMember) (count int) {
	for _, member := range members {
		count += len(member.mutations)
	}
	return min(count, len(*c.meta.GetDirectory()))
}
