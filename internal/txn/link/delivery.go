package link

import (
	"context"
	"slices"
	"sync"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/syncutil"
)

// noticeTickCount is the number of ticks for which a notice waits for a prewrite to its store.
const noticeTickCount = 3

// delivery collects the results of one forwarded batch.
type delivery struct {
	deadline time.Time
	done     syncutil.Signal

	mutex        sync.Mutex
	results      []*protocol.PrewriteResult
	pendingCount int
}

func (d *delivery) setResult(index int, result *protocol.PrewriteResult) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.results[index] = result
	if d.pendingCount--; d.pendingCount == 0 {
		d.done.Notify()
	}
}

// deliverBatch queues the prewrites for their stores, and waits for the results until the batch's timeout.
func (l *Links) deliverBatch(ctx context.Context, batch *protocol.ForwardedBatch) []*protocol.PrewriteResult {
	count, tick := len(batch.StoreIds), time.Duration(batch.TickNanoseconds)
	d := &delivery{
		deadline: time.Now().Add(time.Duration(batch.TimeoutNanoseconds)), done: syncutil.NewSignal(),
		results: newResults(count, mvcc.StatusPending), pendingCount: count,
	}
	// The batches of a single gateway are a tick apart already.
	var interval time.Duration
	if l.config.Router.HasSharedStores() {
		interval = tick
	}
	header, prewrites := batch.GetHeader(), make([]protocol.Prewrite, count)
	l.updateRequests(batch.StoreIds, tick, func(i int, request *storeRequest, lastSendTime time.Time) time.Time {
		prewrite := &prewrites[i]
		prewrite.StartTs, prewrite.PrimaryKey, prewrite.Mutations = header.GetStartTs(), header.GetPrimaryKey(), batch.Mutations[i]
		prewrite.ExpiryTs, prewrite.Priority = header.GetExpiryTs(), header.GetPriority()
		request.writes.Prewrites, request.waiters = append(request.writes.Prewrites, prewrite), append(request.waiters, waiter{d, i})
		request.writes.Outcomes = append(request.writes.Outcomes, batch.EarlierOutcomes...)
		return lastSendTime.Add(interval)
	})
	ctx, cancel := context.WithDeadline(ctx, d.deadline)
	defer cancel()
	d.done.Wait(ctx)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.results)
}

func (l *Links) deliverNotice(notice *protocol.ForwardedNotice) {
	tick := time.Duration(notice.TickNanoseconds)
	if notice.Outcome != nil {
		l.config.RecordOutcomes(notice.Outcome)
	}
	dueTime := time.Now().Add(noticeTickCount * tick)
	l.updateRequests(notice.StoreIds, tick, func(_ int, request *storeRequest, _ time.Time) time.Time {
		if notice.Outcome != nil {
			request.writes.Outcomes = append(request.writes.Outcomes, notice.Outcome)
		} else {
			request.writes.LiveStartTimestamps = append(request.writes.LiveStartTimestamps, notice.LiveStartTs)
		}
		return dueTime
	})
}
