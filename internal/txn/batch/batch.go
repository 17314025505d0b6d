package batch

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/txn/commit"
	"tessel/internal/txn/link"
)

const (
	// batchPriority makes every other transaction wait for a batch's locks. A batch waits for none, so no cycle can form.
	batchPriority = math.MaxUint64
	// stragglerTimeout is how long a member whose keys are locked waits for the others, to share their decision.
	stragglerTimeout = 10 * time.Millisecond
	// roundsPerTick bounds the rounds of decisions. The first decision of a round waits a tick/gatherDelayDivisor for the checks of the others.
	roundsPerTick, gatherDelayDivisor = 2, 32
)

// batch commits the members that were queued during one tick as one physical transaction. It decides about each member soon after the
// stores have answered for its keys. So a conflict, a slow store or an unavailable region affects only the members that write there.
type batch struct {
	commit.Committer
	prewriteState
	queue   *Queue
	members []*member
	grants  grantSet
	// mutations has those of all members in key order, with one for each key.
	mutations []mvcc.Mutation
	// outcomeRange has the primary key. It is nil if that is a key of the only member.
	outcomeRange *outcomeRange
	sendTime     time.Time
	// isAligned is that of the batch's link.Tick.
	isAligned bool
	// round is that of the latest decision.
	round *decisionRound
	// outcome has the decisions whose results have arrived, and the members that have failed.
	outcome mvcc.Outcome
}

// commitBatch finishes every member.
func (q *Queue) commitBatch(members []*member, tick link.Tick, grants grantSet) {
	defer q.credits.release(grants)
	q.Metrics.BatchSize.Observe(float64(len(members)))
	b := &batch{queue: q, members: members, grants: grants, outcome: mvcc.Outcome{Status: mvcc.StatusPending}}
	b.Coordinator, b.Tick, b.isAligned = q.Coordinator, tick.Duration, tick.IsAligned
	for index, added := range members {
		added.index = uint32(index)
	}
	if err := b.prepare(q.Context()); err != nil || len(b.mutations) == 0 {
		failMembers(members, err)
		b.finishMembers(members, nil)
		return
	}
	b.run(q.Context())
}

// prepare sets the mutations and the identity of the transaction.
func (b *batch) prepare(ctx context.Context) (err error) {
	if b.mutations = mergeMutations(b.members); len(b.mutations) == 0 {
		return nil
	}
	newest := b.members[0].Start
	for _, candidate := range b.members {
		if !candidate.Start.IsUsed && (newest.IsUsed || candidate.Start.Timestamp > newest.Timestamp) {
			newest = candidate.Start
		}
	}
	if !newest.IsUsable(b.mutations) {
		if newest, err = b.Coordinator.TakeStart(ctx); err != nil {
			return err
		}
	}
	if b.StartTS, b.StartTime = newest.Timestamp, newest.Time; len(b.members) > 1 {
		b.Priority = batchPriority
		b.addPrimaryLock()
	} else {
		b.Priority, b.PrimaryKey = b.members[0].Priority, commit.ChoosePrimaryKey(b.Coordinator.Router.Snapshot(), b.mutations)
	}
	return nil
}

func (b *batch) run(ctx context.Context) {
	progress, finishTracking := b.Coordinator.Outcomes.Track(b.StartTS)
	defer finishTracking()
	b.Progress = progress
	processID := b.members[0].ProcessID
	if len(b.members) > 1 {
		processID = 0
	}
	defer b.RegisterCommit(processID)()
	defer b.StartHeartbeats(ctx)()
	defer b.startPrewrite()()
	for isLast := false; !isLast; {
		var settled []*member
		b.awaitMembers(ctx)
		b.round = b.queue.decisions.joinRound(b.getRoundInterval(), func() { settled, isLast = b.takeSettledMembers() })
		needsNotice, err := b.decide(ctx, settled, isLast)
		if !isLast && (err != nil || b.outcome.IsDecided()) {
			// The batch takes no further decision. The others have certainly not committed.
			b.failPendingKeys()
			rest, _ := b.takeSettledMembers()
			failMembers(rest, b.newRetryFailure())
			settled, isLast = append(settled, rest...), true
			b.exclude(rest)
		}
		var resolution *protocol.Resolution
		if b.outcome.GetRevision() > 0 {
			if resolution = b.outcome.NewResolution(b.StartTS); needsNotice {
				b.Coordinator.Outcomes.Add(b.StartTS, b.outcome)
				b.notifyStores(resolution, settled)
			}
		}
		if isLast {
			b.reviseOutcomeRange(err != nil)
		}
		b.finishMembers(settled, resolution)
	}
}

// getRoundInterval returns 0 in a small cluster. A decision costs few packets there, and full batches start more often than rounds would.
func (b *batch) getRoundInterval() time.Duration {
	if !b.Coordinator.Router.IsLargeCluster() {
		return 0
	}
	return b.Tick / roundsPerTick
}

// newRetryFailure returns the error of a member that may join a later batch at once, because that has another primary key.
func (b *batch) newRetryFailure() error {
	return &commit.KeyFailure{Key: b.PrimaryKey, Status: mvcc.StatusPending}
}

// failMembers gives err to those of members that have no error.
func failMembers(members []*member, err error) {
	for _, candidate := range members {
		if candidate.err == nil {
			candidate.err = err
		}
	}
}

func listIncluded(members []*member) []*member {
	return slices.DeleteFunc(slices.Clone(members), func(candidate *member) bool { return candidate.err != nil })
}

// selectMembers returns the set of those of members that satisfy isSelected.
func (b *batch) selectMembers(members []*member, isSelected func(*member) bool) mvcc.MemberSet {
	flags := make([]bool, len(b.members))
	for _, candidate := range members {
		flags[candidate.index] = isSelected(candidate)
	}
	return mvcc.NewMemberSet(len(flags), func(index int) bool { return flags[index] })
}

// exclude adds those of members that have an error to the outcome. No commit may have been sent for them.
func (b *batch) exclude(members []*member) {
	excluded := b.selectMembers(members, func(candidate *member) bool { return candidate.err != nil })
	b.outcome = b.outcome.Merge(mvcc.Outcome{Status: mvcc.StatusPending, Excluded: excluded})
}

// decide gives each of settled a commitTS or an error, and updates the outcome. It returns the error of the commit, if it
// has sent one. needsNotice is false if that has resolved all locks.
func (b *batch) decide(ctx context.Context, settled []*member, isLast bool) (needsNotice bool, err error) {
	oracleCommitTS := b.claimMembers(ctx, settled)
	b.exclude(settled)
	included := listIncluded(settled)
	if len(included) == 0 {
		if isLast {
			b.abandon(ctx)
		}
		return true, nil
	}
	decision := commit.Decision{OracleCommitTS: oracleCommitTS, Excluded: b.outcome.Excluded}
	if !isLast {
		decision.Members = b.selectMembers(included, func(*member) bool { return true })
	}
	var refused *member
	// One failure rolls back all of them: a duplicate of the first commit, which includes that member, may still be on its way.
	decision.Check = func(ctx context.Context, oracleCommitTS protocol.Timestamp) (err error) {
		refused, err = b.repeatChecks(ctx, included, oracleCommitTS)
		return err
	}
	decision.CheckResend = func() error {
		if index := slices.IndexFunc(included, func(candidate *member) bool { return candidate.ctx.Err() != nil }); index >= 0 {
			refused = included[index]
			return b.queue.explainTimeout(refused)
		}
		return nil
	}
	recorded, resolvedSpan, err := b.Commit(ctx, decision)
	if err == nil || recorded.IsDecided() {
		b.outcome = b.outcome.Merge(recorded)
	}
	switch {
	case err == nil:
		commitTS, _ := recorded.FindMember(included[0].index)
		for _, committed := range included {
			committed.commitTS = commitTS
		}
		b.Coordinator.Metrics.Decisions.Inc()
	case errors.Is(err, commit.ErrNotSent):
		b.abandon(ctx)
		failMembers(included, b.newRetryFailure())
	case refused != nil && recorded.IsDecided():
		refused.err = err
		failMembers(included, b.newRetryFailure())
	default:
		failMembers(included, err)
	}
	return !recorded.IsDecided() || !resolvedSpan.ContainsKey(b.mutations[0].Key) || !resolvedSpan.ContainsKey(b.mutations[len(b.mutations)-1].Key), err
}

// abandon closes the outcome. No commit may be in flight, so the locks can be rolled back even if the primary's region does not answer.
func (b *batch) abandon(ctx context.Context) {
	b.outcome = b.outcome.Close(0)
	b.Progress.FinishDecision(b.outcome)
	b.Coordinator.Go(func() { _, _ = b.RollBack(ctx) })
}

// claimMembers takes a commit timestamp, and fails those of settled that cannot commit at it. The others are claimed.
func (b *batch) claimMembers(ctx context.Context, settled []*member) protocol.Timestamp {
	if b.primaryFailure != nil {
		b.reviseOutcomeRange(true)
		failMembers(settled, b.newRetryFailure())
	}
	locked := listIncluded(settled)
	if len(locked) == 0 {
		return 0
	}
	defer commit.ObserveSince(b.Coordinator.Metrics.TimestampSeconds, time.Now())
	oracleCommitTS, err := b.round.getTimestamp()
	for _, candidate := range locked {
		if candidate.err = err; err == nil && candidate.BeforeCommit != nil {
			candidate.err = candidate.BeforeCommit(ctx, oracleCommitTS)
		}
	}
	limit := commit.NewLimit(oracleCommitTS)
	for _, candidate := range locked {
		if candidate.err == nil && !candidate.claim(limit) {
			candidate.err = b.queue.explainTimeout(candidate)
		}
	}
	return oracleCommitTS
}

// repeatChecks claims members for oracleCommitTS, and returns the first that fails its check or has stopped waiting.
func (b *batch) repeatChecks(ctx context.Context, members []*member, oracleCommitTS protocol.Timestamp) (refused *member, err error) {
	for _, candidate := range members {
		if candidate.BeforeCommit != nil {
			if err := candidate.BeforeCommit(ctx, oracleCommitTS); err != nil {
				return candidate, err
			}
		}
		if !candidate.claim(commit.NewLimit(oracleCommitTS)) {
			return candidate, b.queue.explainTimeout(candidate)
		}
	}
	return nil, nil
}

// notifyStores sends resolution to the stores that have keys of members, and to that of a primary lock that it releases.
func (b *batch) notifyStores(resolution *protocol.Resolution, members []*member) {
	decided, storeIDs := b.selectMembers(members, func(*member) bool { return true }), make([]uint64, 0, len(b.shares))
	for i := range b.shares {
		if b.shares[i].hasOwnPrimary && b.outcome.Status == mvcc.StatusRolledBack || slices.ContainsFunc(b.shares[i].memberIndexes, decided.Contains) {
			storeIDs = append(storeIDs, uint64(b.shares[i].Store.ID))
		}
	}
	b.Coordinator.Links.Notify(&protocol.ForwardedNotice{StoreIds: storeIDs, Outcome: resolution, TickNanoseconds: int64(b.Tick)})
}

// finishMembers wakes members, each of which has a commitTS or an error.
func (b *batch) finishMembers(members []*member, resolution *protocol.Resolution) {
	b.recordMetrics(members)
	if members[0].IsUrgent {
		b.queue.urgentBatchCount.Add(-1)
	} else {
		b.queue.memberCount.Add(-int64(len(members)))
		defer b.queue.mayStartBatch.Notify() // The tick may be shorter now.
	}
	for _, finished := range members {
		finished.outcome = resolution
		close(finished.done)
	}
}
