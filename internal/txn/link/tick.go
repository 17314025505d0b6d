package link

import "time"

const (
	// Most of a small request's cost is its packets, syncs and log entries. So the requests to a slow machine are latencyFactor times their
	// latency apart, up to maxPacedTickCount ticks and maxPacedInterval, unless they have fullRequestBytes.
	latencyFactor, maxPacedTickCount, fullRequestBytes = 3, noticeTickCount, 32 << 10
	maxPacedInterval                                   = 120 * time.Millisecond
	// An owner's aligned requests leave a tick/gatherTimeDivisor after the batches have started.
	gatherTimeDivisor = 5
	// A time counts for the next tick if it precedes that by less than a tick/jitterDivisor, because ClockOffset may have changed since.
	jitterDivisor = 6
)

// Tick is the least time between two batches of a gateway, and between two requests of an owner to a store.
type Tick struct {
	Duration time.Duration
	// IsAligned makes each tick begin when the database's clock is at a multiple of Duration. The batches of all gateways then reach an
	// owner just before its requests leave.
	IsAligned bool
	// ClockOffset is how far that clock is ahead of the wall clock. An error only makes a batch wait for the next request.
	ClockOffset time.Duration
}

// GetNextStart returns the start of the tick after the one that contains lastTime.
func (t Tick) GetNextStart(lastTime time.Time) time.Time {
	if !t.IsAligned {
		return lastTime.Add(t.Duration)
	}
	return t.getStart(lastTime.Add(t.Duration / jitterDivisor)).Add(t.Duration)
}

// getStart returns the start of the aligned tick that contains now. It keeps the monotonic reading of now.
func (t Tick) getStart(now time.Time) time.Time {
	databaseTime := now.Add(t.ClockOffset)
	return now.Add(-databaseTime.Sub(databaseTime.Truncate(t.Duration)))
}

// getRequestTime returns when a request with mutationBytes is due at a machine with latency, whose last one has left at lastSendTime.
func (t Tick) getRequestTime(lastSendTime, now time.Time, latency time.Duration, mutationBytes int) time.Time {
	interval := getRequestInterval(t.Duration, latency, mutationBytes)
	if !t.IsAligned || t.Duration <= 0 {
		return lastSendTime.Add(interval)
	}
	gatherTime := t.Duration / gatherTimeDivisor
	pacedTime := t.GetNextStart(lastSendTime.Add(-gatherTime)).Add((interval - t.Duration).Truncate(t.Duration) + gatherTime)
	if gatherEndTime := t.getStart(now).Add(gatherTime); pacedTime.Before(gatherEndTime) {
		return gatherEndTime
	}
	return pacedTime
}

// getRequestInterval returns the least time between two requests to a machine, of which the second has mutationBytes.
func getRequestInterval(tick, latency time.Duration, mutationBytes int) time.Duration {
	if mutationBytes >= fullRequestBytes {
		return tick
	}
	return max(tick, min(latencyFactor*latency, maxPacedTickCount*tick, maxPacedInterval))
}
