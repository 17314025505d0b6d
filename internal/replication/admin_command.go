package replication

import (
	"context"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
	"tessel/internal/replication/layout"
)

const (
	commandSplit          = protocol.AdminCommandKind_ADMIN_COMMAND_KIND_SPLIT
	commandChangeReplicas = protocol.AdminCommandKind_ADMIN_COMMAND_KIND_CHANGE_REPLICAS
	commandBeginMerge     = protocol.AdminCommandKind_ADMIN_COMMAND_KIND_BEGIN_MERGE
	commandCommitMerge    = protocol.AdminCommandKind_ADMIN_COMMAND_KIND_COMMIT_MERGE
	commandAbortMerge     = protocol.AdminCommandKind_ADMIN_COMMAND_KIND_ABORT_MERGE
	commandForgetMerge    = protocol.AdminCommandKind_ADMIN_COMMAND_KIND_FORGET_MERGE
	commandFreeze         = protocol.AdminCommandKind_ADMIN_COMMAND_KIND_FREEZE
	commandUnfreeze       = protocol.AdminCommandKind_ADMIN_COMMAND_KIND_UNFREEZE
	commandResume         = protocol.AdminCommandKind_ADMIN_COMMAND_KIND_RESUME
	commandBeginDispute   = protocol.AdminCommandKind_ADMIN_COMMAND_KIND_BEGIN_DISPUTE
	commandEndDispute     = protocol.AdminCommandKind_ADMIN_COMMAND_KIND_END_DISPUTE
)

// checkAdminCommand returns the rejection of command in state, or nil. It runs at proposal and at apply.
func checkAdminCommand(state *protocol.RegionState, command *protocol.AdminCommand) error {
	region, merge := state.Region, state.PendingMerge
	if command.Epoch != region.Epoch {
		return newStaleEpochError(region, protocol.Epoch(command.Epoch))
	}
	switch command.Kind {
	case commandUnfreeze:
		return nil
	case commandCommitMerge, commandAbortMerge, commandForgetMerge:
		if !isSameMerge(merge, command.Merge) || merge.IsAborted != (command.Kind == commandForgetMerge) {
			return newUnavailableError(region.ID(), "the merge was already decided")
		}
		return nil
	}
	if state.IsFrozen || merge != nil {
		return newUnavailableError(region.ID(), "a merge is in progress")
	} else if command.Kind != commandChangeReplicas && isMoving(region) {
		return newUnavailableError(region.ID(), "a move is in progress")
	} else if region.IsDisputed && (command.Kind == commandSplit || command.Kind == commandBeginMerge || command.Kind == commandFreeze) {
		return newUnavailableError(region.ID(), "its replicas differ")
	}
	return nil
}

func newAdminProposal(regionID protocol.RegionID, command *protocol.AdminCommand) queuedProposal {
	return queuedProposal{Proposal: Proposal{RegionID: regionID}, admin: command, done: func(Result) {}}
}

func (h *Host) proposeAdminCommand(ctx context.Context, regionID protocol.RegionID, command *protocol.AdminCommand) error {
	_, err := h.proposeAndWait(ctx, newAdminProposal(regionID, command))
	return err
}

// applyAdminCommand applies command and commits the open batch. It returns false, without a commit, if
// the replica cannot continue.
func (a *applier) applyAdminCommand(command *protocol.AdminCommand) bool {
	r := a.replica
	if command.Kind == commandResume {
		a.results = append(a.results, Result{})
		return a.applyResumption(command)
	}
	err := checkAdminCommand(r.state, command)
	if a.results = append(a.results, Result{Err: err}); err != nil {
		a.commit(nil)
		return true
	}
	state := &protocol.RegionState{Region: r.state.Region, IsFrozen: r.state.IsFrozen, PendingMerge: r.state.PendingMerge}
	switch command.Kind {
	case commandSplit:
		a.applySplit(command)
		return true
	case commandChangeReplicas:
		return a.applyMembership(&protocol.RegionState{Region: command.Regions[0]}, []*raftpb.ConfChangeV2{newConfChange(state.Region, command.Regions[0])})
	case commandCommitMerge:
		return a.applyMerge(command)
	case commandBeginMerge:
		state.PendingMerge = command.Merge
	case commandAbortMerge:
		state.PendingMerge = command.Merge.CloneVT()
		state.PendingMerge.IsAborted = true
		r.host.metrics.mergesAborted.Inc()
	case commandForgetMerge:
		state.PendingMerge = nil
	case commandBeginDispute, commandEndDispute:
		state.Region = newNextDescriptor(state.Region)
		state.Region.IsDisputed = command.Kind == commandBeginDispute
		state.Region.RepairFence = state.Region.RepairFence.Combine(command.RepairFence)
	case commandFreeze:
		state.IsFrozen = true
	case commandUnfreeze:
		// The new epoch also invalidates a freeze that is still in flight.
		state.Region, state.IsFrozen = newNextDescriptor(state.Region), false
		state = enterTimeline(state, a.entries[0].position.Term)
	default:
		panic(fmt.Sprintf("region %d: unknown admin command kind %d", r.regionID, command.Kind))
	}
	a.commitState(state, func() { r.setStateLocked(state) })
	if command.Kind == commandAbortMerge {
		r.host.startTask(func() { r.host.resolveMerge(state) })
	}
	return true
}

// commitState commits the open batch with a new state. publishLocked must call setStateLocked.
func (a *applier) commitState(state *protocol.RegionState, publishLocked func()) {
	putRecord(a.batch.Batch, layout.MakeRecordKey(a.replica.regionID, layout.RegionStateSuffix), state)
	a.commit(publishLocked)
}

// newNextDescriptor returns a copy of region at the next epoch.
func newNextDescriptor(region *protocol.RegionDescriptor) *protocol.RegionDescriptor {
	next := region.CloneVT()
	next.Epoch++
	return next
}

// beginAdmin returns the local leader of the region, reserved for one move or merge until endAdmin.
func (h *Host) beginAdmin(regionID protocol.RegionID) (*Replica, error) {
	r := h.GetReplica(regionID)
	if r == nil {
		return nil, newNotFoundError(regionID)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isLeader() && !r.election.isDesignated {
		return nil, newNotLeaderError(regionID)
	} else if r.isAdminRunning {
		return nil, newUnavailableError(regionID, "another move or merge is in progress")
	}
	r.isAdminRunning = true
	return r, nil
}

func (r *Replica) endAdmin() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isAdminRunning = false
}
