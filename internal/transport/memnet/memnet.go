// Package memnet is an in-memory transport.Network with injectable faults, for tests. It blocks
// only on channels and timers, so it runs on the virtual time of testing/synctest.
//
// Connections behave like TCP: ordered and reliable until they are reset. Bytes sent over a blocked
// link arrive when the link is unblocked. Delays reorder messages between connections, and resets
// lose the bytes in flight, after which callers retry and so duplicate their requests.
package memnet

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"tessel/internal/transport"
)

// link is one direction between two hosts.
type link struct {
	source      string
	destination string
}

// Network connects hosts. A host is the part of an address before the port.
type Network struct {
	mutex     sync.Mutex
	listeners map[string]*listener
	conns     map[*conn]struct{}
	// blockedLinks holds, for each blocked link, a channel that is closed when the link is unblocked.
	blockedLinks map[link]chan struct{}
	getDelay     func(source, destination string) time.Duration
}

// New returns a network without delays or faults.
func New() *Network {
	return &Network{
		listeners:    map[string]*listener{},
		conns:        map[*conn]struct{}{},
		blockedLinks: map[link]chan struct{}{},
		getDelay:     func(_, _ string) time.Duration { return 0 },
	}
}

// Host returns the network as the named host sees it.
func (n *Network) Host(name string) transport.Network { return host{network: n, name: name} }

// SetDelay sets the function that gives the latency of each write. Calls of getDelay are serialized.
func (n *Network) SetDelay(getDelay func(source, destination string) time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.getDelay = getDelay
}

// Block holds back everything that host source sends to host destination, until Heal.
func (n *Network) Block(source, destination string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if key := (link{source, destination}); n.blockedLinks[key] == nil {
		n.blockedLinks[key] = make(chan struct{})
	}
}

// Partition blocks both directions between each host of left and each host of right.
func (n *Network) Partition(left, right []string) {
	for _, a := range left {
		for _, b := range right {
			n.Block(a, b)
			n.Block(b, a)
		}
	}
}

// Heal unblocks all links.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, unblocked := range n.blockedLinks {
		close(unblocked)
	}
	clear(n.blockedLinks)
}

// Reset breaks every connection of the named host and drops the bytes in flight.
func (n *Network) Reset(name string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for c := range n.conns {
		if c.input.link.source == name || c.input.link.destination == name {
			c.input.abort(syscall.ECONNRESET)
			c.output.abort(syscall.ECONNRESET)
		}
	}
}

// findBlock returns nil if the link is open, or else a channel that closes when it is unblocked.
func (n *Network) findBlock(key link) <-chan struct{} {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.blockedLinks[key]
}

func (n *Network) drawDelay(key link) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.getDelay(key.source, key.destination)
}

type host struct {
	network *Network
	name    string
}

func (h host) Listen(address string) (net.Listener, error) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	if h.network.listeners[address] != nil {
		return nil, fmt.Errorf("listen %s: %w", address, syscall.EADDRINUSE)
	}
	l := &listener{host: h, address: address, accepted: make(chan net.Conn), closed: make(chan struct{})}
	h.network.listeners[address] = l
	return l, nil
}

func (h host) Dial(ctx context.Context, address string) (net.Conn, error) {
	destination, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	forward, backward := link{h.name, destination}, link{destination, h.name}
	for _, key := range []link{forward, backward} {
		if unblocked := h.network.findBlock(key); unblocked != nil {
			select {
			case <-unblocked:
			case <-ctx.Done():
				return nil, fmt.Errorf("dial %s: %w", address, ctx.Err())
			}
		}
	}
	h.network.mutex.Lock()
	l := h.network.listeners[address]
	h.network.mutex.Unlock()
	if l == nil {
		return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	}
	requests, responses := newPipe(h.network, forward), newPipe(h.network, backward)
	client := &conn{input: responses, output: requests}
	select {
	case l.accepted <- &conn{input: requests, output: responses}:
	case <-l.closed:
		return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	case <-ctx.Done():
		return nil, fmt.Errorf("dial %s: %w", address, ctx.Err())
	}
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.network.conns[client] = struct{}{}
	return client, nil
}

type listener struct {
	host     host
	address  string
	accepted chan net.Conn
	closed   chan struct{}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.accepted:
		return accepted, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	network := l.host.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if network.listeners[l.address] == l {
		delete(network.listeners, l.address)
		close(l.closed)
	}
	return nil
}

func (l *listener) Addr() net.Addr { return addr(l.address) }

type addr string

func (addr) Network() string  { return "memnet" }
func (a addr) String() string { return string(a) }
