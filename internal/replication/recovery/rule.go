package recovery

import (
	"slices"

	"tessel/internal/protocol"
	"tessel/internal/replication/raftlog"
)

// Input is the local replica's state.
type Input struct {
	Region *protocol.RegionDescriptor
	Term   uint64
	Last   raftlog.Position
	IsLive func(protocol.NodeID) bool
	// ListPendingRegions returns LogPositionReport.PendingRegions of the local log.
	ListPendingRegions func() []*protocol.RegionDescriptor
}

// Machine is the state machine of one replica. It is not safe for concurrent use.
//
// It waits for reports, then restricts the replica's votes, and is complete once MayVoteFor is true of the
// applied position. The methods that only answer a question accept nil, which stands for a complete recovery.
//
// The lost writes may include membership changes. The members that the replica knows of can then all lag or be
// gone, while a newer one holds committed entries. So the voters are those of the newest descriptor in any
// report, and the wait goes on while one of them is reported as removed.
type Machine struct {
	// state is what the replica's disk holds about the recovery. It is immutable.
	state *protocol.RecoveryState
	// hasPredecessor means that a report from before the recovery does not bound the acknowledged entries.
	hasPredecessor bool

	self    protocol.NodeID
	reports map[protocol.NodeID]*protocol.LogPositionReport
	// newest is the descriptor with the highest epoch in any report, or nil.
	newest *protocol.RegionDescriptor
	// announcedEpoch is the highest epoch in any message from a peer.
	announcedEpoch uint64
	// isVoting is false while the replica ignores Raft messages and confirms no terms.
	isVoting bool
	// minVotePosition is at or after each committed entry that the replica may have lost.
	minVotePosition raftlog.Position
	// awaited holds the voters that are not live and without which the replica cannot vote.
	awaited []protocol.NodeID
}

// New returns a recovery that waits for reports, or nil if state is nil.
func New(self protocol.NodeID, state *protocol.RecoveryState) *Machine {
	if state == nil {
		return nil
	}
	return &Machine{state: state, self: self, reports: make(map[protocol.NodeID]*protocol.LogPositionReport)}
}

// GetState returns what the replica's disk must hold.
func (r *Machine) GetState() *protocol.RecoveryState {
	if r == nil {
		return nil
	}
	return r.state
}

// IsWaiting reports whether the replica counts in no quorum.
func (r *Machine) IsWaiting() bool { return r != nil && !r.isVoting }

// MayVoteFor reports whether the replica may help to elect a log that ends at position, its own included.
func (r *Machine) MayVoteFor(position raftlog.Position) bool {
	return r == nil || r.isVoting && !position.IsBefore(r.minVotePosition)
}

// MayHaveLostWrites is false for a replica that is only halted.
func (r *Machine) MayHaveLostWrites() bool { return r != nil && !r.state.IsOnlyHalted }

// mayHaveApplied reports whether the replica may have applied the committed entry at position on the lost disk state.
func (r *Machine) mayHaveApplied(position raftlog.Position) bool {
	return r.MayHaveLostWrites() && (!r.isVoting || !r.minVotePosition.IsBefore(position))
}

// ListAwaited returns the unreachable voters that block the replica's vote, as of the last Advance.
func (r *Machine) ListAwaited() []protocol.NodeID {
	if r == nil {
		return nil
	}
	return r.awaited
}

// DeriveChildState returns nil unless the replica may have applied the split at position on the lost disk state.
func (r *Machine) DeriveChildState(position raftlog.Position) *protocol.RecoveryState {
	if !r.mayHaveApplied(position) {
		return nil
	}
	// A halt is not passed on: the child may have a quorum elsewhere, and then never resumes.
	return &protocol.RecoveryState{ExemptNodeIds: r.state.ExemptNodeIds}
}

// NotePredecessor records that the replica, or one that it replaces, may have acknowledged entries in this process.
func (r *Machine) NotePredecessor() { r.hasPredecessor = true }

// AcceptsEarlierReport reports whether AddReport may take a report that node made between the start of the process and New.
func (r *Machine) AcceptsEarlierReport(node protocol.NodeID) bool {
	return !r.hasPredecessor && r.reports[node] == nil
}

// AddReport takes a report that node made after the lost writes. A later one replaces it: the node keeps its
// committed entries, so both bound them, and the later one omits entries that were overwritten meanwhile.
func (r *Machine) AddReport(node protocol.NodeID, report *protocol.LogPositionReport) {
	if report.IsProvisional {
		return
	}
	if r.reports[node] = report; report.Region.GetEpoch() > r.newest.GetEpoch() {
		r.newest = report.Region
	}
}

// NoteEpoch takes the epoch of a peer's message. A later descriptor than the reported ones may lack an awaited voter.
func (r *Machine) NoteEpoch(epoch uint64) { r.announcedEpoch = max(r.announcedEpoch, epoch) }

func (r *Machine) getNewestRegion(input Input) *protocol.RegionDescriptor {
	if r.newest.GetEpoch() > input.Region.Epoch {
		return r.newest
	}
	return input.Region
}

func (r *Machine) listMembers(input Input) []*protocol.Replica {
	return r.getNewestRegion(input).Replicas
}

// isRequired is false for a learner: each quorum that it has been part of, with the local replica, has included
// another voter of the newest descriptor.
func (r *Machine) isRequired(member *protocol.Replica) bool {
	return member.Node() != r.self && member.Role != protocol.ReplicaRole_REPLICA_ROLE_LEARNER &&
		!slices.Contains(r.state.ExemptNodeIds, member.NodeId)
}

// isOutdated reports whether a newer descriptor exists, or is to come: a voter was removed, or an operator has halted the
// region. The removal of a learner adds no voter, and may be committed without any survivor knowing.
func (r *Machine) isOutdated(input Input) bool {
	return r.getNewestRegion(input).Epoch < r.state.ResumeEpoch || slices.ContainsFunc(r.listMembers(input), func(member *protocol.Replica) bool {
		return member.Role != protocol.ReplicaRole_REPLICA_ROLE_LEARNER && r.reports[member.Node()].GetMinReplicaId() > member.ReplicaId
	})
}

// ListNodesToAsk returns the nodes whose report, or next report, may let the replica vote for more logs.
func (r *Machine) ListNodesToAsk(input Input) (nodes []protocol.NodeID) {
	isOutdated := r.isOutdated(input) || r.getNewestRegion(input).Epoch < r.announcedEpoch || len(r.listUnexemptVoters(input)) > 0
	for _, member := range r.listMembers(input) {
		report := r.reports[member.Node()]
		if member.Node() != r.self && (!r.isVoting && (report == nil || isOutdated) || r.isVoting && input.Last.IsBefore(getLogEnd(report))) {
			nodes = append(nodes, member.Node())
		}
	}
	return nodes
}

func getLogEnd(report *protocol.LogPositionReport) raftlog.Position {
	return raftlog.Position{Term: report.GetLastTerm(), Index: report.GetLastIndex()}
}

// AdoptedTerm tells the replica what to record before its next vote. Term is 0 if there is nothing.
type AdoptedTerm struct {
	// Term is the term that the replica enters, unless it is in a later one, and in which it casts no new vote.
	Term uint64
	// Leader is the member that has reported that it leads in Term, or nil.
	Leader *protocol.Replica
}

// Advance evaluates the reports and the states of the peers.
func (r *Machine) Advance(input Input) AdoptedTerm {
	bounds := r.collectBounds(input)
	r.minVotePosition, r.awaited = bounds.minVotePosition, bounds.awaited
	if r.isVoting || bounds.isIncomplete || r.isOutdated(input) {
		return AdoptedTerm{}
	}
	r.isVoting = true
	adoption := AdoptedTerm{Term: input.Term}
	for _, report := range r.reports {
		adoption.Term = max(adoption.Term, report.Term)
	}
	for node, report := range r.reports {
		if report.IsLeader && report.Term == adoption.Term {
			adoption.Leader = report.Region.FindReplica(node)
		}
	}
	return adoption
}

type voteBounds struct {
	minVotePosition raftlog.Position
	isIncomplete    bool
	awaited         []protocol.NodeID
}

func (r *Machine) collectBounds(input Input) (b voteBounds) {
	members := r.listMembers(input)
	// reachable is the most recent log among the replicas that can take part in an election.
	reachable := input.Last
	for _, member := range members {
		if r.isRequired(member) && input.IsLive(member.Node()) {
			reachable = getLater(reachable, getLogEnd(r.reports[member.Node()]))
		}
	}
	for _, member := range members {
		node := member.Node()
		report := r.reports[node]
		// A voter without a report has joined after the wait.
		if !r.isRequired(member) || report == nil && r.isVoting {
			continue
		}
		bound := getLogEnd(report)
		b.minVotePosition, b.isIncomplete = getLater(b.minVotePosition, bound), b.isIncomplete || report == nil
		if !input.IsLive(node) && (report == nil || reachable.IsBefore(bound)) {
			b.awaited = append(b.awaited, node)
		}
	}
	for _, node := range r.listUnexemptVoters(input) {
		if b.isIncomplete = true; !input.IsLive(node) {
			b.awaited = append(b.awaited, node)
		}
	}
	return b
}

func getLater(a, b raftlog.Position) raftlog.Position {
	if a.IsBefore(b) {
		return b
	}
	return a
}
