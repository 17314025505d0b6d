package distributor

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/txn/outcome"
)

var errInexactCoverage = errors.New("the pages do not cover each key of the scan exactly once")

// gather is one execution of a fragment over a set of spans.
type gather struct {
	*Reader
	request    *exec.GatherRequest
	patches    []mvcc.Patch
	statistics statistics
	// exchange is nil, and exchangeID is 0, unless stores retain their results of at least minRetainedSize bytes.
	exchange        *exchange
	exchangeID      uint64
	minRetainedSize int64
	isUnrepeatable  bool
	relay           *outcome.Relay
	// getPruner is valid during cover.
	getPruner func() *exec.Pruner
	startTime time.Time
	// hasLargeOutput is set once a response has reported that.
	hasLargeOutput atomic.Bool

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
	// covered is set only if the request is ordered or the store has retained the rows.
	covered []keys.Span
	// memory is charged for the page until releasePage.
	memory *admission.MemoryAccount
}

// cover passes pages that cover the sorted spans exactly once to accept, on the calling goroutine.
func (g *gather) cover(ctx context.Context, spans []keys.Span, accept func(page) error) error {
	checksum := keys.ChecksumSpans(spans)
	if g.pages = make(chan page); g.request.IsOrdered {
		g.pending = newPendingSpans(spans)
	}
	g.relay = g.Transaction.NewOutcomeRelay(ctx)
	defer g.relay.Close()
	prunerMemory := &admission.MemoryAccount{Pool: g.MemoryPool, Limit: exec.MaxPrunerBytes}
	defer prunerMemory.Clear()
	g.getPruner = sync.OnceValue(func() *exec.Pruner { return exec.NewPruner(g.request.Fragment, exec.MinPrunedInputBytes, prunerMemory) })
	ctx, cancel := context.WithCancel(ctx)
	var err error
	go func() {
		defer close(g.pages)
		if g.request.IsOrdered {
			err = g.runOrdered(ctx, spans)
		} else {
			err = g.runUnordered(ctx, spans, g.Transaction.ReplicaRead, true)
		}
	}()
	defer func() {
		cancel()
		for page := range g.pages { // Wait for the goroutine to return.
			releasePage(page.response, page.memory)
		}
	}()
	for page := range g.pages {
		checksum -= page.response.CoveredChecksum
		if err := g.consumePage(page, accept); err != nil {
			return err
		}
	}
	if err == nil && checksum != 0 {
		return errInexactCoverage
	}
	return err
}

func (g *gather) consumePage(received page, accept func(page) error) error {
	defer releasePage(received.response, received.memory)
	if g.request.IsOrdered {
		if err := g.markCovered(received.covered); err != nil {
			return err
		}
	}
	return accept(received)
}

// runUnordered reads spans from the replicas that replicaRead selects. A transaction's own writes
// do not go through coordinators, which would have to copy them to each of their stores.
func (g *gather) runUnordered(ctx context.Context, spans []keys.Span, replicaRead protocol.ReplicaRead, mayDelegate bool) error {
	return g.Router.DispatchSpanGroups(ctx, replicaRead, spans, mayDelegate && len(g.patches) == 0,
		func(ctx context.Context, group routing.SpanGroup) ([]keys.Span, error) {
			return g.readPages(ctx, group, replicaRead == protocol.ReplicaRead_REPLICA_READ_ANY)
		})
}

// readPages requests pages until they cover group, or until a part of it is rejected or hedged. It
// returns the spans that are not covered.
func (g *gather) readPages(ctx context.Context, group routing.SpanGroup, mayDecline bool) (remaining []keys.Span, err error) {
	for {
		answers, err := g.requestWithinPool(ctx, group, mayDecline)
		if err != nil {
			return keys.NewSpanSet(group.ListSpans()...).Spans(), err
		}
		for i, result := range answers {
			if err := g.acceptAnswer(ctx, result); err != nil {
				for _, dropped := range answers[i+1:] {
					releasePage(dropped.response, dropped.memory)
				}
				return nil, err
			}
			remaining = append(remaining, result.rejected...)
		}
		if len(answers) == 1 && len(remaining) == 0 && len(answers[0].unread) > 0 {
			isLarge := group.IsDelegated() && answers[0].response.Output != nil && 2*len(answers[0].unread) > len(group.Batches)
			if group = answers[0].getUnreadGroup(); isLarge && len(group.Batches) > 1 {
				// An exchange that is too large for the owners is spread over the stores, which retain their own rows.
				return nil, g.runUnordered(ctx, keys.NewSpanSet(group.ListSpans()...).Spans(), g.Transaction.ReplicaRead, false)
			}
			continue
		}
		for _, result := range answers {
			remaining = append(remaining, result.getUnreadGroup().ListSpans()...)
		}
		return keys.NewSpanSet(remaining...).Spans(), nil
	}
}

// acceptAnswer delivers the page, and reads the declined spans from followers. A leader that has just
// restarted or received a replica lacks column segments, and would take a hundred times as long.
func (g *gather) acceptAnswer(ctx context.Context, result *answer) error {
	if err := g.submitPage(ctx, result); err != nil || len(result.declined) == 0 {
		return err
	}
	return g.runUnordered(ctx, keys.NewSpanSet(result.declined...).Spans(), protocol.ReplicaRead_REPLICA_READ_FOLLOWER, true)
}

// submitPage passes the page of source to the consumer.
func (g *gather) submitPage(ctx context.Context, source *answer) error {
	if !source.coversKeys() {
		releasePage(source.response, source.memory)
		return nil
	}
	result := page{store: source.group.Store, response: source.response, memory: source.memory}
	if g.request.IsOrdered || source.response.Output != nil {
		result.covered = source.listCoveredSpans()
	}
	if g.request.IsOrdered {
		if err := g.waitForPrecedingPages(ctx, getBounds(result.covered)); err != nil {
			releasePage(source.response, source.memory)
			return err
		}
	}
	select {
	case g.pages <- result:
		return nil
	case <-ctx.Done():
		releasePage(source.response, source.memory)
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
