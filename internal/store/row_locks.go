package store

import (
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/store/concurrency"
	"tessel/internal/store/rowlock"
	"tessel/internal/transport"
)

func (s *Store) serveRowLocks(server *transport.Server) {
	protocol.StoreLockRows.Handle(server, s.handleLockRows)
	protocol.StoreLockRowBatch.Handle(server, s.handleLockRowBatch)
	protocol.StoreAwaitRowLock.Handle(server, s.concurrency.AwaitRowLock)
	protocol.StoreRowLockNotices.Handle(server, s.concurrency.RowLocks.ApplyNotice)
	protocol.StoreApplyRowLockNotice.Handle(server, func(_ context.Context, notice *protocol.RowLockNotice) (*protocol.RowLockNoticeResponse, error) {
		s.concurrency.RowLocks.ApplyNotice(notice)
		return &protocol.RowLockNoticeResponse{}, nil
	})
	protocol.StoreFindRowLockBlockers.Handle(server, s.concurrency.FindRowLockBlockers)
	protocol.StoreListRowLocks.Handle(server, s.handleListRowLocks)
}

func (s *Store) handleListRowLocks(ctx context.Context, request *protocol.ListRowLocksRequest) (*protocol.ListRowLocksResponse, error) {
	s.concurrency.WaitForAllLeaderships(ctx)
	response := &protocol.ListRowLocksResponse{}
	if request.GetIsOnlyAwaited() {
		response.Locks = s.concurrency.RowLocks.ListAwaited()
	} else {
		response.Locks, response.Next = s.concurrency.RowLocks.ListPage(request.GetStart())
	}
	isOmitted := func(lock *protocol.RowLockInfo) bool {
		return s.findLeadership(lock.Key) == nil || keys.IsAdvisoryQueueKey(lock.Key)
	}
	response.Locks = slices.DeleteFunc(response.Locks, isOmitted)
	return response, nil
}

// findLeadership returns nil unless the store leads the region of key.
func (s *Store) findLeadership(key keys.Key) *concurrency.Leadership {
	return s.concurrency.FindLeadership(s.host.FindReplica(key))
}

// admitPastRowLocks returns the first of the prewrites among the commands at indexes that a row lock refuses, or nil.
func (s *Store) admitPastRowLocks(commands []*protocol.RegionCommand, indexes []int, admissions *rowlock.Admissions) *prewriteFailure {
	for _, index := range indexes {
		if prewrite := commands[index].GetCommand().GetPrewrite(); prewrite != nil {
			mutations, _ := mvcc.ParseMutationList(prewrite.GetMutations()) // WaitForPrewrite refuses a malformed list.
			if refusedIndexes := s.concurrency.RowLocks.AdmitPrewrite(mutations, admissions); len(refusedIndexes) > 0 {
				return &prewriteFailure{index: index, result: mvcc.Result{Status: mvcc.StatusRowLocked, Key: mutations.GetKey(refusedIndexes[0])}}
			}
		}
	}
	return nil
}
