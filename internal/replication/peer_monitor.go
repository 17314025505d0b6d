package replication

import (
	"context"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/replication/liveness"
)

// This file connects the host to package liveness.

// callScope is the lifetime of the calls that start between two suspicions of a peer.
type callScope struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// renewCallScope cancels the calls to the peer that are in flight.
func (p *peer) renewCallScope() {
	ctx, cancel := context.WithCancel(p.host.ctx)
	if previous := p.scope.Swap(&callScope{ctx, cancel}); previous != nil {
		previous.cancel()
	}
}

// newCallContext returns a context that ends after timeout, or when the peer becomes suspected.
func (p *peer) newCallContext(timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(p.scope.Load().ctx, timeout)
}

// isDiskSlow reports whether a sync of p, or of this node if p is nil, is overdue.
func (h *Host) isDiskSlow(p *peer) bool {
	if p == nil {
		return h.liveness.IsDiskSlow()
	}
	return p.liveness.IsDiskSlow()
}

// isLinkSlow reports whether p, or this node if p is nil, has a far higher latency than its peers.
func (h *Host) isLinkSlow(p *peer) bool {
	if p == nil {
		return h.liveness.IsLinkSlow()
	}
	return p.liveness.IsLinkSlow()
}

// isResponsive reports whether p, or this node if p is nil, can be expected to acknowledge an entry soon.
func (h *Host) isResponsive(p *peer) bool { return p.isLive() && !h.isDiskSlow(p) && !h.isLinkSlow(p) }

func (h *Host) handleHeartbeat(heartbeat *protocol.PeerHeartbeat) {
	if protocol.NodeID(heartbeat.ToNodeId) != h.config.NodeID {
		return
	}
	p := h.peers.getPeer(protocol.NodeID(heartbeat.FromNodeId))
	p.learnedAddress.Store(&heartbeat.FromAddress)
	h.receiveEnvelopes(p, heartbeat.Envelopes)
	p.liveness.RecordHeartbeat(heartbeat, h.getTick(), time.Since(h.startTime))
}

// checkPeers runs on the ticker, at the tick that was due at due.
func (h *Host) checkPeers(now tick, due time.Time) {
	sample := liveness.Sample{
		Now: now, Due: due, Delay: time.Since(due), SyncTicks: h.logWriter.getSyncTicks(now), ReplicaLagTicks: now - tick(h.lastReplicaTick.Load()),
	}
	peers := h.peers.listPeers()
	for _, p := range peers {
		if sample.IsAnyPeerLinkSlow = sample.IsAnyPeerLinkSlow || h.isLinkSlow(p); p.isLive() && p.regionCount.Load() > 0 {
			sample.Links = append(sample.Links, p.liveness.GetLink())
		}
	}
	round := h.liveness.Advance(sample)
	if !round.SendsHeartbeats {
		h.logWriter.nonEmpty.Notify() // The next heartbeats carry the acknowledgements of background entries.
	}
	if round.HasLinkChanged {
		h.config.Logger.Warn("the node's latency to its peers has changed", "is_slow", round.IsLinkSlow, "latency", round.Latency)
	}
	if round.HandsOverLeaderships {
		h.handOverLeaderships()
	}
	for _, p := range peers {
		h.checkPeer(p, &round)
	}
}

func (h *Host) checkPeer(p *peer, round *liveness.Round) {
	verdict := p.liveness.Check(round, p.regionCount.Load() > 0)
	if p.liveness.NeedsFence() != p.liveness.IsFenced.Load() && h.config.RecordDiskCounter != nil {
		h.isFenceChangeDue.Notify()
	}
	if verdict.HasChanged || verdict.HasRestarted {
		h.config.Logger.Info("peer changed", "peer_node_id", p.nodeID, "is_live", p.isLive(), "has_restarted", verdict.HasRestarted)
		if verdict.HasChanged && !p.isLive() {
			h.metrics.suspicions.Inc()
			p.renewCallScope()
		}
		h.peerChanges.push(peerChange{p, verdict.HasRestarted})
	}
	if heartbeat := verdict.Heartbeat; heartbeat != nil {
		if address := p.getAddress(); address != "" {
			heartbeat.FromNodeId, heartbeat.ToNodeId, heartbeat.FromAddress = uint64(h.config.NodeID), uint64(p.nodeID), h.config.Address
			heartbeat.Incarnation, heartbeat.SendTime, heartbeat.Envelopes = h.incarnation, int64(time.Since(h.startTime)), p.takeBackgroundEnvelopes()
			protocol.PeerHeartbeats.Send(h.config.Client, address, heartbeat)
		}
	}
}

// peerChange means that a peer has become live or suspected, or has restarted.
type peerChange struct {
	peer         *peer
	hasRestarted bool
}

// handlePeerChange wakes the replica if it has to react to a change of the peer's liveness.
func (r *Replica) handlePeerChange(p *peer, hasRestarted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped {
		return
	}
	if r.isLeader() {
		if m := r.findMemberOnPeer(p); m != nil && p.isLive() {
			r.requestHeartbeatLocked(m)
		}
	} else if r.leader != nil && r.leader.peer == p {
		r.wakeLocked()
		if hasRestarted {
			r.forgetLeaderLocked()
		}
	}
}
