package mvcc

import (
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
	for isValid := iterator.First(); isValid && !isFound && ctx.Err() == nil; {
		if _, commitTS := decodeStorageKey(iterator.Key()); commitTS > v.ReadTS {
			isValid = iterator.Next()
		} else {
			isFound, isValid = commitTS > afterTS, iterator.NextPrefix()
		}
	}
	return isFound, errors.Join(ctx.Err(), iterator.Close())
}
