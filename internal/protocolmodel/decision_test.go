package protocolmodel

import "testing"

const (
	ruleDecisionHasLockedMembers   rule = "a decision has only members that were locked before its timestamp was requested"
	ruleRollbackKeepsDecisions     rule = "a rollback keeps the members that have committed"
	ruleClosedRecordIsFinal        rule = "a closed record takes no decision"
	ruleOpenOutcomeHasLimit        rule = "a cached open outcome is complete only through its timestamp"
	ruleGatewayRaisesDecision      rule = "a gateway raises a decision above the reads that it has answered"
	ruleGatewayAwaitsDecision      rule = "a gateway does not answer while a decision at or below the read is in flight"
	ruleUndecidedLocksStay         rule = "the resolution of an open outcome keeps the undecided members in the lock"
	ruleDecidedMembersLeaveLock    rule = "the resolution of an open outcome removes the decided members from the lock"
	ruleSentMemberIsNotExcluded    rule = "a gateway excludes no member for which it has sent a decision"
	ruleReadRaisesBeforeWait       rule = "a gateway raises its later decisions above a read before that waits for the one in flight"
	ruleFirstCommandBoundsDecision rule = "a decision that is sent again with a later timestamp may still commit at its first one"
)

const (
	caseTwoDecisions        = "two members of a batch commit at different timestamps"
	casePartlyResolved      = "a combined increment is a version for one member, and a lock for the other"
	caseClosedByRollback    = "a rollback closes a record with a committed member"
	caseLaterDecisionPassed = "a read that has waited for one decision is answered while the next is in flight"
	caseFirstCommandCommits = "a duplicate of a command without effect commits below the timestamp of its repetition"
)

const batchMemberCount = 2

func TestDecisionModel(t *testing.T) {
	checkScenarios(t, []scenario[decisionState]{{
		name: "two members", newModel: func(removed rule) model[decisionState] { return decisionModel{removed} },
		rareCases: []string{caseTwoDecisions, casePartlyResolved, caseClosedByRollback, caseLaterDecisionPassed, caseFirstCommandCommits},
		neededRules: []rule{
			ruleDecisionHasLockedMembers, ruleRollbackKeepsDecisions, ruleClosedRecordIsFinal, ruleOpenOutcomeHasLimit, ruleGatewayRaisesDecision,
			ruleGatewayAwaitsDecision, ruleUndecidedLocksStay, ruleDecidedMembersLeaveLock, ruleSentMemberIsNotExcluded,
			ruleReadRaisesBeforeWait, ruleFirstCommandBoundsDecision, ruleLookUpRaisesMaxReadTS, ruleDuplicateIncrementRefused,
		},
	}})
}

// decisionModel is one batch. Its members share a combined increment of one row, and each also writes a remote key.
type decisionModel struct{ removed rule }

// allMembers has a bit for each member.
const allMembers attemptSet = 1<<batchMemberCount - 1

// batchOutcome is an outcome record, or what a node knows of it.
type batchOutcome struct {
	commitTimestamps [batchMemberCount]timestamp
	excluded         attemptSet
	isClosed         bool
}

func (o batchOutcome) getDecidedMembers() attemptSet {
	decided := o.excluded
	for member, commitTS := range o.commitTimestamps {
		if commitTS != 0 || o.isClosed {
			decided |= 1 << member
		}
	}
	return decided
}

// sentDecision may be applied at any time after it was sent, and more than once.
type sentDecision struct {
	members  attemptSet
	commitTS timestamp
}

type batchGateway struct {
	known batchOutcome
	// selected has the members of the decision that is being prepared, and oracleCommitTS its timestamp.
	selected       attemptSet
	oracleCommitTS timestamp
	// sent[:sentCount] has the commands of the decisions. The last isInFlight until its result arrives, and commits at or above decisionTS.
	sent       [batchMemberCount + 1]sentDecision
	sentCount  uint8
	isInFlight bool
	// hasRepeated is set once a decision has had a second command.
	hasRepeated           bool
	decisionTS, maxReadTS timestamp
}

type batchReader struct {
	readTS              timestamp
	hasSnapshot, isDone bool
	// isWaiting is set while the gateway holds the read for the decision in flight, and hasWaited afterwards.
	isWaiting, hasWaited bool
	// counts has how often the read has each member's increment.
	counts                    [batchMemberCount]uint8
	pendingParts, remoteLocks attemptSet
}

type decisionState struct {
	oracle    oracle
	maxReadTS timestamp
	record    batchOutcome
	gateway   batchGateway
	// cached is a store's open or closed outcome, which is complete through cachedTS.
	cached   batchOutcome
	cachedTS timestamp
	// lockedParts has the members in the row's lock. versionCounts has how often each is in its versions, at versionTimestamps.
	lockedParts, remoteLocks attemptSet
	wasRowLocked             bool
	versionCounts            [batchMemberCount]uint8
	versionTimestamps        [batchMemberCount]timestamp
	// acknowledged has the members whose clients were told that they have committed.
	acknowledged attemptSet
	reader       batchReader
}

func (decisionModel) getInitialState() (state decisionState) { return state }

func (m decisionModel) visitSuccessors(state decisionState, visit func(step, decisionState)) {
	m.visitGatewaySteps(state, visit)
	m.visitStoreSteps(state, visit)
	m.visitReaderSteps(state, visit)
}

func (m decisionModel) visitGatewaySteps(state decisionState, visit func(step, decisionState)) {
	next := state
	gateway := &next.gateway
	undecided := allMembers &^ state.gateway.known.getDecidedMembers()
	switch {
	case gateway.isInFlight:
		if decision := gateway.sent[gateway.sentCount-1]; decision.members&^state.record.getDecidedMembers() == 0 {
			gateway.isInFlight, gateway.known.commitTimestamps, gateway.known.isClosed = false, state.record.commitTimestamps, state.record.isClosed
			for member, commitTS := range state.record.commitTimestamps {
				if commitTS != 0 {
					next.acknowledged |= 1 << member
				}
			}
			gateway.decisionTS, next.reader.isWaiting, next.reader.hasWaited = 0, false, state.reader.hasWaited || state.reader.isWaiting
			visit(newStep("receive the result of a decision"), next)
		} else if !gateway.hasRepeated {
			// The region refuses a command whose commit check would be too old.
			decision.commitTS = max(next.oracle.issueTimestamp(), gateway.maxReadTS+1)
			if gateway.sent[gateway.sentCount], gateway.hasRepeated = decision, true; m.removed == ruleFirstCommandBoundsDecision {
				gateway.decisionTS = decision.commitTS
			}
			gateway.sentCount++
			visit(newStep("repeat a command without effect at a later timestamp"), next)
		}
	case gateway.oracleCommitTS != 0:
		decision := sentDecision{members: gateway.selected, commitTS: max(gateway.oracleCommitTS, gateway.maxReadTS+1)}
		if m.removed == ruleGatewayRaisesDecision {
			decision.commitTS = gateway.oracleCommitTS
		}
		if m.removed == ruleDecisionHasLockedMembers {
			decision.members |= undecided & state.remoteLocks
		}
		gateway.sent[gateway.sentCount], gateway.isInFlight, gateway.selected, gateway.oracleCommitTS = decision, true, 0, 0
		gateway.sentCount, gateway.decisionTS = gateway.sentCount+1, decision.commitTS
		visit(newStep("send a decision"), next)
	}
	unsent := undecided
	if state.gateway.isInFlight {
		unsent &^= state.gateway.sent[state.gateway.sentCount-1].members
	}
	// A batch requests the timestamp only after its previous decision. No rule depends on that.
	if next = state; state.wasRowLocked && gateway.oracleCommitTS == 0 && unsent&state.remoteLocks != 0 {
		gateway.selected, gateway.oracleCommitTS = unsent&state.remoteLocks, next.oracle.issueTimestamp()
		visit(newStep("get a commit timestamp"), next)
	}
	excludable := unsent &^ state.gateway.selected
	if m.removed == ruleSentMemberIsNotExcluded {
		excludable = undecided &^ state.gateway.selected
	}
	for member := range batchMemberCount {
		if next = state; excludable.contains(member) {
			gateway.known.excluded |= 1 << member
			visit(newStep("exclude", member), next)
		}
	}
}

func (m decisionModel) visitStoreSteps(state decisionState, visit func(step, decisionState)) {
	next := state
	hasVersion := state.versionCounts != [batchMemberCount]uint8{}
	if state.lockedParts == 0 && (!hasVersion || m.removed == ruleDuplicateIncrementRefused) {
		next.lockedParts, next.wasRowLocked = allMembers, true
		visit(newStep("apply a prewrite of the row"), next)
	}
	for member := range batchMemberCount {
		next = state
		next.remoteLocks |= 1 << member
		visit(newStep("lock the remote key of", member), next)
	}
	for index, decision := range state.gateway.sent[:state.gateway.sentCount] {
		next = state
		for member, commitTS := range state.record.commitTimestamps {
			if decision.members.contains(member) && commitTS == 0 && (!state.record.isClosed || m.removed == ruleClosedRecordIsFinal) {
				next.record.commitTimestamps[member] = max(decision.commitTS, state.maxReadTS+1)
			}
		}
		visit(newStep("apply decision", index), next)
	}
	if next = state; m.removed == ruleRollbackKeepsDecisions {
		next.record = batchOutcome{}
	}
	next.record.isClosed = true
	visit(newStep("have the lock resolver roll back"), next)

	for index, source := range []batchOutcome{state.record, state.gateway.known, state.cached} {
		visit(newStep("resolve the row's lock with the outcome of the record, the gateway or the cache:", index), m.applyResolution(state, source))
	}
	if next = state; state.cachedTS == 0 {
		next.cachedTS = next.oracle.issueTimestamp()
		next.cached, next.maxReadTS = state.record, next.cachedTS
		visit(newStep("cache the look-up of another read"), next)
	}
}

func (m decisionModel) applyResolution(state decisionState, outcome batchOutcome) decisionState {
	decided := state.lockedParts & outcome.getDecidedMembers()
	for member, commitTS := range outcome.commitTimestamps {
		if decided.contains(member) && commitTS != 0 {
			state.versionCounts[member]++
			state.versionTimestamps[member] = commitTS
		}
	}
	if decided != 0 && m.removed == ruleUndecidedLocksStay {
		state.lockedParts = 0
	} else if decided == state.lockedParts || m.removed != ruleDecidedMembersLeaveLock {
		state.lockedParts &^= decided
	}
	return state
}

func (m decisionModel) visitReaderSteps(state decisionState, visit func(step, decisionState)) {
	next := state
	reader := &next.reader
	finishRead := func(source string, outcome batchOutcome) {
		for member, commitTS := range outcome.commitTimestamps {
			if reader.pendingParts.contains(member) && commitTS != 0 && commitTS <= reader.readTS {
				reader.counts[member]++
			}
		}
		reader.isDone, reader.pendingParts = true, 0
		visit(newStep("finish the read with the outcome of "+source), next)
		next = state
	}
	switch {
	case reader.readTS == 0:
		reader.readTS = next.oracle.issueTimestamp()
		visit(newStep("get the read timestamp"), next)
	case !reader.hasSnapshot:
		reader.hasSnapshot, reader.pendingParts, reader.remoteLocks = true, state.lockedParts, state.remoteLocks
		for member, commitTS := range state.versionTimestamps {
			if commitTS <= reader.readTS {
				reader.counts[member] = state.versionCounts[member]
			}
		}
		visit(newStep("take a snapshot"), next)
	case reader.isWaiting:
	case reader.hasWaited && !reader.isDone:
		next.gateway.maxReadTS = reader.readTS
		finishRead("the gateway, after one decision", state.gateway.known)
	case !reader.isDone:
		if state.cachedTS >= reader.readTS || reader.pendingParts&^state.cached.getDecidedMembers() == 0 || m.removed == ruleOpenOutcomeHasLimit {
			finishRead("the cache", state.cached)
		}
		if g := state.gateway; !g.isInFlight || g.decisionTS > reader.readTS || m.removed == ruleGatewayAwaitsDecision {
			next.gateway.maxReadTS = reader.readTS
			finishRead("the gateway", g.known)
		} else {
			if reader.isWaiting = true; m.removed != ruleReadRaisesBeforeWait {
				next.gateway.maxReadTS = reader.readTS
			}
			visit(newStep("wait for the decision in flight"), next)
			next = state
		}
		if m.removed != ruleLookUpRaisesMaxReadTS {
			next.maxReadTS = max(next.maxReadTS, reader.readTS)
		}
		finishRead("the record", state.record)
	}
}

func (decisionModel) findViolation(state decisionState) string {
	for member, commitTS := range state.record.commitTimestamps {
		effectCount, isInRead := state.versionCounts[member], commitTS != 0 && commitTS <= state.reader.readTS
		if state.lockedParts.contains(member) {
			effectCount++
		}
		switch {
		case commitTS == 0 && state.acknowledged.contains(member):
			return "an acknowledged member has not committed"
		case commitTS != 0 && state.gateway.known.excluded.contains(member):
			return "a member that has failed is committed"
		case commitTS != 0 && effectCount != 1, commitTS == 0 && state.versionCounts[member] != 0:
			return "the row does not have each committed member once"
		case state.reader.isDone && isInRead != (state.reader.counts[member] == 1):
			return "the read differs from the commits at or before its timestamp"
		case state.reader.hasSnapshot && isInRead && !state.reader.remoteLocks.contains(member):
			return "the read has missed the remote key of a committed member"
		}
	}
	return ""
}

func (decisionModel) visitRareCases(state decisionState, visit func(string)) {
	first, second := state.record.commitTimestamps[0], state.record.commitTimestamps[1]
	if first != 0 && second > first {
		visit(caseTwoDecisions)
	}
	if state.versionCounts[0] == 1 && state.lockedParts.contains(1) {
		visit(casePartlyResolved)
	}
	if first != 0 && second == 0 && state.record.isClosed {
		visit(caseClosedByRollback)
	}
	if state.reader.hasWaited && !state.reader.isDone && state.gateway.isInFlight {
		visit(caseLaterDecisionPassed)
	}
	if sent := state.gateway.sent; sent[0].members == sent[1].members && first != 0 && first < sent[1].commitTS {
		visit(caseFirstCommandCommits)
	}
}
