package outcome

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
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

// Progress is what a running batch tells readers.
type Progress struct {
	// isCommitting is set before the batch requests oracleCommitTS, which is 0 until it arrives.
	isCommitting   atomic.Bool
	oracleCommitTS atomic.Uint64
	// done is closed after the outcome, if it is known, was added to the cache.
	done chan struct{}
}

// BeginCommit must precede the request for the commit timestamp.
func (p *Progress) BeginCommit() { p.isCommitting.Store(true) }

// SetCommitTS records the timestamp from the oracle.
func (p *Progress) SetCommitTS(oracleCommitTS protocol.Timestamp) {
	p.oracleCommitTS.Store(uint64(oracleCommitTS))
}

// Track lets readers find the batch at startTS until finish is called.
func (f *Finder) Track(startTS protocol.Timestamp) (progress *Progress, finish func()) {
	progress = &Progress{done: make(chan struct{})}
	f.runningBatches.Store(startTS, progress)
	return progress, sync.OnceFunc(func() {
		f.runningBatches.Delete(startTS)
		close(progress.done)
	})
}

// findOwnOutcome returns the outcome of one of the gateway's batches, as LookUp does, or statusUnknown.
// It waits only for a commit that is in flight, as the read barrier would.
func (f *Finder) findOwnOutcome(ctx context.Context, startTS, readTS protocol.Timestamp) mvcc.Outcome {
	if value, isRunning := f.runningBatches.Load(startTS); isRunning {
		// A timestamp that is requested from now on is above readTS.
		progress := value.(*Progress)
		if !progress.isCommitting.Load() || protocol.Timestamp(progress.oracleCommitTS.Load()) > readTS {
			return mvcc.Outcome{Status: mvcc.StatusPending}
		}
		select {
		case <-progress.done:
		case <-ctx.Done():
		}
	}
	if outcome, isFound := f.find(startTS); isFound {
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
