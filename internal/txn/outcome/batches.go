package outcome

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeutil"
)

// Most locks that a reader meets belong to running batches. Their gateway knows from its memory whether they can
// still commit at the reader's timestamp, whereas the primary's store needs a read barrier. So a reader asks the
// gateway first. It depends on no answer: if that is incomplete or the gateway is late, it asks the primary's region.

// gatewayLookUpTimeout bounds the wait for a gateway that answers pings. It exceeds decisionWaitTimeout.
const gatewayLookUpTimeout = decisionWaitTimeout + 40*time.Millisecond

// findBatchGateway returns the gateway that has run transaction as a batch, or 0 if it is none.
func findBatchGateway(transaction mvcc.Transaction) protocol.NodeID {
	return protocol.NodeID(keys.DecodeBatchGateway(transaction.PrimaryKey, uint64(transaction.StartTS)))
}

// askGatewaysAndPrimaries sets the outcomes at indexes. Those of one gateway wait for no other.
func (f *Finder) askGatewaysAndPrimaries(
	ctx context.Context, transactions []mvcc.Transaction, indexes []int, readTS protocol.Timestamp, outcomes []mvcc.Outcome,
) error {
	byGateway := map[protocol.NodeID][]int{}
	for _, index := range indexes {
		id := findBatchGateway(transactions[index])
		byGateway[id] = append(byGateway[id], index)
	}
	lookUps, ctx := errgroup.WithContext(ctx)
	for id, groupIndexes := range byGateway {
		lookUps.Go(func() error {
			group := make([]mvcc.Transaction, len(groupIndexes))
			for i, index := range groupIndexes {
				group[i] = transactions[index]
			}
			found, err := f.lookUpBatches(ctx, id, group, readTS)
			for i, outcome := range found {
				outcomes[groupIndexes[i]] = outcome
			}
			return err
		})
	}
	return lookUps.Wait()
}

// lookUpBatches is LookUp for the batches of one gateway, or with a gatewayID of 0 for other transactions.
func (f *Finder) lookUpBatches(ctx context.Context, gatewayID protocol.NodeID, batches []mvcc.Transaction, readTS protocol.Timestamp) ([]mvcc.Outcome, error) {
	if gatewayID == f.gatewayID {
		f.waitForOwnBatches(ctx, batches, readTS)
	}
	gateway := f.router.FindGateway(gatewayID)
	if gateway == nil || gatewayID == f.gatewayID {
		return f.completeFromPrimaries(ctx, batches, readTS)
	}
	lateTime := time.Now().Add(f.gatewayLatency.getLateAge())
	outcomes, _, err := routing.Race[[]mvcc.Outcome]{
		Node: gateway,
		// A gateway that lacks CPU time answers most pings in time, but few of the several steps of a decision and a look-up.
		WaitUntilLate: func(ctx context.Context) bool { return timeutil.Sleep(ctx, time.Until(lateTime)) },
		Request: func(ctx context.Context) ([]mvcc.Outcome, error) {
			f.askGateway(ctx, gateway, batches, readTS)
			return f.completeFromPrimaries(ctx, batches, readTS)
		},
		Alternative: func(ctx context.Context) ([]mvcc.Outcome, bool) {
			outcomes, err := f.completeFromPrimaries(ctx, batches, readTS)
			return outcomes, err == nil
		},
	}.Run(ctx)
	return outcomes, err
}

// completeFromPrimaries returns the cached outcomes, and asks the primaries' regions for those that are incomplete at readTS.
func (f *Finder) completeFromPrimaries(ctx context.Context, transactions []mvcc.Transaction, readTS protocol.Timestamp) ([]mvcc.Outcome, error) {
	outcomes, missingIndexes := f.findAll(transactions, readTS)
	if len(missingIndexes) == 0 {
		return outcomes, nil
	}
	return outcomes, f.askPrimaries(ctx, transactions, missingIndexes, readTS, outcomes)
}

// askGateway adds to the cache what gateway knows about its batches at readTS.
func (f *Finder) askGateway(ctx context.Context, gateway *routing.Store, batches []mvcc.Transaction, readTS protocol.Timestamp) {
	ctx, cancel := context.WithTimeout(ctx, gatewayLookUpTimeout)
	defer cancel()
	defer f.waitForSharedCall(ctx, sharedCallKey{gateway.ID, readTS})()
	_, indexes := f.findAll(batches, readTS)
	if len(indexes) == 0 {
		return
	}
	startTime := time.Now()
	response, err := routing.Call(ctx, gateway, protocol.GatewayReadBatches, newOutcomesRequest(batches, indexes, readTS))
	if f.gatewayLatency.record(time.Since(startTime)); err != nil {
		return
	}
	listed := slices.Clip(batches)
	for _, startTS := range response.OtherStartTimestamps {
		indexes, listed = append(indexes, len(listed)), append(listed, mvcc.Transaction{StartTS: protocol.Timestamp(startTS)})
	}
	_ = f.acceptOutcomes(response.Outcomes, listed, indexes, make([]mvcc.Outcome, len(listed))) // A malformed response adds nothing.
}
