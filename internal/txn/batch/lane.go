package batch

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/routing"
)

// Lane gives credits to prewrites outside batches. It has its own windows and queue, so a backlog in one lane delays the
// prewrites of another lane, and the batches, only by its share of the store's queue. It is safe for concurrent use.
type Lane struct {
	router  *routing.Router
	credits creditTable

	mutex   sync.Mutex
	waiting *waitQueue
	// hasTimer is set while a call of admitWaiting is scheduled.
	hasTimer bool
}

// NewLane returns a lane in which the minimum windows of all gateways at one store hold about sharedMinWindowBytes. Beyond
// those, it keeps a queue of queueDelay at the store, or of the batches' length if that is 0.
func NewLane(router *routing.Router, sharedMinWindowBytes int, queueDelay time.Duration) *Lane {
	lane := &Lane{router: router, credits: creditTable{loneMinRowWindow: sharedMinWindowBytes / bytesPerCredit, loneQueueDelay: queueDelay}}
	lane.waiting = newWaitQueue(&lane.credits)
	return lane
}

// Credits are those of one prewrite of a Lane. They are safe for concurrent use.
type Credits struct {
	lane *Lane
	// The mutex of the lane guards member, which has a mutation without a value for each region.
	member member
}

// Acquire waits until the leaders of all rows have room. rows yields the key and the value's size of each, in key order.
// Prewrites with an earlier priorityTime get their credits first. The caller must release the result.
func (l *Lane) Acquire(ctx context.Context, priorityTime time.Time, rows iter.Seq2[keys.Key, int]) (*Credits, error) {
	acquired := &Credits{lane: l, member: member{ctx: ctx, rank: uint64(priorityTime.UnixNano()), routeTime: time.Now(), done: make(chan struct{})}}
	queued, routes := &acquired.member, l.router.Snapshot()
	var region *routing.Region
	for key, valueBytes := range rows {
		if region == nil || !region.Span.ContainsKey(key) {
			if region = routes.Find(key); region != nil || len(queued.regions) == 0 || queued.regions[len(queued.regions)-1] != nil {
				queued.Mutations, queued.regions = append(queued.Mutations, mvcc.Mutation{Key: slices.Clone(key)}), append(queued.regions, region)
				queued.regionCredits = append(queued.regionCredits, 0)
			}
		}
		queued.regionCredits[len(queued.regionCredits)-1] += countRowCredits(key, valueBytes)
	}
	l.admitWaiting(queued)
	select {
	case <-queued.done:
		return acquired, nil
	case <-ctx.Done():
		acquired.Release() // A member that is still queued gets no credits.
		return nil, ctx.Err()
	}
}

// admitWaiting queues arrivals, and wakes the members whose stores have room.
func (l *Lane) admitWaiting(arrivals ...*member) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(arrivals)+l.waiting.memberCount == 0 {
		return
	}
	admitted, _ := l.waiting.admit(arrivals, l.router.Snapshot(), max(l.router.CountGateways(), 1), time.Now())
	for _, woken := range admitted {
		close(woken.done)
	}
	// Grants expire and leaders change without an answer.
	if l.waiting.memberCount > 0 && !l.hasTimer {
		l.hasTimer = true
		time.AfterFunc(maxRouteAge, func() {
			l.mutex.Lock()
			l.hasTimer = false
			l.mutex.Unlock()
			l.admitWaiting()
		})
	}
}

// RecordAnswer returns the credits of the rows in region, which its leader has locked or refused.
func (c *Credits) RecordAnswer(region *routing.Region) {
	c.lane.mutex.Lock()
	answered, now := &c.member, time.Now()
	index, _ := slices.BinarySearchFunc(answered.Mutations, region.Span.Start, func(mutation mvcc.Mutation, key keys.Key) int { return slices.Compare(mutation.Key, key) })
	for ; index < len(answered.Mutations) && region.Span.ContainsKey(answered.Mutations[index].Key); index++ {
		if credits := answered.regionCredits[index]; credits > 0 {
			granted := answered.grants[getLeader(answered.regions[index])]
			c.lane.credits.recordPartialAnswer(granted, credits+entryCredits, now)
			answered.regionCredits[index] = 0
		}
	}
	c.lane.mutex.Unlock()
	c.lane.admitWaiting()
}

// Release returns the remaining credits. It does nothing for nil, or a second time.
func (c *Credits) Release() {
	if c == nil {
		return
	}
	c.lane.mutex.Lock()
	c.lane.credits.release(c.member.grants)
	c.lane.mutex.Unlock()
	c.lane.admitWaiting()
}
