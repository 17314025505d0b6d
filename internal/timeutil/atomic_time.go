package timeutil

import (
	"sync/atomic"
	"time"
)

var processStartTime = time.Now()

// AtomicTime is a time.Time for concurrent use. Unlike Unix nanoseconds it follows the monotonic clock,
// so a step of the wall clock changes no duration. The zero value is the zero time.
type AtomicTime struct{ sinceProcessStart atomic.Int64 }

// Store takes a result of time.Now, or one derived from it.
func (a *AtomicTime) Store(value time.Time) {
	a.sinceProcessStart.Store(int64(value.Sub(processStartTime)))
}

// Load returns a time for comparisons and differences. Its wall clock ignores the steps since the process started.
func (a *AtomicTime) Load() time.Time {
	if elapsed := a.sinceProcessStart.Load(); elapsed != 0 {
		return processStartTime.Add(time.Duration(elapsed))
	}
	return time.Time{}
}
