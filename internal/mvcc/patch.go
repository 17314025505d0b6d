package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// Patch overrides the stored state of one row. Lists of patches are in strictly ascending key order.
type Patch struct {
	Key keys.Key
	// Value is the complete row, unless IsDeleted is set.
	Value     []byte
	IsDeleted bool
}

func comparePatchKey(patch Patch, key keys.Key) int { return bytes.Compare(patch.Key, key) }

// SelectPatches returns the part of patches that lies in span, without copying.
func SelectPatches(patches []Patch, span keys.Span) []Patch {
	from, _ := slices.BinarySearchFunc(patches, span.Start, comparePatchKey)
	count, _ := slices.BinarySearchFunc(patches[from:], span.End, comparePatchKey)
	return patches[from : from+count]
}

// MergePatches returns the patches of both lists. For a key in both, overrides wins.
// The result may be one of the arguments.
func MergePatches(patches, overrides []Patch) []Patch {
	if len(overrides) == 0 {
		return patches
	}
	if len(patches) == 0 {
		return overrides
	}
	merged := make([]Patch, 0, len(patches)+len(overrides))
	for _, override := range overrides {
		count, isFound := slices.BinarySearchFunc(patches, override.Key, comparePatchKey)
		merged = append(append(merged, patches[:count]...), override)
		if isFound {
			count++
		}
		patches = patches[count:]
	}
	return append(merged, patches...)
}

// committedLock is a lock whose transaction has committed.
type committedLock struct {
	Mutation
	startTS, commitTS protocol.Timestamp
}

func compareCommittedLocks(a, b committedLock) int {
	if order := bytes.Compare(a.Key, b.Key); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.commitTS, b.commitTS), cmp.Compare(a.Kind, b.Kind))
}

// listCommittedLocks returns the view's locks that have changed a row by ReadTS, sorted by key and commit_ts.
// That leaves out the members of a batch that have not committed, and KindLock.
func (v *View) listCommittedLocks(outcomes map[protocol.Timestamp]Outcome) ([]committedLock, error) {
	return v.appendCommittedLocks(nil, v.listCommittedRuns(outcomes), outcomes)
}

// appendCommittedLocks is listCommittedLocks for runs. committed must be empty.
func (v *View) appendCommittedLocks(committed []committedLock, runs []lockRun, outcomes map[protocol.Timestamp]Outcome) (_ []committedLock, err error) {
	for _, run := range runs {
		outcome := outcomes[run.group.StartTS]
		for i := run.from; i < run.to; i++ {
			if committed, err = outcome.appendCommits(committed, run.group.mutations.Get(i), run.group.StartTS, v.ReadTS); err != nil {
				return nil, err
			}
		}
	}
	slices.SortFunc(committed, compareCommittedLocks)
	return committed, nil
}

// mayHaveCommitted reports whether a lock of run may have changed its row by ReadTS.
func (v *View) mayHaveCommitted(run lockRun, outcomes map[protocol.Timestamp]Outcome) bool {
	outcome := outcomes[run.group.StartTS]
	return outcome.Decisions != "" || outcome.CommitTS != 0 && outcome.CommitTS <= v.ReadTS
}

// listCommittedRuns returns the runs that satisfy mayHaveCommitted, sorted by their first keys.
func (v *View) listCommittedRuns(outcomes map[protocol.Timestamp]Outcome) (runs []lockRun) {
	for _, run := range v.locks {
		if v.mayHaveCommitted(run, outcomes) {
			runs = append(runs, run)
		}
	}
	slices.SortFunc(runs, func(a, b lockRun) int { return bytes.Compare(a.getFirstKey(), b.getFirstKey()) })
	return runs
}

// CountCommittedLocks returns an upper bound of the number of the view's patches. It visits no single lock.
func (v *View) CountCommittedLocks(outcomes map[protocol.Timestamp]Outcome) (lockCount int) {
	for _, run := range v.locks {
		if v.mayHaveCommitted(run, outcomes) {
			lockCount += run.to - run.from
		}
	}
	return lockCount
}

// countOverlappingRuns returns the least positive number of the first sorted runs whose keys all precede those of the others.
func countOverlappingRuns(runs []lockRun) int {
	count := 1
	for lastKey := runs[0].getLastKey(); count < len(runs) && bytes.Compare(runs[count].getFirstKey(), lastKey) <= 0; count++ {
		if key := runs[count].getLastKey(); bytes.Compare(key, lastKey) > 0 {
			lastKey = key
		}
	}
	return count
}

// BuildPatches returns the rows that the view's locks have written at or before ReadTS.
// outcomes has, by start_ts, at least the holders that committed by then. It also adds their staged rows to the view.
func (v *View) BuildPatches(outcomes map[protocol.Timestamp]Outcome) ([]Patch, error) {
	return v.BuildPatchesContext(context.Background(), outcomes)
}

// BuildPatchesContext is BuildPatches until ctx ends. It sorts only the locks of overlapping runs together, which the chunks of one transaction are not.
func (v *View) BuildPatchesContext(ctx context.Context, outcomes map[protocol.Timestamp]Outcome) (patches []Patch, err error) {
	const patchesPerContextCheck = 1024
	v.showCommittedStagings(outcomes)
	patches = make([]Patch, 0, v.CountCommittedLocks(outcomes))
	var iterator Iterator
	var committed []committedLock
	for runs := v.listCommittedRuns(outcomes); len(runs) > 0 && err == nil; {
		runCount := countOverlappingRuns(runs)
		committed, err = v.appendCommittedLocks(committed[:0], runs[:runCount], outcomes)
		for rest := committed; len(rest) > 0 && err == nil; {
			count := countLeadingKey(rest)
			var patch Patch
			patch, err = v.buildPatch(&iterator, rest[:count])
			if patches, rest = append(patches, patch), rest[count:]; len(patches)%patchesPerContextCheck == 0 && err == nil {
				err = ctx.Err()
			}
		}
		runs = runs[runCount:]
	}
	return patches, errors.Join(err, iterator.Close())
}

// buildPatch returns the row after one key's committed locks, which are in commit order.
func (v *View) buildPatch(iterator *Iterator, locks []committedLock) (Patch, error) {
	return applyCommittedLocks(locks, func() (Patch, error) { return v.readStoredRow(iterator, locks[0].Key) })
}

// readStoredRow returns the row of key without the effect of locks. Its value is valid until the next use of iterator.
func (v *View) readStoredRow(iterator *Iterator, key keys.Key) (Patch, error) {
	iterator.Reset(v, keys.PointSpan(key), nil, false)
	isFound := iterator.Next()
	return Patch{Key: key, Value: iterator.Value(), IsDeleted: !isFound}, iterator.Err()
}

// applyCommittedLocks is buildPatch for any source of the stored row. It reads that only if all locks are increments.
func applyCommittedLocks(locks []committedLock, readStoredRow func() (Patch, error)) (patch Patch, err error) {
	var sum deltaSum
	incrementCount := 0
	for incrementCount < len(locks) && locks[len(locks)-1-incrementCount].Kind == KindIncrement {
		incrementCount++
		err = errors.Join(err, sum.add(locks[len(locks)-incrementCount].Value))
	}
	if incrementCount < len(locks) {
		base := locks[len(locks)-1-incrementCount]
		patch = Patch{Key: base.Key, Value: base.Value, IsDeleted: base.Kind == KindDelete}
	} else if err == nil {
		patch, err = readStoredRow()
	}
	if incrementCount > 0 && !patch.IsDeleted && err == nil {
		patch.Value, err = sum.appendRow(nil, patch.Value)
	}
	return patch, err
}
