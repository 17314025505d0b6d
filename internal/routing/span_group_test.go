package routing_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/ownership"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

func TestNarrowScanOfLargeClusterTakesTheCoordinatorWithCPUTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, mock := startRouter(t, []*protocol.RegionRoute{newLedRoute(1, 2, newSpan(0, 3), 1)})
		store := mock.Client.FindStore(1)
		gateways := ownership.NewGateways([]*protocol.Node{{NodeId: 10, Name: "a", PeerAddress: "a:1"}, {NodeId: 11, Name: "b", PeerAddress: "b:1"}}).RankOwners(store)
		var fingerprint uint64
		protocol.Heartbeat.Handle(mock.Server, func(context.Context, *protocol.HeartbeatRequest) (*protocol.HeartbeatResponse, error) {
			fingerprint++
			return &protocol.HeartbeatResponse{Owners: gateways, OwnersFingerprint: fingerprint}, nil
		})
		findDestination := func(maxFanOut int, ownerExponent, standbyExponent int32) (id protocol.NodeID) {
			router.MaxFanOut, gateways[0].OwnerWeightExponent, gateways[1].OwnerWeightExponent = maxFanOut, ownerExponent, standbyExponent
			_, err := mock.Client.SendHeartbeat(t.Context(), &protocol.HeartbeatRequest{Node: store})
			require.NoError(t, err)
			require.Equal(t, gateways[0].ID(), mock.Client.GetGateways().RankOwners(store)[0].ID(), "the owner must keep this machine")
			require.NoError(t, router.DispatchSpanGroups(t.Context(), anyReplica, []keys.Span{newSpan(0, 3)}, true,
				func(_ context.Context, group routing.SpanGroup) ([]keys.Span, error) {
					id = group.Store.ID
					return nil, nil
				}))
			return id
		}
		require.Equal(t, store.ID(), findDestination(storeCount, 0, 0))
		require.Equal(t, gateways[0].ID(), findDestination(storeCount-1, 0, 0))
		require.Equal(t, gateways[0].ID(), findDestination(storeCount-1, -1, 0))
		require.Equal(t, gateways[1].ID(), findDestination(storeCount-1, -2, 0))
		require.Equal(t, gateways[0].ID(), findDestination(storeCount-1, -2, -2))
	})
}
