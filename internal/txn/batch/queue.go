// Package batch commits the small transactions of one tick as one physical transaction.
//
// A batch's outcome record excludes each member that a store has refused or not answered by the deadline, so a member
// fails alone. No prewrite of a batch waits for a lock. The caller decides whether a failed member joins a later batch.
package batch

import (
	"sync/atomic"
	"time"

	"tessel/internal/keys"
	"tessel/internal/txn/commit"
)

// Queue forms the batches of one gateway. It is safe for concurrent use.
type Queue struct {
	*commit.Coordinator
	batches batcher[*member]
	// urgentBatches have one member each, and no tick.
	urgentBatches batcher[*member]
	deadlines     deadlineController
	// outcomeKeyPrefix starts the primary keys of the batches. If it is nil, the next batch chooses one.
	outcomeKeyPrefix atomic.Pointer[keys.Key]
}

// NewQueue returns a queue that runs until coordinator is closed.
func NewQueue(coordinator *commit.Coordinator) *Queue {
	q := &Queue{Coordinator: coordinator}
	q.batches = batcher[*member]{
		queue: make(chan *member, maxQueuedItemCount), getSize: func(queued *member) int { return queued.SizeBytes }, fullSize: fullBatchBytes,
		getTick:  func(count int) time.Duration { return q.getTick(count, q.deadlines.getLatency()) },
		runBatch: q.commitBatch, abandon: q.abandonMember,
	}
	q.urgentBatches = batcher[*member]{
		queue: make(chan *member), getSize: q.batches.getSize, getTick: func(int) time.Duration { return 0 },
		runBatch: q.commitBatch, abandon: q.abandonMember,
	}
	q.Go(func() { q.batches.run(q.Context()) })
	q.Go(func() { q.urgentBatches.run(q.Context()) })
	return q
}

// getTick assumes that each gateway has as many items in progress as this one.
func (q *Queue) getTick(itemCount int, latency time.Duration) time.Duration {
	return computeTick(itemCount*max(q.Router.CountGateways(), 1), q.Router.CountStores(), latency)
}
