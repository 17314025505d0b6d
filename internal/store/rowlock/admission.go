package rowlock

import (
	"bytes"
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// admission is a prewrite between its check against the row locks and its result.
type admission struct {
	done      chan struct{}
	table     *Table
	mutations mvcc.MutationList
}

// Admissions is a list of prewrites that have passed the row locks and may not be applied yet.
type Admissions []*admission

// AdmitPrewrite returns the ascending indexes of the mutations that a row lock refuses, and appends the prewrite to admissions.
// Otherwise a row that is locked just after this check would be read before the prewrite is applied, and its holder would fail.
func (t *Table) AdmitPrewrite(mutations mvcc.MutationList, admissions *Admissions) (refusedIndexes []int) {
	admitted := &admission{done: make(chan struct{}), table: t, mutations: mutations}
	*admissions = append(*admissions, admitted)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i := 0; i < mutations.Len() && len(t.locks) > 0; i++ {
		mutation := mutations.Get(i)
		switch held := t.locks[string(mutation.Key)]; {
		case held == nil:
		case mutation.HasRowLock:
			// The writer is normally the holder, which checks no lock any more.
			for _, granted := range held.grants {
				t.renewLeaseIDLocked(granted.owner)
			}
		case held.refuses(mutation.Kind):
			refusedIndexes = append(refusedIndexes, i)
		}
	}
	if t.admissions == nil {
		t.admissions = map[*admission]struct{}{}
	}
	t.admissions[admitted] = struct{}{}
	return refusedIndexes
}

func (l *lock) refuses(kind mvcc.MutationKind) bool {
	return kind != mvcc.KindIncrement ||
		slices.ContainsFunc(l.grants, func(granted grant) bool { return granted.mode != protocol.RowLockIncrement })
}

// FindLeaseID returns the protocol.LockedRow.LeaseId of key for the owner with ownerID.
func (t *Table) FindLeaseID(ownerID uint64, key keys.Key) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	holder, held := t.owners[ownerID], t.locks[string(key)]
	if held == nil || held.getMode(holder) != protocol.RowLockExclusive || len(t.appendAdmissionsLocked(nil, key, protocol.RowLockExclusive)) > 0 {
		return 0
	}
	return holder.leaseID
}

// FindCompetingMode returns the protocol.LockedRow.CompetingMode of key for the owner with ownerID.
func (t *Table) FindCompetingMode(ownerID uint64, key keys.Key) (mode protocol.RowLockMode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	holder, held := t.owners[ownerID], t.locks[string(key)]
	if held == nil || held.getMode(holder) > protocol.RowLockIncrement {
		return protocol.RowLockNone
	}
	for _, granted := range held.grants {
		if granted.owner != holder {
			mode = mode.Combine(granted.mode)
		}
	}
	return mode
}

// Finish empties the list, whose prewrites have been applied or given up.
func (a *Admissions) Finish() {
	for _, finished := range *a {
		finished.table.mutex.Lock()
		delete(finished.table.admissions, finished)
		finished.table.mutex.Unlock()
		close(finished.done)
	}
	*a = nil
}

// Wait returns when the prewrites are finished, or ctx has ended.
func (a *Admissions) Wait(ctx context.Context) {
	for _, awaited := range *a {
		select {
		case <-awaited.done:
		case <-ctx.Done():
		}
	}
}

// appendAdmissionsLocked appends the prewrites of key that conflict with a lock in mode.
func (t *Table) appendAdmissionsLocked(admissions Admissions, key keys.Key, mode protocol.RowLockMode) Admissions {
	for candidate := range t.admissions {
		index := candidate.mutations.Search(key)
		if index == candidate.mutations.Len() || slices.Contains(admissions, candidate) {
			continue
		}
		if mutation := candidate.mutations.Get(index); bytes.Equal(mutation.Key, key) && (mode != protocol.RowLockIncrement || mutation.Kind != mvcc.KindIncrement) {
			admissions = append(admissions, candidate)
		}
	}
	return admissions
}
