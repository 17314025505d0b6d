package store

import (
	"context"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/store/rowlock"
	"tessel/internal/transport"
)

// leadershipCheckInterval is how soon a queued request learns that it waits on a former leader.
const leadershipCheckInterval = 100 * time.Millisecond

func (s *Store) serveRowLocks(server *transport.Server) {
	protocol.StoreLockRows.Handle(server, s.handleLockRows)
	protocol.StoreLockRowBatch.Handle(server, s.handleLockRowBatch)
	protocol.StoreAwaitRowLock.Handle(server, s.handleAwaitRowLock)
	protocol.StoreRowLockNotices.Handle(server, s.rowLocks.ApplyNotice)
	protocol.StoreApplyRowLockNotice.Handle(server, func(_ context.Context, notice *protocol.RowLockNotice) (*protocol.RowLockNoticeResponse, error) {
		s.rowLocks.ApplyNotice(notice)
		return &protocol.RowLockNoticeResponse{}, nil
	})
	protocol.StoreFindRowLockBlockers.Handle(server, func(_ context.Context, request *protocol.RowLockBlockersRequest) (*protocol.RowLockBlockersResponse, error) {
		return &protocol.RowLockBlockersResponse{Blockers: s.rowLocks.FindBlockers(request.GetWaiterId(), request.GetKey())}, nil
	})
	protocol.StoreListRowLocks.Handle(server, s.handleListRowLocks)
}

func (s *Store) handleListRowLocks(ctx context.Context, request *protocol.ListRowLocksRequest) (*protocol.ListRowLocksResponse, error) {
	s.rowLockRecoverer.waitForAll(ctx)
	response := &protocol.ListRowLocksResponse{}
	if request.GetIsOnlyAwaited() {
		response.Locks = s.rowLocks.ListAwaited()
	} else {
		response.Locks, response.Next = s.rowLocks.ListPage(request.GetStart())
	}
	isObsolete := func(lock *protocol.RowLockInfo) bool { return s.findLeadership(lock.Key) == nil }
	response.Locks = slices.DeleteFunc(response.Locks, isObsolete)
	return response, nil
}

// findLeadership returns nil unless the store leads the region of key.
func (s *Store) findLeadership(key keys.Key) *leadership {
	return s.rowLockRecoverer.findLeadership(s.host.FindReplica(key))
}

// waitForLeadership returns nil unless the store leads the region of key, and knows its row locks before ctx ends.
func (s *Store) waitForLeadership(ctx context.Context, key keys.Key) *leadership {
	return s.rowLockRecoverer.waitForLeadership(ctx, s.host.FindReplica(key))
}

func (s *Store) handleAwaitRowLock(ctx context.Context, request *protocol.AwaitRowLockRequest) (*protocol.AwaitRowLockResponse, error) {
	key := request.GetKey()
	if leader := s.waitForLeadership(ctx, key); leader != nil {
		s.metrics.rowLockWaits.Inc()
		waiter := s.rowLocks.Enqueue(request.GetOwner(), request.GetMode(), rowlock.Request{Key: key, Sequence: request.GetSequence()})
		if s.waitForGrant(ctx, waiter, key) && s.waitForPrewrites(ctx, request.GetMode(), key) {
			return &protocol.AwaitRowLockResponse{IsGranted: true, HeldMode: request.GetMode().Combine(waiter.PreviousMode), LeaderVersion: leader.version}, nil
		}
		s.rowLocks.Cancel(waiter)
	}
	return &protocol.AwaitRowLockResponse{Routes: s.host.FindRoutes(keys.PointSpan(key))}, ctx.Err()
}

func (s *Store) waitForGrant(ctx context.Context, waiter *rowlock.Waiter, key keys.Key) bool {
	ticker := time.NewTicker(leadershipCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-waiter.Done:
			return waiter.IsGranted
		case <-ctx.Done():
			return false
		case <-ticker.C:
			if s.findLeadership(key) == nil {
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
func (s *Store) waitForPrewrites(ctx context.Context, mode protocol.RowLockMode, key keys.Key) bool {
	mutations := newBlockedMutation(key, mode)
	for ctx.Err() == nil {
		replica := s.host.FindReplica(key)
		if replica == nil || !replica.IsActiveLeader() {
			break
		}
		regionID := replica.Region().ID()
		if blockers, _ := s.rows.WatchBlockers(regionID, mutations); len(blockers) == 0 {
			return true
		}
		s.newLockWaiter(regionID).waitUntilUnblocked(ctx, mutations)
	}
	return false
}

// admitPastRowLocks returns the first of the prewrites among the commands at indexes that a row lock refuses, or nil.
func (s *Store) admitPastRowLocks(commands []*protocol.RegionCommand, indexes []int, admissions *rowlock.Admissions) *prewriteFailure {
	for _, index := range indexes {
		if prewrite := commands[index].GetCommand().GetPrewrite(); prewrite != nil {
			mutations, _ := mvcc.ParseMutationList(prewrite.GetMutations()) // admitPrewrite refuses a malformed list.
			if refusedIndexes := s.rowLocks.AdmitPrewrite(mutations, admissions); len(refusedIndexes) > 0 {
				return &prewriteFailure{index: index, result: mvcc.Result{Status: mvcc.StatusRowLocked, Key: mutations.GetKey(refusedIndexes[0])}}
			}
		}
	}
	return nil
}
