package metaclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/syncutil"
	"tessel/internal/timeouts"
	"tessel/internal/transport"
)

const (
	// UnavailableTimeout is how long a call is retried while the meta group has no reachable leader.
	UnavailableTimeout = timeouts.MetaUnavailableTimeout
	// retryDelay separates the attempts of a call while the known leader stays the same.
	// The stores of a large cluster, which are many, back off up to maxRetryDelay.
	retryDelay, maxRetryDelay = 100 * time.Millisecond, time.Second
)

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
	connect    func()
	isStore    bool

	leader       atomic.Pointer[leadership]
	hasSuspicion syncutil.Signal
	refusals     refusalTracker
	timestamps   timestampBatcher
	holds        holdRegistry
	directory    directoryCache
	// storeCount is that of the last heartbeat response. heartbeats fires after each.
	storeCount atomic.Uint32
	heartbeats syncutil.Broadcast
	regionSize atomic.Uint64
	owners     atomic.Pointer[ownerList]
	// clusterVersion is nil before the first heartbeat response. The mutex of holds orders its writers.
	clusterVersion atomic.Pointer[protocol.ClusterVersion]
	// listHeartbeatRelays is nil before UseStoreRelays.
	listHeartbeatRelays atomic.Pointer[func() []string]
	// lastWait is nil until a meta node has answered with NewWaitError.
	lastWait atomic.Pointer[waitReport]
	// responseTime is when the leader last answered a call such as a heartbeat, or nil.
	responseTime atomic.Pointer[time.Time]
}

// New returns a client of the meta nodes at addresses. It does not wait for them.
func New(transportClient *transport.Client, addresses []string) *Client {
	client := NewUnconnected(transportClient, addresses)
	client.Connect()
	return client
}

// NewUnconnected returns a client that knows no leader, and so sends nothing, before Connect.
func NewUnconnected(transportClient *transport.Client, addresses []string) *Client {
	client := newClient(transportClient, addresses)
	client.connect = sync.OnceFunc(func() { client.goroutines.Go(func() { client.followLeader(client.ctx, addresses) }) })
	client.goroutines.Go(func() { client.watchAllStores(client.ctx) })
	return client
}

func newClient(transportClient *transport.Client, addresses []string) *Client {
	client := &Client{transport: transportClient, addresses: addresses, hasSuspicion: syncutil.NewSignal()}
	client.ctx, client.cancel = context.WithCancel(context.Background())
	client.replaceLeadership(nil, leadership{})
	client.refusals = refusalTracker{addressCount: len(addresses), hasRefusal: syncutil.NewSignal(), refusals: map[string]refusal{}}
	client.timestamps.hasPending = make(chan struct{}, 1)
	client.holds.counts = map[protocol.Timestamp]int{}
	client.directory.initialize()
	client.owners.Store(newOwnerList(nil, 0))
	requester := newTimestampRequester(client, addresses)
	for range maxTimestampRequestCount {
		client.goroutines.Go(func() { client.sendTimestampBatches(requester) })
	}
	return client
}

// Connect starts the search for the leader, unless that has begun.
func (c *Client) Connect() { c.connect() }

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
	return callWithRetries(ctx, client, method, request, retryOptions[Request]{})
}

type retryOptions[Request any] struct {
	// repeat, if not nil, is the request of each attempt after the first.
	repeat *Request
	// lateRepeat, if not nil, replaces repeat once UnavailableTimeout has passed since the first of all failures.
	lateRepeat *Request
	// waitStart, if not zero, starts UnavailableTimeout in place of the first failure. That then also ends an attempt.
	waitStart time.Time
	// isLongRunning means that the leader may work on one attempt for minutes. A slow attempt during which
	// the leader answers other calls then ends the previous outage, and restarts UnavailableTimeout.
	isLongRunning bool
}

func callWithRetries[Request, Response any](
	ctx context.Context, client *Client, method transport.Method[Request, Response], request *Request, options retryOptions[Request],
) (*Response, error) {
	firstFailure, attemptCtx := options.waitStart, ctx
	if !firstFailure.IsZero() {
		var cancel context.CancelFunc
		attemptCtx, cancel = context.WithDeadline(ctx, firstFailure.Add(UnavailableTimeout))
		defer cancel()
	}
	var lateRepeatTime time.Time
	for ; ; request = cmp.Or(options.repeat, request) {
		leader, attemptTime := client.leader.Load(), time.Now()
		slowTimer := time.AfterFunc(slowCallTime, client.suspectLeader)
		response, err := callLeader(attemptCtx, client, leader, method, request)
		isSlow := !slowTimer.Stop()
		if err == nil {
			client.responseTime.Store(new(time.Now()))
			return response, nil
		}
		client.suspectLeader()
		if firstFailure.IsZero() || options.isLongRunning && isSlow && client.hasResponseSince(attemptTime) {
			firstFailure = time.Now()
		}
		if lateRepeatTime.IsZero() {
			lateRepeatTime = firstFailure.Add(UnavailableTimeout)
		} else if time.Now().After(lateRepeatTime) {
			options.repeat = cmp.Or(options.lateRepeat, options.repeat)
		}
		delay := retryDelay
		if leader.isStorePath || client.isJoiningStore() {
			delay = min(max(delay, time.Since(firstFailure)/4), maxRetryDelay)
		}
		select {
		case <-time.After(delay):
		case <-leader.ctx.Done():
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if client.ctx.Err() != nil || time.Since(firstFailure) >= UnavailableTimeout {
			// The attempt's error may be a cancellation, which callers must not mistake for their own.
			return nil, fmt.Errorf("%w: %s", ErrUnavailable, client.describeOutage(firstFailure, err))
		}
	}
}

// isJoiningStore reports whether the client is that of a store that does not know yet whether thousands start with it.
func (c *Client) isJoiningStore() bool { return c.isStore && c.storeCount.Load() == 0 }

func (c *Client) hasResponseSince(start time.Time) bool {
	responseTime := c.responseTime.Load()
	return responseTime != nil && !responseTime.Before(start)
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
