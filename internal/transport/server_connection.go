package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
)

// maxCallCount is the largest number of concurrent calls on one connection. Further calls fail.
const maxCallCount = 1 << 16

// serverConnection serves the calls and streams of one accepted connection.
type serverConnection struct {
	server *Server
	// ctx ends, with the cause, when the connection fails.
	ctx   context.Context
	fail  context.CancelCauseFunc
	queue *sendQueue

	mutex sync.Mutex
	calls map[uint64]context.CancelFunc
	// callbacks has the channel of each call whose handler waits for a callback's response.
	callbacks map[uint64]chan []byte
}

func newServerConnection(server *Server) *serverConnection {
	connection := &serverConnection{server: server, calls: map[uint64]context.CancelFunc{}, callbacks: map[uint64]chan []byte{}}
	connection.queue = newSendQueue(server.Identity, connection.countCalls)
	connection.ctx, connection.fail = context.WithCancelCause(context.WithValue(server.ctx, replyPathKey{}, (*ReplyPath)(connection)))
	return connection
}

func (c *serverConnection) run(conn net.Conn) {
	var goroutines sync.WaitGroup
	goroutines.Go(func() { c.fail(c.queue.writeTo(c.ctx, conn)) })
	goroutines.Go(func() { c.fail(c.readRequests(conn)) })
	<-c.ctx.Done()
	_ = conn.Close() // The connection has failed already.
	goroutines.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cancel := range c.calls {
		cancel()
	}
	c.server.logger.Debug("connection closed", "peer", conn.RemoteAddr(), "cause", context.Cause(c.ctx))
}

func (c *serverConnection) readRequests(conn net.Conn) error {
	reader := newFrameReader(conn, requestBufferSize)
	if err := reader.readHandshake(conn); err != nil {
		if errors.Is(err, errWireVersion) {
			c.server.refusalLog.Do(func() { c.server.logger.Error("refused a connection", "error", err) })
		}
		return err
	}
	for {
		header, payload, err := reader.readFrame()
		if err != nil {
			return err
		}
		if err := c.server.Identity.checkFrame(header); err != nil && (header.kind.isRequest() || header.kind == frameStream) {
			c.refuseFrame(header, conn, err)
			continue
		}
		switch header.kind {
		case frameRequest, frameRequestWithCallback:
			c.startCall(header, payload)
		case frameCallbackResponse:
			if responses := c.removeCallback(header.callID); responses != nil {
				responses <- payload
			}
		case frameCancel:
			c.endCall(header.callID)
		case framePing:
			c.queue.pushEmpty(framePong, 0)
		case frameStream:
			if err := c.server.handleStreamFrame(c.ctx, header.method, payload); err != nil {
				return err
			}
		default:
			return fmt.Errorf("unexpected frame kind %d", header.kind)
		}
	}
}

func (c *serverConnection) refuseFrame(header frameHeader, conn net.Conn, cause error) {
	// Messages for a node's predecessor at its address are normal after the loss of a disk.
	if _, isForeign := errors.AsType[*ForeignClusterError](cause); isForeign {
		c.server.refusalLog.Do(func() { c.server.logger.Error("refused a message", "peer", conn.RemoteAddr(), "error", cause) })
	}
	if header.kind.isRequest() {
		c.queue.pushEmpty(frameRefused, header.callID)
	}
}

func (c *serverConnection) startCall(header frameHeader, payload []byte) {
	handle := c.server.findHandler(header.method)
	c.mutex.Lock()
	if handle == nil || len(c.calls) >= maxCallCount {
		c.mutex.Unlock()
		c.queue.pushEmpty(frameUnhandled, header.callID)
		return
	}
	// The context has no parent, because run cancels c.calls itself, which is cheaper.
	ctx, cancel := context.WithCancel(context.Background())
	c.calls[header.callID] = cancel
	c.mutex.Unlock()
	if header.kind == frameRequestWithCallback {
		ctx = context.WithValue(ctx, callerKey{}, &caller{connection: c, callID: header.callID, ctx: ctx, slot: make(chan struct{}, 1)})
	}

	c.server.runCall(func() {
		defer c.endCall(header.callID)
		response, err := handle(ctx, payload)
		if err == nil {
			err = c.queue.push(ctx, c.ctx, frameHeader{kind: frameResponse, callID: header.callID}, response)
		}
		if err != nil && ctx.Err() == nil {
			// If this fails too, the caller or the connection is gone.
			_ = c.queue.push(ctx, c.ctx, frameHeader{kind: frameError, callID: header.callID}, encodeRemoteError(err))
		}
	})
}

func (c *serverConnection) endCall(callID uint64) {
	c.mutex.Lock()
	cancel := c.calls[callID]
	delete(c.calls, callID)
	c.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

func (c *serverConnection) countCalls() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.calls)
}
