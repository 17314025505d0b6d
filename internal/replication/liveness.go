package replication

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/liveness"
	"tessel/internal/protocol"
	"tessel/internal/timeouts"
)

const (
	peerHeartbeatTicks = timeouts.PeerHeartbeatTicks
	// suspicionTicks is the silence after which a peer is suspected, on a node that is not overloaded.
	suspicionTicks = timeouts.SuspicionTicks
	// maxGraceTicks bounds the time that is added to suspicionTicks on an overloaded node.
	maxGraceTicks = timeouts.MaxGraceTicks
	// diskProbeTicks is the time without a sync after which a synced write detects a stalled disk.
	diskProbeTicks = 5
	// slowSyncTicks is the duration of a sync after which busy regions replace this node as their leader.
	slowSyncTicks = 5
	// successorTicks is the time that this takes, or in which the peers report that their disks are slow too.
	successorTicks = 3
	// diskStallTicks is the duration of a sync after which the node tells its peers to replace it.
	diskStallTicks = 20
	// replyTicks is how long a node sends heartbeats to a peer that asked for them.
	replyTicks = 50
)

// peerLiveness publishes what is known of one peer. A peer is live if heartbeats flow in both directions
// and its disk completes syncs.
type peerLiveness struct {
	// isSuspected is written by the ticker.
	isSuspected atomic.Bool
	// hasTraffic is set by a Raft batch from the peer, and cleared by the ticker.
	hasTraffic atomic.Bool
	// These are as of the peer's last heartbeat.
	isDiskSlow, isLinkSlow, isOracleUnreachable atomic.Bool
	lastSyncDuration                            atomic.Int64
	// isFenced is set while the host drops the peer's Raft messages, and follows needsFence. A fenced peer is suspected.
	isFenced, needsFence atomic.Bool
	// scope bounds the calls to the peer. The ticker replaces it when the peer becomes suspected.
	scope atomic.Pointer[callScope]

	// reportDeadline is the tick until which the peer is monitored even if it shares no region, as for a recovery.
	reportDeadline atomic.Int64

	mutex      sync.Mutex
	heartbeats liveness.Heartbeats
	// replyDeadline is the tick until which the peer expects heartbeats.
	replyDeadline tick
	link          linkLatency
}

// callScope is the lifetime of the calls that start between two suspicions of a peer.
type callScope struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// renewCallScope cancels the calls to the peer that are in flight.
func (p *peer) renewCallScope() {
	ctx, cancel := context.WithCancel(p.host.ctx)
	if previous := p.liveness.scope.Swap(&callScope{ctx, cancel}); previous != nil {
		previous.cancel()
	}
}

// newCallContext returns a context that ends after timeout, or when the peer becomes suspected.
func (p *peer) newCallContext(timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(p.liveness.scope.Load().ctx, timeout)
}

// isDiskSlow reports whether a sync of p, or of this node if p is nil, is overdue.
func (h *Host) isDiskSlow(p *peer) bool {
	if p == nil {
		return h.hasSlowSync.Load()
	}
	return p.liveness.isDiskSlow.Load()
}

// isResponsive reports whether p, or this node if p is nil, can be expected to acknowledge an entry soon.
func (h *Host) isResponsive(p *peer) bool { return p.isLive() && !h.isDiskSlow(p) && !h.isLinkSlow(p) }

func (h *Host) handleHeartbeat(heartbeat *protocol.PeerHeartbeat) {
	if protocol.NodeID(heartbeat.ToNodeId) != h.config.NodeID || h.isAbandoned(protocol.NodeID(heartbeat.FromNodeId)) {
		return
	}
	p := h.peers.getPeer(protocol.NodeID(heartbeat.FromNodeId))
	p.learnedAddress.Store(&heartbeat.FromAddress)
	p.diskSpace.Store(heartbeat.DiskSpace)
	h.disk.RaiseHighestTimestamp(protocol.Timestamp(heartbeat.HighestTimestamp))
	output := dispatcher{host: h}
	h.receiveEnvelopes(p, heartbeat.Envelopes, &output)
	output.flush() // A wait for the mutex of a replica must not delay the next heartbeat.
	p.prefetchReports()
	l := &p.liveness
	l.isDiskSlow.Store(heartbeat.IsDiskSlow)
	l.lastSyncDuration.Store(heartbeat.LastSyncDuration)
	l.isLinkSlow.Store(heartbeat.IsLinkSlow)
	l.isOracleUnreachable.Store(heartbeat.IsOracleUnreachable)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.link.recordHeartbeat(heartbeat, time.Since(h.startTime))
	l.heartbeats.Record(heartbeat.Incarnation, heartbeat.IsUsable)
	if heartbeat.ExpectsHeartbeats {
		l.replyDeadline = h.getTick() + replyTicks
	}
}

// failureDetector is the ticker's state for liveness.
type failureDetector struct {
	host          *Host
	grace         liveness.Grace
	lastHeartbeat tick
	// isSyncDue is set from a tick without heartbeats until the ticker starts a sync.
	isSyncDue bool
	latencyDetector
}

func (d *failureDetector) checkPeers(now tick, due time.Time) {
	h, delay := d.host, time.Since(due)
	timeout := tick(d.grace.UpdateTimeout(delay))
	// On an exhausted disk, the log may still sync into its preallocated blocks while every other write waits.
	hasSlowSync := h.logWriter.getSyncTicks(now) > slowSyncTicks+timeout-suspicionTicks || h.GetDiskSpace(h.config.NodeID).IsExhausted()
	if !h.hasSlowSync.Load() {
		h.slowSyncStart.Store(int64(now))
	}
	hasDiskChanged := h.hasSlowSync.Swap(hasSlowSync) != hasSlowSync
	if hasDiskChanged || due.UnixNano()/int64(tickInterval)%peerHeartbeatTicks == 0 || now-d.lastHeartbeat >= peerHeartbeatTicks {
		d.lastHeartbeat = now
	} else {
		d.isSyncDue = true // The next heartbeats carry the acknowledgements of background entries.
	}
	if d.isSyncDue && !h.logWriter.isBusy(now) {
		d.isSyncDue = false
		h.logWriter.nonEmpty.Notify()
	}
	d.checkLatency(h, now)
	if h.config.SendsHeartbeatEachTick {
		timeout -= peerHeartbeatTicks - 1
	}
	for _, p := range h.peers.listPeers() {
		d.checkPeer(p, now, timeout)
	}
}

func (d *failureDetector) checkPeer(p *peer, now, timeout tick) {
	h, l := d.host, &p.liveness
	sharesRegion := p.regionCount.Load() > 0 || now < tick(l.reportDeadline.Load())
	l.mutex.Lock()
	isMonitored := sharesRegion || now < l.replyDeadline
	if !isMonitored {
		l.isDiskSlow.Store(false)
		l.lastSyncDuration.Store(0)
		l.isLinkSlow.Store(false)
		l.link = linkLatency{}
	}
	if l.hasTraffic.Swap(false) {
		l.heartbeats.RecordTraffic()
	}
	verdict := l.heartbeats.Tick(isMonitored, l.isFenced.Load(), int64(timeout))
	l.needsFence.Store(verdict.NeedsFence)
	clockOffset := l.link.clockOffset
	l.mutex.Unlock()

	if l.needsFence.Load() != l.isFenced.Load() && h.config.RecordDiskCounter != nil {
		h.isFenceChangeDue.Notify()
	}
	l.isSuspected.Store(verdict.IsSuspected)
	if sharesRegion && (verdict.HasChanged || verdict.HasRestarted) {
		h.config.Logger.Info("peer changed", "peer_node_id", p.nodeID, "is_live", !verdict.IsSuspected, "has_restarted", verdict.HasRestarted)
		if verdict.HasChanged && verdict.IsSuspected {
			h.metrics.suspicions.Inc()
			p.renewCallScope()
		}
		h.peerChanges.push(peerChange{p, verdict.HasRestarted})
	}
	if address := p.getAddress(); address != "" && isMonitored && (verdict.HasChanged || now == d.lastHeartbeat || h.config.SendsHeartbeatEachTick) {
		protocol.PeerHeartbeats.Send(h.config.Client, address, &protocol.PeerHeartbeat{
			FromNodeId:          uint64(h.config.NodeID),
			ToNodeId:            uint64(p.nodeID),
			FromAddress:         h.config.Address,
			Incarnation:         h.incarnation,
			IsUsable:            !verdict.IsSilent && !h.isStalled(now),
			ExpectsHeartbeats:   sharesRegion,
			Envelopes:           p.takeBackgroundEnvelopes(),
			HighestTimestamp:    uint64(h.GetHighestTimestamp()),
			DiskSpace:           h.GetDiskSpace(h.config.NodeID),
			IsDiskSlow:          h.isDiskSlow(nil),
			LastSyncDuration:    int64(h.getLastSyncDuration(nil)),
			SendTime:            int64(time.Since(h.startTime)),
			ClockOffset:         int64(clockOffset),
			Latency:             int64(d.latency),
			IsLinkSlow:          h.isLinkSlow(nil),
			IsOracleUnreachable: h.isOracleUnreachable(now),
		})
	}
}

// isStalled reports whether the node's syncs or the ticks of its replicas have stopped.
func (h *Host) isStalled(now tick) bool {
	return h.logWriter.isStalled(now) || now-tick(h.lastReplicaTick.Load()) > diskStallTicks+maxGraceTicks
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
