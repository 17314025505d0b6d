package replication

import (
	"cmp"
	"slices"
	"sync"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// A replica that has a term of a fork may have acknowledged the fork's first entry. Another replica can then complete
// the fork, even after this one is destroyed. If the moved region returned to this node before it knows of that, it
// could lack the quorum with which it supersedes the fork. So the node names the fork instead of taking the snapshot.

// pendingFork is a fork whose term a local replica of span has taken, and whose timeline its descriptor has not entered.
type pendingFork struct {
	span keys.Span
	fork *protocol.TimelineFork
	term uint64
}

func (*pendingFork) Error() string {
	return "the snapshot's receiver has started to resume the region on a disk from before it moved"
}

// isToBeSupersededBy accepts a nil receiver.
func (p *pendingFork) isToBeSupersededBy(region *protocol.RegionDescriptor) bool {
	if p == nil || getTimeline(p.term) <= getTimeline(region.Epoch) || !p.span.Overlaps(region.Span()) {
		return false
	}
	fork := findForkBefore(region, p.fork)
	return fork != nil && hasQuorumOutsideFork(region, fork)
}

// handlePendingForkLocked takes the fork for which a node has refused a snapshot. Only a replica outside the fork
// supersedes it, so a leader inside hands over to one, which then repeats the snapshot.
func (r *Replica) handlePendingForkLocked(pending *pendingFork) {
	fork := findForkBefore(r.state.Region, pending.fork)
	if r.isStopped || r.noteForkLocked(fork, pending.term) || fork == nil || !r.isLeader() || getTimeline(pending.term) <= getTimeline(uint64(r.epoch)) {
		return
	}
	if i := slices.IndexFunc(r.members, func(m *member) bool {
		return m.role == roleVoter && m.peer != nil && m.peer.isLive() && !slices.Contains(fork.NodeIds, uint64(m.nodeID))
	}); i >= 0 {
		r.transferLeaderLocked(r.members[i])
	}
}

// getPendingFork returns nil if the replica has none.
func (r *Replica) getPendingFork() *pendingFork {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fork := cmp.Or(r.acceptedReport.GetPendingFork(), r.acceptedReport.GetRegion().GetFork())
	if r.recovery != nil && getTimeline(r.recovery.timelineTerm) == getTimeline(r.term) {
		fork = r.recovery.fork
	} else if getTimeline(r.acceptedReport.GetTerm()) != getTimeline(r.term) {
		return nil
	}
	if fork == nil || getTimeline(r.term) <= getTimeline(r.state.Region.Epoch) {
		return nil
	}
	return &pendingFork{span: r.state.Region.Span(), fork: fork, term: r.term}
}

// pendingForkList is safe for concurrent use.
type pendingForkList struct {
	mutex sync.Mutex
	forks []*pendingFork
}

// add ignores nil.
func (l *pendingForkList) add(pending *pendingFork) {
	if pending != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.forks = append(l.forks, pending)
	}
}

// checkPendingForks returns a *pendingFork if region is moving to this node, and must supersede that fork first.
func (h *Host) checkPendingForks(region *protocol.RegionDescriptor, overlapping []*Replica) error {
	if !h.config.HasRoutingTable || region.FindReplica(h.config.NodeID).Role != roleLearner {
		return nil
	}
	for _, r := range overlapping {
		if pending := r.getPendingFork(); pending.isToBeSupersededBy(region) {
			h.reportSnapshotBlocker(r)
			return pending
		}
	}
	h.removedForks.mutex.Lock()
	defer h.removedForks.mutex.Unlock()
	if i := slices.IndexFunc(h.removedForks.forks, func(p *pendingFork) bool { return p.isToBeSupersededBy(region) }); i >= 0 {
		return h.removedForks.forks[i]
	}
	return nil
}
