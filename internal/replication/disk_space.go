package replication

import "tessel/internal/protocol"

// GetDiskSpace returns the latest sample of this node or of a live peer, or nil. The caller must not change it.
func (h *Host) GetDiskSpace(nodeID protocol.NodeID) *protocol.DiskSpace {
	if nodeID != h.config.NodeID {
		if p := h.peers.getPeer(nodeID); p.isLive() {
			return p.diskSpace.Load()
		}
	} else if h.config.GetDiskSpace != nil {
		return h.config.GetDiskSpace()
	}
	return nil
}
