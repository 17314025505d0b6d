package replication

import (
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// campaignStaggerTicks separates the first campaigns of a region's voters, so that they do not tie.
	campaignStaggerTicks = 2
	// electionTicks is the time that an election gets before the next one starts. Failures extend it.
	electionTicks = 5
	// campaignBackoffTicks is added for each failed campaign. No multiple of it equals one or two staggers,
	// so two voters that have tied never wait equally long again.
	campaignBackoffTicks = 3
	// maxCampaignBackoffTicks bounds the interval between the campaigns of one replica.
	maxCampaignBackoffTicks = 7 * campaignBackoffTicks
	// leaderSilenceTicks is how long a follower that is not idle trusts a silent leader on a live node.
	leaderSilenceTicks = 50
)

// election is a replica's state for choosing a leader. Followers are not ticked in Raft; they campaign
// when the leader's node is suspected.
type election struct {
	// campaignTick is the earliest tick of the next campaign, or 0 if none is planned.
	campaignTick tick
	attemptCount int
	// isUrgent exempts the next campaign from pacing, because a request is waiting for a leader.
	isUrgent bool
	// isDesignated is true from a split until the replica that the split names has become the leader.
	isDesignated       bool
	deferredTimeoutNow *raftpb.Message
}

// reset is called while the replica has a leader.
func (e *election) reset() {
	e.campaignTick, e.attemptCount, e.isUrgent, e.isDesignated = 0, 0, false, false
}

func (r *Replica) hasLiveLeaderLocked() bool {
	if r.isLeader() {
		return r.hasLiveQuorumLocked()
	}
	return r.leader != nil && r.leader.peer.isLive() &&
		(r.timers.isIdle || r.host.getTick()-r.timers.lastContact < leaderSilenceTicks)
}

func (r *Replica) forgetLeaderLocked() {
	if !r.isLeader() {
		_ = r.raft.ForgetLeader() // It fails only with leader leases.
		r.leader = nil
		r.schedule()
	}
}

// getCampaignDelayLocked orders the live voters, starting at a different one in each region.
func (r *Replica) getCampaignDelayLocked() (delay tick) {
	for i := range r.members {
		m := r.members[(uint64(i)+uint64(r.regionID))%uint64(len(r.members))]
		if m.peer == nil {
			break
		} else if m.isVoter() && m.peer.isLive() {
			delay += campaignStaggerTicks
		}
	}
	return delay
}

func (r *Replica) postponeCampaignLocked(ticks tick) {
	backoff := min(tick(r.election.attemptCount)*campaignBackoffTicks, maxCampaignBackoffTicks)
	r.election.campaignTick = max(r.election.campaignTick, r.host.getTick()+ticks+backoff+r.getCampaignDelayLocked())
}

func (r *Replica) tickFollowerLocked(round *tickRound) {
	e := &r.election
	if r.hasLiveLeaderLocked() {
		e.reset()
		return
	} else if !r.hasLiveQuorumLocked() || r.host.logWriter.isStalled(round.now) {
		return
	}
	if e.campaignTick == 0 {
		r.postponeCampaignLocked(0)
	}
	if round.now < e.campaignTick || !e.isUrgent && !round.takeBudget() {
		return
	}
	e.attemptCount, e.isUrgent, e.isDesignated = e.attemptCount+1, false, false
	r.postponeCampaignLocked(0)
	mayCampaign := r.findMemberOnPeer(nil).isVoter() && r.isLogElectableLocked(r.log.getLastPosition())
	if mayCampaign {
		r.host.metrics.elections.Inc()
		_ = r.raft.Campaign() // It never fails for a voter.
		round.output.schedule(r)
	}
	for _, m := range r.members {
		if m.peer != nil && (!mayCampaign || e.attemptCount > 1 || isMoving(r.state.Region)) {
			r.sendNoticeLocked(leaderInquiry, m, &round.output)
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
		heartbeat := r.newLocalMessage(raftpb.MsgHeartbeat, 0, max(r.term, inquiry.GetTerm()))
		*heartbeat.Commit = committed.index
		r.stepLocalLocked(heartbeat)
	}
}

// acceptVoteRequestLocked ignores a pre-vote request while the region has a live leader, so that one
// node's connectivity problem does not cause an election.
func (r *Replica) acceptVoteRequestLocked(request *raftpb.Message, candidate *member) bool {
	r.requestHeartbeatLocked(candidate)
	if candidate == r.leader && request.GetTerm() > r.term {
		r.forgetLeaderLocked()
	}
	isPreVote := request.GetType() == raftpb.MsgPreVote
	if isPreVote && r.hasLiveLeaderLocked() {
		return false
	}
	position := logPosition{request.GetLogTerm(), request.GetIndex()}
	if isPreVote && !position.isBefore(r.log.getLastPosition()) && request.GetTerm() > r.term {
		r.election.campaignTick = max(r.election.campaignTick, r.host.getTick()+campaignStaggerTicks)
	}
	// Raft rejects a pre-vote request of a past term, and so tells the candidate the current one.
	mayVote := r.voteLimits == nil || request.GetTerm() > r.voteLimits.term
	return mayVote && r.isLogElectableLocked(position) || isPreVote && request.GetTerm() <= r.term
}
