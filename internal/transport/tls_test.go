package transport_test

import (
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/credentials"
	"tessel/internal/protocol"
	"tessel/internal/transport"
	"tessel/internal/transport/memnet"
)

func TestTLSServesOnlyAuthenticatedPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := credentials.Directory(t.TempDir())
		require.NoError(t, directory.Create(nil, time.Hour))
		node, err := credentials.LoadNode(directory.GetNodePath())
		require.NoError(t, err)
		network := memnet.New()
		secureHost := func(host string) transport.Network {
			return transport.NewTLSNetwork(network.Host(host), node.NewPeerTLSConfig(), slog.New(slog.DiscardHandler))
		}
		startServer(t, secureHost("server"), serverAddress)

		request := &protocol.Span{Start: []byte("key"), End: make([]byte, 1<<20)}
		response, err := echoMethod.Call(t.Context(), startClient(t, secureHost("client")), serverAddress, request)
		require.NoError(t, err)
		require.True(t, request.KeySpan().Equal(response.KeySpan()))
		_, err = echoMethod.Call(t.Context(), startClient(t, network.Host("client")), serverAddress, request)
		require.Error(t, err)

		silent, err := network.Host("client").Dial(t.Context(), serverAddress)
		require.NoError(t, err)
		startTime := time.Now()
		_, err = io.ReadAll(silent)
		require.NoError(t, err)
		require.Equal(t, 10*time.Second, time.Since(startTime).Round(time.Second))
		require.NoError(t, silent.Close())
	})
}
