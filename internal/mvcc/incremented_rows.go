package mvcc

import (
	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// incrementedRows caches what prewrites and resolutions need to know of the rows that have increment
// locks, so that they neither read Pebble nor visit each pending lock. A replica that lacks an
// answer computes the same one from Pebble and the lock table.
type incrementedRows map[string]*incrementedRow

type incrementedRow struct {
	lockCount int
	// bound is the sum of the pending and the unwritten increments, and possibly of others.
	bound deltaSum
	// newest is the row's newest version without the machine's unwritten increments, or the zero value if it is unknown.
	// It is never a version of a pending staging.
	newest storedVersion
}

func (r *incrementedRows) addLocks(mutations MutationList) {
	for i := range mutations.Len() {
		if mutations.getKind(i) != KindIncrement {
			continue
		}
		mutation := mutations.Get(i)
		if *r == nil {
			*r = incrementedRows{}
		}
		row := (*r)[string(mutation.Key)]
		if row == nil {
			row = &incrementedRow{}
			(*r)[string(mutation.Key)] = row
		}
		row.lockCount++
		row.bound.addLock(&mutation)
	}
}

func (r incrementedRows) removeLocks(mutations MutationList) {
	for i := 0; i < mutations.Len() && len(r) > 0; i++ {
		if key := mutations.GetKey(i); mutations.getKind(i) == KindIncrement {
			if row := r[string(key)]; row.lockCount > 1 {
				row.lockCount--
			} else {
				delete(r, string(key))
			}
		}
	}
}

func (r incrementedRows) getNewest(key keys.Key) storedVersion {
	if row := r[string(key)]; row != nil {
		return row.newest
	}
	return storedVersion{}
}

// setNewest must be called for every write of a key's newest version, with it or with the zero value.
func (r incrementedRows) setNewest(key keys.Key, newest storedVersion) {
	if row := r[string(key)]; row != nil {
		row.newest = newest
	}
}

func (r incrementedRows) forgetVersions() {
	for _, row := range r {
		row.newest = storedVersion{}
	}
}

// isBoundInRange reports whether the increment is certainly in range and within all guards on stored, its row's newest version.
func (r incrementedRows) isBoundInRange(increment Mutation, stored []byte) bool {
	var bound deltaSum
	if row := r[string(increment.Key)]; row != nil {
		bound = row.bound
	}
	_, row := decodeVersion(stored)
	return bound.checkWith(increment.Value, row) == StatusOK
}

// verifyIncrement reports whether the increment's row is known to exist and to stay in range, and
// returns its newest version. checked is that version according to the leader, or the zero value.
func (r incrementedRows) verifyIncrement(increment Mutation, checked storedVersion) (newest storedVersion, isVerified bool) {
	if newest = r.getNewest(increment.Key); newest.stored == nil {
		newest = checked
	}
	return newest, newest.stored != nil && r.isBoundInRange(increment, newest.stored)
}

// sumPendingDeltas returns the sum of the unresolved increments of key, and lowers its row's bound to it.
func (t *lockTable) sumPendingDeltas(key keys.Key) (sum deltaSum) {
	for _, run := range t.appendRuns(nil, keys.PointSpan(key), protocol.MaxTimestamp) {
		if lock := run.group.mutations.Get(run.from); lock.Kind == KindIncrement && !run.group.isResolved.Load() {
			sum.addLock(&lock)
		}
	}
	if row := t.incrementedRows[string(key)]; row != nil {
		row.bound = sum
	}
	return sum
}
