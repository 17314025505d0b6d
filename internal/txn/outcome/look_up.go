package outcome

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/txn/command"
)

// Encode returns a response without a rejection.
func Encode(outcomes []mvcc.Outcome) *protocol.OutcomesResponse {
	count := len(outcomes)
	response := &protocol.OutcomesResponse{
		Statuses: make([]protocol.CommandStatus, count), CommitTimestamps: make([]uint64, count), ExcludedMembers: make([][]byte, count),
		Decisions: make([][]byte, count), CompleteThroughTimestamps: make([]uint64, count),
	}
	for i, outcome := range outcomes {
		response.Statuses[i], response.CommitTimestamps[i], response.ExcludedMembers[i] = outcome.Status, uint64(outcome.CommitTS), []byte(outcome.Excluded)
		response.Decisions[i], response.CompleteThroughTimestamps[i] = []byte(outcome.Decisions), uint64(outcome.CompleteThroughTS)
	}
	return response
}

// directLookUpTimeout is how long a store waits for its first source of outcomes before it asks its caller or its
// standby, which may reach other stores, or know already which of them have failed.
const directLookUpTimeout = 150 * time.Millisecond

// LookUp returns the outcome of each transaction, with one request per store. It writes nothing
// and waits for no writer. The undecided members of a pending transaction can only commit above readTS, which must not be above
// the oracle's last timestamp. With a readTS of 0 there is no such guarantee, and no read barrier.
// In a store's handler whose caller runs a Relay, it asks that caller instead of the stores.
func (f *Finder) LookUp(ctx context.Context, transactions []mvcc.Transaction, readTS protocol.Timestamp) ([]mvcc.Outcome, error) {
	outcomes, missingIndexes := f.findAll(transactions, readTS)
	if len(missingIndexes) == 0 {
		return outcomes, nil
	}
	if f.gatewayID != 0 || !protocol.RelayOutcomes.IsOffered(ctx) {
		if owner := f.findOwner(); owner != nil {
			response, err := f.askOwner(ctx, owner, newOutcomesRequest(transactions, missingIndexes, readTS))
			if _, hasOwnerFailed := errors.AsType[*routing.StoreError](err); hasOwnerFailed {
				return f.LookUp(ctx, transactions, readTS)
			}
			return outcomes, cmp.Or(err, f.acceptOutcomes(response, transactions, missingIndexes, outcomes))
		}
		if f.gatewayID != 0 && readTS != 0 {
			return outcomes, f.askGatewaysAndPrimaries(ctx, transactions, missingIndexes, readTS, outcomes)
		}
		return outcomes, f.askPrimaries(ctx, transactions, missingIndexes, readTS, outcomes)
	}
	// The caller is a gateway, which knows about batches.
	isBatch := func(index int) bool { return findBatchGateway(transactions[index]) != 0 }
	if !f.router.IsLargeCluster() && !slices.ContainsFunc(missingIndexes, isBatch) {
		directCtx, cancel := context.WithTimeout(ctx, directLookUpTimeout)
		defer cancel()
		if f.askPrimaries(directCtx, transactions, missingIndexes, readTS, outcomes) == nil {
			return outcomes, nil
		}
	}
	return outcomes, f.askCaller(ctx, transactions, missingIndexes, readTS, outcomes)
}

// askOwner turns to the standby long before the router would give up the owner. In a partition between the store and its
// owner, the store has just lost outcomes, and the gateways have already spent their own timeout on finding another path to it.
func (f *Finder) askOwner(ctx context.Context, owner *routing.Store, request *protocol.OutcomesRequest) (*protocol.OutcomesResponse, error) {
	if standby := f.ownStore.FindStandby(owner); standby != nil {
		ownerCtx, cancel := context.WithTimeout(ctx, directLookUpTimeout)
		defer cancel()
		if response, err := routing.Call(ownerCtx, owner, protocol.OwnerLookUpOutcomes, request); err == nil || ownerCtx.Err() == nil {
			return response, err
		}
		owner = standby
	}
	return routing.Call(ctx, owner, protocol.OwnerLookUpOutcomes, request)
}

// askPrimaries sets the outcomes at missingIndexes from replicas of the primary keys' regions.
func (f *Finder) askPrimaries(
	ctx context.Context, transactions []mvcc.Transaction, missingIndexes []int, readTS protocol.Timestamp, outcomes []mvcc.Outcome,
) error {
	getKey := func(index int) keys.Key { return transactions[index].PrimaryKey }
	send := func(ctx context.Context, batch routing.KeyBatch[int]) (rejectedIndexes []int, err error) {
		indexes := batch.ListItems()
		response, err := f.requestOutcomes(ctx, batch, newOutcomesRequest(transactions, indexes, readTS))
		if err == nil {
			err = f.acceptOutcomes(response, transactions, indexes, outcomes)
		}
		if err != nil {
			return nil, err
		}
		rejected := keys.NewSpanSet(f.router.AcceptRejection(response.GetRejection())...)
		for _, index := range indexes {
			if !outcomes[index].IsDecided() && !rejected.IsEmpty() && rejected.Contains(keys.PointSpan(getKey(index))) {
				rejectedIndexes = append(rejectedIndexes, index)
			}
		}
		return rejectedIndexes, nil
	}
	return routing.DispatchKeys(ctx, f.router, protocol.ReplicaRead_REPLICA_READ_ANY, missingIndexes, getKey, send)
}

// requestOutcomes asks the other replicas too if the batch's store stalls, or is slow to apply a decision.
func (f *Finder) requestOutcomes(ctx context.Context, batch routing.KeyBatch[int], request *protocol.OutcomesRequest) (*protocol.OutcomesResponse, error) {
	return routing.ReplicaRace[protocol.OutcomesResponse]{
		Store: batch.Store, WaitUntilLate: routing.WaitStragglerMargin,
		ListRegions: func() (regions []*routing.Region) {
			for _, group := range batch.Regions {
				regions = append(regions, group.Region)
			}
			return regions
		},
		Call: func(ctx context.Context, store *routing.Store, isHedge bool) (*protocol.OutcomesResponse, error) {
			sent := &protocol.OutcomesRequest{ReadTs: request.ReadTs, Transactions: request.Transactions, IsLeaderStalled: isHedge && batch.Store.IsStalled()}
			if f.gatewayID != 0 && f.router.IsLargeCluster() && store.IsCalledDirectly() && !store.HasRelays() {
				return f.forwardLookUp(ctx, store, sent)
			}
			return routing.Call(ctx, store, protocol.StoreReadOutcomes, sent)
		},
		IsComplete: func(response *protocol.OutcomesResponse) bool { return response.Rejection == nil },
	}.Run(ctx)
}

func newOutcomesRequest(transactions []mvcc.Transaction, indexes []int, readTS protocol.Timestamp) *protocol.OutcomesRequest {
	sizeBytes := 0
	for _, index := range indexes {
		sizeBytes += len(transactions[index].PrimaryKey) + binary.MaxVarintLen64
	}
	request := &protocol.OutcomesRequest{ReadTs: uint64(readTS), Transactions: make([]byte, 0, sizeBytes)}
	for _, index := range indexes {
		request.Transactions = mvcc.AppendTransaction(request.Transactions, transactions[index])
	}
	return request
}

// acceptOutcomes sets and caches the outcomes at indexes, which response lists in that order.
func (f *Finder) acceptOutcomes(response *protocol.OutcomesResponse, transactions []mvcc.Transaction, indexes []int, outcomes []mvcc.Outcome) error {
	if len(response.GetStatuses()) != len(indexes) || len(response.GetCommitTimestamps()) != len(indexes) || len(response.GetExcludedMembers()) != len(indexes) ||
		len(response.GetDecisions()) != len(indexes) || len(response.GetCompleteThroughTimestamps()) != len(indexes) {
		return fmt.Errorf("a response has %d outcomes for %d transactions", len(response.GetStatuses()), len(indexes))
	}
	for i, index := range indexes {
		outcomes[index] = mvcc.Outcome{
			Status: response.Statuses[i], CommitTS: protocol.Timestamp(response.CommitTimestamps[i]), Excluded: mvcc.MemberSet(response.ExcludedMembers[i]),
			Decisions: mvcc.DecisionList(response.Decisions[i]), CompleteThroughTS: protocol.Timestamp(response.CompleteThroughTimestamps[i]),
		}
		f.Add(transactions[index].StartTS, outcomes[index])
	}
	return nil
}

// Decide rolls back each transaction that has no outcome and whose primary lock is absent or
// expired at currentTS; with a currentTS of 0, whatever its expiry. It returns the outcomes. After an
// error, those that it could not learn are pending.
func (f *Finder) Decide(ctx context.Context, transactions []mvcc.Transaction, currentTS protocol.Timestamp) ([]mvcc.Outcome, error) {
	outcomes, missingIndexes := f.findAll(transactions, 0)
	if owner := f.findOwner(); owner != nil && len(missingIndexes) > 0 {
		request := &protocol.DecisionsRequest{CurrentTs: uint64(currentTS), Transactions: newOutcomesRequest(transactions, missingIndexes, 0).Transactions}
		response, err := routing.Call(ctx, owner, protocol.OwnerDecideOutcomes, request)
		return outcomes, cmp.Or(err, f.acceptOutcomes(response, transactions, missingIndexes, outcomes))
	}
	return outcomes, command.Sender[int]{
		Method:       protocol.StoreWrite,
		GetKey:       func(index int) keys.Key { return transactions[index].PrimaryKey },
		IsOnePerItem: true,
		Build: func(_ *routing.Region, indexes []int) *protocol.Command {
			return command.NewRollback(transactions[indexes[0]], currentTS)
		},
		Accept: func(_ *routing.Region, indexes []int, result *protocol.CommandResult) error {
			outcomes[indexes[0]] = command.DecodeOutcome(result)
			f.Add(transactions[indexes[0]].StartTS, outcomes[indexes[0]])
			return nil
		},
	}.Send(ctx, f.commands, missingIndexes)
}
