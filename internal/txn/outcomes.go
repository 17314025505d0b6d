package txn

import (
	"context"
	"fmt"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// Outcome is the state of a transaction at its primary key's region.
type Outcome struct {
	// Status is mvcc.StatusCommitted, StatusRolledBack, StatusPending or StatusBelowSafePoint. The last
	// means that the transaction can no longer commit, and that its record, if it had one, is collected.
	Status mvcc.Status
	// CommitTS is 0 unless Status is mvcc.StatusCommitted.
	CommitTS protocol.Timestamp
}

func newOutcome(result *protocol.CommandResult) Outcome {
	return Outcome{Status: result.GetStatus(), CommitTS: protocol.Timestamp(result.GetCommitTs())}
}

// IsDecided reports whether the transaction is known to have committed or rolled back.
func (o Outcome) IsDecided() bool {
	return o.Status == mvcc.StatusCommitted || o.Status == mvcc.StatusRolledBack
}

// directLookUpTimeout is how long a store of a small cluster looks up outcomes itself before it asks its
// caller, which may reach other stores, or know already which of them have failed.
const directLookUpTimeout = 150 * time.Millisecond

const outcomeCacheBits = 14

// outcomeCache is a direct-mapped cache of decided outcomes. "Pending" is never cached: it holds only
// for the read timestamp at which it was found.
type outcomeCache struct {
	mutex sync.Mutex
	// entries is allocated at the first insertion. An unused entry has start_ts 0.
	entries []cachedOutcome
}

type cachedOutcome struct {
	startTS protocol.Timestamp
	outcome Outcome
}

func getCacheIndex(startTS protocol.Timestamp) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return uint64(startTS) * goldenRatio >> (64 - outcomeCacheBits)
}

func (c *outcomeCache) add(startTS protocol.Timestamp, outcome Outcome) {
	if !outcome.IsDecided() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil {
		c.entries = make([]cachedOutcome, 1<<outcomeCacheBits)
	}
	c.entries[getCacheIndex(startTS)] = cachedOutcome{startTS: startTS, outcome: outcome}
}

// lookUp returns the outcome of each transaction that is cached, and the indexes of the others.
func (c *outcomeCache) lookUp(transactions []mvcc.Transaction) (outcomes []Outcome, missingIndexes []int) {
	outcomes = make([]Outcome, len(transactions))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i, transaction := range transactions {
		if index := getCacheIndex(transaction.StartTS); c.entries != nil && c.entries[index].startTS == transaction.StartTS {
			outcomes[i] = c.entries[index].outcome
		} else {
			missingIndexes = append(missingIndexes, i)
		}
	}
	return outcomes, missingIndexes
}

// LookUpOutcomes returns the outcome of each transaction, with one request per store. It writes nothing
// and waits for no writer. A pending transaction can only commit above readTS, which must not be above
// the oracle's last timestamp. With a readTS of 0 there is no such guarantee, and no read barrier.
// In a handler whose caller runs an OutcomeRelay, it asks that caller instead of the stores.
func (c *Client) LookUpOutcomes(ctx context.Context, transactions []mvcc.Transaction, readTS protocol.Timestamp) ([]Outcome, error) {
	outcomes, missingIndexes := c.outcomes.lookUp(transactions)
	if len(missingIndexes) == 0 {
		return outcomes, nil
	}
	if !protocol.RelayOutcomes.IsOffered(ctx) {
		return outcomes, c.askPrimaries(ctx, transactions, missingIndexes, readTS, outcomes)
	}
	if !c.router.IsLargeCluster() {
		directCtx, cancel := context.WithTimeout(ctx, directLookUpTimeout)
		defer cancel()
		if c.askPrimaries(directCtx, transactions, missingIndexes, readTS, outcomes) == nil {
			return outcomes, nil
		}
	}
	return outcomes, c.askCaller(ctx, transactions, missingIndexes, readTS, outcomes)
}

// askPrimaries sets the outcomes at missingIndexes from replicas of the primary keys' regions.
func (c *Client) askPrimaries(
	ctx context.Context, transactions []mvcc.Transaction, missingIndexes []int, readTS protocol.Timestamp, outcomes []Outcome,
) error {
	getKey := func(index int) keys.Key { return transactions[index].PrimaryKey }
	send := func(ctx context.Context, batch routing.KeyBatch[int]) (rejectedIndexes []int, err error) {
		indexes := batch.ListItems()
		response, err := routing.Call(ctx, batch.Store, protocol.StoreReadOutcomes, newOutcomesRequest(transactions, indexes, readTS))
		if err == nil {
			err = c.acceptOutcomes(response, transactions, indexes, outcomes)
		}
		if err != nil {
			return nil, err
		}
		rejected := keys.NewSpanSet(c.acceptRejection(response.GetRejection())...)
		for _, index := range indexes {
			if !outcomes[index].IsDecided() && !rejected.IsEmpty() && rejected.Contains(keys.PointSpan(getKey(index))) {
				rejectedIndexes = append(rejectedIndexes, index)
			}
		}
		return rejectedIndexes, nil
	}
	return routing.DispatchKeys(ctx, c.router, protocol.ReplicaRead_REPLICA_READ_ANY, missingIndexes, getKey, send)
}

func newOutcomesRequest(transactions []mvcc.Transaction, indexes []int, readTS protocol.Timestamp) *protocol.OutcomesRequest {
	request := &protocol.OutcomesRequest{ReadTs: uint64(readTS), Transactions: make([]*protocol.TransactionRef, len(indexes))}
	for i, index := range indexes {
		request.Transactions[i] = transactions[index].Ref()
	}
	return request
}

// acceptOutcomes sets and caches the outcomes at indexes, which response lists in that order.
func (c *Client) acceptOutcomes(response *protocol.OutcomesResponse, transactions []mvcc.Transaction, indexes []int, outcomes []Outcome) error {
	if len(response.GetStatuses()) != len(indexes) || len(response.GetCommitTimestamps()) != len(indexes) {
		return fmt.Errorf("a response has %d outcomes for %d transactions", len(response.GetStatuses()), len(indexes))
	}
	for i, index := range indexes {
		outcomes[index] = Outcome{Status: response.GetStatuses()[i], CommitTS: protocol.Timestamp(response.GetCommitTimestamps()[i])}
		c.outcomes.add(transactions[index].StartTS, outcomes[index])
	}
	return nil
}

// DecideOutcomes rolls back each transaction that has no outcome and whose primary lock is absent or
// expired at currentTS; with a currentTS of 0, whatever its expiry. It returns the outcomes. After an
// error, those that it could not learn are pending.
func (c *Client) DecideOutcomes(ctx context.Context, transactions []mvcc.Transaction, currentTS protocol.Timestamp) ([]Outcome, error) {
	outcomes, missingIndexes := c.outcomes.lookUp(transactions)
	for _, index := range missingIndexes {
		outcomes[index].Status = mvcc.StatusPending
	}
	return outcomes, commandSender[int]{
		method:       protocol.StoreWrite,
		getKey:       func(index int) keys.Key { return transactions[index].PrimaryKey },
		isOnePerItem: true,
		build: func(_ *routing.Region, indexes []int) *protocol.Command {
			return newRollbackCommand(transactions[indexes[0]], currentTS)
		},
		accept: func(_ *routing.Store, _ *routing.Region, indexes []int, result *protocol.CommandResult) error {
			outcomes[indexes[0]] = newOutcome(result)
			c.outcomes.add(transactions[indexes[0]].StartTS, outcomes[indexes[0]])
			return nil
		},
	}.send(ctx, c, missingIndexes)
}
