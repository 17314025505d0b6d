package replication

import "tessel/internal/invariants"

// checkInvariantsLocked runs after a worker has processed the replica.
func (r *Replica) checkInvariantsLocked() {
	// The replica's copies of Raft's state are as of the last Ready.
	if r.isStopped || r.raft.HasReady() {
		return
	}
	region, truncatedIndex, last := r.state.Region, r.log.GetTruncatedIndex(), r.log.GetLastPosition()
	for _, invariant := range []struct {
		isTrue      bool
		description string
	}{
		{truncatedIndex <= r.appliedIndex && r.appliedIndex <= r.commitIndex && r.commitIndex <= last.Index, "the log's indexes are in order"},
		{last.Term <= r.term, "no entry is from a later term"},
		{!r.isLeader() || last.Term == r.term, "a leader's log ends in its term"},
		{!r.isLeader() || r.recovery.MayVoteFor(last), "a leader has each entry that it may have acknowledged before a restart"},
		{region.FindReplica(r.host.config.NodeID).ID() == r.replicaID, "the descriptor has the replica"},
		{len(r.members) == len(region.Replicas) && uint64(r.epoch) == region.Epoch, "the copies of the descriptor are current"},
		{r.pendingWriteCount >= 0, "each completion belongs to a write"},
	} {
		if !invariant.isTrue {
			invariants.Assert(false, "%s: replica %d of %v in term %d, truncated_index %d, applied_index %d, commit_index %d, last position %v",
				invariant.description, r.replicaID, region, r.term, truncatedIndex, r.appliedIndex, r.commitIndex, last)
		}
	}
}
