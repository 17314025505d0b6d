package transport

import (
	"context"
	"net"
	"time"

	"tessel/internal/liveness"
	"tessel/internal/timeouts"
)

const (
	// retransmissionTimeout is how long the kernel retransmits before it aborts a connection. Its backoff
	// would otherwise keep one direction blocked after a partition for as long as the partition lasted,
	// while the peer looks healthy on its other connections. A busy process still acknowledges packets.
	retransmissionTimeout = 3 * time.Second
	// serverKeepAliveIdle is longer than the interval of a client's pings, so only a lost client is probed.
	serverKeepAliveIdle = 3 * liveness.KeepAliveTicks * timeouts.ConnectionTick
)

// Network creates connections. Tests replace TCP with package memnet.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// TCP is the operating system's network.
type TCP struct {
	// ServesClients gives listeners the kernel's retransmission timeout. retransmissionTimeout would also
	// abort the connection of a client that stops reading a large result for that long.
	ServesClients bool
}

// Listen listens on the "host:port" address. Accepted sockets inherit the listener's options.
func (t TCP) Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: serverKeepAliveIdle, Control: limitRetransmissions}
	if t.ServesClients {
		config = net.ListenConfig{}
	}
	config.SetMultipathTCP(false) // Multipath TCP has no TCP_USER_TIMEOUT.
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return socketListener{listener}, nil
}

// Dial connects to the "host:port" address. The client's pings replace TCP's keep-alive probes.
func (TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1, Control: limitRetransmissions}
	return wrapSocket(dialer.DialContext(ctx, "tcp", address))
}

type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) { return wrapSocket(l.Listener.Accept()) }
