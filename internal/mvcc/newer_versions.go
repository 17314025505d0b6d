package mvcc

import (
	"context"
	"errors"

	"tessel/internal/protocol"
)

// HasVersionAfter reports whether a key of the view has a version above afterTS. A deletion is a version, and a lock is not.
func (v *View) HasVersionAfter(ctx context.Context, afterTS protocol.Timestamp) (isFound bool, err error) {
	iterator, err := v.newIteratorAfter(afterTS)
	if err != nil {
		return false, err
	}
	for iterator.First(); iterator.Valid() && !isFound && ctx.Err() == nil; iterator.NextPrefix() {
		_, newestTS := decodeStorageKey(iterator.Key())
		isFound = newestTS > afterTS
	}
	return isFound, errors.Join(ctx.Err(), iterator.Close())
}
