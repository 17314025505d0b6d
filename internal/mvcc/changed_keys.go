package mvcc

import (
	"bytes"
	"context"
	"errors"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// VisitChangedKeys calls visit, in key order and until it returns false, once for each key with a commit
// in (afterTS, ReadTS], and for no other. visit must not retain its key. outcomes is as in BuildPatches.
func (v *View) VisitChangedKeys(
	ctx context.Context, afterTS protocol.Timestamp, outcomes map[protocol.Timestamp]Outcome, visit func(keys.Key) bool,
) (err error) {
	locks, err := v.listCommittedLocks(afterTS, outcomes)
	if err != nil {
		return err
	}
	versions, err := v.newIteratorAfter(afterTS)
	if err != nil {
		return err
	}
	hasVersion := versions.First()
	for isRunning := true; isRunning && (hasVersion || len(locks) > 0) && ctx.Err() == nil; {
		key, commitTS := keys.Max, protocol.Timestamp(0)
		if hasVersion {
			key, commitTS = decodeStorageKey(versions.Key())
		}
		switch {
		case len(locks) > 0 && bytes.Compare(locks[0].Key, key) <= 0:
			if bytes.Equal(locks[0].Key, key) {
				hasVersion = versions.NextPrefix()
			}
			isRunning, locks = visit(locks[0].Key), locks[countLeadingKey(locks):]
		case commitTS > v.ReadTS:
			hasVersion = versions.Next()
		default:
			isRunning = commitTS <= afterTS || visit(key)
			hasVersion = versions.NextPrefix()
		}
	}
	return errors.Join(ctx.Err(), versions.Close())
}
