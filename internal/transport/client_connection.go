package transport

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
)

type callResult struct {
	kind    frameKind
	method  methodID
	payload []byte
	// err is set if the frame comes from another cluster.
	err error
}

// clientConnection multiplexes calls and streams over one connection.
type clientConnection struct {
	client *Client
	// ctx ends, with the cause, when the connection fails.
	ctx   context.Context
	fail  context.CancelCauseFunc
	queue *sendQueue
	// isEstablished is set before the first frame is written.
	isEstablished atomic.Bool
	activity      activity

	mutex      sync.Mutex
	lastCallID uint64
	calls      map[uint64]chan callResult
}

func newClientConnection(client *Client) *clientConnection {
	connection := &clientConnection{client: client, calls: map[uint64]chan callResult{}}
	connection.queue = newSendQueue(client.Identity, connection.countCalls)
	connection.ctx, connection.fail = context.WithCancelCause(client.ctx)
	return connection
}

func (c *clientConnection) call(ctx context.Context, target endpoint, request message) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	results, kind, callback := make(chan callResult, 1), frameRequest, findOfferedCallback(ctx)
	if callback != nil {
		kind = frameRequestWithCallback
	}
	c.mutex.Lock()
	c.lastCallID++
	callID := c.lastCallID
	c.calls[callID] = results
	c.activity.isUsed.Store(true)
	// The monitor closes an idle connection under the mutex, so it is either closed by now or stays open.
	cause := context.Cause(c.ctx)
	c.mutex.Unlock()
	if cause != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, cause)
	}

	if err := c.queue.push(ctx, c.ctx, frameHeader{kind: kind, method: target.id, callID: callID, nodeID: target.nodeID}, request); err != nil {
		c.removeCall(callID)
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	for {
		select {
		case result := <-results:
			if result.err != nil {
				// Whatever that node has done, no node of this cluster has received the request.
				return nil, c.cancelCall(callID, fmt.Errorf("%w: %w", ErrNotSent, result.err))
			}
			switch result.kind {
			case frameRefused:
				return nil, fmt.Errorf("%w: another node has this address", ErrNotSent)
			case frameResponse:
				return result.payload, nil
			case frameUnhandled:
				return nil, fmt.Errorf("%w: the node does not serve this method", ErrNotSent)
			case frameCallback:
				if err := c.serveCallback(ctx, callID, results, callback, result); err != nil {
					return nil, c.cancelCall(callID, err)
				}
			default:
				return nil, decodeRemoteError(result.payload)
			}
		case <-ctx.Done():
			return nil, c.cancelCall(callID, ctx.Err())
		case <-c.ctx.Done():
			if !c.isEstablished.Load() {
				return nil, fmt.Errorf("%w: %w", ErrNotSent, context.Cause(c.ctx))
			}
			return nil, fmt.Errorf("connection failed: %w", context.Cause(c.ctx))
		}
	}
}

// cancelCall ends the handler's context, and returns cause.
func (c *clientConnection) cancelCall(callID uint64, cause error) error {
	c.removeCall(callID)
	c.queue.pushEmpty(frameCancel, callID)
	return cause
}

func (c *clientConnection) removeCall(callID uint64) chan callResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	results := c.calls[callID]
	delete(c.calls, callID)
	return results
}

// run exchanges frames over conn until the connection fails.
func (c *clientConnection) run(conn net.Conn) {
	c.isEstablished.Store(true)
	// The connection has failed when it is closed, and closing it ends a blocked read or write.
	defer context.AfterFunc(c.ctx, func() { _ = conn.Close() })()
	var writer sync.WaitGroup
	if c.ctx.Err() == nil {
		writer.Go(func() { c.fail(c.queue.writeTo(c.ctx, conn)) })
		c.fail(c.readResponses(monitoredConn{Conn: conn, activity: &c.activity}))
	}
	_ = conn.Close()
	writer.Wait()
}

func (c *clientConnection) readResponses(conn net.Conn) error {
	reader := newFrameReader(conn, responseBufferSize)
	for {
		header, payload, err := reader.readFrame()
		if err != nil {
			return err
		}
		if header.kind == frameResponse {
			c.client.Identity.SetClusterID(header.clusterID)
		}
		identityErr := c.client.Identity.checkFrame(header)
		if header.kind == frameStream && identityErr == nil {
			if err := c.client.replyServer.Load().handleStreamFrame(c.ctx, header.method, payload); err != nil {
				return err
			}
		} else if results := c.removeCall(header.callID); results != nil {
			results <- callResult{kind: header.kind, method: header.method, payload: payload, err: identityErr}
		}
	}
}

func (c *clientConnection) countCalls() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.calls)
}
