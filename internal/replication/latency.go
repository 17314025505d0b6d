package replication

import (
	"slices"
	"time"

	"tessel/internal/protocol"
)

// A node on a slow link still answers heartbeats, but each commit and each barrier of the regions that
// it leads waits for it, and so does nearly every large scan. A node's latency is the round trip to its
// nearest peer, which no other slow node affects. If that is far above the latencies that its peers
// report, it hands over its leaderships. A slow network or an overload everywhere changes nothing.

const (
	// A node is slow above slowLatencyFactor times its peers' median latency, plus slowLatencyMargin.
	slowLatencyFactor = 3
	slowLatencyMargin = 40 * time.Millisecond
	// It must be so for slowLatencyTicks in a row, and then counts as slow for slowLatencyHoldTicks longer.
	slowLatencyTicks     = 6
	slowLatencyHoldTicks = 100
	// loadedLatencyTicks replaces slowLatencyTicks with Config.LoadFollowsLeader. A busy node's queues drain
	// within that time, while a slow link delays every heartbeat.
	loadedLatencyTicks = 50
	// loadedHandOverTicks is how long such a group then keeps its new leader. If that is slow as well, the
	// cause is the load, and each further handover would only add the cost of moving the clients.
	loadedHandOverTicks = 6000
	// handOverTicks is the interval at which a slow node looks for leaderships.
	handOverTicks = 3
)

// linkLatency measures the round trip to a peer with its heartbeats. peerLiveness.mutex guards it.
type linkLatency struct {
	// clockOffset is the send time of the peer's last heartbeat minus the local time of its arrival.
	clockOffset time.Duration
	// roundTrip is 0 until it is measured. peerLatency is the peer's own latency.
	roundTrip, peerLatency time.Duration
}

func (l *linkLatency) recordHeartbeat(heartbeat *protocol.PeerHeartbeat, now time.Duration) {
	l.clockOffset, l.peerLatency = time.Duration(heartbeat.SendTime)-now, time.Duration(heartbeat.Latency)
	if heartbeat.ClockOffset != 0 {
		// The clocks' difference cancels in the sum of the two offsets.
		l.roundTrip = max(-l.clockOffset-time.Duration(heartbeat.ClockOffset), 1)
	}
}

// latencyDetector is the ticker's state for the node's own latency.
type latencyDetector struct {
	latency time.Duration
	// slowTicks counts the consecutive ticks with a high latency.
	slowTicks, holdDeadline tick
	// handOverTick is the earliest tick at which the node may become slow.
	handOverTick tick
}

func (d *latencyDetector) checkLatency(h *Host, now tick) {
	var roundTrips, peerLatencies []time.Duration
	isAnySlow := h.isLinkSlow(nil)
	for _, p := range h.peers.listPeers() {
		isAnySlow = isAnySlow || h.isLinkSlow(p)
		p.liveness.mutex.Lock()
		if link := p.liveness.link; link.roundTrip > 0 && p.isLive() && p.regionCount.Load() > 0 {
			roundTrips, peerLatencies = append(roundTrips, link.roundTrip), append(peerLatencies, link.peerLatency)
		}
		p.liveness.mutex.Unlock()
	}
	d.latency = 0
	if len(roundTrips) > 0 {
		d.latency = slices.Min(roundTrips)
	}
	slices.Sort(peerLatencies)
	requiredTicks := tick(slowLatencyTicks)
	if h.config.LoadFollowsLeader {
		if requiredTicks = loadedLatencyTicks; isAnySlow {
			d.handOverTick = now + loadedHandOverTicks
		}
	}
	if d.slowTicks++; len(roundTrips) < 2 || d.latency <= slowLatencyFactor*peerLatencies[len(peerLatencies)/2]+slowLatencyMargin {
		d.slowTicks = 0
	} else if d.slowTicks >= requiredTicks && (now >= d.handOverTick || h.isLinkSlow(nil)) {
		d.holdDeadline = now + slowLatencyHoldTicks
	}
	isSlow := now < d.holdDeadline
	if h.hasSlowLink.Swap(isSlow) != isSlow {
		h.config.Logger.Warn("the node's latency to its peers has changed", "is_slow", isSlow, "latency", d.latency)
	}
	if isSlow && now%handOverTicks == 0 {
		h.handOverLeaderships(false)
	}
}

// isLinkSlow reports whether p, or this node if p is nil, has a far higher latency than its peers.
func (h *Host) isLinkSlow(p *peer) bool {
	if p == nil {
		return h.hasSlowLink.Load()
	}
	return p.liveness.isLinkSlow.Load()
}

// IsSlow reports whether this node's link or disk keeps it from taking leaderships.
func (h *Host) IsSlow() bool { return !h.isResponsive(nil) }

func (p *peer) getRoundTrip() time.Duration {
	p.liveness.mutex.Lock()
	defer p.liveness.mutex.Unlock()
	return p.liveness.link.roundTrip
}

// handOverLeaderships, with needsOracle, skips the regions in which no successor reaches the oracle.
func (h *Host) handOverLeaderships(needsOracle bool) {
	budget := tickBudget
	for _, r := range h.index.listReplicas() {
		r.mutex.Lock()
		if r.isLeader() && !r.isStopped && r.timers.transferee == nil && budget > 0 {
			if successor := r.chooseSuccessorLocked(); successor != nil && (!needsOracle || !successor.peer.liveness.isOracleUnreachable.Load()) {
				r.transferLeaderLocked(successor)
				budget--
			}
		}
		r.mutex.Unlock()
	}
}
