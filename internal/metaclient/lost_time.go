package metaclient

import (
	"sync"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeouts"
)

// A gateway that cannot reach the oracle reports an unknown outcome once its commit's limit is timeouts.MetaUnavailableTimeout old, and takes
// that limit as passed. It is not if the meta group returns with clocks that lag by most of that time. So a gateway that finds that the
// oracle has lost time uses no timestamp until each earlier limit has passed. A store is exempt: its timestamps begin no client's read, and
// may be minutes apart, over which an oracle that is ahead of its wall clock loses as much.

const (
	// minLostTime is less than half of the lag that leaves such a limit ahead, which two outages may share.
	minLostTime          = (timeouts.MetaUnavailableTimeout-timeouts.CommitCheckValidity)/2 - time.Second/2
	lostTimePollInterval = 50 * time.Millisecond
)

// lostTimeDetector compares the oracle's clock with this node's monotonic one.
type lostTimeDetector struct {
	mutex sync.Mutex
	// lastTS, unless 0, has arrived at lastTime. No timestamp up to limitTS may be used.
	lastTS, limitTS protocol.Timestamp
	lastTime        time.Time
}

// accept reports whether timestamp, which has arrived at arrivalTime, may be used.
func (d *lostTimeDetector) accept(timestamp protocol.Timestamp, arrivalTime time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if timestamp > d.lastTS {
		if d.lastTS != 0 && arrivalTime.Sub(d.lastTime)-timestamp.Sub(d.lastTS) >= minLostTime {
			d.limitTS = timestamp.Add(timeouts.CommitCheckValidity)
		}
		d.lastTS, d.lastTime = timestamp, arrivalTime
	}
	return timestamp > d.limitTS
}
