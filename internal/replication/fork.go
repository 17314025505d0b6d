package replication

import (
	"errors"
	"slices"

	"tessel/internal/protocol"
)

// If meta is old too, replicas on old disks cannot know that their region has moved away, and may resume it in a new
// timeline: a fork. The moved region is complete, and has a quorum without them. So its replicas do not yield to the
// fork's higher epoch. They ignore the fork's nodes and enter a still later timeline, which supersedes the fork.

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

// findForkBefore returns the one of fork and its predecessors that has left a timeline before region did, or nil.
func findForkBefore(region *protocol.RegionDescriptor, fork *protocol.TimelineFork) *protocol.TimelineFork {
	for ; fork != nil; fork = fork.Previous {
		for own := newFork(region); own != nil; own = own.Previous {
			if fork.Epoch < own.Epoch && getTimeline(fork.Epoch) == getTimeline(own.Epoch) {
				return fork
			}
		}
	}
	return nil
}

// hasMovedSinceFork reports whether region, which overlaps the fork's, has continued the timeline that the fork has
// left, and has a quorum of other nodes that includes self. fork may be nil.
func hasMovedSinceFork(region *protocol.RegionDescriptor, fork *protocol.TimelineFork, self protocol.NodeID) bool {
	fork = findForkBefore(region, fork)
	return fork != nil && !slices.Contains(fork.NodeIds, uint64(self)) && hasQuorumOutsideFork(region, fork)
}

func hasQuorumOutsideFork(region *protocol.RegionDescriptor, fork *protocol.TimelineFork) bool {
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
	if !config.HasRoutingTable || getTimeline(termOrEpoch) <= getTimeline(uint64(r.epoch)) || !hasMovedSinceFork(r.state.Region, fork, config.NodeID) {
		return false
	}
	if r.fork == nil {
		config.Logger.Warn("region has resumed on disks from before it moved to this store, and returns here once a majority of its stores run",
			"region_id", r.regionID, "node_ids", newFork(r.state.Region).NodeIds)
	}
	r.fork, r.forkEpoch = findForkBefore(r.state.Region, fork), max(r.forkEpoch, termOrEpoch)
	r.noteTimeline(termOrEpoch)
	raiseValue(&r.host.newForkTimeline, getTimeline(termOrEpoch))
	return true
}

func (r *Replica) hasForkLocked() bool {
	return getTimeline(r.forkEpoch) > getTimeline(uint64(r.epoch)) && hasMovedSinceFork(r.state.Region, r.fork, r.host.config.NodeID)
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

// HasNewFork reports whether a replica has met a fork since the last call of SupersedeForks.
func (h *Host) HasNewFork() bool { return h.newForkTimeline.Load() != 0 }

// HasFork reports whether SupersedeForks would make the replica supersede a fork.
func (r *Replica) HasFork() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.isStopped && r.hasForkLocked()
}

// SupersedeForks makes each replica that has met a fork leave its term for a later timeline than the fork's.
// RemoveStaleReplicas must have had the descriptors of the routing table.
func (h *Host) SupersedeForks() {
	h.newForkTimeline.Store(0)
	for _, r := range h.index.listReplicas() {
		r.mutex.Lock()
		hasFork := !r.isStopped && r.hasForkLocked()
		if hasFork {
			r.raiseTermLocked(getSupersedingTerm(r.forkEpoch))
			r.wakeLocked()
		}
		if r.mutex.Unlock(); hasFork {
			r.schedule()
		}
	}
}
