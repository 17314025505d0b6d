package mvcc

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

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

	result, err := checkVersions(e.db, group, group.mutations)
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
		prewrite.CheckedIndex = index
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

// findBlockers returns a conflicting lock of each other lock group that has one.
func (t *lockTable) findBlockers(group *lockGroup) []Blocker {
	var blockers []Blocker
	var lastHolder *lockGroup
	t.visitOverlaps(group.mutations, func(_ int, holder *lockGroup, held Mutation) {
		if holder.StartTS != group.StartTS && holder != lastHolder {
			blockers = append(blockers, Blocker{Transaction: holder.Transaction, Key: held.Key, Priority: holder.priority})
			lastHolder = holder
		}
	})
	return blockers
}

func (m *machine) applyPrewrite(prewrite *protocol.Prewrite) (Result, error) {
	group, err := newLockGroup(prewrite)
	if err != nil || !group.isWithin(m.region.Span) {
		return Result{Status: StatusInvalid}, nil //nolint:nilerr // A malformed command is no failure of the engine.
	}
	if group.StartTS <= m.batch.Attributes.GCSafePoint {
		return Result{Status: StatusBelowSafePoint}, nil
	}
	var blockedKey keys.Key
	heldIndexes := map[int]bool{}
	m.region.locks.visitOverlaps(group.mutations, func(index int, holder *lockGroup, held Mutation) {
		if holder.StartTS == group.StartTS {
			heldIndexes[index] = true
		} else {
			blockedKey = held.Key
		}
	})
	if blockedKey != nil {
		return Result{Status: StatusLocked, Key: blockedKey}, nil
	}
	if len(heldIndexes) > 0 { // A duplicate, whose keys may be grouped differently after a merge.
		group.mutations = group.mutations.filter(func(i int) bool { return !heldIndexes[i] })
		if group.mutations.Len() == 0 {
			return Result{}, nil
		}
	}
	unchecked := m.selectUncheckedMutations(group.mutations, prewrite.GetCheckedIndex())
	if result, err := checkVersions(m.batch, group, unchecked); err != nil || result.Status != StatusOK {
		return result, err
	}
	m.region.mutex.Lock()
	m.region.locks.add(group)
	m.region.mutex.Unlock()
	return Result{}, group.writeRecord(m.batch.Batch)
}

// selectUncheckedMutations returns the mutations whose keys may have been written after checkedIndex.
func (m *machine) selectUncheckedMutations(mutations MutationList, checkedIndex uint64) MutationList {
	recent := &m.region.recentWrites
	if !recent.isComplete(checkedIndex) {
		return mutations
	}
	var buffer [64]uint64
	hashes := recent.getHashesSince(buffer[:0], checkedIndex)
	recent.forgetThrough(checkedIndex - min(checkedIndex, recentWriteSlack))
	if len(hashes) == 0 {
		return MutationList{}
	}
	return mutations.filter(func(i int) bool {
		_, isWritten := slices.BinarySearch(hashes, m.engine.hashKey(mutations.getKey(i)))
		return isWritten
	})
}

// checkVersions tests whether the outcome record and the versions permit the group's transaction to lock mutations.
func checkVersions(reader pebble.Reader, group *lockGroup, mutations MutationList) (result Result, err error) {
	if mutations.Len() == 0 {
		return Result{}, nil
	}
	if mutations.containsKey(group.PrimaryKey) {
		if outcome, err := readOutcome(reader, group.Transaction); err != nil || outcome.Status != StatusPending {
			return outcome, err
		}
	}
	span := keys.Span{Start: mutations.getKey(0), End: keys.Next(mutations.getLastKey())}
	iterator, err := reader.NewIter(versionKeyspace.newIterOptions(span))
	if err != nil {
		return Result{}, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	finder := newestVersionFinder{iterator: iterator, mutations: mutations}
	for finder.advance() {
		mutation := mutations.Get(finder.index)
		_, commitTS := decodeStorageKey(iterator.Key())
		stored, err := iterator.ValueAndErr()
		switch {
		case err != nil:
			return Result{}, err
		case mutation.MustNotExist && !isDeletion(stored):
			return Result{Status: StatusDuplicateKey, Key: mutation.Key}, nil
		case commitTS > group.StartTS:
			return Result{Status: StatusWriteConflict, Key: mutation.Key}, nil
		}
	}
	return Result{}, nil
}

// newestVersionFinder positions an iterator on the newest version of each key of a list that has one.
type newestVersionFinder struct {
	iterator  *pebble.Iterator
	mutations MutationList
	// index is the mutation that the iterator is on; nextIndex is the first that is not yet examined.
	index, nextIndex int
	rangeSeekCount   int
	seekKey          []byte
}

// minKeysPerRangeSeek is how many keys a range seek must rule out on average to beat the bloom filters.
const minKeysPerRangeSeek = 8

func (f *newestVersionFinder) advance() bool {
	for f.nextIndex < f.mutations.Len() && f.iterator.Error() == nil {
		f.index = f.nextIndex
		f.nextIndex++
		key := f.mutations.getKey(f.index)
		f.seekKey = versionKeyspace.appendKey(f.seekKey[:0], key, protocol.MaxTimestamp)
		// Bulk loads mostly fill gaps in the key space, and one range seek rules out a whole gap.
		if f.mutations.Len() <= maxIndexedGroupSize || (f.rangeSeekCount-minKeysPerRangeSeek)*minKeysPerRangeSeek > f.index {
			if f.iterator.SeekPrefixGE(f.seekKey) {
				return true
			}
			continue
		}
		f.rangeSeekCount++
		if !f.iterator.SeekGE(f.seekKey) {
			return false
		}
		storedKey, _ := decodeStorageKey(f.iterator.Key())
		if bytes.Equal(storedKey, key) {
			return true
		}
		f.nextIndex = f.mutations.search(storedKey)
	}
	return false
}

// LockHolder is a transaction that holds locks in a region.
type LockHolder struct {
	Transaction
	RegionID protocol.RegionID
}

// ListExpiredHolders returns, for each region that satisfies isSelected, the transactions that have a
// lock whose own expiry is at or before currentTS. Only the primary lock's expiry is authoritative.
func (e *Engine) ListExpiredHolders(currentTS protocol.Timestamp, isSelected func(protocol.RegionID) bool) []LockHolder {
	var holders []LockHolder
	isExpired := func(group *lockGroup) bool { return protocol.Timestamp(group.expiryTS.Load()) <= currentTS }
	for _, candidate := range e.listRegions() {
		previousCount := len(holders)
		candidate.mutex.RLock()
		for _, groups := range candidate.locks.groups {
			if slices.ContainsFunc(groups, isExpired) {
				holders = append(holders, LockHolder{Transaction: groups[0].Transaction, RegionID: candidate.RegionID})
			}
		}
		candidate.mutex.RUnlock()
		if len(holders) > previousCount && !isSelected(candidate.RegionID) {
			holders = holders[:previousCount]
		}
	}
	return holders
}

// HasLocks reports whether any region holds a lock.
func (e *Engine) HasLocks() bool {
	return slices.ContainsFunc(e.listRegions(), func(candidate *region) bool {
		candidate.mutex.RLock()
		defer candidate.mutex.RUnlock()
		return !candidate.locks.isEmpty()
	})
}
