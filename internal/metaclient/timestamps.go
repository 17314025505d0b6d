package metaclient

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// With one request in flight, a caller would wait for one and a half round trips on average. More
// requests shorten that on a slow network, and the interval keeps them from adding load on a fast one.
const (
	maxTimestampRequestCount    = 4
	minTimestampRequestInterval = 500 * time.Microsecond
)

// A request costs the meta leader two packets, whatever its count. So where many gateways share the oracle, each has a budget of requests.
const (
	// requestCostPerGateway bounds all gateways together to 4,000 requests a second.
	requestCostPerGateway = 250 * time.Microsecond
	// minPacedRequestCost is about the resolution of timers. Below it, only the round trip spaces the requests.
	minPacedRequestCost = time.Millisecond
	// A gateway that has saved its budget sends requestBurstCount requests without a pause.
	requestBurstCount = 4
	// The calls that it relays for stores wait for deferredCostFactor times the cost of a request, and mostly share one of its own.
	deferredCostFactor = 3
)

// timestampBatch is one request to the oracle for count timestamps, which its callers share.
type timestampBatch struct {
	count uint32
	// creationTime is when the first caller began to wait.
	creationTime time.Time
	// hasSender tells whether a sender has been woken for the batch.
	hasSender bool
	// isUrgent is set once a caller has joined whose call is not relayed for a store.
	isUrgent bool
	// done is closed once first or err is set.
	done  chan struct{}
	first protocol.Timestamp
	err   error
}

// recentTimestamp is a timestamp that covers every write acknowledged before requestTime.
type recentTimestamp struct {
	timestamp   protocol.Timestamp
	requestTime time.Time
}

type timestampBatcher struct {
	hasPending chan struct{}
	// watermarkPeriod is nil before the first response.
	watermarkPeriod atomic.Pointer[WatermarkPeriod]
	abandonmentLog  atomic.Pointer[protocol.AbandonmentLog]
	gatewayCount    atomic.Uint32
	// highest is at least each timestamp that a caller has received.
	highest atomic.Uint64
	// clock is nil before the first response.
	clock atomic.Pointer[clockState]
	// beforeUse is nil, or the argument of SetBeforeTimestampUse.
	beforeUse atomic.Pointer[func()]
	lostTime  lostTimeDetector
	// staleRead is the timestamp that stale reads share until it is too old for one of them.
	staleRead atomic.Pointer[recentTimestamp]

	mutex sync.Mutex
	// pending is the batch that callers join. It has not been sent. Nil if no caller waits for it.
	pending *timestampBatch
	// requestCount is the number of batches that have a sender and no response.
	requestCount    int
	lastRequestTime time.Time
	// debtEnd is when the budget has paid for the requests so far. paceTimer, which may be nil, ends a wait for it.
	debtEnd   time.Time
	paceTimer *time.Timer
	// needsSpares makes the next request ask for spareTimestampCount more than its callers need.
	needsSpares bool
	// The unused timestamps are [nextSpare, spareEnd). They were requested at spareTime.
	nextSpare, spareEnd protocol.Timestamp
	spareTime           time.Time
}

const (
	spareTimestampCount = 256
	maxSpareAge         = 50 * time.Millisecond
)

// TakeSpareTimestamp returns, without waiting, a timestamp that is unique in the cluster but may precede
// writes acknowledged since requestTime. ok is false if none is recent; a later call then finds one.
func (c *Client) TakeSpareTimestamp() (timestamp protocol.Timestamp, requestTime time.Time, ok bool) {
	b := &c.timestamps
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.needsSpares = true
	if b.nextSpare == b.spareEnd || time.Since(b.spareTime) > maxSpareAge {
		return 0, time.Time{}, false
	}
	b.nextSpare++
	return b.nextSpare - 1, b.spareTime, true
}

// GetTimestamp returns a timestamp that is unique in the cluster, and greater than all that were
// issued before the call.
func (c *Client) GetTimestamp(ctx context.Context) (protocol.Timestamp, error) {
	return c.RequestTimestamps(1).Wait(ctx)
}

// PendingTimestamp is the first timestamp of a request whose response may not have arrived.
type PendingTimestamp struct {
	batch *timestampBatch
	index uint32
}

// RequestTimestamps starts GetTimestamp for count consecutive timestamps, so that the caller can work during the round trip.
func (c *Client) RequestTimestamps(count uint32) PendingTimestamp {
	return c.timestamps.joinPendingBatch(count, true)
}

// Wait returns the timestamp once it has arrived.
func (p PendingTimestamp) Wait(ctx context.Context) (protocol.Timestamp, error) {
	select {
	case <-p.batch.done:
		if p.batch.err != nil {
			return 0, p.batch.err
		}
		return p.batch.first + protocol.Timestamp(p.index), nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// GetStaleTimestamp returns a timestamp that covers every write acknowledged more than maxStaleness
// ago. Callers share it, so that replicas have mostly passed its read barrier already. Its age is
// measured on this node's monotonic clock.
func (c *Client) GetStaleTimestamp(ctx context.Context, maxStaleness time.Duration) (protocol.Timestamp, error) {
	// Half of the bound is left for the query's way to and from this node.
	if shared := c.timestamps.staleRead.Load(); shared != nil && time.Since(shared.requestTime) < maxStaleness/2 {
		return shared.timestamp, nil
	}
	requestTime := time.Now()
	timestamp, err := c.GetTimestamp(ctx)
	if err == nil {
		c.timestamps.staleRead.Store(&recentTimestamp{timestamp: timestamp, requestTime: requestTime})
	}
	return timestamp, err
}

// RaiseCatalogWatermark raises the cluster's catalog watermark to at least timestamp.
func (c *Client) RaiseCatalogWatermark(ctx context.Context, timestamp protocol.Timestamp) error {
	_, err := Call(ctx, c, protocol.RaiseCatalogWatermark, &protocol.RaiseCatalogWatermarkRequest{Timestamp: uint64(timestamp)})
	return err
}

// CatalogWatermark returns a value that is at least every watermark whose raise completed before
// the oracle allocated any timestamp that this client has returned.
func (c *Client) CatalogWatermark() protocol.Timestamp {
	return c.GetWatermarkPeriod().Watermark
}

func (b *timestampBatcher) joinPendingBatch(count uint32, isUrgent bool) PendingTimestamp {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pending == nil {
		b.pending = &timestampBatch{done: make(chan struct{}), creationTime: time.Now()}
	}
	b.pending.count += count
	b.pending.isUrgent = b.pending.isUrgent || isUrgent
	b.wakeSenderIfDue()
	return PendingTimestamp{batch: b.pending, index: b.pending.count - count}
}

// failCallers fails the waiting callers and all later ones. The senders have ended. Callers thereby need not
// also wait for the client's context, whose channel has one lock for all of them.
func (b *timestampBatcher) failCallers() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pending == nil {
		b.pending = &timestampBatch{done: make(chan struct{})}
	}
	if b.pending.err == nil {
		b.pending.hasSender, b.pending.err = true, ErrUnavailable
		close(b.pending.done)
	}
}

// wakeSenderIfDue runs with the mutex held, when a caller joins, a request ends or paceTimer fires.
func (b *timestampBatcher) wakeSenderIfDue() {
	if b.pending == nil || b.pending.hasSender || b.requestCount == maxTimestampRequestCount {
		return
	}
	now, cost := time.Now(), time.Duration(b.gatewayCount.Load())*requestCostPerGateway
	if cost <= minPacedRequestCost {
		cost = 0
	}
	debt := max(b.debtEnd.Sub(now), 0)
	delay := debt - (requestBurstCount-1)*cost
	if !b.pending.isUrgent {
		delay = max(delay, deferredCostFactor*cost-now.Sub(b.lastRequestTime))
	}
	if cost > 0 && delay > 0 {
		b.resetPaceTimer(delay)
	} else if b.requestCount == 0 || now.Sub(b.lastRequestTime) >= minTimestampRequestInterval {
		b.pending.hasSender, b.lastRequestTime, b.debtEnd = true, now, now.Add(debt+cost)
		b.requestCount++
		b.hasPending <- struct{}{} // Never blocks: a sender receives before it takes the batch.
	}
}

func (b *timestampBatcher) resetPaceTimer(delay time.Duration) {
	if b.paceTimer != nil {
		b.paceTimer.Reset(delay)
		return
	}
	b.paceTimer = time.AfterFunc(delay, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.wakeSenderIfDue()
	})
}

func (b *timestampBatcher) takePendingBatch() (batch *timestampBatch, spareCount uint32) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.needsSpares {
		spareCount = spareTimestampCount
	}
	batch, b.pending = b.pending, nil
	return batch, spareCount
}

func (b *timestampBatcher) setSpares(first protocol.Timestamp, count uint32, requestTime time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.needsSpares, b.nextSpare, b.spareEnd, b.spareTime = false, first, first+protocol.Timestamp(count), requestTime
}

func (b *timestampBatcher) endRequest(response *protocol.GetTimestampsResponse, count uint32, requestTime time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if response != nil {
		b.clock.Store(cmp.Or(b.clock.Load(), &clockState{}).addResponse(response, requestTime, time.Now()))
		b.recordWatermark(response, requestTime)
		b.highest.Store(max(b.highest.Load(), response.FirstTimestamp+uint64(count)-1))
	}
	b.requestCount--
	b.wakeSenderIfDue()
}

// SetBeforeTimestampUse has call run between the arrival of timestamps and their return to any caller.
func (c *Client) SetBeforeTimestampUse(call func()) { c.timestamps.beforeUse.Store(&call) }

func (c *Client) sendTimestampBatches(requester *timestampRequester) {
	for {
		select {
		case <-c.timestamps.hasPending:
		case <-c.ctx.Done():
			return
		}
		batch, spareCount := c.timestamps.takePendingBatch()
		requestTime := time.Now()
		response, err := requester.request(batch.count+spareCount, batch.creationTime)
		for err == nil && !c.isStore && !c.timestamps.lostTime.accept(protocol.Timestamp(response.FirstTimestamp), time.Now()) {
			timeutil.Sleep(c.ctx, lostTimePollInterval)
			requestTime = time.Now()
			response, err = requester.request(batch.count+spareCount, requestTime)
		}
		if err == nil {
			err = c.fetchAbandonmentLog(response.AbandonmentEpoch)
		}
		if beforeUse := c.timestamps.beforeUse.Load(); beforeUse != nil {
			(*beforeUse)()
		}
		batch.first, batch.err = protocol.Timestamp(response.GetFirstTimestamp()), err
		c.timestamps.endRequest(response, batch.count+spareCount, requestTime)
		if err == nil && spareCount > 0 {
			c.timestamps.setSpares(batch.first+protocol.Timestamp(batch.count), spareCount, requestTime)
		}
		close(batch.done)
	}
}
