package protocolmodel

import "testing"

const (
	ruleLeftPassesBarrier rule = "a frozen replica serves rows only after a barrier of the left replica"
	ruleMergeIsPending    rule = "the left replica then has the merge, neither committed nor forgotten"
	ruleMergeIsNotAborted rule = "the left replica then has not aborted the merge"
)

const caseFrozenRead = "a frozen replica serves a read"

func TestFrozenReadModel(t *testing.T) {
	checkScenarios(t, []scenario[frozenReadState]{{
		name: "one merge", newModel: func(removed rule) model[frozenReadState] { return frozenReadModel{removed} },
		rareCases: []string{caseFrozenRead}, neededRules: []rule{ruleLeftPassesBarrier, ruleMergeIsPending, ruleMergeIsNotAborted},
	}})
}

// frozenReadModel is one merge, one write to the right region's keys, and one node whose two replicas lag independently.
// It takes the barrier for granted: the replica applies all entries that were committed when it began.
type frozenReadModel struct{ removed rule }

type mergeEntry uint8

const (
	beginMerge mergeEntry = iota + 1
	commitMerge
	abortMerge
	forgetMerge
	freezeRight
	unfreezeRight
	writeRight
)

// mergeLog has only committed entries.
type mergeLog struct {
	entries              [3]mergeEntry
	length, appliedCount uint8
}

func (l *mergeLog) appendEntry(entry mergeEntry) { l.entries[l.length], l.length = entry, l.length+1 }

func (l *mergeLog) contains(entry mergeEntry, count uint8) bool {
	for _, candidate := range l.entries[:count] {
		if candidate == entry {
			return true
		}
	}
	return false
}

func (l *mergeLog) hasCommitted(entry mergeEntry) bool { return l.contains(entry, l.length) }
func (l *mergeLog) hasApplied(entry mergeEntry) bool   { return l.contains(entry, l.appliedCount) }

type frozenReadState struct {
	left, right mergeLog
	isWritten   bool
	// mustSeeWrite and barrierIndex are set when the read begins.
	hasBegun, mustSeeWrite, hasRead, hasSeenWrite bool
	barrierIndex                                  uint8
}

func (frozenReadModel) getInitialState() frozenReadState { return frozenReadState{} }

func (m frozenReadModel) visitSuccessors(s frozenReadState, visit func(step, frozenReadState)) {
	visitIf := func(isEnabled bool, action string, change func(*frozenReadState)) {
		if next := s; isEnabled {
			change(&next)
			visit(newStep(action), next)
		}
	}
	left, right := &s.left, &s.right
	isFrozen := right.hasCommitted(freezeRight) && !right.hasCommitted(unfreezeRight)
	visitIf(left.length == 0, "begin", func(s *frozenReadState) { s.left.appendEntry(beginMerge) })
	visitIf(left.length > 0 && !right.hasCommitted(freezeRight) && !right.hasCommitted(unfreezeRight), "freeze", func(s *frozenReadState) { s.right.appendEntry(freezeRight) })
	visitIf(left.length == 1 && right.hasApplied(freezeRight), "commit", func(s *frozenReadState) { s.left.appendEntry(commitMerge) })
	visitIf(left.length == 1, "abort", func(s *frozenReadState) { s.left.appendEntry(abortMerge) })
	visitIf(left.hasCommitted(abortMerge) && !right.hasCommitted(unfreezeRight), "unfreeze", func(s *frozenReadState) { s.right.appendEntry(unfreezeRight) })
	visitIf(left.length == 2 && right.hasCommitted(unfreezeRight), "forget", func(s *frozenReadState) { s.left.appendEntry(forgetMerge) })
	visitIf(!s.isWritten && !isFrozen, "write in the right region", func(s *frozenReadState) { s.isWritten = true; s.right.appendEntry(writeRight) })
	visitIf(!s.isWritten && left.hasCommitted(commitMerge), "write in the merged region", func(s *frozenReadState) { s.isWritten = true })
	visitIf(left.appliedCount < left.length, "apply in the left replica", func(s *frozenReadState) { s.left.appliedCount++ })
	visitIf(right.appliedCount < right.length, "apply in the right replica", func(s *frozenReadState) { s.right.appliedCount++ })
	visitIf(!s.hasBegun, "begin the read", func(s *frozenReadState) {
		s.hasBegun, s.mustSeeWrite, s.barrierIndex = true, s.isWritten, s.left.length
	})

	mayRead := s.hasBegun && !s.hasRead && right.hasApplied(freezeRight) && !right.hasApplied(unfreezeRight) &&
		(left.appliedCount >= s.barrierIndex || m.removed == ruleLeftPassesBarrier) &&
		(left.hasApplied(beginMerge) && !left.hasApplied(commitMerge) && !left.hasApplied(forgetMerge) || m.removed == ruleMergeIsPending) &&
		(!left.hasApplied(abortMerge) || left.hasApplied(forgetMerge) || m.removed == ruleMergeIsNotAborted)
	visitIf(mayRead, "read the frozen replica", func(s *frozenReadState) { s.hasRead, s.hasSeenWrite = true, s.right.hasApplied(writeRight) })
}

func (frozenReadModel) findViolation(s frozenReadState) string {
	if s.hasRead && s.mustSeeWrite && !s.hasSeenWrite {
		return "the reader has missed a write that was acknowledged before it began"
	}
	return ""
}

func (frozenReadModel) visitRareCases(s frozenReadState, visit func(string)) {
	if s.hasRead && s.mustSeeWrite {
		visit(caseFrozenRead)
	}
}
