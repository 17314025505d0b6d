package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"

	"tessel/internal/syncutil"
)

const (
	// maxQueuedBytes is the size at which a send queue stops accepting frames.
	maxQueuedBytes = 64 << 20
	// A response of minLargeResponseBytes waits from maxQueuedResponseBytes on. Its handler's memory is
	// accounted for until then, and small responses pass it.
	minLargeResponseBytes, maxQueuedResponseBytes = 64 << 10, 2 << 20
	// retainedBufferSize is the capacity of the largest buffer that a connection keeps for reuse.
	retainedBufferSize = 1 << 20
)

var errQueueFull = errors.New("send queue is full")

// sendQueue collects the frames of one connection, so that one system call writes many of them.
type sendQueue struct {
	identity   *Identity
	wakeWriter syncutil.Signal

	mutex  sync.Mutex
	frames []byte
	// drained, if not nil, is closed when the writer takes frames.
	drained chan struct{}
}

func newSendQueue(identity *Identity) *sendQueue {
	return &sendQueue{identity: identity, wakeWriter: syncutil.NewSignal()}
}

// tryPush queues a frame. With errQueueFull, it returns a channel that closes when there is room.
func (q *sendQueue) tryPush(header frameHeader, payload encoder) (drained <-chan struct{}, err error) {
	size := payload.SizeVT()
	if size > MaxMessageSize {
		return nil, fmt.Errorf("message of %d bytes exceeds the limit of %d", size, MaxMessageSize)
	}
	limit := maxQueuedBytes
	if header.kind == frameResponse && size >= minLargeResponseBytes {
		limit = maxQueuedResponseBytes
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// Frames without a payload always fit: their number is bounded by the calls in flight.
	if size > 0 && len(q.frames) >= limit {
		if q.drained == nil {
			q.drained = make(chan struct{})
		}
		return q.drained, errQueueFull
	}
	if len(q.frames) == 0 {
		q.wakeWriter.Notify()
	}
	header.clusterID = q.identity.GetClusterID()
	q.frames, err = appendFrame(q.frames, header, payload, size)
	return nil, err
}

// pushEmpty queues a frame without a payload, which cannot fail.
func (q *sendQueue) pushEmpty(kind frameKind, callID uint64) {
	_, _ = q.tryPush(frameHeader{kind: kind, callID: callID}, textPayload(""))
}

// push queues a frame, and waits for room until ctx or the connection's context ends.
func (q *sendQueue) push(ctx, connectionCtx context.Context, header frameHeader, payload encoder) error {
	for {
		drained, err := q.tryPush(header, payload)
		if drained == nil {
			return err
		}
		select {
		case <-drained:
		case <-ctx.Done():
			return ctx.Err()
		case <-connectionCtx.Done():
			return context.Cause(connectionCtx)
		}
	}
}

// writeTo writes queued frames to conn until ctx ends or a write fails. countCalls returns the open calls of the connection.
func (q *sendQueue) writeTo(ctx context.Context, conn net.Conn, countCalls func() int) error {
	var frames []byte
	for {
		select {
		case <-q.wakeWriter:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		// The writer is the next to run after the first sender. Those that one event has woken with it join its write.
		// A lone caller would only pay for the wake-up of another thread.
		if countCalls() > 1 {
			runtime.Gosched()
		}
		q.mutex.Lock()
		frames, q.frames = q.frames, frames[:0]
		if q.drained != nil {
			close(q.drained)
			q.drained = nil
		}
		q.mutex.Unlock()
		if _, err := conn.Write(frames); err != nil {
			return err
		}
		if cap(frames) > retainedBufferSize {
			frames = nil
		}
	}
}
