package batch

import (
	"cmp"
	"math"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/timeouts"
)

// A member needs credits at the leader of each of its keys before it locks any. Credits stand for rows and for prewrites, and return with the
// store's answer. Each window of a gateway at a store is a minimum, plus what the store answers during targetQueueDelay and the time that
// a prewrite spends outside the store. By Little's law, the store's queue is then about targetQueueDelay in any overload, however slow
// the gateways are. The excess waits in the gateway, and forms larger batches.
const (
	targetQueueDelay = 250 * time.Millisecond
	// The minimum window for rows is the gateway's share of sharedMinRowWindow, and at least smallestMinRowWindow.
	sharedMinRowWindow, smallestMinRowWindow = 1024, 64
	// maxMinWindowDivisor bounds how far a long queue shrinks that.
	maxMinWindowDivisor = 8
	minPrewriteWindow   = 8
	// A row costs one credit, and one more for each bytesPerCredit. The first row of a batch in a region also pays for their log entry.
	bytesPerCredit, entryCredits = 256, 3
	// maxTransitDelay bounds the time outside the store that enlarges a window. A longer one is a stall, which the next prewrite will not meet.
	maxTransitDelay = 2 * targetQueueDelay
	// maxWindowGrowth bounds the window that one fast answer opens, as a multiple of its credits.
	maxWindowGrowth = 8
	// creditTimeout, or twice the store's latency, ends a grant if the store has answered for most of it or of a later one, so that one unavailable region does not
	// stop the other regions of its store. A store that answers nothing gets no more, nor does one whose late answers show that its regions are merely slow.
	creditTimeout = 500 * time.Millisecond
	peakDecayTime = 2 * time.Second
)

// creditTable holds one gateway's windows. It is safe for concurrent use, and the zero value is ready.
type creditTable struct {
	// loneMinRowWindow replaces sharedMinRowWindow in a Lane. It is 0 for batches.
	loneMinRowWindow int
	// loneQueueDelay, unless 0, replaces targetQueueDelay in the windows for rows.
	loneQueueDelay time.Duration

	mutex  sync.Mutex
	stores map[protocol.NodeID]*storeCredits
}

func (t *creditTable) isLane() bool { return t.loneMinRowWindow > 0 }

func countRowCredits(key keys.Key, valueBytes int) int {
	return 1 + (len(key)+valueBytes)/bytesPerCredit
}

// storeCredits is the state of one store at updateTime.
type storeCredits struct {
	rows, prewrites window
	// queueDelay is the target of the window for rows.
	queueDelay time.Duration
	// grants is in order of time.
	grants     []*grant
	updateTime time.Time
	// answeredTime is the time of the latest grant of whose rows the store has answered half.
	answeredTime time.Time
	// lateAnswerTime is when the store has last answered for rows that were creditTimeout old.
	lateAnswerTime time.Time
	// transitDelay is the part of the latest answer's round trip that was outside the store.
	transitDelay time.Duration
	// latency is the store's time for that half of the grant of answeredTime. The first answer would hide a slow quorum behind its fastest region.
	latency time.Duration
	// peakLatency is the store's longest time for any answer. It decays with the time constant peakDecayTime.
	peakLatency time.Duration
	// isOverdrawn is set if a window was full before the latest grant.
	isOverdrawn bool
}

func (s *storeCredits) isFull(usualMinRowWindow int) bool {
	return s.rows.isFull(s.getMinRowWindow(usualMinRowWindow), s.queueDelay+s.transitDelay) || s.prewrites.isFull(minPrewriteWindow, targetQueueDelay+s.transitDelay)
}

// isProbeDue allows one prewrite beyond the windows each time that the age of the oldest grant doubles. The prewrites of a Lane
// may all wait for locks, whose holder may need credits itself. The answer to the probe ends their grants.
func (s *storeCredits) isProbeDue(now time.Time) bool {
	if len(s.grants) == 0 {
		return true
	}
	firstTime, lastTime := s.grants[0].time, s.grants[len(s.grants)-1].time
	return now.Sub(lastTime) >= max(creditTimeout, 2*s.latency, lastTime.Sub(firstTime))
}

// getMinRowWindow shrinks usualWindow while the store's queue is too long. All stores of a saturated triple share three cores,
// which may manage fewer rows in targetQueueDelay than their usual windows hold.
func (s *storeCredits) getMinRowWindow(usualWindow int) int {
	excess := max(float64(s.latency)/float64(targetQueueDelay), 1)
	return int(float64(usualWindow) / min(excess*excess, maxMinWindowDivisor))
}

// window counts one kind of credits.
type window struct {
	heldCredits int
	// answeredCredits decays with the time constant targetQueueDelay.
	answeredCredits float64
}

// isFull reports whether the window holds minWindow and what the store answers in coveredDelay.
func (w *window) isFull(minWindow int, coveredDelay time.Duration) bool {
	return float64(w.heldCredits-minWindow) >= w.answeredCredits*float64(coveredDelay)/float64(targetQueueDelay)
}

// grant is the credits of one batch at one store.
type grant struct {
	store *storeCredits
	time  time.Time
	// Of the rowCredits, the store has not answered pendingRowCredits. The prewrite is pending until the first answer for a row.
	rowCredits, pendingRowCredits int
	isPrewritePending             bool
	// hasEnded is set once the grant holds no credits, even if some are pending.
	hasEnded bool
}

// grantSet has a batch's grants by store.
type grantSet map[protocol.NodeID]*grant

func (t *creditTable) getStore(storeID protocol.NodeID, now time.Time) *storeCredits {
	store := t.stores[storeID]
	if store == nil {
		if store = (&storeCredits{queueDelay: cmp.Or(t.loneQueueDelay, targetQueueDelay), updateTime: now}); t.stores == nil {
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
	s.peakLatency = time.Duration(float64(s.peakLatency) * math.Exp(-float64(elapsed)/float64(peakDecayTime)))
	decay := math.Exp(-float64(elapsed) / float64(targetQueueDelay))
	s.rows.answeredCredits, s.prewrites.answeredCredits, s.updateTime = s.rows.answeredCredits*decay, s.prewrites.answeredCredits*decay, now
	for len(s.grants) > 0 && (s.grants[0].hasEnded || s.grants[0].hasExpired(now)) {
		s.grants[0].end()
		s.grants = s.grants[1:]
	}
}

// getProgressDeadline returns until when the store counts as working off a queue.
func (s *storeCredits) getProgressDeadline() time.Time {
	return s.lateAnswerTime.Add(timeouts.BatchPrewriteTimeout)
}

func (g *grant) hasExpired(now time.Time) bool {
	s := g.store
	return now.Sub(g.time) >= max(creditTimeout, 2*s.latency) && !g.time.After(s.answeredTime) && now.After(s.getProgressDeadline())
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

// recordAnswer returns the credits of g, which may be nil, except for pendingShare of its rows. storeLatency is 0 if unknown.
func (t *creditTable) recordAnswer(g *grant, pendingShare float64, storeLatency time.Duration, now time.Time) {
	if g == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	g.recordAnswer(int(float64(g.rowCredits)*pendingShare), storeLatency, now)
}

// recordPartialAnswer returns rowCredits of g. All the time since the grant counts as the store's latency.
func (t *creditTable) recordPartialAnswer(g *grant, rowCredits int, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	g.recordAnswer(g.pendingRowCredits-rowCredits, now.Sub(g.time), now)
}

func (g *grant) recordAnswer(pendingRowCredits int, storeLatency time.Duration, now time.Time) {
	if pendingRowCredits >= g.pendingRowCredits {
		return
	}
	if now.Sub(g.time) >= creditTimeout {
		g.store.lateAnswerTime = now
	}
	if g.store.advance(now); g.time.After(g.store.answeredTime) && 2*pendingRowCredits <= g.rowCredits {
		g.store.answeredTime, g.store.latency = g.time, storeLatency
	} else if g.time.After(g.store.answeredTime) {
		g.store.latency = max(g.store.latency, storeLatency)
	}
	g.store.peakLatency = max(g.store.peakLatency, storeLatency)
	growth := 0.0
	if storeLatency > 0 {
		g.store.transitDelay = min(max(now.Sub(g.time)-storeLatency, 0), maxTransitDelay)
		growth = min(float64(targetQueueDelay)/float64(storeLatency), maxWindowGrowth)
	}
	// The store's capacity is at least this answer's rows in storeLatency, whatever a stall or a pause has left of the recent rate.
	rows := &g.store.rows
	rows.answeredCredits = max(rows.answeredCredits+float64(g.pendingRowCredits-pendingRowCredits), growth*float64(g.rowCredits-pendingRowCredits))
	if g.isPrewritePending {
		g.store.prewrites.answeredCredits++
	}
	g.countHeldCredits(-1)
	g.pendingRowCredits, g.isPrewritePending = pendingRowCredits, false
	g.countHeldCredits(1)
}

// recordTimeout takes the age of g, which may be nil, as a lower bound of the latency, unless the store has answered it or a later grant.
// Otherwise a minimum window that outlasts the timeout would be repeated at its full size, and never be answered.
func (t *creditTable) recordTimeout(g *grant, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if g != nil && g.time.After(g.store.answeredTime) {
		g.store.latency = max(g.store.latency, now.Sub(g.time))
	}
}

// getProgressDeadline is that of the store of g, or zero for nil.
func (t *creditTable) getProgressDeadline(g *grant) time.Time {
	if g == nil {
		return time.Time{}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return g.store.getProgressDeadline()
}

// getLowestPeakLatency returns the peakLatency of the fastest store of grants, or 0 if there is none.
func (t *creditTable) getLowestPeakLatency(grants grantSet, now time.Time) (lowest time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isFirst := true
	for _, granted := range grants {
		if granted.store.advance(now); isFirst || granted.store.peakLatency < lowest {
			lowest, isFirst = granted.store.peakLatency, false
		}
	}
	return lowest
}

// cancel ends g, which may be nil, without an answer.
func (t *creditTable) cancel(g *grant) {
	if g != nil {
		t.release(grantSet{0: g})
	}
}

// release ends the grants of a finished batch.
func (t *creditTable) release(grants grantSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, granted := range grants {
		granted.end()
	}
}
