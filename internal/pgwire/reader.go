package pgwire

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"tessel/internal/timeutil"
)

const (
	// watchDelay is how long a statement runs before its connection is watched.
	// Faster statements, which must include the commits of a large cluster, cost no goroutine and no system call.
	watchDelay = 400 * time.Millisecond
	// These bound the buffer of the watcher.
	minReadAheadBytes, maxReadAheadBytes = 64, 1 << 20
	// probeInterval is the time between two writes of sendProbes.
	probeInterval = 250 * time.Millisecond
)

// socketReader reads a socket. While a slow statement runs and nobody else reads,
// it reads ahead in the background to notice that the client has disconnected.
// Only the connection's goroutine calls its methods.
type socketReader struct {
	socket       net.Conn
	onDisconnect func()
	// beforeRead, if not nil, is called at the start of each Read.
	beforeRead func()
	// idleTimeout, if not 0, bounds each Read.
	idleTimeout time.Duration
	timer       *time.Timer
	isWatching  bool
	// watcherDone receives one value from each run of readAhead.
	watcherDone chan struct{}
	// The fields below belong to the watcher while isWatching. stopProbes is nil before the first sendProbes.
	stopProbes context.CancelFunc
	buffered   []byte
	err        error
}

func newSocketReader(onDisconnect func()) *socketReader {
	return &socketReader{onDisconnect: onDisconnect, watcherDone: make(chan struct{}, 1)}
}

// Read ends the watch, if there is one, and reads.
func (r *socketReader) Read(buffer []byte) (int, error) {
	r.stopWatching()
	if r.beforeRead != nil {
		r.beforeRead()
	}
	if len(r.buffered) > 0 {
		count := copy(buffer, r.buffered)
		r.buffered = r.buffered[count:]
		return count, nil
	}
	if r.err != nil {
		return 0, r.err
	}
	if r.idleTimeout > 0 {
		_ = r.socket.SetReadDeadline(time.Now().Add(r.idleTimeout))
		defer func() { _ = r.socket.SetReadDeadline(time.Time{}) }()
	}
	return r.socket.Read(buffer)
}

// unread makes the next Read return data first. It must follow a Read.
func (r *socketReader) unread(data []byte) { r.buffered = append(data, r.buffered...) }

// startWatching arranges for onDisconnect to be called if the client disconnects before the next Read.
func (r *socketReader) startWatching() {
	if r.isWatching || r.err != nil {
		return
	}
	r.isWatching = true
	if r.timer == nil {
		r.timer = time.AfterFunc(watchDelay, r.readAhead)
	} else {
		r.timer.Reset(watchDelay)
	}
}

func (r *socketReader) stopWatching() {
	if !r.isWatching {
		return
	}
	r.isWatching = false
	if r.timer.Stop() {
		return
	}
	// SetReadDeadline fails only on a closed socket, whose Read returns anyway.
	_ = r.socket.SetReadDeadline(time.Unix(1, 0))
	<-r.watcherDone
	if r.stopProbes != nil {
		r.stopProbes()
	}
	_ = r.socket.SetReadDeadline(time.Time{})
}

func (r *socketReader) readAhead() {
	defer func() { r.watcherDone <- struct{}{} }()
	for len(r.buffered) < maxReadAheadBytes {
		// Most clients send nothing meanwhile, so the buffer starts small.
		r.buffered = slices.Grow(r.buffered, minReadAheadBytes)
		count, err := r.socket.Read(r.buffered[len(r.buffered):min(cap(r.buffered), maxReadAheadBytes)])
		r.buffered = r.buffered[:len(r.buffered)+count]
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		if err != nil {
			r.err = err
			r.onDisconnect()
			return
		}
	}
	var ctx context.Context
	ctx, r.stopProbes = context.WithCancel(context.Background())
	go r.sendProbes(ctx)
}

// sendProbes detects a disconnection that is queued behind unread input: writes to a closed socket fail. The protocol
// allows ParameterStatus at any time, and every other write holds whole messages.
func (r *socketReader) sendProbes(ctx context.Context) {
	probe, _ := (&pgproto3.ParameterStatus{Name: "server_encoding", Value: "UTF8"}).Encode(nil) // Only an oversized message fails.
	for timeutil.Sleep(ctx, probeInterval) {
		if _, err := r.socket.Write(probe); err != nil {
			r.onDisconnect()
			return
		}
	}
}
