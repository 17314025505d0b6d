package metaclient

import (
	"time"

	"tessel/internal/protocol"
)

// The oracle's timestamps are the database's clock. A time is exact if it is that of a timestamp which was requested after
// the moment in question. A transaction that sends nothing to the oracle before its commit estimates such a time from
// earlier responses instead, and the response with its commit timestamp then confirms or refutes the estimate.

const (
	// maxDriftDivisor is the fraction by which the monotonic clocks of two nodes may differ in rate.
	maxDriftDivisor = 1000
	// minSteadyDuration keeps the transactions from making estimates that an unsteady clock would refute.
	minSteadyDuration = 250 * time.Millisecond
)

// clockSample is a timestamp at a moment of this node's monotonic clock.
type clockSample struct {
	timestamp protocol.Timestamp
	localTime time.Time
}

// extrapolate returns the most that a steady clock shows at localTime, if it showed at most s.timestamp at s.localTime.
func (s clockSample) extrapolate(localTime time.Time) time.Time {
	elapsed := localTime.Sub(s.localTime)
	return s.timestamp.Time().Add(elapsed + elapsed.Abs()/maxDriftDivisor)
}

// clockState is what the oracle's responses tell of its clock. It is immutable.
type clockState struct {
	// last is the latest timestamp, at the arrival of its response.
	last clockSample
	// bound is, among the timestamps from steadyTS on, the one whose request took the least time to reach the oracle, at its departure.
	bound clockSample
	// steadyTS is the highest GetTimestampsResponse.SteadyTimestamp.
	steadyTS protocol.Timestamp
}

func (s clockState) addResponse(response *protocol.GetTimestampsResponse, requestTime, now time.Time) *clockState {
	first := protocol.Timestamp(response.FirstTimestamp)
	s.steadyTS = max(s.steadyTS, protocol.Timestamp(response.SteadyTimestamp))
	if s.hasBound() && first.Time().After(s.bound.extrapolate(now).Add(protocol.MaxSteadyLead)) {
		// This node's monotonic clock has stopped, or is too slow.
		s.steadyTS = max(s.steadyTS, first)
	}
	if !s.hasBound() || first.Time().Before(s.bound.extrapolate(requestTime)) {
		s.bound = clockSample{timestamp: first, localTime: requestTime}
	}
	if first > s.last.timestamp {
		s.last = clockSample{timestamp: first, localTime: now}
	}
	return &s
}

func (s clockState) hasBound() bool { return s.bound.timestamp >= max(s.steadyTS, 1) }

// TimeEstimate is a time of the database's clock that nobody may see before ConfirmsEstimate has accepted it.
type TimeEstimate struct {
	Time time.Time
	// basisTS is the timestamp from which Time is extrapolated.
	basisTS protocol.Timestamp
}

// EstimateTime returns the current time without a request, or nil if the clock has just stepped or is not steady.
func (c *Client) EstimateTime() *TimeEstimate {
	state := c.timestamps.clock.Load()
	if state == nil || !state.hasBound() || state.last.timestamp.Sub(state.steadyTS) < minSteadyDuration {
		return nil
	}
	return &TimeEstimate{Time: state.bound.extrapolate(time.Now()).Add(protocol.MaxSteadyLead).Truncate(time.Microsecond), basisTS: state.bound.timestamp}
}

// ConfirmsEstimate reports whether a read at estimate.Time covers each timestamp that was issued before the estimate, and none
// that is requested from now on. laterTS is a timestamp that this client has requested after the estimate.
func (c *Client) ConfirmsEstimate(estimate *TimeEstimate, laterTS protocol.Timestamp) bool {
	return c.timestamps.clock.Load().steadyTS <= estimate.basisTS && !estimate.Time.After(laterTS.Time())
}

// ConvertLocalTime returns about what the database's clock shows at localTime, a recent result of time.Now. It is for monitoring.
func (c *Client) ConvertLocalTime(localTime time.Time) time.Time {
	if state := c.timestamps.clock.Load(); state != nil {
		// Errs on the early side, so that now() is not before the start of its own statement.
		return state.last.timestamp.Time().Truncate(time.Millisecond).Add(localTime.Sub(state.last.localTime))
	}
	return localTime
}

// GetClockOffset returns how far the database's clock is ahead of this node's wall clock, or 0 before the first timestamp.
// Its error is about the shortest recent delay of a request to the oracle.
func (c *Client) GetClockOffset() time.Duration {
	state, now := c.timestamps.clock.Load(), time.Now()
	if state == nil {
		return 0
	}
	return state.bound.timestamp.Time().Add(now.Sub(state.bound.localTime)).Sub(now)
}
