package link

import (
	"context"
	"sync"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// outbox holds the next requests to the stores of one machine. They leave together, so that the machine
// wakes once a tick.
type outbox struct {
	links *Links

	mutex        sync.Mutex
	requests     map[*routing.Store]*storeRequest
	lastSendTime time.Time
	// timer, if not nil, fires at dueTime.
	timer   *time.Timer
	dueTime time.Time
}

type storeRequest struct {
	store         *routing.Store
	writes        protocol.BatchWrites
	mutationBytes int
	// waiters is parallel to writes.Prewrites.
	waiters []waiter
	// dueTime is the earliest at which any of its contents should be sent.
	dueTime  time.Time
	sendTime time.Time
}

// waiter is the destination of a prewrite's result.
type waiter struct {
	accept func(index int, result *protocol.PrewriteResult, isFinal bool)
	index  int
}

// updateRequests calls update with the next request to each store. update returns when its addition is due.
func (l *Links) updateRequests(
	storeIDs []uint64, tick time.Duration, update func(index int, request *storeRequest, lastSendTime time.Time) (dueTime time.Time),
) {
	// An outbox whose requests keep their times already has its timer.
	var rescheduled []*outbox
	for i, id := range storeIDs {
		store := l.config.Router.GetStore(protocol.NodeID(id))
		o := l.getOutbox(store.GetMachineName())
		o.mutex.Lock()
		request := o.requests[store]
		if request == nil {
			request = &storeRequest{store: store}
			o.requests[store] = request
		}
		if dueTime := update(i, request, o.lastSendTime); request.dueTime.IsZero() || dueTime.Before(request.dueTime) {
			if request.dueTime = dueTime; len(rescheduled) == 0 || rescheduled[len(rescheduled)-1] != o {
				rescheduled = append(rescheduled, o)
			}
		}
		request.writes.TickNanoseconds = max(request.writes.TickNanoseconds, int64(tick))
		o.mutex.Unlock()
	}
	// Only now, so that a machine's first request does not leave without the others.
	for _, o := range rescheduled {
		o.sendDueRequests()
	}
}

func (l *Links) getOutbox(machineName string) *outbox {
	value, ok := l.outboxes.Load(machineName)
	if !ok {
		value, _ = l.outboxes.LoadOrStore(machineName, &outbox{links: l, requests: map[*routing.Store]*storeRequest{}})
	}
	return value.(*outbox)
}

// sendDueRequests also sets the timer for the other requests.
func (o *outbox) sendDueRequests() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	var nextDueTime time.Time
	now := time.Now()
	for store, request := range o.requests {
		if !request.dueTime.After(now) {
			if delete(o.requests, store); len(request.waiters) > 0 {
				o.lastSendTime = now
			}
			o.links.startTask(func() { o.links.sendRequest(request) })
		} else if nextDueTime.IsZero() || request.dueTime.Before(nextDueTime) {
			nextDueTime = request.dueTime
		}
	}
	if nextDueTime.Equal(o.dueTime) {
		return
	}
	if o.timer != nil {
		o.timer.Stop()
	}
	if o.timer, o.dueTime = nil, nextDueTime; !nextDueTime.IsZero() {
		o.timer = time.AfterFunc(nextDueTime.Sub(now), o.sendDueRequests)
	}
}

func (l *Links) sendRequest(request *storeRequest) {
	store := request.store
	ctx, call := l.ctx, routing.Call[protocol.BatchWrites, protocol.BatchResults]
	request.sendTime = time.Now()
	// No relay passes the callback on. A standby must not call through the owner, which has been silent.
	if !store.HasFailed() && !store.HasRelays() {
		call, ctx = routing.CallDirectly, protocol.OwnerAcceptEarlyResults.Offer(ctx, request.acceptEarlyResults)
	}
	response, err := call(ctx, store, protocol.StoreWriteBatches, &request.writes)
	if len(request.waiters) > 0 {
		l.recordLatency(store, time.Since(request.sendTime))
	}
	if results := response.GetResults(); err == nil && len(results) == len(request.waiters) {
		request.passResults(results, time.Since(request.sendTime), true)
	} else {
		request.passResults(newResults(len(request.waiters), mvcc.StatusUnavailable), 0, true)
	}
}

func (r *storeRequest) acceptEarlyResults(_ context.Context, early *protocol.BatchResults) (*protocol.BatchResults, error) {
	if len(early.Results) == len(r.waiters) {
		r.passResults(early.Results, time.Since(r.sendTime), false)
	}
	return &protocol.BatchResults{}, nil
}

// passResults gives each waiter its result. latency is 0 if the store has not answered.
func (r *storeRequest) passResults(results []*protocol.PrewriteResult, latency time.Duration, isFinal bool) {
	for _, result := range results {
		result.StoreLatencyNanoseconds = int64(latency)
	}
	for i, w := range r.waiters {
		w.accept(w.index, results[i], isFinal)
	}
}
