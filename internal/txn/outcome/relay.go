package outcome

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// maxRelayLookUpCount bounds the concurrent look-ups of a relay.
const maxRelayLookUpCount = 8

// relayResponseTimeout is how long a request waits for its look-ups before it gets mvcc.StatusIncomplete. They go on, and the
// store asks again unless it no longer needs them: it cannot cancel a callback.
const relayResponseTimeout = 500 * time.Millisecond

// Relay looks up outcomes on behalf of the stores that serve one read.
//
// A scan meets the locks of the same few transactions on most stores. If each store asked the primaries'
// regions itself, it would need a route from meta and a connection for each, and the messages of a scan
// would grow with the square of the cluster's size. A relay looks each transaction up once. Even
// "pending" is shared, because it holds for good at the relay's one timestamp.
type Relay struct {
	finder *Finder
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
	open *relayBatch
}

type relayEntry struct {
	batch *relayBatch
	index int
}

// relayBatch is one look-up. done is closed once outcomes or err is set.
type relayBatch struct {
	transactions []mvcc.Transaction
	done         chan struct{}
	outcomes     []mvcc.Outcome
	err          error
}

// NewRelay returns a relay for reads at readTS, which must be closed after their calls have ended.
func (f *Finder) NewRelay(ctx context.Context, readTS protocol.Timestamp) *Relay {
	relay := &Relay{finder: f, readTS: readTS, slots: make(chan struct{}, maxRelayLookUpCount)}
	relay.ctx, relay.cancel = context.WithCancel(ctx)
	return relay
}

// Offer returns a context whose calls make the stores use the relay.
func (r *Relay) Offer(ctx context.Context) context.Context {
	return protocol.RelayOutcomes.Offer(ctx, r.serveRequest)
}

// Close ends the look-ups.
func (r *Relay) Close() {
	r.cancel()
	r.lookUps.Wait()
}

func (r *Relay) serveRequest(ctx context.Context, request *protocol.OutcomesRequest) (*protocol.OutcomesResponse, error) {
	if protocol.Timestamp(request.ReadTs) > r.readTS {
		return nil, fmt.Errorf("outcomes at timestamp %d were requested from a relay for %d", request.ReadTs, r.readTS)
	}
	transactions, err := mvcc.ParseTransactions(request.GetTransactions())
	if err != nil {
		return nil, err
	}
	defer routing.PauseRequestClock(ctx)()
	outcomes, err := r.lookUp(ctx, transactions)
	return Encode(outcomes), err
}

// LookUpComplete returns outcomes that are complete at the relay's timestamp. It fails if one of them is late or has been
// collected. Only the store with the locks can then find out whether it still needs that one.
func (r *Relay) LookUpComplete(ctx context.Context, transactions []mvcc.Transaction) ([]mvcc.Outcome, error) {
	outcomes, err := r.lookUp(ctx, transactions)
	for i, outcome := range outcomes {
		if !outcome.IsCompleteAt(r.readTS) {
			return nil, fmt.Errorf("the outcome of the transaction at %d has the status %s", transactions[i].StartTS, outcome.Status)
		}
	}
	return outcomes, err
}

func (r *Relay) lookUp(ctx context.Context, transactions []mvcc.Transaction) ([]mvcc.Outcome, error) {
	outcomes := make([]mvcc.Outcome, len(transactions))
	var finished []*relayBatch
	timeout := time.After(relayResponseTimeout)
	for i, entry := range r.findEntries(transactions) {
		if !slices.Contains(finished, entry.batch) {
			select {
			case <-entry.batch.done:
			case <-timeout:
				outcomes[i].Status = mvcc.StatusIncomplete
				return outcomes, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
			if entry.batch.err != nil {
				return nil, entry.batch.err
			}
			finished = append(finished, entry.batch)
		}
		outcomes[i] = entry.batch.outcomes[entry.index]
	}
	return outcomes, nil
}

// findEntries returns the entry of each transaction, and starts the look-up of those that are new.
func (r *Relay) findEntries(transactions []mvcc.Transaction) []relayEntry {
	entries := make([]relayEntry, len(transactions))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.entries == nil {
		r.entries = make(map[protocol.Timestamp]relayEntry, len(transactions))
	}
	for i, transaction := range transactions {
		entry, isKnown := r.entries[transaction.StartTS]
		if !isKnown {
			if r.open == nil {
				batch := &relayBatch{done: make(chan struct{})}
				r.open = batch
				r.lookUps.Go(func() { r.runBatch(batch) })
			}
			entry = relayEntry{batch: r.open, index: len(r.open.transactions)}
			r.entries[transaction.StartTS], r.open.transactions = entry, append(r.open.transactions, transaction)
		}
		entries[i] = entry
	}
	return entries
}

func (r *Relay) runBatch(batch *relayBatch) {
	r.slots <- struct{}{}
	r.mutex.Lock()
	r.open = nil
	r.mutex.Unlock()
	batch.outcomes, batch.err = r.finder.LookUp(r.ctx, batch.transactions, r.readTS)
	<-r.slots
	close(batch.done)
}

// askCaller sets the outcomes at indexes through the relay of the handler's caller.
func (f *Finder) askCaller(ctx context.Context, transactions []mvcc.Transaction, indexes []int, readTS protocol.Timestamp, outcomes []mvcc.Outcome) error {
	for ctx.Err() == nil {
		response, err := protocol.RelayOutcomes.Call(ctx, newOutcomesRequest(transactions, indexes, readTS))
		if err != nil {
			return err
		}
		if !slices.Contains(response.GetStatuses(), mvcc.StatusIncomplete) {
			return f.acceptOutcomes(response, transactions, indexes, outcomes)
		}
	}
	return ctx.Err()
}
