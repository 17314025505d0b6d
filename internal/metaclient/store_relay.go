package metaclient

import (
	"context"
	"sync"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

// UseStoreRelays makes server pass on the heartbeats and gateway calls of other stores, and the client also send a slow
// heartbeat through the stores whose addresses listHeartbeatRelays returns.
func (c *Client) UseStoreRelays(server *transport.Server, listHeartbeatRelays func() []string) {
	c.listHeartbeatRelays.Store(&listHeartbeatRelays)
	serveRelay(c, server, protocol.Heartbeat, protocol.RelayHeartbeat)
	serveRelay(c, server, protocol.CallGateways, protocol.RelayGatewayCall)
}

func serveRelay[Request, Response any](c *Client, server *transport.Server, method, relayMethod transport.Method[Request, Response]) {
	relayMethod.Handle(server, func(ctx context.Context, request *Request) (*Response, error) {
		return callLeader(ctx, c, c.leader.Load(), method, request)
	})
}

func (c *Client) callHeartbeat(ctx context.Context, request *protocol.HeartbeatRequest) (*protocol.HeartbeatResponse, error) {
	return callWithRelays(ctx, c, protocol.Heartbeat, protocol.RelayHeartbeat, request, func() []string {
		if listRelays := c.listHeartbeatRelays.Load(); listRelays != nil {
			return (*listRelays)()
		}
		return nil
	})
}

// CallGatewaysFromStore also sends a slow call through the stores at relayAddresses, because the caller alone may be cut off from meta.
func (c *Client) CallGatewaysFromStore(ctx context.Context, call *protocol.GatewayCall, relayAddresses []string) (*protocol.CallGatewaysResponse, error) {
	return callWithRelays(ctx, c, protocol.CallGateways, protocol.RelayGatewayCall, call, func() []string { return relayAddresses })
}

// callWithRelays returns the first response, whether direct or relayed. Each relay has at most one copy in flight, because all end at the leader.
func callWithRelays[Request, Response any](
	ctx context.Context, c *Client, method, relayMethod transport.Method[Request, Response], request *Request, listRelays func() []string,
) (*Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	relayed := make(chan *Response, 1)
	var busyAddresses sync.Map
	callRelay := func(address string) {
		defer busyAddresses.Delete(address)
		if response, err := relayMethod.Call(ctx, c.transport, address, request); err == nil {
			select {
			case relayed <- response:
				cancel()
			default:
			}
		}
	}
	calls.Go(func() {
		delay := slowCallTime
		if c.leader.Load().isStorePath {
			// The store replaces a failed relay itself. If the leader is slow instead, the copies of thousands of stores would keep it so.
			delay = maxRetryDelay
		}
		for timeutil.Sleep(ctx, delay) {
			for _, address := range listRelays() {
				if _, isBusy := busyAddresses.LoadOrStore(address, nil); !isBusy {
					calls.Go(func() { callRelay(address) })
				}
			}
		}
	})
	response, err := Call(ctx, c, method, request)
	if len(relayed) > 0 {
		return <-relayed, nil
	}
	return response, err
}
