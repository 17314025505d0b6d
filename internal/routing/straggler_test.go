package routing_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeutil"
)

const usualDuration = 10 * time.Millisecond

// callHedged reads group with a request that runs serve, and returns the store that has answered.
func callHedged(ctx context.Context, router *routing.Router, group routing.SpanGroup, serve func(context.Context, protocol.NodeID)) protocol.NodeID {
	storeIDs, _, _ := routing.Hedger[protocol.NodeID]{
		Router: router, ReplicaRead: anyReplica, IsRefusal: func(protocol.NodeID) bool { return false },
		Request: func(ctx context.Context, group routing.SpanGroup) (protocol.NodeID, error) {
			serve(ctx, group.Store.ID)
			return group.Store.ID, ctx.Err()
		},
	}.Call(ctx, group)
	return storeIDs[0]
}

func sleepUsualDuration(ctx context.Context, _ protocol.NodeID) { timeutil.Sleep(ctx, usualDuration) }

func TestStragglerIsHedgedAtItsLimit(t *testing.T) {
	const earlyLimit, lateLimit = 30 * time.Millisecond, 80 * time.Millisecond
	for name, test := range map[string]struct {
		requestCount, slowStoreCount, unansweredCount int
		callbackDuration, expected                    time.Duration
	}{
		"small round":       {requestCount: 3, slowStoreCount: 1, expected: lateLimit + usualDuration},
		"large round":       {requestCount: 20, slowStoreCount: 1, expected: earlyLimit + usualDuration},
		"two stragglers":    {requestCount: 6, slowStoreCount: 1, unansweredCount: 1, expected: earlyLimit + usualDuration},
		"slow substitute":   {requestCount: 20, slowStoreCount: 2, expected: earlyLimit + lateLimit + usualDuration},
		"wait for outcomes": {requestCount: 20, slowStoreCount: 1, callbackDuration: time.Second, expected: time.Second + earlyLimit + usualDuration},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				router, _ := startRouter(t, []*protocol.RegionRoute{newLedRoute(1, 2, newSpan(0, 3), 1)})
				newGroup := func(id protocol.NodeID, round *routing.Round) routing.SpanGroup {
					store := router.GetStore(id)
					return routing.SpanGroup{Store: store, Round: round, Batches: []routing.SpanBatch{{Store: store, Spans: []keys.Span{newSpan(0, 3)}}}}
				}
				round, startTime := routing.NewRound(test.requestCount), time.Now()
				for range test.requestCount - 1 - test.unansweredCount {
					go callHedged(t.Context(), router, newGroup(2, round), sleepUsualDuration)
				}
				storeID := callHedged(t.Context(), router, newGroup(1, round), func(ctx context.Context, id protocol.NodeID) {
					if id == 1 {
						resume := routing.PauseRequestClock(ctx)
						time.Sleep(test.callbackDuration)
						resume()
					}
					if timeutil.Sleep(ctx, usualDuration); int(id) <= test.slowStoreCount {
						<-ctx.Done()
					}
				})
				require.Greater(t, int(storeID), test.slowStoreCount)
				require.InDelta(t, test.expected, time.Since(startTime), float64(time.Millisecond))
			})
		})
	}
}

func TestSingleRetryBecomesAStragglerAtTheLimitOfTheFirstRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expectedLimit = 80 * time.Millisecond
		router, _ := startRouter(t, []*protocol.RegionRoute{newLedRoute(1, 2, newSpan(0, 3), 1), newLedRoute(2, 2, newSpan(3, 6), 2)})
		var limit time.Duration
		require.NoError(t, router.DispatchSpanGroups(t.Context(), anyReplica, []keys.Span{newSpan(1, 5)}, false,
			func(ctx context.Context, group routing.SpanGroup) ([]keys.Span, error) {
				if startTime := time.Now(); group.Store.ID == 3 {
					callHedged(ctx, router, group, func(ctx context.Context, id protocol.NodeID) {
						if id == 3 {
							<-ctx.Done()
						}
					})
					limit = time.Since(startTime)
					return nil, nil
				}
				if callHedged(ctx, router, group, sleepUsualDuration); group.Store.ID == 1 {
					return nil, nil
				}
				router.UpdateRoutes([]*protocol.RegionRoute{newLedRoute(2, 3, newSpan(3, 6), 3)})
				return group.ListSpans(), nil
			}))
		require.Equal(t, expectedLimit, limit)
	})
}

func TestStoreIsAvoidedAfterConsecutiveLosses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var routes []*protocol.RegionRoute
		for i := range byte(6) {
			routes = append(routes, newLedRoute(uint64(i+1), 2, newSpan(i, i+1), 1))
		}
		router, _ := startRouter(t, routes)
		for i, hasLost := range []bool{true, true, false, true, true, true} {
			router.GetStore(1).RecordRace(hasLost)
			batches, _ := router.GroupSpans([]keys.Span{newSpan(0, 6)}, anyReplica, 0)
			require.Len(t, batches, 1, "consecutive regions go to one substitute")
			require.Equal(t, i == 5, batches[0].Store.ID != 1)
		}
	})
}

func TestStoreThatWaitsForItsCallerGetsNoPing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, mock := startRouter(t, []*protocol.RegionRoute{newLedRoute(1, 2, newSpan(0, 3), 1)})
		store := router.GetStore(1)
		mock.Network.Partition([]string{"client"}, []string{"store-1"})
		group := routing.SpanGroup{Store: store, Round: routing.NewRound(2), Batches: []routing.SpanBatch{{Store: store, Spans: []keys.Span{newSpan(0, 3)}}}}
		storeID := callHedged(t.Context(), router, group, func(ctx context.Context, _ protocol.NodeID) {
			defer routing.PauseRequestClock(ctx)()
			time.Sleep(100 * time.Millisecond)
			assert.False(t, store.IsStalled(), "a ping would get no answer")
		})
		require.Equal(t, store.ID, storeID)
	})
}

func TestCoordinatorHedgesASlowStoreAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, _ := startRouter(t, []*protocol.RegionRoute{newLedRoute(1, 2, newSpan(0, 3), 1)})
		store, startTime := router.GetStore(1), time.Now()
		store.MarkSlow()
		_, isHedged, err := routing.Hedger[struct{}]{
			Router: router, ReplicaRead: anyReplica, IsDirect: true, IsRefusal: func(struct{}) bool { return false },
			Request: func(ctx context.Context, group routing.SpanGroup) (struct{}, error) {
				if timeutil.Sleep(ctx, usualDuration); group.Store == store {
					timeutil.Sleep(ctx, time.Second)
				}
				return struct{}{}, ctx.Err()
			},
		}.Call(t.Context(), routing.SpanGroup{Store: store, Batches: []routing.SpanBatch{{Store: store, Spans: []keys.Span{newSpan(0, 3)}}}})
		require.NoError(t, err)
		require.True(t, isHedged)
		require.Equal(t, usualDuration, time.Since(startTime))
	})
}

func TestSaturatedReplicasGetFewHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const scanCount, scanInterval, saturatedDuration = 30, 100 * time.Millisecond, 400 * time.Millisecond
		router, _ := startRouter(t, []*protocol.RegionRoute{newLedRoute(1, 2, newSpan(0, 3), 1)})
		store := router.GetStore(1)
		var requestCounts [storeCount + 1]atomic.Int64
		for range scanCount {
			group := routing.SpanGroup{Store: store, Round: routing.NewRound(40), Batches: []routing.SpanBatch{{Store: store, Spans: []keys.Span{newSpan(0, 3)}}}}
			for range 39 {
				go callHedged(t.Context(), router, group, sleepUsualDuration)
			}
			go callHedged(t.Context(), router, group, func(ctx context.Context, id protocol.NodeID) {
				requestCounts[id].Add(1)
				timeutil.Sleep(ctx, saturatedDuration)
			})
			time.Sleep(scanInterval)
		}
		time.Sleep(saturatedDuration)
		for _, id := range []int{2, 3} {
			require.Positive(t, requestCounts[id].Load())
			require.LessOrEqual(t, requestCounts[id].Load(), int64(scanCount/4))
		}
	})
}
