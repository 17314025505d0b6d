package recovery

import (
	"slices"

	"tessel/internal/protocol"
)

// PeerState is what the local node knows about another.
type PeerState int

const (
	// Live means that the peer sends heartbeats.
	Live PeerState = iota
	// Silent means that it does not, and may return.
	Silent
	// Replaced means that a node with another disk has taken its address.
	Replaced
	// Abandoned means that an operator has accepted the loss of all that only the peer holds.
	Abandoned
)

// Input is the local replica's state.
type Input struct {
	Region       *protocol.RegionDescriptor
	Term         uint64
	Last         Position
	GetPeerState func(protocol.NodeID) PeerState
}

// Recovery is the state machine of one replica. It is not safe for concurrent use.
//
// It waits for reports, then restricts the replica's votes, and is complete once HasRegained is true of the
// applied position. The methods that only answer a question accept nil, which stands for a complete recovery.
//
// The lost writes may include membership changes. The members that the replica knows of can then all lag or be
// gone, while a newer one holds committed entries. So the voters are those of the newest descriptor in any
// report, and the wait goes on while one of them is reported as removed.
type Recovery struct {
	// State is what the replica's disk holds about the recovery. It is immutable.
	State *protocol.RecoveryState
	// NeedsFreshReports means that the replica replaces one which may have acknowledged entries in this
	// process, so that a report from before its creation does not bound them.
	NeedsFreshReports bool

	self    protocol.NodeID
	reports map[protocol.NodeID]*protocol.LogPositionReport
	// newest is the descriptor with the highest epoch in any report, or nil.
	newest *protocol.RegionDescriptor
	// isVoting is false while the replica ignores Raft messages and confirms no terms.
	isVoting bool
	// floor is at or after each committed entry that the replica may have lost, except those of skipped voters.
	floor Position
	// timelineTerm is the first term after the replica last skipped a voter, or 0. skipped holds those voters.
	timelineTerm uint64
	skipped      []protocol.NodeID
	// awaited holds the voters that are not live and without which the replica cannot vote.
	awaited []protocol.NodeID
}

// New returns a recovery that waits for reports, or nil if state is nil.
func New(self protocol.NodeID, state *protocol.RecoveryState) *Recovery {
	if state == nil {
		return nil
	}
	return &Recovery{State: state, self: self, reports: make(map[protocol.NodeID]*protocol.LogPositionReport)}
}

// IsWaiting reports whether the replica counts in no quorum.
func (r *Recovery) IsWaiting() bool { return r != nil && !r.isVoting }

// MayVoteFor reports whether the replica may help to elect a log that ends at position, its own included.
func (r *Recovery) MayVoteFor(position Position) bool {
	return r == nil || r.isVoting && !position.IsBefore(r.floor)
}

// HasRegained reports whether a log that reaches position holds each committed entry that the replica may have lost.
func (r *Recovery) HasRegained(position Position) bool {
	return r == nil || r.MayVoteFor(position) && position.Term >= r.timelineTerm
}

// MayHaveApplied reports whether the replica may have applied the committed entry at position on the lost disk state.
func (r *Recovery) MayHaveApplied(position Position) bool {
	return r != nil && (!r.isVoting || !r.floor.IsBefore(position))
}

// ListAwaited returns the unreachable voters that block the replica's vote, as of the last Advance.
func (r *Recovery) ListAwaited() []protocol.NodeID {
	if r == nil {
		return nil
	}
	return r.awaited
}

// HasReport reports whether node has reported.
func (r *Recovery) HasReport(node protocol.NodeID) bool { return r.reports[node] != nil }

// AddReport takes a report that node made after the lost writes. A later one replaces it: the node keeps its
// committed entries, so both bound them, and the later one omits entries that were overwritten meanwhile.
func (r *Recovery) AddReport(node protocol.NodeID, report *protocol.LogPositionReport) {
	if report.IsProvisional {
		return
	}
	if r.reports[node] = report; report.Region.GetEpoch() > r.newest.GetEpoch() {
		r.newest = report.Region
	}
}

func (r *Recovery) listMembers(input Input) []*protocol.Replica {
	if r.newest.GetEpoch() > input.Region.Epoch {
		return r.newest.Replicas
	}
	return input.Region.Replicas
}

// isRequired is false for a learner: each quorum that it has been part of, with the local replica, has included
// another voter of the newest descriptor.
func (r *Recovery) isRequired(member *protocol.Replica) bool {
	return member.Node() != r.self && member.Role != protocol.ReplicaRole_REPLICA_ROLE_LEARNER &&
		!slices.Contains(r.State.ExemptNodeIds, member.NodeId)
}

// isOutdated reports whether a voter was removed, so that a newer descriptor exists. The removal of a learner adds
// no voter, and may be committed without any survivor knowing.
func (r *Recovery) isOutdated(input Input) bool {
	return slices.ContainsFunc(r.listMembers(input), func(member *protocol.Replica) bool {
		return member.Role != protocol.ReplicaRole_REPLICA_ROLE_LEARNER && r.reports[member.Node()].GetMinReplicaId() > member.ReplicaId
	})
}

// ListNodesToAsk returns the nodes whose report, or next report, may let the replica vote for more logs.
func (r *Recovery) ListNodesToAsk(input Input) (nodes []protocol.NodeID) {
	isOutdated := r.isOutdated(input)
	for _, member := range r.listMembers(input) {
		report := r.reports[member.Node()]
		if member.Node() != r.self && (!r.isVoting && (report == nil || isOutdated) || r.isVoting && input.Last.IsBefore(getLogEnd(report))) {
			nodes = append(nodes, member.Node())
		}
	}
	return nodes
}

func getLogEnd(report *protocol.LogPositionReport) Position {
	return Position{report.GetLastTerm(), report.GetLastIndex()}
}

// Adoption tells the replica what to record before its next vote. Term is 0 if there is nothing.
type Adoption struct {
	// Term is the term that the replica enters, unless it is in a later one, and in which it casts no new vote.
	Term uint64
	// Leader is the member that has reported that it leads in Term, or nil.
	Leader *protocol.Replica
}

// Advance evaluates the reports and the states of the peers.
func (r *Recovery) Advance(input Input) Adoption {
	bounds := r.collectBounds(input)
	r.floor, r.awaited = bounds.floor, bounds.awaited
	if !r.isVoting && (bounds.isIncomplete || r.isOutdated(input)) || r.isVoting && len(bounds.skipped) == 0 {
		return Adoption{}
	}
	r.isVoting = true
	adoption := Adoption{Term: input.Term}
	for _, report := range r.reports {
		adoption.Term = max(adoption.Term, report.Term)
	}
	if len(bounds.skipped) > 0 {
		r.skipped, r.timelineTerm = append(r.skipped, bounds.skipped...), getNextTimelineTerm(adoption.Term)
		return Adoption{Term: r.timelineTerm}
	}
	for node, report := range r.reports {
		if report.IsLeader && report.Term == adoption.Term {
			adoption.Leader = report.Region.FindReplica(node)
		}
	}
	return adoption
}

type bounds struct {
	floor        Position
	isIncomplete bool
	// skipped holds the voters that are newly gone, and may have taken committed entries with them.
	awaited, skipped []protocol.NodeID
}

func (r *Recovery) collectBounds(input Input) (b bounds) {
	members := r.listMembers(input)
	// reachable is the most recent log among the replicas that can take part in an election.
	reachable := input.Last
	for _, member := range members {
		if r.isRequired(member) && input.GetPeerState(member.Node()) == Live {
			reachable = getLater(reachable, getLogEnd(r.reports[member.Node()]))
		}
	}
	for _, member := range members {
		node := member.Node()
		report := r.reports[node]
		// A voter without a report has joined after the wait, or was skipped.
		if !r.isRequired(member) || report == nil && r.isVoting {
			continue
		}
		state, bound := input.GetPeerState(node), getLogEnd(report)
		isGone := state == Replaced || state == Abandoned
		if isGone && (report == nil || reachable.IsBefore(bound)) {
			// A replaced disk may have been a mistake, so what is known to be committed still needs the operator.
			if bound = (Position{}); state == Replaced {
				bound = Position{report.GetCommitTerm(), report.GetCommitIndex()}
			}
			if !slices.Contains(r.skipped, node) {
				b.skipped = append(b.skipped, node)
			}
		}
		isMissing := report == nil && !isGone
		b.floor, b.isIncomplete = getLater(b.floor, bound), b.isIncomplete || isMissing
		if state != Live && (isMissing || reachable.IsBefore(bound)) {
			b.awaited = append(b.awaited, node)
		}
	}
	return b
}
