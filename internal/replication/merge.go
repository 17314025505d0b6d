package replication

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/protocol"
	"tessel/internal/replication/quorum"
	"tessel/internal/timeutil"
)

// A merge is decided in the left region's log alone:
//
//	left:   begin ............ commit
//	right:        freeze
//
//	left:   begin ............ abort .......... forget
//	right:        freeze ............ unfreeze
//
// The commit is proposed after every node has durably applied the begin and the freeze, so each left
// replica finds its right neighbor complete and unchanging. The left region cannot change between the
// begin and the forget, so the right region's leader always has the proof of an abort on its own node,
// unless the left replica there is quarantined. It then transfers its leadership.

const (
	// mergeTimeout bounds the preparation of a merge, and freezeTimeout the time for which a region is frozen.
	mergeTimeout               = time.Second
	freezeTimeout              = 600 * time.Millisecond
	responsivenessPollInterval = 20 * time.Millisecond
)

// Merge extends a region that this node leads over its right neighbor, whose replicas must be on the
// same nodes. The neighbor may have any leader. It returns the merged descriptor.
func (h *Host) Merge(
	ctx context.Context, leftID protocol.RegionID, leftEpoch protocol.Epoch, rightID protocol.RegionID,
) (*protocol.RegionDescriptor, error) {
	left, err := h.beginAdmin(leftID)
	if err != nil {
		return nil, err
	}
	// After a failure, the ticks of the left replicas abort the merge.
	defer left.endAdmin()
	if left.hasPendingMerge() {
		// Ticks abort the previous attempt only while no coordinator runs, so a retry that waited for
		// a failed node would keep the right region frozen.
		return nil, newUnavailableError(leftID, "its previous merge attempt has not ended")
	}
	right := h.GetReplica(rightID)
	if right == nil {
		return nil, newNotFoundError(rightID)
	}
	leftRegion, rightRegion := left.Region(), right.Region()
	if protocol.Epoch(leftRegion.Epoch) != leftEpoch {
		return nil, newStaleEpochError(leftRegion, leftEpoch)
	} else if !bytes.Equal(leftRegion.EndKey, rightRegion.StartKey) || !areColocated(leftRegion, rightRegion) {
		return nil, newUnavailableError(leftID, fmt.Sprintf("region %d is not its right neighbor on the same nodes", rightID))
	}
	merge := &protocol.PendingMerge{RightRegionId: rightRegion.RegionId, RightEpoch: rightRegion.Epoch}
	if err := h.prepareMerge(ctx, leftRegion, merge); err != nil {
		return nil, newUnavailableError(leftID, fmt.Sprintf("merge with region %d failed: %v", rightID, err))
	}
	merged := leftRegion.CloneVT()
	merged.EndKey, merged.Epoch = rightRegion.EndKey, max(leftRegion.Epoch, rightRegion.Epoch)+1
	merged.MinReadTimestamp = max(leftRegion.MinReadTimestamp, rightRegion.MinReadTimestamp)
	merged.RepairFence = leftRegion.RepairFence.Combine(rightRegion.RepairFence)
	err = h.proposeAdminCommand(ctx, leftID, &protocol.AdminCommand{
		Kind: commandCommitMerge, Epoch: leftRegion.Epoch, Merge: merge, Regions: []*protocol.RegionDescriptor{merged},
	})
	if err != nil {
		return nil, err
	}
	return merged, nil
}

func (r *Replica) hasPendingMerge() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.state.PendingMerge != nil
}

func areColocated(left, right *protocol.RegionDescriptor) bool {
	return len(left.Replicas) == len(right.Replicas) && !isMoving(left) && !isMoving(right) &&
		!slices.ContainsFunc(left.Replicas, func(replica *protocol.Replica) bool { return right.FindReplica(replica.Node()) == nil })
}

// isSameMerge compares attempts. An aborted attempt raises the right epoch before the next can begin.
func isSameMerge(a, b *protocol.PendingMerge) bool {
	return a != nil && a.RightRegionId == b.GetRightRegionId() && a.RightEpoch == b.GetRightEpoch()
}

// prepareMerge returns nil once the merge may be committed.
func (h *Host) prepareMerge(ctx context.Context, left *protocol.RegionDescriptor, merge *protocol.PendingMerge) error {
	rightID := protocol.RegionID(merge.RightRegionId)
	checkCtx, cancelCheck := context.WithTimeout(ctx, mergeTimeout)
	defer cancelCheck()
	// The first check avoids a freeze that a lagging or failed node would prolong.
	if err := h.checkMergeOnAllNodes(checkCtx, left, merge, false); err != nil {
		return err
	} else if err := h.TransferLeader(ctx, rightID, h.config.NodeID); err != nil {
		return err
	}
	begin := &protocol.AdminCommand{Kind: commandBeginMerge, Epoch: left.Epoch, Merge: merge}
	if err := h.proposeAdminCommand(ctx, left.ID(), begin); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, freezeTimeout)
	defer cancel()
	if err := h.proposeAdminCommand(ctx, rightID, &protocol.AdminCommand{Kind: commandFreeze, Epoch: merge.RightEpoch}); err != nil {
		return err
	}
	return h.checkMergeOnAllNodes(ctx, left, merge, true)
}

// areAllResponsive accepts a slow link whose round trips fit into a freeze.
func (h *Host) areAllResponsive(region *protocol.RegionDescriptor) bool {
	return !h.isDiskSlow(nil) && !slices.ContainsFunc(region.Replicas, func(replica *protocol.Replica) bool {
		if replica.Node() == h.config.NodeID {
			return false
		}
		p := h.peers.getPeer(replica.Node())
		return !p.isLive() || h.isDiskSlow(p) || h.isLinkSlow(p) && p.getRoundTrip() > freezeTimeout/2
	})
}

// checkMergeOnAllNodes fails as soon as one of the nodes is not responsive.
func (h *Host) checkMergeOnAllNodes(
	ctx context.Context, left *protocol.RegionDescriptor, merge *protocol.PendingMerge, expectsFreeze bool,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.startTask(func() {
		for h.areAllResponsive(left) && timeutil.Sleep(ctx, responsivenessPollInterval) {
		}
		cancel()
	})
	group, groupCtx := errgroup.WithContext(ctx)
	for _, replica := range left.Replicas {
		request := &protocol.MergeCheckRequest{
			ToNodeId: replica.NodeId, LeftRegionId: left.RegionId, Merge: merge, ExpectsFreeze: expectsFreeze,
		}
		group.Go(func() (err error) {
			if replica.Node() == h.config.NodeID {
				_, err = h.handleCheckMerge(groupCtx, request)
			} else {
				_, err = protocol.CheckMerge.Call(groupCtx, h.config.Client, h.peers.getPeer(replica.Node()).getAddress(), request)
			}
			return err
		})
	}
	return group.Wait()
}

func (h *Host) handleCheckMerge(ctx context.Context, request *protocol.MergeCheckRequest) (*protocol.MergeCheckResponse, error) {
	leftID, rightID := protocol.RegionID(request.LeftRegionId), protocol.RegionID(request.Merge.GetRightRegionId())
	left, right := h.GetReplica(leftID), h.GetReplica(rightID)
	if left == nil || right == nil {
		return nil, fmt.Errorf("node %d lacks a replica of region %d or %d", h.config.NodeID, leftID, rightID)
	} else if left.IsQuarantined() {
		return nil, fmt.Errorf("region %d on node %d: %w", leftID, h.config.NodeID, errQuarantined)
	}
	err := right.waitUntil(ctx, func() (bool, error) {
		if right.state.Region.Epoch > request.Merge.RightEpoch {
			return false, newStaleEpochError(right.state.Region, protocol.Epoch(request.Merge.RightEpoch))
		}
		return right.state.Region.Epoch == request.Merge.RightEpoch && (right.state.IsFrozen || !request.ExpectsFreeze), nil
	})
	if err == nil && request.ExpectsFreeze {
		err = left.waitUntil(ctx, func() (bool, error) { return isSameMerge(left.state.PendingMerge, request.Merge), nil })
		if err == nil {
			err = h.logWriter.sync(ctx)
		}
	}
	return &protocol.MergeCheckResponse{}, err
}

// applyMerge returns false if the host is closing or the right replica is not ready.
func (a *applier) applyMerge(command *protocol.AdminCommand) bool {
	r, h := a.replica, a.replica.host
	right := h.GetReplica(protocol.RegionID(command.Merge.RightRegionId))
	if right != nil {
		if right.ownership.Acquire(h.ctx) != nil {
			r.stop()
			return false
		}
		defer right.releaseOwnership()
	}
	if right == nil || right.isStopped || !right.state.IsFrozen || right.state.Region.Epoch != command.Merge.RightEpoch {
		// The disk has lost writes that it had confirmed. A stopped replica asks for a snapshot.
		h.config.Logger.Warn("cannot apply a merge without the frozen right replica", "region_id", r.regionID)
		r.stop()
		return false
	}
	if right.stopAndDrain() != nil {
		r.stop()
		return false
	}
	merged := command.Regions[0]
	history := r.attributes.GetHistory().Intersect(right.attributes.GetHistory())
	a.batch.Attributes = Attributes{
		GCSafePoint:        history.SafePoint,
		SnapshotTimestamps: history.SnapshotTimestamps,
		OutcomeHorizon:     max(r.attributes.OutcomeHorizon, right.attributes.OutcomeHorizon),
		SizeBytes:          r.attributes.SizeBytes + right.attributes.SizeBytes,
	}
	mustSucceed(r.machine.Merge(&a.batch, merged, right.machine), "merge the state machines")
	right.deleteRecords(a.batch.Batch, mergedTombstone)
	right.mutex.Lock()
	rightReads := right.reads.State
	right.mutex.Unlock()
	state := &protocol.RegionState{Region: merged}
	a.commitState(state, func() {
		r.reads.MergeWith(&rightReads)
		h.index.update(func() {
			h.index.removeLocked(right, mergedTombstone)
			r.setStateLocked(state)
		})
	})
	h.changes.add(right)
	return true
}

// resolveMerge advances an attempt that has no coordinator. It runs on each tick of every left replica,
// and when one has applied the abort. Each proposal is rejected at once unless this node leads its region.
func (h *Host) resolveMerge(left *protocol.RegionState) {
	merge := left.PendingMerge
	propose := func(regionID protocol.RegionID, kind protocol.AdminCommandKind, epoch uint64) {
		command := &protocol.AdminCommand{Kind: kind, Epoch: epoch, Merge: merge}
		if replica := h.enqueueProposal(newAdminProposal(regionID, command)); replica != nil {
			replica.schedule()
		}
	}
	switch right := h.GetReplica(protocol.RegionID(merge.RightRegionId)); {
	case !merge.IsAborted:
		propose(left.Region.ID(), commandAbortMerge, left.Region.Epoch)
	case right == nil:
		h.startTask(func() {
			if h.hasRightRegionAdvanced(left) {
				propose(left.Region.ID(), commandForgetMerge, left.Region.Epoch)
			}
		})
	case right.Region().Epoch <= merge.RightEpoch:
		propose(right.regionID, commandUnfreeze, merge.RightEpoch)
	default:
		propose(left.Region.ID(), commandForgetMerge, left.Region.Epoch)
	}
}

// tickFrozenLeaderLocked transfers the leadership away from a node that would never learn of an abort.
func (r *Replica) tickFrozenLeaderLocked() {
	if left := r.host.index.findPredecessor(r); left == nil || !left.IsQuarantined() {
		return
	}
	if successor := r.chooseSuccessorLocked(); successor != nil {
		r.transferLeaderLocked(successor)
	}
}

// hasRightRegionAdvanced asks the other nodes, for a node that has no right replica. All had one at the
// merge's epoch, so an absence means a later epoch, unless that node's disk has lost the replica.
func (h *Host) hasRightRegionAdvanced(left *protocol.RegionState) bool {
	var advanced quorum.MemberSet
	for position, replica := range left.Region.Replicas {
		if replica.Node() == h.config.NodeID {
			advanced |= 1 << position
		} else if p := h.peers.getPeer(replica.Node()); p.isLive() {
			reports := p.fetchReports([]uint64{left.PendingMerge.RightRegionId})
			if reports != nil && (reports[0].Region == nil || reports[0].Region.Epoch > left.PendingMerge.RightEpoch) {
				advanced |= 1 << position
			}
		}
	}
	return quorum.NewVoters(left.Region).IsQuorum(advanced)
}

// isAwaitedByMerge reports whether the local left neighbor may still apply a merge that takes over r.
func (r *Replica) isAwaitedByMerge() bool {
	left := r.host.index.findPredecessor(r)
	if left == nil {
		return false
	}
	left.mutex.Lock()
	defer left.mutex.Unlock()
	merge := left.state.PendingMerge
	return !left.isStopped && merge != nil && !merge.IsAborted && protocol.RegionID(merge.RightRegionId) == r.regionID
}
