package mvcc

import (
	"errors"

	"tessel/internal/protocol"
)

// Removal tells how a row has left its key. The values are part of the storage format.
type Removal byte

// The removals.
const (
	RemovalNone Removal = iota
	RemovalByDeletion
	// RemovalByMove is a change of the row's primary key.
	RemovalByMove
)

// The first byte of a stored put has its kind in the low bits, and its EarlierRemoval above them.
const storedRemovalShift, storedKindMask = 6, 1<<6 - 1

func (r Removal) encode() byte { return byte(r) << storedRemovalShift }

// GetRemoval returns how m removes the row that its key had before the transaction.
func (m Mutation) GetRemoval() Removal {
	switch {
	case m.Kind != KindDelete:
		return m.EarlierRemoval
	case len(m.Value) > 0:
		return RemovalByMove
	default:
		return RemovalByDeletion
	}
}

// WithRemoval returns m, a put or a deletion, with removal as the result of GetRemoval. removal is not RemovalNone.
func (m Mutation) WithRemoval(removal Removal) Mutation {
	switch {
	case m.Kind != KindDelete:
		m.EarlierRemoval = removal
	case removal == RemovalByMove:
		m.Value = []byte{1}
	default:
		m.Value = nil
	}
	return m
}

// FindDeletionAfter reports whether a row has left the view's only key above afterTS, and whether the first that did has moved to another key.
func (v *View) FindDeletionAfter(afterTS protocol.Timestamp) (isFound, isMarked bool, err error) {
	iterator, err := v.snapshot.newIterator(versionKeyspace.newIterOptions(v.Span))
	if err != nil {
		return false, false, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		_, versionTS := decodeStorageKey(iterator.Key())
		stored, err := iterator.ValueAndErr()
		if err != nil {
			return false, false, err
		} else if v.stagings.isHidden(stored, versionTS, protocol.MaxTimestamp) {
			continue
		}
		if commitTS, _ := v.stagings.interpret(stored, versionTS, protocol.MaxTimestamp); max(commitTS, versionTS) <= afterTS {
			break
		} else if removal := Removal(stored[0] >> storedRemovalShift); (isDeletion(stored) || removal != RemovalNone) && commitTS != ownCommitTS {
			isFound, isMarked = true, isMarkedDeletion(stored) || removal == RemovalByMove
		}
	}
	return isFound, isMarked, nil
}
