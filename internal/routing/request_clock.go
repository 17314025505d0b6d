package routing

import (
	"context"
	"sync"
	"time"
)

// requestClock measures how long a request has taken, without its waits for its caller. Only some stores meet locks and
// wait for their outcomes, and another replica would wait as long.
type requestClock struct {
	mutex sync.Mutex
	// startTime advances by the length of each pause. pauseTime is the start of the current one, if pauseCount is not 0.
	startTime, pauseTime time.Time
	pauseCount           int
}

type requestClockKey struct{}

func newRequestClock() *requestClock { return &requestClock{startTime: time.Now()} }

// attach returns the context for the request's call.
func (c *requestClock) attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, requestClockKey{}, c)
}

func (c *requestClock) read() (elapsed time.Duration, isPaused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pauseCount > 0 {
		return c.pauseTime.Sub(c.startTime), true
	}
	return time.Since(c.startTime), false
}

func (c *requestClock) getElapsed() time.Duration {
	elapsed, _ := c.read()
	return elapsed
}

// PauseRequestClock is for a callback of a Hedger's request, whose context is ctx. The time until resume does not make that request a straggler.
func PauseRequestClock(ctx context.Context) (resume func()) {
	c, isHedgeable := ctx.Value(requestClockKey{}).(*requestClock)
	if !isHedgeable {
		return func() {}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pauseCount++; c.pauseCount == 1 {
		c.pauseTime = time.Now()
	}
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.pauseCount--; c.pauseCount == 0 {
			c.startTime = c.startTime.Add(time.Since(c.pauseTime))
		}
	}
}
