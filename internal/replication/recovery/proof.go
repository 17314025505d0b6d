package recovery

import (
	"slices"

	"tessel/internal/protocol"
)

// Mirror is the copy of a host's sync count outside its disk. The zero value stands for none.
type Mirror struct{ RunID, SyncCount uint64 }

// Proof is what a starting node knows about the writes that its last run had synced.
type Proof struct {
	// IsComplete means that the disk has all of them.
	IsComplete bool
	// FencedNodeIDs are the nodes that took part in none of the missing ones.
	FencedNodeIDs []uint64
}

// FindProof examines the stored state of a host. isCounterChecked tells whether meta has accepted the disk counter.
func FindProof(stored *protocol.HostState, mirror Mirror, isCounterChecked bool) Proof {
	isNew := stored.Incarnation == 0
	hasReachedMirror := stored.RunId != 0 && mirror.RunID == stored.RunId && stored.SyncCount >= mirror.SyncCount
	if !isCounterChecked {
		return Proof{IsComplete: isNew || hasReachedMirror}
	}
	return Proof{IsComplete: isNew || hasReachedMirror || stored.IsSealed, FencedNodeIDs: stored.FencedNodeIds}
}

// DeriveState returns the state with which a replica starts, or nil if it needs no recovery.
// unfinished is nil unless the replica's last run had not completed one.
func (p Proof) DeriveState(unfinished *protocol.RecoveryState) *protocol.RecoveryState {
	if p.IsComplete {
		return unfinished
	}
	return &protocol.RecoveryState{ExemptNodeIds: slices.DeleteFunc(slices.Clone(p.FencedNodeIDs), func(id uint64) bool {
		return unfinished != nil && !slices.Contains(unfinished.ExemptNodeIds, id)
	})}
}
