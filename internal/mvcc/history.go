package mvcc

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// VisitHistory visits, by key and newest first, each write that a read between history.SafePoint and ReadTS can return or
// that hides such a write, and each older row once for each named snapshot that has it. It makes no difference which locks
// are resolved, or which garbage outside history is collected. outcomes is as in BuildPatches.
func (v *View) VisitHistory(ctx context.Context, history protocol.History, outcomes map[protocol.Timestamp]Outcome,
	visit func(key keys.Key, commitTS protocol.Timestamp),
) error {
	var lastKey keys.Key
	var lastTS protocol.Timestamp
	// visitedTS is what visit receives for the write.
	addWrite := func(key keys.Key, commitTS, visitedTS protocol.Timestamp, isDeleted bool) {
		if !bytes.Equal(key, lastKey) {
			lastKey, lastTS = append(lastKey[:0], key...), protocol.MaxTimestamp
		}
		if commitTS != lastTS && lastTS > history.SafePoint && (commitTS > history.SafePoint || !isDeleted) {
			visit(key, visitedTS)
		}
		for _, snapshotTS := range history.SnapshotTimestamps {
			if !isDeleted && commitTS <= protocol.Timestamp(snapshotTS) && protocol.Timestamp(snapshotTS) < min(lastTS, history.SafePoint) {
				visit(key, visitedTS)
			}
		}
		lastTS = commitTS
	}
	locks, err := v.listCommittedLocks(outcomes)
	if err != nil {
		return err
	}
	for rest := locks; len(rest) > 0; rest = rest[countLeadingKey(rest):] {
		slices.Reverse(rest[:countLeadingKey(rest)])
	}
	addLocksBefore := func(key keys.Key, commitTS protocol.Timestamp) {
		for ; len(locks) > 0; locks = locks[1:] {
			if order := bytes.Compare(locks[0].Key, key); order > 0 || order == 0 && locks[0].commitTS <= commitTS {
				return
			}
			addWrite(locks[0].Key, locks[0].commitTS, locks[0].commitTS, locks[0].Kind == KindDelete)
		}
	}
	iterator, err := v.snapshot.newIterator(versionKeyspace.newIterOptions(v.Span))
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && ctx.Err() == nil; iterator.Next() {
		key, versionTS := decodeStorageKey(iterator.Key())
		stored, err := iterator.ValueAndErr()
		if err != nil {
			return errors.Join(err, iterator.Close())
		}
		if v.stagings.isHidden(stored, versionTS, v.ReadTS) {
			continue
		}
		addLocksBefore(key, versionTS)
		switch commitTS, isDeleted := v.stagings.interpret(stored, versionTS, v.ReadTS); {
		case isStaged(stored) && isDeleted: // Another replica may not have the version yet.
		case commitTS > history.SafePoint:
			addWrite(key, commitTS, commitTS, isDeleted)
		case isStagedChange(stored): // Another replica may have forgotten the commit_ts of a staging.
			addWrite(key, commitTS, versionTS, isDeleted)
		default:
			addWrite(key, versionTS, versionTS, isDeleted)
		}
		if isStaged(stored) { // Until its commit, a staged insert hides the older versions like a deletion.
			lastKey, lastTS = append(lastKey[:0], key...), versionTS
		}
	}
	addLocksBefore(v.Span.End, 0)
	return errors.Join(ctx.Err(), iterator.Close())
}
