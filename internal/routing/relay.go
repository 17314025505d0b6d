package routing

import (
	"context"
	"errors"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/transport"
)

// No election ends a partition that separates a leader from a router but not from its followers. The
// router then sends its calls through one of those followers.

// relayRetryDelay separates the attempts to find a relay for one store. Meanwhile, calls go to the
// followers themselves, whose rejections name a new leader.
const relayRetryDelay = 100 * time.Millisecond

var errRelayFailed = errors.New("its relay cannot reach it either")

// chooseRelay reports whether calls to s, which has failed and leads region, go through another store.
func (s *Store) chooseRelay(region *Region) bool {
	if s.isAwaited.Store(true); s.relay.Load() != nil {
		return true
	} else if failureTime := s.relayFailureTime.Load(); failureTime != nil && time.Since(*failureTime) < relayRetryDelay || s.isSuspected() {
		return false
	}
	for range region.Voters {
		if voter := s.router.GetStore(region.Voters[s.relayTurn.Add(1)%uint64(len(region.Voters))]); voter.isReachable() {
			s.relay.Store(voter)
			return true
		}
	}
	return false
}

func callThroughRelay[Request, Response any](
	ctx context.Context, store, relay *Store, method transport.Method[Request, Response], request *Request,
) (*Response, error) {
	methodID, payload, err := method.EncodeRequest(request)
	if err != nil {
		return nil, err
	}
	relayed, err := callDirectly(ctx, relay, protocol.RelayCall, &protocol.RelayRequest{NodeId: uint64(store.ID), MethodId: methodID, Request: payload})
	if _, isStoreError := errors.AsType[*StoreError](err); isStoreError || err == nil && !relayed.IsAnswered {
		store.relayFailureTime.Store(new(time.Now()))
		store.relay.CompareAndSwap(relay, nil)
		return nil, &StoreError{NodeID: store.ID, Cause: errRelayFailed}
	} else if err != nil {
		return nil, err
	}
	return method.DecodeResponse(relayed.Response)
}

// ServeRelay makes server forward the calls of routers that cannot reach another store.
func (r *Router) ServeRelay(server *transport.Server) {
	protocol.RelayCall.Handle(server, func(ctx context.Context, request *protocol.RelayRequest) (*protocol.RelayResponse, error) {
		store := r.GetStore(protocol.NodeID(request.NodeId))
		if store.isSuspected() {
			return &protocol.RelayResponse{}, nil
		}
		if protocol.RelayOutcomes.IsOffered(ctx) {
			ctx = protocol.RelayOutcomes.Offer(ctx, protocol.RelayOutcomes.Call)
		}
		response, err := callDirectly(ctx, store, transport.NewOpaqueMethod(request.MethodId), new(transport.Payload(request.Request)))
		if _, isStoreError := errors.AsType[*StoreError](err); isStoreError {
			return &protocol.RelayResponse{}, nil
		} else if err != nil {
			return nil, err
		}
		return &protocol.RelayResponse{IsAnswered: true, Response: *response}, nil
	})
}
