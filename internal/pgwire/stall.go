package pgwire

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/timeutil"
)

// A client that gets no answer from a paused gateway closes its connection, reads through another one, and may repeat its transaction.
// When the gateway resumes, its sockets have both the statement and the end of the connection, and the statement would commit before
// the watcher of socketReader has run. So the sessions of closed connections end before any commit gets a timestamp.

const (
	// stallThreshold is the time without a tick after which the process counts as having been paused. A false alarm costs one system call for each connection.
	stallThreshold    = 750 * time.Millisecond
	stallTickInterval = stallThreshold / 3
)

// stallDetector notices that the process has not run for a time.
type stallDetector struct {
	// lastTick is nil before the first tick. mutex is held while the handling of a stall runs.
	lastTick atomic.Pointer[time.Time]
	mutex    sync.Mutex
}

// handleStall returns once handle has run after the last stall, if there was one.
func (d *stallDetector) handleStall(handle func()) {
	isStalled := func() bool {
		lastTick := d.lastTick.Load()
		return lastTick != nil && time.Since(*lastTick) >= stallThreshold
	}
	if !isStalled() {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if startTime := time.Now(); isStalled() {
		handle()
		d.lastTick.Store(&startTime)
	}
}

// EndSessionsClosedDuringStall must be called between the arrival of a timestamp and its use.
// After a stall of this process, it returns once each session whose client has closed the connection is canceled.
func (s *Server) EndSessionsClosedDuringStall() {
	s.stalls.handleStall(func() {
		s.mu.Lock()
		connections := slices.Collect(maps.Values(s.connections))
		s.mu.Unlock()
		for _, c := range connections {
			if isClosedByPeer(c.rawSocket) {
				c.reader.onDisconnect()
			}
		}
	})
}

// detectStalls ticks until ctx ends.
func (s *Server) detectStalls(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = timeutil.Sleep(ctx, stallTickInterval) {
		tickTime := time.Now() // A pause after the check must not count as handled.
		s.EndSessionsClosedDuringStall()
		s.stalls.lastTick.Store(&tickTime)
	}
}
