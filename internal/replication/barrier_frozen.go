package replication

import (
	"context"

	"tessel/internal/protocol"
)

// A merge freezes its right region until the slowest of its nodes has answered, and most wide scans would wait for one.
// But a frozen replica has all writes of its keys until the left log commits or aborts the merge. So it serves the
// rows at T if the left replica on the same node passes a data barrier at T, and then still has that merge undecided.

// passFrozenReads takes back the rejections of reads whose merges are undecided.
func (h *Host) passFrozenReads(ctx context.Context, readTS protocol.Timestamp, reads []Read) {
	var frozenReads []*Read
	var leftReads []Read
	for i := range reads {
		read := &reads[i]
		if read.mayBeFrozen = true; read.Err != nil && read.Replica.isFrozenAt(protocol.Epoch(read.Region.Epoch)) {
			if left := h.index.findPredecessor(read.Replica); left != nil {
				frozenReads, leftReads = append(frozenReads, read), append(leftReads, Read{Replica: left, Region: left.Region()})
			}
		}
	}
	if len(leftReads) == 0 {
		return
	}
	h.runBarrierRounds(ctx, readTS, leftReads, BarrierOptions{IsDataOnly: true})
	for i, read := range frozenReads {
		if left := leftReads[i]; left.Err == nil && left.Replica.isMerging(read.Region) {
			read.Err = nil
		}
	}
}

func (r *Replica) isFrozenAt(epoch protocol.Epoch) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isFrozen && r.epoch == epoch && !r.mayHaveDivergedLocked()
}

// isMerging reports whether the replica has begun to merge with right, and has applied no decision.
func (r *Replica) isMerging(right *protocol.RegionDescriptor) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	merge := r.state.PendingMerge
	return isSameMerge(merge, &protocol.PendingMerge{RightRegionId: right.RegionId, RightEpoch: right.Epoch}) && !merge.IsAborted
}
