package txn

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/transport"
	"tessel/internal/txn/batch"
	"tessel/internal/txn/callqueue"
	"tessel/internal/txn/command"
	"tessel/internal/txn/commit"
	"tessel/internal/txn/outcome"
)

const toLeader = protocol.ReplicaRead_REPLICA_READ_LEADER

// Client starts transactions. It is safe for concurrent use.
type Client struct {
	// Outcomes finds the outcomes of the transactions whose locks the node meets.
	Outcomes *outcome.Finder

	meta               *metaclient.Client
	router             *routing.Router
	commits            *commit.Coordinator
	batches            *batch.Queue
	lanes              laneSet
	keyWaits           singleflight.Group
	unavailableRegions unavailableRegionSet
	rowLocks           rowLockRegistry
	sessionLocks       sessionLockRegistry
	waitingSessionCall atomic.Pointer[waitingSessionCall]
	hasOlderGateway    atomic.Bool
	lockCalls          *callqueue.LockSender
	readCalls          *callqueue.ReadSender
	// ctx ends at Close.
	ctx context.Context
}

// NewClient returns a client, which must be closed before meta and router. registerer may be nil.
func NewClient(meta *metaclient.Client, router *routing.Router, logger *slog.Logger, registerer prometheus.Registerer) *Client {
	commits := commit.NewCoordinator(meta, router, logger, registerer)
	return &Client{
		Outcomes: commits.Outcomes, meta: meta, router: router, commits: commits, batches: batch.NewQueue(commits), lanes: newLaneSet(router),
		lockCalls: callqueue.NewLockSender(commits.Context(), router), readCalls: callqueue.NewReadSender(commits.Context(), router), ctx: commits.Context(),
	}
}

// Close stops the background work. The stores' lock resolvers resolve the locks that it leaves.
func (c *Client) Close() { c.commits.Close() }

// ServeAsOwner makes a gateway's server forward the batches of other gateways, and answer for outcomes. It must precede all other calls.
func (c *Client) ServeAsOwner(server *transport.Server, gatewayID protocol.NodeID) {
	c.Outcomes.Serve(server, gatewayID)
	c.commits.Links.Serve(server, gatewayID)
	c.lockCalls.ServeAsOwner()
	c.readCalls.ServeAsOwner()
}

// FindCommit is that of the client's commit.Coordinator.
func (c *Client) FindCommit(startTS protocol.Timestamp) (processID uint32, isFound bool) {
	return c.commits.FindCommit(startTS)
}

// Begin starts a transaction that sees every write acknowledged before the call.
func (c *Client) Begin(ctx context.Context) (*Transaction, error) {
	startTS, err := c.meta.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	return c.beginWritable(startTS, time.Now())
}

// BeginProvisional starts a transaction without a round trip, at minTS or later, or returns nil if it cannot. Its snapshot
// may lack the latest writes, so the caller must discard it once HasRead is true.
func (c *Client) BeginProvisional(minTS protocol.Timestamp) *Transaction {
	startTS, requestTime, ok := c.meta.TakeSpareTimestamp()
	if !ok || startTS < minTS {
		return nil
	}
	transaction, _ := c.beginWritable(startTS, requestTime) // nil if startTS is below the safe point.
	return transaction
}

func (c *Client) beginWritable(startTS protocol.Timestamp, startTime time.Time) (*Transaction, error) {
	transaction, err := c.BeginAt(startTS)
	if err != nil {
		return nil, err
	}
	transaction.priority, transaction.startTime = startTS, startTime
	return transaction, nil
}

// BeginAt starts a read-only transaction at readTS, which must not be above the oracle's last timestamp.
func (c *Client) BeginAt(readTS protocol.Timestamp) (*Transaction, error) {
	hold, err := c.meta.HoldSafePoint(readTS)
	if err != nil {
		return nil, &SnapshotTooOldError{Timestamp: readTS}
	}
	return &Transaction{client: c, attempt: attempt{startTS: readTS}, hold: hold}, nil
}

// BeginInPast is BeginAt for a readTS of any age. Once it has succeeded, garbage collection keeps the snapshot.
func (c *Client) BeginInPast(ctx context.Context, readTS protocol.Timestamp) (*Transaction, error) {
	transaction, err := c.BeginAt(readTS)
	if err != nil {
		return nil, err
	}
	if err := c.meta.ConfirmHold(ctx, readTS); err != nil {
		transaction.Close()
		return nil, err
	}
	return transaction, nil
}

// BeginRerun starts the next attempt of a transaction that failed with conflict. If another one has written or
// is committing the contended key, it reserves that key's row lock before it takes its snapshot. Reruns that all
// started at once would fail again, all but a random one; now each commits after a bounded number of others.
func (c *Client) BeginRerun(ctx context.Context, conflict *ConflictError) (*Transaction, error) {
	return c.BeginRerunWithLocks(ctx, conflict, DetachedLocks{})
}

// BeginRerunWithLocks is BeginRerun for an attempt that holds locks from its start, and then reserves no row. A failure releases them.
func (c *Client) BeginRerunWithLocks(ctx context.Context, conflict *ConflictError, locks DetachedLocks) (*Transaction, error) {
	transaction, err := c.Begin(ctx)
	if err != nil {
		locks.Release()
		return nil, err
	}
	transaction.locks = locks.set
	if conflict.priority != 0 {
		transaction.priority, transaction.earlierOutcomes, transaction.ProcessID = conflict.priority, conflict.earlierOutcomes, conflict.processID
	}
	if locks.set == nil && conflict.Key != nil && (conflict.status == mvcc.StatusWriteConflict || conflict.status == mvcc.StatusLocked) {
		if err := transaction.reserveRow(ctx, conflict.Key); err != nil {
			transaction.Close()
			return nil, err
		}
	}
	return transaction, nil
}

// ResolveLocks applies resolutions in the region of key, and returns the span of that region.
func (c *Client) ResolveLocks(ctx context.Context, key keys.Key, resolutions []*protocol.Resolution) (regionSpan keys.Span, err error) {
	err = command.Sender[keys.Key]{
		Method: protocol.StoreWriteBulk,
		GetKey: getKey,
		Build:  func(*routing.Region, []keys.Key) *protocol.Command { return command.NewResolve(resolutions...) },
		Accept: func(region *routing.Region, _ []keys.Key, _ *protocol.CommandResult) error {
			regionSpan = region.Span
			return nil
		},
	}.Send(ctx, c.commits.Commands, []keys.Key{key})
	return regionSpan, err
}

func getKey(key keys.Key) keys.Key { return key }
