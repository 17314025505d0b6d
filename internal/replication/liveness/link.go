package liveness

import (
	"slices"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/replication/ticks"
)

// A node on a slow link still answers heartbeats, but each commit and each barrier of the regions that
// it leads waits for it, and so does nearly every large scan. A node's latency is the round trip to its
// nearest peer, which no other slow node affects. If that is far above the latencies that its peers
// report, it hands over its leaderships. A slow network or an overload everywhere changes nothing.

const (
	// A node is slow above slowLatencyFactor times its peers' median latency, plus slowLatencyMargin.
	slowLatencyFactor = 3
	slowLatencyMargin = 40 * time.Millisecond
	// It must be so for slowLatencyTicks in a row.
	slowLatencyTicks = 6
	// SlowLatencyHoldTicks is how much longer it then counts as slow.
	SlowLatencyHoldTicks = 100
	// loadedLatencyTicks replaces slowLatencyTicks with Node.LoadFollowsLeader. A busy node's queues drain
	// within that time, while a slow link delays every heartbeat.
	loadedLatencyTicks = 50
	// loadedHandOverTicks is how long such a group then keeps its new leader. If that is slow as well, the
	// cause is the load, and each further handover would only add the cost of moving the clients.
	loadedHandOverTicks = 6000
	// handOverTicks is the interval at which a slow node looks for leaderships.
	handOverTicks = 3
)

// Link measures the round trip to a peer with its heartbeats.
type Link struct {
	// clockOffset is the send time of the peer's last heartbeat minus the local time of its arrival.
	clockOffset time.Duration
	// roundTrip is 0 until it is measured. peerLatency is the peer's own latency.
	roundTrip, peerLatency time.Duration
}

func (l *Link) recordHeartbeat(heartbeat *protocol.PeerHeartbeat, now time.Duration) {
	l.clockOffset, l.peerLatency = time.Duration(heartbeat.SendTime)-now, time.Duration(heartbeat.Latency)
	if heartbeat.ClockOffset != 0 {
		// The clocks' difference cancels in the sum of the two offsets.
		l.roundTrip = max(-l.clockOffset-time.Duration(heartbeat.ClockOffset), 1)
	}
}

type linkDetector struct {
	// slowTicks counts the consecutive ticks with a high latency.
	slowTicks, holdDeadline ticks.Tick
	// handOverTick is the earliest tick at which the node may become slow.
	handOverTick ticks.Tick
}

// advance returns the node's latency, and whether it counts as slow.
func (d *linkDetector) advance(sample Sample, wasSlow, loadFollowsLeader bool) (latency time.Duration, isSlow bool) {
	var roundTrips, peerLatencies []time.Duration
	for _, link := range sample.Links {
		if link.roundTrip > 0 {
			roundTrips, peerLatencies = append(roundTrips, link.roundTrip), append(peerLatencies, link.peerLatency)
		}
	}
	if len(roundTrips) > 0 {
		latency = slices.Min(roundTrips)
	}
	slices.Sort(peerLatencies)
	now, requiredTicks := sample.Now, ticks.Tick(slowLatencyTicks)
	if loadFollowsLeader {
		if requiredTicks = loadedLatencyTicks; wasSlow || sample.IsAnyPeerLinkSlow {
			d.handOverTick = now + loadedHandOverTicks
		}
	}
	if d.slowTicks++; len(roundTrips) < 2 || latency <= slowLatencyFactor*peerLatencies[len(peerLatencies)/2]+slowLatencyMargin {
		d.slowTicks = 0
	} else if d.slowTicks >= requiredTicks && (now >= d.handOverTick || wasSlow) {
		d.holdDeadline = now + SlowLatencyHoldTicks
	}
	return latency, now < d.holdDeadline
}
