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

// maxReservationWait bounds the wait of a rerun for a row that it may not need.
const maxReservationWait = time.Second

// lockRequest describes a wait for a row lock.
type lockRequest struct {
	key  keys.Key
	mode protocol.RowLockMode
	// waitsForInserts is that of protocol.AwaitRowLockRequest.
	waitsForInserts bool
	// isFromStaging is set while a staging of the transaction is running, or its commit.
	isFromStaging bool
}

// waitForLock returns when the leader has granted the lock. record then runs with the mutex of the lock set.
func (t *Transaction) waitForLock(ctx context.Context, request lockRequest, record func(heldMode protocol.RowLockMode)) error {
	t.hasWaitedForLock = true
	waitCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if t.LockTimeout > 0 {
		defer time.AfterFunc(t.LockTimeout, func() { cancel(ErrLockTimeout) }).Stop()
	}
	stagingID, err := t.queueForLock(waitCtx, cancel, request, record)
	for delay := time.Duration(0); stagingID != 0 && err == nil; delay = conflictBackoff.GetNextDelay(delay) {
		stagingLock := lockRequest{key: getStagingLockKey(stagingID), mode: protocol.RowLockShared}
		if request.isFromStaging && t.HoldsLock(stagingLock.key, protocol.RowLockExclusive) {
			return nil // The caller keeps no grant.
		}
		// The lock of a failed gateway ends before the stores roll its staging back.
		if timeutil.Sleep(waitCtx, delay); !request.isFromStaging && t.staged != nil && slices.Contains(t.staged.unendedIDs, stagingID) {
			err = t.staged.endStagings(waitCtx, t.stagingIDs, false)
		} else if _, err = t.queueForLock(waitCtx, cancel, stagingLock, func(protocol.RowLockMode) {}); err == nil {
			t.locks.discardGrant(stagingLock.key)
		}
		if err == nil {
			stagingID, err = t.queueForLock(waitCtx, cancel, request, record)
		}
	}
	if err != nil && waitCtx.Err() != nil && ctx.Err() == nil {
		err = context.Cause(waitCtx)
	}
	return err
}

// queueForLock is waitForLock, but returns at a staging that has a pending write of the key. It passes a deadlock to abort, which must end ctx.
func (t *Transaction) queueForLock(
	ctx context.Context, abort context.CancelCauseFunc, request lockRequest, record func(heldMode protocol.RowLockMode),
) (stagingID uint64, err error) {
	locks, key := t.openLockSet(), bytes.Clone(request.key)
	locks.setAwaitedKey(key)
	defer locks.setAwaitedKey(nil)
	var detector sync.WaitGroup
	defer detector.Wait()
	waitCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	waiter := &protocol.RowLockBlocker{Owner: locks.owner, AwaitedKey: key}
	defer t.client.recordRowWait(waitCtx, waiter, abort)()
	// An owner without locks is in no cycle of rows.
	if len(locks.held) > 0 {
		detector.Go(func() { t.client.searchRowDeadlocks(waitCtx, waiter, abort) })
	}
	sent := &protocol.AwaitRowLockRequest{Owner: locks.owner, Mode: request.mode, Key: key, StagingIds: t.stagingIDs, WaitsForInserts: request.waitsForInserts}
	if stagingID, err = t.client.awaitRowLock(waitCtx, locks, sent, record); err != nil {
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
				if cycle := response.GetDeadlockCycle(); len(cycle) > 0 {
					return nil, &DeadlockError{Cycle: cycle}
				} else if stagingID = response.GetBlockingStagingId(); stagingID != 0 {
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

// reserveRow locks key until the transaction asks for it or for a lock that is not free, and then renews the snapshot.
func (t *Transaction) reserveRow(ctx context.Context, key keys.Key) error {
	t.LockTimeout = maxReservationWait
	err := t.waitForLock(ctx, lockRequest{key: key, mode: protocol.RowLockExclusive}, func(protocol.RowLockMode) { t.locks.setReservedKeyLocked(key) })
	if t.LockTimeout = 0; err != nil && !errors.Is(err, ErrLockTimeout) {
		return err
	}
	return t.client.renewAttempt(ctx, &t.attempt)
}
