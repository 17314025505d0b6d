package mvcc

import (
	"bytes"
	"cmp"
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

	result, err := checkVersions(e.db, group, group.mutations, nil)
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
	t.visitOverlaps(group.mutations, func(index int, holder *lockGroup, held Mutation) {
		if holder.StartTS != group.StartTS && holder != lastHolder && !isCompatible(held, group.mutations.Get(index)) {
			blockers = append(blockers, Blocker{Transaction: holder.Transaction, Key: held.Key, Priority: holder.priority})
			lastHolder = holder
		}
	})
	return blockers
}

// isCompatible reports whether two transactions may lock a key with these mutations at once.
func isCompatible(a, b Mutation) bool { return a.Kind == KindIncrement && b.Kind == KindIncrement }

// pendingDeltas holds, for each key, the deltas of the other transactions' increment locks.
type pendingDeltas map[string][][]byte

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
	pending := pendingDeltas{}
	m.region.locks.visitOverlaps(group.mutations, func(index int, holder *lockGroup, held Mutation) {
		switch {
		case holder.StartTS == group.StartTS:
			heldIndexes[index] = true
		case isCompatible(held, group.mutations.Get(index)):
			pending[string(held.Key)] = append(pending[string(held.Key)], held.Value)
		default:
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
	unchecked := m.selectUncheckedMutations(group.mutations, prewrite.GetCheckedIndex(), pending)
	if result, err := checkVersions(m.batch, group, unchecked, pending); err != nil || result.Status != StatusOK {
		return result, err
	}
	m.region.mutex.Lock()
	m.region.locks.add(group)
	m.region.mutex.Unlock()
	return Result{}, group.writeRecord(m.batch.Batch)
}

// selectUncheckedMutations returns the mutations whose keys may have been written after checkedIndex,
// or have pending increments, which the leader's check ignores.
func (m *machine) selectUncheckedMutations(mutations MutationList, checkedIndex uint64, pending pendingDeltas) MutationList {
	recent := &m.region.recentWrites
	if !recent.isComplete(checkedIndex) {
		return mutations
	}
	var buffer [64]uint64
	hashes := recent.getHashesSince(buffer[:0], checkedIndex)
	recent.forgetThrough(checkedIndex - min(checkedIndex, recentWriteSlack))
	if len(hashes) == 0 && len(pending) == 0 {
		return MutationList{}
	}
	return mutations.filter(func(i int) bool {
		key := mutations.getKey(i)
		_, isWritten := slices.BinarySearch(hashes, m.engine.hashKey(key))
		return isWritten || pending[string(key)] != nil
	})
}

// checkVersions tests whether the outcome record and the versions permit the group's transaction to lock mutations.
func checkVersions(reader pebble.Reader, group *lockGroup, mutations MutationList, pending pendingDeltas) (result Result, err error) {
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
	finder := newestVersionFinder{iterator: iterator, mutations: mutations}
	defer func() { err = errors.Join(err, finder.err, iterator.Close()) }()
	for i := range mutations.Len() {
		mutation := mutations.Get(i)
		switch {
		case finder.seek(i):
			result, err = checkNewestVersion(iterator, group.StartTS, mutation, pending)
		case mutation.Kind == KindIncrement:
			result.Status = StatusMissingRow
		}
		if err != nil || result.Status != StatusOK {
			result.Key = mutation.Key
			break
		}
	}
	return result, err
}

// checkNewestVersion tests a mutation against the newest version of its key, which the iterator is on.
func checkNewestVersion(iterator *pebble.Iterator, startTS protocol.Timestamp, mutation Mutation, pending pendingDeltas) (Result, error) {
	_, commitTS := decodeStorageKey(iterator.Key())
	stored, err := iterator.ValueAndErr()
	switch {
	case err != nil:
		return Result{}, err
	case mutation.Kind == KindIncrement:
		return checkIncrement(iterator, stored, startTS, mutation.Value, pending[string(mutation.Key)])
	case mutation.MustNotExist && !isDeletion(stored):
		return Result{Status: StatusDuplicateKey}, nil
	case commitTS > startTS:
		return Result{Status: StatusWriteConflict}, nil
	default:
		return Result{}, nil
	}
}

// newestVersionFinder positions an iterator on the newest version of each key of a list, in order.
type newestVersionFinder struct {
	iterator  *pebble.Iterator
	mutations MutationList
	// gapEnd is the index of the first mutation that the last range seek has not ruled out.
	gapEnd         int
	rangeSeekCount int
	seekKey        []byte
	err            error
}

// minKeysPerRangeSeek is how many keys a range seek must rule out on average to beat the bloom filters.
const minKeysPerRangeSeek = 8

// seek reports whether the key of the mutation at index has a version.
func (f *newestVersionFinder) seek(index int) bool {
	if index < f.gapEnd {
		return false
	}
	defer func() { f.err = cmp.Or(f.err, f.iterator.Error()) }() // The next seek would clear it.
	key := f.mutations.getKey(index)
	f.seekKey = versionKeyspace.appendKey(f.seekKey[:0], key, protocol.MaxTimestamp)
	// Bulk loads mostly fill gaps in the key space, and one range seek rules out a whole gap.
	if f.mutations.Len() <= maxIndexedGroupSize || (f.rangeSeekCount-minKeysPerRangeSeek)*minKeysPerRangeSeek > index {
		return f.iterator.SeekPrefixGE(f.seekKey)
	}
	f.rangeSeekCount++
	if !f.iterator.SeekGE(f.seekKey) {
		f.gapEnd = f.mutations.Len()
		return false
	}
	storedKey, _ := decodeStorageKey(f.iterator.Key())
	f.gapEnd = f.mutations.search(storedKey)
	return bytes.Equal(storedKey, key)
}
