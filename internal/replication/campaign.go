package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/replication/election"
	"tessel/internal/timeouts"
)

// This file connects a replica to its election.State.

func (r *Replica) hasLiveLeaderLocked() bool {
	if r.isLeader() {
		return r.hasLiveQuorumLocked()
	}
	return r.leader != nil && r.leader.peer.isLive() && !r.isDiskStragglerLocked(r.leader.peer) &&
		(r.timers.isIdle || r.host.getTick()-r.timers.lastContact < timeouts.LeaderSilenceTicks)
}

// isDiskStragglerLocked reports whether the disk of p, or the local one if p is nil, is slow while those of
// a live quorum are not. If most disks are slow, a change of leader would not help.
func (r *Replica) isDiskStragglerLocked(p *peer) bool {
	if !r.host.isDiskSlow(p) {
		return false
	}
	var responsive memberSet
	for _, m := range r.members {
		if r.host.isResponsive(m.peer) {
			responsive |= m.bit
		}
	}
	return r.voters.isQuorum(responsive)
}

func (r *Replica) forgetLeaderLocked() {
	if !r.isLeader() {
		_ = r.raft.ForgetLeader() // It fails only with leader leases.
		r.leader = nil
		r.schedule()
	}
}

// getTurnLocked orders the responsive voters, starting at a different one in each region.
func (r *Replica) getTurnLocked() election.Turn {
	turn := election.Turn{Now: r.host.getTick()}
	for i := range r.members {
		m := r.members[(uint64(i)+uint64(r.regionID))%uint64(len(r.members))]
		if m.peer == nil {
			break
		} else if m.isVoter() && r.host.isResponsive(m.peer) {
			turn.Rank++
		}
	}
	return turn
}

func (r *Replica) tickFollowerLocked(round *tickRound) {
	if r.host.isDiskSlow(nil) {
		// This replica will learn late what became of the entries of its leadership. Their callers can ask the new leader.
		r.proposals.abandonAppended(neverTick)
	}
	if r.hasLiveLeaderLocked() {
		r.election.Reset()
		// The leader may have gone idle before this replica woke. If two followers did not ask, they would replace it.
		if silence := round.now - r.timers.lastContact; r.leader.peer != nil && !r.timers.isIdle && silence > timeouts.LeaderHeartbeatTicks && silence%timeouts.LeaderHeartbeatTicks == 0 {
			r.sendNoticeLocked(leaderInquiry, r.leader, &round.output)
		}
	} else if r.isFitToLeadLocked() && r.election.IsCampaignDue(r.getTurnLocked(), r.host.logWriter.estimateSyncTicks(round.now)) &&
		(r.election.IsUrgent || round.takeBudget()) {
		r.campaignLocked(&round.output)
	}
}

// checkContact returns a rejection if the replica is unlikely to reach a leader soon. In a partial partition other
// replicas do, and each statement would otherwise wait here first.
func (r *Replica) checkContact() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.timers.hasRefusedBarrier && !r.isLeader() || !r.hasLiveLeaderLocked() && (!r.hasLiveQuorumLocked() || r.election.HasFailedCampaign()) {
		return newUnavailableError(r.regionID, "the replica is cut off from its leader")
	}
	return nil
}

// recordBarrierTimeout makes checkContact fail on a follower that still trusts a former leader, because it cannot reach the new one.
func (r *Replica) recordBarrierTimeout() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timers.hasRefusedBarrier = !r.isLeader()
}

func (r *Replica) isFitToLeadLocked() bool {
	return r.hasLiveQuorumLocked() && !r.isDiskStragglerLocked(nil) && !r.host.logWriter.isStalled(r.host.getTick())
}

func (r *Replica) mayCampaignLocked() bool {
	return r.findMemberOnPeer(nil).isVoter() && r.isLogElectableLocked(r.log.getLastPosition())
}

// campaignLocked asks for pre-votes if the replica may lead, and otherwise only tells the others that it has no leader.
func (r *Replica) campaignLocked(output *dispatcher) {
	mayCampaign := r.mayCampaignLocked()
	if r.election.BeginCampaign(r.getTurnLocked(), mayCampaign); mayCampaign {
		r.host.metrics.elections.Inc()
		_ = r.raft.Campaign() // It never fails for a voter.
		output.schedule(r)
	}
	for _, m := range r.members {
		if m.peer != nil && (!mayCampaign || r.election.HasFailedCampaign() || isMoving(r.state.Region)) {
			r.sendNoticeLocked(leaderInquiry, m, output)
		}
	}
}

// sendPreVoteGrantLocked delivers a grant that Raft would defer until the log writer is done, even the replica's own.
// A pre-vote changes no durable state, and behind a slow sync it would arrive after its round has timed out.
func (r *Replica) sendPreVoteGrantLocked(grant *raftpb.Message, output *dispatcher) {
	if grant.GetTo() == uint64(r.replicaID) {
		r.inbox.pushEnvelope(envelope{message: grant})
		output.schedule(r)
	} else if e := r.newEnvelope(grant); e.peer != nil {
		output.send(&e)
	}
}

// notifyFollowersLocked replaces the heartbeats of a leader that needs a successor, each of which would end a campaign.
func (r *Replica) notifyFollowersLocked(kind envelopeKind, output *dispatcher) {
	for _, m := range r.members {
		if m.peer != nil {
			r.sendNoticeLocked(kind, m, output)
		}
	}
}

// handleInquiryLocked adopts the commit position of a replica without a leader.
//
// Membership changes take effect when they are applied. If the leader fails before all replicas know
// that one is committed, a replica with the older configuration may need the vote of one that has a
// longer log and has become a learner. Neither could ever win, unless the first learns of the commit.
func (r *Replica) handleInquiryLocked(inquiry *raftpb.Message, sender *member) {
	if r.requestHeartbeatLocked(sender); sender == r.leader && inquiry.GetTerm() >= r.term {
		r.forgetLeaderLocked()
	}
	committed := logPosition{inquiry.GetLogTerm(), inquiry.GetIndex()}
	if r.isLeader() || r.hasLiveLeaderLocked() || committed.index <= r.commitIndex || committed.index > r.log.lastIndex ||
		r.log.getPosition(committed.index) != committed {
		return
	}
	// r.log is as of the last Ready, so the sender must repeat the inquiry if Raft has a newer state.
	// The sender's term keeps out the leaders from before the commit.
	if !r.raft.HasReady() {
		r.stepLocalLocked(r.getAdapter().forgeCommit(max(r.term, inquiry.GetTerm()), committed.index))
	}
}

// acceptVoteRequestLocked reports whether Raft should get a request for a vote or a pre-vote.
func (r *Replica) acceptVoteRequestLocked(request *raftpb.Message, candidate *member, output *dispatcher) bool {
	r.requestHeartbeatLocked(candidate)
	// A pre-vote names the term after the candidate's. If that one is above this replica's, its leader is deposed.
	if request.GetTerm() > r.term+1 && r.isLeader() {
		// No response to a heartbeat may ever tell it so: its descriptor can lack the candidate, and list only failed
		// or removed members besides.
		r.stepLocalLocked(r.getAdapter().forgeTermRaise(request.GetTerm() - 1))
	} else if candidate == r.leader && request.GetTerm() > r.term || request.GetTerm() > r.term+1 {
		r.forgetLeaderLocked()
	}
	position := logPosition{request.GetLogTerm(), request.GetIndex()}
	if request.GetType() == raftpb.MsgPreVote {
		// One node's connectivity problem must not cause an election. But a replica that lags may follow a node
		// that shares no region with its own, and whose failure it would not detect.
		if r.hasLiveLeaderLocked() && (r.isLeader() || r.leader.peer == nil || r.leader.peer.regionCount.Load() > 0) {
			return false
		} else if request.GetTerm() <= r.term {
			return true // Raft rejects it, and so tells the candidate the current term.
		} else if !r.yieldToCandidateLocked(candidate, position, request.GetTerm(), output) {
			return false
		}
	}
	return r.isLogElectableLocked(position)
}

// yieldToCandidateLocked decides which of two replicas without a leader goes ahead. candidate asks for a
// pre-vote in term, with a log that ends at position. The result is false if it must get no answer.
func (r *Replica) yieldToCandidateLocked(candidate *member, position logPosition, term uint64, output *dispatcher) bool {
	last := r.log.getLastPosition()
	answer := r.election.Decide(election.Contest{
		Now: r.host.getTick(), RegionID: uint64(r.regionID), ReplicaID: uint64(r.replicaID), CandidateID: candidate.replicaID,
		IsCandidateBehind: position.isBefore(last),
		IsRival:           position == last && term == r.term+1 && r.raft.BasicStatus().RaftState == raft.StatePreCandidate,
	})
	if answer == election.ForwardAndCampaign && r.role != raft.StateCandidate && r.isFitToLeadLocked() {
		r.campaignLocked(output)
	}
	return answer != election.Ignore
}
