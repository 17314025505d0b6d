package testcluster

import (
	"context"
	"net"
	"sync/atomic"

	"tessel/internal/transport"
)

// nodeNetwork is the network of one run of a node. After disconnect it makes no more connections.
type nodeNetwork struct {
	transport.Network
	wrapDialed     func(net.Conn) net.Conn
	wrapConn       func(net.Conn) net.Conn
	isDisconnected atomic.Bool
}

func (n *nodeNetwork) disconnect() { n.isDisconnected.Store(true) }

func (n *nodeNetwork) admit(conn net.Conn, err error) (net.Conn, error) {
	if err == nil && n.isDisconnected.Load() {
		_ = conn.Close() // Its user fails at the first read or write.
	}
	if err == nil && n.wrapConn != nil {
		conn = n.wrapConn(conn)
	}
	return conn, err
}

func (n *nodeNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.admit(n.Network.Dial(ctx, address))
	if err == nil && n.wrapDialed != nil {
		conn = n.wrapDialed(conn)
	}
	return conn, err
}

func (n *nodeNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return nodeListener{Listener: listener, network: n}, err
}

type nodeListener struct {
	net.Listener
	network *nodeNetwork
}

func (l nodeListener) Accept() (net.Conn, error) { return l.network.admit(l.Listener.Accept()) }
