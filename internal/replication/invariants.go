package replication

import (
	"bytes"

	"go.etcd.io/raft/v3"

	"tessel/internal/invariants"
)

// checkInvariantsLocked runs after each step of a replica, if invariants.Enabled.
func (r *Replica) checkInvariantsLocked() {
	if r.isStopped {
		return
	}
	region, log := r.state.Region, &r.log
	invariants.Assert(log.truncated.index <= r.appliedIndex && r.appliedIndex <= r.commitIndex && r.commitIndex <= log.lastIndex,
		"region %d has truncated index %d, applied index %d, commit index %d and last index %d", r.regionID, log.truncated.index, r.appliedIndex, r.commitIndex, log.lastIndex)
	invariants.Assert(log.getLastPosition().term <= r.term, "region %d has an entry of term %d in term %d", r.regionID, log.getLastPosition().term, r.term)
	invariants.Assert(region.FindReplica(r.host.config.NodeID).ID() == r.replicaID && len(r.members) == len(region.Replicas),
		"replica %d with %d members has the descriptor %v", r.replicaID, len(r.members), region)
	invariants.Assert(r.pendingWriteCount >= 0, "region %d has %d pending writes", r.regionID, r.pendingWriteCount)
	invariants.Assert(!r.recovery.IsWaiting() || r.role == raft.StateFollower, "region %d waits for reports as %v", r.regionID, r.role)
	invariants.Assert(!r.isLeader() || r.vote == uint64(r.replicaID) && log.getLastPosition().term == r.term,
		"the leader of region %d in term %d has voted for %d, and its log ends at %v", r.regionID, r.term, r.vote, log.getLastPosition())
}

// checkInvariantsLocked runs after each update of the index, if invariants.Enabled.
func (x *replicaIndex) checkInvariantsLocked() {
	invariants.Assert(x.byStartKey.Len() == len(x.byRegion), "the index has %d start keys and %d regions", x.byStartKey.Len(), len(x.byRegion))
	// The scan would make a large node quadratic.
	const maxScannedCount = 256
	if len(x.byRegion) > maxScannedCount {
		return
	}
	var previous *Replica
	x.byStartKey.Scan(func(entry indexEntry) bool {
		r := entry.replica
		invariants.Assert(previous == nil || bytes.Compare(previous.Region().EndKey, r.Region().StartKey) <= 0, "region %d overlaps its predecessor", r.regionID)
		invariants.Assert(r.replicaID >= x.tombstones[r.regionID], "replica %d of region %d is below its tombstone %d", r.replicaID, r.regionID, x.tombstones[r.regionID])
		previous = r
		return true
	})
}
