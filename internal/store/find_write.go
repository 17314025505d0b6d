package store

import (
	"context"
	"errors"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
)

func (s *Store) handleFindWrite(ctx context.Context, request *protocol.FindWriteRequest) (response *protocol.FindWriteResponse, err error) {
	result, err := s.takeLockViews(ctx, request.GetReadTs(), request.GetSpans())
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, result.Close()) }()
	afterTS := protocol.Timestamp(request.GetAfterTs())
	isFound := afterTS == 0 && result.LockCount > 0
	if isFound {
		s.removeDecidedLocks(ctx, result.Views)
	}
	for i := 0; afterTS != 0 && i < len(result.Views) && !isFound && err == nil; i++ {
		if isFound = !result.Views[i].hasHistorySince(afterTS); !isFound {
			isFound, err = result.Views[i].View.HasVersionAfter(ctx, afterTS)
		}
	}
	if isFound {
		return &protocol.FindWriteResponse{IsFound: true}, err
	}
	return &protocol.FindWriteResponse{Rejection: result.Rejection}, err
}

// removeDecidedLocks resolves those of the first locks in views whose transactions have an outcome. Their
// resolution may have been lost or have preceded the prewrite, and the lock resolver waits for their expiry.
func (s *Store) removeDecidedLocks(ctx context.Context, views []ReadView) {
	const maxLockCount = 16
	var blockers []mvcc.Blocker
	for _, view := range views {
		view.View.VisitFirstLocks(maxLockCount, func(key keys.Key, holder mvcc.Transaction) {
			blockers = append(blockers, mvcc.Blocker{Transaction: holder, Key: key})
		})
		if len(blockers) > 0 {
			s.concurrency.RemoveDecidedLocks(ctx, view.read.Region.ID(), blockers)
			return
		}
	}
}

// takeLockViews returns views with every lock and resolution that was acknowledged before the request.
func (s *Store) takeLockViews(ctx context.Context, readTS uint64, messages []*protocol.Span) (*ReadResult, error) {
	spans, err := decodeSpans(messages)
	if err != nil {
		return nil, err
	}
	return s.takeViews(ctx, ReadRequest{ReadTS: protocol.Timestamp(readTS), Spans: spans}, replication.BarrierOptions{IgnoreSafeTimestamp: true})
}
