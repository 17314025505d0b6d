package pgwire

import (
	"errors"
	"net"
	"os"
	"time"
)

const (
	// watchDelay is how long a statement runs before its connection is watched.
	// Faster statements cost no goroutine and no system call.
	watchDelay = 100 * time.Millisecond
	// maxReadAheadBytes bounds the input that the watcher buffers.
	maxReadAheadBytes = 1 << 20
)

// socketReader reads a socket. While a slow statement runs and nobody else reads,
// it reads ahead in the background to notice that the client has disconnected.
// Only the connection's goroutine calls its methods.
type socketReader struct {
	socket       net.Conn
	onDisconnect func()
	// beforeRead, if not nil, is called at the start of each Read.
	beforeRead func()
	timer      *time.Timer
	isWatching bool
	// watcherDone receives one value from each run of readAhead.
	watcherDone chan struct{}
	// buffered and err belong to the watcher while isWatching.
	buffered []byte
	err      error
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
	_ = r.socket.SetReadDeadline(time.Time{})
}

func (r *socketReader) readAhead() {
	defer func() { r.watcherDone <- struct{}{} }()
	var buffer [4096]byte
	for len(r.buffered) < maxReadAheadBytes {
		count, err := r.socket.Read(buffer[:])
		r.buffered = append(r.buffered, buffer[:count]...)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		if err != nil {
			r.err = err
			r.onDisconnect()
			return
		}
	}
}
