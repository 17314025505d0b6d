package recovery

import (
	"slices"

	"tessel/internal/protocol"
	"tessel/internal/replication/quorum"
)

// A fence shows that the local replica has taken no message of a peer. The two can still have been in one quorum, of a
// third replica that has led. That one has the entries, so its report bounds them, if the recovery knows of it. So a fence
// exempts its peer only if the other reports rule out a voter that is in none of their descriptors.

// listUnexemptVoters returns the fenced voters without a report, unless their exemption holds.
func (r *Machine) listUnexemptVoters(input Input) (nodes []protocol.NodeID) {
	if r.isVoting {
		return nil
	}
	region := r.getNewestRegion(input)
	var unreported quorum.MemberSet
	for position, member := range region.Replicas {
		if member.Role != protocol.ReplicaRole_REPLICA_ROLE_LEARNER && r.reports[member.Node()] == nil && slices.Contains(r.state.ExemptNodeIds, member.NodeId) {
			nodes, unreported = append(nodes, member.Node()), unreported|1<<position
		}
	}
	// A majority can have added a voter by itself. Otherwise that change is in a known log, although it may not be applied.
	if len(nodes) > 0 && (quorum.NewVoters(region).HasAnyMajority(unreported) || r.hasUnreportedIncomingVoter(input)) {
		return nodes
	}
	return nil
}

// hasUnreportedIncomingVoter reports whether a pending change promotes a learner that can have led without any report showing it.
func (r *Machine) hasUnreportedIncomingVoter(input Input) bool {
	pendingRegions := input.ListPendingRegions()
	for _, report := range r.reports {
		pendingRegions = slices.Concat(pendingRegions, report.PendingRegions)
	}
	isUnreported := func(member *protocol.Replica) bool {
		report := r.reports[member.Node()]
		return member.Role == protocol.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER && member.Node() != r.self &&
			(report == nil || report.MinReplicaId > member.ReplicaId)
	}
	return slices.ContainsFunc(pendingRegions, func(pending *protocol.RegionDescriptor) bool {
		return pending.Epoch > r.getNewestRegion(input).Epoch && slices.ContainsFunc(pending.Replicas, isUnreported)
	})
}
