package replication

import (
	"cmp"
	"errors"
	"slices"

	"tessel/internal/protocol"
)

// If meta is old too, replicas on old disks cannot know that their region has moved away, and may resume it in a new
// timeline: a fork. The moved region is complete, and has a quorum without them. So its replicas do not yield to the
// fork's higher epoch. They ignore the fork's nodes and enter a still later timeline, which supersedes the fork.
//
// The two groups must never share a timeline: their epochs would be equal, and their entries would have equal positions.
// A node can be a member of both, and would pass on the terms of one to the other. So no replica takes a term of a later
// timeline before it has compared its descriptor with that of the sender.

var errForkRefused = errors.New("the region has resumed on disks from before its keys moved to the snapshot's receiver")

func newFork(region *protocol.RegionDescriptor) *protocol.TimelineFork {
	fork := &protocol.TimelineFork{Epoch: region.Epoch, Previous: region.Fork}
	for _, replica := range region.Replicas {
		if replica.Role != roleLearner {
			fork.NodeIds = append(fork.NodeIds, replica.NodeId)
		}
	}
	return fork
}

// mergeForks keeps the forks from the timelines that both regions have left.
func mergeForks(left, right *protocol.TimelineFork) *protocol.TimelineFork {
	switch {
	case left == nil || right == nil:
		return nil
	case getTimeline(left.Epoch) > getTimeline(right.Epoch):
		return mergeForks(left.Previous, right)
	case getTimeline(left.Epoch) < getTimeline(right.Epoch):
		return mergeForks(left, right.Previous)
	}
	nodeIDs := slices.Concat(left.NodeIds, right.NodeIds)
	slices.Sort(nodeIDs)
	return &protocol.TimelineFork{Epoch: max(left.Epoch, right.Epoch), NodeIds: slices.Compact(nodeIDs), Previous: mergeForks(left.Previous, right.Previous)}
}

// findForkBefore returns the one of fork and its predecessors that has left the timeline of region at a lower epoch, or nil.
func findForkBefore(region *protocol.RegionDescriptor, fork *protocol.TimelineFork) *protocol.TimelineFork {
	for ; fork != nil; fork = fork.Previous {
		if fork.Epoch < region.Epoch && getTimeline(fork.Epoch) == getTimeline(region.Epoch) {
			return fork
		}
	}
	return nil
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

// hasMovedSinceFork reports whether region, which overlaps the fork's, has continued the timeline that the fork has
// left, and has a quorum of other nodes that includes self. fork may be nil.
func hasMovedSinceFork(region *protocol.RegionDescriptor, fork *protocol.TimelineFork, self protocol.NodeID) bool {
	if fork = findForkBefore(region, fork); fork == nil || slices.Contains(fork.NodeIds, uint64(self)) {
		return false
	}
	var others memberSet
	for position, replica := range region.Replicas {
		if !slices.Contains(fork.NodeIds, replica.NodeId) {
			others |= 1 << position
		}
	}
	return newVoterSets(region).isQuorum(others)
}

// noteFork reports whether other, which may be nil, is a fork that the replica is to supersede.
func (r *Replica) noteFork(other *protocol.RegionDescriptor) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.noteForkLocked(other.GetFork(), other.GetEpoch())
}

// noteForkLocked takes a term or an epoch of the timeline that the fork has reached.
func (r *Replica) noteForkLocked(fork *protocol.TimelineFork, termOrEpoch uint64) bool {
	config := &r.host.config
	if !config.HasRoutingTable || !hasMovedSinceFork(r.state.Region, fork, config.NodeID) {
		return false
	}
	if r.fork == nil {
		config.Logger.Warn("region has resumed on disks from before it moved to this store, and returns here once a majority of its stores run",
			"region_id", r.regionID, "node_ids", newFork(r.state.Region).NodeIds)
	}
	r.fork, r.forkEpoch = findForkBefore(r.state.Region, fork), max(r.forkEpoch, termOrEpoch)
	r.noteTimeline(termOrEpoch)
	r.host.hasNewFork.Store(true)
	return true
}

func (r *Replica) hasForkLocked() bool {
	return hasMovedSinceFork(r.state.Region, r.fork, r.host.config.NodeID)
}

// isInForkLocked reports whether the term and the log of p, whose descriptor has epoch, may be those of a fork that the
// replica has yet to supersede.
func (r *Replica) isInForkLocked(p *peer, epoch uint64) bool {
	return r.hasForkLocked() && slices.Contains(r.fork.NodeIds, uint64(p.nodeID)) && getTimeline(epoch) <= getTimeline(r.forkEpoch)
}

// mayBeForkLocked reports whether only the descriptor with epoch, which the routing table supplies, can prove the replica stale.
func (r *Replica) mayBeForkLocked(epoch protocol.Epoch) bool {
	return r.host.config.HasRoutingTable && getTimeline(uint64(epoch)) > getTimeline(uint64(r.epoch))
}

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
	case r.noteForkLocked(cmp.Or(report.PendingFork, report.Region.GetFork()), max(report.Term, epoch)) || r.isInForkLocked(p, epoch):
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

// HasNewFork reports whether a replica has met a fork since the last call of SupersedeForks.
func (h *Host) HasNewFork() bool { return h.hasNewFork.Load() }

// HasFork reports whether SupersedeForks would make the replica supersede a fork.
func (r *Replica) HasFork() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.isStopped && r.hasForkLocked()
}

// SupersedeForks makes each replica that has met a fork leave its term for a later timeline than the fork's.
// RemoveStaleReplicas must have had the descriptors of the routing table.
func (h *Host) SupersedeForks() {
	h.hasNewFork.Store(false)
	for _, r := range h.index.listReplicas() {
		r.mutex.Lock()
		hasFork := !r.isStopped && r.hasForkLocked()
		if hasFork {
			r.raiseTermLocked(getNextTimelineTerm(r.forkEpoch))
			r.wakeLocked()
		}
		if r.mutex.Unlock(); hasFork {
			r.schedule()
		}
	}
}
