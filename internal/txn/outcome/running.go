package outcome

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/transport"
)

// Most locks that a reader meets belong to running batches. Their gateway knows from its memory whether they can
// still commit at the reader's timestamp, whereas the primary's store needs a read barrier, and may be slow. So
// a reader asks the gateway first. It depends on no answer: whatever is missing, it asks the primary's region.

// gatewayLookUpTimeout bounds the wait for a gateway's answer.
const gatewayLookUpTimeout = 100 * time.Millisecond

// statusUnknown is a gateway's answer for a batch that only the primary's region can tell about.
const statusUnknown = mvcc.StatusOK

// findOwnOutcome returns the outcome of one of the gateway's batches, as LookUp does, or statusUnknown.
// It waits only for a decision that is in flight, as the read barrier would.
func (f *Finder) findOwnOutcome(ctx context.Context, startTS, readTS protocol.Timestamp) mvcc.Outcome {
	if value, isRunning := f.runningBatches.Load(startTS); isRunning {
		if outcome, isKnown := value.(*Progress).readOutcome(ctx, readTS); isKnown {
			return outcome
		}
	}
	if outcome := f.Find(startTS); outcome.IsDecided() {
		return outcome
	}
	return mvcc.Outcome{Status: statusUnknown}
}

func (f *Finder) handleReadBatches(ctx context.Context, request *protocol.OutcomesRequest) (*protocol.OutcomesResponse, error) {
	transactions, err := mvcc.ParseTransactions(request.GetTransactions())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, gatewayLookUpTimeout/2)
	defer cancel()
	outcomes := make([]mvcc.Outcome, len(transactions))
	for i, transaction := range transactions {
		outcomes[i] = f.findOwnOutcome(ctx, transaction.StartTS, protocol.Timestamp(request.ReadTs))
	}
	return Encode(outcomes), nil
}

// askGateway returns the response of the gateway with the ID, or nil. handle serves method at the finder's own gateway.
func askGateway[Response any](
	ctx context.Context, f *Finder, id protocol.NodeID, method transport.Method[protocol.OutcomesRequest, Response],
	handle func(context.Context, *protocol.OutcomesRequest) (*Response, error), request *protocol.OutcomesRequest,
) (response *Response) {
	if id == f.gatewayID {
		response, _ = handle(ctx, request)
	} else if gateway := f.router.FindGateway(id); gateway != nil {
		response, _ = routing.Call(ctx, gateway, method, request)
	}
	return response
}

// findBatchGateway returns the gateway that has run transaction as a batch, or 0 if it is none.
func findBatchGateway(transaction mvcc.Transaction) protocol.NodeID {
	return protocol.NodeID(keys.DecodeBatchGateway(transaction.PrimaryKey, uint64(transaction.StartTS)))
}

// askGatewaysAndPrimaries sets the outcomes at indexes. A gateway may wait for a commit in flight, so the
// primaries' regions are asked meanwhile about the transactions that are no batches.
func (f *Finder) askGatewaysAndPrimaries(
	ctx context.Context, transactions []mvcc.Transaction, indexes []int, readTS protocol.Timestamp, outcomes []mvcc.Outcome,
) error {
	var batchIndexes, loneIndexes []int
	for _, index := range indexes {
		if findBatchGateway(transactions[index]) != 0 {
			batchIndexes = append(batchIndexes, index)
		} else {
			loneIndexes = append(loneIndexes, index)
		}
	}
	lookUps, ctx := errgroup.WithContext(ctx)
	if len(loneIndexes) > 0 {
		lookUps.Go(func() error { return f.askPrimaries(ctx, transactions, loneIndexes, readTS, outcomes) })
	}
	if len(batchIndexes) > 0 {
		lookUps.Go(func() error {
			return f.askPrimaries(ctx, transactions, f.askGateways(ctx, transactions, batchIndexes, readTS, outcomes), readTS, outcomes)
		})
	}
	return lookUps.Wait()
}

// askGateways sets those outcomes at indexes, which are all batches, that their gateways know, and returns the other indexes.
func (f *Finder) askGateways(
	ctx context.Context, transactions []mvcc.Transaction, indexes []int, readTS protocol.Timestamp, outcomes []mvcc.Outcome,
) (remainingIndexes []int) {
	byGateway := map[protocol.NodeID][]int{}
	for _, index := range indexes {
		id := findBatchGateway(transactions[index])
		outcomes[index].Status, byGateway[id] = statusUnknown, append(byGateway[id], index)
	}
	ctx, cancel := context.WithTimeout(ctx, gatewayLookUpTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for id, asked := range byGateway {
		calls.Go(func() {
			response := askGateway(ctx, f, id, protocol.GatewayReadBatches, f.handleReadBatches, newOutcomesRequest(transactions, asked, readTS))
			_ = f.acceptOutcomes(response, transactions, asked, outcomes) // Without a response, they stay unknown.
		})
	}
	calls.Wait()
	return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool {
		isKnown := outcomes[index].Status != statusUnknown
		if !isKnown {
			outcomes[index].Status = mvcc.StatusPending
		}
		return isKnown
	})
}
