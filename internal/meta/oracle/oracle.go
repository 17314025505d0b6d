// Package oracle allocates the timestamps of one term of the meta leader. It does no I/O and reads no clock.
//
// It allocates only below a limit that its caller has replicated, and starts at the limit of the earlier terms. So
// timestamps increase across leaders, whatever their wall clocks do. The caller confirms its term for each request.
package oracle

import (
	"errors"
	"sync"
	"time"

	"tessel/internal/protocol"
)

const (
	// ReservationWindow is how far the replicated limit is ahead of the oracle's clock. A new leader
	// starts at the limit, so a window near the time of a failover keeps timestamps near the wall clock.
	ReservationWindow = 750 * time.Millisecond
	// ReservationInterval separates the calls of PlanLimit.
	ReservationInterval = 250 * time.Millisecond
	// reserveHeadroom is the end of the reservation that the oracle's clock does not enter. At a
	// microsecond or two each, it serves over 50,000 requests while a slow disk delays the next reservation.
	reserveHeadroom = 100 * time.Millisecond
)

var errReservationExhausted = errors.New("the oracle has used all timestamps that it has reserved")

// Oracle allocates the timestamps of one term.
type Oracle struct {
	mutex sync.Mutex
	// next <= limit, except after SkipPast. limit is at most the replicated limit, and next at least that of all earlier terms.
	next, limit protocol.Timestamp
	clock       databaseClock
	// steadyTS is GetTimestampsResponse.SteadyTimestamp.
	steadyTS protocol.Timestamp
	// lastTime is the latest time that a caller has passed. Callers read it before they get the mutex.
	lastTime       time.Time
	getClockOffset func() time.Duration
}

// New returns an oracle that allocates nothing before RaiseLimit. getClockOffset, if not nil, shifts its wall clock.
func New(previousLimit protocol.Timestamp, now time.Time, getClockOffset func() time.Duration) *Oracle {
	return &Oracle{next: previousLimit, limit: previousLimit, clock: databaseClock{anchorTime: now, wallTime: now}, getClockOffset: getClockOffset}
}

// advanceTime returns now, unless an earlier caller has passed a later time. The mutex is held.
func (o *Oracle) advanceTime(now time.Time) time.Time {
	if now.After(o.lastTime) {
		o.lastTime = now
	}
	return o.lastTime
}

// Allocate returns the first of count consecutive timestamps, and steadyTS. The first one starts a microsecond.
func (o *Oracle) Allocate(count uint32, now time.Time) (first, steadyTS protocol.Timestamp, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now = o.advanceTime(now)
	first = max(o.next, min(o.clock.read(now), o.limit.Add(-reserveHeadroom)))
	first = protocol.NewReadTimestamp((first - 1).Time()) + 1
	if first+protocol.Timestamp(count) > o.limit {
		return 0, 0, errReservationExhausted
	}
	o.next = first + protocol.Timestamp(count)
	if wall := o.clock.readWallClock(now); first < wall || o.next > wall.AddPrecisely(protocol.MaxSteadyLead) {
		o.steadyTS = o.next
	}
	return first, o.steadyTS, nil
}

// HasPassed reports whether the oracle allocates only timestamps above timestamp.
func (o *Oracle) HasPassed(timestamp protocol.Timestamp) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return timestamp < o.next
}

// SkipPast makes HasPassed true of timestamp and of the oracle's clock, and returns the later of the two.
func (o *Oracle) SkipPast(timestamp protocol.Timestamp, now time.Time) protocol.Timestamp {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	skipped := max(timestamp, o.clock.read(now))
	o.next = max(o.next, skipped+1)
	return skipped
}

// PlanLimit returns the limit to replicate next.
func (o *Oracle) PlanLimit(now time.Time) protocol.Timestamp {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now = o.advanceTime(now)
	wall := now
	if o.getClockOffset != nil {
		wall = wall.Add(o.getClockOffset())
	}
	if o.clock.synchronize(protocol.NewTimestamp(wall), o.next, now) {
		o.steadyTS = o.next
	}
	return o.clock.read(now).Add(ReservationWindow)
}

// RaiseLimit lets the oracle allocate below limit, which has been replicated.
func (o *Oracle) RaiseLimit(limit protocol.Timestamp) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.limit = max(o.limit, limit)
}
