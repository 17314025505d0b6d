package distributor

import (
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/routing"
)

// windowGrowthFactor is the ratio between the region counts of consecutive windows.
const windowGrowthFactor = 4

// runOrdered delivers pages in scan order. It dispatches windows of a growing number of regions, so
// that a scan that a LIMIT stops early touches few of them, while a long one uses all stores.
func (g *gather) runOrdered(ctx context.Context, spans []keys.Span) error {
	remaining := keys.NewSpanSet(spans...)
	for regionCount := 1; !remaining.IsEmpty(); regionCount *= windowGrowthFactor {
		rest := remaining.Subtract(keys.NewSpanSet(g.findWindow(getBounds(remaining.Spans()), regionCount)))
		if err := g.Router.DispatchSpans(ctx, g.Transaction.ReplicaRead, remaining.Subtract(rest).Spans(), g.readOrdered); err != nil {
			return err
		}
		remaining = rest
	}
	return nil
}

// findWindow returns the part of bounds that lies in its first regionCount regions in scan order. If
// a route is missing, it returns bounds.
func (g *gather) findWindow(bounds keys.Span, regionCount int) keys.Span {
	table, rest := g.Router.Snapshot(), bounds
	for ; regionCount > 0 && !rest.IsEmpty(); regionCount-- {
		var region *routing.Region
		if !g.request.IsReverse {
			region = table.Find(rest.Start)
		} else if region = table.FindEndingAt(rest.End); region == nil {
			region = table.Find(rest.End)
		}
		switch {
		case region == nil || !region.Span.Overlaps(rest):
			return bounds
		case g.request.IsReverse:
			rest.End = region.Span.Start
		default:
			rest.Start = region.Span.End
		}
	}
	if g.request.IsReverse {
		return keys.Span{Start: rest.End, End: bounds.End}
	}
	return keys.Span{Start: bounds.Start, End: rest.Start}
}

// readOrdered reads one store's batch, one run at a time in scan order. It returns the spans to route again.
func (g *gather) readOrdered(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
	runs := g.cutRuns(keys.NewSpanSet(batch.Spans...).Spans())
	if g.request.IsReverse {
		slices.Reverse(runs)
	}
	for i, run := range runs {
		group := routing.SpanGroup{Store: batch.Store, Batches: []routing.SpanBatch{{Store: batch.Store, Spans: run}}}
		if rest, err := g.readPages(ctx, group, false); err != nil || len(rest) > 0 {
			return append(slices.Concat(runs[i+1:]...), rest...), err
		}
	}
	return nil, nil
}

// cutRuns cuts the sorted spans wherever another store has pending keys between two of them, because
// that store's rows belong between theirs.
func (g *gather) cutRuns(spans []keys.Span) (runs [][]keys.Span) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	start := 0
	for end := 1; end <= len(spans); end++ {
		if end == len(spans) || g.pending.overlaps(keys.Span{Start: spans[end-1].End, End: spans[end].Start}) {
			runs, start = append(runs, spans[start:end]), end
		}
	}
	return runs
}

// waitForPrecedingPages waits until no key that precedes bounds in scan order is pending.
func (g *gather) waitForPrecedingPages(ctx context.Context, bounds keys.Span) error {
	preceding := keys.Span{Start: keys.Min, End: bounds.Start}
	if g.request.IsReverse {
		preceding = keys.Span{Start: bounds.End, End: keys.Max}
	}
	for {
		g.mutex.Lock()
		if !g.pending.overlaps(preceding) {
			g.mutex.Unlock()
			return nil
		}
		if g.advanced == nil {
			g.advanced = make(chan struct{})
		}
		advanced := g.advanced
		g.mutex.Unlock()
		select {
		case <-advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
