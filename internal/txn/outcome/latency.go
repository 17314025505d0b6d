package outcome

import (
	"sync/atomic"
	"time"
)

const (
	// An operation is late after lateFactor times its usual latency, within these bounds.
	lateFactor             = 2
	minLateAge, maxLateAge = 6 * time.Millisecond, decisionWaitTimeout / 2
	// latencySampleCount is the number of operations over which that latency is smoothed.
	latencySampleCount = 32
)

// latencyTracker is the mean latency of one kind of operation. Of two concurrent updates, one may be lost.
type latencyTracker struct{ meanNanoseconds atomic.Int64 }

// getLateAge returns the age at which a reader that waits for an operation also asks the region of the outcome. With a
// fixed age, every read in a busy cluster would add a barrier to the load of that region.
func (l *latencyTracker) getLateAge() time.Duration {
	return min(max(lateFactor*time.Duration(l.meanNanoseconds.Load()), minLateAge), maxLateAge)
}

// record limits the sample, so that a stall barely counts.
func (l *latencyTracker) record(latency time.Duration) {
	previous := l.meanNanoseconds.Load()
	l.meanNanoseconds.Store(previous + (int64(min(latency, l.getLateAge()))-previous)/latencySampleCount)
}
