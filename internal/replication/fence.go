package replication

import (
	"tessel/internal/liveness"
	"tessel/internal/protocol"
)

// A store fences a peer that has long been silent: it drops the peer's Raft messages, and records that on its
// disk. After a power loss, its replicas then need no report from that peer. See package recovery.

// restoreFences makes the peers that the last run had fenced stay so until they send a heartbeat.
func (h *Host) restoreFences(nodeIDs []uint64) {
	for _, nodeID := range nodeIDs {
		l := &h.peers.getPeer(protocol.NodeID(nodeID)).liveness
		l.heartbeats = liveness.NewFencedHeartbeats()
		l.needsFence.Store(true)
		l.isFenced.Store(true)
		l.isSuspected.Store(true)
	}
}

// runFences makes isFenced follow needsFence for each peer.
func (h *Host) runFences() {
	for h.isFenceChangeDue.Wait(h.ctx) {
		var fencedIDs []uint64
		var returned []*peer
		hasNewFence := false
		for _, p := range h.peers.listPeers() {
			if p.liveness.needsFence.Load() {
				fencedIDs = append(fencedIDs, uint64(p.nodeID))
				hasNewFence = !p.liveness.isFenced.Swap(true) || hasNewFence
			} else if p.liveness.isFenced.Load() {
				returned = append(returned, p)
			}
		}
		if hasNewFence {
			// A step that has taken a message of the peer queues its writes before it releases the mutex.
			for _, r := range h.index.listReplicas() {
				r.Status()
			}
		}
		h.disk.SetFencedNodes(fencedIDs)
		// After an error, the next tick repeats the attempt.
		if h.logWriter.sync(h.ctx) == nil && len(returned) > 0 && h.config.RecordDiskCounter(h.ctx) == nil {
			for _, p := range returned {
				p.liveness.isFenced.Store(false)
			}
		}
	}
}

// ListReturnedPeers returns the addresses of the peers whose fence ends with the next call of Config.RecordDiskCounter.
func (h *Host) ListReturnedPeers() (addresses []string) {
	for _, p := range h.peers.listPeers() {
		if p.liveness.isFenced.Load() && !p.liveness.needsFence.Load() {
			addresses = append(addresses, p.getAddress())
		}
	}
	return addresses
}
