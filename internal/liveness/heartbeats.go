package liveness

import (
	"time"

	"tessel/internal/timeouts"
)

// Heartbeats watches a peer that sends heartbeats. The zero value trusts it.
type Heartbeats struct {
	// silentTickCount counts the ticks in which a heartbeat was expected, since the last one.
	silentTickCount int64
	// trafficTickCount is silentTickCount at the peer's last message of another kind, or 0.
	trafficTickCount int64
	incarnation      uint64
	// hasRestarted is set until the next Tick. isUnusable is as of the last heartbeat, and isSuspected as of the last Tick.
	hasRestarted, isUnusable, isSuspected bool
}

// Verdict is the result of Heartbeats.Tick.
type Verdict struct {
	// IsSilent means that the peer's messages do not arrive. It is then suspected, as it is if it reports itself unusable.
	IsSilent, IsSuspected bool
	// HasChanged is set if IsSuspected differs from the previous verdict, and HasRestarted if the peer's incarnation does.
	HasChanged, HasRestarted bool
	// NeedsFence is set after a silence of timeouts.FenceTicks.
	NeedsFence bool
}

// NewFencedHeartbeats returns the state of a peer that an earlier run of this node has fenced.
func NewFencedHeartbeats() Heartbeats {
	return Heartbeats{silentTickCount: timeouts.FenceTicks + 1, isSuspected: true}
}

// Record takes a heartbeat. isUsable is false if the peer does not hear this node, or if its disk has stalled.
func (h *Heartbeats) Record(incarnation uint64, isUsable bool) {
	h.hasRestarted = h.hasRestarted || h.incarnation != 0 && h.incarnation != incarnation
	h.silentTickCount, h.trafficTickCount, h.incarnation, h.isUnusable = 0, 0, incarnation, !isUsable
}

// RecordTraffic precedes a Tick if other messages of the peer have arrived since the last one. They use another connection, so
// the heartbeats are merely late. Such messages postpone a suspicion by up to timeouts.MaxGraceTicks, and end none.
func (h *Heartbeats) RecordTraffic() { h.trafficTickCount = h.silentTickCount }

// Tick follows each timeouts.ReplicationTick. isMonitored is set if the peer is to send heartbeats, and isFenced while
// the caller drops its Raft messages. timeoutTicks is about the result of Grace.UpdateTimeout.
func (h *Heartbeats) Tick(isMonitored, isFenced bool, timeoutTicks int64) Verdict {
	if h.silentTickCount++; !isMonitored {
		h.silentTickCount, h.trafficTickCount, h.isUnusable = 0, 0, false
	}
	// The last heartbeat may precede a failure by a whole interval, so traffic within that interval postpones nothing.
	timeoutTicks = min(timeoutTicks+max(h.trafficTickCount-timeouts.PeerHeartbeatTicks, 0), timeouts.SuspicionTicks+timeouts.MaxGraceTicks)
	// A longer timeout does not clear a suspicion; only a heartbeat does.
	isSilent := h.silentTickCount > timeoutTicks || h.isSuspected && h.silentTickCount > timeouts.SuspicionTicks || isFenced
	verdict := Verdict{IsSilent: isSilent, IsSuspected: isSilent || h.isUnusable, HasRestarted: h.hasRestarted, NeedsFence: h.silentTickCount > timeouts.FenceTicks}
	verdict.HasChanged = verdict.IsSuspected != h.isSuspected
	h.isSuspected, h.hasRestarted = verdict.IsSuspected, false
	return verdict
}

// Grace extends the timeout of Heartbeats on a node whose own ticks run late. When its machine is saturated,
// heartbeats are late by similar amounts, and suspecting their senders would only add elections.
type Grace struct {
	// recentDelay is a decaying maximum of the delays.
	recentDelay, previousDelay time.Duration
}

// UpdateTimeout returns the silence in ticks after which a peer is suspected, given how late this tick ran.
// One late tick is a pause of the process, and extends nothing.
func (g *Grace) UpdateTimeout(delay time.Duration) int64 {
	g.recentDelay = max(min(delay, g.previousDelay, time.Second), g.recentDelay-g.recentDelay/32)
	g.previousDelay = delay
	return timeouts.SuspicionTicks + min(int64(8*g.recentDelay/timeouts.ReplicationTick), timeouts.MaxGraceTicks)
}
