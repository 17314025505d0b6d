package mvcc

import (
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// Blocker is a lock that prevents a prewrite.
type Blocker struct {
	Transaction
	Key      keys.Key
	Priority protocol.Timestamp
}

// PrewriteCheck is the leader's prediction of a prewrite's result.
type PrewriteCheck struct {
	// Result is StatusOK if the prewrite should be proposed.
	Result
	// Blockers and Released are set with StatusLocked. Released is closed when it is worth checking again.
	Blockers []Blocker
	Released <-chan struct{}
}

// CheckPrewrite tests a prewrite against the region's applied state, and sets its CheckedIndex so that
// no replica repeats the Pebble reads for keys that are not written in between.
func (e *Engine) CheckPrewrite(regionID protocol.RegionID, prewrite *protocol.Prewrite) (PrewriteCheck, error) {
	prewrite.CheckedIndex = 0
	checked := e.getRegion(regionID)
	group, err := newLockGroup(prewrite)
	if err != nil {
		return PrewriteCheck{}, err
	}
	if checked == nil || !group.isWithin(checked.Span) {
		return PrewriteCheck{}, nil // The proposal is rejected, or is checked at apply.
	}
	checked.mutex.RLock()
	index := checked.publishedIndex
	isBlocked := len(checked.locks.findBlockers(group)) > 0
	checked.mutex.RUnlock()

	checker := versionChecker{group: group}
	result, err := checker.check(e.db, group.mutations)
	switch {
	case err != nil || checked.isRetired.Load():
		return PrewriteCheck{}, err
	case result.Status == StatusWriteConflict || result.Status == StatusRolledBack:
		return PrewriteCheck{Result: result}, nil
	case isBlocked:
		if blockers, released := checked.watchBlockers(group); len(blockers) > 0 {
			return PrewriteCheck{Result: Result{Status: StatusLocked, Key: blockers[0].Key}, Blockers: blockers, Released: released}, nil
		}
	}
	// Only the log can confirm another failure, because this replica may be a deposed leader.
	if result.Status == StatusOK {
		prewrite.CheckedIndex, prewrite.CheckedVersions = index, checker.checkedVersions
	}
	return PrewriteCheck{}, nil
}

// WatchKey returns the locks on key, and if there are any, a channel that is closed when they may be gone.
func (e *Engine) WatchKey(regionID protocol.RegionID, key keys.Key) ([]Blocker, <-chan struct{}) {
	watched := e.getRegion(regionID)
	if watched == nil {
		return nil, nil
	}
	mutations := MutationList{encoded: AppendMutation(nil, Mutation{Key: key}), offsets: []uint32{0}}
	return watched.watchBlockers(&lockGroup{mutations: mutations})
}

func (r *region) watchBlockers(group *lockGroup) ([]Blocker, <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	blockers := r.locks.findBlockers(group)
	if len(blockers) == 0 || r.isRetired.Load() {
		return nil, nil
	}
	if r.locksReleased == nil {
		r.locksReleased = make(chan struct{})
	}
	return blockers, r.locksReleased
}

func (m *machine) applyPrewrite(prewrite *protocol.Prewrite) (Result, error) {
	group, err := newLockGroup(prewrite)
	if err != nil || !group.isWithin(m.region.Span) {
		return Result{Status: StatusInvalid}, nil //nolint:nilerr // A malformed command is no failure of the engine.
	}
	if group.StartTS <= m.batch.Attributes.GCSafePoint {
		return Result{Status: StatusBelowSafePoint}, nil
	}
	locks := &m.region.locks
	if blockers := locks.findBlockers(group); len(blockers) > 0 {
		return Result{Status: StatusLocked, Key: blockers[0].Key}, nil
	}
	// A duplicate may be only partly locked, because a merge has changed how its keys are grouped.
	if unlocked := locks.selectUnlocked(group); unlocked.Len() == 0 {
		return Result{}, nil
	} else if unlocked.Len() < group.mutations.Len() {
		group.mutations, prewrite.CheckedIndex = unlocked, 0
	}
	unchecked, newestVersions := m.verifyLeaderCheck(group, prewrite)
	checker := versionChecker{group: group, locks: locks}
	if result, err := checker.check(m.batch, unchecked); err != nil || result.Status != StatusOK {
		return result, err
	}
	if locks.isEmpty() {
		m.engine.lockedRegions.setMember(m.region, true)
	}
	m.region.mutex.Lock()
	locks.add(group)
	m.region.mutex.Unlock()
	for _, newest := range newestVersions {
		locks.incrementedRows.setNewest(newest.key, newest.version)
	}
	return Result{}, m.storeLocks(group)
}

type keyVersion struct {
	key     keys.Key
	version storedVersion
}

// verifyLeaderCheck returns the mutations for which this replica cannot tell, without reading Pebble,
// that the leader's check still holds. For the other increments it returns the rows' newest versions.
func (m *machine) verifyLeaderCheck(group *lockGroup, prewrite *protocol.Prewrite) (unchecked MutationList, newestVersions []keyVersion) {
	recent, checkedIndex := &m.region.recentWrites, prewrite.GetCheckedIndex()
	if !recent.isComplete(checkedIndex) {
		return group.mutations, nil
	}
	var buffer [64]uint64
	hashes := recent.getHashesSince(buffer[:0], checkedIndex)
	recent.forgetThrough(checkedIndex - min(checkedIndex, recentWriteSlack))
	isWritten := func(hash uint64) bool {
		_, isFound := slices.BinarySearch(hashes, hash)
		return isFound
	}
	if isWritten(uint64(group.StartTS)) {
		return group.mutations, nil
	}
	checkedVersions := prewrite.GetCheckedVersions()
	return group.mutations.filter(func(i int) bool {
		mutation := group.mutations.Get(i)
		isStale := len(hashes) > 0 && isWritten(m.engine.hashKey(mutation.Key))
		if mutation.Kind != KindIncrement {
			return isStale
		}
		var checked storedVersion
		if len(checkedVersions) > 0 {
			if !isStale {
				checked = decodeCheckedVersion(checkedVersions[0])
			}
			checkedVersions = checkedVersions[1:]
		}
		newest, isVerified := m.region.locks.incrementedRows.verifyIncrement(mutation, checked)
		if isVerified {
			newestVersions = append(newestVersions, keyVersion{key: mutation.Key, version: newest})
		}
		return !isVerified
	}), newestVersions
}
