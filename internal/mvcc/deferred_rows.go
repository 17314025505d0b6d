package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// A reader need not wait for the outcomes of its locks. It can leave the rows that depend on them out of its view, and pass them,
// with all their locks, to a node that learns those outcomes anyway. The two parts together have each visible row once.

// ErrNotDeferrable means that the reader must look up the outcomes itself.
var ErrNotDeferrable = errors.New("the locks are too large to defer, or belong to an import")

// noHolder is the holder number of a stored row.
const noHolder = 0

// DeferredRows collects the rows of views that depend on unknown outcomes.
type DeferredRows struct {
	// MaxSizeBytes bounds the encoded rows. It is set before the first use.
	MaxSizeBytes int

	holders TransactionSet
	// entries is in key order. The stored row of a key, if it is listed, precedes its locks.
	entries   []deferredEntry
	sizeBytes int
}

// deferredEntry is a lock or a stored row. It is encoded as its holderNumber and its mutation.
type deferredEntry struct {
	Mutation
	// holderNumber is noHolder, or 1 plus an index into the holders.
	holderNumber uint64
}

// heldLock is a lock of a view.
type heldLock struct {
	Mutation
	holder *Transaction
}

// DeferRows is BuildPatches without the outcomes of the undecided holders, which VisitUndecidedHolders has reported.
// It adds the rows that those may have changed to rows, and the patches hide them. Views must be passed in key order.
func (v *View) DeferRows(outcomes map[protocol.Timestamp]Outcome, undecided *TransactionSet, rows *DeferredRows) (patches []Patch, err error) {
	if len(v.stagingLocks) > 0 {
		return nil, ErrNotDeferrable
	}
	isUndecided := func(lock heldLock) bool {
		_, undecidedCount := outcomes[lock.holder.StartTS].countDecidedMembers(&lock.Mutation)
		return undecidedCount > 0 && undecided.Contains(lock.holder.StartTS)
	}
	var iterator Iterator
	defer func() { err = errors.Join(err, iterator.Close()) }()
	var commits []committedLock
	for rest := v.listChangingLocks(); len(rest) > 0 && err == nil; {
		var locks []heldLock
		locks, rest = cutLeadingKey(rest, func(lock heldLock) keys.Key { return lock.Key })
		if slices.ContainsFunc(locks, isUndecided) {
			// A key without a stored row needs the patch too: a column segment may gain its version after the view was taken.
			patches, err = append(patches, Patch{Key: locks[0].Key, IsDeleted: true}), v.deferRow(&iterator, locks, rows)
			continue
		}
		commits = commits[:0]
		for i := 0; i < len(locks) && err == nil; i++ {
			commits, err = outcomes[locks[i].holder.StartTS].appendCommits(commits, locks[i].Mutation, locks[i].holder.StartTS, v.ReadTS)
		}
		if slices.SortFunc(commits, compareCommittedLocks); len(commits) > 0 && err == nil {
			var patch Patch
			patch, err = v.buildPatch(&iterator, commits)
			patches = append(patches, patch)
		}
	}
	return patches, err
}

// listChangingLocks returns the locks other than KindLock, in key order.
func (v *View) listChangingLocks() (locks []heldLock) {
	for _, run := range v.locks {
		for i := run.from; i < run.to; i++ {
			if run.group.mutations.getKind(i) != KindLock {
				locks = append(locks, heldLock{run.group.mutations.Get(i), &run.group.Transaction})
			}
		}
	}
	slices.SortFunc(locks, func(a, b heldLock) int { return bytes.Compare(a.Key, b.Key) })
	return locks
}

// cutLeadingKey splits elements, which is not empty, after those with the key of the first.
func cutLeadingKey[Element any](elements []Element, getKey func(Element) keys.Key) (leading, rest []Element) {
	count := 1
	for count < len(elements) && bytes.Equal(getKey(elements[count]), getKey(elements[0])) {
		count++
	}
	return elements[:count], elements[count:]
}

// deferRow adds the locks of one key to rows, after its stored row if it has one.
func (v *View) deferRow(iterator *Iterator, locks []heldLock, rows *DeferredRows) error {
	// The prewrite of an insert has found no version after the writer's read, and no row unless the writer has staged its deletion.
	first := locks[0]
	if len(locks) > 1 || first.Kind != KindPut || !first.MustNotExist || first.ReadTS > v.ReadTS || !v.stagings.showsAllRows(v.ReadTS) {
		stored, err := v.readStoredRow(iterator, first.Key)
		if err != nil {
			return err
		} else if !stored.IsDeleted {
			rows.add(Mutation{Key: first.Key, Value: bytes.Clone(stored.Value)}, noHolder)
		}
	}
	for _, lock := range locks {
		rows.holders.Add(*lock.holder)
		rows.add(Mutation{Key: lock.Key, Value: lock.Value, Kind: lock.Kind, Member: lock.Member, Parts: lock.Parts}, 1+uint64(rows.holders.GetIndex(lock.holder.StartTS)))
	}
	if rows.sizeBytes > rows.MaxSizeBytes {
		return ErrNotDeferrable
	}
	return nil
}

func (r *DeferredRows) add(mutation Mutation, holderNumber uint64) {
	const typicalHeaderBytes = 6
	r.entries = append(r.entries, deferredEntry{mutation, holderNumber})
	r.sizeBytes += typicalHeaderBytes + len(mutation.Key) + len(mutation.Value) + len(mutation.Parts)
}

// Encode returns the rows within covered, or nil if there is none. r may be nil.
func (r *DeferredRows) Encode(covered []keys.Span) *protocol.DeferredRows {
	if r == nil || len(r.entries) == 0 {
		return nil
	}
	message, spans := &protocol.DeferredRows{Entries: make([]byte, 0, r.sizeBytes)}, keys.NewSpanSet(covered...)
	for _, entry := range r.entries {
		if spans.ContainsKey(entry.Key) {
			message.Entries = AppendMutation(binary.AppendUvarint(message.Entries, entry.holderNumber), entry.Mutation)
		}
	}
	if len(message.Entries) == 0 {
		return nil
	}
	for _, holder := range r.holders.List {
		message.Holders = AppendTransaction(message.Holders, holder)
	}
	return message
}

// OutcomeSource finds the outcomes of the holders of deferred rows.
type OutcomeSource struct {
	// FindKnown returns what is known without a message.
	FindKnown func(startTS protocol.Timestamp) Outcome
	// LookUp returns outcomes that are complete at the read timestamp.
	LookUp func([]Transaction) ([]Outcome, error)
}

// findOutcomes looks up only the holders with a member among entries that is not known to be decided. A node
// learns the decisions about the members on its stores, but often not the last one, which closes the batch.
func (s OutcomeSource) findOutcomes(holders []Transaction, entries []deferredEntry) ([]Outcome, error) {
	outcomes := make([]Outcome, len(holders))
	for i, holder := range holders {
		outcomes[i] = s.FindKnown(holder.StartTS)
	}
	var undecided TransactionSet
	for i := range entries {
		if number := entries[i].holderNumber; number != noHolder {
			if _, undecidedCount := outcomes[number-1].countDecidedMembers(&entries[i].Mutation); undecidedCount > 0 {
				undecided.Add(holders[number-1])
			}
		}
	}
	found, err := s.LookUp(undecided.List)
	for i := 0; i < len(holders) && err == nil; i++ {
		if undecided.Contains(holders[i].StartTS) {
			outcomes[i] = found[undecided.GetIndex(holders[i].StartTS)]
		}
	}
	return outcomes, err
}

// ResolveDeferredRows returns, in key order, those rows of message that exist at readTS.
func ResolveDeferredRows(message *protocol.DeferredRows, readTS protocol.Timestamp, source OutcomeSource) (rows []Patch, err error) {
	holders, err := ParseTransactions(message.Holders)
	if err != nil {
		return nil, err
	}
	rest, err := parseDeferredEntries(message.Entries, len(holders))
	if err != nil {
		return nil, err
	}
	outcomes, err := source.findOutcomes(holders, rest)
	var commits []committedLock
	for len(rest) > 0 && err == nil {
		var entries []deferredEntry
		entries, rest = cutLeadingKey(rest, func(entry deferredEntry) keys.Key { return entry.Key })
		row := Patch{Key: entries[0].Key, IsDeleted: true}
		commits = commits[:0]
		for i := 0; i < len(entries) && err == nil; i++ {
			if entry := entries[i]; entry.holderNumber == noHolder {
				row.Value, row.IsDeleted = entry.Value, false
			} else {
				commits, err = outcomes[entry.holderNumber-1].appendCommits(commits, entry.Mutation, holders[entry.holderNumber-1].StartTS, readTS)
			}
		}
		if slices.SortFunc(commits, compareCommittedLocks); len(commits) > 0 && err == nil {
			row, err = applyCommittedLocks(commits, func() (Patch, error) { return row, nil })
		}
		if !row.IsDeleted {
			rows = append(rows, row)
		}
	}
	return rows, err
}

func parseDeferredEntries(encoded []byte, holderCount int) (entries []deferredEntry, _ error) {
	for len(encoded) > 0 {
		var entry deferredEntry
		var isValid bool
		if entry.holderNumber, encoded, isValid = cutUvarint(encoded); isValid && len(encoded) > 0 && entry.holderNumber <= uint64(holderCount) {
			if entry.Mutation, encoded, isValid = decodeMutation(encoded); isValid {
				entries = append(entries, entry)
				continue
			}
		}
		return nil, fmt.Errorf("entry %d of the deferred rows is malformed", len(entries))
	}
	return entries, nil
}
