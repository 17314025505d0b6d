package advisory

import "context"

// Gateways up to release 0.5.1 do not report their session locks. They store each wait in its lease, and search for a deadlock
// among the leases. While such a gateway answers, the others do so too.

// getStoredWaitLocked returns the lock that the session waits for, or the zero value if no gateway needs to know.
func (l *lease) getStoredWaitLocked() Lock {
	if !l.client.transactions.HasOlderGateway() {
		return Lock{}
	}
	return l.awaited
}

func (l *lease) setAwaited(lock Lock, cancel context.CancelCauseFunc) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.awaited, l.cancelWait = lock, cancel
}

// endWait follows setAwaited. A stored wait that has ended could complete a false cycle.
func (l *lease) endWait() {
	l.mutex.Lock()
	l.awaited, l.cancelWait = Lock{}, nil
	isWaitStored := l.isWaitStored
	l.mutex.Unlock()
	if isWaitStored {
		ctx, cancel := context.WithTimeout(l.ctx, releaseTimeout)
		defer cancel()
		_ = l.renew(ctx) // The renewals repeat it.
	}
}

// searchDeadlock cancels the wait for awaited if it is part of a cycle, and releases searchPermit. The next renewal repeats a failed search.
func (l *lease) searchDeadlock(id leaseID, awaited Lock) {
	defer l.searchPermit.Release()
	transaction, err := l.client.transactions.Begin(l.ctx)
	if err != nil {
		return
	}
	defer transaction.Close()
	isDeadlocked, _ := newTable(l.ctx, transaction).isInDeadlock(id, awaited)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isDeadlocked && l.id == id && l.awaited == awaited {
		l.cancelWait(errDeadlock)
	}
}

// isInDeadlock reports whether the wait of waiter for awaited is part of a cycle. It passes only older leases, so the youngest alone finds it.
func (t table) isInDeadlock(waiter leaseID, awaited Lock) (bool, error) {
	type wait struct {
		id   leaseID
		lock Lock
	}
	isVisited := map[leaseID]bool{}
	for waits := []wait{{waiter, awaited}}; len(waits) > 0; waits = waits[1:] {
		rows, err := t.readLocks(waits[0].lock.Key)
		if err != nil {
			return false, err
		}
		for id, mode := range rows[0].Holders {
			if id == waits[0].id || id > waiter || isVisited[id] || !waits[0].lock.conflictsWith(mode) {
				continue
			} else if id == waiter {
				return true, nil
			}
			lease, err := t.readLease(id)
			if err != nil {
				return false, err
			}
			if isVisited[id] = true; lease != nil && lease.Awaited.Mode != 0 {
				waits = append(waits, wait{id, lease.Awaited})
			}
		}
	}
	return false, nil
}
