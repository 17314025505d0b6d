package routing_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/metaclient/metamock"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeutil"
)

const (
	anyReplica = protocol.ReplicaRead_REPLICA_READ_ANY
	storeCount = 3
)

// startRouter returns a router that knows routes, and stores 1 to 3, which answer pings but no relayed ping.
// Meta's routing table holds only metaRoutes.
func startRouter(t testing.TB, routes []*protocol.RegionRoute, metaRoutes ...*protocol.RegionRoute) (*routing.Router, *metamock.Mock) {
	mock, directory := metamock.Start(t), &protocol.WatchNodesResponse{Version: 1}
	for id := uint64(1); id <= storeCount; id++ {
		host := fmt.Sprint("store-", id)
		directory.Nodes = append(directory.Nodes, &protocol.Node{NodeId: id, Address: host + ":1", IsLive: true})
		server := mock.StartServer(t, host)
		protocol.RelayCalls[protocol.PingStore.GetClass()].Handle(server, func(ctx context.Context, _ *protocol.RelayRequest) (*protocol.RelayResponse, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		protocol.PingStore.Handle(server, func(context.Context, *protocol.PingStoreRequest) (*protocol.PingStoreResponse, error) {
			return &protocol.PingStoreResponse{}, nil
		})
	}
	protocol.WatchNodes.Handle(mock.Server, func(ctx context.Context, request *protocol.WatchNodesRequest) (*protocol.WatchNodesResponse, error) {
		if request.KnownVersion > 0 {
			<-ctx.Done()
		}
		return directory, ctx.Err()
	})
	protocol.ListRegions.Handle(mock.Server, func(context.Context, *protocol.ListRegionsRequest) (*protocol.ListRegionsResponse, error) {
		response := &protocol.ListRegionsResponse{}
		for _, route := range metaRoutes {
			response.Regions = append(response.Regions, &protocol.RegionStatus{Route: route})
		}
		return response, nil
	})
	for mock.Client.FindStore(1) == nil {
		time.Sleep(time.Millisecond)
	}
	router := routing.NewRouter(mock.Client, mock.Transport)
	t.Cleanup(router.Close)
	router.UpdateRoutes(routes)
	return router, mock
}

func newLedRoute(id, epoch uint64, span keys.Span, leader uint64) *protocol.RegionRoute {
	return withLeader(newRoute(id, epoch, span, 1, 2, 3), leader, epoch)
}

func TestSpansAreCoveredOnceAcrossMergeAndGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cached := []*protocol.RegionRoute{newLedRoute(1, 2, newSpan(0, 3), 1), newLedRoute(2, 2, newSpan(3, 6), 2)}
		router, _ := startRouter(t, cached, newLedRoute(3, 2, newSpan(6, 9), 3))
		var mutex sync.Mutex
		var accepted []keys.Span
		require.NoError(t, router.DispatchSpans(t.Context(), anyReplica, []keys.Span{newSpan(1, 8)},
			func(_ context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
				if batch.Store.ID == 2 {
					router.UpdateRoutes([]*protocol.RegionRoute{newLedRoute(1, 3, newSpan(0, 6), 1)})
					return batch.Spans, nil
				}
				mutex.Lock()
				defer mutex.Unlock()
				accepted = append(accepted, batch.Spans...)
				return nil, nil
			}))
		require.ElementsMatch(t, []keys.Span{newSpan(1, 3), newSpan(3, 6), newSpan(6, 8)}, accepted)
	})
}

func TestGapIsAnErrorThatNamesItsRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, _ := startRouter(t, []*protocol.RegionRoute{newLedRoute(1, 2, newSpan(0, 3), 1)})
		accept := func(context.Context, routing.SpanBatch) ([]keys.Span, error) { return nil, nil }
		err := router.DispatchSpans(t.Context(), anyReplica, []keys.Span{newSpan(0, 9)}, accept)
		require.ErrorContains(t, err, newSpan(3, 9).String())

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err = router.DispatchSpans(ctx, anyReplica, []keys.Span{newSpan(0, 9)}, accept)
		require.ErrorContains(t, err, newSpan(3, 9).String())
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

// A store takes a second to reject a range without a leader, so a short timeout ends the second attempt.
func TestTimeoutAfterOneRejectionNamesTheRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, _ := startRouter(t, []*protocol.RegionRoute{newLedRoute(1, 2, newSpan(0, 5), 1)})
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		err := router.DispatchSpans(ctx, anyReplica, []keys.Span{newSpan(1, 2)}, func(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
			timeutil.Sleep(ctx, time.Second)
			return batch.Spans, ctx.Err()
		})
		require.ErrorContains(t, err, newSpan(0, 5).String())
	})
}

func TestKeysLeaveSilentStoreAndReturnToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, mock := startRouter(t, []*protocol.RegionRoute{newLedRoute(1, 2, newSpan(0, 5), 1), newLedRoute(2, 2, newSpan(5, 9), 2)})
		dispatch := func() map[byte]protocol.NodeID {
			var mutex sync.Mutex
			storeIDs := map[byte]protocol.NodeID{}
			require.NoError(t, routing.DispatchKeys(t.Context(), router, anyReplica, []keys.Key{{1}, {7}, {2}}, slices.Clip,
				func(ctx context.Context, batch routing.KeyBatch[keys.Key]) ([]keys.Key, error) {
					if _, err := routing.Call(ctx, batch.Store, protocol.PingStore, &protocol.PingStoreRequest{}); err != nil {
						return nil, err
					}
					mutex.Lock()
					defer mutex.Unlock()
					for _, key := range batch.ListItems() {
						storeIDs[key[0]] = batch.Store.ID
					}
					return nil, nil
				}))
			return storeIDs
		}
		atLeaders := map[byte]protocol.NodeID{1: 1, 2: 1, 7: 2}
		require.Equal(t, atLeaders, dispatch())

		mock.Network.Partition([]string{"client"}, []string{"store-1"})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for range 2 {
			require.NotEqual(t, atLeaders[1], dispatch()[1])
		}
		require.NoError(t, ctx.Err(), "the calls waited for the transport's own timeout")

		mock.Network.Heal()
		time.Sleep(time.Second)
		require.Equal(t, atLeaders, dispatch())
	})
}

func TestElectionEndsTheWaitForASilentStore(t *testing.T) {
	// The first is before the ping's timeout, and the second during the call through a relay.
	for _, electionTime := range []time.Duration{550 * time.Millisecond, 950 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			router, mock := startRouter(t, []*protocol.RegionRoute{newLedRoute(1, 2, newSpan(0, 5), 1)})
			mock.Network.Partition([]string{"client"}, []string{"store-1"})
			var isElected atomic.Bool
			time.AfterFunc(electionTime, func() {
				isElected.Store(true)
				router.UpdateRoutes([]*protocol.RegionRoute{withLeader(newRoute(1, 2, newSpan(0, 5), 1, 2, 3), 3, 9)})
			})
			start := time.Now()
			require.NoError(t, routing.DispatchKeys(t.Context(), router, protocol.ReplicaRead_REPLICA_READ_LEADER, []keys.Key{{1}}, slices.Clip,
				func(ctx context.Context, batch routing.KeyBatch[keys.Key]) ([]keys.Key, error) {
					_, err := routing.Call(ctx, batch.Store, protocol.PingStore, &protocol.PingStoreRequest{})
					if err != nil || batch.Store.ID != 3 || !isElected.Load() {
						return batch.ListItems(), nil
					}
					return nil, nil
				}))
			require.Equal(t, electionTime, time.Since(start))
		})
	}
}

func TestNewRouteEndsThePauseOfARetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, _ := startRouter(t, []*protocol.RegionRoute{newLedRoute(1, 2, newSpan(0, 5), 1)})
		const electionTime = 3 * time.Second
		time.AfterFunc(electionTime, func() {
			router.UpdateRoutes([]*protocol.RegionRoute{withLeader(newRoute(1, 2, newSpan(0, 5), 1, 2, 3), 3, 9)})
		})
		start := time.Now()
		require.NoError(t, routing.DispatchKeys(t.Context(), router, protocol.ReplicaRead_REPLICA_READ_LEADER, []keys.Key{{1}}, slices.Clip,
			func(_ context.Context, batch routing.KeyBatch[keys.Key]) ([]keys.Key, error) {
				if batch.Store.ID == 3 && batch.Regions[0].Region.Leader == 3 {
					return nil, nil
				}
				return batch.ListItems(), nil
			}))
		require.Equal(t, electionTime, time.Since(start))
	})
}

func TestOtherErrorEndsDispatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, _ := startRouter(t, []*protocol.RegionRoute{newLedRoute(1, 2, newSpan(0, 5), 1), newLedRoute(2, 2, newSpan(5, 9), 2)})
		failure := errors.New("failure")
		require.Equal(t, failure, router.DispatchSpans(t.Context(), anyReplica, []keys.Span{newSpan(0, 9)},
			func(_ context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
				if batch.Store.ID == 1 {
					return batch.Spans, nil
				}
				return nil, failure
			}))
	})
}

func TestRetriesReachEveryVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, _ := startRouter(t, nil)
		region := routing.NewRegion(newLedRoute(1, 1, newSpan(0, 9), 1))
		for _, replicaRead := range []protocol.ReplicaRead{anyReplica, protocol.ReplicaRead_REPLICA_READ_LEADER, protocol.ReplicaRead_REPLICA_READ_FOLLOWER} {
			var chosen []protocol.NodeID
			for attempt := range 6 {
				chosen = append(chosen, router.ChooseStore(region, replicaRead, attempt).ID)
			}
			require.Equal(t, replicaRead == protocol.ReplicaRead_REPLICA_READ_FOLLOWER, !slices.Contains(chosen[:2], region.Leader))
			slices.Sort(chosen)
			require.Equal(t, []protocol.NodeID{1, 2, 3}, slices.Compact(chosen))
		}
	})
}

func BenchmarkGroup72000Of144000Regions(b *testing.B) {
	const regionCount = 72_000
	getKey := func(index int) keys.Key { return keys.TablePrefix(keys.TableID(index)) }
	for _, runLength := range []int{1, 25, 75} {
		b.Run(fmt.Sprint("runLength=", runLength), func(b *testing.B) {
			var routes []*protocol.RegionRoute
			for _, i := range rand.Perm(2 * regionCount) { // Neighbors change at different times, so they are apart in memory.
				routes = append(routes, newLedRoute(uint64(i+1), 1, keys.Span{Start: getKey(i), End: getKey(i + 1)}, uint64(i/runLength%storeCount+1)))
			}
			router, _ := startRouter(b, routes)
			b.ReportAllocs()
			for start := 0; b.Loop(); start = regionCount - start {
				router.GroupSpans([]keys.Span{{Start: getKey(start), End: getKey(start + regionCount)}}, anyReplica, 0)
			}
		})
	}
}

// The routes split, merge, move and leave gaps, which changes the runs of regions with one leader.
func TestGroupsFollowEachChangeOfTheRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 40
		router, _ := startRouter(t, nil)
		random := rand.New(rand.NewPCG(1, 2))
		for id := uint64(1); id <= 3000; id++ {
			start := byte(random.IntN(keyCount))
			router.UpdateRoutes([]*protocol.RegionRoute{newLedRoute(id, id, newSpan(start, start+1+byte(random.IntN(1+random.IntN(4)))), 1+random.Uint64N(2))})
			span := newSpan(byte(random.IntN(5)), keyCount-byte(random.IntN(5)))
			expected, actual := map[protocol.NodeID][]keys.Span{}, map[protocol.NodeID][]keys.Span{}
			for piece, region := range router.Snapshot().Cut(span) {
				var leader protocol.NodeID
				if region != nil {
					leader = region.Leader
				}
				expected[leader] = keys.NewSpanSet(append(expected[leader], piece)...).Spans()
			}
			batches, gaps := router.GroupSpans([]keys.Span{span}, anyReplica, 0)
			for _, batch := range batches {
				actual[batch.Store.ID] = batch.Spans
			}
			if gaps != nil {
				actual[0] = gaps
			}
			require.Equal(t, expected, actual)
		}
	})
}

func TestElectionOfSuccessorEndsCallsToSilentStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, mock := startRouter(t, []*protocol.RegionRoute{newLedRoute(1, 2, newSpan(0, 3), 1), newLedRoute(2, 2, newSpan(3, 6), 1)})
		mock.Network.Partition([]string{"client"}, []string{"store-1"})
		const transferTime, electionTime = 250 * time.Millisecond, 550 * time.Millisecond
		time.AfterFunc(transferTime, func() { router.UpdateRoutes([]*protocol.RegionRoute{newLedRoute(1, 3, newSpan(0, 3), 2)}) })
		time.AfterFunc(electionTime, func() { router.UpdateRoutes([]*protocol.RegionRoute{newLedRoute(2, 3, newSpan(3, 6), 2)}) })
		startTime := time.Now()
		_, err := routing.Call(t.Context(), router.GetStore(1), protocol.PingStore, &protocol.PingStoreRequest{})
		require.Error(t, err)
		require.Equal(t, electionTime, time.Since(startTime))
	})
}
