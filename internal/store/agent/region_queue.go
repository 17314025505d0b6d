package agent

import (
	"context"
	"sync"

	"tessel/internal/protocol"
	"tessel/internal/syncutil"
)

type queueState uint8

const (
	stateQueued queueState = iota + 1
	stateTaken
	stateTakenAndAdded
)

// regionQueue is a first-in, first-out queue that holds each region at most once, and gives it to one
// consumer at a time.
type regionQueue struct {
	isReady syncutil.Signal

	mutex  sync.Mutex
	queued []protocol.RegionID
	states map[protocol.RegionID]queueState
}

func newRegionQueue() *regionQueue {
	return &regionQueue{isReady: syncutil.NewSignal(), states: map[protocol.RegionID]queueState{}}
}

// add queues the region, at once or when its consumer releases it.
func (q *regionQueue) add(id protocol.RegionID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if state, ok := q.states[id]; !ok {
		q.push(id)
	} else if state == stateTaken {
		q.states[id] = stateTakenAndAdded
	}
}

func (q *regionQueue) push(id protocol.RegionID) {
	q.states[id] = stateQueued
	q.queued = append(q.queued, id)
	q.isReady.Notify()
}

// take waits for up to maxCount regions, which the caller must release. It returns none once ctx has ended.
func (q *regionQueue) take(ctx context.Context, maxCount int) []protocol.RegionID {
	select {
	case <-q.isReady:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := min(maxCount, len(q.queued))
	taken := q.queued[:count:count]
	if q.queued = q.queued[count:]; len(q.queued) > 0 {
		q.isReady.Notify()
	}
	for _, id := range taken {
		q.states[id] = stateTaken
	}
	return taken
}

// release queues the regions again if they were added meanwhile, or if hasFailed.
func (q *regionQueue) release(ids []protocol.RegionID, hasFailed bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, id := range ids {
		if hasFailed || q.states[id] == stateTakenAndAdded {
			q.push(id)
		} else {
			delete(q.states, id)
		}
	}
}
