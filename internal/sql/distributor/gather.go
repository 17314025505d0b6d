package distributor

import (
	"context"
	"fmt"
	"sync"

	"tessel/internal/exec"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sqlerror"
)

// gather is one execution of a fragment over a set of spans.
type gather struct {
	*Reader
	request    *exec.GatherRequest
	patches    []mvcc.Patch
	statistics statistics
	// exchangeID is 0 unless stores may retain their results.
	exchangeID uint64

	// pages is unbuffered, so a store's next page is requested only when the consumer has taken the last.
	pages chan page

	mutex sync.Mutex
	// pending is used only if the request is ordered.
	pending pendingSpans
	// advanced, if not nil, is closed when pending shrinks.
	advanced chan struct{}
}

// page is a store's result for the covered spans.
type page struct {
	store    *routing.Store
	response *protocol.FragmentResponse
	covered  []keys.Span
}

// cover passes pages that cover the sorted spans exactly once to accept, on the calling goroutine.
func (g *gather) cover(ctx context.Context, spans []keys.Span, accept func(page) error) error {
	checksum := newCoverageChecksum(spans)
	if g.pages = make(chan page); g.request.IsOrdered {
		g.pending = newPendingSpans(spans)
	}
	ctx, cancel := context.WithCancel(ctx)
	var err error
	go func() {
		defer close(g.pages)
		if g.request.IsOrdered {
			err = g.runOrdered(ctx, spans)
		} else {
			err = g.Router.DispatchSpans(ctx, g.Transaction.ReplicaRead, spans, g.readUnordered)
		}
	}()
	defer func() {
		cancel()
		for range g.pages { // Wait for the goroutine to return.
		}
	}()
	for page := range g.pages {
		if checksum.subtract(page.covered); g.request.IsOrdered {
			if err := g.markCovered(page.covered); err != nil {
				return err
			}
		}
		if err := accept(page); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	return checksum.checkZero()
}

// readUnordered reads the pages of one store's batch. It returns the spans to route again.
func (g *gather) readUnordered(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
	return g.readPages(ctx, batch.Store, batch.Spans, g.Transaction.ReplicaRead == protocol.ReplicaRead_REPLICA_READ_ANY)
}

// readDeclined reads spans from followers. A leader that has just restarted or received
// a replica lacks column segments, and would take a hundred times as long.
func (g *gather) readDeclined(ctx context.Context, spans []keys.Span) error {
	if len(spans) == 0 {
		return nil
	}
	return g.Router.DispatchSpans(ctx, protocol.ReplicaRead_REPLICA_READ_FOLLOWER, spans,
		func(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
			return g.readPages(ctx, batch.Store, batch.Spans, false)
		})
}

// readPages requests pages until the store has covered spans or rejected a part of them. It returns
// the spans that are not covered.
func (g *gather) readPages(ctx context.Context, store *routing.Store, spans []keys.Span, mayDecline bool) ([]keys.Span, error) {
	for remaining := keys.NewSpanSet(spans...); !remaining.IsEmpty(); {
		request := g.newRequest(remaining.Spans())
		request.MayDecline = mayDecline
		response, err := routing.Call(ctx, store, protocol.StoreRunFragment, request)
		isRejected := err != nil || len(response.GetRejection().GetSpans()) > 0
		g.statistics.record(store.ID, response.GetStatistics(), isRejected)
		if err != nil {
			return remaining.Spans(), err
		}
		if response.Error != nil {
			return nil, convertQueryError(response.Error)
		}
		covered := keys.NewSpanSet(protocol.KeySpans(response.Covered)...)
		declined := keys.NewSpanSet(protocol.KeySpans(response.Declined)...)
		if !remaining.ContainsSet(covered) || covered.IsEmpty() && declined.IsEmpty() && !isRejected {
			return nil, fmt.Errorf("store %d covered %v in response to a request for %v", store.ID, covered.Spans(), remaining.Spans())
		}
		if err := g.submitPage(ctx, page{store: store, response: response, covered: covered.Spans()}); err != nil {
			return nil, err
		}
		if err := g.readDeclined(ctx, declined.Spans()); err != nil {
			return nil, err
		}
		if remaining = remaining.Subtract(covered).Subtract(declined); isRejected {
			g.Router.UpdateRoutes(response.Rejection.Routes)
			return remaining.Spans(), nil
		}
	}
	return nil, nil
}

func convertQueryError(failure *protocol.QueryError) error {
	return &sqlerror.Error{Code: sqlerror.Code(failure.Code), Message: failure.Message, Detail: failure.Detail, Hint: failure.Hint}
}

func (g *gather) newRequest(spans []keys.Span) *protocol.FragmentRequest {
	request := &protocol.FragmentRequest{
		ReadTs:           uint64(g.Transaction.ReadTS()),
		ReplicaRead:      g.Transaction.ReplicaRead,
		Spans:            protocol.NewSpans(spans),
		Fragment:         g.request.Fragment,
		MemoryLimit:      g.MemoryLimit,
		BypassesSegments: g.BypassesSegments,
		ExchangeId:       g.exchangeID,
	}
	for _, span := range spans {
		for _, patch := range mvcc.SelectPatches(g.patches, span) {
			request.Patches = append(request.Patches, &protocol.RowPatch{Key: patch.Key, Value: patch.Value, IsDeleted: patch.IsDeleted})
		}
	}
	return request
}

// submitPage passes result to the consumer.
func (g *gather) submitPage(ctx context.Context, result page) error {
	if len(result.covered) == 0 {
		return nil
	}
	if g.request.IsOrdered {
		if err := g.waitForPrecedingPages(ctx, getBounds(result.covered)); err != nil {
			return err
		}
	}
	select {
	case g.pages <- result:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *gather) markCovered(covered []keys.Span) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.advanced != nil {
		close(g.advanced)
		g.advanced = nil
	}
	return g.pending.remove(covered)
}
