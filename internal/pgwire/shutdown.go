package pgwire

import (
	"context"
	"time"

	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
)

const drainPollInterval = 20 * time.Millisecond

// Shutdown describes a graceful stop. The zero value never starts.
type Shutdown struct {
	// Start is closed to make the server accept no more connections.
	Start <-chan struct{}
	// Delay is how long the open connections then stay usable, so that pools can replace them without an
	// error. Afterwards each is closed as soon as it has no transaction.
	Delay time.Duration
}

func (s Shutdown) hasStarted() bool {
	select {
	case <-s.Start:
		return true
	default:
		return false
	}
}

func newShutdownError() error {
	return sqlerror.New(sqlerror.AdminShutdown, "terminating connection because the gateway is shutting down").
		WithHint("No statement was interrupted. Connect to another gateway.")
}

// drainConnections returns when no connection is left or ctx has ended.
func (s *Server) drainConnections(ctx context.Context, delay time.Duration) {
	for start := time.Now(); s.socketCount.Load() > 0 && timeutil.Sleep(ctx, drainPollInterval); {
		if time.Since(start) >= delay {
			s.interruptIdleConnections()
		}
	}
}

// interruptIdleConnections sets isDraining before it reads isIdle, and a connection clears isIdle
// before it reads isDraining. So no connection that gets a deadline runs another statement.
func (s *Server) interruptIdleConnections() {
	s.isDraining.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.connections {
		if c.isIdle.Load() {
			_ = c.socket.SetReadDeadline(time.Now()) // It fails only on a closed socket.
		}
	}
}
