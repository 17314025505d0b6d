package protocol

import "iter"

// SessionLockGrant is a session lock with its holder.
type SessionLockGrant struct {
	*SessionLock
	ProcessID uint32
}

// SessionLockIndex has the grants of each key.
type SessionLockIndex map[string][]SessionLockGrant

// IndexSessionLocks returns the locks that sessions hold.
func IndexSessionLocks(sessions iter.Seq[*SessionLocks]) SessionLockIndex {
	index := SessionLockIndex{}
	for session := range sessions {
		for _, held := range session.Held {
			index[string(held.Key)] = append(index[string(held.Key)], SessionLockGrant{held, session.ProcessId})
		}
	}
	return index
}

// ListBlockers returns the grants of other sessions that conflict with the locks that waiter, which may be nil, awaits.
func (i SessionLockIndex) ListBlockers(waiter *SessionLocks) (blockers []SessionLockGrant) {
	for _, awaited := range waiter.GetAwaited() {
		for _, grant := range i[string(awaited.Key)] {
			if grant.ProcessID != waiter.ProcessId && awaited.Mode.Combine(grant.Mode) == RowLockExclusive {
				blockers = append(blockers, grant)
			}
		}
	}
	return blockers
}
