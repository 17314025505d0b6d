package store

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/timeouts"
)

// reservationTimeout is how long a rerun may take from its turn to its prewrite before the next one starts.
const reservationTimeout = 100 * time.Millisecond

// reservationTable orders the reruns on contended keys.
//
// Under snapshot isolation, waiting for a lock does not help a transaction that has already read the
// key: it fails if the holder commits. Reruns that all start at once fail again, all but a random one.
// So a rerun waits for its turn before it takes its snapshot, and younger prewrites of the key fail
// until it has written. The table is in one leader's memory and affects only progress.
type reservationTable struct {
	mutex sync.Mutex
	// queues has, for each key, the reservation whose turn it is and then the others, oldest first.
	queues map[string][]*reservation
	// byPriority holds the same reservations. A rerun has at most one.
	byPriority map[protocol.Timestamp]*reservation
}

type reservation struct {
	key      string
	priority protocol.Timestamp
	// turn is closed when the reservation becomes the first of its queue.
	turn chan struct{}
	// expiry is set when the rerun is told to start.
	expiry *time.Timer
}

func (s *Store) handleReserve(ctx context.Context, request *protocol.ReserveRequest) (*protocol.ReserveResponse, error) {
	replica := s.host.FindReplica(request.GetKey())
	if replica == nil || !replica.Status().IsLeader {
		return &protocol.ReserveResponse{}, nil
	}
	waitCtx, cancel := context.WithTimeout(ctx, timeouts.MaxLockWait)
	defer cancel()
	priority := protocol.Timestamp(request.GetPriority())
	s.spanReservations.waitForOlder(waitCtx, request.GetKey(), priority)
	reserved := s.reservations.add(request.GetKey(), priority)
	defer s.reservations.startExpiry(reserved)
	select {
	case <-reserved.turn:
	case <-waitCtx.Done():
	}
	// A snapshot taken before the current holder commits would conflict with it.
	s.waitForKey(waitCtx, replica.Region().ID(), request.GetKey(), func(mvcc.Blocker) bool { return true })
	return &protocol.ReserveResponse{}, ctx.Err()
}

// waitForKey returns once key has no lock that isAwaited selects, the store no longer leads the region, or ctx has ended.
func (s *Store) waitForKey(ctx context.Context, regionID protocol.RegionID, key keys.Key, isAwaited func(mvcc.Blocker) bool) {
	for waiter := s.newLockWaiter(regionID); ; {
		blockers, released := s.rows.WatchBlockers(regionID, newBlockedMutation(key, protocol.RowLockExclusive))
		if !slices.ContainsFunc(blockers, isAwaited) || !s.isLeader(regionID) || !waiter.waitForRelease(ctx, blockers, released) {
			return
		}
	}
}

// findReservedKey returns a key of the prewrite that is reserved for an older transaction, or nil.
func (s *Store) findReservedKey(prewrite *protocol.Prewrite) keys.Key {
	isReserved := s.newReservationCheck(protocol.Timestamp(prewrite.GetPriority()))
	mutations, _ := mvcc.ParseMutationList(prewrite.GetMutations()) // CheckPrewrite reports a malformed list.
	for i := range mutations.Len() {
		if mutation := mutations.Get(i); isReserved(&mutation) {
			return mutation.Key
		}
	}
	return nil
}

// newReservationCheck returns a function that reports whether a transaction older than priority has reserved the key of a mutation.
func (s *Store) newReservationCheck(priority protocol.Timestamp) func(*mvcc.Mutation) bool {
	olderSpans := s.spanReservations.listOlder(priority)
	return func(mutation *mvcc.Mutation) bool {
		return s.reservations.isTurnOfOlder(mutation.Key, priority) ||
			len(olderSpans) > 0 && !mutation.MustNotExist && findReservation(olderSpans, mutation.Key) >= 0
	}
}

// waitForReservations returns once no span with key is reserved, or after timeouts.MaxLockWait.
func (s *Store) waitForReservations(ctx context.Context, key keys.Key) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.MaxLockWait)
	defer cancel()
	s.spanReservations.waitForOlder(ctx, key, protocol.MaxTimestamp)
}

func (t *reservationTable) add(key keys.Key, priority protocol.Timestamp) *reservation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.queues == nil {
		t.queues, t.byPriority = map[string][]*reservation{}, map[protocol.Timestamp]*reservation{}
	}
	t.removeLocked(t.byPriority[priority])
	added := &reservation{key: string(key), priority: priority, turn: make(chan struct{})}
	queue, index := t.queues[added.key], 0
	if len(queue) == 0 {
		close(added.turn)
	} else {
		index, _ = slices.BinarySearchFunc(queue[1:], priority, func(other *reservation, priority protocol.Timestamp) int {
			return cmp.Compare(other.priority, priority)
		})
		index++
	}
	t.queues[added.key], t.byPriority[priority] = slices.Insert(queue, index, added), added
	return added
}

// startExpiry ends the reservation after reservationTimeout, or at once if its turn has not come.
func (t *reservationTable) startExpiry(reserved *reservation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if queue := t.queues[reserved.key]; len(queue) == 0 || queue[0] != reserved {
		t.removeLocked(reserved)
		return
	}
	reserved.expiry = time.AfterFunc(reservationTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.removeLocked(reserved)
	})
}

// release ends the reservation of the rerun with the priority, if it was told to start.
func (t *reservationTable) release(priority protocol.Timestamp) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if reserved := t.byPriority[priority]; reserved != nil && reserved.expiry != nil {
		reserved.expiry.Stop()
		t.removeLocked(reserved)
	}
}

func (t *reservationTable) removeLocked(reserved *reservation) {
	if reserved == nil || t.byPriority[reserved.priority] != reserved {
		return
	}
	delete(t.byPriority, reserved.priority)
	index := slices.Index(t.queues[reserved.key], reserved)
	queue := slices.Delete(t.queues[reserved.key], index, index+1)
	if len(queue) == 0 {
		delete(t.queues, reserved.key)
		return
	}
	if t.queues[reserved.key] = queue; index == 0 {
		close(queue[0].turn)
	}
}

// isTurnOfOlder reports whether it is the turn of a transaction older than priority on key.
func (t *reservationTable) isTurnOfOlder(key keys.Key, priority protocol.Timestamp) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[string(key)]
	return len(queue) > 0 && queue[0].priority < priority
}
