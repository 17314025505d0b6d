package store

import (
	"context"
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
	// ownLockPollDelay replaces the first interval for the locks of the waiter's earlier attempt, whose rollback is on
	// its way. The retry of a large group meets them on all its stores, which would all dial the primary's store.
	// It applies only above maxPromptPollStoreCount stores, because a prewrite can arrive after its rollback.
	ownLockPollDelay        = time.Second
	maxPromptPollStoreCount = 64
	// outcomeTimeout bounds such a look-up. After it, the transaction counts as pending.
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
		if key := s.reservations.findOlder(prewrite); key != nil {
			return mvcc.Result{Status: mvcc.StatusWriteConflict, Key: key}, nil
		}
		check, err := s.rows.CheckPrewrite(regionID, prewrite)
		if err != nil || check.Status != mvcc.StatusLocked {
			return check.Result, err
		}
		if waiter == nil {
			waiter = s.newLockWaiter(regionID)
			isOwn := !slices.ContainsFunc(check.Blockers, func(blocker mvcc.Blocker) bool { return blocker.Priority != priority })
			if isOwn && len(*s.meta.GetDirectory()) > maxPromptPollStoreCount {
				waiter.nextPoll = time.Now().Add(ownLockPollDelay)
			}
			s.metrics.lockWaits.Inc()
		}
		if older := findOlderBlocker(check.Blockers, priority); older != nil {
			if !waiter.removeDecided(ctx, check.Blockers) {
				return mvcc.Result{Status: mvcc.StatusLocked, Key: older.Key}, ctx.Err()
			}
		} else if !waiter.waitForRelease(ctx, check.Blockers, check.Released) {
			return check.Result, ctx.Err()
		}
	}
	return mvcc.Result{}, nil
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

// removeDecided resolves the locks of those blockers that have an outcome, and reports whether there were any.
func (w *lockWaiter) removeDecided(ctx context.Context, blockers []mvcc.Blocker) bool {
	ctx, cancel := context.WithTimeout(ctx, outcomeTimeout)
	defer cancel()
	var holders transactionSet
	for _, blocker := range blockers {
		holders.add(blocker.Transaction)
	}
	outcomes, err := w.store.transactions.LookUpOutcomes(ctx, holders.list, 0)
	var resolutions []*protocol.Resolution
	for i, outcome := range outcomes {
		if outcome.IsDecided() {
			resolutions = append(resolutions, newResolution(holders.list[i], outcome))
		}
	}
	if replica := w.store.host.GetReplica(w.regionID); replica != nil && len(resolutions) > 0 {
		err = w.store.runOwnCommands(ctx, newRegionCommand(replica.Region(), txn.NewResolveCommand(resolutions...)))
	}
	if err != nil {
		w.store.logger.Debug("cannot resolve the locks that block a prewrite", "region", w.regionID, "error", err)
		time.Sleep(time.Millisecond) // The caller may try again at once.
	}
	return len(resolutions) > 0 && time.Now().Before(w.deadline)
}

func newResolution(transaction mvcc.Transaction, outcome txn.Outcome) *protocol.Resolution {
	return &protocol.Resolution{StartTs: uint64(transaction.StartTS), CommitTs: uint64(outcome.CommitTS)}
}
