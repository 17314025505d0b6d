package routing

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

const (
	// monitorInterval is how often the router looks for stores to ping.
	monitorInterval = 100 * time.Millisecond
	// pingTimeout is how long a store may take to answer a ping before its calls are canceled.
	pingTimeout = 700 * time.Millisecond
	// suspectPingTimeout applies instead to a store that the router's failure detector suspects.
	suspectPingTimeout = 100 * time.Millisecond
)

var (
	errNoAddress    = fmt.Errorf("%w: the store's address is unknown", transport.ErrNotSent)
	errUnresponsive = errors.New("the store does not respond")
)

// StoreError reports a call that got no response. It may have run, unless it wraps transport.ErrNotSent.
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
	scope  atomic.Pointer[callScope]
	// hasFailed is set from a failed call or ping until the next answered ping.
	hasFailed atomic.Bool
	callCount atomic.Int64
	// hasResponded is set by each response, and cleared by the monitor.
	hasResponded atomic.Bool
	isPinging    atomic.Bool
	// avoidance is nil until the store has been slow.
	avoidance atomic.Pointer[avoidance]
}

// GetStore returns the store with the ID.
func (r *Router) GetStore(id protocol.NodeID) *Store {
	value, ok := r.stores.Load(id)
	if !ok {
		store := &Store{ID: id, router: r}
		store.scope.Store(r.newCallScope())
		value, _ = r.stores.LoadOrStore(id, store)
	}
	return value.(*Store)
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
	address, ok := store.router.meta.ResolveStore(store.ID)
	if !ok {
		return nil, &StoreError{NodeID: store.ID, Cause: errNoAddress}
	}
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(store.scope.Load().ctx, cancel)()
	store.callCount.Add(1)
	defer store.callCount.Add(-1)

	response, err := method.Call(callCtx, store.router.transport, address, request)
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

// Send queues a one-way message for store. It may be lost.
func Send[Message any](store *Store, stream transport.Stream[Message], message *Message) {
	if address, ok := store.router.meta.ResolveStore(store.ID); ok {
		stream.Send(store.router.transport, address, message)
	}
}

// isReachable reports whether a call to the store has a chance to succeed.
func (s *Store) isReachable() bool {
	_, hasAddress := s.router.meta.ResolveStore(s.ID)
	return hasAddress && !s.hasFailed.Load()
}

// isHealthy reports whether neither this router nor meta suspects the store.
func (s *Store) isHealthy() bool {
	return !s.hasFailed.Load() && s.router.meta.FindStore(s.ID).GetIsLive()
}

// monitorStores pings the stores that have failed, and those whose calls have had no response for
// a whole interval.
func (r *Router) monitorStores() {
	for timeutil.SleepUntilTick(r.ctx, monitorInterval) {
		for _, value := range r.stores.Range {
			store := value.(*Store)
			isSilent := !store.hasResponded.Swap(false) && store.callCount.Load() > 0
			if (isSilent || store.hasFailed.Load()) && store.isPinging.CompareAndSwap(false, true) {
				r.goroutines.Go(store.ping)
			}
		}
	}
}

func (s *Store) ping() {
	defer s.isPinging.Store(false)
	address, ok := s.router.meta.ResolveStore(s.ID)
	if ok {
		timeout := pingTimeout
		// A store that has failed gets the full time again, so that a slow one can recover.
		if isSuspected := s.router.isSuspected.Load(); isSuspected != nil && (*isSuspected)(s.ID) && !s.hasFailed.Load() {
			timeout = suspectPingTimeout
		}
		ctx, cancel := context.WithTimeout(s.router.ctx, timeout)
		defer cancel()
		response, err := protocol.PingStore.Call(ctx, s.router.transport, address, &protocol.PingStoreRequest{})
		ok = err == nil && !response.IsDiskStalled
	}
	s.hasFailed.Store(!ok)
	if !ok {
		s.scope.Swap(s.router.newCallScope()).cancel()
	}
}
