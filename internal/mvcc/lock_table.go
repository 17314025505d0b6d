package mvcc

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tidwall/btree"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// maxIndexedGroupSize is the largest group whose keys enter the lock table's B-tree. A larger group is
// searched in place, so that it costs a reader two binary searches instead of one step for each lock.
const maxIndexedGroupSize = 128

// Transaction identifies the holder of a lock.
type Transaction struct {
	StartTS    protocol.Timestamp
	PrimaryKey keys.Key
}

// NewTransaction converts the message to a Transaction.
func NewTransaction(reference *protocol.TransactionRef) Transaction {
	return Transaction{StartTS: protocol.Timestamp(reference.GetStartTs()), PrimaryKey: reference.GetPrimaryKey()}
}

// Ref converts the transaction to its message.
func (t Transaction) Ref() *protocol.TransactionRef {
	return &protocol.TransactionRef{StartTs: uint64(t.StartTS), PrimaryKey: t.PrimaryKey}
}

// lockGroup is the locks that one prewrite placed in one region.
type lockGroup struct {
	Transaction
	priority  protocol.Timestamp
	mutations MutationList // Not empty.
	expiryTS  atomic.Uint64
	// loadTime is when this replica got the group. No command may depend on it.
	loadTime time.Time
	// isCopied is set if the group came with a snapshot or from the disk, and not with its prewrite. The same applies.
	isCopied bool
	// isResolved is set when a command writes the group's resolution to its batch. From then on
	// commands ignore the group, but readers see it until the batch is committed.
	isResolved atomic.Bool
	// hasRecord is false while the group is stored inline. Only the region's machine uses it.
	hasRecord bool
}

func newLockGroup(prewrite *protocol.Prewrite) (*lockGroup, error) {
	mutations, err := ParseMutationList(prewrite.GetMutations())
	if err != nil {
		return nil, err
	}
	if mutations.Len() == 0 {
		return nil, fmt.Errorf("prewrite at start_ts %d has no mutations", prewrite.GetStartTs())
	}
	group := &lockGroup{
		Transaction: Transaction{StartTS: protocol.Timestamp(prewrite.GetStartTs()), PrimaryKey: prewrite.GetPrimaryKey()},
		priority:    protocol.Timestamp(prewrite.GetPriority()),
		mutations:   mutations,
		loadTime:    time.Now(),
	}
	group.expiryTS.Store(prewrite.GetExpiryTs())
	return group, nil
}

// withMutations returns a group of the same transaction that holds mutations.
func (g *lockGroup) withMutations(mutations MutationList) *lockGroup {
	group := &lockGroup{Transaction: g.Transaction, priority: g.priority, mutations: mutations, loadTime: g.loadTime, isCopied: g.isCopied}
	group.expiryTS.Store(g.expiryTS.Load())
	return group
}

func (g *lockGroup) isWithin(span keys.Span) bool {
	return span.ContainsKey(g.mutations.getKey(0)) && span.ContainsKey(g.mutations.getLastKey())
}

func (g *lockGroup) appendStorageKey(buffer []byte) []byte {
	return lockKeyspace.appendKey(buffer, g.mutations.getKey(0), g.StartTS)
}

func (g *lockGroup) newRecord() protocol.Prewrite {
	return protocol.Prewrite{
		StartTs:    uint64(g.StartTS),
		PrimaryKey: g.PrimaryKey,
		ExpiryTs:   g.expiryTS.Load(),
		Priority:   uint64(g.priority),
		Mutations:  g.mutations.encoded,
	}
}

func (g *lockGroup) writeRecord(batch *pebble.Batch) error {
	g.hasRecord = true
	record := g.newRecord()
	var buffer [64]byte
	storageKey := g.appendStorageKey(buffer[:0])
	operation := batch.SetDeferred(len(storageKey), record.SizeVT())
	copy(operation.Key, storageKey)
	if _, err := record.MarshalToSizedBufferVT(operation.Value); err != nil {
		return err
	}
	return operation.Finish()
}

// lockRun is the locks of a group at the indexes [from, to).
type lockRun struct {
	group    *lockGroup
	from, to int
}

type lockEntry struct {
	key   keys.Key
	group *lockGroup
	// rank is the start_ts, with the top bit set for an increment, so that a key's exclusive locks come first.
	rank  uint64
	index int
}

const incrementRank = 1 << 63

func newLockEntry(group *lockGroup, index int) lockEntry {
	mutation := group.mutations.Get(index)
	entry := lockEntry{key: mutation.Key, group: group, rank: uint64(group.StartTS), index: index}
	if mutation.Kind == KindIncrement {
		entry.rank |= incrementRank
	}
	return entry
}

func isLockEntryLess(a, b lockEntry) bool {
	order := bytes.Compare(a.key, b.key)
	return order < 0 || order == 0 && a.rank < b.rank
}

// lockTable holds a region's locks. The zero value is empty, and an empty table holds no memory.
type lockTable struct {
	// entries indexes the groups of up to maxIndexedGroupSize locks by key and rank.
	entries     *btree.BTreeG[lockEntry]
	largeGroups []*lockGroup
	// groups holds every group by start_ts.
	groups map[protocol.Timestamp][]*lockGroup
	// incrementedRows has the keys with increment locks. Only the region's machine uses it.
	incrementedRows incrementedRows
}

func (t *lockTable) isEmpty() bool { return len(t.groups) == 0 }

func (t *lockTable) add(group *lockGroup) {
	if t.groups == nil {
		t.groups = map[protocol.Timestamp][]*lockGroup{}
		t.entries = btree.NewBTreeGOptions(isLockEntryLess, btree.Options{NoLocks: true})
	}
	t.incrementedRows.addLocks(group.mutations)
	t.groups[group.StartTS] = append(t.groups[group.StartTS], group)
	if group.mutations.Len() > maxIndexedGroupSize {
		t.largeGroups = append(t.largeGroups, group)
		return
	}
	for i := range group.mutations.Len() {
		t.entries.Set(newLockEntry(group, i))
	}
}

func (t *lockTable) remove(group *lockGroup) {
	isGroup := func(other *lockGroup) bool { return other == group }
	if remaining := slices.DeleteFunc(t.groups[group.StartTS], isGroup); len(remaining) > 0 {
		t.groups[group.StartTS] = remaining
	} else {
		delete(t.groups, group.StartTS)
	}
	if t.isEmpty() {
		*t = lockTable{}
		return
	}
	t.incrementedRows.removeLocks(group.mutations)
	if group.mutations.Len() > maxIndexedGroupSize {
		t.largeGroups = slices.DeleteFunc(t.largeGroups, isGroup)
		return
	}
	for i := range group.mutations.Len() {
		entry, isFound := t.entries.Delete(newLockEntry(group, i))
		if isFound && entry.group != group {
			t.entries.Set(entry) // A duplicate prewrite locked the key again after the group was resolved.
		}
	}
}

// appendRuns appends the locks in span that have start_ts <= maxStartTS, in no particular order.
func (t *lockTable) appendRuns(runs []lockRun, span keys.Span, maxStartTS protocol.Timestamp) []lockRun {
	if t.isEmpty() {
		return runs
	}
	t.entries.Ascend(lockEntry{key: span.Start}, func(entry lockEntry) bool {
		if bytes.Compare(entry.key, span.End) >= 0 {
			return false
		}
		if entry.group.StartTS <= maxStartTS {
			runs = append(runs, lockRun{group: entry.group, from: entry.index, to: entry.index + 1})
		}
		return true
	})
	for _, group := range t.largeGroups {
		if group.StartTS > maxStartTS {
			continue
		}
		if from, to := group.mutations.search(span.Start), group.mutations.search(span.End); from < to {
			runs = append(runs, lockRun{group: group, from: from, to: to})
		}
	}
	return runs
}

// findBlockers returns, for each unresolved group of another transaction that conflicts with group,
// at least one of the conflicting locks. Only increments are compatible with each other.
func (t *lockTable) findBlockers(group *lockGroup) (blockers []Blocker) {
	if t.isEmpty() {
		return nil
	}
	var lastHolder *lockGroup
	addBlocker := func(holder *lockGroup, key keys.Key) {
		if holder.StartTS != group.StartTS && holder != lastHolder && !holder.isResolved.Load() {
			blockers, lastHolder = append(blockers, Blocker{Transaction: holder.Transaction, Key: key, Priority: holder.priority}), holder
		}
	}
	for i := 0; i < group.mutations.Len() && t.entries.Len() > 0; i++ {
		mutation := group.mutations.Get(i)
		t.entries.Ascend(lockEntry{key: mutation.Key}, func(entry lockEntry) bool {
			isConflict := bytes.Equal(entry.key, mutation.Key) && (mutation.Kind != KindIncrement || entry.rank < incrementRank)
			if isConflict {
				addBlocker(entry.group, entry.key)
			}
			return isConflict
		})
	}
	for _, holder := range t.largeGroups {
		intersectLists(group.mutations, holder.mutations, func(index, heldIndex int) {
			if held := holder.mutations.Get(heldIndex); held.Kind != KindIncrement || group.mutations.Get(index).Kind != KindIncrement {
				addBlocker(holder, held.Key)
			}
		})
	}
	return blockers
}

// selectUnlocked returns the mutations of group whose keys its transaction has not locked yet.
func (t *lockTable) selectUnlocked(group *lockGroup) MutationList {
	var isLocked []bool
	for _, held := range t.groups[group.StartTS] {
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
	if bytes.Compare(a.getLastKey(), b.getKey(0)) < 0 || bytes.Compare(b.getLastKey(), a.getKey(0)) < 0 {
		return
	}
	isSparse := a.Len() <= maxIndexedGroupSize
	for i, j := 0, 0; i < a.Len() && j < b.Len(); {
		switch order := bytes.Compare(a.getKey(i), b.getKey(j)); {
		case order < 0:
			i++
		case order > 0 && isSparse:
			j = b.search(a.getKey(i))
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
	for _, group := range t.groups[transaction.StartTS] {
		if !group.isResolved.Load() && group.mutations.containsKey(transaction.PrimaryKey) {
			return group
		}
	}
	return nil
}
