// Package outcome finds out whether the transactions whose locks a node meets have committed.
//
// The outcome record in the region of a transaction's primary key is the only authority. What it says about a member never
// changes, so any node may cache it and pass it on. An open outcome is complete only through the timestamp that it names.
// To spare that region, a Finder tries its cache, the caller of the current request, its owner and the gateway that runs the commit.
package outcome

import (
	"context"
	"sync"

	"tessel/internal/metaclient"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/syncutil"
	"tessel/internal/timeouts"
	"tessel/internal/transport"
	"tessel/internal/txn/command"
)

// Finder is one node's source of outcomes. It is safe for concurrent use.
type Finder struct {
	Cache
	meta     *metaclient.Client
	router   *routing.Router
	commands *command.Client
	// gatewayID is 0 unless the finder is a gateway's, and ownStore is nil unless it is a store's.
	gatewayID protocol.NodeID
	ownStore  *routing.Store
	// runningBatches maps a start_ts to its *Progress.
	runningBatches sync.Map
	// sharedCalls maps a sharedCallKey to a channel that is closed when that call has ended.
	sharedCalls sync.Map
	// decisionLatency is that of the gateway's own decisions, and gatewayLatency that of its look-ups at other gateways.
	decisionLatency, gatewayLatency latencyTracker
	decideAttempts                  decideTable
	lookUpQueues                    lookUpQueueTable
	// lateLookUpSlot is held by completeLateDecisions.
	lateLookUpSlot syncutil.Semaphore
}

// NewFinder returns a finder with an empty cache.
func NewFinder(meta *metaclient.Client, commands *command.Client) *Finder {
	return &Finder{meta: meta, router: commands.Router, commands: commands, lateLookUpSlot: syncutil.NewSemaphore(1)}
}

// GetGatewayID returns the ID that was passed to Serve, or 0.
func (f *Finder) GetGatewayID() protocol.NodeID { return f.gatewayID }

// Serve makes a gateway's server answer for its running commits, and find outcomes for its stores.
// When a gateway dies, thousands of stores ask for its last few batches, and their owners ask once each.
// It must precede all other calls.
func (f *Finder) Serve(server *transport.Server, gatewayID protocol.NodeID) {
	f.gatewayID = gatewayID
	routing.InterceptRelayedCalls(f.router, protocol.StoreReadOutcomes, f.forwardLookUp)
	protocol.GatewayReadBatches.Handle(server, f.handleReadBatches)
	protocol.OwnerLookUpOutcomes.Handle(server, func(ctx context.Context, request *protocol.OutcomesRequest) (*protocol.OutcomesResponse, error) {
		transactions, err := mvcc.ParseTransactions(request.GetTransactions())
		if err != nil {
			return nil, err
		}
		outcomes, err := f.LookUp(ctx, transactions, protocol.Timestamp(request.ReadTs))
		return Encode(outcomes), err
	})
	protocol.OwnerDecideOutcomes.Handle(server, func(ctx context.Context, request *protocol.DecisionsRequest) (*protocol.OutcomesResponse, error) {
		transactions, err := mvcc.ParseTransactions(request.GetTransactions())
		if err != nil {
			return nil, err
		}
		// The store needs the other outcomes before its own timeout. Those that fail are pending.
		ctx, cancel := context.WithTimeout(ctx, timeouts.DecideTimeout/2)
		defer cancel()
		return Encode(f.decideAttempts.decideShared(ctx, transactions, protocol.Timestamp(request.CurrentTs), f.Decide)), nil
	})
}

// UseOwnerOf makes the finder that of a store, which asks its owner for outcomes if it has one. It must precede all other calls.
func (f *Finder) UseOwnerOf(storeID protocol.NodeID) { f.ownStore = f.router.GetStore(storeID) }

func (f *Finder) findOwner() *routing.Store {
	if f.ownStore == nil {
		return nil
	}
	return f.ownStore.FindOwner()
}
