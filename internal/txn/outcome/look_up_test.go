package outcome_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/metaclient/metamock"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/txn/command"
	"tessel/internal/txn/outcome"
)

func TestStoreThatIsCutOffFromItsOwnerAsksItsStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock, committed := metamock.Start(t), mvcc.NewOutcome(7, "")
		store := &protocol.Node{NodeId: 1, Address: "client:1", IsLive: true}
		var gateways []*protocol.Node
		for i, host := range []string{"gateway-1", "gateway-2"} {
			gateways = append(gateways, &protocol.Node{NodeId: uint64(10 + i), Name: host, PeerAddress: host + ":1"})
			protocol.OwnerLookUpOutcomes.Handle(mock.StartServer(t, host), func(context.Context, *protocol.OutcomesRequest) (*protocol.OutcomesResponse, error) {
				return outcome.Encode([]mvcc.Outcome{committed}), nil
			})
		}
		protocol.WatchNodes.Handle(mock.Server, func(ctx context.Context, request *protocol.WatchNodesRequest) (*protocol.WatchNodesResponse, error) {
			if request.KnownVersion > 0 {
				<-ctx.Done()
			}
			return &protocol.WatchNodesResponse{Version: 1, Nodes: []*protocol.Node{store}}, ctx.Err()
		})
		protocol.Heartbeat.Handle(mock.Server, func(context.Context, *protocol.HeartbeatRequest) (*protocol.HeartbeatResponse, error) {
			return &protocol.HeartbeatResponse{Owners: gateways, OwnersFingerprint: 1, StoreCount: 1000}, nil
		})
		for mock.Client.FindStore(store.ID()) == nil {
			time.Sleep(time.Millisecond)
		}
		_, err := mock.Client.SendHeartbeat(t.Context(), &protocol.HeartbeatRequest{Node: store})
		require.NoError(t, err)
		router := routing.NewRouter(mock.Client, mock.Transport)
		defer router.Close()
		finder := outcome.NewFinder(mock.Client, &command.Client{Router: router})
		finder.UseOwnerOf(store.ID())
		mock.Network.Partition([]string{"client"}, []string{mock.Client.GetGateways().RankOwners(store)[0].Name})

		startTime := time.Now()
		outcomes, err := finder.LookUp(t.Context(), []mvcc.Transaction{{StartTS: 5, PrimaryKey: keys.Key("a")}}, 0)
		require.NoError(t, err)
		require.Equal(t, []mvcc.Outcome{committed}, outcomes)
		require.Less(t, time.Since(startTime), 200*time.Millisecond)
	})
}
