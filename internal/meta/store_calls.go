package meta

import (
	"context"
	"errors"
	"sync"

	"tessel/internal/ownership"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/transport"
)

// callStore is routing.Call for a method that tolerates duplicates. In a large cluster the call goes through the
// store's owner or its standby, and directly only if neither gets a response.
func callStore[Request, Response any](
	ctx context.Context, t *term, store *routing.Store, method transport.Method[Request, Response], request *Request,
) (*Response, error) {
	if !t.router.IsLargeCluster() {
		return routing.Call(ctx, store, method, request)
	}
	methodID, payload, err := method.EncodeRequest(request)
	if err != nil {
		return nil, err
	}
	var owners []*protocol.Node
	t.state.inspect(func() { owners = t.state.owners.RankOwners(t.state.nodes[store.ID].GetNode()) })
	for _, owner := range owners[:min(len(owners), ownership.LinkCount)] {
		relayed, err := t.callOwner(ctx, owner, &protocol.RelayRequest{NodeId: uint64(store.ID), MethodId: methodID, Request: payload})
		if relayed.GetIsAnswered() {
			return method.DecodeResponse(relayed.Response)
		} else if _, isRemote := errors.AsType[*transport.RemoteError](err); isRemote {
			return nil, err
		}
	}
	return routing.Call(ctx, store, method, request)
}

// callOwner gives up when the gateway is no longer live.
func (t *term) callOwner(ctx context.Context, owner *protocol.Node, request *protocol.RelayRequest) (*protocol.RelayResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() {
		defer cancel()
		_ = t.state.owners.Changes.WaitUntil(ctx, func() (isGone bool) { // The error is that of ctx.
			t.state.inspect(func() { isGone = !t.state.nodes[owner.ID()].GetNode().GetIsLive() })
			return isGone
		})
	})
	return protocol.RelayCalls[transport.ClassDefault].Call(ctx, t.config.Client, owner.PeerAddress, request)
}
