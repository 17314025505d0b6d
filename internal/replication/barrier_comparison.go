package replication

import "slices"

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
// which is committed, exceeds. It returns 0 if the replica cannot tell.
func (r *Replica) reportLastIndexLocked() uint64 {
	if r.isStopped || r.recovery != nil {
		return 0
	}
	if r.voteLimits != nil && !r.reads.hasRegainedLog {
		if r.reads.hasRegainedLog = r.hasRegainedLogLocked(); !r.reads.hasRegainedLog {
			return 0
		}
	}
	return r.log.lastIndex
}

// hasRegainedLogLocked reports whether a replica that has recovered holds each committed entry that it may
// have lost: its log has reached those of all other voters, or has an entry of a later leader.
func (r *Replica) hasRegainedLogLocked() bool {
	last, logEnds := r.log.getLastPosition(), r.voteLimits.logEnds
	hasNoReport := func(m *member) bool {
		return m.peer != nil && m.isVoter() && !slices.ContainsFunc(logEnds, func(end reportedLogEnd) bool { return end.holder == m.peer })
	}
	isAhead := func(end reportedLogEnd) bool { return last.isBefore(end.position) }
	return last.term > r.voteLimits.term || !slices.ContainsFunc(r.members, hasNoReport) && !slices.ContainsFunc(logEnds, isAhead)
}

// compareLogLocked records that member has reported lastIndex, which may be 0.
func (r *Replica) compareLogLocked(w *barrierWait, member memberSet, lastIndex uint64) {
	if lastIndex != 0 && lastIndex <= r.appliedIndex {
		w.coveredLogs |= member
	}
}

// mayPassByComparison reports whether the replica's own log allows it.
func (r *Replica) mayPassByComparison(w *barrierWait) bool { return w.coveredLogs&r.self != 0 }
