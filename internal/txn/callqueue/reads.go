package callqueue

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// maxLoneReadCount is the number of point reads in flight to a store from which they share calls. A lone read
// has no pause, asks both followers, and gets its outcomes from its own gateway.
const maxLoneReadCount = 6

// ReadSender has the read queues of one node. It is safe for concurrent use.
type ReadSender struct {
	ctx    context.Context
	router *routing.Router
	// stores maps a *routing.Store to its *storeReads.
	stores sync.Map
}

type storeReads struct {
	// inFlightCount counts the point reads, alone or in the queue.
	inFlightCount atomic.Int64
	queue         queue[protocol.RowsRequest, protocol.RowsResponse]
}

// NewReadSender returns a sender whose shared calls end with ctx.
func NewReadSender(ctx context.Context, router *routing.Router) *ReadSender {
	return &ReadSender{ctx: ctx, router: router}
}

// ServeAsOwner adds the reads that the router forwards for other gateways to the sender's own.
func (s *ReadSender) ServeAsOwner() {
	routing.InterceptRelayedCalls(s.router, protocol.StoreReadRows, s.readDirectly)
}

// Read is routing.Call for protocol.StoreReadRows.
func (s *ReadSender) Read(ctx context.Context, store *routing.Store, request *protocol.RowsRequest) (*protocol.RowsResponse, error) {
	if s.router.IsLargeCluster() && isCalledDirectly(store) {
		return s.readDirectly(ctx, store, request)
	}
	return routing.Call(ctx, store, protocol.StoreReadRows, request)
}

func (s *ReadSender) readDirectly(ctx context.Context, store *routing.Store, request *protocol.RowsRequest) (*protocol.RowsResponse, error) {
	if isPointRead(request) {
		reads := s.getReads(store)
		defer reads.inFlightCount.Add(-1)
		if reads.inFlightCount.Add(1) > maxLoneReadCount {
			if response, err := reads.queue.submit(ctx, request); err != nil || !response.IsDeclined {
				return response, err
			}
		}
	}
	return routing.CallDirectly(ctx, store, protocol.StoreReadRows, request)
}

func isPointRead(request *protocol.RowsRequest) bool {
	return len(request.Spans) <= maxSharedKeyCount && len(request.StagingIds) == 0 && !slices.ContainsFunc(request.Spans, func(span *protocol.Span) bool {
		return !bytes.Equal(span.KeySpan().End, keys.Next(span.KeySpan().Start))
	})
}

func (s *ReadSender) getReads(store *routing.Store) *storeReads {
	found, isFound := s.stores.Load(store)
	if !isFound {
		found, _ = s.stores.LoadOrStore(store, &storeReads{queue: queue[protocol.RowsRequest, protocol.RowsResponse]{
			ctx: s.ctx, getMaxPause: func() time.Duration { return basePause }, countRequests: func(*protocol.RowsRequest) int { return 1 },
			call: func(ctx context.Context, requests []*protocol.RowsRequest) ([]*protocol.RowsResponse, error) {
				response, err := routing.CallDirectly(ctx, store, protocol.StoreReadRowBatch, &protocol.RowsBatch{Requests: requests})
				if err == nil && len(response.Responses) != len(requests) {
					err = fmt.Errorf("store %d returned %d responses for %d reads", store.ID, len(response.Responses), len(requests))
				}
				return response.GetResponses(), err
			},
		}})
	}
	return found.(*storeReads)
}
