package replication

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A leader that stalls for less than the timeout of the failure detector must not delay reads. A data barrier then passes
// between two followers, as package readindex describes. A full barrier needs a leader, so it may replace that of its region.

// minStalledLeaderTicks is the least duration of a term whose leader a barrier replaces. It bounds the elections in an overload.
const minStalledLeaderTicks = 5

// reportLastIndexLocked returns the replica's readindex.Answer.LastIndex for a reader in readerTerm.
func (r *Replica) reportLastIndexLocked(readerTerm uint64) uint64 {
	if r.isStopped || getTimeline(readerTerm) != getTimeline(r.term) || !r.recovery.MayVoteFor(r.log.GetLastPosition()) {
		return 0
	}
	return r.log.GetLastIndex()
}

// mayInferCommitLocked reports whether another follower can take the place of the leader for w.
func (r *Replica) mayInferCommitLocked(w *barrierWait) bool {
	return w.MayCompare() && r.isFollowingLocked(r.role)
}

// isFollowingLocked reports whether role is that of a follower, which may have asked in vain to replace a stalled leader.
func (r *Replica) isFollowingLocked(role raft.StateType) bool {
	return role == raft.StateFollower || role == raft.StatePreCandidate && r.election.stalledLeader != nil
}

// endsInTermLocked reports whether the replica and its last entry are of term, and it has no reason to doubt its log.
func (r *Replica) endsInTermLocked(term uint64) bool {
	return r.term == term && r.log.GetLastPosition().Term == term && r.recovery == nil && !r.isStopped
}

// isLogSyncedLocked returns readindex.Answer.IsSynced for a reader in term.
func (r *Replica) isLogSyncedLocked(term uint64) bool {
	isSynced := r.pendingWriteCount <= r.inbox.countCompletions()
	if !isSynced {
		r.host.logWriter.nonEmpty.Notify() // A background write would wait for the next urgent one.
	}
	return isSynced && r.endsInTermLocked(term)
}

// mayAcknowledge reports whether the synced entries of this node and of p may count toward one commit. A restart
// after a fence assumes that none have since.
func (p *peer) mayAcknowledge() bool {
	return !p.liveness.isFenced.Load() && !p.host.isAbandoned(p.nodeID)
}

// commitAsFollowerLocked takes a result of readindex.Wait.InferCommit, and reports whether the entry is committed.
func (r *Replica) commitAsFollowerLocked(index uint64) bool {
	status, unapplied := r.raft.BasicStatus(), r.log.ListCachedAfter(r.appliedIndex)
	if !r.isFollowingLocked(status.RaftState) || status.GetTerm() != r.term || r.log.GetPosition(index).Term != r.term || unapplied == nil {
		return false
	}
	changesRegion := func(entry *raftpb.Entry) bool {
		return isConfChange(entry) || len(entry.Data) > 0 && entry.Data[0] != commandsFormat
	}
	if slices.ContainsFunc(unapplied[:index-r.appliedIndex], changesRegion) {
		return false
	}
	if leader := r.election.stalledLeader; leader != nil {
		status.Lead = leader.replicaID
	}
	heartbeat := r.newLocalMessage(raftpb.MsgHeartbeat, status.Lead, r.term)
	*heartbeat.Commit = index
	r.stepLocalLocked(heartbeat)
	r.schedule()
	return true
}

// forwardEntriesLocked sends the entries after lastIndex to another follower in term, as a copy of an append of the
// leader. An entry that only one follower has may be acknowledged, so neither can pass a barrier until both have it.
func (r *Replica) forwardEntriesLocked(receiver *member, term, lastIndex uint64, output *dispatcher) {
	leader, entries := cmp.Or(r.findBarrierLeaderLocked(), r.election.stalledLeader), r.log.ListCachedAfter(lastIndex)
	// With a last entry of the current term, the whole log is a prefix of the leader's.
	if receiver == nil || leader == nil || leader == receiver || !r.isFollowingLocked(r.role) || !r.endsInTermLocked(term) ||
		entries == nil || r.log.EstimateSizeAfter(lastIndex) > maxAppendSize {
		return
	}
	message := newMessage(messageValues{
		messageType: raftpb.MsgApp, from: leader.replicaID, to: receiver.replicaID, term: term, index: lastIndex, logTerm: r.log.GetPosition(lastIndex).Term,
		// Without this, the receiver could be several changes of the membership behind its log.
		commit: r.commitIndex,
	})
	message.Entries = entries
	output.send(&envelope{kind: forwardedAppend, regionID: r.regionID, epoch: r.epoch, truncationIndex: r.truncationIndex, message: message, peer: receiver.peer})
}

// replaceStalledLeaderLocked asks for pre-votes, which only the voters grant that have given up on the leader too. It is
// repeated while the barrier waits, because the first request may reach them just before they do.
func (r *Replica) replaceStalledLeaderLocked() {
	status := r.raft.BasicStatus()
	hasNoVote := status.GetTerm() == r.term && (status.RaftState == raft.StateFollower || status.RaftState == raft.StatePreCandidate)
	isOldTerm := tick(r.election.schedule.GetVoteTick()) == 0 || r.host.getTick() >= tick(r.election.schedule.GetVoteTick())+minStalledLeaderTicks
	if !hasNoVote || !isOldTerm || r.isStopped || r.recovery != nil || !r.isFitToLeadLocked() || !r.mayCampaignLocked() {
		return
	}
	leader := cmp.Or(r.leader, r.election.stalledLeader)
	r.forgetLeaderLocked()
	r.restartCampaignLocked()
	r.election.stalledLeader = leader
}

// handleLostElectionLocked covers a stalled leader that has resumed, and sent an entry to the other voter, between the
// pre-vote and the vote. The region then has no leader. Another pre-vote makes a voter with a longer log campaign at once.
func (r *Replica) handleLostElectionLocked() {
	if r.election.stalledLeader != nil {
		r.restartCampaignLocked()
	}
}

func (r *Replica) restartCampaignLocked() {
	output := dispatcher{host: r.host}
	defer output.flush()
	r.election.reset()
	r.campaignLocked(&output)
}
