package routing

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/protocol"
)

// Hedger sends the spans of a straggler or of a stalled node to other stores too, and takes the side that answers first.
type Hedger[Result any] struct {
	Router      *Router
	ReplicaRead protocol.ReplicaRead
	// GetLastBusyTime is as in Round.WaitForStragglers.
	GetLastBusyTime func() time.Time
	Request         func(context.Context, SpanGroup) (Result, error)
	// IsRefusal reports whether a store has declined or rejected spans. Such a result wins no race.
	IsRefusal func(Result) bool
	// NeedsOneResult rules out an alternative of several groups.
	NeedsOneResult bool
	// IsDirect is set if the first request uses CallDirectly.
	IsDirect bool
}

// Call returns the result of group, or, with isHedged, those of other groups that cover its spans exactly once.
func (h Hedger[Result]) Call(ctx context.Context, group SpanGroup) (results []Result, isHedged bool, err error) {
	race := Race[[]Result]{
		Node: group.Store, IsDirect: h.IsDirect,
		Request: func(ctx context.Context) ([]Result, error) {
			original, err := h.Request(ctx, group)
			return []Result{original}, err
		},
		Alternative: func(ctx context.Context) ([]Result, bool) {
			results := h.requestAlternative(ctx, group)
			return results, results != nil
		},
	}
	if h.Router.earnHedgeCredit(); group.Round != nil {
		defer group.Round.RecordResponse()
		race.WaitUntilLate = func(ctx context.Context) bool { return group.Round.WaitForStragglers(ctx, h.GetLastBusyTime) }
	}
	if results, isHedged, err = race.Run(ctx); isHedged {
		group.Store.MarkSlow()
	}
	return results, isHedged, err
}

// requestAlternative returns results for all spans of group from other stores, or nil. It makes one attempt.
func (h Hedger[Result]) requestAlternative(ctx context.Context, group SpanGroup) []Result {
	groups := h.Router.FindAlternative(group, h.ReplicaRead)
	if groups == nil || h.NeedsOneResult && len(groups) > 1 || !h.Router.spendHedgeCredit() {
		return nil
	}
	results := make([]Result, len(groups))
	requests, ctx := errgroup.WithContext(ctx)
	for i, other := range groups {
		requests.Go(func() (err error) {
			other.IsHedge = true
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
