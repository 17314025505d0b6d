package mvcc

import (
	"slices"

	"tessel/internal/protocol"
)

// LockHolder is a transaction that holds locks in a region.
type LockHolder struct {
	Transaction
	RegionID protocol.RegionID
}

// ListExpiredHolders returns, for each region that satisfies isSelected, the transactions that have a
// lock whose own expiry is at or before currentTS. Only the primary lock's expiry is authoritative.
func (e *Engine) ListExpiredHolders(currentTS protocol.Timestamp, isSelected func(protocol.RegionID) bool) []LockHolder {
	var holders []LockHolder
	isExpired := func(group *lockGroup) bool { return protocol.Timestamp(group.expiryTS.Load()) <= currentTS }
	for _, candidate := range e.listRegions() {
		previousCount := len(holders)
		candidate.mutex.RLock()
		for _, groups := range candidate.locks.groups {
			if slices.ContainsFunc(groups, isExpired) {
				holders = append(holders, LockHolder{Transaction: groups[0].Transaction, RegionID: candidate.RegionID})
			}
		}
		candidate.mutex.RUnlock()
		if len(holders) > previousCount && !isSelected(candidate.RegionID) {
			holders = holders[:previousCount]
		}
	}
	return holders
}

// HasLocks reports whether any region holds a lock.
func (e *Engine) HasLocks() bool {
	return slices.ContainsFunc(e.listRegions(), func(candidate *region) bool {
		candidate.mutex.RLock()
		defer candidate.mutex.RUnlock()
		return !candidate.locks.isEmpty()
	})
}
