package replication

import "tessel/internal/timeutil"

// An empty disk at a peer's address does not prove that the peer's earlier disk is gone. So before a store without a
// proof skips that peer, it looks for evidence that its own disk is old.
//
// Each Raft message carries the sender's protocol.SyncMark. A store passes on its peers' marks to meta in its
// heartbeats, and to the gateway in the response to each write. A disk is old if it ends a run before such a mark,
// or if the current run has yet to reach one: that is from a later run, which a meta group on old disks has lost too.

const lostSyncRetryDelay = 5 * tickInterval

func (p *peer) raiseSyncMark(mark uint64) { raiseValue(&p.syncMark, mark) }

// ListSyncMarks returns the last protocol.SyncMark of this node and of those that share a region with it, by node ID.
func (h *Host) ListSyncMarks() map[uint64]uint64 {
	marks := map[uint64]uint64{uint64(h.config.NodeID): h.disk.syncMark.Load()}
	for _, p := range h.peers.listPeers() {
		if mark := p.syncMark.Load(); mark != 0 && p.regionCount.Load() > 0 {
			marks[uint64(p.nodeID)] = mark
		}
	}
	return marks
}

func (h *Host) hasMarksToCheck() bool {
	return h.config.FindLostSyncs != nil && len(h.disk.state.UnprovenMarks) > 0
}

// maySkipReplacedPeer is false until a check, which the first call starts, has found no lost sync.
func (h *Host) maySkipReplacedPeer(p *peer) bool {
	p.replacementCheck.Do(func() {
		h.startTask(func() {
			h.checkForLostSyncs()
			p.isReplacementChecked.Store(h.ctx.Err() == nil)
		})
	})
	return p.isReplacementChecked.Load() && !h.disk.isKnownOld.Load()
}

// checkForLostSyncs returns when a lost sync is found, all gateways have answered, or the host closes.
func (h *Host) checkForLostSyncs() {
	for isPending := h.hasMarksToCheck(); isPending; isPending = timeutil.Sleep(h.ctx, lostSyncRetryDelay) {
		response, err := h.config.FindLostSyncs(h.ctx, h.disk.state.UnprovenMarks)
		isFound := response.GetIsFound() || response.GetHighestMark() > h.disk.syncMark.Load()
		if isFound && !h.disk.isKnownOld.Swap(true) {
			h.config.Logger.Warn("another node has seen a sync that this disk lacks, so its replicas skip no replaced voter")
		}
		if err == nil && (isFound || !response.IsIncomplete) {
			return
		}
	}
}
