package routing

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/protocol"
)

// Hedger sends the spans of a straggler to other stores too, and takes the side that answers first.
type Hedger[Result any] struct {
	Router      *Router
	ReplicaRead protocol.ReplicaRead
	// GetLastBusyTime is as in Round.WaitForStragglers.
	GetLastBusyTime func() time.Time
	Request         func(context.Context, SpanGroup) (Result, error)
	// IsRefusal reports whether a store has declined or rejected spans. Such a result wins no race.
	IsRefusal func(Result) bool
}

// Call returns the result of group, or, with isHedged, those of other groups that cover its spans exactly once.
func (h Hedger[Result]) Call(ctx context.Context, group SpanGroup) (results []Result, isHedged bool, err error) {
	raceCtx, endRace := context.WithCancel(ctx)
	var hedge sync.WaitGroup
	if group.Round != nil {
		defer group.Round.RecordResponse()
		h.Router.earnHedgeCredit()
		hedge.Go(func() {
			if group.Round.WaitForStragglers(raceCtx, h.GetLastBusyTime) {
				if results = h.requestAlternative(raceCtx, group); results != nil {
					endRace()
				}
			}
		})
	}
	original, err := h.Request(raceCtx, group)
	endRace()
	if hedge.Wait(); err != nil && results != nil {
		group.Store.MarkSlow()
		return results, true, nil
	}
	return []Result{original}, false, err
}

// requestAlternative returns results for all spans of group from other stores, or nil. It makes one attempt.
func (h Hedger[Result]) requestAlternative(ctx context.Context, group SpanGroup) []Result {
	groups := h.Router.FindAlternative(group, h.ReplicaRead)
	if groups == nil || !h.Router.spendHedgeCredit() {
		return nil
	}
	results := make([]Result, len(groups))
	requests, ctx := errgroup.WithContext(ctx)
	for i, other := range groups {
		requests.Go(func() (err error) {
			results[i], err = h.Request(ctx, other)
			return err
		})
	}
	if requests.Wait() != nil {
		return nil // The original request reports an error of the query itself.
	}
	for _, result := range results {
		if !group.IsDelegated() && h.IsRefusal(result) {
			return nil
		}
	}
	return results
}
