package replication

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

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
	} else if awaited := r.recovery.ListAwaited(); len(awaited) > 0 && !r.hasLiveLeaderLocked() {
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
	w.nextWarnings = nextWarnings
	h.metrics.waitingReplicas.Set(float64(total))
}
