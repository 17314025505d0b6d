package mvcc

import (
	"bytes"
	"context"
	"errors"

	"tessel/internal/protocol"
)

// HasVersionAfter reports whether the view's span has a version, deletions included, with a commit_ts above
// afterTS. It ignores locks, uncommitted staged rows and the view's ReadTS, and visits every key of the span unless it finds one.
func (v *View) HasVersionAfter(ctx context.Context, afterTS protocol.Timestamp) (isFound bool, err error) {
	iterator, err := v.snapshot.newIterator(versionKeyspace.newIterOptions(v.Span))
	if err != nil {
		return false, err
	}
	// stagedKey has an uncommitted staged version at stagedTS, the last one that was visited.
	var stagedKey []byte
	var stagedTS protocol.Timestamp
	for iterator.First(); iterator.Valid() && !isFound && ctx.Err() == nil; {
		key, commitTS := decodeStorageKey(iterator.Key())
		if len(v.stagings.listEntries()) > 0 {
			stored, err := iterator.ValueAndErr()
			if err != nil {
				return false, errors.Join(err, iterator.Close())
			}
			var isDeleted bool
			if commitTS, isDeleted = v.stagings.interpret(stored, commitTS, protocol.MaxTimestamp); isDeleted && isStaged(stored) {
				stagedKey, stagedTS = append(stagedKey[:0], key...), commitTS
				iterator.Next()
				continue
			} else if !isDeleted && bytes.Equal(key, stagedKey) {
				commitTS = stagedTS // The staged version has replaced a deletion with its own timestamp.
			}
		}
		isFound = commitTS > afterTS
		iterator.NextPrefix()
	}
	return isFound, errors.Join(ctx.Err(), iterator.Close())
}
