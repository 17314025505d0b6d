// Package campaign decides when a replica without a leader asks for votes, as a state machine without I/O, locks or timers.
// Raft decides who may win; these rules make one round enough, so that the regions of a failed node all have leaders within a few ticks.
//
//   - The voters of a region campaign one after another, by their rank, and each further attempt waits longer.
//   - A replica that hears from a candidate lets it go ahead, unless the candidate's log is behind its own.
//   - Of two candidates with equal logs, exactly one yields.
//
// All times are in timeouts.ReplicationTick.
package campaign

import "tessel/internal/timeouts"

const (
	// staggerTicks separates the first campaigns of a region's voters, so that one usually suffices.
	staggerTicks = 1
	// backoffTicks is added to the time of a round for each campaign after the first, up to maxBackoffTicks.
	backoffTicks, maxBackoffTicks = 3, 21
)

// Schedule is the state of one replica. The zero value has a leader. A rank is the number of responsive voters that precede the replica.
type Schedule struct {
	// dueTick is the earliest tick of the next campaign, or 0 if none is planned.
	dueTick      int64
	attemptCount int
	// preVoteDeadline is the tick at which the pre-votes of the last campaign are overdue.
	preVoteDeadline int64
	// voteTick is when the term or the vote last changed.
	voteTick int64
	isUrgent bool
}

// Reset is called while the replica has a leader.
func (s *Schedule) Reset() { s.dueTick, s.attemptCount, s.isUrgent = 0, 0, false }

// GetAttemptCount returns the number of campaigns since Reset.
func (s *Schedule) GetAttemptCount() int { return s.attemptCount }

// GetVoteTick returns the time of the last RecordVote, or 0.
func (s *Schedule) GetVoteTick() int64 { return s.voteTick }

// MarkUrgent records that a request is waiting for a leader.
func (s *Schedule) MarkUrgent() { s.isUrgent = true }

// IsUrgent reports whether the next campaign is exempt from the pacing of its node.
func (s *Schedule) IsUrgent() bool { return s.isUrgent }

// IsPlanned reports whether a campaign has a time. If not, a replica that finds itself without a leader calls Postpone.
func (s *Schedule) IsPlanned() bool { return s.dueTick != 0 }

// Postpone makes the next campaign wait for ticks, and then for its backoff and its turn. It never advances one.
func (s *Schedule) Postpone(now, ticks int64, rank int) {
	backoff := min(max(s.attemptCount-1, 0)*backoffTicks, maxBackoffTicks)
	s.dueTick = max(s.dueTick, now+ticks+int64(backoff+rank*staggerTicks))
}

// RecordVote follows a change of the term or the vote, and gives that election its time.
func (s *Schedule) RecordVote(now int64, rank int) {
	s.voteTick = now
	s.Postpone(now, timeouts.ElectionTicks, rank)
}

// IsDue reports whether the planned campaign may start. It may not while slow disks explain why the current term has no
// leader yet, because it would discard its votes. syncTicks is the time that the syncs of an election take.
func (s *Schedule) IsDue(now, syncTicks int64) bool {
	return now >= s.dueTick && now >= s.voteTick+syncTicks
}

// Begin starts a campaign. Without asksForVotes, the replica only tells the others that it has no leader.
func (s *Schedule) Begin(now int64, rank int, asksForVotes bool) {
	s.attemptCount, s.isUrgent = s.attemptCount+1, false
	if s.Postpone(now, timeouts.PreVoteTicks, rank); asksForVotes {
		s.preVoteDeadline = now + timeouts.PreVoteTicks
	}
}

// Rival describes a request for a pre-vote, relative to the replica that receives it.
type Rival struct {
	// IsBehind is set if its log is less recent.
	IsBehind bool
	// LosesTie is set if the replica is asking for pre-votes with the same log and term, and precedes the rival by WinsTie.
	LosesTie bool
}

// Response is what a replica does about a Rival.
type Response uint8

// The responses.
const (
	// Answer passes the request to Raft.
	Answer Response = iota
	// AnswerAndCampaign also campaigns at once, if the replica can.
	AnswerAndCampaign
	// Ignore gives no answer.
	Ignore
)

// Respond decides which of two replicas without a leader goes ahead.
func (s *Schedule) Respond(now int64, rival Rival) Response {
	switch isAsking := now < s.preVoteDeadline; {
	case rival.IsBehind && isAsking:
		return Answer
	case rival.IsBehind:
		return AnswerAndCampaign // The rival cannot get this vote, so waiting for this replica's turn would only lose time.
	case rival.LosesTie && isAsking:
		return Ignore // If two candidates granted each other's pre-votes, both would vote for themselves.
	default:
		s.dueTick = max(s.dueTick, now+timeouts.PreVoteTicks)
		return Answer
	}
}

// WinsTie holds for exactly one order of two replicas. The parity of regionID spreads the wins over the nodes.
func WinsTie(regionID, replicaID, rivalID uint64) bool {
	return replicaID < rivalID == (regionID%2 == 0)
}
