package replication

import (
	"slices"

	"tessel/internal/protocol"
)

// If meta is old too, replicas on old disks cannot know that their region has moved away, and may resume it in a new
// timeline: a fork. The moved region is complete, and has a quorum without them. So its replicas do not yield to the
// fork's higher epoch. They ignore the fork's nodes and enter a still later timeline, which supersedes the fork.

func newFork(region *protocol.RegionDescriptor) *protocol.TimelineFork {
	fork := &protocol.TimelineFork{Epoch: region.Epoch}
	for _, replica := range region.Replicas {
		if replica.Role != roleLearner {
			fork.NodeIds = append(fork.NodeIds, replica.NodeId)
		}
	}
	return fork
}

// mergeForks returns nil unless both regions have left the same timeline.
func mergeForks(left, right *protocol.TimelineFork) *protocol.TimelineFork {
	if left == nil || right == nil || getTimeline(left.Epoch) != getTimeline(right.Epoch) {
		return nil
	}
	nodeIDs := slices.Concat(left.NodeIds, right.NodeIds)
	slices.Sort(nodeIDs)
	return &protocol.TimelineFork{Epoch: max(left.Epoch, right.Epoch), NodeIds: slices.Compact(nodeIDs)}
}

// hasMovedSinceFork reports whether region, which overlaps the fork's, has continued the timeline that the fork has
// left, and has a quorum of other nodes that includes self. fork may be nil.
func hasMovedSinceFork(region *protocol.RegionDescriptor, fork *protocol.TimelineFork, self protocol.NodeID) bool {
	if fork == nil || region.Epoch <= fork.Epoch || getTimeline(region.Epoch) != getTimeline(fork.Epoch) || slices.Contains(fork.NodeIds, uint64(self)) {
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
	return r.noteForkLocked(other)
}

func (r *Replica) noteForkLocked(other *protocol.RegionDescriptor) bool {
	config := &r.host.config
	if !config.HasRoutingTable || !hasMovedSinceFork(r.state.Region, other.GetFork(), config.NodeID) {
		return false
	}
	if r.fork == nil {
		config.Logger.Warn("region has resumed on disks from before it moved to this store, and returns here once a majority of its stores run",
			"region_id", r.regionID, "node_ids", newFork(r.state.Region).NodeIds)
	}
	r.fork, r.forkEpoch = other.Fork, max(r.forkEpoch, other.Epoch)
	r.noteTimeline(other.Epoch)
	return true
}

func (r *Replica) hasForkLocked() bool {
	return hasMovedSinceFork(r.state.Region, r.fork, r.host.config.NodeID)
}

// isInForkLocked reports whether the term and the log of p may be those of a fork that the replica has yet to supersede.
func (r *Replica) isInForkLocked(p *peer) bool {
	return r.hasForkLocked() && slices.Contains(r.fork.NodeIds, uint64(p.nodeID))
}

// mayBeForkLocked reports whether only the descriptor with epoch, which the routing table supplies, can prove the replica stale.
func (r *Replica) mayBeForkLocked(epoch protocol.Epoch) bool {
	return r.host.config.HasRoutingTable && getTimeline(uint64(epoch)) > getTimeline(uint64(r.epoch))
}

// mayBeSupersededForkLocked reports whether an unknown sender with epoch may have superseded this replica's group.
// The replica then needs a snapshot: it would pass on the sender's term, and its group would enter that timeline too.
func (r *Replica) mayBeSupersededForkLocked(epoch protocol.Epoch) bool {
	return r.host.config.HasRoutingTable && r.state.Region.Fork != nil && getTimeline(uint64(epoch)) > getTimeline(r.term)
}

// SupersedeForks makes each replica that has met a fork leave its term for a later timeline than the fork's.
// RemoveStaleReplicas must have had the descriptors of the routing table.
func (h *Host) SupersedeForks() {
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
