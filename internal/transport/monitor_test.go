package transport_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/transport"
	"tessel/internal/transport/memnet"
)

// countingNetwork counts the dials of a client.
type countingNetwork struct {
	transport.Network
	dialCount atomic.Int64
}

func (n *countingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.dialCount.Add(1)
	return n.Network.Dial(ctx, address)
}

func TestConnectionClosesWhenIdleUnlessNeeded(t *testing.T) {
	runOnMemnet(t, func(t *testing.T, network *memnet.Network, _ *transport.Server, _ *transport.Client) {
		counting := &countingNetwork{Network: network.Host("client")}
		client := startClient(t, counting)
		for range 10 {
			client.Connect(serverAddress, transport.ClassDefault)
			time.Sleep(time.Minute)
		}
		for expectedDialCount := range int64(2) {
			_, err := echoMethod.Call(t.Context(), client, serverAddress, &protocol.Span{})
			require.NoError(t, err)
			require.Equal(t, expectedDialCount+1, counting.dialCount.Load())
			time.Sleep(10 * time.Minute)
		}
	})
}

func TestHandlerCallsBackItsCaller(t *testing.T) {
	callback := transport.NewCallback[protocol.Span, protocol.Span]("test.Callback")
	runOnMemnet(t, func(t *testing.T, _ *memnet.Network, server *transport.Server, client *transport.Client) {
		otherMethod.Handle(server, func(ctx context.Context, request *protocol.Span) (_ *protocol.Span, err error) {
			for i := 0; i < 2 && err == nil; i++ {
				request, err = callback.Call(ctx, request)
			}
			return request, err
		})
		errTooLong := errors.New("start key is too long")
		ctx := callback.Offer(t.Context(), func(_ context.Context, request *protocol.Span) (*protocol.Span, error) {
			if len(request.Start) > 1 {
				return nil, errTooLong
			}
			return &protocol.Span{Start: append(request.Start, 'x')}, nil
		})
		response, err := otherMethod.Call(ctx, client, serverAddress, &protocol.Span{})
		require.NoError(t, err)
		require.Equal(t, "xx", string(response.Start))
		_, err = otherMethod.Call(ctx, client, serverAddress, &protocol.Span{Start: []byte("x")})
		require.ErrorIs(t, err, errTooLong)
		_, err = otherMethod.Call(t.Context(), client, serverAddress, &protocol.Span{})
		require.ErrorContains(t, err, "serves no callback")
	})
}
