package rowlock

import (
	"slices"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/timeouts"
)

const (
	// lockBytes is the memory of a lock whose key has at most shortKeyBytes.
	lockBytes, shortKeyBytes = 200, 32
	// minRecordedCount is the number of locks that each owner gets regardless of Table.MemoryLimit.
	minRecordedCount = 1 << 10
	// maxVisitedCount bounds the locks of one owner that a release or a sample visits while it holds the mutex.
	maxVisitedCount = 1 << 12
)

// Table is safe for concurrent use. The zero value is empty.
type Table struct {
	// MemoryLimit, if not 0, is the bytes of the locks from which TryAcquire refuses further ones.
	MemoryLimit int64

	mutex  sync.Mutex
	locks  map[string]*lock
	owners map[uint64]*owner
	// sizeBytes is the memory of locks.
	sizeBytes int64
	// admissions holds the prewrites that have passed the table and are not applied yet.
	admissions  map[*admission]struct{}
	recoveries  []*Recovery
	lastLeaseID uint64
	// finishedOwners has the IDs of the owners that have ended with an unanswered request. They are granted nothing.
	finishedOwners map[uint64]struct{}
}

// owner is a transaction with a lease.
type owner struct {
	*protocol.RowLockOwner
	// locks has every lock that the owner holds, and may have some that it has released.
	locks []*lock
	// loweredCount is the number of keys that notices have lowered since compactLocks.
	loweredCount int
	// waiter is nil unless the owner is queued on this store.
	waiter *Waiter
	// awaitedKey is what the owner has last reported to wait for, on any store.
	awaitedKey keys.Key
	// sequence is that of the notice with awaitedKey.
	sequence uint64
	// leaseID is unique in the table, and is replaced when a writer passes one of the owner's locks.
	leaseID uint64
	// expiry ends the lease.
	expiry *time.Timer
}

type grant struct {
	owner *owner
	mode  protocol.RowLockMode
	// index is that of the lock in owner.locks, which repeats a lock that was released and granted again.
	index uint32
	// sequence is that of the last request.
	sequence uint64
}

// lock is in its table while it has a grant.
type lock struct {
	key    string
	grants []grant
	// queue has the holders that strengthen their locks, and then the other waiters in order of arrival.
	queue []*Waiter
}

func (l *lock) getSizeBytes() int64 { return lockBytes + int64(max(len(l.key)-shortKeyBytes, 0)) }

func (l *lock) findGrant(holder *owner) int {
	return slices.IndexFunc(l.grants, func(granted grant) bool { return granted.owner == holder })
}

func (l *lock) getMode(holder *owner) protocol.RowLockMode {
	if index := l.findGrant(holder); index >= 0 {
		return l.grants[index].mode
	}
	return protocol.RowLockNone
}

// isCompatible reports whether the other grants let requester add mode to its own.
func (l *lock) isCompatible(requester *owner, mode protocol.RowLockMode) bool {
	heldMode := l.getMode(requester)
	if heldMode == protocol.RowLockExclusive {
		return true
	}
	mode = mode.Combine(heldMode)
	return !slices.ContainsFunc(l.grants, func(other grant) bool {
		switch {
		case other.owner == requester:
			return false
		case mode != protocol.RowLockExclusive:
			return other.mode != mode
		case heldMode == protocol.RowLockIncrement && other.mode == protocol.RowLockIncrement:
			return other.owner.Id < requester.Id && len(other.owner.awaitedKey) == 0
		default:
			return true
		}
	})
}

// compactLocks forgets the released locks. A large statement releases millions.
func (o *owner) compactLocks() {
	var kept []*lock
	for index, held := range o.locks {
		if i := held.findGrant(o); i >= 0 && held.grants[i].index == uint32(index) {
			held.grants[i].index, kept = uint32(len(kept)), append(kept, held)
		}
	}
	o.locks, o.loweredCount = kept, 0
}

// Request names a lock.
type Request struct {
	Key keys.Key
	// Sequence is that of the owner's last notice before the request.
	Sequence uint64
}

// Result is what became of a Request.
type Result struct {
	IsGranted bool
	// IsOutOfMemory is set if Table.MemoryLimit has refused the request.
	IsOutOfMemory bool
	// PreviousMode is the owner's mode before the request.
	PreviousMode protocol.RowLockMode
	// LeaseID is the protocol.LockedRow.LeaseId of a grant.
	LeaseID uint64
}

func (l *lock) addGrant(holder *owner, mode protocol.RowLockMode, request Request) {
	if index := l.findGrant(holder); index >= 0 {
		granted := &l.grants[index]
		granted.mode, granted.sequence = granted.mode.Combine(mode), max(granted.sequence, request.Sequence)
		return
	}
	l.grants, holder.locks = append(l.grants, grant{holder, mode, uint32(len(holder.locks)), request.Sequence}), append(holder.locks, l)
}

// openOwnerLocked returns the owner, which it creates if necessary, with a new lease.
func (t *Table) openOwnerLocked(identity *protocol.RowLockOwner) *owner {
	if known := t.owners[identity.GetId()]; known != nil {
		known.expiry.Reset(timeouts.RowLockLease)
		return known
	}
	if t.owners == nil {
		t.owners, t.locks = map[uint64]*owner{}, map[string]*lock{}
	}
	created := &owner{RowLockOwner: identity}
	t.renewLeaseIDLocked(created)
	created.expiry = time.AfterFunc(timeouts.RowLockLease, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.removeOwnerLocked(created)
	})
	t.owners[created.GetId()] = created
	return created
}

func (t *Table) renewLeaseIDLocked(holder *owner) {
	t.lastLeaseID++
	holder.leaseID = t.lastLeaseID
}

func (t *Table) removeOwnerLocked(removed *owner) {
	if t.owners[removed.GetId()] != removed {
		return
	}
	delete(t.owners, removed.GetId())
	removed.expiry.Stop()
	t.cancelWaitLocked(removed.waiter)
	t.releaseLocked(removed, removed.locks)
}

// releaseLocked leaves all but the first of locks to the background, so that other requests pass in between.
func (t *Table) releaseLocked(removed *owner, locks []*lock) {
	count := min(len(locks), maxVisitedCount)
	for _, held := range locks[:count] {
		t.lowerLocked(held, removed, protocol.RowLockNone)
	}
	if count < len(locks) {
		go func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.releaseLocked(removed, locks[count:])
		}()
	} else if len(t.locks) == 0 && len(removed.locks) > maxVisitedCount {
		t.locks = map[string]*lock{} // A map never shrinks.
	}
}

// TryAcquire grants the requests that need not wait. The caller must wait for the returned prewrites before it reads the rows.
func (t *Table) TryAcquire(identity *protocol.RowLockOwner, mode protocol.RowLockMode, requests []Request) ([]Result, Admissions) {
	results := make([]Result, len(requests))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hasFinishedLocked(identity) {
		return results, nil
	}
	requester := t.openOwnerLocked(identity)
	var admissions Admissions
	for i, request := range requests {
		if t.MemoryLimit > 0 && t.sizeBytes >= t.MemoryLimit && len(requester.locks) >= minRecordedCount && t.locks[string(request.Key)] == nil {
			results[i].IsOutOfMemory = true
		} else if results[i] = t.tryAcquireLocked(requester, mode, request); results[i].IsGranted {
			admissions = t.appendAdmissionsLocked(admissions, request.Key, mode)
		}
	}
	return results, admissions
}

func (t *Table) tryAcquireLocked(requester *owner, mode protocol.RowLockMode, request Request) Result {
	requested := t.openLockLocked(request.Key)
	result := Result{PreviousMode: requested.getMode(requester)}
	if result.IsGranted = (len(requested.queue) == 0 || result.PreviousMode != protocol.RowLockNone) && requested.isCompatible(requester, mode); result.IsGranted {
		requested.addGrant(requester, mode, request)
		result.LeaseID = requester.leaseID
	}
	return result
}

// openLockLocked returns the lock of key. If it creates one, the caller must add a grant.
func (t *Table) openLockLocked(key keys.Key) *lock {
	opened := t.locks[string(key)]
	if opened == nil {
		opened = &lock{key: string(key)}
		t.locks[opened.key], t.sizeBytes = opened, t.sizeBytes+opened.getSizeBytes()
	}
	return opened
}

// Lower weakens the owner's lock of key to mode, or releases it with protocol.RowLockNone.
func (t *Table) Lower(ownerID uint64, key keys.Key, mode protocol.RowLockMode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lowerLocked(t.locks[string(key)], t.owners[ownerID], mode)
}

func (t *Table) lowerLocked(held *lock, holder *owner, mode protocol.RowLockMode) {
	if held == nil {
		return
	}
	switch index := held.findGrant(holder); {
	case index < 0:
		return
	case mode == protocol.RowLockNone:
		held.grants = slices.Delete(held.grants, index, index+1)
	case held.grants[index].mode == protocol.RowLockExclusive:
		held.grants[index].mode = mode
	}
	t.settleLocked(held)
}

// settleLocked follows a change of the grants of held.
func (t *Table) settleLocked(held *lock) {
	if held.grantQueued(); len(held.grants) == 0 {
		delete(t.locks, held.key)
		t.sizeBytes -= held.getSizeBytes()
	}
}

// ApplyNotice renews or ends a lease, and lowers the locks that the notice lists.
func (t *Table) ApplyNotice(notice *protocol.RowLockNotice) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, recovery := range t.recoveries {
		recovery.notices = append(recovery.notices, notice)
	}
	if notice.GetHasUnansweredRequest() {
		t.addFinishedOwnerLocked(notice.GetOwnerId())
	}
	t.applyNoticeLocked(notice)
}

func (t *Table) addFinishedOwnerLocked(ownerID uint64) {
	if t.finishedOwners == nil {
		t.finishedOwners = map[uint64]struct{}{}
	}
	t.finishedOwners[ownerID] = struct{}{}
	time.AfterFunc(timeouts.FinishedOwnerRetention, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.finishedOwners, ownerID)
	})
}

func (t *Table) hasFinishedLocked(identity *protocol.RowLockOwner) bool {
	_, hasFinished := t.finishedOwners[identity.GetId()]
	return hasFinished
}

func (t *Table) applyNoticeLocked(notice *protocol.RowLockNotice) {
	sender := t.owners[notice.GetOwnerId()]
	if sender == nil {
		return
	}
	if notice.GetIsFinished() {
		t.removeOwnerLocked(sender)
		return
	}
	sender.expiry.Reset(timeouts.RowLockLease)
	for i := range min(len(notice.GetLoweredKeys()), len(notice.GetLoweredModes())) {
		if held := t.locks[string(notice.LoweredKeys[i])]; held != nil {
			if index := held.findGrant(sender); index >= 0 && held.grants[index].sequence < notice.GetSequence() {
				t.lowerLocked(held, sender, notice.LoweredModes[i])
			}
		}
	}
	if sender.loweredCount += len(notice.GetLoweredKeys()); sender.loweredCount > max(maxVisitedCount, len(sender.locks)/2) {
		sender.compactLocks()
	}
	if notice.GetSequence() <= sender.sequence {
		return
	}
	sender.sequence = notice.GetSequence()
	wasWaiting := len(sender.awaitedKey) > 0
	if sender.awaitedKey = notice.GetAwaitedKey(); len(sender.awaitedKey) > 0 && !wasWaiting {
		// Its increment locks no longer hold back another one's upgrade.
		for _, held := range sender.locks {
			held.grantQueued()
		}
	}
}

// Close releases all locks and stops the timers of their leases.
func (t *Table) Close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, remaining := range t.owners {
		t.removeOwnerLocked(remaining)
	}
}
