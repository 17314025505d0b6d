package outcome

import (
	"context"
	"slices"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

const (
	// decisionWaitTimeout bounds a reader's wait for the gateway's decisions in flight.
	decisionWaitTimeout = 80 * time.Millisecond
	// maxListedBatchCount bounds the batches that a gateway reports without a request. It exceeds those that are open under load.
	maxListedBatchCount = 64
)

// readOwnBatch adds to the cache what the gateway knows about its batch at startTS. It reports whether that is incomplete at
// readTS while the batch runs, because ctx has ended before the decision in flight.
func (f *Finder) readOwnBatch(ctx context.Context, startTS, readTS protocol.Timestamp) (isDeciding bool) {
	progress, isRunning := f.runningBatches.Load(startTS)
	if !isRunning {
		return false
	}
	outcome, isKnown := progress.(*Progress).readOutcome(ctx, readTS)
	if isKnown {
		f.Add(startTS, outcome)
	}
	return !isKnown
}

// newEndedContext returns a context that makes readOwnBatch wait for nothing.
func newEndedContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

// waitForOwnBatches makes the cached outcomes of the gateway's running batches complete at readTS, unless that takes long. It waits
// only for decisions in flight, as the read barrier would. Once one is late, it asks their regions too, whose followers replace a stalled leader.
func (f *Finder) waitForOwnBatches(ctx context.Context, batches []mvcc.Transaction, readTS protocol.Timestamp) {
	ended := newEndedContext()
	deciding := slices.DeleteFunc(slices.Clone(batches), func(batch mvcc.Transaction) bool { return !f.readOwnBatch(ended, batch.StartTS, readTS) })
	if len(deciding) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, decisionWaitTimeout)
	done := make(chan struct{})
	timer := time.AfterFunc(f.decisionLatency.getLateAge()-f.getMaxDecisionAge(deciding), func() {
		defer close(done)
		if f.completeLateDecisions(ctx, deciding, readTS) == nil {
			cancel()
		}
	})
	for _, batch := range deciding {
		f.readOwnBatch(ctx, batch.StartTS, readTS)
	}
	if cancel(); !timer.Stop() {
		<-done
	}
}

func (f *Finder) getMaxDecisionAge(batches []mvcc.Transaction) (maxAge time.Duration) {
	for _, batch := range batches {
		if progress, isRunning := f.runningBatches.Load(batch.StartTS); isRunning {
			maxAge = max(maxAge, progress.(*Progress).getDecisionAge())
		}
	}
	return maxAge
}

// completeLateDecisions runs one look-up at a time, so the owners of one scan share it, and readers add little to a slow region's load.
func (f *Finder) completeLateDecisions(ctx context.Context, batches []mvcc.Transaction, readTS protocol.Timestamp) error {
	if err := f.lateLookUpSlot.Acquire(ctx); err != nil {
		return err
	}
	defer f.lateLookUpSlot.Release()
	_, err := f.completeFromPrimaries(ctx, batches, readTS)
	return err
}

// handleReadBatches also lists the other running batches. The stores of a scan meet those next, and their owner then need not ask again.
func (f *Finder) handleReadBatches(ctx context.Context, request *protocol.OutcomesRequest) (*protocol.BatchOutcomes, error) {
	batches, err := mvcc.ParseTransactions(request.GetTransactions())
	if err != nil {
		return nil, err
	}
	readTS, ended, response := protocol.Timestamp(request.ReadTs), newEndedContext(), &protocol.BatchOutcomes{}
	f.waitForOwnBatches(ctx, batches, readTS)
	for key := range f.runningBatches.Range {
		if startTS := key.(protocol.Timestamp); len(response.OtherStartTimestamps) == maxListedBatchCount {
			break
		} else if startTS <= readTS && !f.readOwnBatch(ended, startTS, readTS) {
			batches, response.OtherStartTimestamps = append(batches, mvcc.Transaction{StartTS: startTS}), append(response.OtherStartTimestamps, uint64(startTS))
		}
	}
	outcomes, _ := f.findAll(batches, readTS)
	response.Outcomes = Encode(outcomes)
	return response, nil
}
