// Package metamock connects a client to a meta leader whose handlers a test supplies.
package metamock

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/transport"
	"tessel/internal/transport/memnet"
)

// Mock is a client on the host "client" and a leader on the host "meta". The test's cleanup closes both.
type Mock struct {
	Network   *memnet.Network
	Server    *transport.Server
	Transport *transport.Client
	Client    *metaclient.Client
	// Servers has those of StartServer, by host.
	Servers map[string]*transport.Server
}

// Start returns a mock whose leader handles only AwaitLeadership.
func Start(t testing.TB) *Mock {
	mock := &Mock{Network: memnet.New(), Servers: map[string]*transport.Server{}}
	mock.Server = mock.StartServer(t, "meta")
	protocol.AwaitLeadership.Handle(mock.Server, func(ctx context.Context, request *protocol.AwaitLeadershipRequest) (*protocol.AwaitLeadershipResponse, error) {
		if request.KnownTerm > 0 {
			<-ctx.Done()
		}
		return &protocol.AwaitLeadershipResponse{Term: 1}, ctx.Err()
	})
	mock.Transport = transport.NewClient(mock.Network.Host("client"))
	t.Cleanup(mock.Transport.Close)
	mock.Client = metaclient.New(mock.Transport, []string{"meta:1"})
	t.Cleanup(mock.Client.Close)
	return mock
}

// StartServer returns a server on port 1 of host.
func (m *Mock) StartServer(t testing.TB, host string) *transport.Server {
	listener, err := m.Network.Host(host).Listen(host + ":1")
	require.NoError(t, err)
	server := transport.NewServer(slog.New(slog.DiscardHandler))
	server.Serve(listener)
	t.Cleanup(server.Close)
	m.Servers[host] = server
	return server
}
