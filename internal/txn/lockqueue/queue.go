package lockqueue

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/routing"
)

const (
	maxCallsInFlight = 4
	// maxCallRequestCount bounds the time for which a store works on one call, at about 15 µs a key.
	maxCallRequestCount = 64
	// An owner follows each call with a pause of pausePerPart for each other part that is in flight, up to maxPause.
	// So a lone client never waits, and a busy store gets 1/maxPause calls a second.
	pausePerPart, maxPause = 2 * time.Millisecond, 8 * time.Millisecond
)

type callFunc func(context.Context, *routing.Store, *protocol.LockRowBatch) (*protocol.LockRowBatchResponse, error)

// queue merges the parts for one store into calls.
type queue struct {
	// ctx bounds the shared calls.
	ctx   context.Context
	store *routing.Store
	call  callFunc
	// isPaced reports whether calls are followed by pauses.
	isPaced func() bool

	mutex sync.Mutex
	// queued is empty unless a call is in flight, or a timer waits for pauseEndTime.
	queued []*part
	// callCount calls with sentCount parts are in flight.
	callCount, sentCount int
	pauseEndTime         time.Time
	hasTimer             bool
}

// part is a batch that may share a call with others.
type part struct {
	ctx   context.Context
	batch *protocol.LockRowBatch
	// finish receives the result, and must not block. It may never be called once ctx has ended.
	finish func(*protocol.LockRowBatchResponse, error)
}

// submit sends batch at once if the store has room for a call, and otherwise with the next one.
func (q *queue) submit(ctx context.Context, batch *protocol.LockRowBatch) (*protocol.LockRowBatchResponse, error) {
	var response *protocol.LockRowBatchResponse
	var err error
	done := make(chan struct{})
	submitted := &part{ctx: ctx, batch: batch, finish: func(received *protocol.LockRowBatchResponse, callErr error) {
		response, err = received, callErr
		close(done)
	}}
	if parts := q.enqueue(submitted); len(parts) == 1 && parts[0] == submitted {
		// The caller would only wait for another goroutine.
		q.startCalls(q.sendCall(ctx, parts))
		return response, err
	} else if parts != nil {
		q.startCalls(parts)
	}
	select {
	case <-done:
		return response, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// enqueue returns the parts of a call that the caller must start, or nil.
func (q *queue) enqueue(added *part) []*part {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queued = append(q.queued, added)
	return q.takeCallLocked()
}

// takeCallLocked returns the parts of the next call, or nil if none may start now.
func (q *queue) takeCallLocked() (parts []*part) {
	if len(q.queued) == 0 || q.callCount == maxCallsInFlight || q.hasTimer {
		return nil
	}
	now := time.Now()
	if q.hasTimer = now.Before(q.pauseEndTime); q.hasTimer {
		time.AfterFunc(q.pauseEndTime.Sub(now), q.endPause)
		return nil
	}
	takenCount := 0
	for requestCount := 0; takenCount < len(q.queued) && requestCount < maxCallRequestCount; takenCount++ {
		if taken := q.queued[takenCount]; taken.ctx.Err() == nil {
			parts, requestCount = append(parts, taken), requestCount+len(taken.batch.Requests)
		}
	}
	if q.queued = slices.Delete(q.queued, 0, takenCount); parts != nil {
		q.callCount, q.sentCount = q.callCount+1, q.sentCount+len(parts)
		// A full call is worth its packets.
		if q.isPaced() && len(q.queued) == 0 {
			q.pauseEndTime = now.Add(min(time.Duration(q.sentCount-1)*pausePerPart, maxPause))
		}
	}
	return parts
}

func (q *queue) endPause() {
	q.mutex.Lock()
	q.hasTimer = false
	parts := q.takeCallLocked()
	q.mutex.Unlock()
	q.sendCalls(parts)
}

// startCalls is sendCalls on a goroutine. That ends with the queue, whose calls fail once ctx has ended.
func (q *queue) startCalls(parts []*part) {
	if parts != nil {
		go q.sendCalls(parts)
	}
}

// sendCalls sends parts, which may be nil, and further calls while they may start.
func (q *queue) sendCalls(parts []*part) {
	for parts != nil {
		parts = q.sendCall(q.ctx, parts)
	}
}

// sendCall finishes parts, and returns those of the next call, or nil.
func (q *queue) sendCall(ctx context.Context, parts []*part) (next []*part) {
	merged := parts[0].batch
	if len(parts) > 1 {
		merged = &protocol.LockRowBatch{Requests: make([]*protocol.LockRowsRequest, 0, len(parts))}
		for _, sent := range parts {
			merged.Requests, merged.Releases = append(merged.Requests, sent.batch.Requests...), append(merged.Releases, sent.batch.Releases...)
		}
	}
	response, err := q.call(ctx, q.store, merged)
	responses := response.GetResponses()
	if err == nil && len(responses) != len(merged.Requests) {
		err = fmt.Errorf("store %d returned %d responses for %d lock requests", q.store.ID, len(responses), len(merged.Requests))
	}
	for _, sent := range parts {
		if count := len(sent.batch.Requests); err != nil {
			sent.finish(nil, err)
		} else {
			sent.finish(&protocol.LockRowBatchResponse{Responses: responses[:count:count]}, nil)
			responses = responses[count:]
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.callCount, q.sentCount = q.callCount-1, q.sentCount-len(parts)
	return q.takeCallLocked()
}
