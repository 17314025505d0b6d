package transport_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/transport"
	"tessel/internal/transport/memnet"
)

func TestCompressionShrinksLargeMessagesInBothDirections(t *testing.T) {
	runOnMemnet(t, func(t *testing.T, _ *memnet.Network, server *transport.Server, client *transport.Client) {
		method := otherMethod.WithCompression()
		method.Handle(server, func(_ context.Context, request *protocol.Span) (*protocol.Span, error) { return request, nil })
		opaque := transport.NewOpaqueMethod(method.GetID(), method.GetClass())
		for _, count := range []int{0, 10, 100_000} {
			request := &protocol.Span{End: bytes.Repeat([]byte("key"), count)}
			response, err := method.Call(t.Context(), client, serverAddress, request)
			require.NoError(t, err)
			require.True(t, bytes.Equal(request.End, response.End))

			_, payload, err := otherMethod.EncodeRequest(request)
			require.NoError(t, err)
			encoded, err := opaque.Call(t.Context(), client, serverAddress, &payload)
			require.NoError(t, err)
			require.Less(t, len(*encoded), 1000)
		}
		_, err := opaque.Call(t.Context(), client, serverAddress, &transport.Payload{0, 0xff, 0xff})
		require.ErrorContains(t, err, "decompress a message of test.Other")
	})
}
