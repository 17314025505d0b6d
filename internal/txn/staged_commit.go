package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/syncutil"
	"tessel/internal/timeouts"
	"tessel/internal/txn/batch"
	"tessel/internal/txn/command"
	"tessel/internal/txn/commit"
)

// stagedCommit is the physical transaction of a Transaction that has staged rows. It begins with the first
// staging, and holds only its primary lock until Commit adds the buffered writes.
type stagedCommit struct {
	loneCommit
	stopHeartbeats func()
	// unendedIDs has the stagings that have begun, except those that the stores have discarded.
	unendedIDs []uint64
	// hasChanges is set once one of the stagings is a ChangeStaging.
	hasChanges bool

	// isPartial makes the stores skip the rows that they cannot stage, instead of failing.
	isPartial bool

	// mutex guards spans and skippedKeys during a staging.
	mutex       sync.Mutex
	skippedKeys []keys.Key
	// spans covers each region that was sent a staged row.
	spans keys.SpanSet
}

func (c *stagedCommit) getPrimaryLock() mvcc.Mutation {
	return mvcc.Mutation{Key: c.PrimaryKey, Kind: mvcc.KindLock}
}

// addStaging returns the ID of a new staging.
func (t *Transaction) addStaging(ctx context.Context) (uint64, error) {
	if err := t.checkWritable(); err != nil {
		return 0, err
	}
	id, err := t.client.meta.GetTimestamp(ctx)
	if err == nil && t.staged == nil {
		err = t.beginStagedCommit(ctx, id)
	} else if err == nil {
		err = t.staged.endStagings(ctx, t.stagingIDs, false)
	}
	if err != nil {
		return 0, t.convertFailure(err)
	}
	t.MarkRead()
	t.staged.unendedIDs = append(t.staged.unendedIDs, uint64(id))
	return uint64(id), nil
}

// beginStagedCommit places the primary lock in the catalog's region, where no staged row delays its heartbeats.
func (t *Transaction) beginStagedCommit(ctx context.Context, startTS protocol.Timestamp) error {
	c := &stagedCommit{loneCommit: loneCommit{transaction: t, isStaged: true, waitPermit: syncutil.NewSemaphore(1)}}
	c.Coordinator, c.Priority, c.StartTime = t.client.commits, t.priority, time.Now()
	c.StartTS, c.PrimaryKey = startTS, keys.AppendBatchSuffix(keys.TablePrefix(0), uint64(t.client.Outcomes.GetGatewayID()), uint64(startTS))
	stopHeartbeats, unregister := c.StartHeartbeats(t.client.ctx), c.RegisterCommit(t.ProcessID)
	c.stopHeartbeats = func() {
		stopHeartbeats()
		unregister()
	}
	t.staged = c
	return c.prewrite(ctx, protocol.StoreWrite, []mvcc.Mutation{c.getPrimaryLock()}, time.Now())
}

// ListStagingIDs returns the stagings whose rows the transaction's reads must ask for. The caller must not modify them.
func (t *Transaction) ListStagingIDs() []uint64 { return t.stagingIDs }

// HasStagedRows reports whether the stores may have pending rows of a staging. t may be nil.
func (t *Transaction) HasStagedRows() bool { return t != nil && t.staged != nil }

// rollBackStagings keeps the first keptCount of stagingIDs. It waits until the stores have dropped the others, so that
// the statement can be repeated at once and other writers may have their keys. The lock resolvers finish what it leaves.
func (t *Transaction) rollBackStagings(keptCount int) {
	c := t.staged
	if t.stagingIDs = t.stagingIDs[:keptCount:keptCount]; c == nil {
		return
	} else if keptCount > 0 {
		ctx, cancel := context.WithTimeout(t.client.ctx, timeouts.OrphanedLockLimit)
		defer cancel()
		_ = c.endStagings(ctx, t.stagingIDs, false) // The next staging, wait or commit repeats it.
		return
	}
	t.staged = nil
	c.stopHeartbeats()
	c.runBriefly(func() {
		_, _ = c.RollBack(t.client.ctx) // No commit was sent, so the rows can go even without a record.
		c.resolveStagings(mvcc.NewOutcome(0, ""))
	})
}

// runBriefly waits for cleanUp up to commit.RollbackTimeout, so that an unavailable region does not delay the client's error.
func (c *stagedCommit) runBriefly(cleanUp func()) {
	ctx, cancel := context.WithTimeout(context.Background(), commit.RollbackTimeout)
	c.Coordinator.Go(func() {
		defer cancel()
		cleanUp()
	})
	<-ctx.Done()
}

// resolveStagings applies a decided outcome. A staging that stays pending changes no result.
func (c *stagedCommit) resolveStagings(outcome mvcc.Outcome) {
	ctx, cancel := context.WithTimeout(c.Coordinator.Context(), timeouts.OrphanedLockLimit)
	defer cancel()
	_ = c.sendToSpans(ctx, command.NewResolve(outcome.NewResolution(c.StartTS)))
}

// endStagings discards the stagings that are not among the ascending keptIDs. With isSealing, the others become locks.
func (c *stagedCommit) endStagings(ctx context.Context, keptIDs []uint64, isSealing bool) error {
	isDiscarded := func(id uint64) bool {
		_, isKept := slices.BinarySearch(keptIDs, id)
		return !isKept
	}
	end := &protocol.EndStaging{DiscardedIds: slices.DeleteFunc(slices.Clone(c.unendedIDs), func(id uint64) bool { return !isDiscarded(id) })}
	if isSealing {
		end.SealedStartTs = uint64(c.StartTS)
	} else if len(end.DiscardedIds) == 0 {
		return nil
	}
	err := c.sendToSpans(ctx, &protocol.Command{Operation: &protocol.Command_EndStaging{EndStaging: end}})
	if err == nil {
		c.unendedIDs = slices.DeleteFunc(c.unendedIDs, isDiscarded)
	}
	return err
}

// sendToSpans runs command in regions that together cover c.spans, however they split and merge meanwhile.
func (c *stagedCommit) sendToSpans(ctx context.Context, sent *protocol.Command) error {
	for pending := c.spans; !pending.IsEmpty(); {
		routes := c.Coordinator.Router.Snapshot()
		var startKeys []keys.Key
		for _, span := range pending.Spans() {
			for key := span.Start; bytes.Compare(key, span.End) < 0; {
				startKeys = append(startKeys, key)
				region := routes.Find(key)
				if region == nil {
					break
				}
				key = region.Span.End
			}
		}
		var mutex sync.Mutex
		var covered []keys.Span
		err := command.Sender[keys.Key]{
			Method: protocol.StoreWrite, GetKey: getKey,
			Build: func(*routing.Region, []keys.Key) *protocol.Command { return sent },
			Accept: func(region *routing.Region, _ []keys.Key, _ *protocol.CommandResult) error {
				mutex.Lock()
				defer mutex.Unlock()
				covered = append(covered, region.Span)
				return nil
			},
		}.Send(ctx, c.Coordinator.Commands, startKeys)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		pending = pending.Subtract(keys.NewSpanSet(covered...))
	}
	return nil
}

// stageRun sorts run and writes its rows at versionTS.
func (c *stagedCommit) stageRun(ctx context.Context, reference *protocol.StagedRun, versionTS protocol.Timestamp, run *stagedRun) error {
	if err := run.sortRows(); err != nil {
		return err
	}
	getValueSize := func(row stagedRow) int { return len(run.getValue(row)) }
	encode := func(rows []stagedRow) []byte { return run.encodeRows(rows, versionTS) }
	chunks, chunkCtx := errgroup.WithContext(ctx)
	chunks.SetLimit(maxStagedChunkCount)
	for _, rows := range run.cutChunks() {
		if chunkCtx.Err() == nil {
			chunks.Go(func() error { return stageItems(chunkCtx, c, reference, rows, run.getKey, getValueSize, encode) })
		}
	}
	err := chunks.Wait()
	if failure, isFailure := errors.AsType[*commit.KeyFailure](err); isFailure && failure.Status == mvcc.StatusDuplicateKey {
		return run.newDuplicateError(run.rows[min(run.searchRows(failure.Key), len(run.rows)-1)])
	}
	return cmp.Or(err, ctx.Err())
}

// stageRows writes the sorted mutations as a part of run.
func (c *stagedCommit) stageRows(ctx context.Context, run *protocol.StagedRun, mutations []mvcc.Mutation) error {
	return stageItems(ctx, c, run, mutations, commit.GetMutationKey, getValueSize, func(part []mvcc.Mutation) []byte { return commit.AppendMutations(nil, part) })
}

// stageItems writes the sorted items as a part of run. encode returns their mvcc.MutationList. It waits out a concurrent commit, the stagings
// of a failed gateway, and a store's lack of memory, which staged rows take only until they are written.
func stageItems[Item any](
	ctx context.Context, c *stagedCommit, run *protocol.StagedRun, items []Item,
	getKey func(Item) keys.Key, getValueSize func(Item) int, encode func([]Item) []byte,
) error {
	sender := command.Sender[Item]{
		Method: protocol.StoreWriteBulk, GetKey: getKey, EarlierOutcomes: c.transaction.earlierOutcomes,
		OnSend: func(store *routing.Store) { c.AddStores(uint64(store.ID)) },
		Build: func(region *routing.Region, part []Item) *protocol.Command {
			c.addSpan(region.Span)
			prewrite := c.NewPrewrite()
			prewrite.Mutations, prewrite.StagedRun, prewrite.IsPartial = encode(part), run, c.isPartial
			return &protocol.Command{Operation: &protocol.Command_Prewrite{Prewrite: prewrite}}
		},
		Accept: func(_ *routing.Region, _ []Item, result *protocol.CommandResult) error {
			if result.GetStatus() != mvcc.StatusOK {
				return &commit.KeyFailure{Key: result.GetKey(), Status: result.GetStatus()}
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.skippedKeys = append(c.skippedKeys, result.GetSkippedKeys()...)
			return nil
		},
	}
	// An import may last for hours, so each of its requests queues anew.
	acquire := func() (*batch.Credits, error) {
		return c.transaction.client.lanes.bulk.Acquire(ctx, time.Now(), iterateSizes(items, getKey, getValueSize))
	}
	send := func(outage *outageWait) error {
		sender.OnStall = func(ctx context.Context, region *routing.Region, _ []Item) error {
			return outage.handleStall(ctx, region)
		}
		return sendWithCredits(ctx, c.Coordinator.Commands, sender, items, outage.credits)
	}
	return c.retryWhileRefused(ctx, acquire, send, mvcc.StatusLocked, mvcc.StatusRowLocked, mvcc.StatusOutOfMemory)
}

func (c *stagedCommit) addSpan(span keys.Span) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.spans.Contains(span) {
		c.spans = keys.NewSpanSet(append(slices.Clone(c.spans.Spans()), span)...)
	}
}

// commitStaged commits the stagings together with mutations, which may be empty. It makes only one attempt.
func (t *Transaction) commitStaged(ctx context.Context, mutations []mvcc.Mutation, beforeCommit BeforeCommit) (protocol.Timestamp, error) {
	c := t.staged
	// A buffered insert may have a key of a discarded staging.
	err := c.endStagings(ctx, t.stagingIDs, false)
	if err == nil && c.hasChanges && len(t.stagingIDs) > 0 {
		c.prepareSegments(ctx, t.stagingIDs)
	}
	if err == nil && !t.LocksRows {
		err = t.convertIncrements(ctx, mutations, changesRow)
	}
	if err != nil {
		return 0, err
	}
	for i, mutation := range mutations {
		if mutation.Kind != mvcc.KindIncrement {
			mutations[i].ReadTS = cmp.Or(mutation.ReadTS, t.startTS)
		}
	}
	c.mutations = slices.Insert(slices.Clip(mutations), commit.SearchMutations(mutations, c.PrimaryKey), c.getPrimaryLock())
	c.chunks = cutChunks(c.mutations)
	afterPrewrite := t.AfterPrewrite
	t.AfterPrewrite = func(ctx context.Context) error {
		if err := c.endStagings(ctx, t.stagingIDs, true); err != nil || afterPrewrite == nil {
			return err
		}
		return afterPrewrite(ctx)
	}
	// From here on a rollback is up to run, because the commit may have been sent.
	t.staged = nil
	commitTS, err := c.run(ctx, beforeCommit)
	c.stopHeartbeats()
	if _, isUnknown := errors.AsType[*UnknownOutcomeError](err); !isUnknown && t.CommitFault.Abandonment == 0 {
		c.runBriefly(func() { c.resolveStagings(mvcc.NewOutcome(commitTS, "")) })
	}
	return commitTS, t.convertFailure(err)
}
