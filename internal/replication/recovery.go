package replication

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
	"tessel/internal/replication/recovery"
)

// This file connects a replica to its recovery.Recovery.

func (p logPosition) export() recovery.Position {
	return recovery.Position{Term: p.term, Index: p.index}
}

// newRecovery returns nil if state is nil. Otherwise it adds the record that a restart resumes from to batch.
func (h *Host) newRecovery(batch *pebble.Batch, regionID protocol.RegionID, state *protocol.RecoveryState) *recovery.Recovery {
	if state != nil {
		putRecord(batch, makeRecoveryKey(regionID), state)
	}
	return recovery.New(h.config.NodeID, state)
}

func (r *Replica) getRecoveryInputLocked() recovery.Input {
	return recovery.Input{Region: r.state.Region, Term: r.term, Last: r.log.getLastPosition().export(), GetPeerState: r.host.getPeerState}
}

func (h *Host) getPeerState(nodeID protocol.NodeID) recovery.PeerState {
	switch p := h.peers.getPeer(nodeID); {
	case p.isLive():
		return recovery.Live
	case p.liveness.IsAbandoned.Load():
		return recovery.Abandoned
	case h.config.IsReplaced != nil && h.config.IsReplaced(nodeID):
		return recovery.Replaced
	default:
		return recovery.Silent
	}
}

// advanceRecoveryLocked runs on a worker, just before Raft's next Ready.
func (r *Replica) advanceRecoveryLocked() {
	if r.recovery == nil {
		return
	}
	adoption := r.recovery.Advance(r.getRecoveryInputLocked())
	if adoption.Term == 0 {
		return
	} else if recovery.GetTimeline(adoption.Term) > recovery.GetTimeline(r.term) {
		r.host.config.Logger.Warn("region resumes without a lost or abandoned voter", "region_id", r.regionID, "term", adoption.Term)
	}
	r.stepLocalLocked(r.getAdapter().forgeAbstention(adoption.Term))
	if leader := r.findSender(adoption.Leader.GetReplicaId()); leader != nil {
		r.stepLocalLocked(r.getAdapter().forgeLeaderContact(leader.replicaID, adoption.Term))
		r.timers.lastContact = r.host.getTick()
	}
}

// completeRecoveryLocked runs after a Ready, so that the deletion of the record follows the adopted term in the log writer.
func (r *Replica) completeRecoveryLocked() {
	if r.recovery != nil && !r.isStopped && r.recovery.HasRegained(r.log.getPosition(r.appliedIndex).export()) {
		r.recovery = nil
		r.writeLocked(func(w *logWriter) { deleteRecoveryRecord(w.batch, r.regionID) }, logCompletion{isPassive: true})
	}
}

// tickRecoveryLocked asks for the reports that the replica lacks, or that have blocked a campaign.
func (r *Replica) tickRecoveryLocked(round *tickRound) {
	if r.recovery == nil || !r.recovery.IsWaiting() && (r.hasLiveLeaderLocked() || !r.election.HasFailedCampaign() && r.hasLiveQuorumLocked()) {
		return
	}
	round.output.schedule(r)
	nodeIDs := r.recovery.ListNodesToAsk(r.getRecoveryInputLocked())
	// If no known member has the newest descriptor, a newer member gets in touch.
	if outsider := r.outsider; outsider != nil && r.recovery.IsWaiting() {
		nodeIDs = append(nodeIDs, outsider.nodeID)
	}
	for _, nodeID := range nodeIDs {
		p := r.host.peers.getPeer(nodeID)
		if report := r.findInventoryReportLocked(p); report != nil {
			r.addReportLocked(p, report)
		}
		round.unreported[p] = append(round.unreported[p], r)
	}
	if awaited := r.recovery.ListAwaited(); len(awaited) > 0 {
		round.waitingCounts[awaited[0]]++
	}
}

func (r *Replica) addReportLocked(p *peer, report *protocol.LogPositionReport) {
	r.recovery.AddReport(p.nodeID, report)
	if protocol.ReplicaID(report.MinReplicaId) == mergedTombstone {
		r.startRemovalLocked(true, report.Term)
	} else if report.Region.GetEpoch() > r.state.Region.Epoch && report.Region.FindReplica(r.host.config.NodeID).ID() != r.replicaID {
		r.startRemovalLocked(false, report.Term)
	}
}

// isLogElectableLocked reports whether this replica may vote for a log that ends at position.
func (r *Replica) isLogElectableLocked(position logPosition) bool {
	return r.recovery.MayVoteFor(position.export())
}

// deriveChildRecoveryState returns nil unless the child of the split at position may have existed on a lost disk state.
func (r *Replica) deriveChildRecoveryState(childID protocol.RegionID, position logPosition) *protocol.RecoveryState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.host.disk.mayHaveLostReplica(childID) && r.recovery.MayHaveApplied(position.export()) {
		return r.recovery.State
	}
	return nil
}

// detectLostEntriesLocked reports whether a heartbeat shows that the leader counts entries that this
// replica may no longer have. Raft cannot lower a follower's match index within a term, so the replica
// moves to the next term, which makes the leader step down.
func (r *Replica) detectLostEntriesLocked(heartbeat *raftpb.Message) bool {
	commitIndex := heartbeat.GetCommit()
	isLost := commitIndex > r.log.lastIndex ||
		r.recovery != nil && commitIndex > r.commitIndex && r.log.getLastPosition().term != heartbeat.GetTerm() &&
			commitIndex > r.raft.BasicStatus().GetCommit()
	if isLost {
		r.host.config.Logger.Warn("leader counts log entries that this replica may have lost",
			"region_id", r.regionID, "leader_commit_index", commitIndex, "last_index", r.log.lastIndex)
		r.stepLocalLocked(r.getAdapter().forgeTermRaise(heartbeat.GetTerm() + 1))
	}
	return isLost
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
