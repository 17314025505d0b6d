package rowlock

import (
	"slices"
	"sort"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// Waiter is a queued request.
type Waiter struct {
	// Done is closed when the lock is granted, or the owner's lease has ended.
	Done chan struct{}
	// Result is final once Done is closed.
	Result
	// DeadlockCycle is set by FailWaiter, before Done is closed.
	DeadlockCycle []uint32

	owner   *owner
	lock    *lock
	mode    protocol.RowLockMode
	request Request
}

// Enqueue requests a lock. The caller must call Cancel unless it has seen Done closed.
func (t *Table) Enqueue(identity *protocol.RowLockOwner, mode protocol.RowLockMode, request Request) *Waiter {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hasFinishedLocked(identity) {
		refused := &Waiter{Done: make(chan struct{}), owner: &owner{}}
		close(refused.Done)
		return refused
	}
	requester := t.openOwnerLocked(identity)
	t.cancelWaitLocked(requester.waiter)
	waiter := &Waiter{Done: make(chan struct{}), Result: t.tryAcquireLocked(requester, mode, request), owner: requester, mode: mode, request: request}
	if waiter.IsGranted {
		close(waiter.Done)
		return waiter
	}
	waiter.lock, requester.waiter = t.locks[string(request.Key)], waiter
	queue := waiter.lock.queue
	index := len(queue)
	if waiter.isUpgrade() {
		index = sort.Search(index, func(i int) bool { return !queue[i].isUpgrade() })
	}
	waiter.lock.queue = slices.Insert(queue, index, waiter)
	return waiter
}

func (w *Waiter) isUpgrade() bool { return w.PreviousMode != protocol.RowLockNone }

// Cancel removes waiter from its queue, or undoes its grant.
func (t *Table) Cancel(waiter *Waiter) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.cancelWaitLocked(waiter); waiter.IsGranted {
		t.lowerLocked(t.locks[string(waiter.request.Key)], waiter.owner, waiter.PreviousMode)
	}
}

func (t *Table) cancelWaitLocked(waiter *Waiter) {
	if waiter == nil || waiter.owner.waiter != waiter {
		return
	}
	waiter.lock.dequeue(slices.Index(waiter.lock.queue, waiter))
	waiter.lock.grantQueued()
}

func (l *lock) dequeue(index int) {
	waiter := l.queue[index]
	if waiter.owner.waiter = nil; index == 0 {
		l.queue[0], l.queue = nil, l.queue[1:]
	} else {
		l.queue = slices.Delete(l.queue, index, index+1)
	}
	close(waiter.Done)
}

// grantQueued grants what it can. A holder may pass other holders in the queue; any other waiter passes nobody.
func (l *lock) grantQueued() {
	for index := 0; index < len(l.queue); {
		switch waiter := l.queue[index]; {
		case (index == 0 || waiter.isUpgrade()) && l.isCompatible(waiter.owner, waiter.mode):
			l.addGrant(waiter.owner, waiter.mode, waiter.request)
			waiter.IsGranted = true
			l.dequeue(index)
		case waiter.isUpgrade():
			index++
		default:
			return
		}
	}
}

// FailWaiter ends the wait of the owner with waiterID, if that is for key. deadlockCycle is that of protocol.RowLockBlockersRequest.
func (t *Table) FailWaiter(waiterID uint64, key keys.Key, deadlockCycle []uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if requester := t.findWaiterLocked(waiterID, key); requester != nil && (len(deadlockCycle) > 1 || requester.waiter.mode == protocol.RowLockShared) {
		requester.waiter.DeadlockCycle = deadlockCycle
		t.cancelWaitLocked(requester.waiter)
	}
}

// findWaiterLocked returns nil unless the owner with waiterID is in the queue of key.
func (t *Table) findWaiterLocked(waiterID uint64, key keys.Key) *owner {
	if requester := t.owners[waiterID]; requester != nil && requester.waiter != nil && requester.waiter.lock.key == string(key) {
		return requester
	}
	return nil
}

// FindBlockers returns those holders that the waiter waits for, directly or behind others in the queue of key,
// and that wait for a lock themselves.
func (t *Table) FindBlockers(waiterID uint64, key keys.Key) (blockers []*protocol.RowLockBlocker) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	requester := t.findWaiterLocked(waiterID, key)
	if requester == nil {
		return nil
	}
	for _, granted := range requester.waiter.lock.grants {
		isPassed := requester.waiter.PreviousMode == protocol.RowLockIncrement && granted.mode == protocol.RowLockIncrement
		if holder := granted.owner; holder != requester && len(holder.awaitedKey) > 0 && !isPassed {
			blockers = append(blockers, &protocol.RowLockBlocker{Owner: holder.RowLockOwner, AwaitedKey: holder.awaitedKey})
		}
	}
	return blockers
}
