package recovery

import (
	"slices"

	"tessel/internal/protocol"
)

// syncCounterState is the copy of a host's sync count outside its disk. A syncCount of 0 stands for none.
type syncCounterState struct{ runID, syncCount uint64 }

// Proof is what a starting node knows about the writes that its last run had synced.
type Proof struct {
	// isComplete means that the disk has all of them.
	isComplete bool
	// fencedNodeIDs are the nodes that took part in none of the missing ones.
	fencedNodeIDs []uint64
}

// IsComplete reports whether the disk has all writes that the last run had synced.
func (p Proof) IsComplete() bool { return p.isComplete }

// ListFencedNodes returns the peers that the last run had fenced, if that counts.
func (p Proof) ListFencedNodes() []uint64 { return p.fencedNodeIDs }

// findProof examines the stored state of a host. isCounterChecked tells whether meta has accepted the disk counter.
func findProof(stored *protocol.HostState, syncCounter syncCounterState, isCounterChecked bool) Proof {
	isNew := stored.Incarnation == 0
	// A run that has ended before its first write to the sync counter has promised nothing.
	hasEndedInStart := syncCounter.runID != 0 && syncCounter.runID == stored.SyncCounterRunId && stored.SyncCount == 1
	hasReachedSyncCounter := hasEndedInStart || stored.RunId != 0 && syncCounter.runID == stored.RunId && stored.SyncCount >= syncCounter.syncCount
	if !isCounterChecked {
		return Proof{isComplete: isNew || hasReachedSyncCounter}
	}
	return Proof{isComplete: isNew || hasReachedSyncCounter || stored.HasShutdownMarker, fencedNodeIDs: stored.FencedNodeIds}
}

// DeriveState returns the state with which a replica starts, or nil if it needs no recovery.
// unfinished is nil unless the replica's last run had not completed one.
func (p Proof) DeriveState(unfinished *protocol.RecoveryState) *protocol.RecoveryState {
	if p.isComplete {
		return unfinished
	}
	return &protocol.RecoveryState{ResumeEpoch: unfinished.GetResumeEpoch(), ExemptNodeIds: slices.DeleteFunc(slices.Clone(p.fencedNodeIDs), func(id uint64) bool {
		return unfinished != nil && !slices.Contains(unfinished.ExemptNodeIds, id)
	})}
}
