package replication

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"tessel/internal/protocol"
)

// describeWait tells an operator why the replicas at waitingAddress wait for nodeID, and how to end that.
func (h *Host) describeWait(waitingAddress string, nodeID protocol.NodeID) string {
	name := cmp.Or(h.peers.getPeer(nodeID).getAddress(), strconv.FormatUint(uint64(nodeID), 10))
	return fmt.Sprintf("waits for node %s, which may have the only copy of acknowledged writes, because node %s has restarted "+
		"with no proof that its disk is current; start the node, or run 'tessel node abandon %[1]s' to resume without those writes",
		name, waitingAddress)
}

// describeWaitLocked returns "" unless the replica cannot vote before an unreachable node returns.
func (r *Replica) describeWaitLocked() string {
	if r.isStopped {
		return "" // Its successor may own the recovery.
	} else if awaited := r.recovery.listAwaited(); len(awaited) > 0 && !r.hasLiveLeaderLocked() {
		return fmt.Sprintf("region %d %s", r.regionID, r.host.describeWait(r.host.config.Address, awaited[0]))
	}
	return ""
}

// DescribeWait returns Status.WaitReason, or on a leader that lacks a quorum the reason of a waiting voter, or "".
func (r *Replica) DescribeWait() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isLeader() || r.hasLiveQuorumLocked() {
		return r.describeWaitLocked()
	}
	waiting := slices.IndexFunc(r.members, func(m *member) bool { return m.isVoter() && m.isWaiting && m.peer.isLive() })
	awaited := slices.IndexFunc(r.members, func(m *member) bool { return m.isVoter() && !m.peer.isLive() })
	if waiting < 0 || awaited < 0 {
		return ""
	}
	return fmt.Sprintf("region %d %s", r.regionID, r.host.describeWait(r.members[waiting].peer.getAddress(), r.members[awaited].nodeID))
}

// waitReporter is the ticker's state for the metric and the log of waiting replicas.
type waitReporter struct {
	// nextWarnings holds the tick of the next warning about each awaited node.
	nextWarnings map[protocol.NodeID]tick
	diskCheck    sync.Once
}

// reportWaits takes the number of replicas that wait for each node.
func (w *waitReporter) reportWaits(h *Host, now tick, waitingCounts map[protocol.NodeID]int) {
	total, nextWarnings := 0, make(map[protocol.NodeID]tick, len(waitingCounts))
	for nodeID, count := range waitingCounts {
		if total, nextWarnings[nodeID] = total+count, w.nextWarnings[nodeID]; now >= nextWarnings[nodeID] {
			nextWarnings[nodeID] = now + stuckWarningTicks
			h.config.Logger.Warn("replicas wait for an unreachable voter", "replica_count", count, "peer_node_id", nodeID, "reason", "each "+h.describeWait(h.config.Address, nodeID))
		}
	}
	if total > 0 {
		// The gateways may restart, and forget their marks, before the node is replaced.
		w.diskCheck.Do(func() { h.startTask(h.checkForLostSyncs) })
	}
	w.nextWarnings = nextWarnings
	h.metrics.waitingReplicas.Set(float64(total))
}

// handleAbandonPeer lasts until the peer's next heartbeat, or the end of the process.
func (h *Host) handleAbandonPeer(ctx context.Context, request *protocol.AbandonPeerRequest) (*protocol.AbandonPeerResponse, error) {
	response := &protocol.AbandonPeerResponse{}
	for _, p := range h.peers.listPeers() {
		if request.Peer != strconv.FormatUint(uint64(p.nodeID), 10) && (request.Peer == "" || request.Peer != p.getAddress()) {
			continue
		} else if p.isLive() {
			response.IsLive = response.IsLive || p.regionCount.Load() > 0
			continue
		}
		var resumedIDs []protocol.RegionID
		for _, r := range h.index.listReplicas() {
			r.mutex.Lock()
			if !r.isStopped && slices.Contains(r.recovery.listAwaited(), p.nodeID) {
				resumedIDs = append(resumedIDs, r.regionID)
			}
			r.mutex.Unlock()
		}
		p.liveness.isAbandoned.Store(true)
		// The meta group's members follow from its addresses.
		if h.config.HasRoutingTable {
			regionIDs, err := h.removeAbandonedVoter(ctx, p)
			if err != nil {
				return nil, err
			}
			resumedIDs = append(resumedIDs, regionIDs...)
		}
		slices.Sort(resumedIDs)
		response.ReplicaCount += uint64(len(slices.Compact(resumedIDs)))
		h.config.Logger.Warn("an operator has abandoned a peer", "peer_node_id", p.nodeID, "replica_count", response.ReplicaCount)
	}
	return response, nil
}
