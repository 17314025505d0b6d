package mvcc

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// VisitChangedKeys calls visit, in key order and until it returns false, once for each key with a commit
// in (afterTS, ReadTS], and for no other. visit must not retain its key. commitTimestamps is as in BuildPatches.
func (v *View) VisitChangedKeys(
	ctx context.Context, afterTS protocol.Timestamp, commitTimestamps map[protocol.Timestamp]protocol.Timestamp, visit func(keys.Key) bool,
) (err error) {
	isInInterval := func(commitTS protocol.Timestamp) bool { return afterTS < commitTS && commitTS <= v.ReadTS }
	var lockedKeys []keys.Key
	v.VisitLocks(func(key keys.Key, holder Transaction) {
		if isInInterval(commitTimestamps[holder.StartTS]) {
			lockedKeys = append(lockedKeys, key)
		}
	})
	slices.SortFunc(lockedKeys, bytes.Compare)
	lockedKeys = slices.CompactFunc(lockedKeys, bytes.Equal)
	versions, err := v.newIteratorAfter(afterTS)
	if err != nil {
		return err
	}
	hasVersion := versions.First()
	for isRunning := true; isRunning && (hasVersion || len(lockedKeys) > 0) && ctx.Err() == nil; {
		key, commitTS := keys.Max, protocol.Timestamp(0)
		if hasVersion {
			key, commitTS = decodeStorageKey(versions.Key())
		}
		switch {
		case len(lockedKeys) > 0 && bytes.Compare(lockedKeys[0], key) <= 0:
			if bytes.Equal(lockedKeys[0], key) {
				hasVersion = versions.NextPrefix()
			}
			isRunning, lockedKeys = visit(lockedKeys[0]), lockedKeys[1:]
		case commitTS > v.ReadTS:
			hasVersion = versions.Next()
		default:
			isRunning = !isInInterval(commitTS) || visit(key)
			hasVersion = versions.NextPrefix()
		}
	}
	return errors.Join(ctx.Err(), versions.Close())
}
