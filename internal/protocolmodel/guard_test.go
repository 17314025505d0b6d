package protocolmodel

import (
	"slices"
	"testing"
)

const (
	ruleGuardCountsPendingDebits   rule = "a guard counts the pending debits"
	ruleGuardIgnoresPendingCredits rule = "a guard does not count the pending credits"
	ruleGuardIgnoresBatchCredits   rule = "a guard does not count the credits of its own batch"
	ruleDebitKeepsPendingGuards    rule = "an unguarded debit is refused if it could break a pending guard"
	ruleDuplicateNamesRefused      rule = "a duplicate prewrite reports the members that its lock lacks"
)

const (
	caseMemberRefusedAlone = "a batch commits without a member whose guard has failed"
	caseCreditSpent        = "a guard passes on a resolved credit"
)

const maxMemberCount, initialBalance = 3, 4

func TestGuardModel(t *testing.T) {
	newScenario := func(name string, batches [][]guardedMember, rareCases []string, neededRules ...rule) scenario[guardState] {
		return scenario[guardState]{name: name, rareCases: rareCases, neededRules: neededRules, newModel: func(removed rule) model[guardState] {
			return guardModel{batches: batches, removed: removed}
		}}
	}
	credit, debit, largeDebit := guardedMember{delta: 3}, guardedMember{delta: -3, hasGuard: true}, guardedMember{delta: -6, hasGuard: true}
	checkScenarios(t, []scenario[guardState]{
		newScenario("single members", [][]guardedMember{{credit}, {debit}, {largeDebit}},
			[]string{caseCreditSpent}, ruleGuardCountsPendingDebits, ruleGuardIgnoresPendingCredits),
		newScenario("unguarded debit", [][]guardedMember{{debit}, {{delta: -2}}, {credit}}, nil, ruleDebitKeepsPendingGuards),
		newScenario("combined increments", [][]guardedMember{{credit, largeDebit, debit}, {debit, {delta: -1}}},
			[]string{caseMemberRefusedAlone}, ruleGuardIgnoresBatchCredits, ruleDuplicateNamesRefused),
	})
}

// guardedMember increments the balance. Its guard requires a result of at least 0.
type guardedMember struct {
	delta    int8
	hasGuard bool
}

// guardModel is one row with batches of increments. A batch commits in one step, at which it gets its commit_ts.
type guardModel struct {
	batches [][]guardedMember
	removed rule
}

// memberSet has a bit for each index of a member.
type memberSet = attemptSet

type guardedBatch struct {
	// locked is the members in the row's lock. acknowledged is those that a response has reported as locked.
	locked, acknowledged memberSet
	// committed is the members that the outcome includes.
	committed                          memberSet
	hasResponse, isDecided, isResolved bool
}

type guardState struct {
	batches [maxAttemptCount]guardedBatch
	// storedBalance is that of the newest version, and committedBalance the sum of all commits.
	storedBalance, committedBalance int8
	isOverdrawn                     bool
}

func (guardModel) getInitialState() guardState {
	return guardState{storedBalance: initialBalance, committedBalance: initialBalance}
}

func (m guardModel) listMembers(index int, members memberSet) (selected []guardedMember) {
	for i, member := range m.batches[index] {
		if members.contains(i) {
			selected = append(selected, member)
		}
	}
	return selected
}

// applyPrewrite returns the members that the response reports as locked.
func (m guardModel) applyPrewrite(state *guardState, index int) memberSet {
	current := &state.batches[index]
	if current.locked != 0 && m.removed == ruleDuplicateNamesRefused {
		return 1<<len(m.batches[index]) - 1
	} else if current.locked != 0 || current.isResolved && current.committed != 0 {
		return current.locked
	}
	lowestBalance, hasPendingGuard := state.storedBalance, false
	for other := range m.batches {
		for _, pending := range m.listMembers(other, state.batches[other].locked) {
			if pending.delta < 0 && m.removed != ruleGuardCountsPendingDebits || pending.delta > 0 && m.removed == ruleGuardIgnoresPendingCredits {
				lowestBalance += pending.delta
			}
			hasPendingGuard = hasPendingGuard || pending.hasGuard
		}
	}
	for i, member := range m.batches[index] {
		isChecked := member.hasGuard || hasPendingGuard && m.removed != ruleDebitKeepsPendingGuards
		if isChecked && lowestBalance+min(member.delta, 0) < 0 {
			continue
		}
		current.locked, hasPendingGuard = current.locked|1<<i, hasPendingGuard || member.hasGuard
		if member.delta < 0 || m.removed == ruleGuardIgnoresBatchCredits {
			lowestBalance += member.delta
		}
	}
	return current.locked
}

func (m guardModel) visitSuccessors(state guardState, visit func(step, guardState)) {
	for index := range m.batches {
		next := state
		current := &next.batches[index]
		reported := m.applyPrewrite(&next, index)
		visit(newStep("lose the response to a prewrite of", index), next)
		if !current.hasResponse && !current.isDecided {
			current.hasResponse, current.acknowledged = true, reported
			visit(newStep("prewrite", index), next)
		}
		// Any member may be excluded because of another key. The empty set is a rollback.
		for included := memberSet(0); included < 1<<maxMemberCount && !state.batches[index].isDecided; included++ {
			if next = state; included&^current.acknowledged == 0 {
				m.commitMembers(&next, index, included)
				visit(newStep("commit the batch and members", index, int(included)), next)
			}
		}
		if next = state; current.isDecided {
			for _, member := range m.listMembers(index, current.locked&current.committed) {
				next.storedBalance += member.delta
			}
			current.locked, current.isResolved = 0, true
			visit(newStep("resolve", index), next)
		}
	}
}

// commitMembers is the specification: the members run one after another on the committed balance.
func (m guardModel) commitMembers(state *guardState, index int, included memberSet) {
	state.batches[index].isDecided, state.batches[index].committed = true, included
	for _, member := range m.listMembers(index, included) {
		state.committedBalance += member.delta
		state.isOverdrawn = state.isOverdrawn || member.hasGuard && state.committedBalance < 0
	}
}

func (m guardModel) findViolation(state guardState) string {
	isUnresolved := func(batch guardedBatch) bool { return batch.committed != 0 && !batch.isResolved }
	switch {
	case state.isOverdrawn:
		return "a guarded debit has overdrawn the row"
	case !slices.ContainsFunc(state.batches[:], isUnresolved) && state.storedBalance != state.committedBalance:
		return "the row differs from the commits"
	default:
		return ""
	}
}

func (m guardModel) visitRareCases(state guardState, visit func(string)) {
	for index, members := range m.batches {
		batch := state.batches[index]
		if batch.committed != 0 && batch.acknowledged != 1<<len(members)-1 {
			visit(caseMemberRefusedAlone)
		}
		if slices.ContainsFunc(m.listMembers(index, batch.committed), func(member guardedMember) bool { return member.delta < -initialBalance }) {
			visit(caseCreditSpent)
		}
	}
}
