package changefeed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync/atomic"
	"time"

	"tessel/internal/admission"
	"tessel/internal/expr"
	"tessel/internal/types"
)

// An update must release a value of a unique index before another update of its transaction takes it, but the stores do not know
// the order of a transaction's statements. The releasing update is therefore split in two messages, one before and one after all
// updates, or else ordered before the other.

// splitKind tells when an update is split.
type splitKind byte

const (
	// splitAlways is for a publication with deletes and inserts, which are then the two parts.
	splitAlways splitKind = iota
	// splitInCycle is for the others. The parts are updates to and from NULL, or a delete and an insert if the values cannot be NULL.
	splitInCycle
	// takenEntry marks the records of taken values, which sort after the one that releases them.
	takenEntry
)

// updateStateBytes and dependencyBytes are the memory of a uniqueKeyTracker for each of these.
const updateStateBytes, dependencyBytes = 16, 16

// uniqueKeyTracker finds the dependencies between updates. It must be closed.
type uniqueKeyTracker struct {
	updateCount atomic.Uint32
	// entries has a record for each value that an update releases or takes. Its message is the value's hash and a splitKind.
	entries *sorter
	memory  admission.MemoryAccount

	// resolve sets these, by update number. ranks is nil if no order is needed.
	isSplit []bool
	ranks   []uint32
}

var uniqueKeySeed = maphash.MakeSeed()

// entryChange has the keys of one unique index before and after an update. A key is nil if there is no unique entry.
type entryChange struct {
	index           *expr.IndexEncoder
	released, taken []byte
}

// computeUniqueKey takes an error for the lack of an entry: no index has accepted such a row, although it may precede the index.
func computeUniqueKey(environment *expr.Environment, index *expr.IndexEncoder, row []types.Datum) []byte {
	if entry, err := index.ComputeEntry(environment, row); err == nil && entry.IsUnique {
		return entry.Key
	}
	return nil
}

func listEntryChanges(environment *expr.Environment, from *source, previous, row []types.Datum) (changes []entryChange) {
	for _, index := range from.uniqueIndexes {
		if released, taken := computeUniqueKey(environment, index, previous), computeUniqueKey(environment, index, row); !bytes.Equal(released, taken) {
			changes = append(changes, entryChange{index, released, taken})
		}
	}
	return changes
}

// releaseValues returns previous with NULL in the changed columns of the indexes, or nil if that does not release all values.
func releaseValues(environment *expr.Environment, from *source, changes []entryChange, previous, row []types.Datum) []types.Datum {
	released := slices.Clone(previous)
	for _, ordinal := range from.target.ordinals {
		column, before, after := from.Table.Columns[ordinal], previous[ordinal], row[ordinal]
		if !column.NotNull && !before.IsNull() && slices.ContainsFunc(changes, func(change entryChange) bool { return change.index.ReadsColumn(ordinal) }) &&
			(after.IsNull() || types.FormatText(column.Type, before, time.UTC) != types.FormatText(column.Type, after, time.UTC)) {
			released[ordinal] = types.Null
		}
	}
	if slices.ContainsFunc(changes, func(change entryChange) bool { return computeUniqueKey(environment, change.index, released) != nil }) {
		return nil
	}
	return released
}

// appendEntries appends the records for entries, in the transaction and the step of update.
func appendEntries(records []record, update record, changes []entryChange, kind splitKind) []record {
	update.tableIndex = noTable
	appendEntry := func(key []byte, kind splitKind) {
		if key != nil {
			update.message = append(binary.BigEndian.AppendUint64(make([]byte, 0, 9), maphash.Bytes(uniqueKeySeed, key)), byte(kind))
			records = append(records, update)
		}
	}
	for _, change := range changes {
		appendEntry(change.released, kind)
		appendEntry(change.taken, takenEntry)
	}
	return records
}

// dependency is a value that passes between the updates with these numbers.
type dependency struct{ releaser, taker uint32 }

// resolve follows the last entry.
func (t *uniqueKeyTracker) resolve() error {
	defer t.entries.close()
	stateCount := int(t.updateCount.Load()) + 1
	if err := t.memory.Resize(int64(stateCount)); err != nil {
		return err
	}
	t.isSplit = make([]bool, stateCount)
	var dependencies []dependency
	var release record
	err := t.entries.visitSorted(func(next *record) error {
		if splitKind(next.message[8]) != takenEntry {
			release = *next
			return nil
		} else if release.message == nil || release.commitTS != next.commitTS || release.order != next.order || !bytes.Equal(release.message[:8], next.message[:8]) {
			return nil
		}
		if splitKind(release.message[8]) == splitAlways {
			t.isSplit[release.updateNumber] = true
			return nil
		}
		dependencies = append(dependencies, dependency{release.updateNumber, next.updateNumber})
		return t.memory.Resize(int64(stateCount*updateStateBytes + len(dependencies)*dependencyBytes))
	})
	if err == nil && len(dependencies) > 0 {
		t.rankUpdates(dependencies)
	}
	return err
}

// rankUpdates sorts the updates topologically. It splits one wherever only cycles remain.
func (t *uniqueKeyTracker) rankUpdates(dependencies []dependency) {
	slices.SortFunc(dependencies, func(a, b dependency) int { return cmp.Compare(a.releaser, b.releaser) })
	t.ranks = make([]uint32, len(t.isSplit))
	waitCounts, isReleased := make([]uint32, len(t.isSplit)), make([]bool, len(t.isSplit))
	for _, next := range dependencies {
		waitCounts[next.taker]++
	}
	var lastRank uint32
	release := func(first uint32) {
		for ready := []uint32{first}; len(ready) > 0; {
			number := ready[len(ready)-1]
			if ready = ready[:len(ready)-1]; isReleased[number] {
				continue
			}
			lastRank++
			t.ranks[number], isReleased[number] = lastRank, true
			i, _ := slices.BinarySearchFunc(dependencies, number, func(a dependency, number uint32) int { return cmp.Compare(a.releaser, number) })
			for ; i < len(dependencies) && dependencies[i].releaser == number; i++ {
				if waitCounts[dependencies[i].taker]--; waitCounts[dependencies[i].taker] == 0 {
					ready = append(ready, dependencies[i].taker)
				}
			}
		}
	}
	for _, next := range dependencies {
		if waitCounts[next.releaser] == 0 {
			release(next.releaser)
		}
	}
	for _, next := range dependencies {
		if !isReleased[next.releaser] {
			t.isSplit[next.releaser] = true
			release(next.releaser)
		}
	}
}

// isSent reports whether next is in the stream. The window has both forms of an update that may be split.
func (t *uniqueKeyTracker) isSent(next *record) bool {
	return next.updateNumber == 0 || t.isSplit[next.updateNumber] != (next.order.getPhase() == updatePhase)
}

func (t *uniqueKeyTracker) close() {
	t.entries.close()
	t.memory.Clear()
}
