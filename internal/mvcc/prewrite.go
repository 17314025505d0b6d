package mvcc

import (
	"bytes"
	"fmt"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// Blocker is a lock that prevents a prewrite.
type Blocker struct {
	Transaction
	Key      keys.Key
	Priority protocol.Timestamp

	// group has the lock. It may be nil.
	group *lockGroup
}

// IsReleasedBy reports whether the resolution of outcome removes the lock, or one of its members.
func (b Blocker) IsReleasedBy(outcome Outcome) bool {
	if b.group == nil {
		return outcome.IsDecided()
	}
	index := b.group.mutations.Search(b.Key)
	return outcome.releasesLock(lockRun{group: b.group, from: index, to: index + 1})
}

// PrewriteCheck is the leader's prediction of a prewrite's result.
type PrewriteCheck struct {
	// Result is StatusOK if the prewrite should be proposed.
	Result
	// Blockers and Released are set with StatusLocked, which a partial prewrite never gets. Released is closed when it is worth checking again.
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
	isBlocked := !prewrite.IsPartial && len(checked.locks.findBlockers(group)) > 0
	checked.mutex.RUnlock()

	checker := versionChecker{
		group: group, stagings: checked.stagings.Load(),
		filter: checked.checks.filter.Load(), cache: &e.versionCache, cacheID: e.beginCheck(checked, group.mutations),
	}
	checker.skipsRangeSeeks = checked.checks.rangeSeekBackoff.Add(-int64(group.mutations.Len())) > 0
	result, err := checker.check(e.db, group.mutations)
	if counts := checker.seekCounts; counts.skippedKeyCount < counts.rangeSeekCount*minKeysPerRangeSeek/2 {
		checked.checks.rangeSeekBackoff.Store(rangeSeekBackoffKeyCount)
	}
	if err == nil {
		err = e.recordFruitlessSeeks(checked, checker.seekCounts.fruitlessCount)
	}
	switch {
	case err != nil || checked.isRetired.Load():
		return PrewriteCheck{}, err
	case result.Status == StatusWriteConflict && (group.run == nil || !prewrite.IsPartial) || result.Status == StatusRolledBack:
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

// WatchBlockers returns the locks that block mutations, which is not empty. If there are any, it also
// returns a channel that is closed when they may be gone.
func (e *Engine) WatchBlockers(regionID protocol.RegionID, mutations MutationList) ([]Blocker, <-chan struct{}) {
	watched := e.getRegion(regionID)
	if watched == nil {
		return nil, nil
	}
	return watched.watchBlockers(&lockGroup{mutations: mutations}, e.appendStagingBlockers(nil, watched.stagings.Load(), mutations)...)
}

func (r *region) watchBlockers(group *lockGroup, stagingBlockers ...Blocker) ([]Blocker, <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	blockers := append(r.locks.findBlockers(group), stagingBlockers...)
	if len(blockers) == 0 || r.isRetired.Load() {
		return nil, nil
	}
	if r.locksReleased == nil {
		r.locksReleased = make(chan struct{})
	}
	return blockers, r.locksReleased
}

func (m *machine) applyPrewrite(prewrite *protocol.Prewrite) (_ Result, err error) {
	if prewrite.StagedFile != nil {
		m.file.Content = prewrite.StagedFile // The entry is from release 0.4.0.
	}
	if m.file.Content != nil {
		if prewrite.Mutations, err = m.decodeStagedFile(prewrite.StagedRun, m.file.Content); err != nil {
			return Result{}, fmt.Errorf("decode the file at index %d of region %d: %w", m.index, m.region.RegionID, err)
		}
	}
	group, err := newLockGroup(prewrite)
	if err != nil || !group.isWithin(m.region.Span) {
		return Result{Status: StatusInvalid}, nil //nolint:nilerr // A malformed command is no failure of the engine.
	}
	if group.StartTS <= m.batch.Attributes.GCSafePoint {
		return Result{Status: StatusBelowSafePoint}, nil
	}
	if status := m.checkStaging(group.run); status != StatusOK {
		return Result{Status: status}, nil
	}
	locks := &m.region.locks
	failures := m.findUnlockableKeys(group)
	if len(failures) > 0 && !prewrite.IsPartial {
		return Result{Status: failures[0].Status, Key: failures[0].Key}, nil
	}
	// A duplicate may be only partly locked, because a merge has changed how its keys are grouped.
	remaining := locks.selectUnlocked(group).removeFailed(failures)
	if failures = append(failures, locks.repeatRefusals(group)...); remaining.Len() == 0 {
		return Result{Failures: failures}, nil
	} else if remaining.Len() < group.mutations.Len() {
		group.mutations, prewrite.CheckedIndex = remaining, 0
	}
	unchecked, newestVersions := m.verifyLeaderCheck(group, prewrite)
	if unchecked.Len() > 0 {
		if err := m.writeResolvedLocks(); err != nil {
			return Result{}, err
		}
	}
	checker := versionChecker{
		group: group, locks: locks, stagings: m.getStagings(), isPartial: prewrite.IsPartial, newestVersions: newestVersions,
		filter: m.region.checks.filter.Load(), cache: &m.engine.versionCache, cacheID: m.region.checks.cacheID.Load(),
	}
	if result, err := checker.check(m.batch, unchecked); err != nil || result.Status != StatusOK {
		return result, err
	}
	failures = append(failures, checker.failures...)
	if group.mutations = group.mutations.removeFailed(checker.failures); group.mutations.Len() == 0 {
		return Result{Failures: failures}, nil
	}
	if group.run.GetVersionTs() != 0 {
		return m.stageChanges(group)
	} else if group.run != nil {
		result, err := m.stageRows(group, prewrite)
		result.Failures = failures
		return result, err
	}
	m.addGroup(group)
	for _, newest := range checker.newestVersions {
		// A cached version may have advanced since verifyLeaderCheck.
		if locks.incrementedRows.getNewest(newest.key).stored == nil {
			locks.incrementedRows.setNewest(newest.key, newest.version)
		}
	}
	return Result{Failures: failures}, nil
}

// addGroup puts group into the lock table. FinishBatch stores it.
func (m *machine) addGroup(group *lockGroup) {
	if m.region.locks.isEmpty() {
		m.engine.lockedRegions.setMember(m.region, true)
	}
	m.region.mutex.Lock()
	m.region.locks.add(group)
	m.region.mutex.Unlock()
	m.region.inlineGroups = append(m.region.inlineGroups, group)
}

// findUnlockableKeys returns the keys of group that another transaction has locked, and those whose
// later versions may have been collected.
func (m *machine) findUnlockableKeys(group *lockGroup) (failures []KeyFailure) {
	for _, blocker := range m.region.locks.findBlockers(group) {
		if len(failures) == 0 || !bytes.Equal(failures[len(failures)-1].Key, blocker.Key) {
			failures = append(failures, KeyFailure{Key: blocker.Key, Status: StatusLocked})
		}
	}
	for i := 0; i < group.mutations.Len() && m.batch.Attributes.GCSafePoint != 0; i++ {
		if mutation := group.mutations.Get(i); mutation.ReadTS != 0 && mutation.ReadTS <= m.batch.Attributes.GCSafePoint {
			failures = append(failures, KeyFailure{Key: mutation.Key, Status: StatusBelowSafePoint})
		}
	}
	return failures
}

// removeFailed returns the list without the keys and members of failures, which may be in any order.
func (l MutationList) removeFailed(failures []KeyFailure) (kept MutationList) {
	if len(failures) == 0 {
		return l
	}
	isFailed, refusedMembers := make(map[string]bool, len(failures)), map[string]MemberSet{}
	for _, failure := range failures {
		if failure.Members == "" {
			isFailed[string(failure.Key)] = true
		} else {
			refusedMembers[string(failure.Key)] = failure.Members.Unite(refusedMembers[string(failure.Key)])
		}
	}
	for i := range l.Len() {
		if mutation := l.Get(i); !isFailed[string(mutation.Key)] {
			if refused := refusedMembers[string(mutation.Key)]; refused != "" {
				mutation = mutation.removeMembers(refused.Contains)
			}
			kept.add(mutation)
		}
	}
	return kept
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
	written := &m.checkedWrites
	written.load(recent, checkedIndex)
	recent.forgetThrough(checkedIndex - min(checkedIndex, recentWriteSlack))
	if written.contains(uint64(group.StartTS)) {
		return group.mutations, nil
	}
	checkedVersions := prewrite.GetCheckedVersions()
	return group.mutations.filter(func(i int) bool {
		isStale := written.contains(hashKey(group.mutations.GetKey(i)))
		if group.mutations.getKind(i) != KindIncrement {
			return isStale
		}
		mutation := group.mutations.Get(i)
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
