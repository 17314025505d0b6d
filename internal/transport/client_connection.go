package transport

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// pingInterval is how often a connection that is in use but receives nothing sends a ping.
	pingInterval = 500 * time.Millisecond
	// maxUnansweredPingCount is the number of intervals without received bytes after which a connection fails.
	// Otherwise TCP's retransmission backoff would keep it unusable long after a partition has healed.
	maxUnansweredPingCount = 6
)

type callResult struct {
	kind    frameKind
	method  methodID
	payload []byte
}

// clientConnection multiplexes calls and streams over one connection.
type clientConnection struct {
	// ctx ends, with the cause, when the connection fails.
	ctx   context.Context
	fail  context.CancelCauseFunc
	queue *sendQueue
	// isEstablished is set before the first frame is written.
	isEstablished atomic.Bool

	mutex      sync.Mutex
	lastCallID uint64
	calls      map[uint64]chan callResult
}

func newClientConnection(parent context.Context) *clientConnection {
	connection := &clientConnection{queue: newSendQueue(), calls: map[uint64]chan callResult{}}
	connection.ctx, connection.fail = context.WithCancelCause(parent)
	return connection
}

func (c *clientConnection) call(ctx context.Context, method methodID, request message) ([]byte, error) {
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
	c.mutex.Unlock()

	if err := c.queue.push(ctx, c.ctx, frameHeader{kind: kind, method: method, callID: callID}, request); err != nil {
		c.removeCall(callID)
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	for {
		select {
		case result := <-results:
			switch result.kind {
			case frameResponse:
				return result.payload, nil
			case frameUnhandled:
				return nil, fmt.Errorf("%w: the node does not serve this method", ErrNotSent)
			case frameCallback:
				if err := c.serveCallback(ctx, callID, results, callback, result); err != nil {
					return nil, c.cancelCall(callID, err)
				}
			default:
				return nil, &RemoteError{Message: string(result.payload)}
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
	monitored := &monitoredConn{Conn: conn}
	var goroutines sync.WaitGroup
	if c.ctx.Err() == nil {
		goroutines.Go(func() { c.fail(c.queue.writeTo(c.ctx, monitored)) })
		goroutines.Go(func() { c.fail(c.readResponses(monitored)) })
		c.fail(c.checkLiveness(monitored))
	}
	_ = conn.Close() // The connection has failed already.
	goroutines.Wait()
}

func (c *clientConnection) readResponses(conn net.Conn) error {
	reader := newFrameReader(conn)
	for {
		header, payload, err := reader.readFrame()
		if err != nil {
			return err
		}
		if results := c.removeCall(header.callID); results != nil {
			results <- callResult{kind: header.kind, method: header.method, payload: payload}
		}
	}
}

// checkLiveness pings a silent peer while the connection is in use, and returns when the peer does not answer.
func (c *clientConnection) checkLiveness(conn *monitoredConn) error {
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	for unansweredCount := 0; unansweredCount <= maxUnansweredPingCount; {
		select {
		case <-ticker.C:
		case <-c.ctx.Done():
			return nil
		}
		c.mutex.Lock()
		isInUse := conn.hasWritten.Swap(false) || len(c.calls) > 0
		c.mutex.Unlock()
		if conn.hasRead.Swap(false) {
			unansweredCount = 0
		} else if isInUse || unansweredCount > 0 {
			unansweredCount++
			c.queue.pushEmpty(framePing, 0)
		}
	}
	return fmt.Errorf("no response from %s for %s", conn.RemoteAddr(), maxUnansweredPingCount*pingInterval)
}

// monitoredConn records whether bytes have crossed a connection.
type monitoredConn struct {
	net.Conn
	hasRead    atomic.Bool
	hasWritten atomic.Bool
}

func (c *monitoredConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.hasRead.Store(true)
	return count, err
}

func (c *monitoredConn) Write(buffer []byte) (int, error) {
	c.hasWritten.Store(true)
	return c.Conn.Write(buffer)
}
