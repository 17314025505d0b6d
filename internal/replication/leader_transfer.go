package replication

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"tessel/internal/protocol"
)

const transferTimeout = 2 * time.Second

// TransferLeader makes the voter on node target the leader, and waits until this node sees it lead.
// This node must be the leader or the target.
func (h *Host) TransferLeader(ctx context.Context, regionID protocol.RegionID, target protocol.NodeID) error {
	r := h.GetReplica(regionID)
	if r == nil {
		return newNotFoundError(regionID)
	}
	start, nextRequest := time.Now(), tick(0)
	return r.waitUntil(ctx, func() (bool, error) {
		transferee := r.findMember(r.state.Region.FindReplica(target).GetReplicaId())
		switch {
		case r.leader != nil && r.leader == transferee:
			return true, nil
		case !transferee.isVoter() || !h.isResponsive(transferee.peer):
			return false, newUnavailableError(regionID, fmt.Sprintf("node %d has no responsive voter", target))
		case time.Since(start) > transferTimeout:
			return false, newUnavailableError(regionID, fmt.Sprintf("node %d did not take over the leadership", target))
		case r.leader == nil && nextRequest > 0:
			return false, nil
		case !r.isLeader() && transferee.peer != nil && !r.election.isDesignated:
			return false, newNotLeaderError(regionID)
		case r.leader != nil && h.getTick() >= nextRequest:
			nextRequest = h.getTick() + 1
			r.transferLeaderLocked(transferee)
		}
		return false, nil
	})
}

// transferLeaderLocked starts a transfer on the leader. On a follower, Raft forwards the request.
func (r *Replica) transferLeaderLocked(transferee *member) {
	if r.isLeader() {
		// Proposals wait during a transfer, so a replica that is far behind does not get one.
		if !r.host.isResponsive(transferee.peer) || !r.isCaughtUpLocked(transferee.replicaID, maxInflightSize) {
			r.requestHeartbeatLocked(transferee)
			return
		}
		r.timers.transferee = transferee
	}
	r.wakeLocked()
	r.raft.TransferLeader(transferee.replicaID)
	r.schedule()
}

// tickTransferLocked notices the end of a transfer, and aborts one to a node that has failed.
func (r *Replica) tickTransferLocked() {
	t := &r.timers
	if t.transferee != nil && !r.host.isResponsive(t.transferee.peer) {
		r.raft.TransferLeader(uint64(r.replicaID))
	}
	if t.transferee != nil && r.raft.BasicStatus().LeadTransferee == raft.None {
		t.transferee = nil
	}
}

// acceptTimeoutNowLocked defers the leader's request to campaign while committed entries are unapplied,
// because Raft drops it if a membership change is among them.
func (r *Replica) acceptTimeoutNowLocked(message *raftpb.Message) bool {
	r.election.deferredTimeoutNow = message
	r.resumeTimeoutNowLocked()
	return false
}

func (r *Replica) resumeTimeoutNowLocked() {
	message := r.election.deferredTimeoutNow
	if message != nil && r.appliedIndex >= r.raft.BasicStatus().GetCommit() {
		r.election.deferredTimeoutNow = nil
		if r.isLogElectableLocked(r.log.GetLastPosition()) {
			r.stepLocalLocked(message)
		}
	}
}

// chooseSuccessorLocked returns the responsive, remaining voter with the longest log, or nil. It prefers those that reach the oracle.
func (r *Replica) chooseSuccessorLocked() (successor *member) {
	var bestRank uint64
	r.raft.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		m := r.findMember(replicaID)
		if m.peer == nil || !r.host.isResponsive(m.peer) || m.role != roleVoter && m.role != roleIncoming {
			return
		}
		if rank := encodeBool(!m.peer.liveness.isOracleUnreachable.Load())<<63 | progress.Match; rank >= bestRank {
			successor, bestRank = m, rank
		}
	})
	return successor
}
