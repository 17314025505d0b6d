package txn

import (
	"bytes"
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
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
			s.groups = map[lockGroupID]lockGroup{}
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

// CheckRowLocks returns a *ConflictError if another transaction has written a key that this one has locked and written, which shows that a lock
// was lost. It checks the tables and indexes that isUsed accepts. The commit would fail too, but a statement could first merge both writes.
func (t *Transaction) CheckRowLocks(ctx context.Context, isUsed func(keys.TableID) bool) error {
	if t.locks == nil {
		return nil
	}
	locks, checkTS := t.locks, t.GetLockTS()
	var groupIDs []lockGroupID
	var probedKeys []keys.Key
	for id, group := range locks.groups {
		if group.checkedTS < checkTS && isUsed(id.storageID) {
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
	if slices.ContainsFunc(checks, func(check *lockAttempt) bool { return check.showsOtherWriter() && t.HasWritten(check.key) }) {
		return newLostLockError()
	}
	for _, id := range changedIDs {
		delete(locks.groups, id)
	}
	for _, check := range checks {
		if check.showsOtherWriter() {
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
		if err := s.sendRequests(ctx, request, chunk, nil); err != nil {
			return err
		}
	}
	return nil
}

// showsOtherWriter reports whether a writer has locked or committed the key of a check since it was read.
func (a *lockAttempt) showsOtherWriter() bool {
	return a.response.State == protocol.RowBusy || a.response.IsOverwritten
}

// newVerifier returns a function, for any goroutine, that fails if one of rowKeys has another writer.
func (s *rowLockSet) newVerifier(rowKeys []keys.Key, stagingIDs []uint64) BeforeCommit {
	templates := s.newChecks(rowKeys)
	return func(ctx context.Context, barrierTS protocol.Timestamp) error {
		checks := make([]*lockAttempt, len(templates))
		for i, template := range templates {
			checks[i] = new(*template) // A canceled attempt may still be running.
		}
		if err := s.sendChecks(ctx, checks, barrierTS, stagingIDs); err != nil {
			return err
		} else if slices.ContainsFunc(checks, (*lockAttempt).showsOtherWriter) {
			return newLostLockError()
		}
		return nil
	}
}
