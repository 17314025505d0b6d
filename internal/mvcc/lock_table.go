package mvcc

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// A group is a sorted list, so a reader can search it in place. An index of its keys pays only if the region has
// many small groups, and their hashes only if it has many that are not large.
const (
	// maxTreeGroupSize is the largest group whose keys enter the B-tree, and maxHashedGroupSize the largest whose keys are hashed.
	maxTreeGroupSize, maxHashedGroupSize = 8, 256
	// minUnindexedGroupCount is the number of groups of any size that a table holds before it indexes one.
	// Small groups may raise that to minUnindexedSmallGroupCount, because their absentKeyBits rule out most conflicts.
	minUnindexedGroupCount, minUnindexedSmallGroupCount = 4, 16
	// A list that has minSparseRatio times the keys of another is searched for them, instead of merged with them.
	minSparseRatio = 8
)

// lockRun is the locks of a group at the indexes [from, to).
type lockRun struct {
	group    *lockGroup
	from, to int
}

func (r lockRun) getFirstKey() keys.Key { return r.group.mutations.GetKey(r.from) }
func (r lockRun) getLastKey() keys.Key  { return r.group.mutations.GetKey(r.to - 1) }

type lockEntry struct {
	key   keys.Key
	group *lockGroup
	// rank is the start_ts, with the top bit set for an increment, so that a key's exclusive locks come first.
	rank uint64
	// generation is that of the group. It keeps the entries of a remainder apart from those of its predecessor.
	generation int32
	index      int32
}

const incrementRank = 1 << 63

func newLockEntry(group *lockGroup, index int) lockEntry {
	entry := lockEntry{key: group.mutations.GetKey(index), group: group, rank: uint64(group.StartTS), generation: group.generation, index: int32(index)}
	if group.mutations.getKind(index) == KindIncrement {
		entry.rank |= incrementRank
	}
	return entry
}

func isLockEntryLess(a, b lockEntry) bool {
	order := bytes.Compare(a.key, b.key)
	return order < 0 || order == 0 && (a.rank < b.rank || a.rank == b.rank && a.generation < b.generation)
}

// lockTable holds a region's locks. The zero value is empty, and an empty table holds no memory.
type lockTable struct {
	// groups holds every group, ordered by start_ts and then by arrival. Each is also in exactly one of
	// unindexedGroups, hashedGroups and entries.
	groups, unindexedGroups, hashedGroups []*lockGroup
	// primaryCounts counts, by start_ts, the groups that lock their transaction's primary key. Unlike groups, it
	// answers a reader's look-up with one cache miss.
	primaryCounts map[protocol.Timestamp]int32
	// exclusiveKeys has the hash of the key of each lock of hashedGroups that is no increment.
	exclusiveKeys hashMultiset
	// entries is ordered by key and rank. It may be nil.
	entries *btree.BTreeG[lockEntry]
	// sizeBytes is that of the encoded mutations of groups.
	sizeBytes int64
	// incrementedRows has the keys with increment locks. Only the region's machine uses its values.
	incrementedRows incrementedRows
}

func (t *lockTable) isEmpty() bool { return len(t.groups) == 0 }

// countOlderGroups returns the number of groups with a start_ts below startTS.
func (t *lockTable) countOlderGroups(startTS protocol.Timestamp) int {
	count, _ := slices.BinarySearchFunc(t.groups, startTS, func(group *lockGroup, ts protocol.Timestamp) int { return cmp.Compare(group.StartTS, ts) })
	return count
}

// findGroups returns the groups of a transaction, oldest first. They are valid until the table changes.
func (t *lockTable) findGroups(startTS protocol.Timestamp) []*lockGroup {
	return takeHolder(t.groups[t.countOlderGroups(startTS):], startTS)
}

// takeHolder returns the leading groups that have startTS.
func takeHolder(groups []*lockGroup, startTS protocol.Timestamp) []*lockGroup {
	count := 0
	for count < len(groups) && groups[count].StartTS == startTS {
		count++
	}
	return groups[:count]
}

// iterateHolders yields the start_ts and the groups of each transaction, in ascending order.
func (t *lockTable) iterateHolders() iter.Seq2[protocol.Timestamp, []*lockGroup] {
	return func(yield func(protocol.Timestamp, []*lockGroup) bool) {
		for rest := t.groups; len(rest) > 0; {
			groups := takeHolder(rest, rest[0].StartTS)
			if rest = rest[len(groups):]; !yield(groups[0].StartTS, groups) {
				return
			}
		}
	}
}

func (t *lockTable) add(group *lockGroup) {
	if t.groups == nil {
		// One allocation serves a table that stays small.
		buffer := make([]*lockGroup, 2*minUnindexedGroupCount)
		t.groups, t.unindexedGroups = buffer[:0:minUnindexedGroupCount], buffer[minUnindexedGroupCount:minUnindexedGroupCount]
	}
	t.incrementedRows.addLocks(group.mutations)
	t.groups = slices.Insert(t.groups, t.countOlderGroups(group.StartTS)+len(t.findGroups(group.StartTS)), group)
	t.addToPrimaryCounts(group, 1)
	t.sizeBytes += int64(len(group.mutations.encoded))
	switch lockCount := group.mutations.Len(); {
	case len(t.unindexedGroups) < minUnindexedGroupCount || lockCount > maxHashedGroupSize,
		len(t.unindexedGroups) < minUnindexedSmallGroupCount && lockCount <= maxTreeGroupSize:
		t.unindexedGroups = append(t.unindexedGroups, group)
	case lockCount > maxTreeGroupSize:
		t.hashedGroups = append(t.hashedGroups, group)
		visitExclusiveHashes(group.mutations, t.exclusiveKeys.add)
	default:
		if t.entries == nil {
			t.entries = btree.NewBTreeGOptions(isLockEntryLess, btree.Options{NoLocks: true})
		}
		for i := range lockCount {
			t.entries.Set(newLockEntry(group, i))
		}
	}
}

func (t *lockTable) addToPrimaryCounts(group *lockGroup, change int32) {
	if !group.mutations.containsKey(group.PrimaryKey) {
		return
	}
	if t.primaryCounts == nil {
		t.primaryCounts = map[protocol.Timestamp]int32{}
	}
	if t.primaryCounts[group.StartTS] += change; t.primaryCounts[group.StartTS] == 0 {
		delete(t.primaryCounts, group.StartTS)
	}
}

func visitExclusiveHashes(mutations MutationList, visit func(hash uint64)) {
	for i := range mutations.Len() {
		if mutations.getKind(i) != KindIncrement {
			visit(hashKey(mutations.GetKey(i)))
		}
	}
}

// removeGroup reports whether groups had the group.
func removeGroup(groups *[]*lockGroup, group *lockGroup) bool {
	index := slices.Index(*groups, group)
	if index >= 0 {
		*groups = slices.Delete(*groups, index, index+1)
	}
	return index >= 0
}

// removeAll removes distinct groups of the table.
func (t *lockTable) removeAll(groups []*lockGroup) {
	if len(groups) == len(t.groups) {
		*t = lockTable{}
		return
	}
	for _, group := range groups {
		t.remove(group)
	}
}

func (t *lockTable) remove(group *lockGroup) {
	index := t.countOlderGroups(group.StartTS)
	index += slices.Index(t.groups[index:], group)
	if t.groups = slices.Delete(t.groups, index, index+1); t.isEmpty() {
		*t = lockTable{}
		return
	}
	t.sizeBytes -= int64(len(group.mutations.encoded))
	t.incrementedRows.removeLocks(group.mutations)
	t.addToPrimaryCounts(group, -1)
	if removeGroup(&t.unindexedGroups, group) {
		return
	} else if removeGroup(&t.hashedGroups, group) {
		visitExclusiveHashes(group.mutations, t.exclusiveKeys.remove)
		return
	}
	for i := range group.mutations.Len() {
		entry, isFound := t.entries.Delete(newLockEntry(group, i))
		if isFound && entry.group != group {
			t.entries.Set(entry) // A duplicate prewrite locked the key again after the group was resolved.
		}
	}
}

// visitEntries calls visit for the entries from key on, until it returns false.
func (t *lockTable) visitEntries(key keys.Key, visit func(lockEntry) bool) {
	if t.entries != nil && t.entries.Len() > 0 {
		t.entries.Ascend(lockEntry{key: key}, visit)
	}
}

// appendRuns appends the locks in span that have start_ts <= maxStartTS, in no particular order.
func (t *lockTable) appendRuns(runs []lockRun, span keys.Span, maxStartTS protocol.Timestamp) []lockRun {
	if t.isEmpty() {
		return runs
	}
	t.visitEntries(span.Start, func(entry lockEntry) bool {
		if bytes.Compare(entry.key, span.End) >= 0 {
			return false
		}
		if entry.group.StartTS <= maxStartTS {
			runs = append(runs, lockRun{group: entry.group, from: int(entry.index), to: int(entry.index) + 1})
		}
		return true
	})
	for _, groups := range [][]*lockGroup{t.unindexedGroups, t.hashedGroups} {
		for _, group := range groups {
			if group.StartTS > maxStartTS {
				continue
			}
			if from, to := group.mutations.Search(span.Start), group.mutations.Search(span.End); from < to {
				runs = append(runs, lockRun{group: group, from: from, to: to})
			}
		}
	}
	return runs
}

// findBlockers returns the unresolved locks of other transactions that conflict with group.
// Only increments are compatible with each other.
func (t *lockTable) findBlockers(group *lockGroup) (blockers []Blocker) {
	if t.isEmpty() {
		return nil
	}
	addBlocker := func(holder *lockGroup, key keys.Key) {
		if holder.StartTS != group.StartTS && !holder.isResolved.Load() {
			blockers = append(blockers, Blocker{Transaction: holder.Transaction, Key: key, Priority: holder.priority, group: holder})
		}
	}
	mayMeetHashedGroup := false
	for i := 0; i < group.mutations.Len() && (t.entries != nil || len(t.hashedGroups) > 0); i++ {
		key, isIncrement := group.mutations.GetKey(i), group.mutations.getKind(i) == KindIncrement
		t.visitEntries(key, func(entry lockEntry) bool {
			isConflict := bytes.Equal(entry.key, key) && (!isIncrement || entry.rank < incrementRank)
			if isConflict {
				addBlocker(entry.group, entry.key)
			}
			return isConflict
		})
		mayMeetHashedGroup = mayMeetHashedGroup || t.exclusiveKeys.mayContain(hashKey(key)) || !isIncrement && t.incrementedRows[string(key)] != nil
	}
	searchGroups := func(holders []*lockGroup) {
		for _, holder := range holders {
			if holder.absentKeyBits|group.absentKeyBits == math.MaxUint64 || holder.isResolved.Load() {
				continue
			}
			intersectLists(group.mutations, holder.mutations, func(index, heldIndex int) {
				if holder.mutations.getKind(heldIndex) != KindIncrement || group.mutations.getKind(index) != KindIncrement {
					addBlocker(holder, holder.mutations.GetKey(heldIndex))
				}
			})
		}
	}
	if searchGroups(t.unindexedGroups); mayMeetHashedGroup {
		searchGroups(t.hashedGroups)
	}
	return blockers
}

// selectUnlocked returns the mutations of group whose keys its transaction has not locked yet.
func (t *lockTable) selectUnlocked(group *lockGroup) MutationList {
	var isLocked []bool
	for _, held := range t.findGroups(group.StartTS) {
		if held.isResolved.Load() {
			continue
		}
		intersectLists(group.mutations, held.mutations, func(index, _ int) {
			if isLocked == nil {
				isLocked = make([]bool, group.mutations.Len())
			}
			isLocked[index] = true
		})
	}
	if isLocked == nil {
		return group.mutations
	}
	return group.mutations.filter(func(i int) bool { return !isLocked[i] })
}

// intersectLists calls visit with the indexes in a and b of each key that both non-empty lists have.
func intersectLists(a, b MutationList, visit func(aIndex, bIndex int)) {
	if bytes.Compare(a.getLastKey(), b.GetKey(0)) < 0 || bytes.Compare(b.getLastKey(), a.GetKey(0)) < 0 {
		return
	}
	isSparse, isDense := a.Len()*minSparseRatio <= b.Len(), b.Len()*minSparseRatio <= a.Len()
	for i, j := 0, 0; i < a.Len() && j < b.Len(); {
		switch order := bytes.Compare(a.GetKey(i), b.GetKey(j)); {
		case order < 0 && isDense:
			i = a.Search(b.GetKey(j))
		case order < 0:
			i++
		case order > 0 && isSparse:
			j = b.Search(a.GetKey(i))
		case order > 0:
			j++
		default:
			visit(i, j)
			i++
		}
	}
}

// findPrimaryGroup returns the unresolved group that locks the transaction's primary key, or nil.
func (t *lockTable) findPrimaryGroup(transaction Transaction) *lockGroup {
	for _, group := range t.findGroups(transaction.StartTS) {
		if !group.isResolved.Load() && group.mutations.containsKey(transaction.PrimaryKey) {
			return group
		}
	}
	return nil
}
