package readindex

import (
	"tessel/internal/protocol"
	"tessel/internal/replication/quorum"
)

// Verdict is the state of a Wait.
type Verdict uint8

const (
	// NeedsAnswers means that the wait has probes in flight, and cannot pass without an answer.
	NeedsAnswers Verdict = iota
	// NeedsApply means that the wait passes once the replica has applied more entries.
	NeedsApply
	// Passed means that the replica may serve the read.
	Passed
	// Failed means that only a new wait can pass.
	Failed
)

// Answer is a member's response to a probe. The zero value stands for none.
type Answer struct {
	// IsConfirmed means that the member has seen no term above the wait's.
	IsConfirmed bool
	// Index is the result of TakeIndex if the member leads in the wait's term, and otherwise 0.
	Index uint64
	// LastIndex is 0, or an index that no committed entry which the member has ever acknowledged exceeds.
	LastIndex uint64
	// IsSynced means that the member is in the wait's term, and has synced its entry at LastIndex, which is of that term.
	IsSynced bool
}

// Wait is one attempt of one replica to pass a barrier.
type Wait struct {
	Term  uint64
	Epoch protocol.Epoch
	// index is 0 until the leader has answered.
	index uint64
	// ownLastIndex is 0 unless the wait may pass by a comparison of logs. comparedIndex is the highest last index of comparedLogs.
	ownLastIndex, comparedIndex uint64
	// committedIndex is the highest result of InferCommit.
	committedIndex              uint64
	confirmations, comparedLogs quorum.MemberSet
	unansweredCount             int8
}

// NewWait begins a barrier. The leader then calls SetIndex.
func NewWait(replica *Replica) Wait {
	return Wait{Term: replica.Term, Epoch: replica.Epoch, confirmations: replica.Self}
}

// SetIndex takes the index of a barrier that the leader has begun itself.
func (w *Wait) SetIndex(index uint64) { w.index = index }

// HasIndex reports whether the leader has done its part.
func (w *Wait) HasIndex() bool { return w.index != 0 }

// AllowComparison is called at the start of a barrier of kind Data, with the replica's own Answer.LastIndex.
func (w *Wait) AllowComparison(replica *Replica, lastIndex uint64) {
	w.ownLastIndex, w.comparedIndex, w.comparedLogs = lastIndex, lastIndex, replica.Self
}

// MayCompare reports whether the wait can pass without the leader.
func (w *Wait) MayCompare() bool { return w.ownLastIndex != 0 }

// AddProbe is called for each probe. It must be sent after the wait has begun, and be followed by AcceptAnswer.
func (w *Wait) AddProbe() { w.unansweredCount++ }

// AcceptAnswer records the answer of member.
func (w *Wait) AcceptAnswer(replica *Replica, member quorum.MemberSet, answer Answer) {
	if w.unansweredCount--; answer.IsConfirmed {
		w.confirmations |= member
	}
	if answer.Index != 0 {
		w.index = answer.Index
	}
	if !w.MayCompare() || answer.LastIndex == 0 {
		return
	}
	pair, pairIndex := replica.Self|member, max(w.ownLastIndex, answer.LastIndex)
	if !replica.Voters.IsQuorum(w.comparedLogs) {
		w.comparedLogs, w.comparedIndex = w.comparedLogs|member, max(w.comparedIndex, pairIndex)
	} else if replica.Voters.IsQuorum(pair) && pairIndex < w.comparedIndex {
		w.comparedLogs, w.comparedIndex = pair, pairIndex
	}
}

// InferCommit returns the index of an entry that is committed if it is of the wait's term and no unapplied entry before it
// changes the members. It returns 0 if answer shows no new one. ownSyncedIndex is the replica's LastIndex from
// before the probe, when IsSynced must have held for it. The caller commits the entry, and calls RecordCommit.
func (w *Wait) InferCommit(replica *Replica, member quorum.MemberSet, answer Answer, ownSyncedIndex uint64) uint64 {
	index := min(ownSyncedIndex, answer.LastIndex)
	isCurrent := w.Term == replica.Term && w.Epoch == replica.Epoch && replica.IsServing
	if !isCurrent || !answer.IsSynced || !replica.Voters.IsQuorum(replica.Self|member) || index <= replica.CommitIndex {
		return 0
	}
	return index
}

// RecordCommit tells the wait that the replica will apply index, although its CommitIndex may not show that yet.
func (w *Wait) RecordCommit(index uint64) { w.committedIndex = max(w.committedIndex, index) }

// Advance returns the verdict on w, a wait at readTS, and remembers one that has passed.
func (s *State) Advance(w *Wait, readTS protocol.Timestamp, replica *Replica) Verdict {
	isConfirmed := w.index != 0 && replica.Voters.IsQuorum(w.confirmations)
	isCompared := w.MayCompare() && replica.Voters.IsQuorum(w.comparedLogs)
	switch {
	case w.Term != replica.Term || w.Epoch != replica.Epoch || !replica.IsServing:
		return Failed
	case isConfirmed && w.index <= replica.AppliedIndex:
		s.safeTS = max(s.safeTS, readTS)
		return Passed
	case isCompared && w.comparedIndex <= replica.AppliedIndex:
		s.dataSafeTS = max(s.dataSafeTS, readTS)
		return Passed
	case isConfirmed || isCompared && w.comparedIndex <= max(replica.CommitIndex, w.committedIndex):
		return NeedsApply
	case w.unansweredCount == 0:
		return Failed
	}
	return NeedsAnswers
}
