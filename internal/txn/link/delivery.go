package link

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/syncutil"
)

const (
	// noticeTickCount is the number of ticks for which a notice waits for a prewrite to its store.
	noticeTickCount = 3
	// An owner collects results for one gateway for a tick/reportsPerTick before it reports them, and at least for minReportDelay.
	reportsPerTick, minReportDelay = 4, 8 * time.Millisecond
)

// delivery collects the results of one forwarded batch. The mutex of its reporter guards all fields but done.
type delivery struct {
	batch        *protocol.ForwardedBatch
	results      []*protocol.PrewriteResult
	pendingCount int
	done         syncutil.Signal
	// unreported is nil unless the delivery is among its reporter's changed ones.
	unreported *protocol.BatchProgress
}

// reporter sends one gateway the results of its unfinished deliveries. A report may be lost, so the response repeats it.
type reporter struct {
	links     *Links
	gatewayID protocol.NodeID

	mutex   sync.Mutex
	changed []*delivery
}

// handleBatch delivers the batch of another gateway, and returns when all its stores have answered or ctx has ended.
func (l *Links) handleBatch(ctx context.Context, batch *protocol.ForwardedBatch) (*protocol.BatchResults, error) {
	count := len(batch.StoreIds)
	if count != len(batch.Mutations) {
		return nil, fmt.Errorf("the batch has %d stores and %d lists of mutations", count, len(batch.Mutations))
	}
	value, isKnown := l.reporters.Load(batch.GatewayId)
	if !isKnown {
		value, _ = l.reporters.LoadOrStore(batch.GatewayId, &reporter{links: l, gatewayID: protocol.NodeID(batch.GatewayId)})
	}
	r, d := value.(*reporter), &delivery{batch: batch, results: newResults(count, mvcc.StatusPending), pendingCount: count, done: syncutil.NewSignal()}
	r.mutex.Lock()
	r.markChangedLocked(d) // Even an empty report tells the gateway that the owner runs.
	r.mutex.Unlock()
	l.queuePrewrites(batch, func(index int, result *protocol.PrewriteResult, isFinal bool) { r.addResult(d, index, result, isFinal) })
	if count > 0 && !d.done.Wait(ctx) {
		return nil, ctx.Err()
	}
	return &protocol.BatchResults{Results: d.results}, nil
}

func (r *reporter) addResult(d *delivery, index int, result *protocol.PrewriteResult, isFinal bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isFinal {
		d.results[index] = result
		if d.pendingCount--; d.pendingCount == 0 {
			d.done.Notify()
			return
		}
	}
	r.markChangedLocked(d)
	d.unreported.StoreIds, d.unreported.Results = append(d.unreported.StoreIds, d.batch.StoreIds[index]), append(d.unreported.Results, result)
}

func (r *reporter) markChangedLocked(d *delivery) {
	if d.unreported != nil {
		return
	}
	d.unreported = &protocol.BatchProgress{StartTs: d.batch.Header.GetStartTs()}
	if r.changed = append(r.changed, d); len(r.changed) == 1 {
		time.AfterFunc(max(time.Duration(d.batch.TickNanoseconds)/reportsPerTick, minReportDelay), r.sendReport)
	}
}

func (r *reporter) sendReport() {
	report := &protocol.OwnerReport{OwnerId: uint64(r.links.gatewayID)}
	r.mutex.Lock()
	for _, d := range r.changed {
		if d.pendingCount > 0 {
			report.Batches = append(report.Batches, d.unreported)
		}
		d.unreported = nil
	}
	r.changed = nil
	r.mutex.Unlock()
	if gateway := r.links.config.Router.FindGateway(r.gatewayID); gateway != nil && len(report.Batches) > 0 {
		routing.Send(gateway, protocol.GatewayAcceptReport, report)
	}
}

func newResults(count int, status mvcc.Status) []*protocol.PrewriteResult {
	return slices.Repeat([]*protocol.PrewriteResult{{Status: status}}, count)
}

// queuePrewrites adds the prewrites of batch to the next requests of their stores. Each gets one final result, and possibly earlier ones.
func (l *Links) queuePrewrites(batch *protocol.ForwardedBatch, accept func(index int, result *protocol.PrewriteResult, isFinal bool)) {
	tick, now := Tick{Duration: time.Duration(batch.TickNanoseconds), IsAligned: batch.IsAligned, ClockOffset: l.config.GetClockOffset()}, time.Now()
	// The batches of a single gateway are a tick apart already.
	isPaced := l.config.Router.HasSharedStores()
	header, prewrites := batch.GetHeader(), make([]protocol.Prewrite, len(batch.StoreIds))
	l.updateRequests(batch.StoreIds, tick.Duration, func(i int, request *storeRequest, lastSendTime time.Time) time.Time {
		prewrite := &prewrites[i]
		prewrite.StartTs, prewrite.PrimaryKey, prewrite.Mutations = header.GetStartTs(), header.GetPrimaryKey(), batch.Mutations[i]
		prewrite.ExpiryTs, prewrite.Priority = header.GetExpiryTs(), header.GetPriority()
		request.writes.Prewrites, request.waiters = append(request.writes.Prewrites, prewrite), append(request.waiters, waiter{accept, i})
		request.writes.Outcomes = append(request.writes.Outcomes, batch.EarlierOutcomes...)
		request.writes.TimeoutNanoseconds = max(request.writes.TimeoutNanoseconds, batch.TimeoutNanoseconds)
		if request.mutationBytes += len(prewrite.Mutations); !isPaced {
			return lastSendTime
		}
		return tick.getRequestTime(lastSendTime, now, l.getSmoothedLatency(request.store), request.mutationBytes)
	})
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
