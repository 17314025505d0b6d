package dml

import (
	"bytes"
	"slices"

	"tessel/internal/keys"
)

// Deferral tells which checks the writes leave for later.
type Deferral struct {
	// DefersChecks leaves the existence of inserted and incremented rows to the commit, which saves their locks.
	// The session sets it when the client cannot see a statement's result before the commit.
	DefersChecks bool
	// DefersConditions leaves guards to the commit, and with DefersChecks also ON CONFLICT DO NOTHING. The session
	// sets it when the client cannot see any result of the transaction before the commit, so that a rerun is exact.
	DefersConditions bool
	// PostponesConflicts makes a statement at REPEATABLE READ lock all its rows although some have changed, so that
	// a rerun which keeps these locks gets past it. The caller must discard its result unless CheckSnapshot succeeds.
	PostponesConflicts bool
	// StagedConflictCount is the number of attempts at REPEATABLE READ that have staged changes, and then failed with a conflict.
	StagedConflictCount int
	// BackoffCount is the number of reruns that have begun with a delay.
	BackoffCount int
	// RefusedKeys has the keys at which the commit of an earlier attempt has found a duplicate or a false guard. A statement
	// checks them on its snapshot first, so that it can fail without a lock for which the key's other writers would wait.
	RefusedKeys []keys.Key
}

// maxStagedConflictCount allows for one concurrent commit before the first rerun, and one for which that waits.
const maxStagedConflictCount = 3

// KeepsChanges reports whether updates and deletions stay in the buffer at any size. A staged
// change has no row lock and ends with its attempt, so it does not protect the next snapshot.
func (d Deferral) KeepsChanges() bool { return d.StagedConflictCount >= maxStagedConflictCount }

// IsRefused reports whether key is one of RefusedKeys.
func (d Deferral) IsRefused(key keys.Key) bool {
	return slices.ContainsFunc(d.RefusedKeys, func(refused keys.Key) bool { return bytes.Equal(refused, key) })
}

// confirmEarlierWrites takes the result of a statement on one of RefusedKeys. DefersChecks outlasts a refusal only if the stores have
// accepted all other keys, which isSoleRefusal tells. No earlier statement then had to fail first, so err needs no rerun under row locks.
func (b *Buffer) confirmEarlierWrites(err error, isSoleRefusal bool) {
	if err != nil && isSoleRefusal {
		b.HasUncheckedWrites = false
	}
}
