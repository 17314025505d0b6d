package metaclient

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/ownership"
	"tessel/internal/protocol"
	"tessel/internal/syncutil"
	"tessel/internal/timeouts"
	"tessel/internal/transport"
)

// retryDelay separates the attempts of a call while the known leader stays the same.
// The stores of a large cluster, which are many, back off up to maxRetryDelay.
const retryDelay, maxRetryDelay = 100 * time.Millisecond, time.Second

// ErrUnavailable reports that the meta group has no reachable leader.
var ErrUnavailable = errors.New("the meta group has no reachable leader")

var errNoLeaderKnown = errors.New("no meta node has announced its leadership")

// Client is safe for concurrent use.
type Client struct {
	transport  *transport.Client
	addresses  []string
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	leader       atomic.Pointer[leadership]
	hasSuspicion syncutil.Signal
	timestamps   timestampBatcher
	holds        holdRegistry
	directory    directoryCache
	owners       atomic.Pointer[ownerList]
	regionSize   atomic.Uint64
	// storeCount is that of the last heartbeat response. heartbeats fires after each.
	storeCount atomic.Uint32
	heartbeats syncutil.Broadcast
	// responseTime is when the leader last answered a Call or a probe, or nil.
	responseTime atomic.Pointer[time.Time]
	// lastWait is nil until a meta node has answered with NewWaitError.
	lastWait atomic.Pointer[waitReport]
}

// New returns a client of the meta nodes at addresses. It does not wait for them.
func New(transportClient *transport.Client, addresses []string) *Client {
	client := newClient(transportClient, addresses)
	client.goroutines.Go(func() { client.followLeader(client.ctx, addresses) })
	return client
}

func newClient(transportClient *transport.Client, addresses []string) *Client {
	client := &Client{transport: transportClient, addresses: addresses, hasSuspicion: syncutil.NewSignal()}
	client.ctx, client.cancel = context.WithCancel(context.Background())
	client.replaceLeadership(nil, leadership{})
	client.timestamps.hasPending = make(chan struct{}, 1)
	client.timestamps.period.Store(&watermarkPeriod{})
	client.holds.counts = map[protocol.Timestamp]int{}
	client.directory.initialize()
	client.owners.Store(&ownerList{gateways: ownership.NewGateways(nil)})
	requester := newTimestampRequester(client, addresses)
	for range maxTimestampRequestCount {
		client.goroutines.Go(func() { client.sendTimestampBatches(requester) })
	}
	return client
}

// Close fails the calls in flight and stops the client's goroutines.
func (c *Client) Close() {
	c.cancel()
	c.goroutines.Wait()
	c.timestamps.failCallers()
}

// Call calls a method of the meta leader, and repeats it across failures and changes of leader.
func Call[Request, Response any](
	ctx context.Context, client *Client, method transport.Method[Request, Response], request *Request,
) (*Response, error) {
	var firstFailure time.Time
	for {
		leader, start := client.leader.Load(), time.Now()
		slowTimer := time.AfterFunc(slowCallTime, client.suspectLeader)
		response, err := callLeader(ctx, client, leader, method, request)
		if slowTimer.Stop(); err == nil {
			client.responseTime.Store(new(time.Now()))
			return response, nil
		} else if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		client.suspectLeader()
		// The time of a long call, during which the leader has answered others, is not part of an outage.
		if firstFailure.IsZero() || client.hasResponseSince(start.Add(maxRetryDelay)) {
			firstFailure = time.Now()
		}
		delay := retryDelay
		if leader.isStorePath {
			delay = min(max(delay, time.Since(firstFailure)/4), maxRetryDelay)
		}
		select {
		case <-time.After(delay):
		case <-leader.ctx.Done():
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if client.ctx.Err() != nil || time.Since(firstFailure) >= timeouts.MetaUnavailableTimeout {
			// The attempt's error may be a cancellation, which callers must not mistake for their own.
			return nil, fmt.Errorf("%w: %s", ErrUnavailable, client.describeOutage(firstFailure, err))
		}
	}
}

func (c *Client) hasResponseSince(start time.Time) bool {
	responseTime := c.responseTime.Load()
	return responseTime != nil && responseTime.After(start)
}

func callLeader[Request, Response any](
	ctx context.Context, client *Client, leader *leadership, method transport.Method[Request, Response], request *Request,
) (*Response, error) {
	if leader.address == "" {
		return nil, errNoLeaderKnown
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(leader.ctx, cancel)()
	response, err := method.Call(ctx, client.transport, leader.address, request)
	if err != nil {
		client.recordWait(err)
	}
	return response, err
}
