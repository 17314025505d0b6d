package meta_test

import (
	"context"
	"encoding/binary"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/membership"
	"tessel/internal/meta/relay"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/server"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
	"tessel/internal/transport"
	"tessel/internal/transport/memnet"
)

func getTimestamp(t *testing.T, client *metaclient.Client) protocol.Timestamp {
	t.Helper()
	timestamp, err := client.GetTimestamp(t.Context())
	require.NoError(t, err)
	return timestamp
}

func TestLeaderWithoutQuorumIssuesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{StoreCount: 1})
		minority := cluster.NewClient("minority")
		getTimestamp(t, minority.Meta)
		address := minority.Meta.LeaderAddress()
		cluster.Isolate(cluster.GetMetaLeaderName())
		// No time has passed, so the leader cannot know that it is cut off, as after a pause.
		_, err := protocol.GetTimestamps.Call(t.Context(), minority.Transport, address, &protocol.GetTimestampsRequest{Count: 1})
		require.Error(t, err)
		require.Less(t, getTimestamp(t, cluster.Meta), getTimestamp(t, minority.Meta))
	})
}

func TestFollowersRefuseToConfirmFormerLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{StoreCount: 1})
		former := cluster.GetMetaLeaderName()
		announced, err := protocol.AwaitLeadership.Call(t.Context(), cluster.Transport, cluster.Meta.LeaderAddress(), &protocol.AwaitLeadershipRequest{})
		require.NoError(t, err)
		cluster.Isolate(former)
		getTimestamp(t, cluster.Meta)
		listed, err := cluster.Meta.GetClusterStatus(t.Context())
		require.NoError(t, err)
		for _, status := range listed.Nodes {
			if node := status.Node; node.Role == protocol.NodeRole_NODE_ROLE_META && node.Name != former {
				_, err = protocol.ConfirmTerm.Call(t.Context(), cluster.Transport, node.Address, &protocol.ConfirmTermRequest{Term: announced.Term})
				require.ErrorContains(t, err, "cannot confirm the term")
			}
		}

		// This client knows only the former leader, which still believes that it leads.
		cluster.Network.Partition([]string{"minority"}, cluster.ListOtherHosts(former))
		_, err = cluster.NewClient("minority").Meta.GetTimestamp(t.Context())
		require.ErrorIs(t, err, metaclient.ErrUnavailable)
	})
}

func TestTimestampsIncreaseAcrossLeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{StoreCount: 1})
		var last protocol.Timestamp
		for round := range 6 {
			require.Greater(t, getTimestamp(t, cluster.Meta), last)
			// A large batch takes the oracle ahead of the clock, to near its limit.
			const count = 400 << protocol.LogicalBits
			batch, err := metaclient.Call(t.Context(), cluster.Meta, protocol.GetTimestamps, &protocol.GetTimestampsRequest{Count: count})
			require.NoError(t, err)
			require.NoError(t, cluster.Meta.RaiseCatalogWatermark(t.Context(), protocol.Timestamp(round+1)))
			name := cluster.GetMetaLeaderName()
			if round%2 == 0 {
				cluster.Isolate(name)
			} else {
				cluster.Crash(name)
				cluster.Restart(name)
			}
			last = getTimestamp(t, cluster.Meta)
			require.GreaterOrEqual(t, uint64(last), batch.FirstTimestamp+count)
			require.EqualValues(t, round+1, cluster.Meta.CatalogWatermark())
			cluster.Network.Heal()
			time.Sleep(2 * time.Second)
		}
	})
}

// mockStore is a registered store without replicas, beside one real meta node.
type mockStore struct {
	meta   *metaclient.Client
	server *transport.Server
	nodeID uint64
}

func startMockStore(t *testing.T) *mockStore {
	network, logger := memnet.New(), slog.New(slog.DiscardHandler)
	client := transport.NewClient(network.Host("store"))
	store := &mockStore{meta: metaclient.New(client, []string{"meta:1"}), server: transport.NewServer(logger)}
	var goroutines sync.WaitGroup
	for _, cleanup := range []func(){client.Close, store.meta.Close, store.server.Close, goroutines.Wait} {
		t.Cleanup(cleanup)
	}
	listener, err := network.Host("store").Listen("store:1")
	require.NoError(t, err)
	protocol.PingStore.Handle(store.server, func(context.Context, *protocol.PingStoreRequest) (*protocol.PingStoreResponse, error) {
		return &protocol.PingStoreResponse{}, nil
	})
	store.server.Serve(listener)
	goroutines.Go(func() {
		require.NoError(t, server.RunMeta(t.Context(), server.Config{
			DataDir: "/data", Listen: "meta:1", Retention: server.MinRetention, FS: vfs.NewMem(), Network: network.Host("meta"), Logger: logger,
			IsInsecure: true,
		}))
	})
	node := &protocol.Node{Name: "store", Address: "store:1"}
	member, err := membership.Open(node, nil, store.meta, logger)
	require.NoError(t, err)
	_, err = member.Join(t.Context())
	require.NoError(t, err)
	goroutines.Go(func() { require.ErrorIs(t, member.Run(t.Context(), nil), context.Canceled) })
	store.nodeID = node.NodeId
	require.Empty(t, store.listRegions(t))
	time.Sleep(11 * time.Second) // By default, a cluster with one store starts after 10 s.
	require.Len(t, store.listRegions(t), 1)
	return store
}

func (s *mockStore) listRegions(t *testing.T) []*protocol.RegionStatus {
	regions, err := s.meta.ListRegions(t.Context(), keys.FullSpan())
	require.NoError(t, err)
	return regions
}

func (s *mockStore) report(t *testing.T, id, epoch uint64, start, end keys.Key) {
	descriptor := &protocol.RegionDescriptor{RegionId: id, Epoch: epoch, StartKey: start, EndKey: end, Replicas: []*protocol.Replica{{NodeId: s.nodeID}}}
	descriptor.OriginId = s.listRegions(t)[0].Route.Region.OriginId
	status := &protocol.RegionStatus{Route: &protocol.RegionRoute{Region: descriptor, LeaderNodeId: s.nodeID, LeaderTerm: 1}}
	_, err := metaclient.Call(t.Context(), s.meta, protocol.ReportRegions, &protocol.ReportRegionsRequest{Regions: []*protocol.RegionStatus{status}})
	require.NoError(t, err)
}

func TestHorizonWaitsForWholeKeySpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := startMockStore(t)
		boundary := keys.TablePrefix(100)
		right := keys.Span{Start: boundary, End: keys.Max}
		var last atomic.Pointer[protocol.CollectGarbageRequest]
		var rejectsRight atomic.Bool
		// The right child is not reported, so the routing table has a gap.
		store.report(t, 1, 2, keys.Min, boundary)
		time.Sleep(timeouts.RegionUnavailableTimeout) // The round that began with the parent's route ends.
		protocol.StoreCollectGarbage.Handle(store.server, func(_ context.Context, request *protocol.CollectGarbageRequest) (*protocol.CollectGarbageResponse, error) {
			last.Store(request)
			rejection := &protocol.ReadRejection{}
			for _, span := range protocol.KeySpans(request.Spans) {
				if rejectsRight.Load() && span.Overlaps(right) {
					rejection.Spans = append(rejection.Spans, protocol.NewSpan(span.Intersect(right)))
				}
			}
			return &protocol.CollectGarbageResponse{Rejection: rejection}, nil
		})
		time.Sleep(40 * time.Second)
		require.Zero(t, last.Load().OutcomeHorizon)

		// It merges into the region that is done, and its locks are still unresolved.
		rejectsRight.Store(true)
		store.report(t, 1, 3, keys.Min, keys.Max)
		time.Sleep(40 * time.Second)
		require.Zero(t, last.Load().OutcomeHorizon)

		rejectsRight.Store(false)
		time.Sleep(2 * time.Second)
		require.NotZero(t, last.Load().OutcomeHorizon)
		require.LessOrEqual(t, last.Load().OutcomeHorizon, last.Load().SafePoint)
	})
}

// K1104: a region that has changed during a round may have passed a pending staging to one that the round had accepted.
func TestHorizonDependsOnTheEpochsOfAcceptedRegions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := startMockStore(t)
		store.report(t, 1, 5, keys.Min, keys.Max)
		var last atomic.Pointer[protocol.CollectGarbageRequest]
		var accepted atomic.Pointer[protocol.AcceptedRegion]
		accepted.Store(&protocol.AcceptedRegion{StartKey: keys.Min, Epoch: 4})
		protocol.StoreCollectGarbage.Handle(store.server, func(_ context.Context, request *protocol.CollectGarbageRequest) (*protocol.CollectGarbageResponse, error) {
			last.Store(request)
			return &protocol.CollectGarbageResponse{AcceptedRegions: []*protocol.AcceptedRegion{accepted.Load()}}, nil
		})
		runRounds := func(epoch, stagingCommitTS uint64) (horizon uint64) {
			accepted.Store(&protocol.AcceptedRegion{StartKey: keys.Min, Epoch: epoch, StagingCommitTs: stagingCommitTS})
			time.Sleep(40 * time.Second)
			return last.Load().OutcomeHorizon
		}
		horizon := runRounds(4, 0) // The first round has begun before the report.
		require.Equal(t, horizon, runRounds(4, 0), "an earlier epoch")
		commitTS := last.Load().SafePoint
		require.Equal(t, commitTS-1, runRounds(6, commitTS), "a later epoch with a staging")
		require.Greater(t, runRounds(5, commitTS), commitTS, "the same epoch")
		commitTS = last.Load().SafePoint
		require.Greater(t, runRounds(6, 0), commitTS, "a later epoch without a staging")
	})
}

func collectNothing(context.Context, *protocol.CollectGarbageRequest) (*protocol.CollectGarbageResponse, error) {
	return &protocol.CollectGarbageResponse{}, nil
}

func TestHoldKeepsSafePointBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := startMockStore(t)
		protocol.StoreCollectGarbage.Handle(store.server, collectNothing)
		timestamp := getTimestamp(t, store.meta)
		for range 3 {
			hold, err := store.meta.HoldSafePoint(timestamp)
			require.NoError(t, err)
			time.Sleep(5 * server.MinRetention)
			hold.Release()
		}
		time.Sleep(server.MinRetention)
		_, err := store.meta.HoldSafePoint(timestamp)
		require.ErrorIs(t, err, metaclient.ErrBelowSafePoint)
	})
}

func TestDelayedReportIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := startMockStore(t)
		boundary := keys.TablePrefix(100)
		store.report(t, 2, 2, boundary, keys.Max)
		store.report(t, 1, 1, keys.Min, keys.Max)
		store.report(t, 1, 2, keys.Min, boundary)
		store.report(t, 1, 1, keys.Min, keys.Max)
		regions := store.listRegions(t)
		require.Len(t, regions, 2)
		require.Equal(t, boundary, regions[0].Route.Region.EndKey)
	})
}

func TestNodeOfAnotherClusterIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		request := &protocol.HeartbeatRequest{Node: &protocol.Node{NodeId: 7, Address: "other:1"}, ClusterId: 1}
		response, err := startMockStore(t).meta.SendHeartbeat(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, protocol.HeartbeatVerdict_HEARTBEAT_VERDICT_WRONG_CLUSTER, response.Verdict)
	})
}

func TestMeasureTablesSumsAllPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const regionCount, sizeBytes = 2*relay.RoutePageSize + 1, 50 << 20
		store, request := startMockStore(t), &protocol.ReportRegionsRequest{}
		getKey := func(index uint64) keys.Key { return binary.BigEndian.AppendUint64(keys.TablePrefix(100), index) }
		originID := store.listRegions(t)[0].Route.Region.OriginId
		for index := range uint64(regionCount) {
			descriptor := &protocol.RegionDescriptor{
				RegionId: index + 2, Epoch: 2, StartKey: getKey(index), EndKey: getKey(index + 1), Replicas: []*protocol.Replica{{NodeId: store.nodeID}},
				OriginId: originID,
			}
			request.Regions = append(request.Regions, &protocol.RegionStatus{Route: &protocol.RegionRoute{Region: descriptor}, SizeBytes: sizeBytes})
		}
		_, err := metaclient.Call(t.Context(), store.meta, protocol.ReportRegions, request)
		require.NoError(t, err)
		sizes, err := store.meta.MeasureTables(t.Context(), keys.TableSpan(100), keys.TableSpan(101))
		require.NoError(t, err)
		require.Len(t, sizes, 1)
		require.Equal(t, [2]uint64{regionCount, regionCount * sizeBytes}, [2]uint64{sizes[100].RegionCount, sizes[100].SizeBytes})
	})
}
