package replication

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// Each of two voters has every committed entry, but neither is a quorum. Once an operator abandons one, the survivor
// excludes it from its quorums, in memory, and commits its removal. Any quorum of the abandoned voter includes the
// survivor, so the exclusion may end at any time. But that voter may have been a sole survivor itself, so the region
// enters a new timeline, in which the voter saves its rows when it returns.

const maxConcurrentVoterRemovals = 256

// removeAbandonedVoter removes p from the regions whose only other voter is local, and returns the IDs of those regions.
func (h *Host) removeAbandonedVoter(ctx context.Context, p *peer) (regionIDs []protocol.RegionID, err error) {
	if !h.beginTask() {
		return nil, errClosed
	}
	defer h.tasks.Done()
	defer func() {
		for _, r := range h.index.listReplicas() {
			r.mutex.Lock()
			r.endExclusionLocked()
			r.mutex.Unlock()
		}
	}()
	// The last entries of a log may split or merge its region, so each round lists the replicas anew.
	for h.getPeerState(p.nodeID) == peerAbandoned && h.ctx.Err() == nil {
		survivors := slices.DeleteFunc(h.index.listReplicas(), func(r *Replica) bool { return !r.excludeVoter(p) })
		if len(survivors) == 0 {
			break
		}
		var removals errgroup.Group
		removals.SetLimit(maxConcurrentVoterRemovals)
		for _, r := range survivors {
			regionIDs = append(regionIDs, r.regionID)
			removals.Go(func() error { return h.proposeAdminCommand(ctx, r.regionID, newVoterRemoval(r.Region(), p.nodeID)) })
		}
		// A proposal fails until the survivor has elected itself.
		if removals.Wait() != nil && !timeutil.Sleep(ctx, tickInterval) {
			return nil, ctx.Err()
		}
	}
	return regionIDs, nil
}

func newVoterRemoval(region *protocol.RegionDescriptor, nodeID protocol.NodeID) *protocol.AdminCommand {
	next := newNextDescriptor(region)
	next.Replicas = slices.DeleteFunc(next.Replicas, func(replica *protocol.Replica) bool { return replica.Node() == nodeID })
	return &protocol.AdminCommand{Kind: commandChangeReplicas, Epoch: region.Epoch, Regions: []*protocol.RegionDescriptor{next}}
}

// excludeVoter makes the replica a quorum by itself if p has the only other voter, and reports whether it does.
func (r *Replica) excludeVoter(p *peer) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	abandoned := r.findMemberOnPeer(p)
	if r.isStopped || abandoned == nil {
		return false
	} else if r.excludedVoter == nil && r.isOnlyOtherVoterLocked(abandoned) {
		r.excludedVoter = abandoned
		r.changeQuorumLocked(raftpb.ConfChangeAddLearnerNode, abandoned)
		r.raiseTermLocked(getNextTimelineTerm(max(r.term, r.state.Region.Epoch, r.host.clockTerm.Load())))
	}
	return r.excludedVoter == abandoned
}

// isOnlyOtherVoterLocked is false if the log, a report or a message suggests that the region has gained a voter.
func (r *Replica) isOnlyOtherVoterLocked(other *member) bool {
	if pair := r.self | other.bit; r.voters != (voterSets{pair, pair}) {
		return false
	} else if r.recovery != nil && (r.recovery.newest.GetEpoch() > r.state.Region.Epoch || r.outsider != nil && r.outsider.bit == 0) {
		return false
	}
	return !r.hasConfChangeThroughLocked(r.log.lastIndex)
}

func (r *Replica) endExclusionLocked() {
	if excluded := r.excludedVoter; excluded != nil && !r.isStopped {
		r.excludedVoter = nil
		r.changeQuorumLocked(raftpb.ConfChangeAddNode, excluded)
	}
}

func (r *Replica) changeQuorumLocked(changeType raftpb.ConfChangeType, m *member) {
	r.raft.ApplyConfChange(&raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{{Type: changeType.Enum(), NodeId: new(m.replicaID)}}})
	r.setMembersLocked(r.state.Region)
	r.wakeLocked()
	r.schedule()
}
