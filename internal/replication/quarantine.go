package replication

import (
	"context"
	"errors"
	"fmt"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// A replica whose data differs from that of the others is quarantined: it stays stopped, across restarts, and takes
// no snapshot, until it is removed from its region.

// Quarantine saves the rows of the replica, which must be at epoch, and stops it. It returns the path of the rows.
func (h *Host) Quarantine(ctx context.Context, regionID protocol.RegionID, epoch protocol.Epoch) (path string, err error) {
	if !h.beginTask() {
		return "", errClosed
	}
	defer h.tasks.Done()
	r := h.GetReplica(regionID)
	if r == nil {
		return "", newNotFoundError(regionID)
	}
	r.mutex.Lock()
	successor := r.chooseSuccessorLocked()
	isLeader := r.isLeader()
	r.mutex.Unlock()
	// Idle followers would go on trusting a stopped leader, because its node is live.
	if isLeader && successor != nil {
		if err := h.TransferLeader(ctx, regionID, successor.nodeID); err != nil {
			return "", err
		}
	}
	if err := r.ownership.Acquire(ctx); err != nil {
		return "", err
	}
	defer r.releaseOwnership()
	if err := r.checkServing(epoch); err != nil {
		return "", err
	} else if r.hasPendingMerge() {
		return "", newUnavailableError(regionID, "a merge is in progress")
	} else if r.Status().IsLeader {
		return "", newUnavailableError(regionID, "the replica could not hand over its leadership")
	} else if path, err = r.saveRows(); err != nil {
		return "", err
	}
	r.isQuarantined.Store(true)
	h.mayHaveQuarantine.Store(true)
	r.stop()
	r.mutex.Lock()
	r.writeLocked(r.putVoteStateLocked, logCompletion{})
	r.mutex.Unlock()
	h.changes.add(r)
	if err := h.logWriter.sync(ctx); err != nil || h.config.RecordDiskCounter == nil {
		return path, err
	}
	// The heartbeat tells meta of the quarantine.
	return path, h.config.RecordDiskCounter(h.ctx)
}

// ListQuarantinedSpans returns the key ranges of the quarantined replicas.
func (h *Host) ListQuarantinedSpans() []keys.Span {
	if !h.mayHaveQuarantine.Load() {
		return nil
	}
	var spans []keys.Span
	for _, r := range h.index.listReplicas() {
		if r.IsQuarantined() {
			spans = append(spans, r.Region().Span())
		}
	}
	return keys.NewSpanSet(spans...).Spans()
}

// IsQuarantined reports whether Host.Quarantine has stopped the replica.
func (r *Replica) IsQuarantined() bool { return r.isQuarantined.Load() }

var errQuarantined = errors.New("the replica is quarantined")

// saveRows requires the ownership. It returns "" if the state machine has no rows.
func (r *Replica) saveRows() (path string, err error) {
	config := &r.host.config
	if config.SaveRows == nil {
		return "", nil
	} else if path, err = config.SaveRows(r.state.Region); err != nil {
		return "", fmt.Errorf("keep the diverged replica of region %d: %w", r.regionID, err)
	}
	r.areRowsSaved = true
	config.Logger.Warn("saved the rows of a replica that may differ from its region", "region_id", r.regionID, "path", path)
	return path, nil
}
