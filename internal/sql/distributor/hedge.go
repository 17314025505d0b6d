package distributor

import (
	"context"
	"time"

	"tessel/internal/routing"
)

// requestHedged requests one page for group, from other stores too if it becomes a straggler. The loser's pages
// are dropped whole, so the answers cover the group's spans exactly once.
func (g *gather) requestHedged(ctx context.Context, group routing.SpanGroup, mayDecline bool) ([]*answer, error) {
	startTime := time.Now()
	answers, isHedged, err := routing.Hedger[*answer]{
		Router: g.Router, ReplicaRead: g.Transaction.ReplicaRead,
		Request: func(ctx context.Context, group routing.SpanGroup) (*answer, error) {
			return g.requestPage(ctx, group, mayDecline)
		},
		// The pages of two stores may interleave, and each would wait for the other.
		NeedsOneResult: g.request.IsOrdered,
		IsRefusal:      func(result *answer) bool { return len(result.declined)+len(result.rejected) > 0 },
	}.Call(ctx, group)
	if isHedged {
		g.statistics.recordHedge()
	}
	if err != nil {
		answers = nil
	}
	g.Trace.recordRequest(g.startTime, startTime, group.Store, answers, isHedged)
	return answers, err
}
