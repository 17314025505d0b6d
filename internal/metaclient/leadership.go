package metaclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

// slowCallTime is how long a call takes before the client checks that it can reach the leader.
const slowCallTime = 250 * time.Millisecond

// probeBackoff is the timeout of that check. It doubles whenever it has expired once for each meta node.
var probeBackoff = timeutil.Backoff{Min: 500 * time.Millisecond, Max: 4 * time.Second}

// joinProbeBackoff separates the failed checks of a joining store. Those of thousands would delay the messages of the
// meta group so much that it could elect no leader.
var joinProbeBackoff = timeutil.Backoff{Min: retryDelay, Max: 4 * time.Second}

// leadership is how the client reaches the leader of one term.
type leadership struct {
	// address is empty until a leader is known.
	address string
	// isRelayed means that address need not be the leader's: that node forwards the calls.
	isRelayed bool
	// isStorePath means that followRelays has chosen address. It implies isRelayed.
	isStorePath bool
	// bypassedIDs are the store's preferred gateways that have failed it, if isStorePath is set.
	bypassedIDs []protocol.NodeID
	term        uint64
	// previousAddress is that of the last leader that the client called directly before, or empty.
	previousAddress string
	// ctx ends when the client replaces this value, or is closed.
	ctx    context.Context
	cancel context.CancelFunc
}

// LeaderAddress returns the address of the last known meta leader, or "". While the client cannot
// reach that node, it is the address of a relay.
func (c *Client) LeaderAddress() string { return c.leader.Load().address }

// replaceLeadership does nothing unless known is current. known is nil at first.
func (c *Client) replaceLeadership(known *leadership, next leadership) {
	next.ctx, next.cancel = context.WithCancel(c.ctx)
	if known != nil {
		if next.previousAddress = known.address; known.isRelayed {
			next.previousAddress = known.previousAddress
		}
	}
	if !c.leader.CompareAndSwap(known, &next) {
		next.cancel()
	} else if known != nil {
		known.cancel()
	}
}

// followLeader sends the calls to the leader until ctx ends.
func (c *Client) followLeader(ctx context.Context, addresses []string) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	for _, address := range addresses {
		goroutines.Go(func() { c.watchLeadership(ctx, address) })
	}
	if len(addresses) > 1 {
		goroutines.Go(func() { c.switchRelays(ctx, addresses) })
	}
}

// watchLeadership waits for the node at address to lead in a later term, or, while calls are
// relayed, to be reachable in the known one.
func (c *Client) watchLeadership(ctx context.Context, address string) {
	for ctx.Err() == nil {
		known := c.leader.Load()
		request := &protocol.AwaitLeadershipRequest{KnownTerm: known.term}
		if known.isRelayed {
			request.KnownTerm = max(known.term, 1) - 1
		}
		callCtx, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(known.ctx, cancel)
		if response, err := protocol.AwaitLeadership.Call(callCtx, c.transport, address, request); err == nil {
			c.replaceLeadership(known, leadership{address: address, term: response.Term})
		} else {
			c.refusals.recordFailure(address, err)
			timeutil.Sleep(callCtx, retryDelay)
		}
		stop()
		cancel()
	}
}

func (c *Client) suspectLeader() {
	c.hasSuspicion.Notify()
}

// switchRelays sends the calls through another meta node whenever the current one is unreachable.
// No election ends a partition that separates the leader from this client alone.
//
// A switch cancels the calls in flight. With a constant timeout, a client whose responses are all slower than
// that, as in an overload, would never complete a call.
func (c *Client) switchRelays(ctx context.Context, addresses []string) {
	// timeoutCount is the number of probes that have timed out since the last one that was answered within probeBackoff.Min.
	timeoutCount := 0
	for pause := retryDelay; timeutil.Sleep(ctx, pause) && c.hasSuspicion.Wait(ctx); {
		known, start := c.leader.Load(), time.Now()
		timeout := probeBackoff.GetDelay(timeoutCount / len(addresses))
		// The current path comes first, and then the other meta nodes in turn.
		nextIndex := slices.Index(addresses, known.address) + 1
		relays := slices.Concat(addresses[nextIndex:], addresses[:max(nextIndex-1, 0)])
		index := findReachablePath(known.ctx, 1+len(relays), timeout, true, func(ctx context.Context, index int) bool {
			if index == 0 {
				return c.probeLeader(ctx, known)
			}
			return c.probeLeader(ctx, &leadership{address: relays[index-1], isRelayed: true, ctx: known.ctx})
		})
		if pause = joinProbeBackoff.GetNextDelay(pause); index >= 0 || !c.isJoiningStore() {
			pause = retryDelay
		}
		isReachable := index == 0
		if !isReachable {
			c.replaceLeadership(known, leadership{address: relays[max(index-1, 0)], isRelayed: true, term: known.term})
		}
		if duration := time.Since(start); duration >= timeout {
			timeoutCount++
		} else if isReachable && duration < probeBackoff.Min {
			timeoutCount = 0
		}
		if timeoutCount >= len(addresses) {
			c.suspectLeader() // Only a further probe can restore probeBackoff.Min before the next failure.
		}
	}
}

func (c *Client) probeLeader(ctx context.Context, known *leadership) (isReachable bool) {
	var err error
	if known.isRelayed || known.address == "" {
		_, err = callLeader(ctx, c, known, protocol.GetTimestamps, &protocol.GetTimestampsRequest{})
	} else {
		_, err = protocol.AwaitLeadership.Call(ctx, c.transport, known.address, &protocol.AwaitLeadershipRequest{KnownTerm: known.term - 1})
	}
	return err == nil
}

// Relay forwards a call that the meta node at ownAddress, in the Raft term ownTerm, has received while
// it does not lead. A further hop can only go to the leader of a later term, so calls cannot circle.
func Relay[Request, Response any](
	ctx context.Context, client *Client, ownAddress string, ownTerm uint64, method transport.Method[Request, Response], request *Request,
) (*Response, error) {
	leader := client.leader.Load()
	if leader.isRelayed || leader.address == ownAddress || leader.term < ownTerm {
		return nil, errNoLeaderKnown
	}
	return callLeader(ctx, client, leader, method, request)
}
