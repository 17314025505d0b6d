package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/replication/campaign"
	"tessel/internal/replication/quorum"
	"tessel/internal/replication/raftlog"
	"tessel/internal/timeouts"
)

const (
	electionTicks = timeouts.ElectionTicks
	// electionSyncCount is the number of syncs that an election gets at least. The candidate and then a voter each
	// wait for the sync in progress and for their own.
	electionSyncCount = 4
	// leaderSilenceTicks is how long a follower that is not idle trusts a silent leader on a live node.
	leaderSilenceTicks = timeouts.LeaderSilenceTicks
)

// election is a replica's state for choosing a leader. Followers are not ticked in Raft; they campaign
// when the leader's node is suspected.
type election struct {
	schedule campaign.Schedule
	// stalledLeader is nil except from the first campaign of replaceStalledLeaderLocked until the replica has a leader or has lost.
	stalledLeader *member
	// isDesignated is true from a split until the replica that the split names has become the leader.
	isDesignated       bool
	deferredTimeoutNow *raftpb.Message
}

// reset is called while the replica has a leader.
func (e *election) reset() {
	e.schedule.Reset()
	e.isDesignated, e.stalledLeader = false, nil
}

func (r *Replica) hasLiveLeaderLocked() bool {
	if r.isLeader() {
		return r.hasLiveQuorumLocked()
	}
	return r.leader != nil && r.leader.peer.isLive() && !r.isDiskStragglerLocked(r.leader.peer) &&
		(r.timers.isIdle || r.host.getTick()-r.timers.lastContact < leaderSilenceTicks)
}

// isDiskStragglerLocked reports whether the disk of p, or the local one if p is nil, is slow while those of
// a live quorum are not. If most disks are slow, a change of leader would not help.
func (r *Replica) isDiskStragglerLocked(p *peer) bool {
	return r.host.isDiskSlow(p) && r.hasResponsiveQuorumLocked(nil) && !r.areAllDisksAsSlowLocked(p)
}

// hasResponsiveQuorumLocked leaves out excluded, which may be nil.
func (r *Replica) hasResponsiveQuorumLocked(excluded *member) bool {
	var responsive quorum.MemberSet
	for _, m := range r.members {
		if m != excluded && r.host.isResponsive(m.peer) {
			responsive |= m.bit
		}
	}
	return r.voters.IsQuorum(responsive)
}

func (r *Replica) forgetLeaderLocked() {
	if !r.isLeader() {
		_ = r.raft.ForgetLeader() // It fails only with leader leases.
		r.leader = nil
		r.schedule()
	}
}

// getCampaignRankLocked orders the responsive voters, starting at a different one in each region. It leaves out excluded, which may be nil.
func (r *Replica) getCampaignRankLocked(excluded *member) (rank int) {
	for i := range r.members {
		m := r.members[(uint64(i)+uint64(r.regionID))%uint64(len(r.members))]
		if m.peer == nil {
			break
		} else if m != excluded && m.isVoter() && r.host.isResponsive(m.peer) {
			rank++
		}
	}
	return rank
}

func (r *Replica) postponeCampaignLocked(ticks tick) {
	r.election.schedule.Postpone(int64(r.host.getTick()), int64(ticks), r.getCampaignRankLocked(nil))
}

func (r *Replica) tickFollowerLocked(round *tickRound) {
	e := &r.election
	r.abandonBehindSlowDiskLocked()
	if r.hasLiveLeaderLocked() {
		e.reset()
		return
	} else if !r.isFitToLeadLocked() {
		return
	}
	if !e.schedule.IsPlanned() {
		r.postponeCampaignLocked(0)
	}
	// The local disk stands for those of the other voters.
	syncTicks := r.host.logWriter.estimateSyncTicks(round.now, electionSyncCount)
	if e.schedule.IsDue(int64(round.now), int64(syncTicks)) && (e.schedule.IsUrgent() || round.takeBudget()) {
		r.campaignLocked(&round.output)
	}
}

func (r *Replica) isFitToLeadLocked() bool {
	return r.hasLiveQuorumLocked() && !r.isDiskStragglerLocked(nil) && !r.host.logWriter.isStalled(r.host.getTick())
}

func (r *Replica) mayCampaignLocked() bool {
	return r.findMemberOnPeer(nil).isVoter() && r.isLogElectableLocked(r.log.GetLastPosition())
}

// campaignLocked asks for pre-votes if the replica may lead, and otherwise only tells the others that it has no leader.
func (r *Replica) campaignLocked(output *dispatcher) {
	e := &r.election
	mayCampaign := r.mayCampaignLocked()
	e.isDesignated = false
	if e.schedule.Begin(int64(r.host.getTick()), r.getCampaignRankLocked(nil), mayCampaign); mayCampaign {
		r.host.metrics.elections.Inc()
		_ = r.raft.Campaign() // It never fails for a voter.
		output.schedule(r)
	}
	for _, m := range r.members {
		if m.peer != nil && (!mayCampaign || e.schedule.GetAttemptCount() > 1 || isMoving(r.state.Region)) {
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
	committed := raftlog.Position{Term: inquiry.GetLogTerm(), Index: inquiry.GetIndex()}
	if r.isLeader() || r.hasLiveLeaderLocked() || committed.Index <= r.commitIndex || committed.Index > r.log.GetLastIndex() ||
		r.log.GetPosition(committed.Index) != committed {
		return
	}
	// r.log is as of the last Ready, so the sender must repeat the inquiry if Raft has a newer state.
	// The sender's term keeps out the leaders from before the commit.
	if !r.raft.HasReady() {
		heartbeat := r.newLocalMessage(raftpb.MsgHeartbeat, 0, max(r.term, inquiry.GetTerm()))
		*heartbeat.Commit = committed.Index
		r.stepLocalLocked(heartbeat)
	}
}

// acceptVoteRequestLocked reports whether Raft should get a request for a vote or a pre-vote.
func (r *Replica) acceptVoteRequestLocked(request *raftpb.Message, candidate *member, output *dispatcher) bool {
	r.requestHeartbeatLocked(candidate)
	// A pre-vote names the term after the candidate's. If that one is above this replica's, its leader is deposed.
	if candidate == r.leader && request.GetTerm() > r.term || request.GetTerm() > r.term+1 {
		r.forgetLeaderLocked()
	}
	if r.isLeader() {
		// No response deposes a leader whose other voters have been replaced or have failed.
		r.raiseTermLocked(request.GetTerm() - 1)
	}
	position := raftlog.Position{Term: request.GetLogTerm(), Index: request.GetIndex()}
	if request.GetType() == raftpb.MsgPreVote {
		// One node's connectivity problem must not cause an election. But a replica that lags may follow a node
		// that shares no region with its own, and whose failure it would not detect.
		if r.hasLiveLeaderLocked() && (r.isLeader() || r.leader.peer == nil || r.leader.peer.regionCount.Load() > 0) {
			return false
		} else if request.GetTerm() <= r.term {
			return true // Raft rejects it, and so tells the candidate the current term.
		} else if r.host.logWriter.isStalled(r.host.getTick()) {
			// The vote could not be synced. The grant would only let the two other voters campaign in the same term.
			return false
		} else if !r.yieldToCandidateLocked(candidate, position, request.GetTerm(), output) {
			return false
		}
	}
	return r.isLogElectableLocked(position)
}

// yieldToCandidateLocked decides which of two replicas without a leader goes ahead. candidate asks for a
// pre-vote in term, with a log that ends at position. The result is false if it must get no answer.
func (r *Replica) yieldToCandidateLocked(candidate *member, position raftlog.Position, term uint64, output *dispatcher) bool {
	last := r.log.GetLastPosition()
	isTie := position == last && term == r.term+1 && r.raft.BasicStatus().RaftState == raft.StatePreCandidate
	response := r.election.schedule.Respond(int64(r.host.getTick()), campaign.Rival{
		IsBehind: position.IsBefore(last), LosesTie: isTie && campaign.WinsTie(uint64(r.regionID), uint64(r.replicaID), candidate.replicaID),
	})
	if response == campaign.AnswerAndCampaign && r.role != raft.StateCandidate && r.isFitToLeadLocked() {
		r.campaignLocked(output)
	}
	return response != campaign.Ignore
}
