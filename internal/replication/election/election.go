// Package election decides when a replica without a leader campaigns, and which pre-votes it considers. It performs no I/O.
//
// Raft's own election timer needs a tick for every follower, which thousands of idle regions cannot afford. So a
// follower campaigns when its leader's node is suspected. All voters learn of that at the same tick, so they take
// turns instead of drawing random timeouts, and break the ties that remain. Raft alone decides who may win.
package election

import (
	"tessel/internal/replication/ticks"
	"tessel/internal/timeouts"
)

const (
	// staggerTicks separates the first campaigns of a region's voters, so that one usually suffices.
	staggerTicks = 1
	// electionSyncCount is the number of syncs that it gets at least. The candidate and then a voter each
	// wait for the sync in progress and for their own.
	electionSyncCount = 4
	// backoffTicks is added to these times for each campaign after the first. It differs from each stagger
	// between three voters, or two of them could tie on every retry.
	backoffTicks = 3
	// maxBackoffTicks bounds the interval between the campaigns of one replica.
	maxBackoffTicks = 7 * backoffTicks
)

// Turn is the time, and the number of responsive voters that campaign before the replica.
type Turn struct {
	Now  ticks.Tick
	Rank int
}

// State is that of one replica. The zero value has no campaign planned.
type State struct {
	// IsUrgent exempts the next campaign from pacing, because a request is waiting for a leader.
	IsUrgent bool
	// IsDesignated is true from a split until the replica that the split names has become the leader.
	IsDesignated bool

	// campaignTick is the earliest tick of the next campaign, or 0 if none is planned.
	campaignTick ticks.Tick
	attemptCount int
	// preVoteDeadline is the tick at which the pre-votes of the last campaign are overdue.
	preVoteDeadline ticks.Tick
	// voteTick is when the term or the vote last changed.
	voteTick ticks.Tick
}

// Reset is called while the replica has a leader.
func (s *State) Reset() {
	s.campaignTick, s.attemptCount, s.IsUrgent, s.IsDesignated = 0, 0, false, false
}

// HasFailedCampaign reports whether a campaign has ended without a leader.
func (s *State) HasFailedCampaign() bool { return s.attemptCount > 1 }

func (s *State) postpone(turn Turn, delay ticks.Tick) {
	backoff := min(ticks.Tick(max(s.attemptCount-1, 0))*backoffTicks, maxBackoffTicks)
	s.campaignTick = max(s.campaignTick, turn.Now+delay+backoff+ticks.Tick(turn.Rank)*staggerTicks)
}

// AwaitLeader gives the leader of a new replica's region the time of an election to get in touch.
func (s *State) AwaitLeader(turn Turn) { s.postpone(turn, timeouts.ElectionTicks) }

// RecordVote is called when the replica's term or vote changes.
func (s *State) RecordVote(turn Turn) {
	s.voteTick = turn.Now
	s.postpone(turn, timeouts.ElectionTicks)
}

// IsCampaignDue is called on each tick at which the replica has no leader and could lead. syncTicks is the duration of
// a local sync, which stands for those of all voters: a campaign would discard the votes that still wait for theirs.
func (s *State) IsCampaignDue(turn Turn, syncTicks ticks.Tick) bool {
	if s.campaignTick == 0 {
		s.postpone(turn, 0)
	}
	return turn.Now >= s.campaignTick && turn.Now >= s.voteTick+electionSyncCount*syncTicks
}

// BeginCampaign counts an attempt. asksForPreVotes is false if the replica only tells the others that it has no leader.
func (s *State) BeginCampaign(turn Turn, asksForPreVotes bool) {
	s.attemptCount, s.IsUrgent, s.IsDesignated = s.attemptCount+1, false, false
	if s.postpone(turn, timeouts.PreVoteTicks); asksForPreVotes {
		s.preVoteDeadline = turn.Now + timeouts.PreVoteTicks
	}
}

// Contest is a request for a pre-vote in a later term, at a replica that has no leader either.
type Contest struct {
	Now ticks.Tick
	// IsCandidateBehind means that the candidate's log is less recent than the local one.
	IsCandidateBehind bool
	// IsRival means that the local replica asks for pre-votes too, in the same term and with the same log.
	IsRival                          bool
	RegionID, ReplicaID, CandidateID uint64
}

// Answer is the reaction to a Contest.
type Answer int

const (
	// Ignore drops the request.
	Ignore Answer = iota
	// Forward passes the request to Raft.
	Forward
	// ForwardAndCampaign also starts a campaign, if the replica could lead.
	ForwardAndCampaign
)

// Decide settles which of two replicas goes ahead.
func (s *State) Decide(contest Contest) Answer {
	isAskingForPreVotes := contest.Now < s.preVoteDeadline
	switch {
	case contest.IsCandidateBehind && isAskingForPreVotes:
		return Forward
	case contest.IsCandidateBehind:
		// The candidate cannot get this vote, so waiting for this replica's turn would only lose time.
		return ForwardAndCampaign
	case contest.IsRival && isAskingForPreVotes && contest.ReplicaID < contest.CandidateID == (contest.RegionID%2 == 0):
		// If two candidates granted each other's pre-votes, both would vote for themselves. The parity of the
		// region ID spreads the wins over the nodes.
		return Ignore
	}
	s.campaignTick = max(s.campaignTick, contest.Now+timeouts.PreVoteTicks)
	return Forward
}
