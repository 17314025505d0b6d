package txn

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

const toLeader = protocol.ReplicaRead_REPLICA_READ_LEADER

// Client starts transactions and resolves locks. It is safe for concurrent use.
type Client struct {
	meta    *metaclient.Client
	router  *routing.Router
	logger  *slog.Logger
	metrics metrics
	limits  GroupLimits

	outcomes    outcomeCache
	secondaries chan secondaryLocks
	deferred    *deferredResolutions

	commits        *commitPipeline
	stalledRegions *stalledRegions
	// probes has the running calls of probeRegion.
	probes singleflight.Group
	// committingCount is the number of members in the running batches.
	committingCount atomic.Int64

	// ctx ends at Close.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// NewClient returns a client, which must be closed before meta and router. registerer may be nil.
func NewClient(meta *metaclient.Client, router *routing.Router, limits GroupLimits, logger *slog.Logger, registerer prometheus.Registerer) *Client {
	client := &Client{
		meta:           meta,
		router:         router,
		logger:         logger,
		metrics:        newMetrics(registerer),
		secondaries:    make(chan secondaryLocks, maxQueuedSecondaryCount),
		deferred:       newDeferredResolutions(),
		stalledRegions: newStalledRegions(),
		limits:         limits.applyDefaults(),
	}
	client.ctx, client.cancel = context.WithCancel(context.Background())
	client.goroutines.Go(client.resolveSecondaries)
	client.goroutines.Go(func() { client.deferred.run(client.ctx) })
	client.commits = client.startCommitPipeline()
	return client
}

// Close stops the background work. The stores' sweepers resolve the locks that it leaves.
func (c *Client) Close() {
	c.cancel()
	c.goroutines.Wait()
}

// Begin starts a transaction that sees every write acknowledged before the call.
func (c *Client) Begin(ctx context.Context) (*Transaction, error) {
	startTS, err := c.meta.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	return c.beginWritable(startTS, time.Now())
}

// BeginProvisional starts a transaction without a round trip, or returns nil if it cannot. Its snapshot
// may lack the latest writes, so the caller must discard it once HasRead is true.
func (c *Client) BeginProvisional() *Transaction {
	startTS, requestTime, ok := c.meta.TakeSpareTimestamp()
	if !ok {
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

// BeginRerun starts the next attempt of a transaction that failed with conflict. It first waits until
// the older reruns on the contended key have finished, and the attempt keeps the first one's priority.
// So every transaction on a contended key commits after a bounded number of others. See also span_reservation.go.
func (c *Client) BeginRerun(ctx context.Context, conflict *ConflictError) (transaction *Transaction, err error) {
	if conflict.Key != nil && conflict.status != mvcc.StatusMissingRow {
		request := &protocol.ReserveRequest{Key: conflict.Key, Priority: uint64(conflict.priority)}
		err := routing.DispatchKeys(ctx, c.router, toLeader, []keys.Key{conflict.Key}, getKey,
			func(ctx context.Context, batch routing.KeyBatch[keys.Key]) ([]keys.Key, error) {
				_, err := routing.Call(ctx, batch.Store, protocol.StoreReserve, request)
				return nil, err
			})
		if err != nil {
			return nil, err
		}
	}
	var reservation *spanReservation
	if !conflict.reservation.spans.IsEmpty() {
		reservation, err = c.reserveSpans(ctx, conflict.reservation, conflict.priority)
	}
	if err == nil {
		transaction, err = c.Begin(ctx)
	}
	if err != nil {
		reservation.release()
		return nil, err
	}
	transaction.reservation, transaction.reservedSpans = reservation, conflict.reservation.spans
	if conflict.priority != 0 {
		transaction.priority, transaction.abortedStartTimestamps = conflict.priority, conflict.abortedStartTimestamps
	}
	return transaction, nil
}

func getKey(key keys.Key) keys.Key { return key }
