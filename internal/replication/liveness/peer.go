// Package liveness is the failure detector between the nodes that share a region. It performs no I/O.
//
// On each tick the host calls Node.Advance and then Peer.Check for each peer, and sends the heartbeats that the
// results ask for. A peer is live if heartbeats flow in both directions and its disk completes syncs.
//
// Detection is per pair of nodes, not per region, so that an idle region needs no timer and no message.
// Liveness affects only progress, never safety.
package liveness

import (
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/replication/ticks"
	"tessel/internal/timeouts"
)

// ReplyTicks is how long a node sends heartbeats to a peer that asked for them.
const ReplyTicks = 50

// Peer is the state of another node. It is safe for concurrent use, and its questions take no lock.
type Peer struct {
	isSuspected atomic.Bool
	// isDiskSlow and isLinkSlow are as of the last heartbeat.
	isDiskSlow, isLinkSlow atomic.Bool
	needsFence             atomic.Bool
	// IsFenced is set while the host drops the peer's Raft messages. The host makes it follow NeedsFence.
	// A fenced peer is suspected.
	IsFenced atomic.Bool
	// IsAbandoned is set by an operator's command, and cleared by the peer's next heartbeat.
	IsAbandoned atomic.Bool

	mutex sync.Mutex
	// silentTicks counts the ticks in which a heartbeat was expected, since the last one.
	silentTicks ticks.Tick
	// replyDeadline is the tick until which the peer expects heartbeats, and watchDeadline the same for this node.
	replyDeadline, watchDeadline ticks.Tick
	incarnation                  uint64
	hasRestarted, isUnusable     bool
	link                         Link
}

// IsSuspected is as of the last Check.
func (p *Peer) IsSuspected() bool { return p.isSuspected.Load() }

// IsDiskSlow reports whether a sync of the peer is overdue.
func (p *Peer) IsDiskSlow() bool { return p.isDiskSlow.Load() }

// IsLinkSlow reports whether the peer has a far higher latency than its own peers.
func (p *Peer) IsLinkSlow() bool { return p.isLinkSlow.Load() }

// NeedsFence reports whether the peer has been silent for over timeouts.FenceTicks.
func (p *Peer) NeedsFence() bool { return p.needsFence.Load() }

// GetLink returns the last measurement of the link.
func (p *Peer) GetLink() Link {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.link
}

// RestoreFence continues the fence of an earlier run, until the peer sends a heartbeat.
func (p *Peer) RestoreFence() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.silentTicks = timeouts.FenceTicks + 1
	p.needsFence.Store(true)
	p.IsFenced.Store(true)
	p.isSuspected.Store(true)
}

// Watch monitors the peer for ReplyTicks, as if it shared a region.
func (p *Peer) Watch(now ticks.Tick) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.watchDeadline = now + ReplyTicks
}

// RecordHeartbeat takes a heartbeat that arrived when the local monotonic clock showed uptime.
func (p *Peer) RecordHeartbeat(heartbeat *protocol.PeerHeartbeat, now ticks.Tick, uptime time.Duration) {
	p.isDiskSlow.Store(heartbeat.IsDiskSlow)
	p.isLinkSlow.Store(heartbeat.IsLinkSlow)
	p.IsAbandoned.Store(false)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.link.recordHeartbeat(heartbeat, uptime)
	p.hasRestarted = p.hasRestarted || p.incarnation != 0 && p.incarnation != heartbeat.Incarnation
	p.silentTicks, p.incarnation, p.isUnusable = 0, heartbeat.Incarnation, !heartbeat.IsUsable
	if heartbeat.ExpectsHeartbeats {
		p.replyDeadline = now + ReplyTicks
	}
}

// Verdict is the result of one tick for one peer.
type Verdict struct {
	// HasChanged refers to IsSuspected. Both are false unless the node expects the peer's heartbeats.
	HasChanged, HasRestarted bool
	// Heartbeat, if not nil, is to be sent. It lacks the nodes' identities and the send time.
	Heartbeat *protocol.PeerHeartbeat
}

// Check advances the peer by one tick.
func (p *Peer) Check(round *Round, sharesRegion bool) Verdict {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	expectsHeartbeats, wasSuspected := sharesRegion || round.now < p.watchDeadline, p.IsSuspected()
	isMonitored := expectsHeartbeats || round.now < p.replyDeadline
	if p.silentTicks++; !isMonitored {
		p.silentTicks, p.isUnusable, p.link = 0, false, Link{}
		p.isDiskSlow.Store(false)
		p.isLinkSlow.Store(false)
	}
	// A longer timeout does not clear a suspicion; only a heartbeat does.
	isSilent := p.silentTicks > round.timeout || wasSuspected && p.silentTicks > timeouts.SuspicionTicks || p.IsFenced.Load()
	p.needsFence.Store(p.silentTicks > timeouts.FenceTicks)
	p.isSuspected.Store(isSilent || p.isUnusable)
	hasChanged := p.IsSuspected() != wasSuspected
	verdict := Verdict{HasChanged: expectsHeartbeats && hasChanged, HasRestarted: expectsHeartbeats && p.hasRestarted}
	if p.hasRestarted = false; isMonitored && (hasChanged || round.SendsHeartbeats) {
		verdict.Heartbeat = &protocol.PeerHeartbeat{
			IsUsable:          !isSilent && !round.isStalled,
			ExpectsHeartbeats: expectsHeartbeats,
			IsDiskSlow:        round.isDiskSlow,
			ClockOffset:       int64(p.link.clockOffset),
			Latency:           int64(round.Latency),
			IsLinkSlow:        round.IsLinkSlow,
		}
	}
	return verdict
}
