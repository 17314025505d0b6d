package txn

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

// The pause before each of a waiter's searches for a deadlock is a fraction of its wait so far, so that a cycle that
// closes late, or that a search has missed during a change of leader, adds only that fraction.
const (
	minDeadlockCheckDelay, maxDeadlockCheckDelay = 20 * time.Millisecond, 500 * time.Millisecond
	deadlockCheckDivisor                         = 6
)

// maxReservationWait bounds the wait of a rerun for a row that it may not need.
const maxReservationWait = time.Second

// waitForLock returns when the leader of key has granted the lock. record then runs with the mutex of the lock set.
func (t *Transaction) waitForLock(ctx context.Context, key keys.Key, mode protocol.RowLockMode, record func(heldMode protocol.RowLockMode)) error {
	t.hasWaitedForLock = true
	waitCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if t.LockTimeout > 0 {
		defer time.AfterFunc(t.LockTimeout, func() { cancel(ErrLockTimeout) }).Stop()
	}
	stagingID, err := t.queueForLock(waitCtx, cancel, key, mode, record)
	for delay := time.Duration(0); stagingID != 0 && err == nil; delay = conflictBackoff.GetNextDelay(delay) {
		// The lock of a failed gateway ends before the stores roll its staging back.
		if timeutil.Sleep(waitCtx, delay); t.staged != nil && slices.Contains(t.staged.unendedIDs, stagingID) {
			err = t.staged.endStagings(waitCtx, t.stagingIDs, false)
		} else if _, err = t.queueForLock(waitCtx, cancel, getStagingLockKey(stagingID), protocol.RowLockShared, func(protocol.RowLockMode) {}); err == nil {
			t.locks.discardGrant(getStagingLockKey(stagingID))
		}
		if err == nil {
			stagingID, err = t.queueForLock(waitCtx, cancel, key, mode, record)
		}
	}
	if err != nil && waitCtx.Err() != nil && ctx.Err() == nil {
		err = context.Cause(waitCtx)
	}
	return err
}

// queueForLock is waitForLock, but returns at a staging that has a pending change of key. It passes a deadlock to abort, which must end ctx.
func (t *Transaction) queueForLock(
	ctx context.Context, abort context.CancelCauseFunc, key keys.Key, mode protocol.RowLockMode, record func(heldMode protocol.RowLockMode),
) (stagingID uint64, err error) {
	locks, key := t.openLockSet(), bytes.Clone(key)
	locks.setAwaitedKey(key)
	defer locks.setAwaitedKey(nil)
	var detector sync.WaitGroup
	defer detector.Wait()
	waitCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	// An owner without locks is in no cycle.
	if len(locks.held) > 0 {
		detector.Go(func() {
			for start := time.Now(); timeutil.Sleep(waitCtx, min(max(time.Since(start)/deadlockCheckDivisor, minDeadlockCheckDelay), maxDeadlockCheckDelay)); {
				if cycle := t.client.findCycle(waitCtx, locks.owner, key); cycle != nil {
					abort(&DeadlockError{Cycle: cycle})
				}
			}
		})
	}
	request := &protocol.AwaitRowLockRequest{Owner: locks.owner, Mode: mode, Key: key, StagingIds: t.stagingIDs}
	if stagingID, err = t.client.awaitRowLock(waitCtx, locks, request, record); err != nil {
		locks.discardGrant(key) // It may have crossed the cancellation.
	}
	return stagingID, err
}

func (c *Client) awaitRowLock(
	ctx context.Context, locks *rowLockSet, request *protocol.AwaitRowLockRequest, record func(protocol.RowLockMode),
) (stagingID uint64, err error) {
	// A wait that a leader has accepted does not count toward the time after which the region is unavailable.
	for isInterrupted := true; isInterrupted && err == nil; {
		isInterrupted = false
		err = routing.DispatchKeys(ctx, c.router, toLeader, []keys.Key{request.Key}, getKey,
			func(ctx context.Context, batch routing.KeyBatch[keys.Key]) ([]keys.Key, error) {
				request.Sequence = beginRequest(locks, batch)
				start := time.Now()
				response, err := routing.Call(ctx, batch.Store, protocol.StoreAwaitRowLock, request)
				if stagingID = response.GetBlockingStagingId(); stagingID != 0 {
					return nil, nil
				} else if response.GetIsGranted() && locks.acceptGrant(request.Key, response.LeaderVersion, func() { record(response.HeldMode) }) {
					return nil, nil
				}
				if c.router.UpdateRoutes(response.GetRoutes()); err != nil {
					locks.hasUnansweredRequest.Store(true)
				}
				if isInterrupted = ctx.Err() == nil && time.Since(start) > timeouts.RowLockLease; isInterrupted {
					return nil, nil
				}
				return batch.ListItems(), err
			})
	}
	return stagingID, err
}

// findCycle follows the waits from that of waiter for key, and returns the owners on a path back to it, or nil. It
// passes only older owners, so the youngest of a cycle is the only one to find it. Each store confirms its edge when
// it is asked, and a wait in a cycle ends only with its statement, so stale notices show no cycle.
func (c *Client) findCycle(ctx context.Context, waiter *protocol.RowLockOwner, key keys.Key) []*protocol.RowLockOwner {
	visited := map[uint64]bool{}
	var search func(current *protocol.RowLockOwner, key keys.Key) []*protocol.RowLockOwner
	search = func(current *protocol.RowLockOwner, key keys.Key) []*protocol.RowLockOwner {
		for _, blocker := range c.findBlockers(ctx, current.GetId(), key) {
			id := blocker.GetOwner().GetId()
			if id == waiter.Id {
				return []*protocol.RowLockOwner{current}
			}
			if id < waiter.Id && !visited[id] {
				visited[id] = true
				if path := search(blocker.Owner, blocker.GetAwaitedKey()); path != nil {
					return slices.Insert(path, 0, current)
				}
			}
		}
		return nil
	}
	return search(waiter, key)
}

// findBlockers returns nil after a failure, because the search is repeated.
func (c *Client) findBlockers(ctx context.Context, waiterID uint64, key keys.Key) (blockers []*protocol.RowLockBlocker) {
	_ = routing.DispatchKeys(ctx, c.router, toLeader, []keys.Key{key}, getKey, func(ctx context.Context, batch routing.KeyBatch[keys.Key]) ([]keys.Key, error) {
		response, _ := routing.Call(ctx, batch.Store, protocol.StoreFindRowLockBlockers, &protocol.RowLockBlockersRequest{WaiterId: waiterID, Key: key})
		blockers = response.GetBlockers()
		return nil, nil
	})
	return blockers
}

// reserveRow locks key until the transaction asks for it or for a lock that is not free, and then renews the snapshot.
func (t *Transaction) reserveRow(ctx context.Context, key keys.Key) error {
	t.LockTimeout = maxReservationWait
	err := t.waitForLock(ctx, key, protocol.RowLockExclusive, func(protocol.RowLockMode) { t.locks.setReservedKeyLocked(key) })
	if t.LockTimeout = 0; err != nil && !errors.Is(err, ErrLockTimeout) {
		return err
	}
	return t.client.renewAttempt(ctx, &t.attempt)
}
