package batch

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeouts"
	"tessel/internal/txn/commit"
	"tessel/internal/txn/outcome"
)

const (
	// fullBatchBytes is the size at which a batch takes no more members.
	fullBatchBytes = 2 << 20
	// batchPriority makes every other transaction wait for a batch's locks. A batch waits for none, so no cycle can form.
	batchPriority = math.MaxUint64
)

// batch commits the members that were queued during one tick as one physical transaction. Each member whose
// keys are all locked by the deadline commits, and the outcome record excludes the others. So a conflict, a
// slow store or an unavailable region fails only the members that write there.
type batch struct {
	commit.Committer
	queue    *Queue
	members  []*member
	progress *outcome.Progress
	// mutations has those of all members in key order, with one for each key.
	mutations []mvcc.Mutation
	// shares has the mutations that were sent to each store.
	shares []routing.KeyBatch[mvcc.Mutation]
	// hasOwnPrimary is set if the primary key is no member's.
	hasOwnPrimary bool
	// primaryFailure is set if the primary key is not known to be locked.
	primaryFailure *commit.KeyFailure
	// refusedMember, if not nil, has failed the repetition of its check.
	refusedMember *member
}

// commitBatch finishes every member.
func (q *Queue) commitBatch(members []*member, tick time.Duration) {
	commit.ObserveSince(q.Metrics.QueueSeconds, members[0].queueTime)
	q.Metrics.BatchSize.Observe(float64(len(members)))
	b := &batch{members: members}
	b.Coordinator, b.Tick, b.queue = q.Coordinator, tick, q
	outcome, err := b.run(q.Context())
	for _, finished := range members {
		if finished.err == nil {
			finished.err = err
		} else if outcome.GetCommitTs() != 0 {
			q.Metrics.ExcludedMembers.Inc()
		}
		finished.outcome = outcome
		close(finished.done)
	}
}

// run returns the outcome, if it has sent a prewrite and knows one, and the error of the members that have none of their own.
func (b *batch) run(ctx context.Context) (*protocol.Resolution, error) {
	if err := b.prepare(ctx); err != nil || len(b.mutations) == 0 {
		return nil, err
	}
	progress, finish := b.Coordinator.Outcomes.Track(b.StartTS)
	defer finish()
	b.progress = progress
	processID := b.members[0].ProcessID
	if len(b.members) > 1 {
		processID = 0
	}
	defer b.RegisterCommit(processID)()
	stopHeartbeats := b.StartHeartbeats(ctx)
	defer stopHeartbeats()
	start := time.Now()
	b.prewrite()
	prewriteEnd := commit.ObserveSince(b.Coordinator.Metrics.PrewriteSeconds, start)
	oracleCommitTS, err := b.claimMembers(ctx)
	if err != nil {
		// No commit was sent, so the locks can be rolled back even if the primary's region does not answer.
		b.Coordinator.Go(func() { _, _ = b.RollBack(ctx) })
		return b.publishOutcome(mvcc.NewOutcome(0, "")), err
	}
	commit.ObserveSince(b.Coordinator.Metrics.TimestampSeconds, prewriteEnd)
	excluded := mvcc.NewMemberSet(len(b.members), func(index int) bool { return b.members[index].err != nil })
	var check commit.Check
	if slices.ContainsFunc(b.members, func(candidate *member) bool { return candidate.err == nil && candidate.BeforeCommit != nil }) {
		check = b.repeatChecks
	}
	outcome, resolvedSpan, err := b.Commit(ctx, b.progress.BeginDecision(oracleCommitTS), excluded, check)
	b.reviseOutcomeRange(err != nil)
	if outcome.Status == mvcc.StatusRolledBack && b.refusedMember != nil {
		b.refusedMember.err, err = err, &commit.KeyFailure{Key: b.PrimaryKey, Status: mvcc.StatusPending}
	}
	switch {
	case !outcome.IsDecided():
		return nil, err
	case resolvedSpan.ContainsKey(b.mutations[0].Key) && resolvedSpan.ContainsKey(b.mutations[len(b.mutations)-1].Key):
		return outcome.NewResolution(b.StartTS), err
	default:
		return b.publishOutcome(outcome), err
	}
}

func (b *batch) publishOutcome(outcome mvcc.Outcome) *protocol.Resolution {
	b.Coordinator.Outcomes.Add(b.StartTS, outcome)
	resolution := outcome.NewResolution(b.StartTS)
	b.NotifyStores(resolution)
	return resolution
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
	if !newest.IsUsable(b.mutations) || len(b.members) > 1 && b.Coordinator.Outcomes.IsHinted(newest.Timestamp) {
		if newest, err = b.Coordinator.TakeStart(ctx); err != nil {
			return err
		}
	}
	b.StartTS, b.StartTime = newest.Timestamp, newest.Time
	if b.hasOwnPrimary = len(b.members) > 1; b.hasOwnPrimary {
		b.Priority = batchPriority
		b.addPrimaryLock()
	} else {
		b.Priority, b.PrimaryKey = b.members[0].Priority, commit.ChoosePrimaryKey(b.Coordinator.Router.Snapshot(), b.mutations)
	}
	return nil
}

// prewrite fails each member that has a key that is not known to be locked.
func (b *batch) prewrite() {
	router, timeout := b.Coordinator.Router, b.queue.deadlines.getTimeout(b.Tick)
	if len(b.members) == 1 {
		timeout = max(timeout, timeouts.LockTTL) // It delays nobody.
	}
	request := &protocol.ForwardedBatch{Header: b.NewPrewrite(), TimeoutNanoseconds: int64(timeout), TickNanoseconds: int64(b.Tick)}
	for _, retried := range b.members {
		if earlier := retried.EarlierOutcomes; len(earlier) > 0 && !slices.Contains(request.EarlierOutcomes, earlier[len(earlier)-1]) {
			request.EarlierOutcomes = append(request.EarlierOutcomes, earlier[len(earlier)-1])
		}
	}
	// As in a second attempt, a leader that only meta suspects gets its keys. Members do not choose other replicas.
	shares, unrouted := routing.GroupKeys(router, b.mutations, commit.GetMutationKey, protocol.ReplicaRead_REPLICA_READ_LEADER, 1)
	for i := range unrouted {
		b.failMutation(&unrouted[i], &commit.KeyFailure{Key: unrouted[i].Key, Status: mvcc.StatusUnavailable})
	}
	b.shares, request.StoreIds, request.Mutations = shares, make([]uint64, len(shares)), make([][]byte, len(shares))
	for i, share := range shares {
		request.StoreIds[i] = uint64(share.Store.ID)
		for _, region := range share.Regions {
			request.Mutations[i] = commit.AppendMutations(request.Mutations[i], region.Items)
		}
	}
	b.AddStores(request.StoreIds...)
	start := time.Now()
	for i, result := range b.Coordinator.Links.Prewrite(request) {
		b.acceptResult(shares[i], result)
	}
	lateCount := 0
	for _, candidate := range b.members {
		if failure, isFailure := candidate.err.(*commit.KeyFailure); isFailure && failure.Status == mvcc.StatusPending { //nolint:errorlint // It is never wrapped.
			lateCount++
		}
	}
	b.Coordinator.Metrics.LateMembers.Add(float64(lateCount))
	latency := time.Since(start)
	if len(b.members) > 1 {
		b.queue.deadlines.recordLateShare(timeout, float64(lateCount)/float64(len(b.members)))
	} else {
		// A lone member's wait for one slow store shows no overload, but its quick answer shows that one has ended.
		latency = min(latency, b.queue.deadlines.getLatency())
	}
	b.queue.deadlines.recordLatency(latency)
}

func (b *batch) acceptResult(share routing.KeyBatch[mvcc.Mutation], result *protocol.PrewriteResult) {
	failures := result.Failures
	if result.Status != mvcc.StatusOK {
		failures = []*protocol.KeyFailure{{To: math.MaxUint32, Status: result.Status}}
	}
	if len(result.Routes) > 0 {
		b.Coordinator.Router.UpdateRoutes(result.Routes)
	}
	for _, failure := range failures {
		offset := 0
		for _, group := range share.Regions {
			for i := max(int(failure.From)-offset, 0); i < min(int(failure.To)-offset, len(group.Items)); i++ {
				failed := &commit.KeyFailure{Key: group.Items[i].Key, Status: failure.Status, Members: mvcc.MemberSet(failure.Members)}
				if failure.Status == mvcc.StatusUnavailable {
					failed.Region = group.Region
				}
				b.failMutation(&group.Items[i], failed)
			}
			offset += len(group.Items)
		}
	}
}

func (b *batch) failMutation(mutation *mvcc.Mutation, failure *commit.KeyFailure) {
	if b.hasOwnPrimary && bytes.Equal(mutation.Key, b.PrimaryKey) {
		b.primaryFailure = failure
		return
	}
	for index := range mutation.IterateParts() {
		if failure.Members == "" || failure.Members.Contains(index) {
			b.members[index].fail(failure)
		}
	}
}

// claimMembers takes the commit timestamp, and fails the members that cannot commit at it. The others can no
// longer be canceled. It returns an error if none is left.
func (b *batch) claimMembers(ctx context.Context) (protocol.Timestamp, error) {
	if b.primaryFailure != nil {
		b.reviseOutcomeRange(true)
		// The members need not wait for the primary's region, because the next batch uses another.
		return 0, &commit.KeyFailure{Key: b.PrimaryKey, Status: mvcc.StatusPending}
	}
	isIncluded := func(candidate *member) bool { return candidate.err == nil }
	if !slices.ContainsFunc(b.members, isIncluded) {
		return 0, b.members[0].err
	}
	oracleCommitTS, err := b.Coordinator.Meta.GetTimestamp(ctx)
	if err != nil {
		return 0, err
	}
	for _, candidate := range b.members {
		if isIncluded(candidate) && candidate.BeforeCommit != nil {
			candidate.err = candidate.BeforeCommit(ctx, oracleCommitTS)
		}
	}
	for _, candidate := range b.members {
		if isIncluded(candidate) && (candidate.ctx.Err() != nil || !candidate.isClaimed.CompareAndSwap(false, true)) {
			candidate.err = b.queue.explainTimeout(candidate)
		}
	}
	if !slices.ContainsFunc(b.members, isIncluded) {
		return 0, b.members[0].err
	}
	return oracleCommitTS, nil
}

// repeatChecks is the commit.Check of the included members. One failure rolls back all of them, and the others join a later
// batch: a duplicate of the first commit, which includes that member, may still be on its way.
func (b *batch) repeatChecks(ctx context.Context, oracleCommitTS protocol.Timestamp) error {
	for _, candidate := range b.members {
		if candidate.err == nil && candidate.BeforeCommit != nil {
			if err := candidate.BeforeCommit(ctx, oracleCommitTS); err != nil {
				b.refusedMember = candidate
				return err
			}
		}
	}
	return nil
}
