package routing_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/routing"
)

func TestOwnerSharesItsPingsOfABusyStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gatewayCount, roundCount, latency = 24, 50, 10 * time.Millisecond
		router, mock := startRouter(t, nil)
		router.ServeAsOwner(mock.StartServer(t, "owner"), "owner:1")
		var packetCount atomic.Int64
		mock.Network.SetDelay(func(source, _ string) time.Duration {
			if source != "store-1" {
				return 0
			}
			packetCount.Add(1)
			return latency
		})
		methodID, payload, err := protocol.PingStore.EncodeRequest(&protocol.PingStoreRequest{})
		require.NoError(t, err)
		forwardPing := func(ctx context.Context) bool {
			request := &protocol.RelayRequest{NodeId: 1, MethodId: methodID, Request: payload}
			response, _ := protocol.RelayCalls[protocol.PingStore.GetClass()].Call(ctx, mock.Transport, "owner:1", request)
			return response.GetIsAnswered()
		}
		var gateways sync.WaitGroup
		for index := range gatewayCount {
			gateways.Go(func() {
				time.Sleep(time.Duration(index) * time.Millisecond)
				for range roundCount {
					assert.True(t, forwardPing(t.Context()))
					time.Sleep(2 * latency)
				}
			})
		}
		gateways.Wait()
		require.Less(t, packetCount.Load(), int64(roundCount), "all gateways together must cause fewer pings than one would")

		mock.Network.Partition([]string{"client"}, []string{"store-1"})
		time.Sleep(4 * latency)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		require.False(t, forwardPing(ctx))
	})
}

func TestStoppingOwnerReportsItsSharedCallsAsUnanswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, mock := startRouter(t, nil)
		router.ServeAsOwner(mock.StartServer(t, "owner"), "owner:1")
		routing.InterceptRelayedCalls(router, protocol.StoreReadRows, func(context.Context, *routing.Store, *protocol.RowsRequest) (*protocol.RowsResponse, error) {
			return nil, context.Canceled
		})
		request := &protocol.RelayRequest{NodeId: 1, MethodId: protocol.StoreReadRows.GetID()}
		response, err := protocol.RelayCalls[protocol.StoreReadRows.GetClass()].Call(t.Context(), mock.Transport, "owner:1", request)
		require.NoError(t, err)
		require.False(t, response.IsAnswered)
	})
}
