package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"
)

const (
	// tlsHandshakeTimeout bounds the time for which an unauthenticated peer holds a connection.
	tlsHandshakeTimeout = 10 * time.Second
	// failureLogInterval is the shortest time between two log records of failed handshakes.
	failureLogInterval = 5 * time.Second
)

// tlsNetwork encrypts and authenticates the connections of another network.
type tlsNetwork struct {
	network    Network
	config     *tls.Config
	logger     *slog.Logger
	failureLog rate.Sometimes
}

// NewTLSNetwork returns network with TLS. config serves both ends of a connection, and logger receives failed handshakes.
func NewTLSNetwork(network Network, config *tls.Config, logger *slog.Logger) Network {
	return &tlsNetwork{network: network, config: config, logger: logger, failureLog: rate.Sometimes{Interval: failureLogInterval}}
}

func (n *tlsNetwork) logFailure(conn net.Conn, err error) {
	n.failureLog.Do(func() { n.logger.Warn("TLS handshake failed", "peer", conn.RemoteAddr().String(), "error", err) })
}

// Dial returns a connection whose server has been verified.
func (n *tlsNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := n.network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	conn := tlsConn{tls.Client(socket, n.config)}
	if err := conn.HandshakeContext(ctx); err != nil {
		if !errors.Is(err, context.Canceled) {
			n.logFailure(conn, err)
		}
		_ = conn.Close() // The end of ctx has already closed it.
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	return conn, nil
}

// Listen returns a listener whose connections verify their client in the first Read.
func (n *tlsNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.network.Listen(address)
	if err != nil {
		return nil, err
	}
	return &tlsListener{Listener: listener, network: n}, nil
}

type tlsConn struct{ *tls.Conn }

// Close omits the closing alert, whose write blocks if the peer has stopped reading. Frames carry
// their length, so truncation is detected without it.
func (c tlsConn) Close() error { return c.NetConn().Close() }

type tlsListener struct {
	net.Listener
	network *tlsNetwork
}

func (l *tlsListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &acceptedTLSConn{tlsConn: tlsConn{tls.Server(socket, l.network.config)}, network: l.network}, nil
}

type acceptedTLSConn struct {
	tlsConn
	network *tlsNetwork
	// isAuthenticated belongs to the goroutine that reads.
	isAuthenticated bool
}

func (c *acceptedTLSConn) Read(buffer []byte) (int, error) {
	if !c.isAuthenticated {
		if err := c.authenticatePeer(); err != nil {
			return 0, err
		}
		c.isAuthenticated = true
	}
	return c.Conn.Read(buffer)
}

func (c *acceptedTLSConn) authenticatePeer() error {
	ctx, cancel := context.WithTimeout(context.Background(), tlsHandshakeTimeout)
	defer cancel()
	err := c.HandshakeContext(ctx)
	// A port probe, or a peer whose dial has timed out, just closes the connection.
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) {
		c.network.logFailure(c, err)
	}
	return err
}
