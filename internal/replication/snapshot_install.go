package replication

import (
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/protocol"
	"tessel/internal/replication/raftlog"
	"tessel/internal/replication/snapshot"
)

// checkSnapshot reports whether the snapshot is to replace the overlapping replicas. It returns false
// without an error if the local replica already has the snapshot's last entry.
func (h *Host) checkSnapshot(header *protocol.SnapshotHeader, overlapping []*Replica) (isNeeded bool, err error) {
	region, replicaID := header.State.GetRegion(), protocol.ReplicaID(header.ToReplicaId)
	if header.Applied == nil || replicaID == 0 || region.FindReplica(h.config.NodeID).ID() != replicaID {
		return false, fmt.Errorf("snapshot of region %d does not place replica %d on this node", region.ID(), replicaID)
	} else if replicaID < h.index.getTombstone(region.ID()).getMinReplicaID(region.Epoch) {
		return false, fmt.Errorf("replica %d of region %d was removed", replicaID, region.ID())
	} else if err := h.CheckOrigin(region.OriginId); err != nil {
		return false, err
	}
	for i, r := range overlapping {
		switch {
		case r.IsQuarantined() && (r.regionID != region.ID() || r.replicaID == replicaID):
			return false, errQuarantined
		case r.regionID == region.ID() && r.replicaID == replicaID:
			if r.hasEntry(getAppliedPosition(header.Applied)) {
				return false, nil
			}
		case r.regionID == region.ID() && r.Region().Epoch < region.Epoch:
		case isMergedAway(r.Region(), region) && (i > 0 || !r.isAwaitedByMerge()):
			// If i > 0, a left neighbor that awaits r is replaced too.
		default:
			h.reportSnapshotBlocker(r)
			return false, fmt.Errorf("snapshot of region %d overlaps the replica of region %d", region.ID(), r.regionID)
		}
	}
	return true, nil
}

// hasEntry reports whether the replica can reach the committed position from its own log. If not, its
// log holds nothing after position that can ever be committed.
func (r *Replica) hasEntry(position raftlog.Position) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.log.GetPosition(r.appliedIndex).IsBefore(position) ||
		!r.isStopped && position.Index <= r.log.GetLastIndex() && r.log.GetPosition(position.Index) == position
}

// installSnapshot replaces the overlapping replicas by a new one, whose data is in records or in staged
// files. One synced batch decides the installation; Open completes the ingestion after a crash.
func (h *Host) installSnapshot(ctx context.Context, header *protocol.SnapshotHeader, records []byte, fileNames []string) error {
	region := header.State.Region
	if err := h.visitRecords(header, records, func(uint64, []byte, []byte) error { return nil }); err != nil {
		return err
	}
	if err := h.lifecycle.Acquire(ctx); err != nil {
		return err
	}
	defer h.lifecycle.Release()
	replaced, err := h.acquireOverlapping(ctx, region.Span())
	if err != nil {
		return err
	}
	defer releaseAll(replaced)
	if isNeeded, err := h.checkSnapshot(header, replaced); err != nil {
		return err
	} else if !isNeeded {
		return h.logWriter.sync(ctx)
	}

	vote := &protocol.VoteState{ReplicaId: header.ToReplicaId, Term: max(header.SenderTerm, splitTerm)}
	getTombstone := func(r *Replica) protocol.ReplicaID {
		if r.regionID == region.ID() {
			return protocol.ReplicaID(header.ToReplicaId)
		}
		return mergedTombstone
	}
	var predecessor *Replica
	if i := slices.IndexFunc(replaced, func(r *Replica) bool { return r.regionID == region.ID() && uint64(r.replicaID) == vote.ReplicaId }); i >= 0 {
		predecessor = replaced[i]
	}
	// A replica stops by itself when it finds that its disk has lost writes.
	isPredecessorIntact := predecessor != nil && !predecessor.isStopped
	// Entries that a resumption has lost may have removed an earlier replica with this ID.
	hasExisted := predecessor != nil || protocol.ReplicaID(vote.ReplicaId) < h.index.getMinReplicaID(region.ID())
	batch := h.config.Engine.NewBatch()
	for _, r := range replaced {
		if err := r.destroy(batch, getTombstone(r)); err != nil {
			return err
		}
		if r == predecessor && r.term >= vote.Term {
			vote.Term, vote.Vote = r.term, r.vote
		}
	}
	if isPredecessorIntact {
		vote.Recovery = predecessor.recovery.GetState()
	} else if hasExisted || region.FindReplica(h.config.NodeID).Role != roleLearner && h.disk.MayHaveLostReplica(region.ID()) {
		// The replica may have voted or acknowledged entries before, on a disk state that was lost.
		vote.Recovery = &protocol.RecoveryState{}
	}
	vote.JournalStart = uint64(h.logWriter.startRecord())
	stored := newStoredReplica(header.State, header.Applied, vote)
	stored.writeTo(batch)
	writeRecord := func(_ uint64, key, value []byte) error { return batch.Set(key, value, nil) }
	mustSucceed(h.visitRecords(header, records, writeRecord), "write a snapshot")
	if len(fileNames) > 0 {
		mustSucceed(snapshot.PutPendingIngestion(batch, fileNames), "record an ingestion")
	}
	commitBatch(batch, pebble.Sync)
	if len(fileNames) > 0 {
		mustSucceed(h.stager.IngestFiles(fileNames), "ingest a snapshot")
	}

	machine, err := h.config.StateMachine.Load(region, header.Applied.MachineState)
	mustSucceed(err, "load the state machine")
	replica := h.newReplica(stored, machine)
	if isPredecessorIntact {
		// The predecessor has accounted for any lost disk state, or is still doing so.
		replica.recovery = predecessor.recovery
	} else if hasExisted {
		replica.recovery.NotePredecessor()
	}
	replica.postponeCampaignLocked(electionTicks)
	h.index.update(func() {
		for _, r := range replaced {
			h.index.removeLocked(r, getTombstone(r))
			h.changes.add(r)
		}
		h.index.addLocked(replica)
		h.changes.add(replica)
	})
	replica.start()
	h.metrics.snapshotsInstalled.Inc()
	if len(replaced) > 1 {
		h.metrics.snapshotsOverMerge.Inc()
	} else if len(replaced) == 1 && !region.Span().Contains(replaced[0].Region().Span()) {
		h.metrics.snapshotsOverSplit.Inc()
	}
	return nil
}
