package replication

// A read of rows needs only the entries that were acknowledged before its timestamp was issued, and no
// max_read_ts. So an idle region can pass a data barrier without its leader:
//
//  1. When the barrier begins, the replica has applied its whole log.
//  2. After that, enough members to form a quorum with it report a last index that it has applied.
//  3. Its epoch is unchanged.
//
// Suppose that an entry above its applied index was committed before the barrier began, and take the first
// such commit. That leader had applied no more than this replica, and at most one membership change less,
// so its quorum and this one share a member. A committed entry is never truncated, so that member would
// have reported a higher index. A member that may have lost entries with its disk reports none.

// reportLastIndexLocked returns an index that no entry which the replica has ever acknowledged, and
// which is committed, exceeds. It returns 0 if the replica cannot tell, or if readerTerm is in another timeline.
func (r *Replica) reportLastIndexLocked(readerTerm uint64) uint64 {
	if r.isStopped || getTimeline(readerTerm) != getTimeline(r.term) || !r.recovery.MayVoteFor(r.log.GetLastPosition()) {
		return 0
	}
	return r.log.GetLastIndex()
}

// compareLogLocked records that member has reported lastIndex, which may be 0.
func (r *Replica) compareLogLocked(w *barrierWait, member memberSet, lastIndex uint64) {
	if lastIndex != 0 && lastIndex <= r.appliedIndex {
		w.coveredLogs |= member
	}
}

// mayPassByComparison reports whether the replica's own log allows it.
func (r *Replica) mayPassByComparison(w *barrierWait) bool { return w.coveredLogs&r.self != 0 }
