package replication

import (
	"slices"

	"tessel/internal/protocol"
)

// A recovery decides when a replica whose disk may have lost synced writes can count in quorums again.
// It performs no I/O and has no timeout.
//
// Suppose that A and B commit an entry while C lags, and A then restarts on a disk from before the entry. If A
// voted for C, the entry would be lost. A cannot see the loss in its own data, and B may be unreachable for any
// time, so A waits for a report of the term and the log end of every other voter. It then abstains in the highest
// reported term, and votes only for logs that reach each reported end, until it has applied that far itself.
//
// A needs no report if it has a proof that its disk holds all that it has promised:
//
//   - The sync counter: A copies the count of its syncs to memory that outlives the process but not the boot, and the
//     disk has reached that count. This covers a crash of the process.
//   - The shutdown marker: the disk has the record of a clean shutdown.
//   - A fence, for one peer: the disk has a record that A had stopped taking that peer's messages.
//
// Before A resumes after a shutdown marker or a fence, it deletes the record and has meta store a higher disk counter. So meta
// refuses every copy of the disk whose record is no longer true. Neither counts if meta may have lost that counter,
// and meta's own nodes have only the sync counter.
//
// Nothing else ends the wait: an empty disk at B's address does not show that B's own is gone. Only an operator removes B
// from the region; see resumption.go.
//
// Package protocolmodel checks the rule.

// recoveryInput is the local replica's state.
type recoveryInput struct {
	region *protocol.RegionDescriptor
	term   uint64
	last   logPosition
	isLive func(protocol.NodeID) bool
}

// recovery is the state machine of one replica. It is not safe for concurrent use.
//
// It waits for reports, then restricts the replica's votes, and is complete once mayVoteFor is true of the
// applied position. The methods that only answer a question accept nil, which stands for a complete recovery.
//
// The lost writes may include membership changes. The members that the replica knows of can then all lag or be
// gone, while a newer one holds committed entries. So the voters are those of the newest descriptor in any
// report, and the wait goes on while one of them is reported as removed.
type recovery struct {
	// state is what the replica's disk holds about the recovery. It is immutable.
	state *protocol.RecoveryState
	// hasPredecessor means that the replica, or one that it replaces, may have acknowledged entries in this
	// process, so that a report from before the recovery does not bound them.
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
	minVotePosition logPosition
	// awaited holds the voters that are not live and without which the replica cannot vote.
	awaited []protocol.NodeID
}

// newRecovery returns a recovery that waits for reports, or nil if state is nil.
func newRecovery(self protocol.NodeID, state *protocol.RecoveryState) *recovery {
	if state == nil {
		return nil
	}
	return &recovery{state: state, self: self, reports: make(map[protocol.NodeID]*protocol.LogPositionReport)}
}

func (r *recovery) getState() *protocol.RecoveryState {
	if r == nil {
		return nil
	}
	return r.state
}

// isWaiting reports whether the replica counts in no quorum.
func (r *recovery) isWaiting() bool { return r != nil && !r.isVoting }

// mayVoteFor reports whether the replica may help to elect a log that ends at position, its own included.
func (r *recovery) mayVoteFor(position logPosition) bool {
	return r == nil || r.isVoting && !position.isBefore(r.minVotePosition)
}

// mayHaveLostWrites is false for a replica that is only halted.
func (r *recovery) mayHaveLostWrites() bool { return r != nil && !r.state.IsOnlyHalted }

// mayHaveApplied reports whether the replica may have applied the committed entry at position on the lost disk state.
func (r *recovery) mayHaveApplied(position logPosition) bool {
	return r.mayHaveLostWrites() && (!r.isVoting || !r.minVotePosition.isBefore(position))
}

// listAwaited returns the unreachable voters that block the replica's vote, as of the last advance.
func (r *recovery) listAwaited() []protocol.NodeID {
	if r == nil {
		return nil
	}
	return r.awaited
}

// hasReport reports whether node has reported.
func (r *recovery) hasReport(node protocol.NodeID) bool { return r.reports[node] != nil }

// addReport takes a report that node made after the lost writes. A later one replaces it: the node keeps its
// committed entries, so both bound them, and the later one omits entries that were overwritten meanwhile.
func (r *recovery) addReport(node protocol.NodeID, report *protocol.LogPositionReport) {
	if report.IsProvisional {
		return
	}
	if r.reports[node] = report; report.Region.GetEpoch() > r.newest.GetEpoch() {
		r.newest = report.Region
	}
}

// noteEpoch takes the epoch of a peer's message. A later descriptor than the reported ones may lack an awaited voter.
func (r *recovery) noteEpoch(epoch uint64) { r.announcedEpoch = max(r.announcedEpoch, epoch) }

func (r *recovery) getNewestRegion(input recoveryInput) *protocol.RegionDescriptor {
	if r.newest.GetEpoch() > input.region.Epoch {
		return r.newest
	}
	return input.region
}

func (r *recovery) listMembers(input recoveryInput) []*protocol.Replica {
	return r.getNewestRegion(input).Replicas
}

// isRequired is false for a learner: each quorum that it has been part of, with the local replica, has included
// another voter of the newest descriptor.
func (r *recovery) isRequired(member *protocol.Replica) bool {
	return member.Node() != r.self && member.Role != roleLearner &&
		!slices.Contains(r.state.ExemptNodeIds, member.NodeId)
}

// isOutdated reports whether a newer descriptor exists, or is to come: a voter was removed, or an operator has halted the
// region. The removal of a learner adds no voter, and may be committed without any survivor knowing.
func (r *recovery) isOutdated(input recoveryInput) bool {
	return r.getNewestRegion(input).Epoch < r.state.ResumeEpoch || slices.ContainsFunc(r.listMembers(input), func(member *protocol.Replica) bool {
		return member.Role != roleLearner && r.reports[member.Node()].GetMinReplicaId() > member.ReplicaId
	})
}

// listNodesToAsk returns the nodes whose report, or next report, may let the replica vote for more logs.
func (r *recovery) listNodesToAsk(input recoveryInput) (nodes []protocol.NodeID) {
	isOutdated := r.isOutdated(input) || r.getNewestRegion(input).Epoch < r.announcedEpoch
	for _, member := range r.listMembers(input) {
		report := r.reports[member.Node()]
		if member.Node() != r.self && (!r.isVoting && (report == nil || isOutdated) || r.isVoting && input.last.isBefore(getLogEnd(report))) {
			nodes = append(nodes, member.Node())
		}
	}
	return nodes
}

func getLogEnd(report *protocol.LogPositionReport) logPosition {
	return logPosition{report.GetLastTerm(), report.GetLastIndex()}
}

// adoptedTerm tells the replica what to record before its next vote. term is 0 if there is nothing.
type adoptedTerm struct {
	// term is the term that the replica enters, unless it is in a later one, and in which it casts no new vote.
	term uint64
	// leader is the member that has reported that it leads in term, or nil.
	leader *protocol.Replica
}

// advance evaluates the reports and the states of the peers.
func (r *recovery) advance(input recoveryInput) adoptedTerm {
	bounds := r.collectBounds(input)
	r.minVotePosition, r.awaited = bounds.minVotePosition, bounds.awaited
	if r.isVoting || bounds.isIncomplete || r.isOutdated(input) {
		return adoptedTerm{}
	}
	r.isVoting = true
	adoption := adoptedTerm{term: input.term}
	for _, report := range r.reports {
		adoption.term = max(adoption.term, report.Term)
	}
	for node, report := range r.reports {
		if report.IsLeader && report.Term == adoption.term {
			adoption.leader = report.Region.FindReplica(node)
		}
	}
	return adoption
}

type voteBounds struct {
	minVotePosition logPosition
	isIncomplete    bool
	awaited         []protocol.NodeID
}

func (r *recovery) collectBounds(input recoveryInput) (b voteBounds) {
	members := r.listMembers(input)
	// reachable is the most recent log among the replicas that can take part in an election.
	reachable := input.last
	for _, member := range members {
		if r.isRequired(member) && input.isLive(member.Node()) {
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
		if !input.isLive(node) && (report == nil || reachable.isBefore(bound)) {
			b.awaited = append(b.awaited, node)
		}
	}
	return b
}

func getLater(a, b logPosition) logPosition {
	if a.isBefore(b) {
		return b
	}
	return a
}
