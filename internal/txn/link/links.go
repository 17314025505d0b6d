package link

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/transport"
)

// Config holds the dependencies of Links.
type Config struct {
	Router *routing.Router
	// RecordOutcomes receives the outcomes that pass through.
	RecordOutcomes func(...*protocol.Resolution)
	// RequestSeconds receives the duration of each request with prewrites.
	RequestSeconds prometheus.Observer
}

// Links is one node's end of all links. It is safe for concurrent use.
type Links struct {
	config Config
	// outboxes maps a machine's name to its *outbox.
	outboxes sync.Map
	// latencies maps a *routing.Store to an *atomic.Int64 of nanoseconds.
	latencies sync.Map

	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
	// closing excludes additions to goroutines after ctx has ended.
	closing    sync.RWMutex
	goroutines sync.WaitGroup
}

// New returns links, which must be closed before their router.
func New(config Config) *Links {
	links := &Links{config: config}
	links.ctx, links.cancel = context.WithCancel(context.Background())
	return links
}

// Close cancels the requests in flight.
func (l *Links) Close() {
	l.closing.Lock()
	l.cancel()
	l.closing.Unlock()
	l.goroutines.Wait()
}

// startTask runs task on a goroutine, unless the links are closed.
func (l *Links) startTask(task func()) {
	l.closing.RLock()
	defer l.closing.RUnlock()
	if l.ctx.Err() == nil {
		l.goroutines.Go(task)
	}
}

// Serve makes server forward the batches of other gateways.
func (l *Links) Serve(server *transport.Server) {
	protocol.OwnerForwardBatch.Handle(server, func(ctx context.Context, batch *protocol.ForwardedBatch) (*protocol.BatchResults, error) {
		if len(batch.StoreIds) != len(batch.Mutations) {
			return nil, fmt.Errorf("the batch has %d stores and %d lists of mutations", len(batch.StoreIds), len(batch.Mutations))
		}
		return &protocol.BatchResults{Results: l.deliverBatch(ctx, batch)}, nil
	})
	protocol.OwnerForwardNotice.Handle(server, l.deliverNotice)
}

// groupByOwner returns the indexes of the stores that each gateway forwards to. The key nil is this node.
func (l *Links) groupByOwner(storeIDs []uint64) map[*routing.Store][]int {
	indexes := map[*routing.Store][]int{}
	for i, id := range storeIDs {
		var owner *routing.Store
		// A store that has failed may still be reached through one of its peers.
		if store := l.config.Router.GetStore(protocol.NodeID(id)); !store.HasFailed() {
			owner = store.FindForwarder()
		}
		indexes[owner] = append(indexes[owner], i)
	}
	return indexes
}

func selectItems[Item any](items []Item, indexes []int) []Item {
	selected := make([]Item, len(indexes))
	for i, index := range indexes {
		selected[i] = items[index]
	}
	return selected
}

// Prewrite sends a batch, and returns the result of each of its stores within the batch's timeout.
func (l *Links) Prewrite(batch *protocol.ForwardedBatch) []*protocol.PrewriteResult {
	ctx, cancel := context.WithTimeout(l.ctx, time.Duration(batch.TimeoutNanoseconds))
	defer cancel()
	results := make([]*protocol.PrewriteResult, len(batch.StoreIds))
	var calls sync.WaitGroup
	for owner, indexes := range l.groupByOwner(batch.StoreIds) {
		calls.Go(func() {
			part := &protocol.ForwardedBatch{
				Header: batch.Header, StoreIds: selectItems(batch.StoreIds, indexes), Mutations: selectItems(batch.Mutations, indexes),
				EarlierOutcomes: batch.EarlierOutcomes, TimeoutNanoseconds: batch.TimeoutNanoseconds, TickNanoseconds: batch.TickNanoseconds,
			}
			for i, result := range l.forwardBatch(ctx, owner, part) {
				results[indexes[i]] = result
			}
		})
	}
	calls.Wait()
	return results
}

func (l *Links) forwardBatch(ctx context.Context, owner *routing.Store, batch *protocol.ForwardedBatch) []*protocol.PrewriteResult {
	if owner == nil {
		return l.deliverBatch(ctx, batch)
	}
	batch.TimeoutNanoseconds = int64(shortenForNextHop(time.Duration(batch.TimeoutNanoseconds)))
	response, err := routing.Call(ctx, owner, protocol.OwnerForwardBatch, batch)
	if err == nil && len(response.Results) == len(batch.StoreIds) {
		return response.Results
	} else if ctx.Err() != nil {
		return newResults(len(batch.StoreIds), mvcc.StatusPending)
	}
	return newResults(len(batch.StoreIds), mvcc.StatusUnavailable)
}

// shortenForNextHop returns a timeout that leaves time for the way back.
func shortenForNextHop(timeout time.Duration) time.Duration { return timeout - timeout/8 }

func newResults(count int, status mvcc.Status) []*protocol.PrewriteResult {
	results, shared := make([]*protocol.PrewriteResult, count), &protocol.PrewriteResult{Status: status}
	for i := range results {
		results[i] = shared
	}
	return results
}

// Notify sends notice to its stores without waiting.
func (l *Links) Notify(notice *protocol.ForwardedNotice) {
	for owner, indexes := range l.groupByOwner(notice.StoreIds) {
		part := &protocol.ForwardedNotice{
			StoreIds: selectItems(notice.StoreIds, indexes), Outcome: notice.Outcome, LiveStartTs: notice.LiveStartTs, TickNanoseconds: notice.TickNanoseconds,
		}
		if owner == nil {
			l.deliverNotice(part)
		} else {
			routing.Send(owner, protocol.OwnerForwardNotice, part)
		}
	}
}
