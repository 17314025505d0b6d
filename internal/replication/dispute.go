package replication

import (
	"context"

	"tessel/internal/protocol"
)

// SetDisputed changes the descriptor of a region that this node leads, which must be at the epoch of request.Region.
// A disputed region neither splits nor merges. Its users decide what else it refuses.
func (h *Host) SetDisputed(ctx context.Context, request *protocol.DisputeRequest) error {
	command := &protocol.AdminCommand{Kind: commandEndDispute, Epoch: request.Region.GetEpoch(), RepairFence: request.RepairFence}
	if request.IsDisputed {
		command.Kind = commandBeginDispute
	}
	return h.proposeAdminCommand(ctx, request.Region.ID(), command)
}

// SaveRows saves the rows of a running replica, and returns their path.
func (h *Host) SaveRows(ctx context.Context, regionID protocol.RegionID) (path string, err error) {
	if !h.beginTask() {
		return "", errClosed
	}
	defer h.tasks.Done()
	r := h.GetReplica(regionID)
	if r == nil {
		return "", newNotFoundError(regionID)
	}
	if err := r.ownership.Acquire(ctx); err != nil {
		return "", err
	}
	defer r.releaseOwnership()
	if r.isStopped {
		return "", newNotFoundError(regionID)
	}
	return h.config.SaveRows(r.state.Region)
}
