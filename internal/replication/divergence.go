package replication

import (
	"go.etcd.io/raft/v3/raftpb"
)

// The log of a resumed region may lack entries that one of its replicas has applied: a survivor's, if a majority was
// lost, or those of a store that a release before 0.3.0 had abandoned and left a voter. Raft would not notice, because
// a follower acknowledges its whole committed log without comparing it.

// mayHaveDivergedLocked reports whether the replica has applied no entry of its term's timeline.
func (r *Replica) mayHaveDivergedLocked() bool {
	timeline := getTimeline(r.term)
	return timeline != 0 && timeline != r.getAppliedTimeline()
}

// getAppliedTimeline requires the mutex.
func (r *Replica) getAppliedTimeline() uint64 {
	return getTimeline(r.log.GetPosition(r.appliedIndex).Term)
}

// detectDivergenceLocked reports whether the log of the sender of an append may lack the replica's last committed
// entry. The replica then stops, which makes the leader send a snapshot.
func (r *Replica) detectDivergenceLocked(request *raftpb.Message) bool {
	if request.GetIndex() >= r.commitIndex {
		return false // Raft compares the entry at that index.
	}
	committed := r.log.GetPosition(r.commitIndex)
	hasDiverged := getTimeline(request.GetTerm()) != getTimeline(committed.Term)
	if offset := committed.Index - request.GetIndex() - 1; offset < uint64(len(request.Entries)) {
		hasDiverged = request.Entries[offset].GetTerm() != committed.Term
	}
	if hasDiverged {
		r.stopDivergedLocked(request.GetTerm())
	}
	return hasDiverged
}

// stopDivergedLocked starts to stop the replica and to save its rows.
func (r *Replica) stopDivergedLocked(leaderTerm uint64) {
	h, committed := r.host, r.log.GetPosition(r.commitIndex)
	h.config.Logger.Error("replica has diverged from its leader, and serves nothing until a snapshot replaces it",
		"region_id", r.regionID, "commit_term", committed.Term, "commit_index", committed.Index, "leader_term", leaderTerm)
	h.startTask(func() {
		if r.ownership.Acquire(h.ctx) == nil {
			defer r.releaseOwnership()
			if r.stop(); !r.areRowsSaved && h.GetReplica(r.regionID) == r {
				if _, err := r.saveRows(); err != nil {
					h.config.Logger.Error("cannot save the rows of a diverged replica", "error", err)
				}
			}
		}
	})
}
