package transport_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/transport"
	"tessel/internal/transport/memnet"
)

func TestMessagesForAnotherNodeOrClusterAreRefused(t *testing.T) {
	runOnMemnet(t, func(t *testing.T, network *memnet.Network, server *transport.Server, client *transport.Client) {
		var handledCount atomic.Int64
		spanStream.Handle(server, func(*protocol.Span) { handledCount.Add(1) })
		server.Identity.SetClusterID(1)
		server.Identity.SetNodeID(7)
		foreignClient := startClient(t, network.Host("foreign"))
		foreignClient.Identity.SetClusterID(2)

		_, err := echoMethod.ToNode(8).Call(t.Context(), client, serverAddress, &protocol.Span{})
		require.ErrorIs(t, err, transport.ErrNotSent)
		_, err = echoMethod.ToNode(7).Call(t.Context(), foreignClient, serverAddress, &protocol.Span{})
		require.ErrorIs(t, err, transport.ErrNotSent)
		require.ErrorContains(t, err, "belongs to cluster 2, but its peer to cluster 1")
		_, err = echoMethod.ToNode(7).Call(t.Context(), client, serverAddress, &protocol.Span{})
		require.NoError(t, err)
		require.EqualValues(t, 1, client.Identity.GetClusterID())

		spanStream.ToNode(8).Send(client, serverAddress, &protocol.Span{})
		spanStream.ToNode(7).Send(foreignClient, serverAddress, &protocol.Span{})
		spanStream.ToNode(7).Send(client, serverAddress, &protocol.Span{})
		time.Sleep(time.Second)
		require.EqualValues(t, 1, handledCount.Load())
	})
}

func TestResponseIsRefusedIfServerHasJoinedAnotherCluster(t *testing.T) {
	runOnMemnet(t, func(t *testing.T, _ *memnet.Network, server *transport.Server, client *transport.Client) {
		client.Identity.SetClusterID(1)
		otherMethod.Handle(server, func(_ context.Context, request *protocol.Span) (*protocol.Span, error) {
			server.Identity.SetClusterID(2)
			return request, nil
		})
		_, err := otherMethod.Call(t.Context(), client, serverAddress, &protocol.Span{})
		require.ErrorContains(t, err, "belongs to cluster 1, but its peer to cluster 2")
	})
}
