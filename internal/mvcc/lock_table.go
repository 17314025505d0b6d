package mvcc

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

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
	// isResolved is set when a command writes the group's resolution to its batch. From then on
	// commands ignore the group, but readers see it until the batch is committed.
	isResolved atomic.Bool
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
	}
	group.expiryTS.Store(prewrite.GetExpiryTs())
	return group, nil
}

// withMutations returns a group of the same transaction that holds mutations.
func (g *lockGroup) withMutations(mutations MutationList) *lockGroup {
	group := &lockGroup{Transaction: g.Transaction, priority: g.priority, mutations: mutations}
	group.expiryTS.Store(g.expiryTS.Load())
	return group
}

func (g *lockGroup) isWithin(span keys.Span) bool {
	return span.ContainsKey(g.mutations.getKey(0)) && span.ContainsKey(g.mutations.getLastKey())
}

func (g *lockGroup) appendStorageKey(buffer []byte) []byte {
	return lockKeyspace.appendKey(buffer, g.mutations.getKey(0), g.StartTS)
}

func (g *lockGroup) writeRecord(batch *pebble.Batch) error {
	record := protocol.Prewrite{
		StartTs:    uint64(g.StartTS),
		PrimaryKey: g.PrimaryKey,
		ExpiryTs:   g.expiryTS.Load(),
		Priority:   uint64(g.priority),
		Mutations:  g.mutations.encoded,
	}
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
	key     keys.Key
	startTS protocol.Timestamp
	group   *lockGroup
	index   int
}

func isLockEntryLess(a, b lockEntry) bool {
	order := bytes.Compare(a.key, b.key)
	return order < 0 || order == 0 && a.startTS < b.startTS
}

// lockTable holds a region's locks. The zero value is empty, and an empty table holds no memory.
type lockTable struct {
	// entries indexes the groups of up to maxIndexedGroupSize locks by (key, start_ts).
	entries     *btree.BTreeG[lockEntry]
	largeGroups []*lockGroup
	// groups holds every group by start_ts.
	groups map[protocol.Timestamp][]*lockGroup
}

func (t *lockTable) isEmpty() bool { return len(t.groups) == 0 }

func (t *lockTable) add(group *lockGroup) {
	if t.groups == nil {
		t.groups = map[protocol.Timestamp][]*lockGroup{}
		t.entries = btree.NewBTreeGOptions(isLockEntryLess, btree.Options{NoLocks: true})
	}
	t.groups[group.StartTS] = append(t.groups[group.StartTS], group)
	if group.mutations.Len() > maxIndexedGroupSize {
		t.largeGroups = append(t.largeGroups, group)
		return
	}
	for i := range group.mutations.Len() {
		t.entries.Set(lockEntry{key: group.mutations.getKey(i), startTS: group.StartTS, group: group, index: i})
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
	if group.mutations.Len() > maxIndexedGroupSize {
		t.largeGroups = slices.DeleteFunc(t.largeGroups, isGroup)
		return
	}
	for i := range group.mutations.Len() {
		entry, isFound := t.entries.Delete(lockEntry{key: group.mutations.getKey(i), startTS: group.StartTS})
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
		if entry.startTS <= maxStartTS {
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

// visitOverlaps calls visit for each unresolved lock on a key of mutations, with the key's index in
// mutations, the lock's group and the lock's mutation.
func (t *lockTable) visitOverlaps(mutations MutationList, visit func(index int, holder *lockGroup, held Mutation)) {
	if t.isEmpty() {
		return
	}
	visitUnresolved := func(index int, holder *lockGroup, heldIndex int) {
		if !holder.isResolved.Load() {
			visit(index, holder, holder.mutations.Get(heldIndex))
		}
	}
	for i := 0; i < mutations.Len() && t.entries.Len() > 0; i++ {
		key := mutations.getKey(i)
		t.entries.Ascend(lockEntry{key: key}, func(entry lockEntry) bool {
			if !bytes.Equal(entry.key, key) {
				return false
			}
			visitUnresolved(i, entry.group, entry.index)
			return true
		})
	}
	for _, group := range t.largeGroups {
		intersectLists(mutations, group.mutations, func(index, heldIndex int) { visitUnresolved(index, group, heldIndex) })
	}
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
