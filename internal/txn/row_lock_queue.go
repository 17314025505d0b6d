package txn

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// A request for a few row locks costs far less than its call: two packets, four goroutine switches and a snapshot. So
// a gateway has a bounded number of such calls in flight to each store, and the requests that arrive meanwhile share the next.

const (
	maxLockBatchesInFlight = 4
	// maxLockBatchSize bounds the time for which a store works on one batch, at about 15 µs a key.
	maxLockBatchSize, maxBatchedKeyCount = 64, 4
)

// lockQueue holds the requests that wait for a call to one store.
type lockQueue struct {
	client *Client
	store  *routing.Store

	mutex sync.Mutex
	// queued is empty unless inFlightCount is maxLockBatchesInFlight.
	queued        []*queuedLockRequest
	inFlightCount int
}

type queuedLockRequest struct {
	ctx     context.Context
	request *protocol.LockRowsRequest
	// done is closed once response or err is set.
	done     chan struct{}
	response *protocol.LockRowsResponse
	err      error
}

// sendRequest returns the response of store, or an error as routing.Call does.
func (s *rowLockSet) sendRequest(ctx context.Context, store *routing.Store, request *protocol.LockRowsRequest) (*protocol.LockRowsResponse, error) {
	if request.Mode != protocol.RowLockNone && len(request.Keys) <= maxBatchedKeyCount && len(request.StagingIds) == 0 {
		queue := s.client.getLockQueue(store)
		if response, err := queue.submit(&queuedLockRequest{ctx: ctx, request: request}); err != nil || len(response.GetRows()) > 0 {
			return response, err
		}
	}
	return routing.Call(ctx, store, protocol.StoreLockRows, request)
}

func (c *Client) getLockQueue(store *routing.Store) *lockQueue {
	queue, isFound := c.lockQueues.Load(store)
	if !isFound {
		queue, _ = c.lockQueues.LoadOrStore(store, &lockQueue{client: c, store: store})
	}
	return queue.(*lockQueue)
}

// submit sends the request at once if the store has room for a call, and otherwise with the next batch.
func (q *lockQueue) submit(submitted *queuedLockRequest) (*protocol.LockRowsResponse, error) {
	q.mutex.Lock()
	if q.inFlightCount < maxLockBatchesInFlight {
		q.inFlightCount++
		q.mutex.Unlock()
		q.sendBatch(submitted.ctx, []*queuedLockRequest{submitted})
		if batch := q.takeBatch(); batch != nil {
			go q.drain(batch) // It ends with the queue, whose calls fail once the client is closed.
		}
		return submitted.response, submitted.err
	}
	submitted.done, q.queued = make(chan struct{}), append(q.queued, submitted)
	q.mutex.Unlock()
	select {
	case <-submitted.done:
		return submitted.response, submitted.err
	case <-submitted.ctx.Done():
		return nil, submitted.ctx.Err()
	}
}

// takeBatch follows the end of a call. It returns the requests of the next, or nil if there is to be none.
func (q *lockQueue) takeBatch() (batch []*queuedLockRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queued = slices.DeleteFunc(q.queued, func(queued *queuedLockRequest) bool { return queued.ctx.Err() != nil })
	if len(q.queued) == 0 {
		q.inFlightCount--
		return nil
	}
	batch = slices.Clone(q.queued[:min(len(q.queued), maxLockBatchSize)])
	q.queued = slices.Delete(q.queued, 0, len(batch))
	return batch
}

// drain sends batch, and further ones until the queue is empty.
func (q *lockQueue) drain(batch []*queuedLockRequest) {
	for ; batch != nil; batch = q.takeBatch() {
		q.sendBatch(q.client.ctx, batch)
		for _, finished := range batch {
			close(finished.done)
		}
	}
}

func (q *lockQueue) sendBatch(ctx context.Context, batch []*queuedLockRequest) {
	request := &protocol.LockRowBatch{Requests: make([]*protocol.LockRowsRequest, len(batch))}
	for i, queued := range batch {
		request.Requests[i] = queued.request
	}
	response, err := routing.Call(ctx, q.store, protocol.StoreLockRowBatch, request)
	if err == nil && len(response.GetResponses()) != len(batch) {
		err = fmt.Errorf("store %d returned %d responses for %d lock requests", q.store.ID, len(response.GetResponses()), len(batch))
	}
	for i, queued := range batch {
		if queued.err = err; err == nil {
			queued.response = response.Responses[i]
		}
	}
}
