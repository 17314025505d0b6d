package concurrency

import (
	"context"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/store/rowlock"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

// leadershipCheckInterval is how soon a queued request learns that it waits on a former leader.
const leadershipCheckInterval = 100 * time.Millisecond

// maxBlockerWait bounds the delay of the response to a protocol.RowLockBlockersRequest.
const maxBlockerWait = 2 * time.Second

// AwaitRowLock serves protocol.StoreAwaitRowLock.
func (m *Manager) AwaitRowLock(ctx context.Context, request *protocol.AwaitRowLockRequest) (*protocol.AwaitRowLockResponse, error) {
	key := request.GetKey()
	if leader := m.WaitForLeadership(ctx, m.config.Host.FindReplica(key)); leader != nil {
		m.config.RowLockWaitCount.Inc()
		waiter := m.RowLocks.Enqueue(request.GetOwner(), request.GetMode(), rowlock.Request{Key: key, Sequence: request.GetSequence()})
		if m.waitForGrant(ctx, waiter, key) && m.waitForPrewrites(ctx, request.GetMode(), key) {
			stagingID, err := m.config.Rows.FindStagedWriter(protocol.RegionID(leader.Version.GetRegionId()), key, request.GetStagingIds(), request.GetWaitsForInserts())
			if stagingID == 0 && err == nil {
				return &protocol.AwaitRowLockResponse{IsGranted: true, HeldMode: request.GetMode().Combine(waiter.PreviousMode), LeaderVersion: leader.Version}, nil
			}
			// The staging's transaction may lock the row again, so the waiter must not keep it.
			m.RowLocks.Cancel(waiter)
			return &protocol.AwaitRowLockResponse{BlockingStagingId: stagingID}, err
		}
		if m.RowLocks.Cancel(waiter); waiter.DeadlockCycle != nil {
			return &protocol.AwaitRowLockResponse{DeadlockCycle: waiter.DeadlockCycle}, nil
		}
	}
	return &protocol.AwaitRowLockResponse{Routes: m.config.Host.FindRoutes(keys.PointSpan(key))}, ctx.Err()
}

// FindRowLockBlockers serves protocol.StoreFindRowLockBlockers. A waiter behind a holder that is running, or that is
// committing on a slow store, so sends one request in each maxBlockerWait.
func (m *Manager) FindRowLockBlockers(ctx context.Context, request *protocol.RowLockBlockersRequest) (*protocol.RowLockBlockersResponse, error) {
	isOlder := func(blocker *protocol.RowLockBlocker) bool { return blocker.Owner.GetId() < request.GetWaiterId() }
	if len(request.GetDeadlockCycle()) > 0 {
		m.RowLocks.FailWaiter(request.GetWaiterId(), request.GetKey(), request.DeadlockCycle)
	}
	for start, acceptsAny := time.Now(), request.GetAcceptsPresentBlocker(); ; acceptsAny = false {
		blockers := m.RowLocks.FindBlockers(request.GetWaiterId(), request.GetKey())
		if !request.GetAwaitsOlderBlocker() || acceptsAny && len(blockers) > 0 || slices.ContainsFunc(blockers, isOlder) || time.Since(start) >= maxBlockerWait ||
			m.FindLeadership(m.config.Host.FindReplica(request.GetKey())) == nil || !timeutil.Sleep(ctx, timeouts.GetDeadlockCheckDelay(time.Since(start))) {
			return &protocol.RowLockBlockersResponse{Blockers: blockers}, nil
		}
	}
}

func (m *Manager) waitForGrant(ctx context.Context, waiter *rowlock.Waiter, key keys.Key) bool {
	ticker := time.NewTicker(leadershipCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-waiter.Done:
			return waiter.IsGranted
		case <-ctx.Done():
			return false
		case <-ticker.C:
			if m.FindLeadership(m.config.Host.FindReplica(key)) == nil {
				return false
			}
		}
	}
}

// newBlockedMutation returns a mutation of key that conflicts with the same prewrite locks as a row lock in mode.
func newBlockedMutation(key keys.Key, mode protocol.RowLockMode) mvcc.MutationList {
	blocked := mvcc.Mutation{Key: key}
	if mode == protocol.RowLockIncrement {
		blocked.Kind = mvcc.KindIncrement
	}
	mutations, _ := mvcc.ParseMutationList(mvcc.AppendMutation(nil, blocked)) // One mutation is always in order.
	return mutations
}

// waitForPrewrites waits until key has no prewrite lock that conflicts with mode. It returns false if ctx or the leadership ends first.
func (m *Manager) waitForPrewrites(ctx context.Context, mode protocol.RowLockMode, key keys.Key) bool {
	mutations := newBlockedMutation(key, mode)
	for ctx.Err() == nil {
		replica := m.config.Host.FindReplica(key)
		if replica == nil || !replica.IsActiveLeader() {
			break
		}
		regionID := replica.Region().ID()
		if blockers, _ := m.config.Rows.WatchBlockers(regionID, mutations); len(blockers) == 0 {
			return true
		}
		m.WaitForKey(ctx, regionID, mutations)
	}
	return false
}

// WaitForAdmissions waits for the prewrites that rowlock.Table.TryAcquire has returned, and reports whether all have finished in time.
func WaitForAdmissions(ctx context.Context, admissions rowlock.Admissions) bool {
	ctx, cancel := context.WithTimeout(ctx, outcomeTimeout)
	defer cancel()
	admissions.Wait(ctx)
	return ctx.Err() == nil
}

// ResolveDecided removes the commit locks of decided transactions that block mode from rowKeys, and reports whether there were any.
func (m *Manager) ResolveDecided(ctx context.Context, mode protocol.RowLockMode, rowKeys []keys.Key) (isChanged bool) {
	blockersByRegion := map[protocol.RegionID][]mvcc.Blocker{}
	for _, key := range rowKeys {
		if replica := m.config.Host.FindReplica(key); replica != nil {
			regionID := replica.Region().ID()
			blockers, _ := m.config.Rows.WatchBlockers(regionID, newBlockedMutation(key, mode))
			blockersByRegion[regionID], isChanged = append(blockersByRegion[regionID], blockers...), isChanged || len(blockers) == 0
		}
	}
	for regionID, blockers := range blockersByRegion {
		isChanged = (len(blockers) > 0 && m.RemoveDecidedLocks(ctx, regionID, blockers)) || isChanged
	}
	return isChanged
}
