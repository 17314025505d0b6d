package protocolmodel

import "slices"

// The row's column holds 0 to maxValue.
const maxValue, initialValue = 9, 4

// attemptSet has a bit for each index of an attempt.
type attemptSet uint8

func (s attemptSet) contains(index int) bool { return s&(1<<index) != 0 }

// version is a complete row, also if increments have produced it.
type version struct {
	commitTS timestamp
	value    int8
	// increments holds the attempts whose increments were committed at commitTS.
	increments attemptSet
}

// row is the hot row with its region's state.
type row struct {
	// versions[:versionCount] is in ascending order, and not empty.
	versions     [maxAttemptCount + 2]version
	versionCount uint8
	locks        attemptSet
	safePoint    timestamp
}

// findVisible returns the index of the newest version at or before ts.
func (r *row) findVisible(ts timestamp) (index int) {
	for index+1 < int(r.versionCount) && r.versions[index+1].commitTS <= ts {
		index++
	}
	return index
}

func (r *row) getNewest() version { return r.versions[r.versionCount-1] }

// ensureVersion returns the index of the version at commitTS. A new one starts as a copy of its predecessor.
func (r *row) ensureVersion(commitTS timestamp) (index int, isNew bool) {
	if index = r.findVisible(commitTS); r.versions[index].commitTS == commitTS {
		return index, false
	}
	copy(r.versions[index+2:], r.versions[index+1:])
	r.versions[index+1] = version{commitTS: commitTS, value: r.versions[index].value}
	r.versionCount++
	return index + 1, true
}

// collectGarbage deletes the versions behind the one that is visible at safePoint.
func (r *row) collectGarbage(safePoint timestamp) {
	index := r.findVisible(safePoint)
	r.versionCount, r.safePoint = uint8(len(slices.Delete(r.versions[:r.versionCount], 0, index))), safePoint
}

// applyPrewrite reports whether the row is locked under the start_ts of the attempt at index.
func (m transactionModel) applyPrewrite(state *transactionState, index int) bool {
	r, prewritten := &state.row, &state.attempts[index]
	if prewritten.startTS <= r.safePoint && m.removed != ruleSafePointRefuses {
		return false
	}
	increase, decrease := max(m.getDelta(index), 0), min(m.getDelta(index), 0)
	for other := range m.attempts {
		switch {
		case !r.locks.contains(other):
		case state.attempts[other].startTS == prewritten.startTS:
			return true
		case m.attempts[index].isExclusive && m.removed != ruleIncrementLockBlocksPut, m.attempts[other].isExclusive && m.removed != rulePutLockBlocksIncrement:
			return false
		case m.removed == ruleOverflowOfSubsets:
			increase, decrease = increase+m.getDelta(other), decrease+m.getDelta(other)
		case m.removed != ruleOverflowWithPending:
			increase, decrease = increase+max(m.getDelta(other), 0), decrease+min(m.getDelta(other), 0)
		}
	}
	newest := r.getNewest()
	if m.attempts[index].isExclusive {
		if newest.commitTS > prewritten.startTS && m.removed != ruleFirstCommitterWins {
			return false
		}
	} else {
		isDuplicate := slices.ContainsFunc(r.versions[:], func(v version) bool { return v.increments.contains(index) })
		if isDuplicate && m.removed != ruleDuplicateIncrementRefused || newest.value+increase > maxValue || newest.value+decrease < 0 {
			return false
		}
	}
	r.locks |= 1 << index
	return true
}

// applyResolution ends the locks with the start_ts of the attempt at index. commitTS is 0 for a rollback.
func (m transactionModel) applyResolution(state *transactionState, index int, commitTS timestamp) {
	r := &state.row
	for holder := range m.attempts {
		if !r.locks.contains(holder) || state.attempts[holder].startTS != state.attempts[index].startTS {
			continue
		}
		if r.locks &^= 1 << holder; commitTS == 0 {
			continue
		}
		position, isNew := r.ensureVersion(commitTS)
		if m.attempts[holder].isExclusive {
			r.versions[position].value = state.attempts[holder].readValue + m.getDelta(holder)
			continue
		}
		if !isNew && position > 0 && m.removed == ruleEqualCommitTimesAdd {
			r.versions[position].value = r.versions[position-1].value
		}
		r.versions[position].increments |= 1 << holder
		for i := position; i < int(r.versionCount) && (i == position || m.removed != ruleLateIncrementRewrites); i++ {
			r.versions[i].value += m.getIncludedDelta(state, holder, ruleResolutionExcludes)
		}
	}
}
