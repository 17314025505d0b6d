package txn

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// maxRelayLookUpCount bounds the concurrent look-ups of a gateway's relay. A store's relay has one,
// because its callbacks cannot overlap.
const maxRelayLookUpCount = 4

// relayResponseTimeout is how long a request waits for its look-ups before it gets mvcc.StatusIncomplete. They go on, and the
// store asks again unless it no longer needs them: it cannot cancel a callback.
const relayResponseTimeout = 500 * time.Millisecond

// OutcomeRelay looks up outcomes on behalf of the stores that serve one read.
//
// A scan meets the locks of the same few transactions on most stores. If each store asked the primaries'
// regions itself, it would need a route from meta and a connection for each, and the messages of a scan
// would grow with the square of the cluster's size. A relay looks each transaction up once. Even
// "pending" is shared, because it holds for good at the relay's one timestamp.
type OutcomeRelay struct {
	client *Client
	readTS protocol.Timestamp
	// ctx outlives each single request, so that a canceled one fails no look-up that others share.
	ctx     context.Context
	cancel  context.CancelFunc
	lookUps sync.WaitGroup
	// slots is a semaphore for running a look-up.
	slots chan struct{}

	mutex sync.Mutex
	// entries has every transaction that a store has asked for, by start_ts.
	entries map[protocol.Timestamp]relayEntry
	// open is the batch that new transactions join. It has no slot yet, or is nil.
	open            *relayBatch
	unfinishedCount int
	lastFinishTime  time.Time
}

type relayEntry struct {
	batch *relayBatch
	index int
}

// relayBatch is one look-up. done is closed once outcomes or err is set.
type relayBatch struct {
	transactions []mvcc.Transaction
	done         chan struct{}
	outcomes     []Outcome
	err          error
}

// NewOutcomeRelay returns a relay for reads at readTS, which must be closed after their calls have ended.
func (c *Client) NewOutcomeRelay(ctx context.Context, readTS protocol.Timestamp) *OutcomeRelay {
	relay, slotCount := &OutcomeRelay{client: c, readTS: readTS}, maxRelayLookUpCount
	if protocol.RelayOutcomes.IsOffered(ctx) {
		slotCount = 1
	}
	relay.slots = make(chan struct{}, slotCount)
	relay.ctx, relay.cancel = context.WithCancel(ctx)
	return relay
}

// NewOutcomeRelay returns a relay for the transaction's reads.
func (t *Transaction) NewOutcomeRelay(ctx context.Context) *OutcomeRelay {
	return t.client.NewOutcomeRelay(ctx, t.GetStatementTS())
}

// Offer returns a context whose calls make the stores use the relay.
func (r *OutcomeRelay) Offer(ctx context.Context) context.Context {
	return protocol.RelayOutcomes.Offer(ctx, r.serveRequest)
}

// Close ends the look-ups.
func (r *OutcomeRelay) Close() {
	r.cancel()
	r.lookUps.Wait()
}

// GetLastBusyTime returns the last time at which a store may have waited for the relay.
func (r *OutcomeRelay) GetLastBusyTime() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.unfinishedCount > 0 {
		return time.Now()
	}
	return r.lastFinishTime
}

func (r *OutcomeRelay) serveRequest(ctx context.Context, request *protocol.OutcomesRequest) (*protocol.OutcomesResponse, error) {
	if protocol.Timestamp(request.ReadTs) > r.readTS {
		return nil, fmt.Errorf("outcomes at timestamp %d were requested from a relay for %d", request.ReadTs, r.readTS)
	}
	count := len(request.Transactions)
	response := &protocol.OutcomesResponse{Statuses: make([]protocol.CommandStatus, count), CommitTimestamps: make([]uint64, count)}
	timeout := time.After(relayResponseTimeout)
	for i, entry := range r.findEntries(request.Transactions) {
		select {
		case <-entry.batch.done:
		case <-timeout:
			response.Statuses[i] = mvcc.StatusIncomplete
			return response, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if entry.batch.err != nil {
			return nil, entry.batch.err
		}
		outcome := entry.batch.outcomes[entry.index]
		response.Statuses[i], response.CommitTimestamps[i] = outcome.Status, uint64(outcome.CommitTS)
	}
	return response, nil
}

// findEntries returns the entry of each transaction, and starts the look-up of those that are new.
func (r *OutcomeRelay) findEntries(references []*protocol.TransactionRef) []relayEntry {
	entries := make([]relayEntry, len(references))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.entries == nil {
		r.entries = make(map[protocol.Timestamp]relayEntry, len(references))
	}
	for i, reference := range references {
		transaction := mvcc.NewTransaction(reference)
		entry, isKnown := r.entries[transaction.StartTS]
		if !isKnown {
			if r.open == nil {
				batch := &relayBatch{done: make(chan struct{})}
				r.open = batch
				r.unfinishedCount++
				r.lookUps.Go(func() { r.runBatch(batch) })
			}
			entry = relayEntry{batch: r.open, index: len(r.open.transactions)}
			r.entries[transaction.StartTS], r.open.transactions = entry, append(r.open.transactions, transaction)
		}
		entries[i] = entry
	}
	return entries
}

func (r *OutcomeRelay) runBatch(batch *relayBatch) {
	r.slots <- struct{}{}
	r.mutex.Lock()
	r.open = nil
	r.mutex.Unlock()
	batch.outcomes, batch.err = r.client.LookUpOutcomes(r.ctx, batch.transactions, r.readTS)
	<-r.slots
	r.mutex.Lock()
	r.unfinishedCount, r.lastFinishTime = r.unfinishedCount-1, time.Now()
	r.mutex.Unlock()
	close(batch.done)
}

// askCaller sets the outcomes at indexes through the relay of the handler's caller.
func (c *Client) askCaller(ctx context.Context, transactions []mvcc.Transaction, indexes []int, readTS protocol.Timestamp, outcomes []Outcome) error {
	for ctx.Err() == nil {
		response, err := protocol.RelayOutcomes.Call(ctx, newOutcomesRequest(transactions, indexes, readTS))
		if err != nil {
			return err
		}
		if !slices.Contains(response.GetStatuses(), mvcc.StatusIncomplete) {
			return c.acceptOutcomes(response, transactions, indexes, outcomes)
		}
	}
	return ctx.Err()
}
