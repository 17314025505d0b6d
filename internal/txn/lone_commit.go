package txn

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/syncutil"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
	"tessel/internal/txn/batch"
	"tessel/internal/txn/command"
	"tessel/internal/txn/commit"
)

const (
	// A transaction above chunkBytes is prewritten in chunks, so that no log entry delays others for long.
	chunkBytes          = mvcc.MaxResolveBytes
	maxConcurrentChunks = 8
)

// loneCommit commits a transaction outside a batch. Its prewrites may be of any size, and wait for locks.
type loneCommit struct {
	commit.Committer
	transaction *Transaction
	// mutations is in key order and not empty, and chunks partitions it.
	mutations []mvcc.Mutation
	chunks    [][]mvcc.Mutation
	// isStaged is set for a stagedCommit. It has no second attempt, so it waits out locks and stalled regions.
	isStaged bool
	// waitPermit is set with isStaged. Its holder may use the row locks of transaction.
	waitPermit syncutil.Semaphore
	// stallTimes maps the protocol.RegionID of each region that has not accepted its prewrite to the time.Time of its first failure.
	stallTimes sync.Map
	// firstCredits is nil, or has the credits for the first chunk.
	firstCredits *batch.Credits
}

// commitAlone is an attemptFunc.
func (t *Transaction) commitAlone(ctx context.Context, mutations []mvcc.Mutation, beforeCommit BeforeCommit) (protocol.Timestamp, error) {
	c := &loneCommit{transaction: t, mutations: mutations, chunks: cutChunks(mutations)}
	var err error
	if c.firstCredits, err = t.acquireFirstCredits(ctx, c.chunks[0]); err != nil {
		return 0, err
	}
	defer c.firstCredits.Release()
	if !t.getStart().IsUsable(mutations) {
		if err := t.client.renewAttempt(ctx, &t.attempt); err != nil {
			return 0, err
		}
	}
	c.Coordinator, c.Priority, c.StartTime = t.client.commits, t.priority, t.startTime
	if c.StartTS, c.PrimaryKey = t.startTS, mutations[0].Key; !t.HasLowestKeyAsPrimary {
		c.PrimaryKey = commit.ChoosePrimaryKey(t.client.router.Snapshot(), c.chunks[0])
	}
	return c.run(ctx, beforeCommit)
}

// cutChunks cuts mutations into runs of at most chunkBytes, or of one mutation. The first of several has
// only the primary key: its lock cannot be extended before it is placed, so it must not queue with large chunks.
func cutChunks(mutations []mvcc.Mutation) [][]mvcc.Mutation {
	chunks := cutChunksOfSize(mutations, chunkBytes)
	if len(chunks) > 1 && len(chunks[0]) > 1 {
		chunks = slices.Replace(chunks, 0, 1, chunks[0][:1], chunks[0][1:])
	}
	return chunks
}

// cutChunksOfSize cuts mutations into runs of at most maxBytes, or of one mutation.
func cutChunksOfSize(mutations []mvcc.Mutation, maxBytes int) (chunks [][]mvcc.Mutation) {
	start, sizeBytes := 0, 0
	for i, mutation := range mutations {
		if sizeBytes += mutation.GetChargedSize(); sizeBytes > maxBytes && i > start {
			chunks, start, sizeBytes = append(chunks, mutations[start:i]), i, mutation.GetChargedSize()
		}
	}
	return append(chunks, mutations[start:])
}

func (c *loneCommit) run(ctx context.Context, beforeCommit BeforeCommit) (protocol.Timestamp, error) {
	defer c.RegisterCommit(c.transaction.ProcessID)()
	if c.transaction.CommitFault.Abandonment != 0 {
		defer c.ForgetCommit()
	}
	stopHeartbeats := c.StartHeartbeats(ctx)
	defer stopHeartbeats()
	beforeCommit = c.transaction.newAttemptCheck(beforeCommit)
	outcome, abandonment := mvcc.NewOutcome(0, ""), c.transaction.CommitFault.Abandonment
	oracleCommitTS, err := c.prepare(ctx, beforeCommit)
	failure, isFailure := errors.AsType[*commit.KeyFailure](err)
	mayBeUnavailable := err != nil && (ctx.Err() != nil || isFailure && failure.IsUnanswered())
	switch {
	// No commit was sent, so the locks can be rolled back even if the primary's region does not answer.
	case mayBeUnavailable:
		c.Coordinator.Go(func() { _, _ = c.RollBack(ctx) })
	case err != nil:
		_, _ = c.RollBack(ctx)
	case abandonment == AbandonBeforePrimary:
		return 0, ErrAbandoned
	default:
		if outcome, _, err = c.Commit(ctx, commit.Decision{OracleCommitTS: oracleCommitTS, Check: beforeCommit}); !outcome.IsDecided() || abandonment == AbandonAfterPrimary {
			return outcome.CommitTS, err
		}
	}
	stopHeartbeats()
	resolution := outcome.NewResolution(c.StartTS)
	// Waiting keeps a bulk load from producing locks faster than the stores resolve them.
	if len(c.chunks) == 1 || mayBeUnavailable || c.resolveLocks(ctx, resolution) != nil {
		c.NotifyStores(resolution) // A lock that stays behind changes no result.
	}
	if err != nil {
		c.transaction.recordFailedAttempt(resolution)
	}
	return outcome.CommitTS, err
}

// prepare locks all keys and then takes a commit timestamp.
func (c *loneCommit) prepare(ctx context.Context, beforeCommit BeforeCommit) (protocol.Timestamp, error) {
	start := time.Now()
	// The first chunk has the primary key. Were it late, the other chunks' locks could expire without it.
	if err := c.prewrite(ctx, protocol.StoreWrite, c.chunks[0], start); err != nil {
		return 0, err
	}
	if len(c.chunks) > 1 {
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentChunks)
		for _, chunk := range c.chunks[1:] {
			if groupCtx.Err() == nil {
				group.Go(func() error { return c.prewrite(groupCtx, protocol.StoreWriteBulk, chunk, start) })
			}
		}
		if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
			return 0, err
		}
	}
	if afterPrewrite := c.transaction.AfterPrewrite; afterPrewrite != nil {
		if err := afterPrewrite(ctx); err != nil {
			return 0, err
		}
	}
	defer commit.ObserveSince(c.Coordinator.Metrics.TimestampSeconds, commit.ObserveSince(c.Coordinator.Metrics.PrewriteSeconds, start))
	oracleCommitTS, err := c.Coordinator.Meta.GetTimestamp(ctx)
	if pause := c.transaction.CommitFault.Pause; pause > 0 && !timeutil.Sleep(ctx, pause) {
		return 0, ctx.Err()
	}
	if err == nil && beforeCommit != nil {
		err = beforeCommit(ctx, oracleCommitTS)
	}
	return oracleCommitTS, err
}

// prewrite has the priorityTime of batch.Lane.Acquire. All chunks of a commit have the same, so that few commits are partly locked.
func (c *loneCommit) prewrite(ctx context.Context, method command.Method, mutations []mvcc.Mutation, priorityTime time.Time) error {
	acquire := func() (*batch.Credits, error) {
		lanes := c.transaction.client.lanes
		if method.GetClass() == protocol.StoreWriteBulk.GetClass() {
			return lanes.bulk.Acquire(ctx, priorityTime, iterateRowSizes(mutations))
		} else if c.firstCredits != nil {
			return c.firstCredits, nil
		}
		return lanes.chooseForChunk(mutations).Acquire(ctx, priorityTime, iterateRowSizes(mutations))
	}
	send := func(outage *outageWait) error {
		return sendWithCredits(ctx, c.Coordinator.Commands, c.newPrewriteSender(method, outage), mutations, outage.credits)
	}
	if c.isStaged {
		return c.retryWhileRefused(ctx, acquire, send, mvcc.StatusLocked, mvcc.StatusRowLocked)
	}
	return c.retryWhileRefused(ctx, acquire, send)
}

func (c *loneCommit) newPrewriteSender(method command.Method, outage *outageWait) command.Sender[mvcc.Mutation] {
	return command.Sender[mvcc.Mutation]{
		Method: method, GetKey: commit.GetMutationKey, EarlierOutcomes: c.transaction.earlierOutcomes,
		OnSend: func(store *routing.Store) { c.AddStores(uint64(store.ID)) },
		Build: func(_ *routing.Region, mutations []mvcc.Mutation) *protocol.Command {
			prewrite := c.NewPrewrite()
			prewrite.Mutations = commit.AppendMutations(nil, mutations)
			return &protocol.Command{Operation: &protocol.Command_Prewrite{Prewrite: prewrite}}
		},
		OnStall: func(ctx context.Context, region *routing.Region, mutations []mvcc.Mutation) error {
			if c.isStaged {
				return outage.handleStall(ctx, region)
			} else if stallTime, _ := c.stallTimes.LoadOrStore(region.ID, time.Now()); time.Since(stallTime.(time.Time)) >= timeouts.LockTTL {
				return &commit.KeyFailure{Key: mutations[0].Key, Status: mvcc.StatusUnavailable, Region: region}
			}
			return nil
		},
		Accept: func(region *routing.Region, _ []mvcc.Mutation, result *protocol.CommandResult) error {
			if c.stallTimes.Delete(region.ID); result.GetStatus() != mvcc.StatusOK {
				return &commit.KeyFailure{Key: result.GetKey(), Status: result.GetStatus()}
			}
			return nil
		},
	}
}

func (c *loneCommit) resolveLocks(ctx context.Context, resolution *protocol.Resolution) error {
	return command.Sender[mvcc.Mutation]{
		Method: protocol.StoreWriteBulk,
		GetKey: commit.GetMutationKey,
		Build:  func(*routing.Region, []mvcc.Mutation) *protocol.Command { return command.NewResolve(resolution) },
	}.Send(ctx, c.Coordinator.Commands, c.mutations)
}
