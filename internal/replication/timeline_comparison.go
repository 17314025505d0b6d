package replication

import (
	"slices"

	"tessel/internal/protocol"
)

// A fork and its moved region must never share a timeline: their epochs and the positions of their entries would be equal.
// A node can be a member of both, and would pass on the terms of one to the other. So no replica takes a term of a later
// timeline before it has compared its descriptor with that of the sender.

// needsComparisonLocked reports whether the term of e is of a later timeline that compareTimelineLocked has not accepted.
func (r *Replica) needsComparisonLocked(e *envelope) bool {
	timeline, accepted := getTimeline(e.message.GetTerm()), r.acceptedReport
	return timeline > getTimeline(r.term) && r.host.config.HasRoutingTable &&
		(timeline > getTimeline(accepted.GetTerm()) || getTimeline(uint64(e.epoch)) > getTimeline(accepted.GetRegion().GetEpoch()))
}

// compareTimelineLocked reports whether the replica may take the term that p has reported. It stops the replica if
// the region of p lacks a change of the local descriptor, and is not to be superseded.
func (r *Replica) compareTimelineLocked(p *peer, report *protocol.LogPositionReport) bool {
	r.noteForkLocked(report.SupersededFork, report.SupersededEpoch)
	switch region, epoch := r.state.Region, report.Region.GetEpoch(); {
	case r.noteForkLocked(report.PendingFork, report.Term) || r.noteForkLocked(report.Region.GetFork(), epoch) || r.isInForkLocked(p, epoch):
		return false
	case getTimeline(report.Term) <= getTimeline(r.term) || !r.host.config.HasRoutingTable:
		return true
	case isOnLostBranch(region.Epoch, report.Region) || r.isPendingForkSupersededLocked(report.Region):
		r.noteTimeline(report.Term)
		r.stopDivergedLocked(report.Term)
		return false
	case findForkBefore(region, report.PendingFork) != nil && r.findMemberOnPeer(p) == nil,
		slices.Contains(report.SupersededFork.GetNodeIds(), uint64(r.host.config.NodeID)):
		return false
	}
	r.acceptedReport = report
	return true
}

// isOnLostBranch reports whether other has skipped localEpoch when it entered a timeline.
func isOnLostBranch(localEpoch uint64, other *protocol.RegionDescriptor) bool {
	for epoch, fork := other.GetEpoch(), other.GetFork(); fork != nil; epoch, fork = fork.Epoch, fork.Previous {
		if fork.Epoch < localEpoch {
			return getTimeline(localEpoch) < getTimeline(epoch)
		}
	}
	return false
}

// isPendingForkSupersededLocked reports whether other has moved since the timeline that the replica has started.
func (r *Replica) isPendingForkSupersededLocked(other *protocol.RegionDescriptor) bool {
	return r.recovery != nil && isOnLostBranch(r.recovery.timelineTerm, other) && !slices.Equal(r.recovery.fork.NodeIds, other.Fork.NodeIds)
}
