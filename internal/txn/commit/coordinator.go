// Package commit has what all physical transactions share, whether they commit a batch or one large transaction:
// the identity of their locks, the heartbeats that keep those alive, and the entry that decides their outcome.
package commit

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tessel/internal/metaclient"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/txn/command"
	"tessel/internal/txn/link"
	"tessel/internal/txn/outcome"
)

// maxStartTSAge bounds the versions that a store searches for a duplicate of an increment.
const maxStartTSAge = 200 * time.Millisecond

// Check runs when all locks are in place. The transaction will commit at oracleCommitTS or at most
// timeouts.CommitCheckValidity later. An error rolls it back. It may run more than once, on any goroutine.
type Check func(ctx context.Context, oracleCommitTS protocol.Timestamp) error

// Coordinator holds what the commits of one node share. It is safe for concurrent use.
type Coordinator struct {
	Meta     *metaclient.Client
	Router   *routing.Router
	Links    *link.Links
	Commands *command.Client
	Outcomes *outcome.Finder
	Metrics  Metrics
	Logger   *slog.Logger

	slowCommits slowCommitSet
	// runningCommits maps a protocol.Timestamp to a uint32, as FindCommit describes.
	runningCommits sync.Map

	// ctx ends at Close.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// NewCoordinator returns a coordinator, which must be closed before meta and router. registerer may be nil.
func NewCoordinator(meta *metaclient.Client, router *routing.Router, logger *slog.Logger, registerer prometheus.Registerer) *Coordinator {
	c := &Coordinator{Meta: meta, Router: router, Logger: logger, Metrics: newMetrics(registerer)}
	c.Commands = &command.Client{Router: router, RequestSeconds: c.Metrics.storeRequestSeconds, Rejections: c.Metrics.rejectedCommands}
	c.Outcomes = outcome.NewFinder(meta, c.Commands)
	c.Links = link.New(link.Config{
		Router: router, GetClockOffset: meta.GetClockOffset, RecordOutcomes: c.Outcomes.Record,
		RequestSeconds: c.Metrics.storeRequestSeconds, StandbyPrewrites: c.Metrics.standbyPrewrites,
	})
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// Context returns a context that ends at Close.
func (c *Coordinator) Context() context.Context { return c.ctx }

// Go runs task on a goroutine that Close waits for.
func (c *Coordinator) Go(task func()) { c.goroutines.Go(task) }

// Close stops the background work. The stores' lock resolvers resolve the locks that it leaves.
func (c *Coordinator) Close() {
	c.cancel()
	c.Links.Close()
	c.goroutines.Wait()
}

// Start is a timestamp that may become the start_ts of one physical transaction.
type Start struct {
	Timestamp protocol.Timestamp
	// Time is when Timestamp arrived from the oracle, on this node's monotonic clock.
	Time time.Time
	// IsUsed is set if a physical transaction may have had Timestamp.
	IsUsed bool
}

// IsUsable reports whether a physical transaction with mutations can have the start_ts.
func (s Start) IsUsable(mutations []mvcc.Mutation) bool {
	isIncrement := func(mutation mvcc.Mutation) bool { return mutation.Kind == mvcc.KindIncrement }
	return !s.IsUsed && (time.Since(s.Time) <= maxStartTSAge || !slices.ContainsFunc(mutations, isIncrement))
}

// TakeStart requests a new start_ts.
func (c *Coordinator) TakeStart(ctx context.Context) (Start, error) {
	startTS, err := c.Meta.GetTimestamp(ctx)
	return Start{Timestamp: startTS, Time: time.Now()}, err
}
