package routing

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/transport"
)

// No election ends a partition that separates a leader from a router but not from its followers. The
// router then sends its calls through one of those followers.

// relayRetryDelay separates the attempts to use one relay for one store. While no relay is left, calls go to the
// followers themselves, whose rejections name a new leader.
const relayRetryDelay = 100 * time.Millisecond

var (
	errRelayFailed = errors.New("the node that forwards its calls cannot reach it")
	errDeposed     = errors.New("the store has failed, and one of its regions has elected another leader")
)

// chooseRelay reports whether calls to s, which has failed, go through another store. It chooses the candidate whose
// last failure as a relay is the oldest, so a partition that has also cut some of them off costs one call for each.
func (s *Store) chooseRelay(candidates []protocol.NodeID) bool {
	if s.isAwaited.Store(true); s.relay.Load() != nil {
		return true
	} else if s.isSuspected() {
		return false
	}
	var chosen *Store
	chosenFailureTime := time.Now().Add(-relayRetryDelay)
	for _, id := range candidates {
		value, _ := s.relayFailureTimes.Load(id)
		if failureTime, _ := value.(time.Time); failureTime.Before(chosenFailureTime) && s.router.GetStore(id).isReachable() {
			chosen, chosenFailureTime = s.router.GetStore(id), failureTime
		}
	}
	s.relay.CompareAndSwap(nil, chosen)
	return chosen != nil
}

func callThroughRelay[Request, Response any](
	ctx context.Context, store, relay *Store, method transport.Method[Request, Response], request *Request,
) (*Response, error) {
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(store.relayScope.Load().ctx, cancel)()
	response, err := forwardCall(callCtx, store, relay, method, request)
	if err != nil && callCtx.Err() != nil && ctx.Err() == nil {
		return nil, &StoreError{NodeID: store.ID, Cause: errDeposed}
	}
	if _, isStoreError := errors.AsType[*StoreError](err); isStoreError {
		store.relayFailureTimes.Store(relay.ID, time.Now())
		store.relay.CompareAndSwap(relay, nil)
	}
	return response, err
}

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

// ServeRelay makes server forward the calls of other routers.
func (r *Router) ServeRelay(server *transport.Server) {
	for class, method := range protocol.RelayCalls {
		method.Handle(server, func(ctx context.Context, request *protocol.RelayRequest) (*protocol.RelayResponse, error) {
			return r.relayCall(ctx, class, request)
		})
	}
}

func (r *Router) relayCall(ctx context.Context, class transport.Class, request *protocol.RelayRequest) (*protocol.RelayResponse, error) {
	store := r.GetStore(protocol.NodeID(request.NodeId))
	if store.isSuspected() {
		return &protocol.RelayResponse{}, nil
	}
	if protocol.RelayOutcomes.IsOffered(ctx) {
		ctx = protocol.RelayOutcomes.Offer(ctx, protocol.RelayOutcomes.Call)
	}
	response, err := CallDirectly(ctx, store, transport.NewOpaqueMethod(request.MethodId, class), new(transport.Payload(request.Request)))
	if _, isStoreError := errors.AsType[*StoreError](err); isStoreError {
		return &protocol.RelayResponse{}, nil
	} else if err != nil {
		return nil, err
	}
	return &protocol.RelayResponse{IsAnswered: true, Response: *response}, nil
}
