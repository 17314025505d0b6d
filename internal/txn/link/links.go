package link

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/transport"
)

// Config holds the dependencies of Links.
type Config struct {
	Router *routing.Router
	// GetClockOffset returns Tick.ClockOffset.
	GetClockOffset func() time.Duration
	// RecordOutcomes receives the outcomes that pass through.
	RecordOutcomes func(...*protocol.Resolution)
	// RequestSeconds receives the duration of each request with prewrites.
	RequestSeconds prometheus.Observer
	// StandbyPrewrites counts the prewrites that are sent again through a standby.
	StandbyPrewrites prometheus.Counter
}

// Links is one node's end of all links. It is safe for concurrent use.
type Links struct {
	config Config
	// gatewayID is 0 unless the links are a gateway's.
	gatewayID protocol.NodeID
	// prewrites maps the start_ts of a batch of this gateway to its *prewriteCall, and reporters another gateway's ID to its *reporter.
	prewrites, reporters sync.Map
	// outboxes maps a machine's name to its *outbox.
	outboxes sync.Map
	// latencies maps a *routing.Store to an *atomic.Int64 of nanoseconds.
	latencies    sync.Map
	ownerSilence silenceEstimator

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

// Serve makes server, which is that of the gateway with gatewayID, forward the batches of other gateways. It must precede all other calls.
func (l *Links) Serve(server *transport.Server, gatewayID protocol.NodeID) {
	l.gatewayID = gatewayID
	protocol.OwnerForwardBatch.Handle(server, l.handleBatch)
	protocol.GatewayAcceptReport.Handle(server, l.acceptReport)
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

// Notify sends notice to its stores without waiting.
func (l *Links) Notify(notice *protocol.ForwardedNotice) {
	for owner, indexes := range l.groupByOwner(notice.StoreIds) {
		part := &protocol.ForwardedNotice{
			StoreIds: selectItems(notice.StoreIds, indexes), Outcome: notice.Outcome, LiveStartTs: notice.LiveStartTs, TickNanoseconds: notice.TickNanoseconds,
		}
		if owner == nil {
			l.deliverNotice(part)
		} else {
			routing.Send(owner, protocol.OwnerForwardNotice.Within(time.Duration(notice.TickNanoseconds)/2), part)
		}
	}
}
