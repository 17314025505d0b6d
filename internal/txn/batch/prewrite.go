package batch

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/syncutil"
	"tessel/internal/timeouts"
	"tessel/internal/txn/commit"
)

// prewriteState tracks the answers to a batch's prewrite. A key is settled by the first answer that is not
// mvcc.StatusPending, and a member once all its keys are.
type prewriteState struct {
	// shares has the mutations that were sent to each store. Only their counts and answers change.
	shares []share
	// hasSettled is notified when awaitMembers may have to return.
	hasSettled syncutil.Signal

	mutex sync.Mutex
	// settled has the members that the batch has not taken, in order of their settleTime.
	settled        []*member
	unsettledCount int
	// isPrimaryPending is set until the batch's own primary key is settled. primaryFailure is set if that is not locked.
	isPrimaryPending bool
	primaryFailure   *commit.KeyFailure
}

// share is the part of a batch that goes to one store.
type share struct {
	routing.KeyBatch[mvcc.Mutation]
	// memberIndexes has the members of each mutation, and hasOwnPrimary tells whether one is the batch's primary lock.
	memberIndexes []uint32
	hasOwnPrimary bool
	// isSettled has an element for each mutation, of which pendingCount are false.
	isSettled    []bool
	pendingCount int
	// isUnavailable is set if a key has failed with mvcc.StatusUnavailable or at the timeout.
	isUnavailable bool
}

// startPrewrite sends the mutations. Their results are accepted until stop is called.
func (b *batch) startPrewrite() (stop func()) {
	request := &protocol.ForwardedBatch{
		Header: b.NewPrewrite(), TimeoutNanoseconds: int64(timeouts.MaxBatchPrewriteTime), TickNanoseconds: int64(b.Tick), IsAligned: b.isAligned,
	}
	for _, retried := range b.members {
		if earlier := retried.EarlierOutcomes; len(earlier) > 0 && !slices.Contains(request.EarlierOutcomes, earlier[len(earlier)-1]) {
			request.EarlierOutcomes = append(request.EarlierOutcomes, earlier[len(earlier)-1])
		}
	}
	b.hasSettled, b.unsettledCount, b.isPrimaryPending, b.sendTime = syncutil.NewSignal(), len(b.members), b.outcomeRange != nil, time.Now()
	for i := range b.mutations {
		b.visitMembers(&b.mutations[i], func(_ uint32, writer *member) { writer.pendingKeyCount++ })
	}
	for _, candidate := range b.members {
		if candidate.pendingKeyCount == 0 {
			b.settleMember(candidate, b.sendTime)
		}
	}
	// As in a second attempt, a leader that only meta suspects gets its keys. Members do not choose other replicas.
	groups, unrouted := routing.GroupKeys(b.Coordinator.Router, b.mutations, commit.GetMutationKey, protocol.ReplicaRead_REPLICA_READ_LEADER, 1)
	for i := range unrouted {
		b.failKey(&unrouted[i], &commit.KeyFailure{Key: unrouted[i].Key, Status: mvcc.StatusUnavailable})
		b.settleKey(&unrouted[i], 0, b.sendTime)
	}
	b.shares, request.StoreIds, request.Mutations = make([]share, len(groups)), make([]uint64, len(groups)), make([][]byte, len(groups))
	memberIndexes := make([]uint32, 0, len(b.mutations))
	for i, group := range groups {
		request.StoreIds[i], b.shares[i].KeyBatch = uint64(group.Store.ID), group
		for _, region := range group.Regions {
			request.Mutations[i] = commit.AppendMutations(request.Mutations[i], region.Items)
			b.shares[i].pendingCount += len(region.Items)
			for j := range region.Items {
				b.shares[i].hasOwnPrimary = b.shares[i].hasOwnPrimary || b.isOwnPrimary(&region.Items[j])
				b.visitMembers(&region.Items[j], func(index uint32, _ *member) { memberIndexes = append(memberIndexes, index) })
			}
		}
		b.shares[i].memberIndexes, memberIndexes = memberIndexes, memberIndexes[len(memberIndexes):]
		b.shares[i].isSettled = make([]bool, b.shares[i].pendingCount)
	}
	b.AddStores(request.StoreIds...)
	return b.Coordinator.Links.Prewrite(request, b.acceptResult)
}

// visitMembers calls visit for each member that has a part in mutation.
func (b *batch) visitMembers(mutation *mvcc.Mutation, visit func(index uint32, writer *member)) {
	if !b.isOwnPrimary(mutation) {
		for index := range mutation.IterateParts() {
			visit(index, b.members[index])
		}
	}
}

func (b *batch) isOwnPrimary(mutation *mvcc.Mutation) bool {
	return b.outcomeRange != nil && mutation.Kind == mvcc.KindLock && bytes.Equal(mutation.Key, b.PrimaryKey)
}

// visitMutations calls visit for each mutation of the share at the indexes [from, to).
func (s *share) visitMutations(from, to int, visit func(index int, mutation *mvcc.Mutation, region *routing.Region)) {
	offset := 0
	for _, group := range s.Regions {
		for i := max(from-offset, 0); i < min(to-offset, len(group.Items)); i++ {
			visit(offset+i, &group.Items[i], group.Region)
		}
		offset += len(group.Items)
	}
}

// acceptResult takes one of the answers for a share.
func (b *batch) acceptResult(shareIndex int, result *protocol.PrewriteResult) {
	if len(result.Routes) > 0 {
		b.Coordinator.Router.UpdateRoutes(result.Routes)
	}
	answered, now := &b.shares[shareIndex], time.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if result.Status == mvcc.StatusPending || answered.pendingCount == 0 {
		return
	}
	failures := result.Failures
	if result.Status != mvcc.StatusOK {
		failures = []*protocol.KeyFailure{{To: uint32(len(answered.isSettled)), Status: result.Status}}
	}
	if b.settleShare(answered, failures, now); result.Status == mvcc.StatusUnavailable {
		// A failed call says nothing about the store's capacity, and must not open the window for its return.
		b.queue.credits.cancel(b.grants[answered.Store.ID])
		return
	}
	pendingShare := float64(answered.pendingCount) / float64(len(answered.isSettled))
	b.queue.credits.recordAnswer(b.grants[answered.Store.ID], pendingShare, time.Duration(result.StoreLatencyNanoseconds), now)
}

// settleShare settles the keys of answered, except those whose failure is mvcc.StatusPending. The caller holds the mutex.
func (b *batch) settleShare(answered *share, failures []*protocol.KeyFailure, now time.Time) {
	var pendingIndexes map[int]bool
	for _, failure := range failures {
		answered.visitMutations(int(failure.From), int(failure.To), func(index int, mutation *mvcc.Mutation, region *routing.Region) {
			if failure.Status == mvcc.StatusPending {
				if pendingIndexes == nil {
					pendingIndexes = map[int]bool{}
				}
				pendingIndexes[index] = true
			} else if !answered.isSettled[index] {
				failed := &commit.KeyFailure{Key: mutation.Key, Status: failure.Status, Members: mvcc.MemberSet(failure.Members)}
				if failure.Status == mvcc.StatusUnavailable {
					failed.Region, answered.isUnavailable = region, true
				}
				b.failKey(mutation, failed)
			}
		})
	}
	answered.visitMutations(0, len(answered.isSettled), func(index int, mutation *mvcc.Mutation, _ *routing.Region) {
		if !answered.isSettled[index] && !pendingIndexes[index] {
			answered.isSettled[index] = true
			answered.pendingCount--
			b.settleKey(mutation, answered.Store.ID, now)
		}
	})
}

// failPendingKeys settles all keys that no store has answered for.
func (b *batch) failPendingKeys() { b.failShares(func(*share) bool { return true }) }

// failSilentShares is failPendingKeys for the stores that are not working off a queue. It returns the time of the next call.
func (b *batch) failSilentShares(now time.Time) (deadline time.Time) {
	deadline = b.sendTime.Add(timeouts.MaxBatchPrewriteTime)
	isLast := !now.Before(deadline)
	b.failShares(func(late *share) bool {
		progressDeadline := b.queue.credits.getProgressDeadline(b.grants[late.Store.ID])
		if progressDeadline.After(now) && progressDeadline.Before(deadline) {
			deadline = progressDeadline
		}
		hasTimedOut := isLast || !progressDeadline.After(now)
		if hasTimedOut {
			b.queue.credits.recordTimeout(b.grants[late.Store.ID], now)
		}
		return hasTimedOut
	})
	return deadline
}

// failShares settles the pending keys of the shares that satisfy isFailed.
func (b *batch) failShares(isFailed func(*share) bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	unsettledCount := b.unsettledCount
	for i := range b.shares {
		late := &b.shares[i]
		if late.pendingCount == 0 || !isFailed(late) {
			continue
		}
		late.visitMutations(0, len(late.isSettled), func(index int, mutation *mvcc.Mutation, _ *routing.Region) {
			if !late.isSettled[index] {
				late.isUnavailable = true
				b.failKey(mutation, &commit.KeyFailure{Key: mutation.Key, Status: mvcc.StatusPending})
			}
		})
		b.settleShare(late, nil, time.Now())
	}
	b.Coordinator.Metrics.LateMembers.Add(float64(unsettledCount - b.unsettledCount))
}

func (b *batch) failKey(mutation *mvcc.Mutation, failure *commit.KeyFailure) {
	if b.isOwnPrimary(mutation) {
		b.primaryFailure = failure
	}
	b.visitMembers(mutation, func(index uint32, writer *member) {
		if failure.Members == "" || failure.Members.Contains(index) {
			writer.fail(failure)
		}
	})
}

func (b *batch) settleKey(mutation *mvcc.Mutation, storeID protocol.NodeID, now time.Time) {
	if b.isOwnPrimary(mutation) {
		b.isPrimaryPending = false
		b.hasSettled.Notify()
	}
	b.visitMembers(mutation, func(_ uint32, writer *member) {
		if writer.pendingKeyCount--; writer.pendingKeyCount == 0 {
			writer.lastStoreID = storeID
			b.settleMember(writer, now)
		}
	})
}

func (b *batch) settleMember(settled *member, now time.Time) {
	settled.settleTime, b.settled = now, append(b.settled, settled)
	if b.unsettledCount--; b.unsettledCount == 0 || len(b.settled) == 1 {
		b.hasSettled.Notify()
	}
}

// takeSettledMembers returns the members of the next decision. isLast is set if no member is left.
func (b *batch) takeSettledMembers() (settled []*member, isLast bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	settled, b.settled = b.settled, nil
	return settled, b.unsettledCount == 0
}

// awaitMembers returns once all members that are left are settled, or one has been for stragglerTimeout. The caller must check primaryFailure.
func (b *batch) awaitMembers(ctx context.Context) {
	deadline, primaryTimeout := b.sendTime.Add(timeouts.BatchPrewriteTimeout), slowPrimaryTimeout
	hasRevisedRange, hasOtherRange := false, false
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	for {
		b.mutex.Lock()
		settled, isLast := b.settled, b.unsettledCount == 0
		isPrimaryPending, hasPrimaryFailed := b.isPrimaryPending, b.primaryFailure != nil
		dueTime := deadline
		if len(settled) > 0 && isPrimaryPending {
			dueTime = settled[0].settleTime.Add(primaryTimeout)
		} else if len(settled) > 0 {
			dueTime = settled[0].settleTime.Add(stragglerTimeout)
		}
		now := time.Now()
		isDue := !now.Before(dueTime)
		isReady := len(settled) > 0 && !isPrimaryPending && (isLast || isDue && !hasPrimaryFailed)
		b.mutex.Unlock()
		switch {
		case isReady:
			return
		case hasPrimaryFailed || ctx.Err() != nil:
			b.failPendingKeys()
		case !now.Before(deadline):
			deadline = b.failSilentShares(now)
		case isDue:
			slowTimeout, stalledTimeout := b.getPrimaryTimeouts(now)
			waitDuration := now.Sub(settled[0].settleTime)
			if !hasRevisedRange && waitDuration >= slowTimeout {
				hasRevisedRange, hasOtherRange = true, b.reviseOutcomeRange(true)
			}
			switch {
			case !hasRevisedRange:
				primaryTimeout = slowTimeout
			case !hasOtherRange:
				primaryTimeout = timeouts.MaxBatchPrewriteTime // Without a store that is known to be faster, a retry would gain nothing.
			case waitDuration < stalledTimeout:
				primaryTimeout = stalledTimeout
			default:
				b.failPendingKeys()
			}
		default:
			timer.Reset(min(dueTime.Sub(now), deadline.Sub(now)))
			select {
			case <-b.hasSettled:
			case <-timer.C:
			case <-ctx.Done():
			}
		}
	}
}
