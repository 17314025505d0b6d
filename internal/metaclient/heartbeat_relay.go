package metaclient

import (
	"context"
	"sync"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

// UseHeartbeatRelays makes server pass on the heartbeats of other stores, and the client also send a slow
// heartbeat through the stores whose addresses listRelays returns.
func (c *Client) UseHeartbeatRelays(server *transport.Server, listRelays func() []string) {
	c.listHeartbeatRelays.Store(&listRelays)
	protocol.RelayHeartbeat.Handle(server, func(ctx context.Context, request *protocol.HeartbeatRequest) (*protocol.HeartbeatResponse, error) {
		return callLeader(ctx, c, c.leader.Load(), protocol.Heartbeat, request)
	})
}

// callHeartbeat returns the first response, whether direct or relayed.
func (c *Client) callHeartbeat(ctx context.Context, request *protocol.HeartbeatRequest) (*protocol.HeartbeatResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	relayed := make(chan *protocol.HeartbeatResponse, 1)
	callRelay := func(address string) {
		if response, err := protocol.RelayHeartbeat.Call(ctx, c.transport, address, request); err == nil {
			select {
			case relayed <- response:
				cancel()
			default:
			}
		}
	}
	calls.Go(func() {
		for timeutil.Sleep(ctx, slowCallTime) {
			if listRelays := c.listHeartbeatRelays.Load(); listRelays != nil {
				for _, address := range (*listRelays)() {
					calls.Go(func() { callRelay(address) })
				}
			}
		}
	})
	response, err := Call(ctx, c, protocol.Heartbeat, request)
	if len(relayed) > 0 {
		return <-relayed, nil
	}
	return response, err
}
