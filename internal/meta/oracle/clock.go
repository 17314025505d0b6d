package oracle

import (
	"time"

	"tessel/internal/protocol"
)

const (
	// slowClockDivisor is the fraction of the elapsed time by which a lead over the wall clock shrinks.
	slowClockDivisor = 8
	// minWallClockStep is above the error with which a process reads the wall clock and the monotonic clock together.
	minWallClockStep = time.Millisecond
)

// databaseClock follows the leader's wall clock, but never goes back. While it is ahead, it advances at 7/8 of the
// monotonic clock's rate: locks still expire after the wall clock was set back, and the difference shrinks.
// It looks at the wall clock only in synchronize, so it steps nowhere else.
type databaseClock struct {
	// anchor is a reading of this clock at anchorTime, and wall one of the wall clock at wallTime.
	anchor, wall         protocol.Timestamp
	anchorTime, wallTime time.Time
}

func (c *databaseClock) read(now time.Time) protocol.Timestamp {
	elapsed := max(now.Sub(c.anchorTime), 0)
	return max(c.readWallClock(now), c.anchor.AddPrecisely(elapsed-elapsed/slowClockDivisor))
}

// readWallClock continues the last step of the wall clock by the monotonic clock.
func (c *databaseClock) readWallClock(now time.Time) protocol.Timestamp {
	return c.wall.AddPrecisely(max(now.Sub(c.wallTime), 0))
}

// synchronize takes the wall clock's reading at now, and advances the clock to at least lowerBound.
func (c *databaseClock) synchronize(wall, lowerBound protocol.Timestamp, now time.Time) (hasWallClockStepped bool) {
	c.anchor, c.anchorTime = max(c.read(now), lowerBound), now
	hasWallClockStepped = wall.Sub(c.readWallClock(now)).Abs() > minWallClockStep
	if hasWallClockStepped {
		c.wall, c.wallTime = wall, now
	}
	return hasWallClockStepped
}
