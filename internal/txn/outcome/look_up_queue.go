package outcome

import (
	"context"
	"sync"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/syncutil"
)

// While a decision is late, every owner of every scan asks all replicas of its region, whose stores may be the cause of the delay.
// So a store's owner sends it one look-up of a region at a time, at the highest timestamp that is waiting. That answers most of the others.

// lookUpQueueKey names a replica. regionID is 0 if the routing table lacks the region.
type lookUpQueueKey struct {
	storeID  protocol.NodeID
	regionID protocol.RegionID
	// isLeaderStalled separates the look-ups that make followers replace their leader from those that wait for it.
	isLeaderStalled bool
}

// lookUpQueue is the look-ups at one replica. The mutex of its table guards all fields but turn.
type lookUpQueue struct {
	turn        syncutil.Semaphore
	callerCount int
	maxReadTS   protocol.Timestamp
}

// lookUpQueueTable has the queues with callers. It is safe for concurrent use, and the zero value is empty.
type lookUpQueueTable struct {
	mutex  sync.Mutex
	queues map[lookUpQueueKey]*lookUpQueue
}

func (t *lookUpQueueTable) join(key lookUpQueueKey, readTS protocol.Timestamp) (queue *lookUpQueue, leave func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if queue = t.queues[key]; queue == nil {
		if queue = (&lookUpQueue{turn: syncutil.NewSemaphore(1)}); t.queues == nil {
			t.queues = map[lookUpQueueKey]*lookUpQueue{}
		}
		t.queues[key] = queue
	}
	queue.callerCount++
	queue.maxReadTS = max(queue.maxReadTS, readTS)
	return queue, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if queue.callerCount--; queue.callerCount == 0 {
			delete(t.queues, key)
		}
	}
}

func (t *lookUpQueueTable) getMaxReadTS(queue *lookUpQueue) protocol.Timestamp {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return queue.maxReadTS
}

// forwardLookUp is routing.CallDirectly for a look-up at a store that the gateway owns.
func (f *Finder) forwardLookUp(ctx context.Context, store *routing.Store, request *protocol.OutcomesRequest) (*protocol.OutcomesResponse, error) {
	transactions, err := mvcc.ParseTransactions(request.Transactions)
	if err != nil || len(transactions) == 0 || request.ReadTs == 0 {
		return routing.CallDirectly(ctx, store, protocol.StoreReadOutcomes, request)
	}
	key := lookUpQueueKey{storeID: store.ID, isLeaderStalled: request.IsLeaderStalled}
	if region := f.router.Snapshot().Find(transactions[0].PrimaryKey); region != nil {
		key.regionID = region.ID
	}
	queue, leave := f.lookUpQueues.join(key, protocol.Timestamp(request.ReadTs))
	defer leave()
	if err := queue.turn.Acquire(ctx); err != nil {
		return nil, err
	}
	defer queue.turn.Release()
	outcomes, missingIndexes := f.findAll(transactions, protocol.Timestamp(request.ReadTs))
	if len(missingIndexes) == 0 {
		return Encode(outcomes), nil
	}
	response, err := routing.CallDirectly(ctx, store, protocol.StoreReadOutcomes, &protocol.OutcomesRequest{
		ReadTs: uint64(f.lookUpQueues.getMaxReadTS(queue)), Transactions: request.Transactions, IsLeaderStalled: request.IsLeaderStalled,
	})
	if err == nil && response.Rejection == nil {
		err = f.acceptOutcomes(response, transactions, listIndexes(len(transactions)), outcomes)
	}
	return response, err
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for i := range indexes {
		indexes[i] = i
	}
	return indexes
}
