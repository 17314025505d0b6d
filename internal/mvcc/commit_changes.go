package mvcc

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// ChangeKind is the effect of a commit on a row. The values are distinct bits.
type ChangeKind byte

// The kinds of change.
const (
	ChangeInsert ChangeKind = 1 << iota
	ChangeUpdate
	ChangeDelete
	// ChangeSeveralUpdates accompanies ChangeUpdate if the commit has updated more than one row.
	ChangeSeveralUpdates
)

// CommitChanges maps the timestamp of a commit to the union of its effects.
type CommitChanges map[protocol.Timestamp]ChangeKind

// encodedChangeBytes is the size of a kind and a timestamp.
const encodedChangeBytes = 1 + 8

// Encode returns the form of c in messages.
func (c CommitChanges) Encode() (encoded []byte) {
	for commitTS, kind := range c {
		encoded = binary.BigEndian.AppendUint64(append(encoded, byte(kind)), uint64(commitTS))
	}
	return encoded
}

// AddEncoded merges a result of Encode into c.
func (c CommitChanges) AddEncoded(encoded []byte) {
	for change := range slices.Chunk(encoded, encodedChangeBytes) {
		c.addChange(protocol.Timestamp(binary.BigEndian.Uint64(change[1:])), ChangeKind(change[0]))
	}
}

// addChange adds effects on rows that c does not cover yet.
func (c CommitChanges) addChange(commitTS protocol.Timestamp, kind ChangeKind) {
	if c[commitTS]&kind&ChangeUpdate != 0 {
		kind |= ChangeSeveralUpdates
	}
	c[commitTS] |= kind
}

// HasKind reports whether a commit has one of the bits of kinds.
func (c CommitChanges) HasKind(kinds ChangeKind) bool {
	for _, kind := range c {
		if kind&kinds != 0 {
			return true
		}
	}
	return false
}

// ListChanges returns the changes of the view's span in (afterTS, ReadTS]. outcomes is as in BuildPatches.
func (v *View) ListChanges(
	ctx context.Context, afterTS protocol.Timestamp, outcomes map[protocol.Timestamp]Outcome,
) (changes CommitChanges, err error) {
	versions, err := v.snapshot.newIterator(versionKeyspace.newIterOptions(v.Span))
	if err != nil {
		return nil, err
	}
	changes = CommitChanges{}
	var previous Iterator
	earlier := *v
	addChange := func(key keys.Key, commitTS protocol.Timestamp, isDeleted bool) error {
		kind := ChangeDelete
		if !isDeleted {
			kind, earlier.ReadTS = ChangeInsert, commitTS-1
			if previous.Reset(&earlier, keys.PointSpan(key), nil, false); previous.Next() {
				kind = ChangeUpdate
			}
		}
		changes.addChange(commitTS, kind)
		return previous.Err()
	}
	locks, err := v.listCommittedLocks(afterTS, outcomes)
	for i := 0; i < len(locks) && err == nil; i++ {
		err = addChange(locks[i].Key, locks[i].commitTS, locks[i].Kind == KindDelete)
	}
	for versions.First(); versions.Valid() && err == nil && ctx.Err() == nil; {
		key, commitTS := decodeStorageKey(versions.Key())
		if commitTS <= afterTS {
			versions.NextPrefix()
			continue
		}
		if commitTS <= v.ReadTS {
			var stored []byte
			if stored, err = versions.ValueAndErr(); err == nil {
				err = addChange(key, commitTS, isDeletion(stored))
			}
		}
		versions.Next()
	}
	return changes, errors.Join(err, ctx.Err(), previous.Close(), versions.Close())
}
