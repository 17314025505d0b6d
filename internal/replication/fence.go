package replication

import "tessel/internal/protocol"

// A store fences a peer that has long been silent: it drops the peer's Raft messages, and records that on its
// disk. After a power loss, its replicas then need no report from that peer. See package recovery.

// restoreFences makes the peers that the last run had fenced stay so until they send a heartbeat.
func (h *Host) restoreFences() {
	for _, nodeID := range h.disk.state.FencedNodeIds {
		h.peers.getPeer(protocol.NodeID(nodeID)).liveness.RestoreFence()
	}
}

// runFences makes IsFenced follow NeedsFence for each peer.
func (h *Host) runFences() {
	for h.isFenceChangeDue.Wait(h.ctx) {
		var fencedIDs []uint64
		var returned []*peer
		hasNewFence := false
		for _, p := range h.peers.listPeers() {
			if p.liveness.NeedsFence() {
				fencedIDs = append(fencedIDs, uint64(p.nodeID))
				hasNewFence = !p.liveness.IsFenced.Swap(true) || hasNewFence
			} else if p.liveness.IsFenced.Load() {
				returned = append(returned, p)
			}
		}
		if hasNewFence {
			// A step that has taken a message of the peer queues its writes before it releases the mutex.
			for _, r := range h.index.listReplicas() {
				r.Status()
			}
		}
		h.logWriter.write(func(*logWriter) { h.disk.state.FencedNodeIds = fencedIDs }, logCompletion{})
		// After an error, the next tick repeats the attempt.
		if h.logWriter.sync(h.ctx) == nil && len(returned) > 0 && h.config.RecordDiskCounter(h.ctx) == nil {
			for _, p := range returned {
				p.liveness.IsFenced.Store(false)
			}
		}
	}
}
