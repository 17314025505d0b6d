package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

const (
	// LockTTL is how long after a prewrite or a heartbeat others may roll a transaction back.
	LockTTL = 2500 * time.Millisecond
	// rollbackTimeout bounds the attempt to record the outcome of a failed commit.
	rollbackTimeout = time.Second

	// A transaction above chunkBytes is prewritten in chunks, so that no log entry delays others for long.
	chunkBytes          = mvcc.MaxResolveBytes
	maxConcurrentChunks = 8
	// maxAbortedAttemptCount bounds the earlier attempts that a prewrite names. Stores look up the outcomes of older ones.
	maxAbortedAttemptCount = 8
)

// BeforeCommit runs when all locks are in place. The transaction will commit at oracleCommitTS or at most
// timeouts.CommitCheckValidity later. An error rolls it back. It may run more than once, on any goroutine.
type BeforeCommit func(ctx context.Context, oracleCommitTS protocol.Timestamp) error

// Commit makes the writes durable and visible, atomically, and finishes the transaction whatever the
// result. It returns the commit timestamp, or 0 if there was nothing to write. beforeCommit may be nil.
func (t *Transaction) Commit(ctx context.Context, beforeCommit BeforeCommit) (_ protocol.Timestamp, err error) {
	if t.isFinished {
		return 0, ErrFinished
	}
	defer t.Close()
	if !t.HasWrites() {
		return 0, nil
	}
	mutations := t.buffer.mutations.Items()
	defer func() {
		if duplicate, isDuplicate := errors.AsType[*DuplicateKeyError](err); isDuplicate {
			// The members of a commit group may share an error.
			err = &DuplicateKeyError{Key: duplicate.Key, writer: t.attempt, mutations: mutations}
		} else if conflict, isConflict := errors.AsType[*ConflictError](err); isConflict {
			conflict = new(*conflict)
			conflict.reservation, err = t.planReservation(conflict.Key, mutations), conflict
		}
	}()
	if t.hasRead.Load() || t.AfterPrewrite != nil || slices.ContainsFunc(mutations, dependsOnSnapshot) {
		return t.commitOnSnapshot(ctx, mutations, beforeCommit)
	}
	return t.commitWriteOnly(ctx, mutations, beforeCommit)
}

// commitOnSnapshot commits with exclusive locks, unless a key was written after the snapshot.
func (t *Transaction) commitOnSnapshot(
	ctx context.Context, mutations []mvcc.Mutation, beforeCommit BeforeCommit,
) (protocol.Timestamp, error) {
	if err := t.convertIncrements(ctx, mutations); err != nil {
		return 0, err
	}
	commitTS, err := t.commitAttempt(ctx, t.attempt, mutations, beforeCommit)
	conflict, isConflict := errors.AsType[*ConflictError](err)
	if !isConflict {
		return commitTS, err
	}
	next, err := t.skipNewRows(ctx, conflict, mutations)
	if err != nil {
		return 0, err
	}
	return t.commitAttempt(ctx, next, mutations, beforeCommit)
}

func (t *Transaction) commitAttempt(ctx context.Context, current attempt, mutations []mvcc.Mutation, beforeCommit BeforeCommit) (protocol.Timestamp, error) {
	if err := t.client.waitForRegions(ctx, mutations, time.Now()); err != nil {
		return 0, err
	}
	committer := t.client.newCommitter(current, mutations)
	committer.afterPrewrite = t.AfterPrewrite
	if t.HasLowestKeyAsPrimary {
		committer.PrimaryKey = mutations[0].Key
	}
	commitTS, err := committer.run(ctx, beforeCommit)
	if stall, isStall := errors.AsType[*stallError](err); isStall {
		// The release of the locks may still be in flight, so only a rerun at a new start_ts can place them again.
		if err = t.client.waitForRegions(ctx, mutations, stall.firstFailureTime); err == nil {
			err = &ConflictError{priority: committer.priority, abortedStartTimestamps: committer.abortedStartTimestamps}
		}
	}
	return commitTS, err
}

// committer runs the two-phase commit of one transaction.
type committer struct {
	mvcc.Transaction
	client    *Client
	priority  protocol.Timestamp
	startTime time.Time
	fault     CommitFault
	// abortedStartTimestamps is that of the attempt. After run, it is that of the next attempt.
	abortedStartTimestamps []uint64
	// afterPrewrite is Transaction.AfterPrewrite.
	afterPrewrite func(context.Context) error
	// onStall, if not nil, is called whenever a command finds its region stalled.
	onStall func()
	stalls  stallMonitor
	// isBusy predicts that more requests will soon follow, which can carry this one's resolutions.
	isBusy bool
	// mutations is in key order and not empty, and chunks partitions it.
	mutations []mvcc.Mutation
	chunks    [][]mvcc.Mutation

	// mutex guards lockedRegions.
	mutex         sync.Mutex
	lockedRegions []lockedRegion
}

func (c *Client) newCommitter(current attempt, mutations []mvcc.Mutation) *committer {
	chunks := cutChunks(mutations)
	return &committer{
		Transaction: mvcc.Transaction{StartTS: current.startTS, PrimaryKey: choosePrimaryKey(c.router.Snapshot(), chunks[0])},
		client:      c,
		priority:    current.priority,
		startTime:   current.startTime,
		fault:       current.CommitFault,
		mutations:   mutations,
		chunks:      chunks,
		stalls:      stallMonitor{client: c},

		abortedStartTimestamps: current.abortedStartTimestamps,
	}
}

// cutChunks cuts mutations into runs of at most chunkBytes, or of one mutation. The first of several has
// only the primary key: its lock cannot be extended before it is placed, so it must not queue with large chunks.
func cutChunks(mutations []mvcc.Mutation) [][]mvcc.Mutation {
	var chunks [][]mvcc.Mutation
	start, sizeBytes := 0, 0
	for i, mutation := range mutations {
		if sizeBytes += mutation.GetChargedSize(); sizeBytes > chunkBytes && i > start {
			chunks, start, sizeBytes = append(chunks, mutations[start:i]), i, mutation.GetChargedSize()
		}
	}
	if len(chunks) > 0 && len(chunks[0]) > 1 {
		chunks = slices.Replace(chunks, 0, 1, chunks[0][:1], chunks[0][1:])
	}
	return append(chunks, mutations[start:])
}

func (c *committer) run(ctx context.Context, beforeCommit BeforeCommit) (protocol.Timestamp, error) {
	stopHeartbeats := c.startHeartbeats(ctx)
	defer stopHeartbeats()
	oracleCommitTS, err := c.prepare(ctx, beforeCommit)
	if err != nil {
		// No commit was sent, so the locks can be rolled back even if the primary's region does not answer.
		if _, isStall := errors.AsType[*stallError](err); isStall || ctx.Err() != nil {
			c.client.goroutines.Go(func() { _, _ = c.rollBack(ctx) })
		} else {
			_, _ = c.rollBack(ctx)
		}
		c.releaseLocks(ctx, 0, keys.Span{})
		return 0, c.recordAbort(err)
	}
	if c.fault.Abandonment == AbandonBeforePrimary {
		return 0, ErrAbandoned
	}
	start := time.Now()
	outcome, resolvedSpan, commitErr := c.commitPrimary(ctx, oracleCommitTS, beforeCommit)
	if observeSince(c.client.metrics.outcomeSeconds, start); commitErr != nil {
		// The commit may have been applied. The rollback returns whichever outcome came first.
		if outcome, err = c.rollBack(ctx); err != nil {
			return 0, &UnknownOutcomeError{Cause: commitErr}
		}
	}
	stopHeartbeats()
	if !outcome.IsDecided() {
		return 0, &UnknownOutcomeError{Cause: &SnapshotTooOldError{Timestamp: c.StartTS}}
	}
	if c.fault.Abandonment != AbandonAfterPrimary {
		c.releaseLocks(ctx, outcome.CommitTS, resolvedSpan)
	}
	switch {
	case outcome.Status == mvcc.StatusCommitted:
		return outcome.CommitTS, nil
	case commitErr != nil:
		return 0, c.recordAbort(commitErr)
	default:
		return 0, c.recordAbort(&ConflictError{priority: c.priority})
	}
}

// commitPrimary records the outcome. If the result of beforeCommit has expired by then, it repeats that at a new timestamp.
func (c *committer) commitPrimary(ctx context.Context, oracleCommitTS protocol.Timestamp, beforeCommit BeforeCommit) (Outcome, keys.Span, error) {
	for {
		commit := &protocol.Commit{Transaction: c.Ref(), CommitTs: uint64(oracleCommitTS)}
		if beforeCommit != nil {
			commit.MaxCommitTs = uint64(oracleCommitTS.Add(timeouts.CommitCheckValidity))
		}
		outcome, resolvedSpan, err := c.sendToPrimary(ctx, &protocol.Command{Operation: &protocol.Command_Commit{Commit: commit}})
		if err != nil || outcome.Status != mvcc.StatusPending {
			return outcome, resolvedSpan, err
		}
		if oracleCommitTS, err = c.client.meta.GetTimestamp(ctx); err == nil {
			err = beforeCommit(ctx, oracleCommitTS)
		}
		if err != nil {
			return Outcome{}, keys.Span{}, err
		}
	}
}

// recordAbort lets later attempts remove this one's locks, and returns err. It requires that no commit
// was sent, or that the primary's region has recorded a rollback.
func (c *committer) recordAbort(err error) error {
	c.abortedStartTimestamps = appendAbortedAttempts(c.abortedStartTimestamps, uint64(c.StartTS))
	if conflict, isConflict := errors.AsType[*ConflictError](err); isConflict {
		conflict.abortedStartTimestamps = c.abortedStartTimestamps
	}
	return err
}

// appendAbortedAttempts returns the last maxAbortedAttemptCount of startTimestamps and added. It modifies neither.
func appendAbortedAttempts(startTimestamps []uint64, added ...uint64) []uint64 {
	for _, startTS := range added {
		if !slices.Contains(startTimestamps, startTS) {
			startTimestamps = append(slices.Clip(startTimestamps), startTS)
		}
	}
	return startTimestamps[max(len(startTimestamps)-maxAbortedAttemptCount, 0):]
}

// prepare locks all keys and then takes a commit timestamp. In the other order, a reader above that
// timestamp could pass a key whose lock is still on its way.
func (c *committer) prepare(ctx context.Context, beforeCommit BeforeCommit) (protocol.Timestamp, error) {
	start := time.Now()
	if err := c.prewriteChunks(ctx); err != nil {
		return 0, err
	}
	if c.afterPrewrite != nil {
		if err := c.afterPrewrite(ctx); err != nil {
			return 0, err
		}
	}
	defer observeSince(c.client.metrics.timestampSeconds, observeSince(c.client.metrics.prewriteSeconds, start))
	oracleCommitTS, err := c.client.meta.GetTimestamp(ctx)
	if c.fault.Pause > 0 && !timeutil.Sleep(ctx, c.fault.Pause) {
		return 0, ctx.Err()
	}
	if err == nil && beforeCommit != nil {
		err = beforeCommit(ctx, oracleCommitTS)
	}
	return oracleCommitTS, err
}

// prewriteChunks locks all keys. It fails with a *stallError if a region stays stalled.
func (c *committer) prewriteChunks(ctx context.Context) (err error) {
	ctx, c.stalls.cancel = context.WithCancelCause(ctx)
	defer func() {
		if stall, isStall := errors.AsType[*stallError](context.Cause(ctx)); isStall && errors.Is(err, context.Canceled) {
			err = stall
		}
		c.stalls.remove(keys.FullSpan())
		c.stalls.cancel(nil)
	}()
	// The first chunk has the primary key. Were it late, the other chunks' locks could expire without it.
	if err := c.prewrite(ctx, protocol.StoreWrite, c.chunks[0]); err != nil {
		return err
	}
	if len(c.chunks) > 1 {
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentChunks)
		for _, chunk := range c.chunks[1:] {
			if groupCtx.Err() == nil {
				group.Go(func() error { return c.prewrite(groupCtx, protocol.StoreWriteBulk, chunk) })
			}
		}
		if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func getMutationKey(mutation mvcc.Mutation) keys.Key { return mutation.Key }

func (c *committer) prewrite(ctx context.Context, method writeMethod, mutations []mvcc.Mutation) error {
	sender := commandSender[mvcc.Mutation]{
		method: method, getKey: getMutationKey, build: c.buildPrewrite, accept: c.acceptPrewrite,
		onStall: c.recordPrewriteStall, abortedStartTimestamps: c.abortedStartTimestamps,
	}
	return sender.send(ctx, c.client, mutations)
}

func (c *committer) recordStall(region *routing.Region) {
	if c.client.stalledRegions.add(region); c.onStall != nil {
		c.onStall()
	}
}

func (c *committer) recordPrewriteStall(region *routing.Region) {
	c.recordStall(region)
	// A transaction within one region holds no lock elsewhere, and without a group it delays nobody.
	if !region.Span.ContainsKey(c.mutations[0].Key) || !region.Span.ContainsKey(c.mutations[len(c.mutations)-1].Key) {
		c.stalls.add(region)
	}
}

func (c *committer) buildPrewrite(_ *routing.Region, mutations []mvcc.Mutation) *protocol.Command {
	sizeBytes := 0
	for _, mutation := range mutations {
		sizeBytes += mutation.GetEncodedSize()
	}
	encoded := make([]byte, 0, sizeBytes)
	for _, mutation := range mutations {
		encoded = mvcc.AppendMutation(encoded, mutation)
	}
	return &protocol.Command{Operation: &protocol.Command_Prewrite{Prewrite: &protocol.Prewrite{
		StartTs:    uint64(c.StartTS),
		PrimaryKey: c.PrimaryKey,
		ExpiryTs:   uint64(c.StartTS.Add(time.Since(c.startTime) + LockTTL)),
		Priority:   uint64(c.priority),
		Mutations:  encoded,
	}}}
}

func (c *committer) acceptPrewrite(leader *routing.Store, region *routing.Region, _ []mvcc.Mutation, result *protocol.CommandResult) error {
	c.client.stalledRegions.remove(region)
	c.stalls.remove(region.Span)
	switch result.GetStatus() {
	case mvcc.StatusOK:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.lockedRegions = append(c.lockedRegions, lockedRegion{store: leader, region: region})
		return nil
	case mvcc.StatusLocked, mvcc.StatusWriteConflict, mvcc.StatusRolledBack, mvcc.StatusMissingRow, mvcc.StatusOverflow:
		return &ConflictError{Key: result.GetKey(), priority: c.priority, status: result.GetStatus()}
	case mvcc.StatusDuplicateKey:
		return &DuplicateKeyError{Key: result.GetKey()}
	case protocol.CommandStatus_COMMAND_STATUS_OUT_OF_MEMORY:
		return ErrStoreOutOfMemory
	case mvcc.StatusDiskFull:
		return &DiskFullError{Key: result.GetKey()}
	case mvcc.StatusBelowSafePoint:
		return &SnapshotTooOldError{Timestamp: c.StartTS}
	default:
		return fmt.Errorf("the prewrite at start_ts %d has the unexpected status %s", c.StartTS, result.GetStatus())
	}
}

// rollBack records a rollback unless there is an outcome, even if ctx has ended. The record also lets
// others remove at once a lock whose prewrite is still in flight.
func (c *committer) rollBack(ctx context.Context) (Outcome, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rollbackTimeout)
	defer cancel()
	outcome, _, err := c.sendToPrimary(ctx, newRollbackCommand(c.Transaction, 0))
	return outcome, err
}
