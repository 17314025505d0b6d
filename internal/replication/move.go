package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"tessel/internal/protocol"
	"tessel/internal/replication/quorum"
)

const (
	// maxVoterCount keeps the voters and a learner within a quorum.MemberSet.
	maxVoterCount = 15
	// maxPromotionLag is the size in bytes of the log that a learner may lack when it becomes a voter.
	maxPromotionLag = 1 << 20
	// abandonedMoveTicks is the time after which a leader cleans up a move that has no coordinator.
	abandonedMoveTicks = 30
)

// errLearnerIsWaiting makes a move start again with a new learner, which needs no recovery. The voter that the
// restarted one waits for may be the one that the move is to replace.
var errLearnerIsWaiting = errors.New("the learner waits for the report of an unreachable voter")

// MoveReplica replaces the replica on node source by one on node target, in a region that this node
// leads. Either may be 0, to only add or only remove a voter. It first completes or undoes what an
// interrupted move left, which is all that it does if both are 0. If source is this node, it transfers
// the leadership and returns a NOT_LEADER rejection: repeat the call on the new leader.
//
// The steps are: add a learner; wait until it has caught up; swap the roles of learner and source
// through joint consensus; remove the source. The source leaves as a learner, because replicas that
// have not yet learned of the end of joint consensus may need its vote.
func (h *Host) MoveReplica(
	ctx context.Context, regionID protocol.RegionID, source, target protocol.NodeID,
) (*protocol.RegionDescriptor, error) {
	r, err := h.beginAdmin(regionID)
	if err != nil {
		return nil, err
	}
	defer r.endAdmin()
	// Raft refuses membership changes until the leader has applied the entries of earlier terms.
	if _, err := h.ConfirmLeadership(ctx, regionID); err != nil {
		return nil, err
	}
	for {
		region := r.Region()
		next, err := planMoveStep(region, source, target)
		if err != nil {
			return nil, err
		} else if next == nil {
			return region, nil
		}
		if err = r.prepareMoveStep(ctx, region, next, source); errors.Is(err, errLearnerIsWaiting) {
			next, err = planMoveStep(region, 0, 0)
		}
		if err != nil {
			return nil, err
		}
		command := &protocol.AdminCommand{Kind: commandChangeReplicas, Epoch: region.Epoch, Regions: []*protocol.RegionDescriptor{next}}
		if err := h.proposeAdminCommand(ctx, regionID, command); err != nil {
			return nil, err
		}
		// Raft accepts the next change once it knows that this one is applied.
		err = r.waitUntil(ctx, func() (bool, error) { return r.raft.BasicStatus().Applied >= r.appliedIndex, nil })
		if err != nil {
			return nil, err
		}
	}
}

// planMoveStep returns the descriptor after the next step of a move, or nil if the move is complete.
func planMoveStep(region *protocol.RegionDescriptor, source, target protocol.NodeID) (*protocol.RegionDescriptor, error) {
	next := newNextDescriptor(region)
	sourceReplica, targetReplica := next.FindReplica(source), next.FindReplica(target)
	obsoleteIndex := slices.IndexFunc(next.Replicas, func(replica *protocol.Replica) bool {
		return replica.Role == roleLearner && replica != targetReplica
	})
	needsTarget := target != 0 && (targetReplica == nil || targetReplica.Role == roleLearner)
	switch {
	case isJoint(region):
		for _, replica := range next.Replicas {
			switch replica.Role {
			case roleIncoming:
				replica.Role = roleVoter
			case roleOutgoing:
				replica.Role = roleLearner
			}
		}
	case obsoleteIndex >= 0:
		next.Replicas = slices.Delete(next.Replicas, obsoleteIndex, obsoleteIndex+1)
	case !needsTarget && sourceReplica == nil:
		return nil, nil
	case source != 0 && sourceReplica == nil, source != 0 && source == target:
		return nil, fmt.Errorf("region %d has no voter on node %d to replace", region.ID(), source)
	case target != 0 && !needsTarget:
		return nil, fmt.Errorf("region %d already has a voter on node %d", region.ID(), target)
	case target == 0 && len(next.Replicas) == 1, source == 0 && targetReplica == nil && len(next.Replicas) >= maxVoterCount:
		return nil, fmt.Errorf("region %d must keep between 1 and %d voters", region.ID(), maxVoterCount)
	case needsTarget && targetReplica == nil:
		for _, replica := range next.Replicas {
			next.NextReplicaId = max(next.NextReplicaId, replica.ReplicaId+1)
		}
		next.Replicas = append(next.Replicas, &protocol.Replica{ReplicaId: next.NextReplicaId, NodeId: uint64(target), Role: roleLearner})
		next.NextReplicaId++
	default:
		if targetReplica != nil {
			targetReplica.Role = roleIncoming
		}
		if sourceReplica != nil {
			sourceReplica.Role = roleOutgoing
		}
	}
	return next, nil
}

// prepareMoveStep returns nil once this node may propose the step from region to next.
func (r *Replica) prepareMoveStep(ctx context.Context, region, next *protocol.RegionDescriptor, source protocol.NodeID) error {
	h := r.host
	isOutgoing := region.FindReplica(h.config.NodeID).GetRole() == roleOutgoing
	if isOutgoing || source == h.config.NodeID {
		r.mutex.Lock()
		successor := r.chooseSuccessorLocked()
		r.mutex.Unlock()
		if successor != nil {
			if err := h.TransferLeader(ctx, r.regionID, successor.nodeID); err != nil {
				return err
			}
			return newNotLeaderError(r.regionID)
		} else if isOutgoing {
			return newUnavailableError(r.regionID, "no voter can take over the leadership")
		}
	}
	if isJoint(region) && quorum.NewVoters(region).CountOld() == 1 && h.config.RecordDiskCounter != nil {
		// A sole voter needs no report, so meta must refuse the copies of its disk from before the joint consensus.
		return h.config.RecordDiskCounter(h.ctx)
	} else if !isJoint(next) {
		return nil
	}
	return r.waitUntil(ctx, func() (bool, error) { return r.checkJointConsensusLocked(next) })
}

// checkJointConsensusLocked reports whether the incoming voter of next has caught up. It fails if the
// region could not commit under next.
func (r *Replica) checkJointConsensusLocked(next *protocol.RegionDescriptor) (bool, error) {
	if !r.isLeader() {
		return false, newNotLeaderError(r.regionID)
	} else if next.Epoch != r.state.Region.Epoch+1 {
		return false, newStaleEpochError(r.state.Region, protocol.Epoch(next.Epoch-1))
	}
	incoming := findRole(next, roleIncoming)
	if incoming != nil && !r.findMember(incoming.ReplicaId).peer.isLive() {
		return false, newUnavailableError(r.regionID, fmt.Sprintf("node %d is not live", incoming.NodeId))
	} else if incoming != nil && r.findMember(incoming.ReplicaId).isWaiting {
		return false, errLearnerIsWaiting
	} else if !quorum.NewVoters(next).IsQuorum(r.getLiveMembersLocked()) {
		return false, newUnavailableError(r.regionID, "the new voters would have no live majority")
	} else if incoming == nil {
		return true, nil
	}
	// The learner follows the log while Config.AwaitLearner delays the end of its snapshot.
	return r.findMember(incoming.ReplicaId).snapshotIndex == 0 && r.isCaughtUpLocked(incoming.ReplicaId, maxPromotionLag), nil
}

// isCaughtUpLocked reports whether a member is receiving the log, and lacks at most maxLag bytes of it.
func (r *Replica) isCaughtUpLocked(replicaID uint64, maxLag int64) bool {
	progress := r.raft.Status().Progress[replicaID]
	return progress.State == tracker.StateReplicate && progress.Match >= r.log.GetTruncatedIndex() &&
		r.log.EstimateSizeAfter(progress.Match) <= maxLag
}

// applyMembership takes the changes that lead Raft's configuration to state. It returns false if they remove this replica.
func (a *applier) applyMembership(state *protocol.RegionState, changes []*raftpb.ConfChangeV2) bool {
	r := a.replica
	if state.Region.FindReplica(r.host.config.NodeID) == nil {
		r.stop()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.startRemovalLocked(false)
		return false
	}
	a.commitState(state, func() {
		oldMembers := r.members
		for _, change := range changes {
			r.raft.ApplyConfChange(change)
		}
		r.setStateLocked(state)
		for _, m := range oldMembers {
			if r.isLeader() && r.findMember(m.replicaID) == nil {
				r.sendNoticeLocked(replicaRemoved, m, a.output)
			} else if m == r.leader && !r.findMember(m.replicaID).isVoter() {
				r.forgetLeaderLocked()
			}
		}
	})
	return true
}
