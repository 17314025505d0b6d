package txn

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeouts"
)

// rowLockOverheadBytes is the memory of a row lock on the gateway, apart from one copy of its key.
const rowLockOverheadBytes = 176

// maxUnorderedLockCount bounds the locks of one set that a report visits without reporting them.
const maxUnorderedLockCount = 64

// maxChangesPerMutexHold bounds the changes for which a report or a renewal waits.
const maxChangesPerMutexHold = 4 << 10

// rowLockSet holds the row locks of a transaction. Its methods belong to the transaction's goroutine.
type rowLockSet struct {
	client *Client
	owner  *protocol.RowLockOwner
	// held is modified with mutex, because a report reads it.
	held map[string]heldLock
	// orderedKeys is nil, or has the keys of held since those were more than maxUnorderedLockCount.
	orderedKeys *btree.Set[string]
	// changes has each grant that has added to held, oldest first.
	changes   []lockChange
	sizeBytes int
	groups    map[lockGroupID]lockGroup
	// checkTime is when the first of groups was added, or CheckOldRowLocks last checked them.
	checkTime time.Time
	// sharedCount is the number of locks with isShared.
	sharedCount int
	// hasUnansweredRequest is set once the call of a request has failed or was canceled.
	hasUnansweredRequest atomic.Bool

	// mutex guards the fields below, which the renewal of the lease uses too.
	mutex sync.Mutex
	// stores has every store that may know the owner.
	stores []*routing.Store
	// regions has the routes by which locks were requested.
	regions    map[*routing.Region]struct{}
	awaitedKey keys.Key
	// waitStartTime is when awaitedKey was set.
	waitStartTime time.Time
	// sequence is that of the last notice.
	sequence uint64
	// reservedKey is locked exclusively for a rerun that has not asked for it yet, and is not in held.
	reservedKey keys.Key
	// prefetched has had an element since prefetchTime. Its keys are not in held, unless their attempts are nil.
	prefetched   map[string]prefetchedLock
	prefetchTime time.Time
	// isRequestingPrefetched is set while a request for a key of prefetched may be in flight. A notice that lowers the key would undo its grant.
	isRequestingPrefetched bool
	// renewal is nil once the set is released.
	renewal *time.Timer
}

type heldLock struct {
	mode protocol.RowLockMode
	// readTS is 0 until the row has been read under the lock. versionTS is then its newest commit_ts, at most readTS.
	readTS, versionTS protocol.Timestamp
	// isShared is set once a request for a shared lock has found the row.
	isShared bool
}

type lockChange struct {
	key          string
	previousMode protocol.RowLockMode
}

func newRowLockSet(client *Client, owner *protocol.RowLockOwner) *rowLockSet {
	s := &rowLockSet{client: client, owner: owner, held: map[string]heldLock{}, regions: map[*routing.Region]struct{}{}}
	client.rowLocks.add(s)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.renewal = time.AfterFunc(timeouts.RowLockRenewalInterval, s.renewLease)
	return s
}

// get returns the lock of key. Like countChanges, it accepts a nil set.
func (s *rowLockSet) get(key keys.Key) heldLock {
	if s == nil {
		return heldLock{}
	}
	return s.held[string(key)]
}

func (s *rowLockSet) countChanges() int {
	if s == nil {
		return 0
	}
	return len(s.changes)
}

// addLocked records a grant of mode.
func (s *rowLockSet) addLocked(key keys.Key, mode protocol.RowLockMode) {
	lock := s.held[string(key)]
	if mode = mode.Combine(lock.mode); mode != lock.mode {
		change := lockChange{string(key), lock.mode}
		s.changes, s.sizeBytes = append(s.changes, change), s.sizeBytes+len(key)+rowLockOverheadBytes
		s.setModeLocked(change.key, mode)
	}
}

// addUnrequested records a lock that a table lock implies.
func (s *rowLockSet) addUnrequested(key keys.Key, mode protocol.RowLockMode) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addLocked(key, mode)
}

func (s *rowLockSet) setModeLocked(key string, mode protocol.RowLockMode) {
	lock := s.held[key]
	if mode <= protocol.RowLockIncrement {
		// Others may now write the row, so an earlier read is no longer protected.
		if lock.isShared {
			s.sharedCount--
		}
		lock = heldLock{}
	}
	lock.mode = mode
	if s.held[key] = lock; mode == protocol.RowLockNone {
		delete(s.held, key)
	}
	switch {
	case s.orderedKeys != nil && mode == protocol.RowLockNone:
		s.orderedKeys.Delete(key)
	case s.orderedKeys != nil:
		s.orderedKeys.Load(key)
	case len(s.held) > maxUnorderedLockCount:
		s.orderedKeys = &btree.Set[string]{}
		for heldKey := range s.held {
			s.orderedKeys.Insert(heldKey)
		}
	}
}

// recordRead notes that the row of key, which is locked, was read at readTS.
func (s *rowLockSet) recordRead(key keys.Key, readTS, versionTS protocol.Timestamp, isShared bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lock := s.held[string(key)]
	if lock.readTS, lock.versionTS = readTS, versionTS; isShared && !lock.isShared {
		lock.isShared = true
		s.sharedCount++
	}
	s.held[string(key)] = lock
}

// rollBack undoes the grants from the one at changeCount on, except for the keys that isKept, which may be nil, accepts.
func (s *rowLockSet) rollBack(changeCount int, isKept func(key string) bool) {
	if s.countChanges() <= changeCount {
		return
	}
	isUndone := func(change lockChange) bool { return isKept == nil || !isKept(change.key) }
	for end := len(s.changes); end > changeCount; end -= maxChangesPerMutexHold {
		s.undoChanges(s.changes[max(changeCount, end-maxChangesPerMutexHold):end], isUndone)
	}
	s.changes = s.changes[:changeCount+len(slices.DeleteFunc(s.changes[changeCount:], isUndone))]
}

// undoChanges undoes those of changes that isUndone accepts, newest first, and tells the stores.
func (s *rowLockSet) undoChanges(changes []lockChange, isUndone func(lockChange) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	notice := &protocol.RowLockNotice{}
	for _, change := range slices.Backward(changes) {
		if isUndone(change) {
			s.setModeLocked(change.key, change.previousMode)
			s.sizeBytes -= len(change.key) + rowLockOverheadBytes
			notice.LoweredKeys, notice.LoweredModes = append(notice.LoweredKeys, []byte(change.key)), append(notice.LoweredModes, change.previousMode)
		}
	}
	if len(notice.LoweredKeys) > 0 {
		s.sendNoticeLocked(notice)
	}
}

// forgetReads keeps only the modes of the locks.
func (s *rowLockSet) forgetReads() {
	for changes := range slices.Chunk(s.changes, maxChangesPerMutexHold) {
		s.mutex.Lock()
		for _, change := range changes {
			s.held[change.key] = heldLock{mode: s.held[change.key].mode}
		}
		s.mutex.Unlock()
	}
	s.sharedCount, s.groups = 0, nil
}

// listNewKeys returns the keys that had no lock before the grant at changeCount, and have one now.
func (s *rowLockSet) listNewKeys(changeCount int) map[string]bool {
	newKeys := make(map[string]bool, len(s.changes)-changeCount)
	for _, change := range s.changes[changeCount:] {
		if change.previousMode == protocol.RowLockNone {
			newKeys[change.key] = true
		}
	}
	return newKeys
}

// discardGrant lowers the lock of key to the recorded mode, in case a store has granted more.
func (s *rowLockSet) discardGrant(key keys.Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sendNoticeLocked(&protocol.RowLockNotice{LoweredKeys: [][]byte{key}, LoweredModes: []protocol.RowLockMode{s.get(key).mode}})
}

// beginRequest precedes the request for batch, and returns its sequence number.
func beginRequest[Item any](s *rowLockSet, batch routing.KeyBatch[Item]) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addStoreLocked(batch.Store)
	for _, group := range batch.Regions {
		s.regions[group.Region] = struct{}{}
	}
	return s.sequence
}

func (s *rowLockSet) addStoreLocked(store *routing.Store) {
	if !slices.Contains(s.stores, store) {
		s.stores = append(s.stores, store)
	}
}

// sendNoticeLocked does not wait.
func (s *rowLockSet) sendNoticeLocked(notice *protocol.RowLockNotice) {
	s.sequence++
	if notice.OwnerId, notice.Sequence = s.owner.Id, s.sequence; s.awaitedKey != nil {
		notice.AwaitedKey = s.awaitedKey
	}
	for _, store := range s.stores {
		s.client.lockCalls.Notify(store, notice)
	}
}

// renewLease also ends the reservation, whose rerun has evidently no use for it. It tells the stores if the session has a recorded wait.
func (s *rowLockSet) renewLease() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.renewal != nil && s.client.ctx.Err() == nil {
		notice := s.endReservationLocked()
		isWaiting := s.client.sessionLocks.isWaiting(s.owner.ProcessId)
		if isWaiting {
			notice.AwaitedKey = sessionWaitKey
		}
		if !s.isRequestingPrefetched && (isWaiting || time.Since(s.prefetchTime) >= timeouts.RowLockRenewalInterval) {
			notice = s.endPrefetchLocked(notice)
		}
		s.sendNoticeLocked(notice)
		s.renewal.Reset(timeouts.RowLockRenewalInterval)
	}
}

// endReservationLocked returns a notice that releases reservedKey, if that is set.
func (s *rowLockSet) endReservationLocked() *protocol.RowLockNotice {
	notice := &protocol.RowLockNotice{}
	if s.reservedKey != nil {
		notice.LoweredKeys, notice.LoweredModes, s.reservedKey = [][]byte{s.reservedKey}, []protocol.RowLockMode{protocol.RowLockNone}, nil
	}
	return notice
}

// setAwaitedKey tells the stores what the owner waits for, or with nil that it has stopped. A wait ends
// the reservation and the prefetched locks, which were taken out of the statements' order and could close a cycle.
func (s *rowLockSet) setAwaitedKey(key keys.Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	notice := &protocol.RowLockNotice{}
	if s.awaitedKey = key; key != nil {
		s.waitStartTime = time.Now()
		notice = s.endPrefetchLocked(s.endReservationLocked())
	}
	if len(s.held) > 0 || notice.LoweredKeys != nil {
		s.sendNoticeLocked(notice)
	}
}

func (s *rowLockSet) setReservedKeyLocked(key keys.Key) {
	if s.reservedKey = key; s.renewal != nil {
		s.renewal.Reset(timeouts.RowLockRenewalInterval)
	}
}

// claimReservation turns the reservation into an ordinary lock if isClaimed accepts its key.
func (s *rowLockSet) claimReservation(isClaimed func(keys.Key) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.reservedKey != nil && isClaimed(s.reservedKey) {
		s.addLocked(s.reservedKey, protocol.RowLockExclusive)
		s.reservedKey = nil
	}
}

// release ends all locks. It accepts a nil set.
func (s *rowLockSet) release() {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.renewal != nil {
		s.renewal.Stop()
		s.renewal = nil
		s.client.rowLocks.remove(s)
		s.sendNoticeLocked(&protocol.RowLockNotice{IsFinished: true, HasUnansweredRequest: s.hasUnansweredRequest.Load()})
	}
}

// waitForRelease follows release, and repeats its notice as a call. After an error, the locks end with that notice or with their lease.
func (s *rowLockSet) waitForRelease() {
	if s == nil {
		return
	}
	s.mutex.Lock()
	stores := s.stores
	notice := &protocol.RowLockNotice{OwnerId: s.owner.Id, Sequence: s.sequence, IsFinished: true, HasUnansweredRequest: s.hasUnansweredRequest.Load()}
	s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(s.client.ctx, timeouts.RowLockLease)
	defer cancel()
	for _, store := range stores {
		_, _ = routing.Call(ctx, store, protocol.StoreApplyRowLockNotice, notice)
	}
}
