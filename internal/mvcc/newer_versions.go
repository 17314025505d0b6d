package mvcc

import (
	"bytes"
	"context"
	"errors"

	"tessel/internal/protocol"
)

// HasVersionAfter reports whether a key of the view has a version in (afterTS, ReadTS]. A deletion is a version, and a lock is not.
func (v *View) HasVersionAfter(ctx context.Context, afterTS protocol.Timestamp) (isFound bool, err error) {
	iterator, err := v.newIteratorAfter(afterTS)
	if err != nil {
		return false, err
	}
	// stagedKey has a staged version at stagedTS that the view does not show, the last one that was visited.
	var stagedKey []byte
	var stagedTS protocol.Timestamp
	for isValid := iterator.First(); isValid && !isFound && ctx.Err() == nil; {
		key, versionTS := decodeStorageKey(iterator.Key())
		stored, err := iterator.ValueAndErr()
		if err != nil {
			return false, errors.Join(err, iterator.Close())
		}
		switch commitTS, isDeleted := v.stagings.interpret(stored, versionTS, v.ReadTS); {
		case v.stagings.isHidden(stored, versionTS, v.ReadTS):
			isValid = iterator.Next()
		case isDeleted && isStaged(stored):
			stagedKey, stagedTS = append(stagedKey[:0], key...), versionTS
			isValid = iterator.Next()
		case !isDeleted && bytes.Equal(key, stagedKey): // The staged version has replaced a deletion with its own timestamp.
			isFound, isValid = stagedTS > afterTS, iterator.NextPrefix()
		default:
			isFound, isValid = commitTS > afterTS, iterator.NextPrefix()
		}
	}
	return isFound, errors.Join(ctx.Err(), iterator.Close())
}
