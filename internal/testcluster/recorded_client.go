package testcluster

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"

	"tessel/internal/transport"
)

// Recording has what one client has written to each node. It is safe for concurrent use.
type Recording struct {
	network transport.Network

	mutex  sync.Mutex
	writes map[string][][]byte
}

// NewRecordedClient is NewClient for a client whose messages are recorded.
func (c *Cluster) NewRecordedClient(host string) (*Client, *Recording) {
	recording := &Recording{network: c.Network.Host(host), writes: map[string][][]byte{}}
	return c.newClient(host, recording), recording
}

// Listen implements transport.Network.
func (r *Recording) Listen(address string) (net.Listener, error) { return r.network.Listen(address) }

// Dial implements transport.Network.
func (r *Recording) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := r.network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &recordedConn{Conn: conn, recording: r, nodeName: strings.TrimSuffix(address, nodePort)}, nil
}

// Clear discards the messages so far.
func (r *Recording) Clear() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clear(r.writes)
}

// CountRequests returns the length of ListRequests.
func CountRequests[Request, Response any](r *Recording, method transport.Method[Request, Response], nodeNames ...string) int {
	return len(ListRequests(r, method, nodeNames...))
}

// ListRequests returns the recorded requests of method to the named nodes.
func ListRequests[Request, Response any](r *Recording, method transport.Method[Request, Response], nodeNames ...string) (requests []*Request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, name := range nodeNames {
		for _, written := range r.writes[name] {
			requests = append(requests, method.FindRequests(written)...)
		}
	}
	return requests
}

type recordedConn struct {
	net.Conn
	recording *Recording
	nodeName  string
}

func (c *recordedConn) Write(written []byte) (int, error) {
	c.recording.mutex.Lock()
	c.recording.writes[c.nodeName] = append(c.recording.writes[c.nodeName], slices.Clone(written))
	c.recording.mutex.Unlock()
	return c.Conn.Write(written)
}
