package mvcc

import (
	"errors"

	"tessel/internal/protocol"
)

// FindDeletionAfter reports whether the view's only key has a deletion above afterTS, and whether the oldest such one is marked.
func (v *View) FindDeletionAfter(afterTS protocol.Timestamp) (isFound, isMarked bool, err error) {
	iterator, err := v.snapshot.newIterator(versionKeyspace.newIterOptions(v.Span))
	if err != nil {
		return false, false, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if _, commitTS := decodeStorageKey(iterator.Key()); commitTS <= afterTS {
			break
		}
		stored, err := iterator.ValueAndErr()
		if err != nil {
			return false, false, err
		}
		if isDeletion(stored) {
			isFound, isMarked = true, len(stored) > 1
		}
	}
	return isFound, isMarked, nil
}
