package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tessel/internal/protocol"
	"tessel/internal/replication/quorum"
)

// Region IDs come from meta, which can repeat one after it has lost state. A tombstone may then belong to
// another region than a replica with the same ID, so it is no reason to delete the last copies of a range.

func (h *Host) registerIdentityHandlers() {
	protocol.FindSeenRegion.Handle(h.config.Server, guardHandler(h, h.handleFindSeenRegion))
	protocol.FindKeyOwner.Handle(h.config.Server, guardHandler(h, h.handleFindKeyOwner))
}

// ErrForeignOrigin means that a meta group on disks from before its first region has created another one.
var ErrForeignOrigin = errors.New("this store and the routing table have different data, because the meta nodes have run on disks " +
	"from before the first store, and have started an empty database on new stores; to return to the original data, " +
	"stop all nodes, restore the meta disks, and start the cluster without those stores")

// CheckOrigin returns ErrForeignOrigin if the replicas descend from another first region than originID. Region IDs
// and epochs of different origins cannot be compared.
func (h *Host) CheckOrigin(originID uint64) error {
	if local := h.originID.Load(); local != nil && *local != originID {
		return ErrForeignOrigin
	}
	return nil
}

// hasSeenRegion reports whether the ID has a replica or a tombstone on this node.
func (h *Host) hasSeenRegion(id protocol.RegionID) bool {
	return h.GetReplica(id) != nil || h.index.getMinReplicaID(id) > 0
}

// findSeenRegion returns one of regionIDs that this node has seen, or 0.
func (h *Host) findSeenRegion(regionIDs []uint64) uint64 {
	for _, id := range regionIDs {
		if h.hasSeenRegion(protocol.RegionID(id)) {
			return id
		}
	}
	return 0
}

func (h *Host) handleFindSeenRegion(_ context.Context, request *protocol.FindSeenRegionRequest) (*protocol.FindSeenRegionResponse, error) {
	return &protocol.FindSeenRegionResponse{RegionId: h.findSeenRegion(request.RegionIds)}, nil
}

// CheckNewRegionIDs returns nil if this node and a quorum of parent's have seen none of the points' IDs. Those
// nodes create the new regions when they apply the split.
func (h *Host) CheckNewRegionIDs(ctx context.Context, parent *protocol.RegionDescriptor, points []SplitPoint) error {
	regionIDs := make([]uint64, len(points))
	for i, point := range points {
		regionIDs[i] = uint64(point.RegionID)
	}
	type answer struct {
		position int
		seenID   uint64
		err      error
	}
	answers := make(chan answer, len(parent.Replicas))
	ownPosition := slices.Index(parent.Replicas, parent.FindReplica(h.config.NodeID))
	if ownPosition < 0 {
		return newNotLeaderError(parent.ID())
	}
	answers <- answer{position: ownPosition, seenID: h.findSeenRegion(regionIDs)}
	for position, replica := range parent.Replicas {
		if position == ownPosition {
			continue
		}
		h.startTask(func() {
			p := h.peers.getPeer(replica.Node())
			callCtx, cancel := p.newCallContext(reportTimeout)
			defer cancel()
			request := &protocol.FindSeenRegionRequest{ToNodeId: replica.NodeId, RegionIds: regionIDs}
			response, err := protocol.FindSeenRegion.Call(callCtx, h.config.Client, p.getAddress(), request)
			answers <- answer{position, response.GetRegionId(), err}
		})
	}
	var accepting quorum.MemberSet
	for range parent.Replicas {
		select {
		case next := <-answers:
			if next.seenID != 0 {
				return fmt.Errorf("split of region %d: node %d has already seen region %d", parent.ID(), parent.Replicas[next.position].NodeId, next.seenID)
			} else if next.err == nil {
				accepting |= 1 << next.position
			}
		case <-ctx.Done():
			return ctx.Err()
		case <-h.ctx.Done():
			return newUnavailableError(parent.ID(), errClosed.Error())
		}
		if quorum.NewVoters(parent).IsQuorum(accepting) {
			return nil
		}
	}
	return newUnavailableError(parent.ID(), "no quorum has accepted the IDs of the new regions")
}

func (h *Host) handleFindKeyOwner(_ context.Context, request *protocol.FindKeyOwnerRequest) (*protocol.FindKeyOwnerResponse, error) {
	response := &protocol.FindKeyOwnerResponse{}
	if r := h.FindReplica(request.Key); r != nil {
		response.Region = r.Region()
	}
	return response, nil
}

// hasProofOfMerge reports whether one of the other nodes of r's region has a replica that has taken over its keys. If
// that has moved elsewhere, the proof comes from the caller of RemoveStaleReplicas.
func (h *Host) hasProofOfMerge(r *Replica) bool {
	region := r.Region()
	return slices.ContainsFunc(region.Replicas, func(replica *protocol.Replica) bool {
		if replica.Node() == h.config.NodeID || h.IsSuspected(replica.Node()) {
			return false
		}
		p := h.peers.getPeer(replica.Node())
		ctx, cancel := p.newCallContext(reportTimeout)
		defer cancel()
		request := &protocol.FindKeyOwnerRequest{ToNodeId: replica.NodeId, Key: region.StartKey}
		response, _ := protocol.FindKeyOwner.Call(ctx, h.config.Client, p.getAddress(), request) // A failure proves nothing.
		return response.GetRegion() != nil && isMergedAway(region, response.Region)
	})
}
