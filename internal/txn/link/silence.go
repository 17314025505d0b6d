package link

import (
	"sync/atomic"
	"time"
)

const (
	// An owner is silent if its first message about a batch takes silenceFactor times as long as is usual, within these bounds.
	silenceFactor                        = 3
	minSilenceTimeout, maxSilenceTimeout = 60 * time.Millisecond, 500 * time.Millisecond
	// silenceSampleCount is the number of first messages over which their delay is smoothed.
	silenceSampleCount = 32
)

// silenceEstimator tells how long a gateway waits for an owner before it also sends a batch to the standbys. That doubles the requests
// of the owner's stores, and gains nothing if this gateway or all of them are slow. The zero value is ready.
type silenceEstimator struct {
	// usualDelay is a time.Duration. Of two concurrent updates, one may be lost.
	usualDelay atomic.Int64
}

func (e *silenceEstimator) getTimeout() time.Duration {
	return min(max(silenceFactor*time.Duration(e.usualDelay.Load()), minSilenceTimeout), maxSilenceTimeout)
}

// recordDelay limits the sample, so that the stall of one owner barely counts.
func (e *silenceEstimator) recordDelay(delay time.Duration) {
	previous := e.usualDelay.Load()
	e.usualDelay.Store(previous + (int64(min(delay, e.getTimeout()))-previous)/silenceSampleCount)
}
