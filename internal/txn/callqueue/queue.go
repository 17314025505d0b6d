package callqueue

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// Beside a call in flight, one that is not full starts minCallInterval after the previous one. Otherwise the first few
	// requests of a burst would take all calls, and the rest would wait for a whole round trip.
	maxCallsInFlight, minCallInterval = 4, time.Millisecond
	// maxCallRequestCount bounds the time for which a store works on one call, at about 15 µs a key.
	maxCallRequestCount = 64
	// maxSharedKeyCount is the size of the largest request that shares a call.
	maxSharedKeyCount = 4
	// An owner follows each call with a pause of pausePerPart for each other part that is in flight, up to a maximum.
	// So a lone client never waits, and a busy store gets one call in each maximum. That is at least basePause.
	pausePerPart, basePause = 2 * time.Millisecond, 8 * time.Millisecond
)

// queue merges the parts for one store into calls.
type queue[Request, Response any] struct {
	// ctx bounds the shared calls.
	ctx context.Context
	// call returns a response for each of its requests.
	call func(context.Context, []*Request) ([]*Response, error)
	// countRequests returns what a part counts toward maxCallRequestCount.
	countRequests func(*Request) int
	// getMaxPause returns 0 unless calls are followed by pauses.
	getMaxPause func() time.Duration

	mutex sync.Mutex
	// queued is empty unless a call is in flight, or a timer waits for pauseEndTime.
	queued []*part[Request, Response]
	// callCount calls with sentCount parts are in flight.
	callCount, sentCount       int
	lastCallTime, pauseEndTime time.Time
	hasTimer                   bool
}

// part is a request that may share a call with others.
type part[Request, Response any] struct {
	ctx     context.Context
	request *Request
	// finish receives the result, and must not block. It may never be called once ctx has ended.
	finish func(*Response, error)
}

// submit sends request at once if the store has room for a call, and otherwise with the next one.
func (q *queue[Request, Response]) submit(ctx context.Context, request *Request) (*Response, error) {
	var response *Response
	var err error
	done := make(chan struct{})
	submitted := &part[Request, Response]{ctx: ctx, request: request, finish: func(received *Response, callErr error) {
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
func (q *queue[Request, Response]) enqueue(added *part[Request, Response]) []*part[Request, Response] {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queued = append(q.queued, added)
	return q.takeCallLocked()
}

// takeCallLocked returns the parts of the next call, or nil if none may start now.
func (q *queue[Request, Response]) takeCallLocked() (parts []*part[Request, Response]) {
	if len(q.queued) == 0 || q.callCount == maxCallsInFlight {
		return nil
	}
	now := time.Now()
	delay := q.pauseEndTime.Sub(now)
	if q.callCount > 0 && len(q.queued) < maxCallRequestCount {
		delay = max(delay, minCallInterval-now.Sub(q.lastCallTime))
	}
	if delay > 0 {
		if !q.hasTimer {
			q.hasTimer = true
			time.AfterFunc(delay, q.endPause)
		}
		return nil
	}
	takenCount := 0
	for requestCount := 0; takenCount < len(q.queued) && requestCount < maxCallRequestCount; takenCount++ {
		if taken := q.queued[takenCount]; taken.ctx.Err() == nil {
			parts, requestCount = append(parts, taken), requestCount+q.countRequests(taken.request)
		}
	}
	if q.queued = slices.Delete(q.queued, 0, takenCount); parts != nil {
		q.callCount, q.sentCount, q.lastCallTime = q.callCount+1, q.sentCount+len(parts), now
		// A full call is worth its packets.
		if maxPause := q.getMaxPause(); maxPause > 0 && len(q.queued) == 0 {
			q.pauseEndTime = now.Add(min(time.Duration(q.sentCount-1)*pausePerPart, maxPause))
		}
	}
	return parts
}

func (q *queue[Request, Response]) endPause() {
	q.mutex.Lock()
	q.hasTimer = false
	parts := q.takeCallLocked()
	q.mutex.Unlock()
	q.sendCalls(parts)
}

// startCalls is sendCalls on a goroutine. That ends with the queue, whose calls fail once ctx has ended.
func (q *queue[Request, Response]) startCalls(parts []*part[Request, Response]) {
	if parts != nil {
		go q.sendCalls(parts)
	}
}

// sendCalls sends parts, which may be nil, and further calls while they may start.
func (q *queue[Request, Response]) sendCalls(parts []*part[Request, Response]) {
	for parts != nil {
		parts = q.sendCall(q.ctx, parts)
	}
}

// sendCall finishes parts, and returns those of the next call, or nil.
func (q *queue[Request, Response]) sendCall(ctx context.Context, parts []*part[Request, Response]) (next []*part[Request, Response]) {
	requests := make([]*Request, len(parts))
	for i, sent := range parts {
		requests[i] = sent.request
	}
	responses, err := q.call(ctx, requests)
	for i, sent := range parts {
		if err != nil {
			sent.finish(nil, err)
		} else {
			sent.finish(responses[i], nil)
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.callCount, q.sentCount = q.callCount-1, q.sentCount-len(parts)
	return q.takeCallLocked()
}
