package replication

import (
	"slices"
	"sync/atomic"

	"tessel/internal/replication/quorum"
	"tessel/internal/replication/readindex"
)

// readState is a replica's state for reads.
type readState struct {
	readindex.State
	confirmation stampedConfirmation
	// hasBarrierTimedOut is set from the timeout of a barrier until a leader confirms another.
	hasBarrierTimedOut bool
	// waits are the barriers that the next apply or term may end.
	waits []*barrierWait
}

// The values of barrierWait.outcome.
const (
	waitPending int32 = iota
	waitPassed
	waitFailed
)

// barrierWait is one read's part of a round. The replica's mutex guards its changing fields.
type barrierWait struct {
	readindex.Wait
	round   *barrierRound
	replica *Replica
	// probed are the members that need no further probe.
	probed quorum.MemberSet
	// isQueued is set once the wait is in readState.waits.
	isQueued bool
	outcome  atomic.Int32
}

func (r *Replica) getReadStateLocked() readindex.Replica {
	return readindex.Replica{
		Term: r.term, Epoch: r.epoch, AppliedIndex: r.appliedIndex, CommitIndex: r.commitIndex, Self: r.self, Voters: r.voters,
		IsServing: !r.isStopped && !r.isFrozen && !r.mayHaveDivergedLocked(),
	}
}

func (r *Replica) startWaitLocked(w *barrierWait, kind readindex.Kind) {
	state := r.getReadStateLocked()
	w.Wait, w.probed = readindex.NewWait(&state), r.self
	if known := r.reads.confirmation; known.stamp != 0 && r.isLeader() && w.round.asksOneMember && known.peer.isLive() {
		r.takeIndexLocked(w, kind)
		w.queueProbe(known, probedLog{})
		return
	}
	if r.requestApplyLocked() {
		r.schedule()
	}
	if kind == readindex.Data {
		w.AllowComparison(&state, r.reportLastIndexLocked(r.term))
	}
	if r.recovery.IsWaiting() || r.findBarrierLeaderLocked() == nil {
		if r.election.schedule.MarkUrgent(); !w.MayCompare() {
			w.finish(waitFailed)
			return
		}
	}
	if kind == readindex.LeadershipCheck {
		w.SetIndex(r.termStartIndex)
	} else if r.isLeader() {
		r.takeIndexLocked(w, kind)
	}
	r.addProbesLocked(w)
	r.advanceWaitLocked(w)
}

// takeIndexLocked is for the leader. Only a forced barrier waits for the entries that it has committed and not applied.
func (r *Replica) takeIndexLocked(w *barrierWait, kind readindex.Kind) {
	knownIndex := r.appliedIndex
	if kind == readindex.Forced {
		knownIndex = r.commitIndex
	}
	w.SetIndex(r.reads.TakeIndex(w.round.readTS, knownIndex))
}

// findBarrierLeaderLocked returns the leader if it is a live member, or nil.
func (r *Replica) findBarrierLeaderLocked() *member {
	if leader := r.leader; leader != nil && leader.peer.isLive() && leader.bit != 0 {
		return leader
	}
	return nil
}

// addProbesLocked asks those members that can help w and were not asked before.
func (r *Replica) addProbesLocked(w *barrierWait) {
	leader := r.findBarrierLeaderLocked()
	// A follower needs its leader, unless it can compare logs. If the two are a quorum, the leader is also the
	// first choice of one that does not know which of its entries are committed.
	if leader != nil && leader.bit != r.self && r.voters.IsQuorum(r.self|leader.bit) && (!w.MayCompare() || w.round.asksOneMember && r.commitIndex < r.log.GetLastIndex()) {
		r.addProbeLocked(w, leader)
		return
	}
	var fastest *member
	for _, m := range r.members {
		switch {
		case m.peer == nil || !m.peer.isLive() || !m.isVoter() && m != leader:
		case !w.round.asksOneMember || !r.voters.IsQuorum(r.self|m.bit):
			r.addProbeLocked(w, m)
		case fastest == nil || m.peer.probeLatency.Load() < fastest.peer.probeLatency.Load():
			fastest = m
		}
	}
	if fastest != nil {
		r.addProbeLocked(w, fastest)
	}
}

func (r *Replica) addProbeLocked(w *barrierWait, m *member) {
	if w.probed&m.bit != 0 {
		return
	}
	var ownLog probedLog
	if m != r.leader && r.mayInferCommitLocked(w) && (w.round.isBackup || r.commitIndex < r.log.GetLastIndex()) {
		ownLog = probedLog{lastIndex: r.log.GetLastIndex(), isSynced: r.isLogSyncedLocked(w.Term), mayForward: w.round.isBackup}
	}
	w.queueProbe(stampedConfirmation{peer: m.peer, replicaID: m.replicaID, bit: m.bit}, ownLog)
}

// resumeWaitLocked is called while the answers to the probes of w are late.
func (r *Replica) resumeWaitLocked(w *barrierWait, isLeaderStalled bool) {
	if r.advanceWaitLocked(w); w.outcome.Load() != waitPending {
		return // The term or the epoch has changed.
	}
	if !w.isQueued || r.mayInferCommitLocked(w) {
		r.addProbesLocked(w)
	}
	if isLeaderStalled && !w.HasIndex() {
		r.replaceStalledLeaderLocked()
		r.queueWaitLocked(w) // A new term then ends it at once.
	}
}

// advanceWaitLocked finishes w if its outcome is known, and queues it once it needs only the applied index.
func (r *Replica) advanceWaitLocked(w *barrierWait) {
	state := r.getReadStateLocked()
	switch r.reads.Advance(&w.Wait, w.round.readTS, &state) {
	case readindex.Passed:
		r.reads.hasBarrierTimedOut = r.reads.hasBarrierTimedOut && !w.HasIndex()
		w.finish(waitPassed)
	case readindex.Failed:
		w.finish(waitFailed)
	case readindex.NeedsApply:
		r.queueWaitLocked(w)
	case readindex.NeedsAnswers:
	}
}

func (r *Replica) queueWaitLocked(w *barrierWait) {
	if w.isQueued {
		return
	} else if len(r.reads.waits) >= maxBarrierBatchSize {
		w.finish(waitFailed)
	} else if w.isQueued, r.reads.waits = true, append(r.reads.waits, w); r.requestApplyLocked() {
		r.schedule()
	}
}

// completeAppliedWaitsLocked is called after each applied batch.
func (r *Replica) completeAppliedWaitsLocked() {
	r.reads.waits = slices.DeleteFunc(r.reads.waits, func(w *barrierWait) bool {
		r.advanceWaitLocked(w)
		return w.outcome.Load() != waitPending
	})
}

func (s *readState) failWaits() {
	for _, w := range s.waits {
		w.finish(waitFailed)
	}
	s.waits = nil
}

func (w *barrierWait) finish(outcome int32) {
	if w.outcome.CompareAndSwap(waitPending, outcome) && w.round.pendingCount.Add(-1) == 0 {
		w.round.done.Notify()
	}
}
