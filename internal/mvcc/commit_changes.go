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

// ListChanges returns the changes of the view's span in (afterTS, ReadTS]. commitTimestamps is as in BuildPatches.
func (v *View) ListChanges(
	ctx context.Context, afterTS protocol.Timestamp, commitTimestamps map[protocol.Timestamp]protocol.Timestamp,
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
	for _, run := range v.locks {
		if commitTS := commitTimestamps[run.group.StartTS]; afterTS < commitTS && commitTS <= v.ReadTS {
			for i := run.from; i < run.to && err == nil; i++ {
				mutation := run.group.mutations.Get(i)
				err = addChange(mutation.Key, commitTS, mutation.Kind == KindDelete)
			}
		}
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
