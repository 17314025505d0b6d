package liveness

import (
	"time"

	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

// pingBackoff is the pause between the pings of a failed peer that no call waits for. It doubles, so
// that many routers cannot keep an overloaded store down.
var pingBackoff = timeutil.Backoff{Min: timeouts.StoreMonitorInterval / 2, Max: 2 * time.Second}

// Pings watches a peer by its responses. It pings one that has failed, or whose calls have had no response for a whole
// timeouts.StoreMonitorInterval. The peer has failed from a ping that fails to one that succeeds, which the caller records.
type Pings struct {
	isPinging           bool
	silentIntervalCount int
	// hadCalls is set if calls were in flight at the previous tick.
	hadCalls bool
	// backoff is 0 unless the last ping has failed. nextTime is then the earliest time of the next.
	backoff  time.Duration
	nextTime time.Time
}

// Peer is what Pings.Tick asks about the peer. A router has thousands, so it asks only what the state needs.
type Peer interface {
	// IsSuspected is the verdict of Heartbeats, if the node has one.
	IsSuspected() bool
	// TakeDemand reports whether work has waited for the failed peer since the last call.
	TakeDemand() bool
}

// Interval is what has happened since the previous tick.
type Interval struct {
	HasResponded, HasCalls, HasFailed bool
}

// IsPinging reports whether Tick has returned SendPing since the last FinishPing.
func (p *Pings) IsPinging() bool { return p.isPinging }

// IsOverdue reports whether the ping in flight is late enough to give up if one of the peer's regions elects another leader.
func (p *Pings) IsOverdue() bool {
	return p.silentIntervalCount >= timeouts.DeposedStoreSilenceIntervalCount
}

// FinishPing precedes the first Tick after the end of a ping.
func (p *Pings) FinishPing(now time.Time, hasFailed bool) {
	backoff := pingBackoff.GetNextDelay(p.backoff)
	if *p = (Pings{}); hasFailed {
		p.backoff, p.nextTime = backoff, now.Add(timeutil.ApplyJitter(backoff))
	}
}

// Tick follows each interval.
func (p *Pings) Tick(now time.Time, interval Interval, peer Peer) (action Action) {
	switch isSilent := !interval.HasResponded && interval.HasCalls; {
	case p.isPinging && interval.HasResponded:
		p.silentIntervalCount = 0
	case p.isPinging:
		// A peer that has failed gets the full time again, so that a slow one can recover.
		if p.silentIntervalCount++; p.silentIntervalCount >= timeouts.StoreSilenceIntervalCount || !interval.HasFailed && peer.IsSuspected() {
			action = GiveUp
		}
	case isSilent || interval.HasFailed && (peer.TakeDemand() || !now.Before(p.nextTime)):
		if isSilent && p.hadCalls && !interval.HasFailed {
			p.silentIntervalCount = 1 // The peer has had a whole interval to answer a call.
		}
		p.isPinging, action = true, SendPing
	}
	p.hadCalls = interval.HasCalls
	return action
}
