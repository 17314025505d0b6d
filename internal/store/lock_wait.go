package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/txn"
)

const (
	// maxLockWait bounds the wait of a prewrite for a transaction that keeps extending its locks.
	maxLockWait = 10 * time.Second
	// outcomePollInterval is how often a waiter asks whether a lock's transaction is decided. Usually
	// the lock's resolution arrives first.
	outcomePollInterval = 20 * time.Millisecond
	// outcomeTimeout bounds such a look-up, and the resolution that follows. After it, the transaction counts as pending.
	outcomeTimeout = 300 * time.Millisecond
)

// admitPrewrite waits until the prewrite is likely to succeed, or returns why it must fail. Its
// decisions affect only progress: the command is checked again when it is applied.
func (s *Store) admitPrewrite(ctx context.Context, command *protocol.RegionCommand) (mvcc.Result, error) {
	regionID, prewrite := protocol.RegionID(command.GetRegionId()), command.GetCommand().GetPrewrite()
	priority := protocol.Timestamp(prewrite.GetPriority())
	var waiter *lockWaiter
	prewrite.CheckedIndex = 0
	s.loads.recordPrewrite(regionID, prewrite)
	for s.isLeader(regionID) {
		if key := s.findReservedKey(prewrite); key != nil {
			return mvcc.Result{Status: mvcc.StatusWriteConflict, Key: key}, nil
		}
		check, err := s.rows.CheckPrewrite(regionID, prewrite)
		if err != nil || check.Status != mvcc.StatusLocked {
			return check.Result, err
		}
		if waiter == nil {
			waiter = s.newLockWaiter(regionID)
			s.metrics.lockWaits.Inc()
		}
		if rollbacks := listRollbacks(check.Blockers, command.GetAbortedStartTimestamps()); len(rollbacks) > 0 {
			s.metrics.abortedAttempts.Add(float64(len(rollbacks)))
			if !waiter.resolveLocks(ctx, check.Blockers, rollbacks) {
				return check.Result, ctx.Err()
			}
		} else if older := findOlderBlocker(check.Blockers, priority); older != nil {
			if !waiter.removeDecided(ctx, check.Blockers) {
				return mvcc.Result{Status: mvcc.StatusLocked, Key: older.Key}, ctx.Err()
			}
		} else if !waiter.waitForRelease(ctx, check.Blockers, check.Released) {
			return check.Result, ctx.Err()
		}
	}
	return mvcc.Result{}, nil
}

// listRollbacks returns a resolution for each of abortedStartTimestamps that holds one of the blockers.
// The gateway has sent its own, but a canceled prewrite can be applied after it.
func listRollbacks(blockers []mvcc.Blocker, abortedStartTimestamps []uint64) (rollbacks []*protocol.Resolution) {
	for _, startTS := range abortedStartTimestamps {
		if slices.ContainsFunc(blockers, func(blocker mvcc.Blocker) bool { return uint64(blocker.StartTS) == startTS }) {
			rollbacks = append(rollbacks, &protocol.Resolution{StartTs: startTS})
		}
	}
	return rollbacks
}

func findOlderBlocker(blockers []mvcc.Blocker, priority protocol.Timestamp) *mvcc.Blocker {
	for i := range blockers {
		if blockers[i].Priority < priority {
			return &blockers[i]
		}
	}
	return nil
}

// lockWaiter is one request's wait for locks of a region.
type lockWaiter struct {
	store              *Store
	regionID           protocol.RegionID
	deadline, nextPoll time.Time
}

func (s *Store) newLockWaiter(regionID protocol.RegionID) *lockWaiter {
	now := time.Now()
	return &lockWaiter{store: s, regionID: regionID, deadline: now.Add(maxLockWait), nextPoll: now.Add(outcomePollInterval)}
}

// waitForRelease waits until the blockers may be gone. It returns false when ctx or the deadline has ended the wait.
func (w *lockWaiter) waitForRelease(ctx context.Context, blockers []mvcc.Blocker, released <-chan struct{}) bool {
	timer := time.NewTimer(time.Until(w.nextPoll))
	defer timer.Stop()
	select {
	case <-released:
	case <-ctx.Done():
	case <-timer.C:
		w.removeDecided(ctx, blockers)
		w.nextPoll = time.Now().Add(outcomePollInterval)
	}
	return ctx.Err() == nil && time.Now().Before(w.deadline)
}

// removeDecided resolves the locks of those blockers that have an outcome, and reports whether any lock is gone.
func (w *lockWaiter) removeDecided(ctx context.Context, blockers []mvcc.Blocker) bool {
	lookUpCtx, cancel := context.WithTimeout(ctx, outcomeTimeout)
	defer cancel()
	var holders transactionSet
	for _, blocker := range blockers {
		holders.add(blocker.Transaction)
	}
	outcomes, err := w.store.lookUpHolders(lookUpCtx, holders.list, 0, func() bool {
		return slices.ContainsFunc(holders.list, func(holder mvcc.Transaction) bool { return w.store.rows.HasLocks(w.regionID, holder.StartTS) })
	})
	if errors.Is(err, errLocksResolved) {
		return time.Now().Before(w.deadline)
	}
	w.pauseAfterFailure(err)
	var resolutions []*protocol.Resolution
	for i, outcome := range outcomes {
		if outcome.IsDecided() {
			resolutions = append(resolutions, newResolution(holders.list[i], outcome))
		}
	}
	return len(resolutions) > 0 && w.resolveLocks(ctx, blockers, resolutions)
}

// resolveLocks applies resolutions to the prewrites of blockers only, so that the wait does not depend on the size of
// their transactions. It returns false when ctx or the deadline has ended the wait.
func (w *lockWaiter) resolveLocks(ctx context.Context, blockers []mvcc.Blocker, resolutions []*protocol.Resolution) bool {
	command := txn.NewResolveCommand(resolutions...)
	for _, blocker := range blockers {
		command.GetResolve().Keys = append(command.GetResolve().Keys, blocker.Key)
	}
	resolveCtx, cancel := context.WithTimeout(ctx, outcomeTimeout)
	defer cancel()
	if replica := w.store.host.GetReplica(w.regionID); replica != nil {
		w.pauseAfterFailure(w.store.runOwnCommands(resolveCtx, newRegionCommand(replica.Region(), command)))
	}
	return ctx.Err() == nil && time.Now().Before(w.deadline)
}

// pauseAfterFailure logs err, if it is not nil, and sleeps, because the caller may try again at once.
func (w *lockWaiter) pauseAfterFailure(err error) {
	if err != nil {
		w.store.logger.Debug("cannot resolve the locks that block a prewrite", "region", w.regionID, "error", err)
		time.Sleep(time.Millisecond)
	}
}

func newResolution(transaction mvcc.Transaction, outcome txn.Outcome) *protocol.Resolution {
	return &protocol.Resolution{StartTs: uint64(transaction.StartTS), CommitTs: uint64(outcome.CommitTS)}
}
