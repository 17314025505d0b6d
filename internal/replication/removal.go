package replication

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication/layout"
)

const maxSnapshotBlockerCount = 16

// SnapshotBlockers yields the replicas whose overlap has made the host refuse a snapshot. Such a replica may
// be stale, and none of the members that it knows may be left to tell it.
func (h *Host) SnapshotBlockers() <-chan *Replica { return h.snapshotBlockers }

func (h *Host) reportSnapshotBlocker(r *Replica) {
	select {
	case h.snapshotBlockers <- r:
	default: // The sender repeats its snapshot.
	}
}

// RemoveStaleReplicas destroys the local replicas that current, a descriptor that some replica has
// applied, proves to be removed from their region or merged away. It is safe with any such descriptor.
func (h *Host) RemoveStaleReplicas(ctx context.Context, current *protocol.RegionDescriptor) error {
	if err := h.CheckOrigin(current.OriginId); err != nil {
		return err
	} else if !h.beginTask() {
		return errClosed
	}
	defer h.tasks.Done()
	for _, r := range h.FindReplicas(current.Span()) {
		region := r.Region()
		isMerged := isMergedAway(region, current)
		isRemoved := region.ID() == current.ID() && region.Epoch < current.Epoch &&
			current.FindReplica(h.config.NodeID).ID() != r.replicaID
		if isMerged || isRemoved {
			if err := h.removeReplica(ctx, r, isMerged); err != nil {
				return err
			}
		}
	}
	return nil
}

// isMergedAway reports whether other proves that region no longer exists. A region owns its start key
// for as long as it exists, and the epochs of a key's successive owners increase.
func isMergedAway(region, other *protocol.RegionDescriptor) bool {
	return region.ID() != other.ID() && region.Epoch < other.Epoch && other.Span().ContainsKey(region.StartKey)
}

func (r *Replica) startRemovalLocked(isMerged bool) {
	if r.isRemovalStarted {
		return
	}
	r.isRemovalStarted = true
	h := r.host
	h.startTask(func() {
		if !isMerged || h.hasProofOfMerge(r) {
			if err := h.removeReplica(h.ctx, r, isMerged); err != nil && h.ctx.Err() == nil {
				h.config.Logger.Error("cannot remove a stale replica", "region_id", r.regionID, "error", err)
			}
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.isRemovalStarted = false
	})
}

// removeReplica destroys r and its data, unless it was replaced or a local merge still needs it.
func (h *Host) removeReplica(ctx context.Context, r *Replica, isMerged bool) error {
	if err := h.lifecycle.Acquire(ctx); err != nil {
		return err
	}
	defer h.lifecycle.Release()
	if err := r.ownership.Acquire(ctx); err != nil {
		return err
	}
	defer r.releaseOwnership()
	if h.GetReplica(r.regionID) != r || isMerged && r.isAwaitedByMerge() {
		return nil
	}
	minReplicaID := r.replicaID + 1
	if isMerged {
		minReplicaID = mergedTombstone
	}
	batch := h.config.Engine.NewBatch()
	if err := r.destroy(batch, minReplicaID); err != nil {
		return err
	}
	// If a crash loses this batch, the replica returns as it was, and is found to be stale again.
	commitBatch(batch, pebble.NoSync)
	h.index.update(func() { h.index.removeLocked(r, minReplicaID) })
	h.changes.add(r)
	return nil
}

// destroy stops the replica and adds the deletion of its records and its data to batch. The caller has
// the ownership. It fails only if the host is closing.
func (r *Replica) destroy(batch *pebble.Batch, minReplicaID protocol.ReplicaID) error {
	if err := r.stopAndDrain(); err != nil {
		return err
	}
	mustSucceed(r.machine.Discard(), "discard the state machine")
	r.deleteRecords(batch, minReplicaID)
	r.host.clearData(r.host.config.Engine.DB, batch, r.state.Region.Span())
	return nil
}

// stopAndDrain stops the replica and waits for its log writes, so that none follows the deletion of its log.
func (r *Replica) stopAndDrain() error {
	r.stop()
	r.mutex.Lock()
	// A checkpoint then has nothing to write for the replica, and a crash before its deletion loses nothing.
	r.spillThroughLocked(r.log.GetLastIndex())
	hasPendingWrites := r.pendingWriteCount > 0
	r.mutex.Unlock()
	if hasPendingWrites {
		return r.host.logWriter.sync(r.host.ctx)
	}
	return nil
}

// deleteRecords replaces the records of a drained replica by a tombstone.
func (r *Replica) deleteRecords(batch *pebble.Batch, minReplicaID protocol.ReplicaID) {
	engine := r.host.config.Engine
	for _, suffix := range []byte{layout.AppliedStateSuffix, layout.RegionStateSuffix, layout.VoteStateSuffix} {
		mustSucceed(batch.Delete(layout.MakeRecordKey(r.regionID, suffix), nil), "delete a record")
	}
	clearSpan(engine.DB, batch, keys.PrefixSpan(layout.MakeRecordKey(r.regionID, layout.LogEntrySuffix)))
	putTombstone(batch, r.regionID, r.newTombstone(minReplicaID))
}

// clearData adds to batch the deletion of the data that reader holds in span.
func (h *Host) clearData(reader pebble.Reader, batch *pebble.Batch, span keys.Span) {
	for _, engineSpan := range h.config.StateMachine.EngineSpans(span) {
		clearSpan(reader, batch, engineSpan)
	}
}

// acquireOverlapping takes the ownership of all replicas that overlap span. With the lifecycle lock,
// this excludes every change of who holds a key of span.
func (h *Host) acquireOverlapping(ctx context.Context, span keys.Span) ([]*Replica, error) {
	for {
		replicas := h.FindReplicas(span)
		for i, r := range replicas {
			if err := r.ownership.Acquire(ctx); err != nil {
				releaseAll(replicas[:i])
				return nil, err
			}
		}
		if slices.Equal(replicas, h.FindReplicas(span)) {
			return replicas, nil
		}
		releaseAll(replicas)
	}
}

func releaseAll(replicas []*Replica) {
	for _, r := range replicas {
		r.releaseOwnership()
	}
}
