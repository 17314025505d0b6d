package activity

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tessel/internal/protocol"
	"tessel/internal/txn"
)

// SessionLock is one holder of an advisory lock or a table lock.
type SessionLock struct {
	*protocol.SessionLock
	Owner LockOwner
	// WaiterIDs has the process IDs of the sessions that it blocks, ascending. That of a background task is 0.
	WaiterIDs []uint32
	// EarlierWaiterIDs has, for each waiter that conflicts with no holder of the key, the conflicting waiters ahead of it.
	EarlierWaiterIDs map[uint32][]uint32
}

// ListSessionLocks returns the session locks of the gateways that answer, the oldest first.
func (t *Tracker) ListSessionLocks(ctx context.Context) (locks []SessionLock, _ error) {
	answers, err := t.CallGateways(ctx, &protocol.GatewayCall{ListsSessionLocks: true})
	var sessions []*protocol.SessionLocks
	indexes := map[*protocol.SessionLock]int{}
	for _, answer := range answers {
		sessions = append(sessions, answer.SessionLocks...)
		for _, session := range answer.SessionLocks {
			owner := LockOwner{Gateway: answer.GatewayName, User: session.User, ProcessID: txn.GetClientProcessID(session.ProcessId)}
			for _, held := range session.Held {
				indexes[held], locks = len(locks), append(locks, SessionLock{SessionLock: held, Owner: owner})
			}
		}
	}
	slices.SortFunc(sessions, func(a, b *protocol.SessionLocks) int { return cmp.Compare(a.ProcessId, b.ProcessId) })
	holders := protocol.IndexSessionLocks(slices.Values(sessions))
	for _, waiter := range sessions {
		blockers := holders.ListBlockers(waiter)
		if len(blockers) == 0 && len(waiter.Awaited) == 1 && waiter.AwaitedRow != nil {
			if grants := holders[string(waiter.Awaited[0].Key)]; len(grants) > 0 {
				locks[indexes[grants[0].SessionLock]].addEarlierWaiters(waiter, sessions)
			}
		}
		for _, blocker := range blockers {
			lock := &locks[indexes[blocker.SessionLock]]
			lock.WaiterIDs = append(lock.WaiterIDs, txn.GetClientProcessID(waiter.ProcessId))
		}
	}
	slices.SortFunc(locks, func(a, b SessionLock) int {
		return cmp.Or(cmp.Compare(a.GrantTs, b.GrantTs), bytes.Compare(a.Key, b.Key), cmp.Compare(a.Owner.ProcessID, b.Owner.ProcessID))
	})
	return locks, err
}

func (l *SessionLock) addEarlierWaiters(waiter *protocol.SessionLocks, sessions []*protocol.SessionLocks) {
	if l.EarlierWaiterIDs == nil {
		l.EarlierWaiterIDs = map[uint32][]uint32{}
	}
	for _, other := range sessions {
		if other.WaitStartNanoseconds < waiter.WaitStartNanoseconds && len(other.Awaited) == 1 &&
			other.Awaited[0].Mode == protocol.RowLockExclusive && bytes.Equal(other.Awaited[0].Key, l.Key) {
			l.EarlierWaiterIDs[waiter.ProcessId] = append(l.EarlierWaiterIDs[waiter.ProcessId], other.ProcessId)
		}
	}
}

func (t *Tracker) describeSessionLocks() []*protocol.SessionLocks {
	reports := t.config.ReportSessionLocks(false)
	for _, report := range reports {
		report.User, _ = t.findUser(report.ProcessId)
	}
	return reports
}
