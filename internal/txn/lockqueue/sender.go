// Package lockqueue lets the row lock requests and releases of many transactions share the calls to a store.
//
// A request for a few locks costs far less than its call: a barrier, four packets and a snapshot. So a gateway has a
// bounded number of calls in flight to each store, and what arrives meanwhile shares the next. In a large cluster the
// store's owner merges the calls of all gateways, and pauses between them while several transactions use the store:
//
//	gateway --calls--> owner --at most a few hundred calls a second--> store
package lockqueue

import (
	"context"
	"sync"

	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeouts"
)

// maxSharedKeyCount is the size of the largest request that shares a call.
const maxSharedKeyCount = 4

// Sender has the queues of one node. It is safe for concurrent use.
type Sender struct {
	ctx    context.Context
	router *routing.Router
	// queues maps a queueKey to its *queue.
	queues sync.Map
}

// queueKey keeps the calls that pass through another node apart, so that an owner never forwards those of another gateway again.
type queueKey struct {
	store    *routing.Store
	isDirect bool
}

// NewSender returns a sender whose calls end with ctx.
func NewSender(ctx context.Context, router *routing.Router) *Sender {
	return &Sender{ctx: ctx, router: router}
}

// ServeAsOwner adds the calls that the router forwards for other gateways to the sender's own.
func (s *Sender) ServeAsOwner() {
	routing.InterceptRelayedCalls(s.router, protocol.StoreLockRowBatch,
		func(ctx context.Context, store *routing.Store, batch *protocol.LockRowBatch) (*protocol.LockRowBatchResponse, error) {
			return s.getQueue(queueKey{store: store, isDirect: true}).submit(ctx, batch)
		})
}

// Request returns the response of store, or an error as routing.Call does.
func (s *Sender) Request(ctx context.Context, store *routing.Store, request *protocol.LockRowsRequest) (*protocol.LockRowsResponse, error) {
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
func (s *Sender) Notify(store *routing.Store, notice *protocol.RowLockNotice) {
	if !notice.IsFinished || !s.router.IsLargeCluster() {
		deliverNotice(store, notice)
		return
	}
	chosen := s.chooseQueue(store)
	chosen.startCalls(chosen.enqueue(&part{
		ctx: s.ctx, batch: &protocol.LockRowBatch{Releases: []*protocol.RowLockNotice{notice}},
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

func (s *Sender) chooseQueue(store *routing.Store) *queue {
	return s.getQueue(queueKey{store: store, isDirect: store.IsCalledDirectly() && !store.HasRelays()})
}

func (s *Sender) getQueue(key queueKey) *queue {
	found, isFound := s.queues.Load(key)
	if !isFound {
		call := routing.Call[protocol.LockRowBatch, protocol.LockRowBatchResponse]
		if key.isDirect {
			call = routing.CallDirectly
		}
		found, _ = s.queues.LoadOrStore(key, &queue{
			ctx: s.ctx, store: key.store,
			call: func(ctx context.Context, store *routing.Store, batch *protocol.LockRowBatch) (*protocol.LockRowBatchResponse, error) {
				return call(ctx, store, protocol.StoreLockRowBatch, batch)
			},
			isPaced: func() bool { return key.isDirect && s.router.IsLargeCluster() },
		})
	}
	return found.(*queue)
}
