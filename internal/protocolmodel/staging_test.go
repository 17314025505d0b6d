package protocolmodel

import "testing"

const (
	ruleRunFollowsRead           rule = "a run's timestamp is requested after its rows were read"
	ruleHiddenChangeIsSkipped    rule = "a read skips a hidden change, and does not take it for a deletion"
	ruleCollectionSkipsHidden    rule = "garbage collection keeps the version below a hidden change"
	rulePendingChangeRefuses     rule = "a pending change refuses the other writers of its key"
	ruleSealPrecedesTimestamp    rule = "a staging is sealed before its commit timestamp is requested"
	ruleChangeIsReadAtCommit     rule = "a committed change is visible from its commit timestamp on"
	ruleChangeConflictsAtCommit  rule = "a committed change conflicts with the reads below its commit timestamp"
	ruleCommittedEntryOutlasts   rule = "a committed entry stays until the safe point has reached its commit timestamp"
	ruleDiscardedEntryOutlasts   rule = "a rolled-back entry stays until its changes are removed"
	ruleDiscardedEntryRefusesRun rule = "a rolled-back entry refuses a late run"
	ruleSafePointRefusesRun      rule = "a region refuses a run of a staging at or below its safe point"
)

const (
	caseRecheckedRow     = "a change lies above a version that is newer than its statement's snapshot"
	caseForgottenStaging = "a committed change has no entry"
	caseCommitAfterUndo  = "a transaction commits without a staging that it has discarded"
)

func TestStagingModel(t *testing.T) {
	checkScenarios(t, []scenario[stagingState]{{
		name: "a change and a put", newModel: func(removed rule) model[stagingState] { return stagingModel{removed} },
		rareCases: []string{caseRecheckedRow, caseForgottenStaging, caseCommitAfterUndo},
		neededRules: []rule{
			ruleRunFollowsRead, ruleHiddenChangeIsSkipped, ruleCollectionSkipsHidden, rulePendingChangeRefuses, ruleSealPrecedesTimestamp,
			ruleChangeIsReadAtCommit, ruleChangeConflictsAtCommit, ruleCommittedEntryOutlasts, ruleDiscardedEntryOutlasts,
			ruleDiscardedEntryRefusesRun, ruleSafePointRefusesRun, ruleLookUpRaisesMaxReadTS,
		},
	}})
}

// stagingModel is one row, which a large statement changes through a staging and another transaction with a put. Each writes the
// value that it has read, plus its own bit. There are no row locks, because any may be lost. The put's lock and commit are one
// step: the transaction model covers those.
type stagingModel struct{ removed rule }

// The indexes of the row's versions, and of their writers' bits in a value.
const (
	initialVersion = iota
	putVersion
	changeVersion
	stagedVersionCount
)

// entryState is that of the staging in the region's list.
type entryState uint8

const (
	entryUnlisted entryState = iota
	entryOpen
	entrySealed
	entryCommitted
	entryRolledBack
)

// rowCopy is a value with the timestamp at which it was read or is stored. It is absent if that is 0.
type rowCopy struct {
	ts    timestamp
	value attemptSet
}

type stagedRegion struct {
	versions [stagedVersionCount]rowCopy
	entry    entryState
	// entryCommitTS is 0 unless entry is entryCommitted.
	entryCommitTS, safePoint timestamp
}

func (r stagedRegion) isPending() bool { return r.entry == entryOpen || r.entry == entrySealed }

// stagingGateway runs the large statement. Its run may be applied at any time after runTS is set, and more than once.
type stagingGateway struct {
	id                    timestamp
	read                  rowCopy
	runTS, oracleCommitTS timestamp
	// isDiscarded is set by a ROLLBACK TO, after which the transaction commits without the change.
	isStaged, isDiscarded, isSealed bool
}

type stagingState struct {
	oracle  oracle
	region  stagedRegion
	gateway stagingGateway
	// commitTS, isRolledBack and maxReadTS belong to the region of the staging's primary key.
	commitTS, maxReadTS timestamp
	isRolledBack        bool
	putRead             rowCopy
	putCommitTS         timestamp
	// result has the reader's timestamp, and its value once isReadDone is set. snapshot is its view until then.
	result                  rowCopy
	snapshot                stagedRegion
	hasSnapshot, isReadDone bool
}

func (stagingModel) getInitialState() (state stagingState) {
	state.region.versions[initialVersion] = rowCopy{state.oracle.issueTimestamp(), 1 << initialVersion}
	return state
}

func (m stagingModel) visitSuccessors(state stagingState, visit func(step, stagingState)) {
	m.visitGatewaySteps(state, visit)
	m.visitPutSteps(state, visit)
	m.visitRegionSteps(state, visit)
	m.visitReaderSteps(state, visit)
}

// findVersion returns the index of the newest version that a read at readTS may see, or -1.
func (m stagingModel) findVersion(region stagedRegion, readTS timestamp) (found int) {
	found = -1
	for index, version := range region.versions {
		if version.ts != 0 && version.ts <= readTS && (index != changeVersion || !m.isChangeHidden(region, readTS)) &&
			(found < 0 || version.ts > region.versions[found].ts) {
			found = index
		}
	}
	return found
}

func (m stagingModel) isChangeHidden(region stagedRegion, readTS timestamp) bool {
	return region.entry != entryUnlisted && (region.entry != entryCommitted || region.entryCommitTS > readTS && m.removed != ruleChangeIsReadAtCommit)
}

// readRow returns the value at readTS in region. If that has a sealed entry, it looks up the outcome in state.
func (m stagingModel) readRow(state *stagingState, region stagedRegion, readTS timestamp) rowCopy {
	if region.entry == entrySealed {
		if m.removed != ruleLookUpRaisesMaxReadTS {
			state.maxReadTS = max(state.maxReadTS, readTS)
		}
		if state.commitTS != 0 {
			region.entry, region.entryCommitTS = entryCommitted, state.commitTS
		}
	}
	changeTS := region.versions[changeVersion].ts
	isTakenForDeletion := m.removed == ruleHiddenChangeIsSkipped && changeTS != 0 && changeTS <= readTS && m.isChangeHidden(region, readTS)
	if index := m.findVersion(region, readTS); index >= 0 && !isTakenForDeletion {
		return rowCopy{readTS, region.versions[index].value}
	}
	return rowCopy{ts: readTS}
}

func (m stagingModel) visitGatewaySteps(state stagingState, visit func(step, stagingState)) {
	next := state
	gateway := &next.gateway
	switch {
	case gateway.id == 0:
		gateway.id = next.oracle.issueTimestamp()
		visit(newStep("begin the staging"), next)
	case gateway.read.ts == 0:
		gateway.read = m.readRow(&next, state.region, next.oracle.issueTimestamp())
		visit(newStep("read the row for the change"), next)
	case gateway.runTS == 0:
		if gateway.runTS = next.oracle.issueTimestamp(); m.removed == ruleRunFollowsRead {
			gateway.runTS = gateway.id
		}
		visit(newStep("send the run"), next)
	case !gateway.isStaged && !gateway.isDiscarded:
	case gateway.oracleCommitTS == 0 && (gateway.isSealed || m.removed == ruleSealPrecedesTimestamp):
		gateway.oracleCommitTS = next.oracle.issueTimestamp()
		visit(newStep("get the commit timestamp"), next)
	case !gateway.isSealed:
		if gateway.isSealed = true; state.region.entry == entryOpen {
			next.region.entry = entrySealed
		}
		visit(newStep("seal the staging"), next)
	case state.commitTS == 0 && !state.isRolledBack:
		next.commitTS = max(gateway.oracleCommitTS, state.maxReadTS+1)
		visit(newStep("commit the staging's transaction"), next)
	}
	if next = state; gateway.runTS != 0 && !gateway.isSealed && !gateway.isDiscarded && gateway.oracleCommitTS == 0 {
		gateway.isDiscarded, next.region.entry = true, entryRolledBack
		visit(newStep("discard the staging"), next)
	}
}

func (m stagingModel) visitPutSteps(state stagingState, visit func(step, stagingState)) {
	next, region := state, state.region
	change := region.versions[changeVersion]
	if region.entry == entryCommitted && m.removed != ruleChangeConflictsAtCommit {
		change.ts = region.entryCommitTS
	}
	switch {
	case state.putRead.ts == 0:
		next.putRead = m.readRow(&next, region, next.oracle.issueTimestamp())
		visit(newStep("read the row for the put"), next)
	case state.putCommitTS != 0 || state.putRead.ts <= region.safePoint:
	case region.isPending() && m.removed != rulePendingChangeRefuses:
	case region.isPending() || region.entry == entryRolledBack || change.ts <= state.putRead.ts:
		next.putCommitTS = next.oracle.issueTimestamp()
		next.region.versions[putVersion] = rowCopy{next.putCommitTS, state.putRead.value | 1<<putVersion}
		visit(newStep("commit the put"), next)
	}
}

func (m stagingModel) visitRegionSteps(state stagingState, visit func(step, stagingState)) {
	next, region, gateway := state, state.region, state.gateway
	isAccepted := region.entry == entryUnlisted || region.entry == entryRolledBack && m.removed == ruleDiscardedEntryRefusesRun
	if isAccepted && gateway.runTS != 0 && max(region.versions[putVersion].ts, region.versions[changeVersion].ts) <= gateway.read.ts &&
		(gateway.id > region.safePoint || m.removed == ruleSafePointRefusesRun) {
		next.region.versions[changeVersion], next.region.entry = rowCopy{gateway.runTS, gateway.read.value | 1<<changeVersion}, entryOpen
		next.gateway.isStaged = true
		visit(newStep("apply the run"), next)
	}
	if next = state; gateway.id != 0 && state.commitTS == 0 {
		next.isRolledBack = true
		visit(newStep("have the lock resolver roll back"), next)
	}
	if next = state; region.isPending() && (state.commitTS != 0 || state.isRolledBack) {
		if next.region.entry, next.region.entryCommitTS = entryCommitted, state.commitTS; state.isRolledBack {
			next.region.entry = entryRolledBack
		}
		visit(newStep("resolve the staging"), next)
	}
	// A collection first ends the stagings at or below its safe point. Its safe point is the run's timestamp or the latest one.
	for _, safePoint := range []timestamp{gateway.runTS, timestamp(state.oracle)} {
		if next = state; region.safePoint == 0 && gateway.runTS != 0 && !region.isPending() {
			next.region = m.collectGarbage(region, safePoint)
			visit(newStep("collect the garbage at", int(safePoint)), next)
		}
	}
}

// collectGarbage requires a safePoint above the staging's ID.
func (m stagingModel) collectGarbage(region stagedRegion, safePoint timestamp) stagedRegion {
	keptTS, change := region.versions[m.findVersion(region, safePoint)].ts, &region.versions[changeVersion]
	if m.removed == ruleCollectionSkipsHidden && change.ts <= safePoint {
		keptTS = max(keptTS, change.ts)
	}
	for index, version := range region.versions {
		if version.ts < keptTS {
			region.versions[index] = rowCopy{}
		}
	}
	if region.entry == entryRolledBack && m.removed != ruleDiscardedEntryOutlasts {
		*change = rowCopy{}
	}
	if region.safePoint = safePoint; region.entryCommitTS <= safePoint || m.removed == ruleCommittedEntryOutlasts {
		region.entry, region.entryCommitTS = entryUnlisted, 0
	}
	return region
}

func (m stagingModel) visitReaderSteps(state stagingState, visit func(step, stagingState)) {
	next := state
	switch {
	case state.result.ts == 0:
		next.result.ts = next.oracle.issueTimestamp()
		visit(newStep("get the read timestamp"), next)
	case !state.hasSnapshot && state.result.ts >= state.region.safePoint:
		next.snapshot, next.hasSnapshot = state.region, true
		visit(newStep("take a snapshot"), next)
	case state.hasSnapshot && !state.isReadDone:
		next.result = m.readRow(&next, state.snapshot, state.result.ts)
		next.snapshot, next.isReadDone = stagedRegion{}, true
		visit(newStep("finish the read"), next)
	}
}

func (stagingModel) findViolation(state stagingState) string {
	expected := attemptSet(1 << initialVersion)
	if state.putCommitTS != 0 && state.putCommitTS <= state.result.ts {
		expected |= 1 << putVersion
	}
	if state.commitTS != 0 && state.commitTS <= state.result.ts && !state.gateway.isDiscarded {
		expected |= 1 << changeVersion
	}
	if state.isReadDone && state.result.value != expected {
		return "the read differs from the commits at or before its timestamp"
	}
	return ""
}

func (stagingModel) visitRareCases(state stagingState, visit func(string)) {
	if state.commitTS == 0 {
		return
	}
	change := state.region.versions[changeVersion]
	if change.value.contains(putVersion) && state.putCommitTS > state.gateway.id {
		visit(caseRecheckedRow)
	}
	if change.ts != 0 && state.region.entry == entryUnlisted {
		visit(caseForgottenStaging)
	}
	if state.gateway.isDiscarded && state.gateway.isStaged {
		visit(caseCommitAfterUndo)
	}
}
