package fragment

import (
	"context"
	"errors"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// Under load, every store meets locks whose outcomes only their gateways know. A store that asked its coordinator would
// wait for the slowest gateway before it began, and would be found late only after that. So it returns those rows with its page,
// and the coordinator, which waits for the outcomes once for all its stores, runs the fragment on them. See journal/deferred-rows.md.

const (
	// maxDeferredBytes of a store's rows take about as long to send as a callback and a typical fragment.
	maxDeferredBytes = 256 << 10
	// maxDeferringFragmentBytes bounds the hash tables that a coordinator builds for each of its stores.
	maxDeferringFragmentBytes = 32 << 10
)

var errDeferredRowsExceedPage = errors.New("the output of the deferred rows exceeds a page")

// runDeferredRows returns the page of the rows that response, a store's answer to request, has deferred. It is nil if none of them exists.
func (r assignmentReader) runDeferredRows(ctx context.Context, request *protocol.FragmentRequest, response *protocol.FragmentResponse) (page []byte, err error) {
	lookUp := func(holders []mvcc.Transaction) ([]mvcc.Outcome, error) {
		if timing := response.Statistics.GetSlowest(); timing != nil {
			defer func(startTime time.Time) { timing.OutcomeNanoseconds += int64(time.Since(startTime)) }(time.Now())
		}
		return r.relay.LookUpComplete(ctx, holders)
	}
	rows, err := mvcc.ResolveDeferredRows(response.DeferredRows, protocol.Timestamp(request.ReadTs), mvcc.OutcomeSource{FindKnown: r.transactions.Outcomes.Find, LookUp: lookUp})
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	if response.Statistics != nil {
		response.Statistics.DeferredRowCount = int64(len(rows))
	}
	err = r.runAdmitted(ctx, request.MemoryLimit, response.DeferredRows.SizeVT(), func(memory *requestMemory) error {
		return r.withExecution(ctx, request, memory, false, func(e *execution) (err error) {
			e.morsels = e.scan.NewRowMorsels(rows)
			var spans []keys.Span
			for _, morsel := range e.morsels {
				spans = append(spans, morsel.Span)
			}
			if err := e.run(ctx); err != nil {
				return err
			} else if !e.fragment.IsSatisfied() && keys.ChecksumSpans(e.covered) != keys.ChecksumSpans(spans) {
				return errDeferredRowsExceedPage
			}
			page, err = e.fragment.Finish()
			return err
		})
	})
	return page, err
}
