package batch

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeouts"
	"tessel/internal/txn/command"
	"tessel/internal/txn/commit"
)

// A gateway writes the outcomes of its batches next to one key. Each of its commits, and each reader that meets a
// decision in flight, waits for that key's region. So the key is on one of the fastest stores that the gateway
// reaches directly, and new batches take another key when that region stalls.

const (
	// maxOutcomeLatencyRatio is how many times slower than the fastest store the store of the outcomes may be.
	maxOutcomeLatencyRatio = 1.5
	// slowPrimaryTimeout is how long a member may wait for the primary lock alone before new batches leave its range.
	// After stalledPrimaryTimeout, the members join those batches, as do those of a decision that is still queued.
	slowPrimaryTimeout, stalledPrimaryTimeout = 30 * time.Millisecond, 200 * time.Millisecond
	// Another range gains nothing while all stores of a batch have queues, so the two are at least once and stallLatencyFactor times the fastest one's peak latency.
	stallLatencyFactor = 3
	// maxDecisionRequestCount bounds the requests in flight to one range. Further decisions share the next one.
	maxDecisionRequestCount = 2
)

// outcomeRange is the primary keys that start with one prefix. It is safe for concurrent use.
type outcomeRange struct {
	coordinator *commit.Coordinator
	keyPrefix   keys.Key

	mutex        sync.Mutex
	queued       []*queuedDecision
	requestCount int
}

// queuedDecision is the commit command of one batch. done is closed once its result is set.
type queuedDecision struct {
	transaction mvcc.Transaction
	getCommand  func() *protocol.Command
	done        chan struct{}
	hasResult   bool

	outcome    mvcc.Outcome
	regionSpan keys.Span
	err        error
}

// sendDecision is a commit.SendFunc. It does not wait for long behind requests that the range does not answer.
func (b *batch) sendDecision(ctx context.Context, transaction mvcc.Transaction, buildCommand func() *protocol.Command) (mvcc.Outcome, keys.Span, error) {
	r, gatherDelay := b.outcomeRange, time.Duration(0)
	if len(b.round.takers) > 1 {
		gatherDelay = b.Tick / gatherDelayDivisor
	}
	decision := &queuedDecision{transaction: transaction, getCommand: buildCommand, done: make(chan struct{})}
	r.mutex.Lock()
	if r.queued = append(r.queued, decision); len(r.queued) == 1 && r.requestCount < maxDecisionRequestCount {
		r.requestCount++
		r.coordinator.Go(func() {
			time.Sleep(gatherDelay)
			r.sendQueued(ctx)
		})
	}
	r.mutex.Unlock()
	ticker := time.NewTicker(stalledPrimaryTimeout)
	defer ticker.Stop()
	for startTime := time.Now(); ; {
		select {
		case <-decision.done:
			return decision.outcome, decision.regionSpan, decision.err
		case now := <-ticker.C:
			// An earlier retry gains only if new batches have left the range.
			_, timeout := b.getPrimaryTimeouts(now)
			if b.queue.outcomeRange.Load() == r {
				timeout = max(timeout, timeouts.BatchPrewriteTimeout-stalledPrimaryTimeout)
			}
			if now.Sub(startTime) >= timeout && r.withdraw(decision) {
				return mvcc.Outcome{}, keys.Span{}, commit.ErrNotSent
			}
		}
	}
}

// getPrimaryTimeouts returns slowPrimaryTimeout and stalledPrimaryTimeout for the current load.
func (b *batch) getPrimaryTimeouts(now time.Time) (slowTimeout, stalledTimeout time.Duration) {
	latency := b.queue.credits.getLowestPeakLatency(b.grants, now)
	return max(slowPrimaryTimeout, latency), max(stalledPrimaryTimeout, stallLatencyFactor*latency)
}

// withdraw reports whether decision was still queued.
func (r *outcomeRange) withdraw(decision *queuedDecision) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.Index(r.queued, decision)
	if index >= 0 {
		r.queued = slices.Delete(r.queued, index, index+1)
	}
	return index >= 0
}

// takeQueued ends the caller's turn if it returns none.
func (r *outcomeRange) takeQueued() (decisions []*queuedDecision) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if decisions, r.queued = r.queued, nil; len(decisions) == 0 {
		r.requestCount--
	}
	return decisions
}

func (r *outcomeRange) sendQueued(ctx context.Context) {
	for decisions := r.takeQueued(); len(decisions) > 0; decisions = r.takeQueued() {
		err := command.Sender[*queuedDecision]{
			Method: protocol.StoreWrite, IsOnePerItem: true,
			GetKey: func(decision *queuedDecision) keys.Key { return decision.transaction.PrimaryKey },
			Build:  func(_ *routing.Region, sent []*queuedDecision) *protocol.Command { return sent[0].getCommand() },
			Accept: func(region *routing.Region, sent []*queuedDecision, result *protocol.CommandResult) error {
				sent[0].outcome, sent[0].regionSpan, sent[0].hasResult = command.DecodeOutcome(result), region.Span, true
				close(sent[0].done)
				return nil
			},
		}.Send(ctx, r.coordinator.Commands, decisions)
		for _, decision := range decisions {
			if !decision.hasResult {
				decision.err = err
				close(decision.done)
			}
		}
	}
}

func (q *Queue) newOutcomeRange(mutations []mvcc.Mutation) *outcomeRange {
	return &outcomeRange{coordinator: q.Coordinator, keyPrefix: slices.Clone(commit.ChoosePrimaryKey(q.Router.Snapshot(), mutations))}
}

// addPrimaryLock adds a lock on a key of its own, in the range that holds the gateway's outcomes.
func (b *batch) addPrimaryLock() {
	if b.outcomeRange = b.queue.outcomeRange.Load(); b.outcomeRange == nil {
		b.outcomeRange = b.queue.newOutcomeRange(b.mutations)
		b.queue.outcomeRange.Store(b.outcomeRange)
	}
	b.SendCommit = b.sendDecision
	b.PrimaryKey = keys.AppendBatchSuffix(b.outcomeRange.keyPrefix, uint64(b.Coordinator.Outcomes.GetGatewayID()), uint64(b.StartTS))
	b.mutations = slices.Insert(b.mutations, commit.SearchMutations(b.mutations, b.PrimaryKey), mvcc.Mutation{Key: b.PrimaryKey, Kind: mvcc.KindLock})
}

// reviseOutcomeRange moves the later outcomes to the fastest store that has locked its keys of this batch, if the
// primary's region has failed or stalled, or if its store is much slower. They also leave a region that lacks a voter for one that does
// not, because the loss of its majority would leave the members of other regions in doubt. It reports whether they have another range.
func (b *batch) reviseOutcomeRange(hasPrimaryFailed bool) (hasMoved bool) {
	if current := b.queue.outcomeRange.Load(); b.outcomeRange == nil || current != b.outcomeRange {
		return current != nil
	}
	links := b.Coordinator.Links
	var primaryStore *routing.Store
	isAtRisk := false
	if region := b.Coordinator.Router.Snapshot().Find(b.PrimaryKey); region != nil {
		primaryStore, isAtRisk = b.Coordinator.Router.GetStore(region.Leader), b.Coordinator.Router.HasSuspectedVoter(region)
	}
	primaryLatency := links.GetLatency(primaryStore)
	isFaster := func(store *routing.Store) bool {
		return hasPrimaryFailed || links.GetLatency(store)*maxOutcomeLatencyRatio < primaryLatency
	}
	b.mutex.Lock()
	candidates := slices.DeleteFunc(slices.Clone(b.shares), func(candidate share) bool {
		// The store that leads a region at risk may lead a complete one too.
		isExcludedStore := candidate.Store == primaryStore && (hasPrimaryFailed || !isAtRisk)
		return isExcludedStore || candidate.pendingCount > 0 || candidate.isUnavailable ||
			!isFaster(candidate.Store) && (!isAtRisk || math.IsInf(links.GetLatency(candidate.Store), 1))
	})
	b.mutex.Unlock()
	slices.SortFunc(candidates, func(x, y share) int { return cmp.Compare(links.GetLatency(x.Store), links.GetLatency(y.Store)) })
	for _, candidate := range candidates {
		if !hasPrimaryFailed && (!isAtRisk || !isFaster(candidate.Store)) {
			candidate.Regions = slices.DeleteFunc(slices.Clone(candidate.Regions), func(group routing.RegionItems[mvcc.Mutation]) bool {
				return b.Coordinator.Router.HasSuspectedVoter(group.Region)
			})
		}
		coldMutations := slices.DeleteFunc(candidate.ListItems(), func(mutation mvcc.Mutation) bool { return mutation.Kind == mvcc.KindLock || mutation.Parts != nil })
		if len(coldMutations) > 0 {
			b.queue.outcomeRange.CompareAndSwap(b.outcomeRange, b.queue.newOutcomeRange(coldMutations))
			return true
		}
	}
	if hasPrimaryFailed {
		b.queue.outcomeRange.CompareAndSwap(b.outcomeRange, nil)
	}
	return false
}
