package distributor

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"tessel/internal/routing"
)

// requestHedged requests one page for group. If that request becomes a straggler of its round, other
// stores get the same spans, and the side that answers first wins. The loser's pages are dropped whole,
// so the answers cover the group's spans exactly once.
func (g *gather) requestHedged(ctx context.Context, group routing.SpanGroup, mayDecline bool) ([]*answer, error) {
	var alternative []*answer
	if group.Round != nil {
		defer group.Round.RecordResponse()
	}
	raceCtx, endRace := context.WithCancel(ctx)
	var hedge sync.WaitGroup
	if group.Round != nil {
		g.Router.EarnHedgeCredit(1)
		hedge.Go(func() {
			if group.Round.WaitForStragglers(raceCtx, g.relay.GetLastBusyTime) {
				if alternative = g.requestAlternative(raceCtx, group, mayDecline); alternative != nil {
					endRace()
				}
			}
		})
	}
	original, err := g.requestPage(raceCtx, group, mayDecline)
	endRace()
	if hedge.Wait(); err != nil && alternative != nil {
		group.Store.MarkSlow()
		g.statistics.recordHedge()
		return alternative, nil
	}
	return []*answer{original}, err
}

// requestAlternative returns answers for all spans of group from other stores, or nil. It makes one attempt.
func (g *gather) requestAlternative(ctx context.Context, group routing.SpanGroup, mayDecline bool) []*answer {
	groups := g.Router.FindAlternative(group, g.Transaction.ReplicaRead)
	if groups == nil || !g.Router.SpendHedgeCredit(1) {
		return nil
	}
	answers := make([]*answer, len(groups))
	requests, ctx := errgroup.WithContext(ctx)
	for i, other := range groups {
		requests.Go(func() (err error) {
			answers[i], err = g.requestPage(ctx, other, mayDecline)
			return err
		})
	}
	if requests.Wait() != nil {
		return nil // The original request reports an error of the query itself.
	}
	for _, result := range answers {
		if !group.IsDelegated() && len(result.declined)+len(result.rejected) > 0 {
			return nil
		}
	}
	return answers
}
