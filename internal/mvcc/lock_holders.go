package mvcc

import (
	"maps"
	"slices"
	"sort"
	"sync"

	"tessel/internal/protocol"
)

// LockHolder is a transaction that holds locks in a region.
type LockHolder struct {
	Transaction
	RegionID protocol.RegionID
}

// regionSet is a set of regions that is safe for concurrent use. The zero value is empty.
type regionSet struct {
	mutex   sync.Mutex
	members map[*region]struct{}
}

func (s *regionSet) setMember(member *region, isMember bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !isMember {
		delete(s.members, member)
		return
	}
	if s.members == nil {
		s.members = map[*region]struct{}{}
	}
	s.members[member] = struct{}{}
}

func (s *regionSet) list() []*region {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.members))
}

// FindOldestLock returns the lowest start_ts of any lock, or 0 if there is none.
func (e *Engine) FindOldestLock() (oldestTS protocol.Timestamp) {
	e.visitPendingStagings(func(_ protocol.RegionID, entry *protocol.Staging) {
		oldestTS = getMinUnlessZero(oldestTS, protocol.Timestamp(entry.Transaction.GetStartTs()))
	})
	for _, candidate := range e.lockedRegions.list() {
		candidate.mutex.RLock()
		if !candidate.locks.isEmpty() {
			oldestTS = getMinUnlessZero(oldestTS, candidate.locks.groups[0].StartTS)
		}
		candidate.mutex.RUnlock()
	}
	return oldestTS
}

// IsLocked reports whether any transaction has a lock or a pending staging in the region.
func (e *Engine) IsLocked(regionID protocol.RegionID) bool {
	return e.checkRegion(regionID, func(r *region) bool { return !r.locks.isEmpty() || len(r.stagings.Load().listPending()) > 0 })
}

// HasLocks reports whether the transaction at startTS has a lock or a pending staging in the region.
func (e *Engine) HasLocks(regionID protocol.RegionID, startTS protocol.Timestamp) bool {
	isOwn := func(entry *protocol.Staging) bool { return entry.Transaction.GetStartTs() == uint64(startTS) }
	return e.checkRegion(regionID, func(r *region) bool {
		return len(r.locks.findGroups(startTS)) > 0 || slices.ContainsFunc(r.stagings.Load().listPending(), isOwn)
	})
}

func (e *Engine) checkRegion(regionID protocol.RegionID, condition func(*region) bool) bool {
	owner := e.getRegion(regionID)
	if owner == nil {
		return false
	}
	owner.mutex.RLock()
	defer owner.mutex.RUnlock()
	return condition(owner)
}

// ListExpiredHolders returns, for each region that satisfies isSelected, the transactions that have a
// lock whose own expiry is at or before currentTS. Only the primary lock's expiry is authoritative.
func (e *Engine) ListExpiredHolders(currentTS protocol.Timestamp, isSelected func(protocol.RegionID) bool) []LockHolder {
	var holders []LockHolder
	e.visitPendingStagings(func(regionID protocol.RegionID, entry *protocol.Staging) {
		if protocol.Timestamp(entry.ExpiryTs) <= currentTS && isSelected(regionID) {
			holders = append(holders, LockHolder{Transaction: NewTransaction(entry.Transaction), RegionID: regionID})
		}
	})
	isExpired := func(group *lockGroup) bool { return protocol.Timestamp(group.expiryTS.Load()) <= currentTS }
	for _, candidate := range e.lockedRegions.list() {
		if !isSelected(candidate.RegionID) {
			continue
		}
		candidate.mutex.RLock()
		for _, groups := range candidate.locks.iterateHolders() {
			if slices.ContainsFunc(groups, isExpired) {
				holders = append(holders, LockHolder{Transaction: groups[0].Transaction, RegionID: candidate.RegionID})
			}
		}
		candidate.mutex.RUnlock()
	}
	return holders
}

// ListLockedRegions returns the regions that hold locks.
func (e *Engine) ListLockedRegions() (regionIDs []protocol.RegionID) {
	for _, locked := range e.lockedRegions.list() {
		regionIDs = append(regionIDs, locked.RegionID)
	}
	return regionIDs
}

// SampleLocks counts the locks of the regions that satisfy isSelected, and returns the maxCount oldest holders, oldest first.
func (e *Engine) SampleLocks(maxCount int, isSelected func(protocol.RegionID) bool) (oldest []*protocol.HeldLocks, totalCount uint64) {
	for _, candidate := range e.lockedRegions.list() {
		if !isSelected(candidate.RegionID) {
			continue
		}
		candidate.mutex.RLock()
		for startTS, groups := range candidate.locks.iterateHolders() {
			var lockCount uint64
			for _, group := range groups {
				lockCount += uint64(group.mutations.Len())
			}
			totalCount += lockCount
			if index := sort.Search(len(oldest), func(i int) bool { return oldest[i].StartTs > uint64(startTS) }); index < maxCount {
				oldest = slices.Insert(oldest[:min(len(oldest), maxCount-1)], index, &protocol.HeldLocks{
					StartTs: uint64(startTS), RegionId: uint64(candidate.RegionID), FirstKey: groups[0].mutations.GetKey(0), LockCount: lockCount,
				})
			}
		}
		candidate.mutex.RUnlock()
	}
	return oldest, totalCount
}
