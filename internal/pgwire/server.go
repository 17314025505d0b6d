package pgwire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/xdg-go/scram"

	"tessel/internal/credentials"
	"tessel/internal/sql/session"
	"tessel/internal/sqlerror"
)

const (
	// maxConnectionCount bounds the sessions of one server.
	maxConnectionCount = 10_000
	// maxStartupCount bounds the connections that have not authenticated. Further ones wait in the listener's backlog.
	maxStartupCount = 1024
	// maxMessageBytes bounds the body of one client message.
	maxMessageBytes = 64 << 20
	// acceptRetryDelay follows a failed Accept, such as one without free file descriptors.
	acceptRetryDelay = 100 * time.Millisecond
)

// Server runs a session for each client connection.
type Server struct {
	engine *session.Engine
	logger *slog.Logger
	// credentials and tlsConfig are nil if the server trusts every client.
	credentials    *credentials.Node
	tlsConfig      *tls.Config
	channelBinding scram.ChannelBinding
	// startupPermits holds one value for each connection before its session, and one for the next Accept.
	startupPermits chan struct{}
	socketCount    atomic.Int64
	// isDraining makes each connection end between two transactions.
	isDraining atomic.Bool
	stalls     stallDetector

	mu sync.Mutex
	// connections holds the connections that completed startup, by process ID. Guarded by mu.
	connections map[uint32]*connection
}

// NewServer returns a server whose sessions run on engine. Unless secrets is nil, it requires TLS and a password.
func NewServer(engine *session.Engine, secrets *credentials.Node, logger *slog.Logger) *Server {
	server := &Server{
		engine: engine, logger: logger, credentials: secrets,
		startupPermits: make(chan struct{}, maxStartupCount), connections: map[uint32]*connection{},
	}
	if secrets != nil {
		server.tlsConfig, server.channelBinding = secrets.NewServerTLSConfig(), findChannelBinding(secrets.Certificate.Leaf)
	}
	return server
}

// Serve accepts connections until ctx ends or shutdown starts, and then closes listener. The end
// of ctx also closes every connection. Serve returns nil once all sessions have ended.
func (s *Server) Serve(ctx context.Context, listener net.Listener, shutdown Shutdown) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	handlers.Go(func() {
		select {
		case <-ctx.Done():
		case <-shutdown.Start:
		}
		_ = listener.Close()
	})
	handlers.Go(func() { s.detectStalls(ctx) })
	for {
		// The end of ctx closes every connection, which releases its permit.
		s.startupPermits <- struct{}{}
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.socketCount.Add(1)
			handlers.Go(func() {
				defer s.socketCount.Add(-1)
				s.serveConnection(ctx, socket)
			})
		case ctx.Err() != nil:
			return nil
		case shutdown.hasStarted():
			s.drainConnections(ctx, shutdown.Delay)
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept SQL connection: %w", err)
		default:
			s.logger.Warn("cannot accept SQL connection", "error", err)
			<-s.startupPermits
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) register(c *connection) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.connections) >= maxConnectionCount {
		return sqlerror.New(sqlerror.TooManyConnections, "too many clients: the gateway accepts %d connections", maxConnectionCount)
	}
	s.connections[c.session.GetKey().ProcessID] = c
	return nil
}

func (s *Server) unregister(c *connection) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.connections, c.session.GetKey().ProcessID)
}
