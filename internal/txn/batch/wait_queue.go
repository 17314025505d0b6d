package batch

import (
	"container/heap"
	"slices"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// maxRouteAge bounds the time for which a member waits for a former leader. The leaders of an overloaded store move.
const maxRouteAge = 100 * time.Millisecond

// waitQueue holds the members that lack credits, by the store that blocks them. A tick visits only those whose store has room.
type waitQueue struct {
	credits      *creditTable
	byStore      map[protocol.NodeID]*memberHeap
	memberCount  int
	lastSequence uint64
	// routeTime is when followLeaders has last run.
	routeTime time.Time
}

func newWaitQueue(credits *creditTable) *waitQueue {
	return &waitQueue{credits: credits, byStore: map[protocol.NodeID]*memberHeap{}}
}

// admit returns the members of the next batch, oldest first, and keeps the other arrivals.
func (w *waitQueue) admit(arrivals []*member, routes *routing.Table, gatewayCount int, now time.Time) ([]*member, grantSet) {
	if now.Sub(w.routeTime) >= maxRouteAge {
		w.followLeaders(routes, now)
	}
	w.credits.mutex.Lock()
	defer w.credits.mutex.Unlock()
	next := newAdmission(w.credits, gatewayCount, now)
	// candidates has the oldest member of each store that has room.
	var candidates memberHeap
	takeCandidate := func(storeID protocol.NodeID) {
		if blocked := w.byStore[storeID]; blocked != nil && next.hasRoom(storeID, false) {
			heap.Push(&candidates, heap.Pop(blocked))
			if w.memberCount--; blocked.Len() == 0 {
				delete(w.byStore, storeID)
			}
		}
	}
	for storeID := range w.byStore {
		takeCandidate(storeID)
	}
	for candidates.Len() > 0 {
		candidate := heap.Pop(&candidates).(*member)
		storeID := candidate.getBlockingStore()
		if now.Sub(candidate.routeTime) >= maxRouteAge {
			candidate.findRegions(routes, now)
		}
		if !next.tryAdd(candidate) {
			candidate.hasChangedQueue = candidate.hasChangedQueue || candidate.getBlockingStore() != storeID
			w.add(candidate)
		}
		takeCandidate(storeID)
	}
	for _, candidate := range arrivals {
		w.lastSequence++
		if candidate.sequence = w.lastSequence; !next.tryAdd(candidate) {
			w.add(candidate)
		}
	}
	return next.members, next.grants
}

func (w *waitQueue) add(blocked *member) {
	storeID := blocked.getBlockingStore()
	if w.byStore[storeID] == nil {
		w.byStore[storeID] = &memberHeap{}
	}
	heap.Push(w.byStore[storeID], blocked)
	w.memberCount++
}

// followLeaders gives the members whose blocked key has a new leader to that store.
func (w *waitQueue) followLeaders(routes *routing.Table, now time.Time) {
	var moved []*member
	for storeID, blocked := range w.byStore {
		// A region that is still in routes needs one look-up for all its members.
		isCurrent, movedCount := map[*routing.Region]bool{nil: false}, len(moved)
		*blocked = slices.DeleteFunc(*blocked, func(candidate *member) bool {
			region := candidate.regions[candidate.blockedIndex]
			if _, isKnown := isCurrent[region]; !isKnown {
				isCurrent[region] = routes.Find(region.Span.Start) == region
			}
			if !isCurrent[region] {
				moved = append(moved, candidate)
			}
			return !isCurrent[region]
		})
		if blocked.Len() == 0 {
			delete(w.byStore, storeID)
		} else if len(moved) > movedCount {
			heap.Init(blocked)
		}
	}
	w.memberCount, w.routeTime = w.memberCount-len(moved), now
	for _, candidate := range moved {
		candidate.findRegions(routes, now)
		w.add(candidate)
	}
}

func (w *waitQueue) listMembers() (members []*member) {
	for _, blocked := range w.byStore {
		members = append(members, *blocked...)
	}
	return members
}

func (m *member) getBlockingStore() protocol.NodeID { return getLeader(m.regions[m.blockedIndex]) }

// memberHeap is a heap.Interface whose first member has the lowest rank and sequence.
type memberHeap []*member

func (h memberHeap) Len() int        { return len(h) }
func (h memberHeap) Swap(i, j int)   { h[i], h[j] = h[j], h[i] }
func (h *memberHeap) Push(value any) { *h = append(*h, value.(*member)) }

func (h memberHeap) Less(i, j int) bool {
	return h[i].rank < h[j].rank || h[i].rank == h[j].rank && h[i].sequence < h[j].sequence
}

func (h *memberHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}
