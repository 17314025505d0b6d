package batch

import (
	"math"
	"slices"
	"sync"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// A member needs credits at the leader of each of its keys before it locks any. Credits stand for rows and for prewrites, and return with the
// store's answer. Each window of a gateway at a store is a minimum, plus what the store has answered during the last targetQueueDelay.
// By Little's law, the store's queue is then about that long in any overload. The excess waits in the gateway, and forms larger batches.
const (
	targetQueueDelay = 250 * time.Millisecond
	// The minimum window for rows is the gateway's share of sharedMinRowWindow, and at least smallestMinRowWindow.
	sharedMinRowWindow, smallestMinRowWindow = 256, 16
	minPrewriteWindow                        = 8
	// A row costs one credit more for each bytesPerCredit.
	bytesPerCredit = 512
	// creditTimeout ends a grant if the store has answered for a part of it or for a later one, so that one unavailable region does not
	// stop the other regions of its store. A store that answers nothing gets no more.
	creditTimeout = 500 * time.Millisecond
	// fullBatchBytes is the size at which a batch takes no more members.
	fullBatchBytes = 2 << 20
)

// creditTable holds one gateway's windows. It is safe for concurrent use, and the zero value is ready.
type creditTable struct {
	mutex  sync.Mutex
	stores map[protocol.NodeID]*storeCredits
}

// storeCredits is the state of one store at updateTime.
type storeCredits struct {
	rows, prewrites window
	// grants is in order of time.
	grants     []*grant
	updateTime time.Time
	// answeredTime is the time of the latest grant with an answer.
	answeredTime time.Time
}

// window counts one kind of credits.
type window struct {
	heldCredits int
	// answeredCredits decays with the time constant targetQueueDelay.
	answeredCredits float64
}

func (w *window) isFull(minWindow int) bool {
	return float64(w.heldCredits-minWindow) >= w.answeredCredits
}

// grant is the credits of one batch at one store.
type grant struct {
	store *storeCredits
	time  time.Time
	// Of the rowCredits, the store has not answered pendingRowCredits. The prewrite is pending until the first answer.
	rowCredits, pendingRowCredits int
	isPrewritePending             bool
	// hasEnded is set once the grant holds no credits, even if some are pending.
	hasEnded bool
}

// grantSet has a batch's grants by store.
type grantSet map[protocol.NodeID]*grant

// findStores sets the storeIDs of each member, unless they are younger than targetQueueDelay. The leaders of an overloaded store move.
func findStores(routes *routing.Table, waiting []*member, now time.Time) {
	for i := range waiting {
		if now.Sub(waiting[i].routeTime) < targetQueueDelay {
			continue
		}
		waiting[i].storeIDs, waiting[i].routeTime = make([]protocol.NodeID, len(waiting[i].Mutations)), now
		var region *routing.Region
		for j := range waiting[i].Mutations {
			if key := waiting[i].Mutations[j].Key; region == nil || !region.Span.ContainsKey(key) {
				region = routes.Find(key)
			}
			if region != nil {
				waiting[i].storeIDs[j] = region.Leader
			}
		}
	}
}

// admit divides waiting, whose storage it reuses, into the members of the next batch and the rest. Both keep their order.
func (t *creditTable) admit(waiting []*member, gatewayCount int, now time.Time) (admitted, rest []*member, grants grantSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	minRowWindow, sizeBytes := max(sharedMinRowWindow/gatewayCount, smallestMinRowWindow), 0
	grants = grantSet{}
	isFull := func(storeID protocol.NodeID) bool {
		store, granted := t.getStore(storeID, now), grants[storeID]
		switch {
		case storeID == 0:
			return false // A key without a leader fails at once, and its member then waits for the region.
		case granted == nil:
			return store.rows.isFull(minRowWindow) || store.prewrites.isFull(minPrewriteWindow)
		default:
			// One batch with the whole window would be answered at once, and so enlarge the window each time.
			return store.rows.isFull(minRowWindow) || float64(2*granted.rowCredits-minRowWindow) >= store.rows.answeredCredits
		}
	}
	rest = slices.DeleteFunc(waiting, func(candidate *member) bool {
		if sizeBytes >= fullBatchBytes || slices.ContainsFunc(candidate.storeIDs, isFull) {
			return false
		}
		for i, storeID := range candidate.storeIDs {
			if grants[storeID] == nil {
				grants[storeID] = t.getStore(storeID, now).addGrant(now)
			}
			grants[storeID].addRow(1 + len(candidate.Mutations[i].Value)/bytesPerCredit)
		}
		admitted, sizeBytes = append(admitted, candidate), sizeBytes+candidate.SizeBytes
		return true
	})
	return admitted, rest, grants
}

func (t *creditTable) getStore(storeID protocol.NodeID, now time.Time) *storeCredits {
	store := t.stores[storeID]
	if store == nil {
		if store = (&storeCredits{updateTime: now}); t.stores == nil {
			t.stores = map[protocol.NodeID]*storeCredits{}
		}
		t.stores[storeID] = store
	}
	store.advance(now)
	return store
}

func (s *storeCredits) advance(now time.Time) {
	elapsed := now.Sub(s.updateTime)
	if elapsed <= 0 {
		return
	}
	decay := math.Exp(-float64(elapsed) / float64(targetQueueDelay))
	s.rows.answeredCredits, s.prewrites.answeredCredits, s.updateTime = s.rows.answeredCredits*decay, s.prewrites.answeredCredits*decay, now
	for len(s.grants) > 0 && (s.grants[0].hasEnded || now.Sub(s.grants[0].time) >= creditTimeout && !s.grants[0].time.After(s.answeredTime)) {
		s.grants[0].end()
		s.grants = s.grants[1:]
	}
}

func (s *storeCredits) addGrant(now time.Time) *grant {
	s.prewrites.heldCredits++
	s.grants = append(s.grants, &grant{store: s, time: now, isPrewritePending: true})
	return s.grants[len(s.grants)-1]
}

func (g *grant) addRow(credits int) {
	g.rowCredits += credits
	g.pendingRowCredits += credits
	g.store.rows.heldCredits += credits
}

// countHeldCredits adds sign times the grant's credits to those that its windows hold.
func (g *grant) countHeldCredits(sign int) {
	if g.hasEnded {
		return
	}
	if g.store.rows.heldCredits += sign * g.pendingRowCredits; g.isPrewritePending {
		g.store.prewrites.heldCredits += sign
	}
}

func (g *grant) end() {
	g.countHeldCredits(-1)
	g.hasEnded = true
}

// recordAnswer returns the credits of g, which may be nil, except for pendingShare of its rows.
func (t *creditTable) recordAnswer(g *grant, pendingShare float64, now time.Time) {
	if g == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if g.store.advance(now); g.time.After(g.store.answeredTime) {
		g.store.answeredTime = g.time
	}
	pendingRowCredits := min(int(float64(g.rowCredits)*pendingShare), g.pendingRowCredits)
	if g.store.rows.answeredCredits += float64(g.pendingRowCredits - pendingRowCredits); g.isPrewritePending {
		g.store.prewrites.answeredCredits++
	}
	g.countHeldCredits(-1)
	g.pendingRowCredits, g.isPrewritePending = pendingRowCredits, false
	g.countHeldCredits(1)
}

// release ends the grants of a finished batch.
func (t *creditTable) release(grants grantSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, granted := range grants {
		granted.end()
	}
}
