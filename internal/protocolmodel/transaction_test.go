package protocolmodel

import (
	"cmp"
	"slices"
	"testing"
)

const (
	ruleLookUpRaisesMaxReadTS     rule = "an outcome look-up raises max_read_ts"
	ruleReaderAddsLocks           rule = "a reader adds the locks that have committed"
	ruleDuplicateIncrementRefused rule = "a prewrite is refused if a version has its increment"
	ruleSafePointRefuses          rule = "a prewrite is refused at or below the safe point"
	ruleLateIncrementRewrites     rule = "a late increment is added to each newer version"
	ruleEqualCommitTimesAdd       rule = "an increment is added to a version with the same commit_ts"
	ruleOverflowWithPending       rule = "the overflow check includes the pending increments"
	ruleOverflowOfSubsets         rule = "the overflow check sums increases and decreases apart"
	ruleIncrementLockBlocksPut    rule = "an increment lock blocks an exclusive prewrite"
	rulePutLockBlocksIncrement    rule = "an exclusive lock blocks an increment"
	ruleFirstCommitterWins        rule = "an exclusive prewrite fails on a version after its snapshot"
	ruleOutcomeWrittenOnce        rule = "a commit fails after a rollback"
	ruleGroupClaimsMembers        rule = "a batch includes only the members that it has claimed"
	ruleRetryHasNewStartTS        rule = "a member retries at a new start_ts"
	ruleLateMemberIsExcluded      rule = "a batch includes only the members that were locked before it requested its commit timestamp"
	ruleGatewayKnowsTimestamp     rule = "a gateway answers pending only if its commit timestamp is above that of the read, or not requested"
	ruleReaderExcludes            rule = "a reader leaves out the deltas of excluded members"
	ruleResolutionExcludes        rule = "a resolution leaves out the deltas of excluded members"
)

const (
	caseEqualCommitTimes = "two transactions share a commit_ts"
	caseLateSecondary    = "a committed lock is older than a version"
	caseLateDuplicate    = "the row has a lock of a rolled-back transaction, unknown to its gateway"
	caseRestOfGroup      = "a member commits after its batch was abandoned"
	caseExcludedMember   = "a batch commits without a member whose lock has arrived late"
	caseRowAtLimit       = "increments bring the row to its limit"
)

const maxAttemptCount = 3

func TestTransactionModel(t *testing.T) {
	newScenario := func(name string, base transactionModel, rareCases []string, neededRules ...rule) scenario[transactionState] {
		return scenario[transactionState]{name: name, rareCases: rareCases, neededRules: neededRules, newModel: func(removed rule) model[transactionState] {
			base.removed = removed
			return base
		}}
	}
	put, group, rest := attemptSpec{delta: 3, isExclusive: true}, attemptSpec{delta: 1, secondMemberDelta: 2}, attemptSpec{delta: 1, isRetry: true}
	checkScenarios(t, []scenario[transactionState]{
		newScenario("group and put", transactionModel{attempts: []attemptSpec{group, rest, put}, hasReader: true, hasCollector: true}, nil),
		newScenario("increments and put", transactionModel{attempts: []attemptSpec{{delta: 1}, {delta: -2}, put}, hasReader: true}, nil),
		newScenario("increments", transactionModel{attempts: []attemptSpec{{delta: 1}, {delta: 2}}, hasReader: true, hasCollector: true},
			[]string{caseEqualCommitTimes, caseLateSecondary, caseLateDuplicate},
			ruleLookUpRaisesMaxReadTS, ruleReaderAddsLocks, ruleDuplicateIncrementRefused, ruleSafePointRefuses, ruleLateIncrementRewrites,
			ruleEqualCommitTimesAdd, ruleOutcomeWrittenOnce),
		newScenario("increment and put", transactionModel{attempts: []attemptSpec{{delta: 1}, put}, hasReader: true, hasCollector: true},
			[]string{caseEqualCommitTimes}, ruleIncrementLockBlocksPut, rulePutLockBlocksIncrement, ruleFirstCommitterWins, ruleEqualCommitTimesAdd),
		newScenario("overflow", transactionModel{attempts: []attemptSpec{{delta: 5}, {delta: -3}, {delta: 3}}},
			[]string{caseRowAtLimit}, ruleOverflowWithPending, ruleOverflowOfSubsets),
		newScenario("group", transactionModel{attempts: []attemptSpec{group, rest}, hasReader: true, hasCollector: true},
			[]string{caseRestOfGroup, caseExcludedMember},
			ruleGroupClaimsMembers, ruleRetryHasNewStartTS, ruleLateMemberIsExcluded, ruleGatewayKnowsTimestamp, ruleReaderExcludes, ruleResolutionExcludes),
	})
}

// attemptSpec describes a physical transaction. Each has a primary key of its own, in a second region.
type attemptSpec struct {
	delta int8
	// isExclusive makes it read the row at its start_ts and put the sum. Otherwise it increments.
	isExclusive bool
	// secondMemberDelta, if not 0, makes it a batch with a second member, which may fail at any time, and which also
	// writes a remote key, in a third region.
	secondMemberDelta int8
	// isRetry makes it the first member of the preceding batch, which begins if that has failed.
	isRetry bool
}

type transactionModel struct {
	attempts                []attemptSpec
	hasReader, hasCollector bool
	removed                 rule
}

func (m transactionModel) getDelta(index int) int8 {
	return m.attempts[index].delta + m.attempts[index].secondMemberDelta
}

// getIncludedDelta returns the effect of a committed attempt. With skipped removed, it includes all members.
func (m transactionModel) getIncludedDelta(state *transactionState, index int, skipped rule) int8 {
	if state.attempts[index].isExcluded && (skipped == "" || m.removed != skipped) {
		return m.attempts[index].delta
	}
	return m.getDelta(index)
}

type phase uint8

const (
	notBegun phase = iota
	prewriting
	locked
	// committing means that the members are claimed, and that the commit may be in flight.
	committing
	// abandoned means that the gateway will send no commit. It need not have recorded a rollback.
	abandoned
)

type attempt struct {
	phase                   phase
	startTS, oracleCommitTS timestamp
	readValue               int8
	// hasMemberFailed means that the second member of a group has returned an error to its client.
	hasMemberFailed bool
	// hasRemoteLock and isExcluded describe that member.
	hasRemoteLock, isExcluded bool
	// commitTS and isRolledBack are the outcome record.
	commitTS     timestamp
	isRolledBack bool
}

type rowReader struct {
	readTS      timestamp
	hasSnapshot bool
	value       int8
	// pendingLocks are the locks of the snapshot whose outcomes it has not looked up.
	pendingLocks attemptSet
	// remoteLocks are those that the snapshot has of the remote keys.
	remoteLocks attemptSet
}

type transactionState struct {
	oracle oracle
	// maxReadTS belongs to the region of the primary keys.
	maxReadTS timestamp
	attempts  [maxAttemptCount]attempt
	row       row
	reader    rowReader
}

func (transactionModel) getInitialState() (state transactionState) {
	state.row.versions[0].value, state.row.versionCount = initialValue, 1
	return state
}

func (m transactionModel) visitSuccessors(state transactionState, visit func(step, transactionState)) {
	for index := range m.attempts {
		m.visitGatewaySteps(state, index, visit)
		if state.attempts[index].phase != notBegun {
			m.visitStoreSteps(state, index, visit)
		}
	}
	if m.hasReader {
		m.visitReaderSteps(state, visit)
	}
	// One round is enough to lose versions. A reader holds the safe point, and all locks below it are resolved first.
	if m.hasCollector && state.row.safePoint == 0 && state.row.versionCount > 1 && state.row.locks == 0 && (state.reader.readTS == 0 || state.reader.hasSnapshot) {
		state.row.collectGarbage(state.oracle.issueTimestamp())
		visit(newStep("collect garbage"), state)
	}
}

func (m transactionModel) visitGatewaySteps(state transactionState, index int, visit func(step, transactionState)) {
	next, spec := state, m.attempts[index]
	current := &next.attempts[index]
	switch {
	case current.phase == notBegun && (!spec.isRetry || state.attempts[index-1].phase == abandoned):
		current.phase, current.startTS = prewriting, next.oracle.issueTimestamp()
		if spec.isRetry && m.removed == ruleRetryHasNewStartTS {
			current.startTS = state.attempts[index-1].startTS
		}
		if spec.isExclusive {
			next.maxReadTS, current.readValue = current.startTS, m.replayCommits(&state, current.startTS, func(int, int8) {})
		}
		if current.readValue+spec.delta <= maxValue { // Otherwise the statement fails at the gateway.
			visit(newStep("begin", index), next)
		}
	case current.phase == prewriting && m.applyPrewrite(&next, index):
		current.phase = locked
		visit(newStep("prewrite", index), next)
	case current.phase == locked && current.oracleCommitTS == 0:
		current.oracleCommitTS = next.oracle.issueTimestamp()
		if spec.secondMemberDelta == 0 {
			current.phase = committing
		} else if m.removed != ruleLateMemberIsExcluded {
			current.isExcluded = !current.hasRemoteLock
		}
		visit(newStep("get the commit timestamp of", index), next)
	case current.phase == locked:
		current.phase = committing
		current.isExcluded = current.isExcluded || current.hasMemberFailed && m.removed != ruleGroupClaimsMembers
		visit(newStep("claim the members of", index), next)
	}
	if next = state; spec.secondMemberDelta != 0 && (current.phase == prewriting || current.phase == locked) {
		if current.hasMemberFailed {
			current.phase = abandoned
			visit(newStep("abandon", index), next)
		} else {
			current.hasMemberFailed = true
			visit(newStep("fail a member of", index), next)
		}
	}
}

// visitStoreSteps visits the commands of an attempt that may be applied at any time, and more than once.
func (m transactionModel) visitStoreSteps(state transactionState, index int, visit func(step, transactionState)) {
	next := state
	current := &next.attempts[index]
	m.applyPrewrite(&next, index)
	visit(newStep("apply a duplicate prewrite of", index), next)

	if next = state; m.attempts[index].secondMemberDelta != 0 {
		current.hasRemoteLock = true
		visit(newStep("lock the remote key of", index), next)
	}
	if next = state; current.commitTS == 0 && current.phase == committing && (!current.isRolledBack || m.removed == ruleOutcomeWrittenOnce) {
		current.commitTS, current.isRolledBack = max(current.oracleCommitTS, next.maxReadTS+1), false
		visit(newStep("commit", index), next)
	}
	if next = state; current.commitTS == 0 {
		current.isRolledBack = true
		visit(newStep("have the lock resolver roll back", index), next)
	}
	if next = state; current.commitTS != 0 || current.isRolledBack || current.phase == abandoned {
		m.applyResolution(&next, index, current.commitTS)
		visit(newStep("resolve the lock of", index), next)
	}
}

func (m transactionModel) visitReaderSteps(state transactionState, visit func(step, transactionState)) {
	next := state
	reader := &next.reader
	switch {
	case reader.readTS == 0:
		reader.readTS = next.oracle.issueTimestamp()
		visit(newStep("get the read timestamp"), next)
	case !reader.hasSnapshot:
		reader.hasSnapshot, reader.value = true, state.row.versions[state.row.findVisible(reader.readTS)].value
		for index := range m.attempts {
			if state.row.locks.contains(index) && state.attempts[index].startTS <= reader.readTS && m.removed != ruleReaderAddsLocks {
				reader.pendingLocks |= 1 << index
			}
			if state.attempts[index].hasRemoteLock {
				reader.remoteLocks |= 1 << index
			}
		}
		visit(newStep("take a snapshot"), next)
	}
	for index, spec := range m.attempts {
		if !state.reader.pendingLocks.contains(index) {
			continue
		}
		next = state
		reader.pendingLocks &^= 1 << index
		if oracleTS := state.attempts[index].oracleCommitTS; oracleTS == 0 || oracleTS > reader.readTS || m.removed == ruleGatewayKnowsTimestamp {
			visit(newStep("ask the gateway about", index), next)
		}
		switch holder := state.attempts[index]; {
		case holder.commitTS == 0 && m.removed != ruleLookUpRaisesMaxReadTS:
			next.maxReadTS = max(next.maxReadTS, reader.readTS)
		case holder.commitTS == 0 || holder.commitTS > reader.readTS:
		case spec.isExclusive:
			reader.value = holder.readValue + spec.delta
		default:
			reader.value += m.getIncludedDelta(&state, index, ruleReaderExcludes)
		}
		visit(newStep("look up the outcome of", index), next)
	}
}

// replayCommits is the specification. It returns the row at ts, and calls visit with the row before each commit.
// At equal timestamps, a put precedes the increments.
func (m transactionModel) replayCommits(state *transactionState, ts timestamp, visit func(index int, before int8)) int8 {
	getOrder := func(index int) int {
		if m.attempts[index].isExclusive {
			return 2 * int(state.attempts[index].commitTS)
		}
		return 2*int(state.attempts[index].commitTS) + 1
	}
	indexes := []int{0, 1, 2}[:len(m.attempts)]
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(getOrder(a), getOrder(b)) })
	value := int8(initialValue)
	for _, index := range indexes {
		if commitTS := state.attempts[index].commitTS; commitTS != 0 && commitTS <= ts {
			visit(index, value)
			value += m.getIncludedDelta(state, index, "")
		}
	}
	return value
}

func (m transactionModel) findViolation(state transactionState) (violation string) {
	m.replayCommits(&state, ^timestamp(0), func(index int, before int8) {
		switch after := before + m.getIncludedDelta(&state, index, ""); {
		case m.attempts[index].isExclusive && state.attempts[index].readValue != before:
			violation = "a put has overwritten an update that it did not read"
		case after < 0 || after > maxValue:
			violation = "the row has overflowed"
		case state.attempts[index].isExcluded || m.attempts[index].secondMemberDelta == 0:
		case state.attempts[index].hasMemberFailed:
			violation = "a member that has failed is committed"
		case state.reader.hasSnapshot && state.attempts[index].commitTS <= state.reader.readTS && !state.reader.remoteLocks.contains(index):
			violation = "the read has missed the remote key of a committed member"
		}
	})
	if reader := state.reader; reader.hasSnapshot && reader.pendingLocks == 0 && reader.value != m.replayCommits(&state, reader.readTS, func(int, int8) {}) {
		return "the read differs from the commits at or before its timestamp"
	}
	if state.row.locks == 0 && state.row.getNewest().value != m.replayCommits(&state, ^timestamp(0), func(int, int8) {}) {
		return cmp.Or(violation, "the row differs from the commits")
	}
	return violation
}

func (m transactionModel) visitRareCases(state transactionState, visit func(string)) {
	for index, spec := range m.attempts {
		current, isLocked := state.attempts[index], state.row.locks.contains(index)
		if current.commitTS != 0 && slices.ContainsFunc(state.attempts[:index], func(other attempt) bool { return other.commitTS == current.commitTS }) {
			visit(caseEqualCommitTimes)
		}
		if isLocked && current.commitTS != 0 && current.commitTS < state.row.getNewest().commitTS {
			visit(caseLateSecondary)
		}
		if isLocked && current.isRolledBack && current.phase == prewriting {
			visit(caseLateDuplicate)
		}
		if current.commitTS != 0 && current.isExcluded && current.hasRemoteLock && !current.hasMemberFailed {
			visit(caseExcludedMember)
		}
		if spec.isRetry && current.commitTS != 0 {
			visit(caseRestOfGroup)
		}
	}
	if state.row.getNewest().value == maxValue {
		visit(caseRowAtLimit)
	}
}
