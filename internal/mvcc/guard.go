package mvcc

import (
	"cmp"
	"slices"

	"tessel/internal/rowcodec"
)

// A guard is a bound on a column among the deltas of an increment. The region keeps this invariant: the newest version plus
// all pending decreases satisfies each pending lower bound, and likewise for increases and upper bounds. So a guard holds in
// any commit order and whichever increments roll back, and a later increment is refused if it could violate an earlier guard.

// HasGuard reports whether encodedDeltas has a guard.
func HasGuard(encodedDeltas []byte) bool {
	if len(encodedDeltas) == 0 {
		return false // DecodeDeltas would format an error.
	}
	var buffer [4]rowcodec.Delta
	deltas, _ := rowcodec.DecodeDeltas(buffer[:0], encodedDeltas)
	return slices.ContainsFunc(deltas, func(delta rowcodec.Delta) bool { return delta.Bound != 0 })
}

// ViolatesGuard reports whether encodedDeltas has a guard, and a region with row and no pending increment would refuse it.
func ViolatesGuard(row, encodedDeltas []byte) bool {
	return HasGuard(encodedDeltas) && new(deltaSum).checkWith(encodedDeltas, row) != StatusOK
}

// findRefusal returns StatusOK if encodedDeltas may join the pending increments of row. It returns StatusContended
// if only they prevent that, so that the increment may pass once they are resolved.
func (s *deltaSum) findRefusal(encodedDeltas, row []byte) Status {
	if s.checkWith(encodedDeltas, row) == StatusOK {
		return StatusOK
	}
	return cmp.Or(new(deltaSum).checkWith(encodedDeltas, row), StatusContended)
}

// findRefusedMembers adds each member of a combined increment to pending, in order, unless that could overflow or violate
// a guard on row. It returns the others, with one failure for each status.
func findRefusedMembers(pending deltaSum, increment Mutation, row []byte) (failures []KeyFailure, isAnyAdded bool) {
	for member, deltas := range increment.IterateParts() {
		status := pending.findRefusal(deltas, row)
		if status == StatusOK {
			isAnyAdded, _ = true, pending.add(deltas) // checkWith has decoded the deltas.
			continue
		}
		index := slices.IndexFunc(failures, func(failure KeyFailure) bool { return failure.Status == status })
		if index < 0 {
			index, failures = len(failures), append(failures, KeyFailure{Key: increment.Key, Status: status})
		}
		failures[index].Members = failures[index].Members.add(member)
	}
	return failures, isAnyAdded
}

// repeatRefusals returns the members that the first delivery of a duplicate prewrite has left out of its locks.
// The gateway may receive only the duplicate's result.
func (t *lockTable) repeatRefusals(duplicate *lockGroup) (failures []KeyFailure) {
	for _, held := range t.findGroups(duplicate.StartTS) {
		if held.isResolved.Load() {
			continue
		}
		intersectLists(duplicate.mutations, held.mutations, func(index, heldIndex int) {
			requested, lock := duplicate.mutations.Get(index), held.mutations.Get(heldIndex)
			var locked, refused MemberSet
			for member := range lock.IterateParts() {
				locked = locked.add(member)
			}
			for member := range requested.IterateParts() {
				if !locked.Contains(member) {
					refused = refused.add(member)
				}
			}
			if refused != "" {
				failures = append(failures, KeyFailure{Key: requested.Key, Status: StatusContended, Members: refused})
			}
		})
	}
	return failures
}
