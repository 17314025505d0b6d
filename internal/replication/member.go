package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
	"tessel/internal/replication/quorum"
)

const (
	roleVoter    = protocol.ReplicaRole_REPLICA_ROLE_VOTER
	roleLearner  = protocol.ReplicaRole_REPLICA_ROLE_LEARNER
	roleIncoming = protocol.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER
	roleOutgoing = protocol.ReplicaRole_REPLICA_ROLE_OUTGOING_VOTER
)

// member is what a replica knows about one replica of its region. The replica's mutex guards the
// fields after peer.
type member struct {
	replicaID uint64
	nodeID    protocol.NodeID
	// peer is nil for the local replica.
	peer *peer
	role protocol.ReplicaRole
	// bit is the set of only this member. It is empty if the member is not in the descriptor.
	bit quorum.MemberSet
	// idleIndex is the log index at which the member has agreed to be idle, or 0.
	idleIndex uint64
	// missingSince is the tick since which the member's node has reported no replica, or 0.
	missingSince tick
	// nextSnapshotTick is neverTick while a snapshot for the member is queued or being sent.
	nextSnapshotTick tick
	// snapshotIndex is the log index of the snapshot that is being sent, or 0.
	snapshotIndex uint64
	notices       commitNotices
	// isWaiting is true if the member's last message was replicaWaiting. A leader then does not count on it.
	isWaiting bool
	// isLagging is true while the member is in Host.lagging or in the hands of its sampler.
	isLagging bool
	// isCatchUpQueued tells which of the peer's catch-up senders have a job for the member.
	isCatchUpQueued [catchUpPriorityCount]bool
}

func (r *Replica) setMembersLocked(region *protocol.RegionDescriptor) {
	members := make([]*member, len(region.Replicas))
	for _, m := range r.members {
		m.bit = 0
	}
	for i, replica := range region.Replicas {
		m := r.findSender(replica.ReplicaId)
		if m == nil {
			m = &member{replicaID: replica.ReplicaId, nodeID: replica.Node()}
			if m.nodeID != r.host.config.NodeID {
				m.peer = r.host.peers.getPeer(m.nodeID)
			}
		}
		m.role, m.bit = replica.Role, 1<<i
		if m.peer == nil {
			r.self = m.bit
		}
		members[i] = m
	}
	countMembers(members, 1)
	countMembers(r.members, -1)
	r.members, r.voters = members, quorum.NewVoters(region)
}

func countMembers(members []*member, delta int64) {
	for _, m := range members {
		if m.peer != nil {
			m.peer.regionCount.Add(delta)
		}
	}
}

// findMember requires the replica's mutex, as do the other methods in this file.
func (r *Replica) findMember(replicaID uint64) *member {
	for _, m := range r.members {
		if m.replicaID == replicaID {
			return m
		}
	}
	return nil
}

// findSender also finds replicas that joined in log entries that this one has not applied.
func (r *Replica) findSender(replicaID uint64) *member {
	if m := r.findMember(replicaID); m != nil {
		return m
	} else if r.leader != nil && r.leader.replicaID == replicaID {
		return r.leader
	} else if r.outsider != nil && r.outsider.replicaID == replicaID {
		return r.outsider
	}
	return nil
}

// findMemberOnPeer returns the local member if p is nil.
func (r *Replica) findMemberOnPeer(p *peer) *member {
	if i := slices.IndexFunc(r.members, func(m *member) bool { return m.peer == p }); i >= 0 {
		return r.members[i]
	}
	return nil
}

func (m *member) isVoter() bool { return m != nil && m.role != roleLearner }

func (r *Replica) getLiveMembersLocked() (live quorum.MemberSet) {
	for _, m := range r.members {
		if m.peer.isLive() && (!m.isWaiting || !r.isLeader()) {
			live |= m.bit
		}
	}
	return live
}

func (r *Replica) hasLiveQuorumLocked() bool { return r.voters.IsQuorum(r.getLiveMembersLocked()) }

func findRole(region *protocol.RegionDescriptor, roles ...protocol.ReplicaRole) *protocol.Replica {
	for _, replica := range region.Replicas {
		if slices.Contains(roles, replica.Role) {
			return replica
		}
	}
	return nil
}

func isJoint(region *protocol.RegionDescriptor) bool {
	return findRole(region, roleIncoming, roleOutgoing) != nil
}

// isMoving reports whether a change of the region's replicas is unfinished.
func isMoving(region *protocol.RegionDescriptor) bool {
	return findRole(region, roleLearner, roleIncoming, roleOutgoing) != nil
}

func newConfState(region *protocol.RegionDescriptor) *raftpb.ConfState {
	listIDs := func(roles ...protocol.ReplicaRole) (ids []uint64) {
		for _, replica := range region.Replicas {
			if slices.Contains(roles, replica.Role) {
				ids = append(ids, replica.ReplicaId)
			}
		}
		return ids
	}
	state := &raftpb.ConfState{Voters: listIDs(roleVoter, roleIncoming), Learners: listIDs(roleLearner), AutoLeave: new(false)}
	if isJoint(region) {
		state.VotersOutgoing, state.LearnersNext = listIDs(roleVoter, roleOutgoing), listIDs(roleOutgoing)
	}
	return state
}

// newConfChange returns the change of Raft's configuration from before to after, which are one step
// of MoveReplica apart.
func newConfChange(before, after *protocol.RegionDescriptor) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	if isJoint(before) {
		return change
	} else if isJoint(after) {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	addChange := func(changeType raftpb.ConfChangeType, replica *protocol.Replica) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(replica.ReplicaId)})
	}
	for _, replica := range after.Replicas {
		if replica.Role == roleIncoming {
			addChange(raftpb.ConfChangeAddNode, replica)
		} else if replica.Role == roleOutgoing || before.FindReplica(replica.Node()) == nil {
			addChange(raftpb.ConfChangeAddLearnerNode, replica)
		}
	}
	for _, replica := range before.Replicas {
		if after.FindReplica(replica.Node()) == nil {
			addChange(raftpb.ConfChangeRemoveNode, replica)
		}
	}
	return change
}
