package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"
	"time"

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
	// maxDirectWriteBytes is the largest payload that its sender writes itself, in about 50 µs.
	maxDirectWriteBytes = 32 << 10
)

var errQueueFull = errors.New("send queue is full")

// sendQueue collects the frames of one connection, so that one system call writes many of them. A sender that
// no other is likely to join writes its frame itself, which saves the wake-up of the writer and of a thread for it.
type sendQueue struct {
	identity *Identity
	// countCalls returns the open calls of the connection.
	countCalls func() int
	wakeWriter syncutil.Signal

	mutex sync.Mutex
	// spare is the buffer of the last write.
	frames, spare []byte
	// drained, if not nil, is closed when the writer takes frames.
	drained chan struct{}
	// conn and its socket, which may be nil, are set once the writer runs.
	conn   net.Conn
	socket *socket
	// isWriting is set during a write. needsWriter is set from the notification of wakeWriter until the writer takes frames.
	isWriting, needsWriter bool
	// delayTimer is nil unless frames wait for another one, until dueTime.
	delayTimer *time.Timer
	dueTime    time.Time
	// err is that of the last write.
	err error
}

func newSendQueue(identity *Identity, countCalls func() int) *sendQueue {
	return &sendQueue{identity: identity, countCalls: countCalls, wakeWriter: syncutil.NewSignal()}
}

// tryPush queues or writes a frame, without waiting. With errQueueFull, it returns a channel that closes when there is room.
func (q *sendQueue) tryPush(header frameHeader, payload encoder) (drained <-chan struct{}, err error) {
	return q.tryPushWithin(0, header, payload)
}

// tryPushWithin is tryPush for a frame that may wait maxDelay for another one.
func (q *sendQueue) tryPushWithin(maxDelay time.Duration, header frameHeader, payload encoder) (drained <-chan struct{}, err error) {
	size := payload.SizeVT()
	if size > MaxMessageSize {
		return nil, fmt.Errorf("message of %d bytes exceeds the limit of %d", size, MaxMessageSize)
	}
	limit := maxQueuedBytes
	if header.kind == frameResponse && size >= minLargeResponseBytes {
		limit = maxQueuedResponseBytes
	}
	// The monitor holds the mutex of countCalls while it sends a ping, which has no payload.
	isLone := size > 0 && size <= maxDirectWriteBytes && q.countCalls() <= 1
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// Frames without a payload always fit: their number is bounded by the calls in flight.
	if size > 0 && len(q.frames) >= limit {
		if q.drained == nil {
			q.drained = make(chan struct{})
		}
		return q.drained, errQueueFull
	}
	header.clusterID = q.identity.GetClusterID()
	if q.frames, err = appendFrame(q.frames, header, payload, size); err != nil || q.isWriting || q.needsWriter {
		return nil, err
	}
	if maxDelay > 0 {
		q.scheduleWriteLocked(maxDelay)
	} else if !isLone || q.socket == nil {
		q.wakeWriterLocked()
	} else {
		frames := q.beginWriteLocked()
		q.mutex.Unlock()
		isComplete, err := q.socket.writeWithoutWaiting(q.conn, frames)
		q.mutex.Lock()
		q.endWriteLocked(frames, isComplete, err)
	}
	return nil, nil // A failed write may have sent the frame. The writer fails the connection.
}

// scheduleWriteLocked wakes the writer after maxDelay at the latest, unless a write begins before.
func (q *sendQueue) scheduleWriteLocked(maxDelay time.Duration) {
	dueTime := time.Now().Add(maxDelay)
	if q.delayTimer != nil && !dueTime.Before(q.dueTime) {
		return
	}
	q.cancelScheduledWriteLocked()
	q.dueTime, q.delayTimer = dueTime, time.AfterFunc(maxDelay, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if len(q.frames) > 0 && !q.isWriting {
			q.wakeWriterLocked()
		}
	})
}

func (q *sendQueue) cancelScheduledWriteLocked() {
	if q.delayTimer != nil {
		q.delayTimer.Stop()
		q.delayTimer = nil
	}
}

// beginWriteLocked takes the queued frames.
func (q *sendQueue) beginWriteLocked() (frames []byte) {
	frames, q.frames, q.spare = q.frames, q.spare, nil
	q.isWriting, q.needsWriter = true, false
	q.cancelScheduledWriteLocked()
	if q.drained != nil {
		close(q.drained)
		q.drained = nil
	}
	return frames
}

func (q *sendQueue) endWriteLocked(frames []byte, isComplete bool, err error) {
	if q.isWriting, q.err = false, err; cap(frames) <= retainedBufferSize {
		q.spare = frames[:0]
	}
	if !isComplete || err != nil || len(q.frames) > 0 {
		q.wakeWriterLocked()
	}
}

func (q *sendQueue) wakeWriterLocked() {
	q.needsWriter = true
	q.wakeWriter.Notify()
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

// writeTo writes queued frames to conn until ctx ends or a write fails.
func (q *sendQueue) writeTo(ctx context.Context, conn net.Conn) (err error) {
	q.mutex.Lock()
	q.conn, q.socket = conn, findSocket(conn)
	q.mutex.Unlock()
	for err == nil {
		select {
		case <-q.wakeWriter:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		// The writer is the next to run after the first sender. Those that one event has woken with it join its write.
		// A lone caller would only pay for the wake-up of another thread.
		if q.countCalls() > 1 {
			runtime.Gosched()
		}
		err = q.writeFrames()
	}
	return err
}

// writeFrames follows a notification of wakeWriter, so no sender writes. After an error, none ever does.
func (q *sendQueue) writeFrames() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.err != nil {
		return q.err
	}
	frames := q.beginWriteLocked()
	q.mutex.Unlock()
	var err error
	if len(frames) > 0 {
		_, err = q.conn.Write(frames)
	} else if q.socket != nil {
		err = q.socket.flush()
	}
	q.mutex.Lock()
	q.endWriteLocked(frames, true, err)
	return err
}
