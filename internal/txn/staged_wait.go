package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
	"tessel/internal/txn/batch"
	"tessel/internal/txn/commit"
)

// lockStaging takes the row lock for which the other writers of the keys of the staging with id wait.
func (t *Transaction) lockStaging(ctx context.Context, id uint64) error {
	key := getStagingLockKey(id)
	if bytes.Equal(key, t.staged.PrimaryKey) {
		return nil // The client has no gateway ID, so they wait for the primary lock.
	}
	return t.waitForLock(ctx, lockRequest{key: key, mode: protocol.RowLockExclusive}, func(protocol.RowLockMode) { t.locks.addLocked(key, protocol.RowLockExclusive) })
}

// isStagingLockKey reports whether key, that of a row lock, is a result of getStagingLockKey.
func isStagingLockKey(key string) bool { return keys.DecodeTableID(keys.Key(key)) == 0 }

// waitForRefusedKey queues for the row lock that has refused a mutation of key, and does not keep it. It may run on any goroutine.
func (c *loneCommit) waitForRefusedKey(ctx context.Context, key keys.Key) error {
	if err := c.waitPermit.Acquire(ctx); err != nil {
		return err
	}
	defer c.waitPermit.Release()
	t, request := c.transaction, lockRequest{key: key, mode: protocol.RowLockExclusive, waitsForInserts: true, isFromStaging: true}
	if index := commit.SearchMutations(c.mutations, key); containsKey(c.mutations, string(key)) && c.mutations[index].Kind == mvcc.KindIncrement {
		request.mode, request.waitsForInserts = cmp.Or(t.locks.get(key).mode, protocol.RowLockIncrement), false
	}
	err := t.waitForLock(ctx, request, func(protocol.RowLockMode) {})
	if err == nil {
		t.locks.discardGrant(key)
	}
	return err
}

// retryWhileRefused repeats send while it fails with one of statuses, for up to timeouts.ConflictRetryTimeout. It queues for a row lock
// that refuses it. That counts toward the timeout only during the commit, because no search for deadlocks sees who waits for a prewrite.
// The waits of acquire, which precedes each send, never count, and the timeout restarts after an outage.
func (c *loneCommit) retryWhileRefused(
	ctx context.Context, acquire func() (*batch.Credits, error), send func(*outageWait) error, statuses ...mvcc.Status,
) error {
	deadline, isCommitting := time.Now().Add(timeouts.ConflictRetryTimeout), c.mutations != nil
	for delay := time.Duration(0); ; {
		queueTime := time.Now()
		credits, err := acquire()
		if deadline = deadline.Add(time.Since(queueTime)); err != nil {
			return err
		}
		outage := &outageWait{transaction: c.transaction, credits: credits}
		if err = send(outage); outage.hasWaited.Load() {
			deadline = time.Now().Add(timeouts.ConflictRetryTimeout)
		}
		failure, isFailure := errors.AsType[*commit.KeyFailure](err)
		if !isFailure || !slices.Contains(statuses, failure.Status) || time.Now().After(deadline) {
			return err
		}
		if failure.Status == mvcc.StatusRowLocked && failure.Key != nil {
			waitCtx, cancel := context.WithCancel(ctx)
			timer, startTime := time.AfterFunc(time.Until(deadline), cancel), time.Now()
			if !isCommitting {
				timer.Stop()
			}
			waitErr := c.waitForRefusedKey(waitCtx, failure.Key)
			isLate := waitCtx.Err() != nil && ctx.Err() == nil
			timer.Stop()
			if cancel(); isLate {
				return err
			} else if waitErr != nil {
				return waitErr
			} else if !isCommitting {
				deadline = deadline.Add(time.Since(startTime))
			}
		}
		if delay = conflictBackoff.GetNextDelay(delay); !timeutil.Sleep(ctx, rand.N(delay)) {
			return ctx.Err()
		}
	}
}
