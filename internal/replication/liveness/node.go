package liveness

import (
	"sync/atomic"
	"time"

	"tessel/internal/replication/ticks"
	"tessel/internal/timeouts"
)

const (
	// DiskProbeTicks is the interval of the synced write that detects a stalled disk.
	DiskProbeTicks = 5
	// slowSyncTicks is the duration of a sync after which busy regions replace this node as their leader.
	slowSyncTicks = 5
	// successorTicks is the time that this takes, or in which the peers report that their disks are slow too.
	successorTicks = 3
	// DiskStallTicks is the duration of a sync after which the node tells its peers to replace it.
	DiskStallTicks = 20
)

// Node is the local node's view of its own health. Only one goroutine may call Advance.
type Node struct {
	// LoadFollowsLeader means that most of the node's load goes to whichever node leads. High latency is then
	// weak evidence of a slow link.
	LoadFollowsLeader bool

	isDiskSlow, isLinkSlow atomic.Bool
	// slowSyncStart is the tick at which isDiskSlow was set, while it is.
	slowSyncStart atomic.Int64
	// recentDelay is a decaying maximum of how late this node's ticks ran. When the machine is saturated,
	// heartbeats are late by similar amounts, and suspecting their senders would only add elections.
	recentDelay, previousDelay time.Duration
	lastHeartbeat              ticks.Tick
	link                       linkDetector
}

// Sample is what the host has measured at one tick.
type Sample struct {
	Now ticks.Tick
	// Due is when the tick should have run, and Delay how much later it did.
	Due   time.Time
	Delay time.Duration
	// SyncTicks is the duration of the sync in progress, and ReplicaLagTicks the time since all replicas were ticked.
	SyncTicks, ReplicaLagTicks ticks.Tick
	// Links are those to the live peers that share a region.
	Links             []Link
	IsAnyPeerLinkSlow bool
}

// Round is the result of one tick for the node.
type Round struct {
	SendsHeartbeats bool
	// Latency is the round trip to the nearest peer, or 0.
	Latency                    time.Duration
	IsLinkSlow, HasLinkChanged bool
	// HandsOverLeaderships is set at intervals while the link is slow.
	HandsOverLeaderships bool

	now, timeout          ticks.Tick
	isDiskSlow, isStalled bool
}

// IsDiskSlow reports whether the current sync is overdue.
func (n *Node) IsDiskSlow() bool { return n.isDiskSlow.Load() }

// IsLinkSlow reports whether the node's latency is far above its peers'.
func (n *Node) IsLinkSlow() bool { return n.isLinkSlow.Load() }

// IsSuccessorDue reports whether the disk has been slow for so long that busy regions have elected other leaders.
func (n *Node) IsSuccessorDue(now ticks.Tick) bool {
	return n.IsDiskSlow() && now >= ticks.Tick(n.slowSyncStart.Load())+successorTicks
}

// Advance takes one tick.
func (n *Node) Advance(sample Sample) Round {
	now := sample.Now
	round := Round{now: now, timeout: n.updateTimeout(sample.Delay)}
	round.isStalled = sample.SyncTicks > DiskStallTicks || sample.ReplicaLagTicks > DiskStallTicks+timeouts.MaxGraceTicks
	round.isDiskSlow = sample.SyncTicks > slowSyncTicks+round.timeout-timeouts.SuspicionTicks
	if !n.IsDiskSlow() {
		n.slowSyncStart.Store(int64(now))
	}
	hasDiskChanged := n.isDiskSlow.Swap(round.isDiskSlow) != round.isDiskSlow
	// The wall clock aligns the heartbeats of all nodes.
	isAligned := sample.Due.UnixNano()/int64(ticks.Interval)%timeouts.PeerHeartbeatTicks == 0
	if round.SendsHeartbeats = hasDiskChanged || isAligned || now-n.lastHeartbeat >= timeouts.PeerHeartbeatTicks; round.SendsHeartbeats {
		n.lastHeartbeat = now
	}
	round.Latency, round.IsLinkSlow = n.link.advance(sample, n.IsLinkSlow(), n.LoadFollowsLeader)
	round.HasLinkChanged = n.isLinkSlow.Swap(round.IsLinkSlow) != round.IsLinkSlow
	round.HandsOverLeaderships = round.IsLinkSlow && now%handOverTicks == 0
	return round
}

// updateTimeout returns the silence after which a peer is suspected, given how late this tick ran.
// One late tick is a pause of the process, and extends nothing.
func (n *Node) updateTimeout(delay time.Duration) ticks.Tick {
	n.recentDelay = max(min(delay, n.previousDelay, time.Second), n.recentDelay-n.recentDelay/32)
	n.previousDelay = delay
	return timeouts.SuspicionTicks + min(ticks.Tick(8*n.recentDelay/ticks.Interval), timeouts.MaxGraceTicks)
}
