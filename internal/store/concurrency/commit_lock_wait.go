package concurrency

import (
	"context"
	"slices"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/timeouts"
	"tessel/internal/txn/command"
)

const (
	// outcomePollInterval is how often a waiter asks whether a lock's transaction is decided. Usually
	// the lock's resolution arrives first.
	outcomePollInterval = 20 * time.Millisecond
	// outcomeTimeout bounds such a look-up, and the resolution that follows. After it, the transaction counts as pending.
	outcomeTimeout = 300 * time.Millisecond
)

// WaitForPrewrite waits until prewrite is likely to succeed, or returns why it must fail. It calls beforeWait before its first wait.
func (m *Manager) WaitForPrewrite(ctx context.Context, regionID protocol.RegionID, prewrite *protocol.Prewrite, beforeWait func()) (mvcc.Result, error) {
	priority := protocol.Timestamp(prewrite.GetPriority())
	var waiter *lockWaiter
	for m.isLeader(regionID) {
		check, err := m.config.Rows.CheckPrewrite(regionID, prewrite)
		if err != nil || check.Status != mvcc.StatusLocked {
			return check.Result, err
		}
		if waiter == nil {
			beforeWait()
			waiter = m.newLockWaiter(regionID)
			m.config.CommitLockWaitCount.Inc()
		}
		if resolutions := m.listKnownResolutions(check.Blockers); len(resolutions) > 0 {
			if !waiter.resolveLocks(ctx, check.Blockers, resolutions) {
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

// listKnownResolutions returns the cached outcomes that release one of the blockers.
func (m *Manager) listKnownResolutions(blockers []mvcc.Blocker) []*protocol.Resolution {
	resolutions := listResolutions(blockers, m.config.Outcomes.Find)
	m.config.AbortedAttemptCount.Add(float64(len(resolutions)))
	return resolutions
}

// listResolutions returns the outcomes from findOutcome that release one of the blockers.
func listResolutions(blockers []mvcc.Blocker, findOutcome func(startTS protocol.Timestamp) mvcc.Outcome) (resolutions []*protocol.Resolution) {
	var released mvcc.TransactionSet
	for _, blocker := range blockers {
		if released.Contains(blocker.StartTS) {
			continue
		} else if outcome := findOutcome(blocker.StartTS); blocker.IsReleasedBy(outcome) {
			released.Add(blocker.Transaction)
			resolutions = append(resolutions, outcome.NewResolution(blocker.StartTS))
		}
	}
	return resolutions
}

func listHolders(blockers []mvcc.Blocker) []mvcc.Transaction {
	var holders mvcc.TransactionSet
	for _, blocker := range blockers {
		holders.Add(blocker.Transaction)
	}
	return holders.List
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
	manager            *Manager
	regionID           protocol.RegionID
	deadline, nextPoll time.Time
}

func (m *Manager) newLockWaiter(regionID protocol.RegionID) *lockWaiter {
	now := time.Now()
	return &lockWaiter{manager: m, regionID: regionID, deadline: now.Add(timeouts.MaxLockWait), nextPoll: now.Add(outcomePollInterval)}
}

// waitUntilUnblocked returns when the locks that block mutations at the call are gone, or when the wait or the store's
// leadership has ended. It does not wait for later locks, because a hot row always has some.
func (w *lockWaiter) waitUntilUnblocked(ctx context.Context, mutations mvcc.MutationList) {
	var awaited mvcc.TransactionSet
	for isWaiting := true; isWaiting && w.manager.isLeader(w.regionID); {
		blockers, released := w.manager.config.Rows.WatchBlockers(w.regionID, mutations)
		if len(awaited.List) == 0 {
			for _, blocker := range blockers {
				awaited.Add(blocker.Transaction)
			}
		}
		blockers = slices.DeleteFunc(blockers, func(blocker mvcc.Blocker) bool { return !awaited.Contains(blocker.StartTS) })
		if resolutions := w.manager.listKnownResolutions(blockers); len(resolutions) > 0 {
			isWaiting = w.resolveLocks(ctx, blockers, resolutions)
		} else {
			isWaiting = len(blockers) > 0 && w.waitForRelease(ctx, blockers, released)
		}
	}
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
	holders := listHolders(blockers)
	outcomes, areResolved, err := w.manager.config.LookUpHolders(lookUpCtx, w.regionID, holders)
	if areResolved {
		return time.Now().Before(w.deadline)
	}
	w.pauseAfterFailure(err)
	found := make(map[protocol.Timestamp]mvcc.Outcome, len(outcomes))
	for i, outcome := range outcomes {
		found[holders[i].StartTS] = outcome
	}
	resolutions := listResolutions(blockers, func(startTS protocol.Timestamp) mvcc.Outcome { return found[startTS] })
	return len(resolutions) > 0 && w.resolveLocks(ctx, blockers, resolutions)
}

// resolveLocks applies resolutions to the prewrites of blockers only, so that the wait does not depend on the size of
// their transactions. It returns false when ctx or the deadline has ended the wait.
func (w *lockWaiter) resolveLocks(ctx context.Context, blockers []mvcc.Blocker, resolutions []*protocol.Resolution) bool {
	resolveCommand := command.NewResolve(resolutions...)
	for _, blocker := range blockers {
		resolveCommand.GetResolve().Keys = append(resolveCommand.GetResolve().Keys, blocker.Key)
	}
	resolveCtx, cancel := context.WithTimeout(ctx, outcomeTimeout)
	defer cancel()
	if replica := w.manager.config.Host.GetReplica(w.regionID); replica != nil {
		w.pauseAfterFailure(w.manager.config.RunCommand(resolveCtx, replica.Region(), resolveCommand))
	}
	return ctx.Err() == nil && time.Now().Before(w.deadline)
}

// pauseAfterFailure logs err, if it is not nil, and sleeps, because the caller may try again at once.
func (w *lockWaiter) pauseAfterFailure(err error) {
	if err != nil {
		w.manager.config.Logger.Debug("cannot resolve the locks that block a prewrite", "region", w.regionID, "error", err)
		time.Sleep(time.Millisecond)
	}
}

// WaitForKey returns when the commit locks that block mutations at the call are gone, or when the wait or the store's leadership has ended.
func (m *Manager) WaitForKey(ctx context.Context, regionID protocol.RegionID, mutations mvcc.MutationList) {
	m.newLockWaiter(regionID).waitUntilUnblocked(ctx, mutations)
}

// RemoveDecidedLocks resolves the locks of those blockers that have an outcome, and reports whether any lock is gone.
func (m *Manager) RemoveDecidedLocks(ctx context.Context, regionID protocol.RegionID, blockers []mvcc.Blocker) bool {
	return m.newLockWaiter(regionID).removeDecided(ctx, blockers)
}
