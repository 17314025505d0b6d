package routing

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/syncutil"
	"tessel/internal/transport"
)

var (
	errNoAddress    = fmt.Errorf("%w: the store's address is unknown", transport.ErrNotSent)
	errFailed       = fmt.Errorf("%w: the store has failed, and has not answered a ping since", transport.ErrNotSent)
	errUnresponsive = errors.New("the store does not respond")
)

// StoreError reports a call that got no response, or failed for a reason that is local to the store.
// It may have run, unless it wraps transport.ErrNotSent.
type StoreError struct {
	NodeID protocol.NodeID
	Cause  error
}

func (e *StoreError) Error() string { return fmt.Sprintf("store %d: %v", e.NodeID, e.Cause) }

func (e *StoreError) Unwrap() error { return e.Cause }

// callScope is the lifetime of the calls that start between two failed pings.
type callScope struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// Store is the destination of a Call. A router has one for each node ID.
type Store struct {
	ID protocol.NodeID

	router *Router
	// gateway is nil for a store.
	gateway atomic.Pointer[protocol.Node]
	// owners is nil before its first use.
	owners atomic.Pointer[machineOwners]
	scope  atomic.Pointer[callScope]
	// hasFailed is set from a failed call or ping until the next answered ping.
	hasFailed atomic.Bool
	// isAwaited is set by work that needs the store while hasFailed is set, and cleared by the next ping.
	isAwaited atomic.Bool
	callCount atomic.Int64
	// hasResponded is set by each response, and cleared by the monitor.
	hasResponded atomic.Bool
	isPinging    atomic.Bool
	pingState    pingState
	// relays, if not nil, forward the messages while the store has failed or is suspected.
	relays           atomic.Pointer[relayList]
	relayFailureTime atomic.Pointer[time.Time]
	// overduePing cancels a ping that has been silent for timeouts.DeposedStoreSilenceIntervalCount, and is otherwise nil.
	overduePing atomic.Pointer[context.CancelFunc]
	// relayScope is that of the relayed calls.
	relayScope atomic.Pointer[callScope]
	// stallProbe is nil unless such a ping is in flight.
	stallProbe atomic.Pointer[stallProbe]
	// nextPingTime is nil until such a ping has been answered.
	nextPingTime atomic.Pointer[time.Time]
	// recoveryEndTime is nil until the node has stalled.
	recoveryEndTime atomic.Pointer[time.Time]
	// hedgePauseEndTime is nil until a hedge to the store has been late.
	hedgePauseEndTime atomic.Pointer[time.Time]
	// smallHedgePauseEndTime is the same for the hedges of a ReplicaRace.
	smallHedgePauseEndTime atomic.Pointer[time.Time]
	// lossCount is the number of consecutive reads that a hedge has answered first.
	lossCount atomic.Int64
	// avoidance is nil until the store has been slow.
	avoidance atomic.Pointer[avoidance]
	// deliveryMutex guards deliveries, the latest window, and the retries of all windows.
	deliveryMutex sync.Mutex
	deliveries    *deliveryWindow
	// redeliveries fires after each answer to a call of Deliver. The holder of redeliveryTurn makes the next attempt without one.
	redeliveries   syncutil.Broadcast
	redeliveryTurn syncutil.Semaphore
}

// GetStore returns the store with the ID.
func (r *Router) GetStore(id protocol.NodeID) *Store {
	value, ok := r.stores.Load(id)
	if !ok {
		store := &Store{ID: id, router: r, redeliveryTurn: syncutil.NewSemaphore(1)}
		store.scope.Store(r.newCallScope())
		store.relayScope.Store(r.newCallScope())
		value, _ = r.stores.LoadOrStore(id, store)
	}
	return value.(*Store)
}

func (s *Store) resolveAddress() (address string, ok bool) {
	if address, ok = s.router.meta.ResolveStore(s.ID); ok {
		return address, true
	}
	if s.gateway.Load() == nil {
		s.gateway.CompareAndSwap(nil, s.router.findGatewayNode(s.ID))
	}
	return s.gateway.Load().GetPeerAddress(), s.gateway.Load() != nil
}

// ListHealthyStores returns the stores that neither this router nor meta suspects.
func (r *Router) ListHealthyStores() (stores []*Store) {
	for _, entry := range *r.meta.GetDirectory() {
		if store := r.GetStore(entry.ID()); store.isHealthy() {
			stores = append(stores, store)
		}
	}
	return stores
}

func (r *Router) newCallScope() *callScope {
	ctx, cancel := context.WithCancel(r.ctx)
	return &callScope{ctx: ctx, cancel: cancel}
}

// Call calls a method of store. It returns a *StoreError if the store is unreachable or stops
// responding, ctx's error if ctx ends, and a *transport.RemoteError if the handler fails.
func Call[Request, Response any](
	ctx context.Context, store *Store, method transport.Method[Request, Response], request *Request,
) (*Response, error) {
	if relays := store.getRelays(); relays != nil {
		return callThroughRelays(ctx, store, relays, method, request)
	}
	return callThroughOwner(ctx, store, method, request)
}

// callThroughOwner leaves the monitoring of the store to its owner.
func callThroughOwner[Request, Response any](
	ctx context.Context, store *Store, method transport.Method[Request, Response], request *Request,
) (*Response, error) {
	owner := store.FindForwarder()
	if owner == nil || store.hasFailed.Load() {
		return CallDirectly(ctx, store, method, request)
	}
	response, err := forwardCall(ctx, store, owner, method, request)
	if errors.Is(err, errRelayFailed) {
		store.hasFailed.Store(true)
	}
	return response, err
}

// CallDirectly is Call for a gateway that acts as the store's owner.
func CallDirectly[Request, Response any](
	ctx context.Context, store *Store, method transport.Method[Request, Response], request *Request,
) (*Response, error) {
	address, ok := store.resolveAddress()
	if !ok {
		store.router.meta.LoadStore(ctx, store.ID)
		address, ok = store.resolveAddress()
	}
	if !ok {
		return nil, &StoreError{NodeID: store.ID, Cause: errNoAddress}
	}
	if store.hasFailed.Load() {
		// Until it answers a ping, a call would only wait for another timeout, and add to an overload.
		store.isAwaited.Store(true)
		return nil, &StoreError{NodeID: store.ID, Cause: errFailed}
	}
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(store.scope.Load().ctx, cancel)()
	store.callCount.Add(1)
	defer store.callCount.Add(-1)

	response, err := method.ToNode(uint64(store.ID)).Call(callCtx, store.router.transport, address, request)
	if _, isRemote := errors.AsType[*transport.RemoteError](err); err == nil || isRemote {
		store.hasResponded.Store(true)
		return response, err
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if failure, isCallback := errors.AsType[*transport.CallbackError](err); isCallback && callCtx.Err() == nil {
		return nil, failure.Cause
	}
	if callCtx.Err() != nil {
		err = errUnresponsive
	}
	store.hasFailed.Store(true)
	return nil, &StoreError{NodeID: store.ID, Cause: err}
}

// IsCalledDirectly reports whether calls to the store pass through no other node, so that Send reaches it too.
func (s *Store) IsCalledDirectly() bool { return !s.hasFailed.Load() && s.FindForwarder() == nil }

// Send queues a one-way message on a direct connection. It may be lost.
func Send[Message any](store *Store, stream transport.Stream[Message], message *Message) {
	if relays := store.getRelays(); relays == nil {
		sendDirectly(store, stream, message)
	} else if streamID, payload, err := stream.EncodeMessage(message); err == nil {
		sendDirectly(relays.first, protocol.RelayMessages, &protocol.RelayRequest{NodeId: uint64(store.ID), MethodId: streamID, Request: payload})
	}
}

func sendDirectly[Message any](store *Store, stream transport.Stream[Message], message *Message) {
	if address, ok := store.resolveAddress(); ok {
		stream.ToNode(uint64(store.ID)).Send(store.router.transport, address, message)
	}
}

// isReachable reports whether a call to the store has a chance to succeed.
func (s *Store) isReachable() bool {
	_, hasAddress := s.resolveAddress()
	return hasAddress && !s.hasFailed.Load()
}

// isHealthy reports whether neither this router nor meta suspects the store.
func (s *Store) isHealthy() bool {
	return !s.hasFailed.Load() && (s.IsGateway() || s.router.meta.FindStore(s.ID).GetIsLive())
}
