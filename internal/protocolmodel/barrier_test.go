package protocolmodel

import (
	"math/bits"
	"testing"
)

const (
	ruleTimestampAfterPrewrite  rule = "the commit timestamp is requested after the prewrite is acknowledged"
	ruleRaiseMaxReadTS          rule = "a barrier raises max_read_ts"
	ruleLowerBound              rule = "a new leader raises max_read_ts to an oracle timestamp"
	ruleLowerBoundAfterSplit    rule = "a new region raises max_read_ts to an oracle timestamp"
	ruleIndexCoversCommits      rule = "the barrier's index covers a commit in flight"
	ruleIndexCoversEarlierTerms rule = "the barrier's index covers the entries of earlier terms"
	ruleIndexCoversSplits       rule = "the barrier's index covers a split that the leader has not applied"
	ruleIndexCoversApplied      rule = "the barrier's index covers the entries that the leader has applied"
	ruleAcknowledgeAfterApply   rule = "a prewrite is acknowledged only after its leader has applied it"
	ruleOnlyLeaderAcknowledges  rule = "a follower acknowledges no prewrite, not even a duplicate"
	ruleTwoPhases               rule = "each commit follows an acknowledged prewrite"
	ruleQuorumConfirms          rule = "a quorum confirms the leader's term"
	ruleWaitForIndex            rule = "the replica applies the barrier's index"
	ruleComparisonOnlyForRows   rule = "an outcome look-up does not pass by a comparison of logs"
	ruleOwnLogApplied           rule = "a comparison needs the replica to apply the log that it had at the start"
	ruleOtherLogCovered         rule = "a comparison fails on a longer log"
)

const (
	caseSkippedPrewrite  = "a barrier's index skips a prewrite in flight"
	caseSkippedCommitted = "a barrier's index is below one that a follower has applied"
	caseSkippedCommit    = "a data barrier's index skips a commit"
	caseSplitCommit      = "the transaction commits in the region that a split has created"
	casePushedCommit     = "a commit is pushed above its oracle timestamp"
	caseComparisonOnly   = "a read passes by comparison without a leader's answer"
	caseDeposedLeader    = "a deposed leader answers a barrier"
)

func TestBarrierModel(t *testing.T) {
	newScenario := func(name string, base barrierModel, rareCases []string, neededRules ...rule) scenario[barrierState] {
		return scenario[barrierState]{name: name, rareCases: rareCases, neededRules: neededRules, newModel: func(removed rule) model[barrierState] {
			base.removed = removed
			return base
		}}
	}
	checkScenarios(t, []scenario[barrierState]{
		newScenario("rows", barrierModel{}, []string{caseSkippedPrewrite, caseSkippedCommitted, caseSkippedCommit, caseComparisonOnly, caseDeposedLeader},
			ruleIndexCoversEarlierTerms, ruleIndexCoversApplied, ruleQuorumConfirms, ruleWaitForIndex, ruleOwnLogApplied, ruleOtherLogCovered,
			ruleTimestampAfterPrewrite, ruleAcknowledgeAfterApply, ruleOnlyLeaderAcknowledges, ruleTwoPhases),
		newScenario("outcome", barrierModel{readsOutcome: true}, []string{caseSkippedPrewrite, caseSkippedCommitted, casePushedCommit, caseDeposedLeader},
			ruleRaiseMaxReadTS, ruleLowerBound, ruleIndexCoversCommits, ruleIndexCoversEarlierTerms, ruleQuorumConfirms, ruleWaitForIndex, ruleComparisonOnlyForRows),
		newScenario("rows and split", barrierModel{hasSplit: true}, []string{caseSplitCommit}, ruleIndexCoversSplits),
		newScenario("outcome and split", barrierModel{readsOutcome: true, hasSplit: true}, []string{caseSplitCommit}, ruleIndexCoversSplits, ruleLowerBoundAfterSplit),
	})
}

// barrierModel is one region that holds a transaction's primary key.
type barrierModel struct {
	// readsOutcome tells whether the reader looks up the outcome, or only reads the rows and locks.
	readsOutcome bool
	// hasSplit lets the first leader propose a split.
	hasSplit bool
	removed  rule
}

type barrierState struct {
	oracle   oracle
	replicas [replicaCount]replica
	writer   writer
	reader   barrierReader
}

// writer repeats its commands at every leader that lacks them.
type writer struct {
	isPrewriteAcknowledged bool
	oracleCommitTS         timestamp
	// acknowledgedTS is the commit timestamp, once the client has it.
	acknowledgedTS timestamp
	// childCommitTS is set if the transaction has committed in the region that a split has created.
	childCommitTS timestamp
}

type replicaSet uint8

func (s replicaSet) isQuorum() bool { return 2*bits.OnesCount8(uint8(s)) > replicaCount }

type barrierReader struct {
	readTS timestamp
	// isStale means that readTS is below a commit that was acknowledged before it was issued.
	isStale bool

	// These describe the barrier in progress. term is 0 if there is none, and index until a leader has answered.
	replicaIndex, term, index  uint8
	confirmations, coveredLogs replicaSet
	// ownLastIndex is the end of the replica's log when the barrier began.
	ownLastIndex uint8

	// These are what the reader has seen after the barrier.
	hasRead, hasSeenPrewrite, hasSeenCommit bool
}

func (barrierModel) getInitialState() (state barrierState) {
	for i := range state.replicas {
		state.replicas[i] = replica{term: 1, appliedIndex: 1}
		state.replicas[i].appendEntry(termStartEntry, 0)
	}
	state.replicas[0].isLeader, state.replicas[0].isLowerBoundValid, state.replicas[0].commitIndex = true, true, 1
	return state
}

func (m barrierModel) visitSuccessors(state barrierState, visit func(step, barrierState)) {
	if m.isSettled(&state) {
		return
	} else if m.removed == ruleTwoPhases {
		state.writer.isPrewriteAcknowledged = true
	}
	if w := state.writer; w.oracleCommitTS == 0 && (w.isPrewriteAcknowledged || m.removed == ruleTimestampAfterPrewrite) {
		next := state
		next.writer.oracleCommitTS = next.oracle.issueTimestamp()
		visit(newStep("get the commit timestamp"), next)
	}
	// The transaction is invisible to a read that precedes its oracle timestamp.
	if state.reader.readTS == 0 && state.writer.oracleCommitTS != 0 {
		next := state
		next.reader.readTS = next.oracle.issueTimestamp()
		next.reader.isStale = next.reader.readTS < state.writer.acknowledgedTS
		visit(newStep("get the read timestamp"), next)
	}
	for i := range replicaCount {
		for other := range replicaCount {
			if other != i {
				m.visitRaftSteps(state, i, other, visit)
			}
		}
		if state.replicas[i].isLeader {
			m.visitWriteSteps(state, i, visit)
		} else if r, next := state.replicas[i], state; m.removed == ruleOnlyLeaderAcknowledges && r.hasApplied(prewriteEntry) {
			next.writer.isPrewriteAcknowledged = true
			visit(newStep("acknowledge the prewrite at", i), next)
		}
		if state.replicas[i].hasApplied(splitEntry) {
			m.visitChildSteps(state, i, visit)
		}
		if state.reader.readTS != 0 && !state.reader.hasRead {
			m.visitReadSteps(state, i, visit)
		}
	}
}

// isSettled reports whether no later step can lead to a violation.
func (m barrierModel) isSettled(state *barrierState) bool {
	reader := state.reader
	return reader.readTS != 0 && max(state.writer.oracleCommitTS, state.getCommitTS()) > reader.readTS ||
		reader.hasSeenCommit || reader.hasSeenPrewrite && !m.readsOutcome
}

func (m barrierModel) visitWriteSteps(state barrierState, index int, visit func(step, barrierState)) {
	next := state
	leader, w := &next.replicas[index], &next.writer
	isSplitting := leader.findEntry(splitEntry, leader.lastIndex).kind != 0
	switch {
	case !w.isPrewriteAcknowledged && !isSplitting && leader.findEntry(prewriteEntry, leader.lastIndex).kind == 0:
		leader.appendEntry(prewriteEntry, 0)
		visit(newStep("propose the prewrite at", index), next)
	case !w.isPrewriteAcknowledged:
		w.isPrewriteAcknowledged = leader.hasApplied(prewriteEntry) ||
			m.removed == ruleAcknowledgeAfterApply && leader.findEntry(prewriteEntry, leader.commitIndex).kind != 0
		visit(newStep("acknowledge the prewrite at", index), next)
	case w.oracleCommitTS != 0 && !isSplitting && leader.isLowerBoundValid && leader.findEntry(commitEntry, leader.lastIndex).kind == 0:
		leader.appendEntry(commitEntry, max(w.oracleCommitTS, leader.maxReadTS+1))
		if m.removed != ruleIndexCoversCommits {
			leader.lastCommitIndex = leader.lastIndex
		}
		visit(newStep("propose the commit at", index), next)
	case w.acknowledgedTS == 0:
		w.acknowledgedTS = leader.findEntry(commitEntry, leader.appliedIndex).commitTS
		visit(newStep("acknowledge the commit at", index), next)
	}
	if next = state; !leader.isLowerBoundValid {
		leader.maxReadTS, leader.isLowerBoundValid = max(leader.maxReadTS, next.oracle.issueTimestamp()), true
		visit(newStep("raise the lower bound at", index), next)
	}
	if next = state; leader.appliedIndex < leader.commitIndex {
		leader.appliedIndex++
		visit(newStep("apply at", index), next)
	}
	if next = state; m.hasSplit && leader.term == 1 && !isSplitting {
		if leader.appendEntry(splitEntry, 0); m.removed != ruleIndexCoversSplits {
			leader.lastStructuralIndex = leader.lastIndex
		}
		visit(newStep("propose the split at", index), next)
	}
}

// visitChildSteps visits the rest of the transaction in the new region, which needs only the replica at index.
func (m barrierModel) visitChildSteps(state barrierState, index int, visit func(step, barrierState)) {
	switch w := &state.writer; {
	case !w.isPrewriteAcknowledged:
		w.isPrewriteAcknowledged = true
		visit(newStep("prewrite in the new region at", index), state)
	case w.oracleCommitTS != 0 && state.getCommitTS() == 0:
		if w.childCommitTS = w.oracleCommitTS; m.removed != ruleLowerBoundAfterSplit {
			w.childCommitTS = state.oracle.issueTimestamp() + 1
		}
		visit(newStep("commit in the new region at", index), state)
	}
}

// visitReadSteps visits the part of the replica at index in the reader's barrier.
func (m barrierModel) visitReadSteps(state barrierState, index int, visit func(step, barrierState)) {
	next := state
	r, reader, bit := &next.replicas[index], &next.reader, replicaSet(1<<index)
	if reader.term == 0 {
		reader.replicaIndex, reader.term, reader.confirmations = uint8(index), r.term, bit
		if !m.readsOutcome || m.removed == ruleComparisonOnlyForRows {
			reader.coveredLogs, reader.ownLastIndex = bit, r.lastIndex
		}
		m.answerProbe(r, reader)
		visit(newStep("begin the barrier at", index), next)
		return
	}
	own := &next.replicas[reader.replicaIndex]
	if r != own {
		if r.term <= reader.term {
			reader.confirmations |= bit
		}
		// The reader may compare the answer with a later applied index, which would only delay this step.
		if reader.coveredLogs != 0 && (r.lastIndex <= own.appliedIndex || m.removed == ruleOtherLogCovered) {
			reader.coveredLogs |= bit
		}
		m.answerProbe(r, reader)
		visit(newStep("answer the probe at", index), next)
		return
	}
	if own.hasApplied(splitEntry) {
		return // The epoch has changed.
	}
	isConfirmed := reader.index != 0 && own.term == reader.term && (reader.confirmations.isQuorum() || m.removed == ruleQuorumConfirms)
	isCompared := reader.coveredLogs.isQuorum() && (own.appliedIndex >= reader.ownLastIndex || m.removed == ruleOwnLogApplied)
	if isConfirmed && (own.appliedIndex >= reader.index || m.removed == ruleWaitForIndex) || isCompared {
		*reader = barrierReader{
			readTS: reader.readTS, hasRead: true,
			hasSeenPrewrite: own.hasApplied(prewriteEntry) || own.hasApplied(commitEntry),
			hasSeenCommit:   own.hasApplied(commitEntry),
		}
		visit(newStep("read at", index), next)
	}
}

// answerProbe gives the reader its index if r leads in the barrier's term.
func (m barrierModel) answerProbe(r *replica, reader *barrierReader) {
	if r.isLeader && r.term == reader.term && reader.index == 0 {
		if reader.index = max(r.lastStructuralIndex, 1); m.removed != ruleIndexCoversApplied {
			reader.index = max(reader.index, r.appliedIndex)
		}
		if m.readsOutcome {
			if reader.index = max(reader.index, r.lastCommitIndex); m.removed != ruleRaiseMaxReadTS {
				r.maxReadTS = max(r.maxReadTS, reader.readTS)
			}
		}
	}
}

// getCommitTS returns the transaction's commit timestamp if any replica has applied it, and otherwise 0.
func (s *barrierState) getCommitTS() (commitTS timestamp) {
	for i := range s.replicas {
		commitTS = max(commitTS, s.replicas[i].findEntry(commitEntry, s.replicas[i].appliedIndex).commitTS)
	}
	return max(commitTS, s.writer.childCommitTS)
}

func (m barrierModel) findViolation(state barrierState) string {
	reader, commitTS := state.reader, state.getCommitTS()
	isVisible := reader.hasRead && commitTS != 0 && commitTS <= reader.readTS
	switch {
	case reader.isStale:
		return "the read timestamp is below an acknowledged commit"
	case isVisible && !reader.hasSeenPrewrite:
		return "the reader has missed the lock of a transaction that commits at or before its timestamp"
	case isVisible && m.readsOutcome && !reader.hasSeenCommit:
		return "the reader has found no outcome of a transaction that commits at or before its timestamp"
	}
	return ""
}

func (barrierModel) visitRareCases(state barrierState, visit func(string)) {
	reader := state.reader
	if state.getCommitTS() > state.writer.oracleCommitTS {
		visit(casePushedCommit)
	}
	if state.writer.childCommitTS != 0 {
		visit(caseSplitCommit)
	}
	if reader.coveredLogs.isQuorum() && reader.index == 0 {
		visit(caseComparisonOnly)
	}
	for _, r := range state.replicas {
		if reader.index == 0 {
			break
		} else if r.term > reader.term && r.appliedIndex > reader.index && r.maxReadTS < reader.readTS {
			visit(caseDeposedLeader)
		} else if r.isLeader && r.term == reader.term && r.log[reader.index].kind == prewriteEntry {
			visit(caseSkippedPrewrite)
		} else if r.isLeader && r.term == reader.term && r.log[reader.index].kind == commitEntry {
			visit(caseSkippedCommit)
		} else if !r.isLeader && r.term == reader.term && r.appliedIndex > reader.index {
			visit(caseSkippedCommitted)
		}
	}
}
