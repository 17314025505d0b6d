package routing_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

func TestSingleRetryBecomesAStragglerAtTheLimitOfTheFirstRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const firstDuration, expectedLimit = 10 * time.Millisecond, 80 * time.Millisecond
		router, _ := startRouter(t, []*protocol.RegionRoute{newLedRoute(1, 2, newSpan(0, 3), 1), newLedRoute(2, 2, newSpan(3, 6), 2)})
		var limit time.Duration
		require.NoError(t, router.DispatchSpanGroups(t.Context(), anyReplica, []keys.Span{newSpan(1, 5)}, false,
			func(ctx context.Context, group routing.SpanGroup) ([]keys.Span, error) {
				if group.Store.ID == 3 {
					if start := time.Now(); group.Round != nil && group.Round.WaitForStragglers(ctx, func() time.Time { return start }) {
						limit = time.Since(start)
					}
					return nil, nil
				}
				time.Sleep(firstDuration)
				group.Round.RecordResponse()
				if group.Store.ID == 1 {
					return nil, nil
				}
				router.UpdateRoutes([]*protocol.RegionRoute{newLedRoute(2, 3, newSpan(3, 6), 3)})
				return group.ListSpans(), nil
			}))
		require.Equal(t, expectedLimit, limit)
	})
}
