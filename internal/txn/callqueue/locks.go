package callqueue

import (
	"context"
	"fmt"
	"sync"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeouts"
)

// The commits of a fleet take several ticks of up to 60 ms, and its machines pay more for a call than for its rows.
// So each store above fleetStoreCount adds pausePerFleetStore to the longest pause between lock calls, up to maxFleetPause.
const fleetStoreCount, pausePerFleetStore, maxFleetPause = 100, 100 * time.Microsecond, 24 * time.Millisecond

func computeMaxLockPause(storeCount int) time.Duration {
	return min(basePause+time.Duration(max(storeCount-fleetStoreCount, 0))*pausePerFleetStore, maxFleetPause)
}

type (
	lockQueue = queue[protocol.LockRowBatch, protocol.LockRowBatchResponse]
	lockPart  = part[protocol.LockRowBatch, protocol.LockRowBatchResponse]
)

// LockSender has the lock queues of one node. It is safe for concurrent use.
type LockSender struct {
	ctx    context.Context
	router *routing.Router
	// queues maps a queueKey to its *lockQueue.
	queues sync.Map
}

// queueKey keeps the calls that pass through another node apart, so that an owner never forwards those of another gateway again.
type queueKey struct {
	store    *routing.Store
	isDirect bool
}

// NewLockSender returns a sender whose calls end with ctx.
func NewLockSender(ctx context.Context, router *routing.Router) *LockSender {
	return &LockSender{ctx: ctx, router: router}
}

// ServeAsOwner adds the calls that the router forwards for other gateways to the sender's own.
func (s *LockSender) ServeAsOwner() {
	routing.InterceptRelayedCalls(s.router, protocol.StoreLockRowBatch,
		func(ctx context.Context, store *routing.Store, batch *protocol.LockRowBatch) (*protocol.LockRowBatchResponse, error) {
			return s.getQueue(queueKey{store: store, isDirect: true}).submit(ctx, batch)
		})
}

// Request returns the response of store, or an error as routing.Call does.
func (s *LockSender) Request(ctx context.Context, store *routing.Store, request *protocol.LockRowsRequest) (*protocol.LockRowsResponse, error) {
	if request.Mode != protocol.RowLockNone && len(request.Keys) <= maxSharedKeyCount && len(request.StagingIds) == 0 {
		response, err := s.chooseQueue(store).submit(ctx, &protocol.LockRowBatch{Requests: []*protocol.LockRowsRequest{request}})
		if err != nil {
			return nil, err
		} else if len(response.Responses[0].GetRows()) > 0 {
			return response.Responses[0], nil
		}
	}
	return routing.Call(ctx, store, protocol.StoreLockRows, request)
}

// Notify does not wait. If store cannot be reached at all, the locks last until the end of their lease.
// Only a release may wait in a queue, where a slow call could delay a renewal until the lease has ended.
func (s *LockSender) Notify(store *routing.Store, notice *protocol.RowLockNotice) {
	if !notice.IsFinished || !s.router.IsLargeCluster() {
		deliverNotice(store, notice)
		return
	}
	chosen := s.chooseQueue(store)
	chosen.startCalls(chosen.enqueue(&lockPart{
		ctx: s.ctx, request: &protocol.LockRowBatch{Releases: []*protocol.RowLockNotice{notice}},
		finish: func(_ *protocol.LockRowBatchResponse, err error) {
			if err != nil {
				deliverNotice(store, notice)
			}
		},
	}))
}

func deliverNotice(store *routing.Store, notice *protocol.RowLockNotice) {
	routing.Deliver(store, protocol.StoreRowLockNotices, protocol.StoreApplyRowLockNotice, notice, timeouts.RowLockLease)
}

func (s *LockSender) chooseQueue(store *routing.Store) *lockQueue {
	return s.getQueue(queueKey{store: store, isDirect: isCalledDirectly(store)})
}

func (s *LockSender) getQueue(key queueKey) *lockQueue {
	found, isFound := s.queues.Load(key)
	if !isFound {
		found, _ = s.queues.LoadOrStore(key, &lockQueue{
			ctx: s.ctx, call: key.sendBatches, countRequests: func(batch *protocol.LockRowBatch) int { return len(batch.Requests) },
			getMaxPause: func() time.Duration {
				if !key.isDirect || !s.router.IsLargeCluster() {
					return 0
				}
				return computeMaxLockPause(s.router.CountStores())
			},
		})
	}
	return found.(*lockQueue)
}

// sendBatches merges batches into one call.
func (k queueKey) sendBatches(ctx context.Context, batches []*protocol.LockRowBatch) ([]*protocol.LockRowBatchResponse, error) {
	merged := batches[0]
	if len(batches) > 1 {
		merged = &protocol.LockRowBatch{Requests: make([]*protocol.LockRowsRequest, 0, len(batches))}
		for _, batch := range batches {
			merged.Requests, merged.Releases = append(merged.Requests, batch.Requests...), append(merged.Releases, batch.Releases...)
		}
	}
	call := routing.Call[protocol.LockRowBatch, protocol.LockRowBatchResponse]
	if k.isDirect {
		call = routing.CallDirectly
	}
	response, err := call(ctx, k.store, protocol.StoreLockRowBatch, merged)
	if err != nil {
		return nil, err
	} else if len(response.Responses) != len(merged.Requests) {
		return nil, fmt.Errorf("store %d returned %d responses for %d lock requests", k.store.ID, len(response.Responses), len(merged.Requests))
	}
	divided, rest := make([]*protocol.LockRowBatchResponse, len(batches)), response.Responses
	for i, batch := range batches {
		count := len(batch.Requests)
		divided[i], rest = &protocol.LockRowBatchResponse{Responses: rest[:count:count]}, rest[count:]
	}
	return divided, nil
}

func isCalledDirectly(store *routing.Store) bool {
	return store.IsCalledDirectly() && !store.HasRelays()
}
