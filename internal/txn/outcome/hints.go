package outcome

import (
	"context"
	"slices"
	"sync"

	"tessel/internal/protocol"
)

// Under load, every store of a wide scan meets the locks of running commits. Instead of a look-up by each store,
// the scan asks each gateway once about its commits, and sends the answers along. They are only hints: a store
// looks up each transaction that they do not name.

// CollectHints returns what the gateways know about their running commits at readTS.
func (f *Finder) CollectHints(ctx context.Context, readTS protocol.Timestamp) *protocol.OutcomeHints {
	request := &protocol.OutcomesRequest{ReadTs: uint64(readTS)}
	ctx, cancel := context.WithTimeout(ctx, gatewayLookUpTimeout)
	defer cancel()
	gateways := f.meta.GetGateways().ListNodes()
	responses := make([]*protocol.OutcomeHints, len(gateways))
	var calls sync.WaitGroup
	for i, node := range gateways {
		calls.Go(func() {
			responses[i] = askGateway(ctx, f, node.ID(), protocol.GatewayListCommits, f.ListCommits, request)
		})
	}
	calls.Wait()
	hints := &protocol.OutcomeHints{}
	for _, response := range responses {
		hints.PendingStartTimestamps = append(hints.PendingStartTimestamps, response.GetPendingStartTimestamps()...)
		hints.Outcomes = append(hints.Outcomes, response.GetOutcomes()...)
	}
	slices.Sort(hints.PendingStartTimestamps)
	return hints
}

// ListCommits returns this gateway's part of the hints for the request's ReadTs.
func (f *Finder) ListCommits(ctx context.Context, request *protocol.OutcomesRequest) (*protocol.OutcomeHints, error) {
	ctx, cancel := context.WithTimeout(ctx, gatewayLookUpTimeout/2)
	defer cancel()
	// Of two concurrent calls, the lower timestamp may stay. That only costs a look-up.
	f.lastHintTS.Store(max(f.lastHintTS.Load(), request.ReadTs))
	hints := &protocol.OutcomeHints{}
	for key := range f.runningBatches.Range {
		if startTS := key.(protocol.Timestamp); uint64(startTS) <= request.ReadTs {
			if outcome := f.findOwnOutcome(ctx, startTS, protocol.Timestamp(request.ReadTs)); outcome.IsDecided() {
				hints.Outcomes = append(hints.Outcomes, outcome.NewResolution(startTS))
			} else if outcome.Status != statusUnknown && !outcome.HasCommit() {
				hints.PendingStartTimestamps = append(hints.PendingStartTimestamps, uint64(startTS))
			}
		}
	}
	return hints, nil
}

// IsHinted reports whether the gateway may have listed its commits for a read at or above startTS. A batch that then took
// startTS would be missing from that list, and each store of the read would look it up.
func (f *Finder) IsHinted(startTS protocol.Timestamp) bool {
	return uint64(startTS) <= f.lastHintTS.Load()
}
