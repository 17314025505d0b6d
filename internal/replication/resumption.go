package replication

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
	"tessel/internal/replication/quorum"
	"tessel/internal/replication/recovery"
)

// A region that has no quorum without an abandoned node resumes in three steps, which an operator's command takes:
//
//  1. It halts all remaining replicas. Each starts a recovery that cannot end before the region has reached an epoch E,
//     which is above all its terms, epochs and replica IDs. So no log changes any more.
//  2. It lists them again, and chooses the most recent log.
//  3. That replica appends an entry of term E and commits its log, as if a leader had told it to. The entry sets the
//     epoch to E, and leaves only the halted replicas as voters.
//
// The other replicas learn of the new descriptor from their reports, and continue by the rule of any restart. Step 3
// needs a halt for the same E, so of two commands only the later one completes it. An interrupted command can be run again.

func (h *Host) registerResumptionHandlers() {
	protocol.ListReplicas.Handle(h.config.Server, h.handleListReplicas)
	protocol.HaltRegions.Handle(h.config.Server, guardHandler(h, h.handleHaltRegions))
	protocol.ResumeRegions.Handle(h.config.Server, guardHandler(h, h.handleResumeRegions))
}

func (h *Host) handleListReplicas(context.Context, *protocol.ListReplicasRequest) (*protocol.ListReplicasResponse, error) {
	if !h.beginTask() {
		return nil, errClosed
	}
	defer h.tasks.Done()
	response := &protocol.ListReplicasResponse{NodeId: uint64(h.config.NodeID), MinReplicaIds: h.index.mapMinReplicaIDs(), LostRegionIdLimit: h.disk.GetLostRegionIDLimit()}
	for _, r := range h.index.listReplicas() {
		r.mutex.Lock()
		response.Replicas = append(response.Replicas, r.summarizeLocked())
		r.mutex.Unlock()
	}
	for _, p := range h.peers.listPeers() {
		if p.regionCount.Load() > 0 {
			response.Peers = append(response.Peers, &protocol.PeerSummary{NodeId: uint64(p.nodeID), Address: p.getAddress(), IsLive: p.isLive()})
		}
	}
	return response, nil
}

func (r *Replica) summarizeLocked() *protocol.ReplicaSummary {
	summary := &protocol.ReplicaSummary{Region: r.state.Region, Term: r.term, IsStopped: r.isStopped}
	if r.isStopped {
		return summary // Its successor may own the recovery.
	}
	summary.IsActiveLeader = r.isLeader() && r.hasLiveQuorumLocked() && r.appliedIndex >= r.termStartIndex
	summary.IsRecovering, summary.ResumeEpoch = r.recovery.MayHaveLostWrites(), r.recovery.GetState().GetResumeEpoch()
	for _, nodeID := range r.recovery.ListAwaited() {
		summary.AwaitedNodeIds = append(summary.AwaitedNodeIds, uint64(nodeID))
	}
	if merge := r.state.PendingMerge; !merge.GetIsAborted() {
		summary.MergingRegionId = merge.GetRightRegionId()
	}
	last := r.log.GetLastPosition()
	for _, entry := range r.readUnappliedEntriesLocked(r.log.GetLastIndex()) {
		if !isConfChange(entry) {
			continue
		}
		regions := decodeAdminEntry(entry).Regions
		summary.PendingRegions = append(summary.PendingRegions, regions...)
		if len(regions) > 0 && regions[0].FindReplica(r.host.config.NodeID) == nil {
			last = r.log.GetPosition(entry.GetIndex() - 1)
			break
		}
	}
	summary.LastTerm, summary.LastIndex = last.Term, last.Index
	return summary
}

func (h *Host) handleHaltRegions(ctx context.Context, request *protocol.HaltRegionsRequest) (*protocol.RegionsAck, error) {
	// A snapshot passes the recovery on to a replica's successor.
	if err := h.lifecycle.Acquire(ctx); err != nil {
		return nil, err
	}
	defer h.lifecycle.Release()
	for _, r := range h.index.getReplicas(request.RegionIds) {
		if r != nil {
			r.halt(request.ResumeEpoch)
		}
	}
	return &protocol.RegionsAck{}, h.logWriter.sync(ctx)
}

func (r *Replica) halt(resumeEpoch uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped || max(r.recovery.GetState().GetResumeEpoch(), r.term) >= resumeEpoch {
		return
	}
	r.recovery = recovery.New(r.host.config.NodeID, &protocol.RecoveryState{ResumeEpoch: resumeEpoch, IsOnlyHalted: !r.recovery.MayHaveLostWrites()})
	r.recovery.NotePredecessor()
	r.raiseTermLocked(r.term + 1)
	r.writeLocked(r.putVoteStateLocked, logCompletion{})
	r.wakeLocked()
	r.schedule()
}

func (h *Host) handleResumeRegions(ctx context.Context, request *protocol.ResumeRegionsRequest) (*protocol.RegionsAck, error) {
	var resumed []*Replica
	for _, resumption := range request.Resumptions {
		r := h.GetReplica(protocol.RegionID(resumption.RegionId))
		if r == nil || !r.resume(request, resumption) {
			return nil, fmt.Errorf("the replica of region %d has changed since it was halted for epoch %d", resumption.RegionId, request.ResumeEpoch)
		}
		resumed = append(resumed, r)
	}
	for _, r := range resumed {
		if err := r.waitUntil(ctx, func() (bool, error) { return r.state.Region.Epoch >= request.ResumeEpoch, nil }); err != nil {
			return nil, err
		}
	}
	h.config.Logger.Warn("regions have resumed without an abandoned node", "region_count", len(resumed), "epoch", request.ResumeEpoch)
	return &protocol.RegionsAck{}, h.logWriter.sync(ctx)
}

// resume reports whether the replica is halted for the epoch of request, at the position of resumption.
func (r *Replica) resume(request *protocol.ResumeRegionsRequest, resumption *protocol.Resumption) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	summary, resumeEpoch := r.summarizeLocked(), request.ResumeEpoch
	if summary.ResumeEpoch != resumeEpoch || summary.LastTerm != resumption.LastTerm || summary.LastIndex != resumption.LastIndex {
		return false
	}
	command, err := (&protocol.AdminCommand{Kind: commandResume, ReplicaIds: resumption.ReplicaIds, MinReadTimestamp: request.MinReadTimestamp}).MarshalVT()
	mustSucceed(err, "encode an admin command")
	entry := encodeConfChangeEntry(&raftpb.ConfChangeV2{}, command)
	entry.Term, entry.Index = new(resumeEpoch), new(summary.LastIndex+1)
	message := r.newLocalMessage(raftpb.MsgApp, 0, resumeEpoch)
	*message.LogTerm, *message.Index, *message.Commit = summary.LastTerm, summary.LastIndex, entry.GetIndex()
	message.Entries = []*raftpb.Entry{entry}
	r.stepLocalLocked(message)
	r.schedule()
	return true
}

// applyResumption returns false if this replica does not stay. The entry ends any merge: a frozen region
// resumes only after its left neighbor has decided.
func (a *applier) applyResumption(command *protocol.AdminCommand) bool {
	r := a.replica
	state := &protocol.RegionState{Region: r.state.Region.CloneVT(), PendingMerge: r.state.PendingMerge.CloneVT()}
	if state.PendingMerge != nil {
		state.PendingMerge.IsAborted = true
	}
	region := state.Region
	region.Epoch = a.entries[0].position.Term
	region.NextReplicaId, region.MinReadTimestamp = region.Epoch, max(region.MinReadTimestamp, command.MinReadTimestamp)
	region.Replicas = slices.DeleteFunc(region.Replicas, func(replica *protocol.Replica) bool { return !slices.Contains(command.ReplicaIds, replica.ReplicaId) })
	for _, replica := range region.Replicas {
		replica.Role = roleVoter
	}
	return a.applyMembership(state, listResumptionChanges(r.state.Region, region))
}

// listResumptionChanges returns the steps from before to after. Outside joint consensus, Raft changes one voter at a time.
func listResumptionChanges(before, after *protocol.RegionDescriptor) (changes []*raftpb.ConfChangeV2) {
	if isJoint(before) {
		changes = append(changes, &raftpb.ConfChangeV2{})
	}
	addChange := func(changeType raftpb.ConfChangeType, replica *protocol.Replica) {
		changes = append(changes, &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{{Type: changeType.Enum(), NodeId: new(replica.ReplicaId)}}})
	}
	for _, replica := range after.Replicas {
		addChange(raftpb.ConfChangeAddNode, replica)
	}
	for _, replica := range before.Replicas {
		if after.FindReplica(replica.Node()) == nil {
			addChange(raftpb.ConfChangeRemoveNode, replica)
		}
	}
	return changes
}

// IsQuorum reports whether the members of region for which isIncluded is true can commit an entry.
func IsQuorum(region *protocol.RegionDescriptor, isIncluded func(*protocol.Replica) bool) bool {
	var members quorum.MemberSet
	for position, replica := range region.Replicas {
		if isIncluded(replica) {
			members |= 1 << position
		}
	}
	return quorum.NewVoters(region).IsQuorum(members)
}
