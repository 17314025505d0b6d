package batch

import (
	"sync"
	"time"
)

const (
	// A batch waits for its stores for at least minPrewriteTimeout, plus the tick of their owners.
	minPrewriteTimeout = 80 * time.Millisecond
	// maxLateShare is the share of a batch's members that may miss the deadline before it is extended.
	maxLateShare = 0.01
	// maxTimeoutRatio times the recent latency bounds the timeout, so that one from a failover does not outlast it.
	maxTimeoutRatio = 8
)

// deadlineController sets how long a batch waits for its stores. A few late members are retried, so that
// one slow machine does not delay all. If many are late, the stores are overloaded, and retries would only
// repeat their work, so the timeout grows instead. The zero value is ready for use.
type deadlineController struct {
	mutex   sync.Mutex
	timeout time.Duration
	// latency is the smoothed duration of a batch's prewrites.
	latency time.Duration
}

func (d *deadlineController) getTimeout(tick time.Duration) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return max(d.timeout, minPrewriteTimeout+tick)
}

func (d *deadlineController) getLatency() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.latency
}

// recordLatency takes the duration of a batch's prewrites.
func (d *deadlineController) recordLatency(latency time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.latency += (latency - d.latency) / 4
	d.timeout = min(d.timeout, maxTimeoutRatio*d.latency)
}

// recordLateShare takes the result of a batch that had timeout.
func (d *deadlineController) recordLateShare(timeout time.Duration, lateShare float64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if lateShare > maxLateShare {
		d.timeout = max(d.timeout, timeout*3/2)
	} else {
		d.timeout -= d.timeout / 64
	}
}
