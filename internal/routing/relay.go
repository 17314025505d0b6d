package routing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/transport"
)

// No election ends a partition that separates a leader from a router but not from its followers. The
// router then sends its calls through one of those followers.

// relayRetryDelay separates the attempts to find a relay for one store. Meanwhile, calls go to the
// followers themselves, whose rejections name a new leader.
const relayRetryDelay = 100 * time.Millisecond

// maxRelayCount bounds the relays that one call tries, and maxRelayCandidateCount those of all calls.
const maxRelayCount, maxRelayCandidateCount = 3, 8

var (
	errRelayFailed = errors.New("the node that forwards its calls cannot reach it")
	errDeposed     = errors.New("the store has failed, and one of its regions has elected another leader")
)

// forwardCall has relay, a store or a gateway, make the call. Its error wraps errRelayFailed if only store has failed.
func forwardCall[Request, Response any](
	ctx context.Context, store, relay *Store, method transport.Method[Request, Response], request *Request,
) (*Response, error) {
	methodID, payload, err := method.EncodeRequest(request)
	if err != nil {
		return nil, err
	}
	relayRequest := &protocol.RelayRequest{NodeId: uint64(store.ID), MethodId: methodID, Request: payload}
	relayed, err := callThroughOwner(ctx, relay, protocol.RelayCalls[method.GetClass()], relayRequest)
	if _, isStoreError := errors.AsType[*StoreError](err); isStoreError {
		return nil, &StoreError{NodeID: store.ID, Cause: fmt.Errorf("its relay has failed: %s", err.Error())}
	} else if err != nil {
		return nil, err
	} else if !relayed.IsAnswered {
		return nil, &StoreError{NodeID: store.ID, Cause: errRelayFailed}
	}
	return method.DecodeResponse(relayed.Response)
}

// relayList has the stores that may forward the messages for one store. It is immutable, and the first is in use.
type relayList struct {
	first *Store
	rest  *relayList
}

// getRelays returns nil unless the messages for s go through another store.
func (s *Store) getRelays() *relayList {
	if relays := s.relays.Load(); relays != nil && (s.hasFailed.Load() || s.isSuspected()) {
		return relays
	}
	return nil
}

// HasRelays reports whether Call would send its request through another store.
func (s *Store) HasRelays() bool { return s.getRelays() != nil }

// chooseRelays reports whether s, which has failed or is suspected, has relays. If it has none, it takes them from candidateIDs.
func (s *Store) chooseRelays(candidateIDs []protocol.NodeID) bool {
	if s.isAwaited.Store(true); s.relays.Load() != nil {
		return true
	} else if failureTime := s.relayFailureTime.Load(); failureTime != nil && time.Since(*failureTime) < relayRetryDelay {
		return false
	}
	var relays *relayList
	candidates := s.selectRelayCandidates(candidateIDs, func(candidate *Store) bool { return candidate.isReachable() && !candidate.isSuspected() })
	for _, candidate := range candidates[:min(len(candidates), maxRelayCount)] {
		relays = &relayList{first: candidate, rest: relays}
	}
	s.relays.Store(relays)
	return relays != nil
}

// selectRelayCandidates returns, in random order, up to maxRelayCandidateCount of candidateIDs that satisfy isUsable. All
// routers select the same ones for s: each costs it a TLS handshake, and it may be failing because it has no time.
func (s *Store) selectRelayCandidates(candidateIDs []protocol.NodeID, isUsable func(*Store) bool) (candidates []*Store) {
	// The IDs are random, so those nearest to the store's differ from store to store.
	for _, id := range slices.SortedFunc(slices.Values(candidateIDs), func(a, b protocol.NodeID) int { return cmp.Compare(a^s.ID, b^s.ID) }) {
		if candidate := s.router.GetStore(id); isUsable(candidate) {
			if candidates = append(candidates, candidate); len(candidates) == maxRelayCandidateCount {
				break
			}
		}
	}
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return candidates
}

// chooseRelayedVoter returns a voter that has relays, if the router's failure detector suspects most voters of region,
// and otherwise nil. A local replica is then as cut off as the router.
func (r *Router) chooseRelayedVoter(region *Region, attempt int) *Store {
	var suspected []*Store
	for _, id := range region.Voters {
		if voter := r.GetStore(id); voter.isSuspected() {
			suspected = append(suspected, voter)
		}
	}
	if 2*len(suspected) <= len(region.Voters) {
		return nil
	}
	var candidateIDs []protocol.NodeID
	for _, store := range r.ListHealthyStores() {
		if !slices.Contains(region.Voters, store.ID) && store.ID != r.detector.Load().NodeID {
			candidateIDs = append(candidateIDs, store.ID)
		}
	}
	if voter := suspected[attempt%len(suspected)]; voter.chooseRelays(candidateIDs) {
		return voter
	}
	return nil
}

// callThroughRelays tries one relay after another, because the partition may separate some of them from store too.
func callThroughRelays[Request, Response any](
	ctx context.Context, store *Store, relays *relayList, method transport.Method[Request, Response], request *Request,
) (*Response, error) {
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(store.relayScope.Load().ctx, cancel)()
	for ; relays != nil; relays = relays.rest {
		response, err := forwardCall(callCtx, store, relays.first, method, request)
		if err != nil && callCtx.Err() != nil && ctx.Err() == nil {
			return nil, &StoreError{NodeID: store.ID, Cause: errDeposed}
		} else if _, isStoreError := errors.AsType[*StoreError](err); !isStoreError {
			return response, err
		}
		store.relays.CompareAndSwap(relays, relays.rest)
	}
	store.relayFailureTime.Store(new(time.Now()))
	return nil, &StoreError{NodeID: store.ID, Cause: errRelayFailed}
}

// ServeRelay makes server forward the calls and messages of other routers.
func (r *Router) ServeRelay(server *transport.Server) {
	protocol.RelayMessages.Handle(server, func(request *protocol.RelayRequest) {
		sendDirectly(r.GetStore(protocol.NodeID(request.NodeId)), transport.NewOpaqueStream(request.MethodId), new(transport.Payload(request.Request)))
	})
	for class, method := range protocol.RelayCalls {
		method.Handle(server, func(ctx context.Context, request *protocol.RelayRequest) (*protocol.RelayResponse, error) {
			return r.relayCall(ctx, class, request)
		})
	}
}

// relayFunc makes the call of another router, with the errors of CallDirectly.
type relayFunc func(ctx context.Context, store *Store, request transport.Payload) (*transport.Payload, error)

// InterceptRelayedCalls makes call replace CallDirectly for the calls of method that the router forwards.
func InterceptRelayedCalls[Request, Response any](
	r *Router, method transport.Method[Request, Response], call func(context.Context, *Store, *Request) (*Response, error),
) {
	r.interceptors.Store(method.GetID(), relayFunc(func(ctx context.Context, store *Store, payload transport.Payload) (*transport.Payload, error) {
		return method.ServeOpaque(ctx, payload, func(ctx context.Context, request *Request) (*Response, error) { return call(ctx, store, request) })
	}))
}

func (r *Router) relayCall(ctx context.Context, class transport.Class, request *protocol.RelayRequest) (*protocol.RelayResponse, error) {
	store := r.GetStore(protocol.NodeID(request.NodeId))
	if store.isSuspected() {
		return &protocol.RelayResponse{}, nil
	}
	if protocol.RelayOutcomes.IsOffered(ctx) {
		ctx = protocol.RelayOutcomes.Offer(ctx, protocol.RelayOutcomes.Call)
	}
	var response *transport.Payload
	var err error
	if intercept, isFound := r.interceptors.Load(request.MethodId); isFound {
		response, err = intercept.(relayFunc)(ctx, store, request.Request)
	} else {
		response, err = CallDirectly(ctx, store, transport.NewOpaqueMethod(request.MethodId, class), new(transport.Payload(request.Request)))
	}
	// A call that an interceptor shares is canceled when the gateway stops, which may precede the end of its connections.
	if _, isStoreError := errors.AsType[*StoreError](err); isStoreError || errors.Is(err, context.Canceled) && ctx.Err() == nil {
		return &protocol.RelayResponse{}, nil
	} else if err != nil {
		return nil, err
	}
	return &protocol.RelayResponse{IsAnswered: true, Response: *response}, nil
}
