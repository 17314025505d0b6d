// Package batch commits the small transactions of one tick as one physical transaction.
//
// A batch prewrites once and decides several times: each member commits as soon as its own keys are locked, and fails
// alone. No prewrite of a batch waits for a lock. The caller decides whether a failed member joins a later batch.
package batch

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tessel/internal/protocol"
	"tessel/internal/syncutil"
	"tessel/internal/txn/commit"
	"tessel/internal/txn/link"
)

// The tick is the least time between two batches of a gateway, and between two requests of an owner to a
// store. The journal's batches.md has the measurements behind the constants.
const (
	// The tick of a busy cluster is minFullTick plus tickPerStore for each store, up to maxFullTick: the more stores, the
	// longer it takes until each has enough rows to be worth its packets and fsyncs.
	minFullTick, tickPerStore, maxFullTick = 4 * time.Millisecond, 250 * time.Microsecond, 25 * time.Millisecond
	// A scan of a fleet waits for the busiest of its machines, and each batch is a message to each gateway. So each store above
	// fleetStoreCount adds tickPerFleetStore, and each gateway then tickPerGateway, up to maxFleetTick in all.
	fleetStoreCount, tickPerFleetStore, tickPerGateway, maxFleetTick = 100, 75 * time.Microsecond, time.Millisecond, 60 * time.Millisecond
	// A cluster with fewer than promptConcurrency transactions in progress has no tick, and one with busyConcurrency the full one.
	promptConcurrency, busyConcurrency = 16, 256
	// A batch does not wait for the tick once it has fullMembersPerStore members for each store of the last one, and at least minFullMemberCount.
	minFullMemberCount, fullMembersPerStore = 64, 20
	// maxUrgentBatchCount bounds the running batches of one urgent member. Slow stores cause more waits for row locks, and so more urgent members.
	maxUrgentBatchCount = 16
)

// Queue forms the batches of one gateway. It is safe for concurrent use.
type Queue struct {
	*commit.Coordinator
	credits   creditTable
	decisions decisionScheduler
	// outcomeRange has the primary keys of new batches. If it is nil, the next batch chooses one.
	outcomeRange atomic.Pointer[outcomeRange]
	// memberCount is the number of unfinished members, apart from the urgentBatchCount that have urgent batches.
	memberCount, urgentBatchCount atomic.Int64
	// mayStartBatch wakes run after the first arrival, the one that fills a batch, or a decision.
	mayStartBatch syncutil.Signal
	slowCommitLog rate.Sometimes

	mutex sync.Mutex
	// arrivals has the members that run has not seen, and isClosed is set once it takes no more.
	arrivals []*member
	isClosed bool
	// fullMemberCount is the number of arrivals that is worth the packets and fsyncs of a batch.
	fullMemberCount int
	batches         sync.WaitGroup
}

// NewQueue returns a queue that runs until coordinator is closed.
func NewQueue(coordinator *commit.Coordinator) *Queue {
	q := &Queue{Coordinator: coordinator, mayStartBatch: syncutil.NewSignal(), slowCommitLog: rate.Sometimes{Interval: slowCommitLogInterval}}
	q.decisions.getTimestamp = func() (protocol.Timestamp, error) { return q.Meta.GetTimestamp(q.Context()) }
	q.Go(func() { q.run(q.Context()) })
	return q
}

// computeTick returns the tick for a cluster in which concurrency other transactions are in progress.
func computeTick(concurrency, storeCount, gatewayCount int) time.Duration {
	if concurrency < promptConcurrency {
		return 0
	}
	fullTick := min(minFullTick+time.Duration(storeCount)*tickPerStore, maxFullTick)
	if storeCount > fleetStoreCount {
		fullTick = min(fullTick+time.Duration(storeCount-fleetStoreCount)*tickPerFleetStore+time.Duration(gatewayCount)*tickPerGateway, maxFleetTick)
	}
	return fullTick * time.Duration(min(concurrency, busyConcurrency)) / busyConcurrency
}

// getTick assumes that each gateway has as many transactions in progress as this one. Only the full tick is the same on all gateways.
func (q *Queue) getTick(gatewayCount int) link.Tick {
	concurrency := (int(q.memberCount.Load()) - 1) * gatewayCount
	return link.Tick{
		Duration:    computeTick(concurrency, q.Router.CountStores(), gatewayCount),
		IsAligned:   concurrency >= busyConcurrency && q.Router.HasSharedStores(),
		ClockOffset: q.Meta.GetClockOffset(),
	}
}

// enqueue reports false if the queue is closed.
func (q *Queue) enqueue(queued *member) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return false
	}
	if !queued.IsUrgent || !q.startUrgentBatch(queued) {
		queued.IsUrgent = false
		q.memberCount.Add(1)
		if q.arrivals = append(q.arrivals, queued); len(q.arrivals) == 1 || len(q.arrivals) == q.fullMemberCount {
			q.mayStartBatch.Notify()
		}
	}
	return true
}

// startUrgentBatch reports false if urgent must wait like any other member. The caller holds the mutex.
func (q *Queue) startUrgentBatch(urgent *member) bool {
	if q.urgentBatchCount.Load() >= maxUrgentBatchCount {
		return false
	}
	q.credits.mutex.Lock()
	defer q.credits.mutex.Unlock()
	own := newAdmission(&q.credits, max(q.Router.CountGateways(), 1), time.Now())
	if !own.tryAdd(urgent) {
		return false
	}
	q.urgentBatchCount.Add(1)
	q.batches.Go(func() { q.commitBatch(own.members, link.Tick{}, own.grants) })
	return true
}

// countArrivals also sets the count at which enqueue wakes run.
func (q *Queue) countArrivals(fullMemberCount int) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.fullMemberCount = fullMemberCount
	return len(q.arrivals)
}

func (q *Queue) takeArrivals(isLast bool) (arrivals []*member) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	arrivals, q.arrivals, q.isClosed = q.arrivals, make([]*member, 0, len(q.arrivals)), isLast
	return arrivals
}

// run forms batches until ctx ends, and then waits for the running ones.
func (q *Queue) run(ctx context.Context) {
	waiting := newWaitQueue(&q.credits)
	var lastStartTime time.Time
	var tick link.Tick
	fullMemberCount := minFullMemberCount
	timer := time.NewTimer(maxFullTick)
	defer timer.Stop()
	for ctx.Err() == nil {
		timer.Stop()
		if arrivalCount := q.countArrivals(fullMemberCount); waiting.memberCount+arrivalCount > 0 {
			gatewayCount := max(q.Router.CountGateways(), 1)
			// The members of an aligned batch finish together, so their count says little until the tick has ended.
			if !tick.IsAligned || !time.Now().Before(tick.GetNextStart(lastStartTime)) {
				tick = q.getTick(gatewayCount)
			}
			delay := time.Until(tick.GetNextStart(lastStartTime))
			if delay <= 0 || waiting.memberCount == 0 && arrivalCount >= fullMemberCount {
				lastStartTime = time.Now()
				admitted, grants := waiting.admit(q.takeArrivals(false), q.Router.Snapshot(), gatewayCount, lastStartTime)
				if delay = max(time.Until(tick.GetNextStart(lastStartTime)), minFullTick); len(admitted) > 0 {
					fullMemberCount = max(minFullMemberCount, fullMembersPerStore*len(grants))
					batchTick := tick // The next iteration can replace tick before the batch starts.
					q.batches.Go(func() { q.commitBatch(admitted, batchTick, grants) })
					continue
				}
			}
			timer.Reset(delay)
		}
		select {
		case <-q.mayStartBatch:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	for _, queued := range append(waiting.listMembers(), q.takeArrivals(true)...) {
		queued.err = q.explainTimeout(queued)
		close(queued.done)
	}
	q.batches.Wait()
}
