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
		_, versionTS := decodeStorageKey(iterator.Key())
		stored, err := iterator.ValueAndErr()
		if err != nil {
			return false, false, err
		} else if v.stagings.isHidden(stored, versionTS, protocol.MaxTimestamp) {
			continue
		}
		if commitTS, _ := v.stagings.interpret(stored, versionTS, protocol.MaxTimestamp); max(commitTS, versionTS) <= afterTS {
			break
		} else if isDeletion(stored) && commitTS != ownCommitTS {
			isFound, isMarked = true, isMarkedDeletion(stored)
		}
	}
	return isFound, isMarked, nil
}
