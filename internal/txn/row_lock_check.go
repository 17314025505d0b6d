package txn

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/timeouts"
)

// A statement must not merge the transaction's writes with a commit that has passed one of its row locks. Asking for every locked
// row would make a long transaction quadratic. So each grant comes with a protection, which the leader reports unchanged only while it
// has kept the owner's locks in that region and admitted no writer past them. One key then stands for all with the same protection.

// lockGroupID is a table or index with a protection. If leaseID is 0, there is none, and each key is checked each time.
type lockGroupID struct {
	storageID                      keys.TableID
	regionID, epoch, term, leaseID uint64
}

func newLockGroupID(key keys.Key, row *protocol.LockedRow) lockGroupID {
	id := lockGroupID{storageID: keys.DecodeTableID(key)}
	if version := row.GetLeaderVersion(); row.GetLeaseId() != 0 {
		id.regionID, id.epoch, id.term, id.leaseID = version.GetRegionId(), version.GetEpoch(), version.GetTerm(), row.LeaseId
	}
	return id
}

// lockGroup has keys that were read under an exclusive lock, and that no other transaction had written up to checkedTS. Some may be released or repeated.
type lockGroup struct {
	keys      []keys.Key
	checkedTS protocol.Timestamp
}

func (s *rowLockSet) addToGroup(id lockGroupID, key keys.Key, checkedTS protocol.Timestamp) {
	group, isKnown := s.groups[id]
	if !isKnown {
		if group.checkedTS = checkedTS; s.groups == nil {
			s.groups, s.checkTime = map[lockGroupID]lockGroup{}, time.Now()
		}
	}
	s.groups[id] = lockGroup{append(group.keys, key), min(group.checkedTS, checkedTS)}
}

// pruneGroups removes the released keys from the groups.
func (s *rowLockSet) pruneGroups() {
	for id, group := range s.groups {
		group.keys = slices.DeleteFunc(group.keys, func(key keys.Key) bool { return s.get(key).readTS == 0 })
		if s.groups[id] = group; len(group.keys) == 0 {
			delete(s.groups, id)
		}
	}
}

// CheckRowLocks returns a *ConflictError if another transaction holds or has written a key that this one has locked and written, which shows that
// a lock was lost. It checks the tables and indexes that isUsed accepts, so that a statement does not merge both writes before the commit fails.
func (t *Transaction) CheckRowLocks(ctx context.Context, isUsed func(keys.TableID) bool) error {
	checkTS := t.GetLockTS()
	return t.checkGroups(ctx, func(id lockGroupID, group lockGroup) bool { return group.checkedTS < checkTS && isUsed(id.storageID) })
}

// CheckOldRowLocks is CheckRowLocks for all tables, if a lock may have been lost since the last such check. No store gives up on
// a gateway in less than timeouts.RowLockReportTimeout, so a short transaction sends no request. The prewrite does not rely on that.
func (t *Transaction) CheckOldRowLocks(ctx context.Context) error {
	if t.locks == nil || len(t.locks.groups) == 0 || time.Since(t.locks.checkTime) < timeouts.RowLockReportTimeout {
		return nil
	}
	err := t.checkGroups(ctx, func(lockGroupID, lockGroup) bool { return true })
	if err == nil {
		t.locks.checkTime = time.Now()
	} else if errors.Is(err, protocol.ErrStagingRolledBack) {
		return &ConflictError{} // The commit would report that, which allows a rerun.
	}
	return err
}

// CheckAllRowLocks is CheckRowLocks for all tables, and also for the shared locks.
func (t *Transaction) CheckAllRowLocks(ctx context.Context) error {
	if t.locks == nil || t.isFinished {
		return nil
	}
	if err := t.CheckOldRowLocks(ctx); err != nil {
		return err
	}
	if err := t.CheckRowLocks(ctx, func(keys.TableID) bool { return true }); err != nil {
		return err
	}
	return t.newVerifier(t.listSharedKeys())(ctx, t.GetLockTS())
}

func (t *Transaction) checkGroups(ctx context.Context, isSelected func(lockGroupID, lockGroup) bool) error {
	if t.locks == nil {
		return nil
	}
	locks, checkTS := t.locks, t.GetLockTS()
	var groupIDs []lockGroupID
	var probedKeys []keys.Key
	for id, group := range locks.groups {
		if isSelected(id, group) {
			groupIDs, probedKeys = append(groupIDs, id), append(probedKeys, group.keys[len(group.keys)-1])
		}
	}
	probes := locks.newChecks(slices.Clone(probedKeys))
	if err := locks.sendChecks(ctx, probes, checkTS, t.stagingIDs); err != nil {
		return err
	}
	var changedIDs []lockGroupID
	var suspectKeys []keys.Key
	for i, id := range groupIDs {
		index, _ := slices.BinarySearchFunc(probes, probedKeys[i], func(probe *lockAttempt, key keys.Key) int { return bytes.Compare(probe.key, key) })
		if id.leaseID == 0 || id != newLockGroupID(probedKeys[i], probes[index].response) {
			changedIDs, suspectKeys = append(changedIDs, id), append(suspectKeys, locks.groups[id].keys...)
		} else {
			locks.groups[id] = lockGroup{locks.groups[id].keys, checkTS}
		}
	}
	checks := locks.newChecks(slices.DeleteFunc(suspectKeys, func(key keys.Key) bool { return locks.get(key).readTS == 0 }))
	if err := locks.sendChecks(ctx, checks, checkTS, t.stagingIDs); err != nil {
		return err
	}
	if slices.ContainsFunc(checks, func(check *lockAttempt) bool {
		return check.showsLoss(protocol.RowLockExclusive) && t.HasWritten(check.key)
	}) {
		return newLostLockError()
	}
	for _, id := range changedIDs {
		delete(locks.groups, id)
	}
	for _, check := range checks {
		if check.showsLoss(protocol.RowLockExclusive) {
			locks.addToGroup(newLockGroupID(check.key, nil), check.key, 0) // The transaction may yet write it.
		} else {
			locks.addToGroup(newLockGroupID(check.key, check.response), check.key, checkTS)
		}
	}
	return nil
}

func newLostLockError() error { return &ConflictError{status: mvcc.StatusRowLocked} }

// newChecks sorts rowKeys, and returns an attempt for each distinct one.
func (s *rowLockSet) newChecks(rowKeys []keys.Key) (checks []*lockAttempt) {
	slices.SortFunc(rowKeys, bytes.Compare)
	for _, key := range slices.CompactFunc(rowKeys, bytes.Equal) {
		checks = append(checks, &lockAttempt{key: key, earlierReadTS: s.get(key).readTS})
	}
	return checks
}

// sendChecks may run on any goroutine.
func (s *rowLockSet) sendChecks(ctx context.Context, checks []*lockAttempt, barrierTS protocol.Timestamp, stagingIDs []uint64) error {
	for chunk := range slices.Chunk(checks, maxReportedLockCount) {
		request := &protocol.LockRowsRequest{ReadTs: uint64(barrierTS), KnownTs: uint64(protocol.MaxTimestamp), StagingIds: stagingIDs}
		if err := s.sendRequests(ctx, request, chunk, grantRecorder{}); err != nil {
			return err
		}
	}
	return nil
}

// showsOtherWriter reports whether a writer has locked or committed the key of a check since it was read.
func (a *lockAttempt) showsOtherWriter() bool {
	return a.response.State == protocol.RowBusy || a.response.IsOverwritten
}

// showsLoss is showsOtherWriter, or reports that another transaction has been granted the key in place of a lock in mode.
func (a *lockAttempt) showsLoss(mode protocol.RowLockMode) bool {
	competing := a.response.CompetingMode
	return a.showsOtherWriter() || competing != protocol.RowLockNone && mode.Combine(competing) == protocol.RowLockExclusive
}

// newVerifier returns a function, for any goroutine, that fails if the shared lock of one of rowKeys has been passed.
func (t *Transaction) newVerifier(rowKeys []keys.Key) BeforeCommit {
	s, stagingIDs, hasTableLock := t.locks, t.stagingIDs, t.TableLockTS != 0
	templates := s.newChecks(rowKeys)
	isPassed := func(check *lockAttempt) bool {
		return check.showsOtherWriter() || !hasTableLock && check.showsLoss(protocol.RowLockShared)
	}
	return func(ctx context.Context, barrierTS protocol.Timestamp) error {
		checks := make([]*lockAttempt, len(templates))
		for i, template := range templates {
			checks[i] = new(*template) // A canceled attempt may still be running.
		}
		if err := s.sendChecks(ctx, checks, barrierTS, stagingIDs); err != nil {
			return err
		} else if slices.ContainsFunc(checks, isPassed) {
			return newLostLockError()
		}
		return nil
	}
}
