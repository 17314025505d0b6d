package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// dialTimeout includes the TLS handshake. A shorter one would have all clients of an overloaded node
	// repeat their handshakes, which keeps it overloaded. Callers have shorter timeouts of their own.
	dialTimeout = 4 * time.Second
	// redialDelay is how long requests to an address fail at once after a failed dial.
	redialDelay = 50 * time.Millisecond
)

var errClientClosed = errors.New("transport client is closed")

type connectionKey struct {
	address string
	class   Class
}

// Client holds a node's outgoing connections, which it opens on first use and closes when idle. It is safe for concurrent use.
type Client struct {
	// Identity takes the cluster ID of the first response that has one, unless it is set before.
	Identity *Identity

	network    Network
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	// replyServer, if set, has the handlers of the stream messages that arrive on dialed connections.
	replyServer atomic.Pointer[Server]

	mutex       sync.RWMutex
	connections map[connectionKey]*clientConnection
}

// NewClient returns a client that dials through network.
func NewClient(network Network) *Client {
	client := &Client{Identity: new(Identity), network: network, connections: map[connectionKey]*clientConnection{}}
	client.ctx, client.cancel = context.WithCancelCause(context.Background())
	client.goroutines.Go(client.monitorConnections)
	return client
}

// Close fails the calls in flight and closes all connections.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel(errClientClosed)
	c.mutex.Unlock()
	c.goroutines.Wait()
}

func (c *Client) call(ctx context.Context, address string, target endpoint, request message) ([]byte, error) {
	for {
		connection, err := c.getConnection(connectionKey{address: address, class: target.class})
		if err != nil {
			err = fmt.Errorf("%w: %w", ErrNotSent, err)
		}
		var payload []byte
		if err == nil {
			payload, err = connection.call(ctx, target, request)
		}
		// The monitor has removed an idle connection, so the second attempt gets a new one.
		if !errors.Is(err, errIdle) || !errors.Is(err, ErrNotSent) {
			return payload, err
		}
	}
}

// Connect opens the connection in the background unless it is open, and keeps it from being closed as idle.
func (c *Client) Connect(address string, class Class) {
	if connection, err := c.getConnection(connectionKey{address: address, class: class}); err == nil {
		connection.activity.isNeeded.Store(true)
	}
}

func (c *Client) send(address string, target endpoint, value message) bool {
	connection, err := c.getConnection(connectionKey{address: address, class: target.class})
	if err == nil {
		connection.activity.isUsed.Store(true)
		_, err = connection.queue.tryPushWithin(target.maxDelay, frameHeader{kind: frameStream, method: target.id, nodeID: target.nodeID}, value)
	}
	return err == nil
}

// getConnection returns a connection that is open or being dialed.
func (c *Client) getConnection(key connectionKey) (*clientConnection, error) {
	c.mutex.RLock()
	connection := c.connections[key]
	c.mutex.RUnlock()
	if connection == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.ctx.Err() != nil {
			return nil, errClientClosed
		}
		if connection = c.connections[key]; connection == nil {
			connection = newClientConnection(c)
			c.connections[key] = connection
			c.goroutines.Go(func() { c.runConnection(key, connection) })
		}
	}
	if connection.ctx.Err() != nil {
		return nil, context.Cause(connection.ctx)
	}
	return connection, nil
}

func (c *Client) runConnection(key connectionKey, connection *clientConnection) {
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.connections[key] == connection {
			delete(c.connections, key)
		}
	}()
	conn, err := c.dial(key.address)
	if err == nil {
		connection.run(conn)
		return
	}
	// Callers must not mistake the dial's timeout for their own context's.
	connection.fail(errors.New(err.Error()))
	select {
	case <-time.After(redialDelay):
	case <-c.ctx.Done():
	}
}

func (c *Client) dial(address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(c.ctx, dialTimeout)
	defer cancel()
	conn, err := c.network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Write([]byte(handshake)); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}
