package protocolmodel

import "testing"

const (
	ruleTableLockRaisesWatermark rule = "a table lock raises the watermark"
	ruleChangeWaitsForCommits    rule = "a change waits for the locks on its table's rows"
	ruleChangeChecksTableLock    rule = "a change checks its table lock after its prewrite"
	ruleWriterSeesTableLock      rule = "a writer looks for the table lock"
	ruleWriterSeesDefinitionLock rule = "a writer looks for the lock on the definition"
	ruleObservationOrder         rule = "a writer looks for the table lock before the lock on the definition"
	ruleDefinitionIsReadLast     rule = "a writer reads the definition after the locks, not at its commit timestamp"

	caseWriterCommitsUnderLock = "a writer commits while the table is locked"
	caseChangeOutlivesLock     = "a change commits after its table lock has expired"
)

func TestSchemaChangeModel(t *testing.T) {
	checkScenarios(t, []scenario[schemaState]{{
		name:      "a change and a writer",
		newModel:  func(removed rule) model[schemaState] { return schemaModel{removed} },
		rareCases: []string{caseWriterCommitsUnderLock, caseChangeOutlivesLock},
		neededRules: []rule{
			ruleTableLockRaisesWatermark, ruleChangeWaitsForCommits, ruleChangeChecksTableLock,
			ruleWriterSeesTableLock, ruleWriterSeesDefinitionLock, ruleObservationOrder, ruleDefinitionIsReadLast,
		},
	}})
}

// changePhase and writerPhase name the next step of each party.
type (
	changePhase uint8
	writerPhase uint8
)

const (
	changeLocksTable changePhase = iota
	changeRaisesWatermark
	changeWaitsForCommits
	changePrewrites
	changeChecksTableLock
	changeTakesTimestamp
	changeCommits
	changeHasEnded
)

const (
	writerPrewrites writerPhase = iota
	writerTakesTimestamp
	writerListsFirstLock
	writerListsSecondLock
	writerReadsDefinition
	writerCommits
	writerHasEnded
)

type schemaState struct {
	oracle oracle
	change changePhase
	writer writerPhase

	isTableLocked, isWatermarkRaised bool
	// A commit timestamp is 0 unless its party has committed.
	changeOracleTS, changeCommitTS, writerOracleTS, writerCommitTS timestamp
	// isWriterLate is set if the writer has committed after the change's wait, so a migration's copy lacks its rows.
	isWriterLate bool
}

func (s schemaState) isDefinitionLocked() bool {
	return changePrewrites < s.change && s.change < changeHasEnded
}

// schemaModel has the steps of package catalog's comment. The writer's snapshot precedes the change.
type schemaModel struct{ removed rule }

func (schemaModel) getInitialState() schemaState { return schemaState{} }

func (m schemaModel) visitSuccessors(state schemaState, visit func(step, schemaState)) {
	m.visitChangeSteps(state, visit)
	m.visitWriterSteps(state, visit)
	if next := state; state.isTableLocked {
		next.isTableLocked = false
		visit(newStep("the table lock expires or is released"), next)
	}
	if next := state; state.isDefinitionLocked() {
		next.change = changeHasEnded
		visit(newStep("the change is rolled back"), next)
	}
}

// listCommitTimestamps has the lowest and the highest result of a commit, which a reader may have raised.
func (s schemaState) listCommitTimestamps(oracleTS timestamp) []timestamp {
	return []timestamp{oracleTS, timestamp(s.oracle) + 1}
}

func (m schemaModel) visitChangeSteps(state schemaState, visit func(step, schemaState)) {
	next := state
	next.change++
	switch state.change {
	case changeLocksTable:
		next.isTableLocked = true
	case changeRaisesWatermark:
		next.isWatermarkRaised = m.removed != ruleTableLockRaisesWatermark
	case changeWaitsForCommits:
		if writerPrewrites < state.writer && state.writer < writerHasEnded && m.removed != ruleChangeWaitsForCommits {
			return
		}
	case changePrewrites:
	case changeChecksTableLock:
		if !state.isTableLocked && m.removed != ruleChangeChecksTableLock {
			next.change = changeHasEnded
		}
		next.isWatermarkRaised = true
		next.oracle.issueTimestamp()
	case changeTakesTimestamp:
		next.changeOracleTS = next.oracle.issueTimestamp()
	case changeCommits:
		for _, next.changeCommitTS = range state.listCommitTimestamps(state.changeOracleTS) {
			visit(newStep("the change commits at", int(next.changeCommitTS)), next)
		}
		return
	case changeHasEnded:
		return
	}
	visit(newStep("the change takes step", int(state.change)), next)
}

func (m schemaModel) visitWriterSteps(state schemaState, visit func(step, schemaState)) {
	next, hasFailed := state, false
	next.writer++
	switch state.writer {
	case writerPrewrites:
	case writerTakesTimestamp:
		if next.writerOracleTS = next.oracle.issueTimestamp(); !state.isWatermarkRaised {
			next.writer = writerCommits
		}
	case writerListsFirstLock, writerListsSecondLock:
		if (state.writer == writerListsFirstLock) == (m.removed != ruleObservationOrder) {
			hasFailed = state.isTableLocked && m.removed != ruleWriterSeesTableLock
		} else {
			hasFailed = state.isDefinitionLocked() && m.removed != ruleWriterSeesDefinitionLock
		}
	case writerReadsDefinition:
		hasFailed = state.changeCommitTS != 0 && (m.removed != ruleDefinitionIsReadLast || state.changeCommitTS <= state.writerOracleTS)
	case writerCommits:
		next.isWriterLate = state.change > changeWaitsForCommits
		for _, next.writerCommitTS = range state.listCommitTimestamps(state.writerOracleTS) {
			visit(newStep("the writer commits at", int(next.writerCommitTS)), next)
		}
		return
	case writerHasEnded:
		return
	}
	if hasFailed {
		next.writer = writerHasEnded
	}
	visit(newStep("the writer takes step", int(state.writer)), next)
}

func (schemaModel) findViolation(state schemaState) string {
	switch {
	case state.changeCommitTS == 0 || state.writerCommitTS == 0:
		return ""
	case state.writerCommitTS >= state.changeCommitTS:
		return "the writer has not committed below the change"
	case state.isWriterLate:
		return "the writer has committed between the change's wait and its commit"
	default:
		return ""
	}
}

func (schemaModel) visitRareCases(state schemaState, visit func(string)) {
	if state.writer == writerCommits && state.isTableLocked && state.isWatermarkRaised {
		visit(caseWriterCommitsUnderLock)
	}
	if state.change == changeCommits && !state.isTableLocked {
		visit(caseChangeOutlivesLock)
	}
}
