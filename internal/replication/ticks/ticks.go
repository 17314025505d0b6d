// Package ticks has the unit of time of package replication and its state machines.
package ticks

import (
	"math"

	"tessel/internal/timeouts"
)

// Tick is a time or a duration in units of Interval. A node that is paused or starved of CPU skips
// ticks, so its timeouts do not all expire when it resumes.
type Tick int64

const (
	// Interval is the time between two ticks.
	Interval = timeouts.ReplicationTick
	// Never is after every tick.
	Never = Tick(math.MaxInt64)
)
