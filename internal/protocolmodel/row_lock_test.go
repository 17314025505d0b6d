package protocolmodel

import "testing"

const (
	rulePrewriteChecksReadTS     rule = "a put fails on a version after the read under its lock"
	ruleSharerLeavesVersion      rule = "a sharer commits an empty increment"
	ruleSharerChecksVersions     rule = "a sharer fails on a writer's version after its read"
	ruleSharerChecksLocks        rule = "a sharer fails on a writer's pending increment"
	ruleGrantProvesNothing       rule = "a sharer checks the row also if it has never lost its own lock"
	ruleSharerBlocksIncrements   rule = "a sharer's prewrite refuses later increments"
	ruleSharersIgnoreEachOther   rule = "a sharer ignores the versions and prewrites of other sharers"
	ruleUpgradeChecksVersions    rule = "an upgrade fails on a writer's version after the shared read"
	ruleNewerVersionIsReadAgain  rule = "a version above the lock timestamp is read again at a later one"
	ruleReadKeepsItsTimestamp    rule = "a row is checked at its own read, also if another key advances the lock timestamp"
	ruleReadWaitsForPrewriteLock rule = "a locked row is read only when it has no prewrite lock"
	ruleReadWaitsForAdmissions   rule = "a locked row is read only when the admitted prewrites are applied"
	ruleRowLockRefusesPrewrites  rule = "a row lock refuses the prewrites that have none"
	ruleInsertChecksAbsence      rule = "the prewrite of an insert fails on any row"
)

const (
	caseLostLockFails   = "a transaction fails after the loss of a lock"
	caseLostLockCommits = "all transactions commit although a lock was lost"
	caseInsertSkipped   = "DO NOTHING skips its row after the prewrite has found a duplicate"
)

// program is what a transaction does with the row.
type program uint8

const (
	// updateProgram reads the row under an exclusive lock and puts it. That is also FOR UPDATE.
	updateProgram program = iota
	shareProgram
	// upgradeProgram is FOR SHARE, and then an update that depends on its result.
	upgradeProgram
	// incrementProgram is a pipelined increment, which takes no row lock.
	incrementProgram
	// insertProgram is INSERT ... ON CONFLICT DO NOTHING under an exclusive lock, on a key without a row.
	insertProgram
	// deferredInsertProgram is the same in a pipeline. It takes no row lock, and reruns as insertProgram after a duplicate.
	deferredInsertProgram
)

func TestRowLockModel(t *testing.T) {
	newScenario := func(name string, programs []program, rareCases []string, neededRules ...rule) scenario[rowLockState] {
		return scenario[rowLockState]{name: name, rareCases: rareCases, neededRules: neededRules, newModel: func(removed rule) model[rowLockState] {
			return rowLockModel{programs, removed}
		}}
	}
	lossCases := []string{caseLostLockFails, caseLostLockCommits}
	checkScenarios(t, []scenario[rowLockState]{
		newScenario("two updates", []program{updateProgram, updateProgram}, lossCases,
			rulePrewriteChecksReadTS, ruleNewerVersionIsReadAgain, ruleReadKeepsItsTimestamp, ruleReadWaitsForPrewriteLock),
		newScenario("update and increment", []program{updateProgram, incrementProgram}, lossCases, ruleReadWaitsForAdmissions, ruleRowLockRefusesPrewrites),
		newScenario("sharer and update", []program{shareProgram, updateProgram}, lossCases, ruleSharerLeavesVersion, ruleSharerChecksVersions, ruleGrantProvesNothing),
		newScenario("sharers and increment", []program{shareProgram, shareProgram, incrementProgram}, lossCases,
			ruleSharerChecksLocks, ruleSharerBlocksIncrements, ruleSharersIgnoreEachOther),
		newScenario("upgrade and update", []program{upgradeProgram, updateProgram}, lossCases, ruleUpgradeChecksVersions),
		newScenario("upgrade and sharer", []program{upgradeProgram, shareProgram}, lossCases),
		newScenario("upgrade and increment", []program{upgradeProgram, incrementProgram}, lossCases),
		newScenario("sharer, update and increment", []program{shareProgram, updateProgram, incrementProgram}, lossCases),
		newScenario("upgrade, sharer and update", []program{upgradeProgram, shareProgram, updateProgram}, lossCases),
		newScenario("inserts", []program{insertProgram, deferredInsertProgram}, []string{caseLostLockFails, caseInsertSkipped}, ruleInsertChecksAbsence),
	})
}

// rowLockModel is one row. Any grant may be lost at any time, which covers silent gateways, leases and the memory limit.
type rowLockModel struct {
	programs []program
	removed  rule
}

type lockMode uint8

const (
	noLock lockMode = iota
	sharedLock
	exclusiveLock
)

type lockerPhase uint8

const (
	lockerBegins lockerPhase = iota
	lockerRequests
	lockerReads
	lockerPrewrites
	// lockerAdmitted means that the prewrite has passed the row locks, and is not applied.
	lockerAdmitted
	lockerPrewritten
	lockerVerifies
	lockerCommits
	lockerCommitted
	lockerResolved
	lockerSkipped
	lockerFailed
)

// locker is a transaction.
type locker struct {
	program program
	phase   lockerPhase
	// grant is in the leader's memory. hasLostGrant is set once it was lost.
	grant        lockMode
	hasLostGrant bool
	// isUpgrading is set after the shared read of upgradeProgram.
	isUpgrading              bool
	lockTS, readTS, commitTS timestamp
	// seen has the transactions whose commits its results reflect.
	seen attemptSet
}

func (l *locker) getMode() lockMode {
	switch {
	case l.program == incrementProgram || l.program == deferredInsertProgram:
		return noLock
	case l.program == shareProgram || l.program == upgradeProgram && !l.isUpgrading:
		return sharedLock
	default:
		return exclusiveLock
	}
}

func (l *locker) isSharer() bool { return l.program == shareProgram }

func (l *locker) isIncrement() bool { return l.isSharer() || l.program == incrementProgram }

func (l *locker) hasPrewriteLock() bool {
	return l.phase >= lockerPrewritten && l.phase <= lockerCommitted
}

func (l *locker) hasCommitted() bool { return l.phase == lockerCommitted || l.phase == lockerResolved }

func (l *locker) finish(phase lockerPhase) { l.phase, l.grant = phase, noLock }

type rowLockState struct {
	oracle oracle
	// maxReadTS is that of the regions with the primary keys. One reader raises it.
	maxReadTS timestamp
	lockers   [maxAttemptCount]locker
}

// selectOthers returns the transactions other than the one at index that satisfy isSelected.
func (s *rowLockState) selectOthers(index int, isSelected func(*locker) bool) (selected attemptSet) {
	for i := range s.lockers {
		if i != index && isSelected(&s.lockers[i]) {
			selected |= 1 << i
		}
	}
	return selected
}

func (s *rowLockState) hasLostGrant() bool {
	return s.selectOthers(-1, func(l *locker) bool { return l.hasLostGrant }) != 0
}

func (m rowLockModel) getInitialState() (state rowLockState) {
	for i, assigned := range m.programs {
		state.lockers[i].program = assigned
	}
	return state
}

// hasVersionAfter reports whether l has left a version above ts.
func (m rowLockModel) hasVersionAfter(l *locker, ts timestamp) bool {
	return l.phase == lockerResolved && l.commitTS > ts && (!l.isSharer() || m.removed != ruleSharerLeavesVersion)
}

func (m rowLockModel) isWriter(l *locker) bool {
	return !l.isSharer() || m.removed == ruleSharersIgnoreEachOther
}

func (m rowLockModel) isOverwritten(state *rowLockState, index int) bool {
	return state.selectOthers(index, func(l *locker) bool { return m.isWriter(l) && m.hasVersionAfter(l, state.lockers[index].readTS) }) != 0
}

func (m rowLockModel) visitSuccessors(state rowLockState, visit func(step, rowLockState)) {
	for index := range m.programs {
		next := state
		if action := m.advanceLocker(&next, index); action != "" {
			visit(newStep(action, index), next)
		}
		if next = state; next.lockers[index].grant != noLock {
			next.lockers[index].grant, next.lockers[index].hasLostGrant = noLock, true
			visit(newStep("lose the row lock of", index), next)
		}
	}
	if state.maxReadTS == 0 {
		state.maxReadTS = state.oracle.issueTimestamp()
		visit(newStep("look up the outcomes"), state)
	}
}

// advanceLocker takes the next step of a transaction and names it. It returns "" if the transaction waits or has ended.
func (m rowLockModel) advanceLocker(state *rowLockState, index int) (action string) {
	switch l := &state.lockers[index]; l.phase {
	case lockerBegins:
		if l.phase = lockerPrewrites; l.getMode() != noLock {
			l.phase, l.lockTS = lockerRequests, state.oracle.issueTimestamp()
		}
		return "begin"
	case lockerRequests:
		if state.selectOthers(index, func(other *locker) bool {
			return other.grant != noLock && max(other.grant, l.getMode()) == exclusiveLock
		}) == 0 {
			l.phase, l.grant = lockerReads, l.getMode()
			return "grant the row lock to"
		}
	case lockerReads:
		return m.readLockedRow(state, index)
	case lockerPrewrites:
		isLocked := state.selectOthers(index, func(other *locker) bool { return other.grant != noLock }) != 0
		if l.getMode() != noLock || !isLocked || m.removed == ruleRowLockRefusesPrewrites {
			if l.phase = lockerAdmitted; m.removed == ruleReadKeepsItsTimestamp {
				l.readTS = state.oracle.issueTimestamp()
			}
			return "admit the prewrite of"
		}
	case lockerAdmitted:
		return m.applyPrewrite(state, index)
	case lockerPrewritten:
		if l.phase, l.commitTS = lockerCommits, state.oracle.issueTimestamp(); l.isSharer() {
			l.phase = lockerVerifies
		}
		return "get the commit timestamp of"
	case lockerVerifies:
		if l.phase = lockerCommits; !m.verifySharedLock(state, index) {
			l.finish(lockerFailed)
		}
		return "verify the shared lock of"
	case lockerCommits:
		l.commitTS = max(l.commitTS, state.maxReadTS+1)
		l.finish(lockerCommitted)
		return "commit"
	case lockerCommitted:
		l.phase = lockerResolved
		return "resolve"
	case lockerResolved, lockerSkipped, lockerFailed:
	}
	return ""
}

func (m rowLockModel) readLockedRow(state *rowLockState, index int) (action string) {
	l := &state.lockers[index]
	// A new leader does not know the admissions of its predecessor.
	waitsForAdmissions := m.removed != ruleReadWaitsForAdmissions && !state.hasLostGrant()
	if state.selectOthers(index, func(other *locker) bool {
		return other.hasPrewriteLock() && m.removed != ruleReadWaitsForPrewriteLock || other.phase == lockerAdmitted && waitsForAdmissions
	}) != 0 {
		return ""
	}
	for _, other := range state.lockers {
		if m.hasVersionAfter(&other, l.lockTS) && m.removed == ruleNewerVersionIsReadAgain {
			l.lockTS = other.commitTS
		} else if m.hasVersionAfter(&other, l.lockTS) {
			l.lockTS = state.oracle.issueTimestamp()
			return "advance the lock timestamp of"
		}
	}
	seen := state.selectOthers(index, func(other *locker) bool { return other.phase == lockerResolved })
	switch l.phase = lockerPrewrites; {
	case l.isUpgrading && m.isOverwritten(state, index) && m.removed != ruleUpgradeChecksVersions:
		l.finish(lockerFailed)
	case l.isUpgrading:
		seen = l.seen | seen&state.selectOthers(index, (*locker).isSharer)
	case l.program == upgradeProgram:
		l.phase, l.isUpgrading = lockerRequests, true
	case l.program == insertProgram && seen != 0:
		l.finish(lockerSkipped)
	}
	l.seen, l.readTS = seen, l.lockTS
	return "read the locked row for"
}

func (m rowLockModel) applyPrewrite(state *rowLockState, index int) (action string) {
	l := &state.lockers[index]
	if state.selectOthers(index, func(other *locker) bool {
		isGuarded := other.isSharer() && !l.isSharer() && m.removed != ruleSharerBlocksIncrements
		return other.hasPrewriteLock() && (!l.isIncrement() || !other.isIncrement() || isGuarded)
	}) != 0 {
		l.phase = lockerPrewrites
		return "meet a prewrite lock with"
	}
	hasNewerVersion := state.selectOthers(index, func(other *locker) bool { return m.hasVersionAfter(other, l.readTS) }) != 0
	switch l.phase = lockerPrewritten; {
	case l.isIncrement() || !hasNewerVersion:
	case l.program == deferredInsertProgram:
		if m.removed != ruleInsertChecksAbsence {
			l.program, l.phase = insertProgram, lockerBegins
		}
	case m.removed != rulePrewriteChecksReadTS:
		l.finish(lockerFailed)
	}
	return "apply the prewrite of"
}

func (m rowLockModel) verifySharedLock(state *rowLockState, index int) bool {
	if m.removed == ruleGrantProvesNothing && state.lockers[index].grant != noLock {
		return true
	}
	hasWriterLock := state.selectOthers(index, func(other *locker) bool { return m.isWriter(other) && other.hasPrewriteLock() }) != 0
	return (!hasWriterLock || m.removed == ruleSharerChecksLocks) && (!m.isOverwritten(state, index) || m.removed == ruleSharerChecksVersions)
}

// findViolation requires each committed holder of a lock to have seen exactly the commits that precede its own. At equal
// timestamps, a holder precedes an increment.
func (m rowLockModel) findViolation(state rowLockState) string {
	for index := range m.programs {
		l := &state.lockers[index]
		if l.phase == lockerFailed && !state.hasLostGrant() {
			return "a transaction has failed although no lock was lost"
		} else if !l.hasCommitted() || l.program == incrementProgram {
			continue
		}
		for otherIndex := range m.programs {
			switch other := &state.lockers[otherIndex]; {
			case otherIndex == index || !other.hasCommitted() || l.isSharer() && other.isSharer():
			case l.program >= insertProgram:
				return "a key was inserted twice"
			case l.seen.contains(otherIndex) && other.commitTS >= l.commitTS:
				return "a holder has read a commit that does not precede its own"
			case !l.seen.contains(otherIndex) && (other.commitTS < l.commitTS || other.commitTS == l.commitTS && other.program != incrementProgram):
				return "a holder has missed a commit that precedes its own"
			}
		}
	}
	return ""
}

func (m rowLockModel) visitRareCases(state rowLockState, visit func(string)) {
	if state.selectOthers(-1, (*locker).hasCommitted) == 1<<len(m.programs)-1 && state.hasLostGrant() {
		visit(caseLostLockCommits)
	}
	for index, assigned := range m.programs {
		if phase := state.lockers[index].phase; phase == lockerFailed {
			visit(caseLostLockFails)
		} else if phase == lockerSkipped && assigned == deferredInsertProgram {
			visit(caseInsertSkipped)
		}
	}
}
