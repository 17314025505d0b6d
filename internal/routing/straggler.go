package routing

import (
	"context"
	"slices"
	"sync"
	"time"

	"tessel/internal/timeutil"
)

const (
	// A request is a straggler after stragglerFactor times its round's median duration, plus StragglerMargin. Once
	// earlyRankPercent of the round have answered, earlyMargin is enough: few can be hedged then, whatever the noise.
	stragglerFactor  = 2
	StragglerMargin  = 60 * time.Millisecond
	earlyMargin      = 10 * time.Millisecond
	earlyRankPercent = 85
	// From this many requests on, a round allows for two early stragglers. The partners of a slow machine are often slow too.
	minPairedStragglerRound = 6

	// slowLossCount is the number of consecutive races that a store must lose to count as slow.
	slowLossCount = 3
	// recurrenceMargin is added to the last avoidance to give the time within which a store counts as still slow.
	recurrenceMargin = time.Second

	// Each request earns one credit and a hedge costs hedgeCost, so hedges add at most 10% to an overload.
	hedgeCost    = 10
	maxHedgeDebt = 32 * hedgeCost
)

// avoidanceBackoff is how long reads avoid a slow store. It doubles each time that the store is still slow afterwards.
var avoidanceBackoff = timeutil.Backoff{Min: 250 * time.Millisecond, Max: 32 * time.Second}

// Round is a set of similar requests that start together. It is safe for concurrent use.
type Round struct {
	requestCount int
	// onMedian, if not nil, is called when hasMedian is closed.
	onMedian func()
	// reference is the round whose limits apply: this one, or the one that it retries.
	reference *Round

	mutex         sync.Mutex
	responseCount int
	// median is the longest duration among the first half of the responses. It is constant once hasMedian is closed.
	median time.Duration
	// hasEarlyRank is closed once getEarlyRank requests have answered.
	hasMedian, hasEarlyRank chan struct{}
}

// NewRound starts a round of requestCount requests. It returns nil for a single one, which is never a straggler.
func NewRound(requestCount int) *Round {
	if requestCount < 2 {
		return nil
	}
	round := &Round{requestCount: requestCount, hasMedian: make(chan struct{}), hasEarlyRank: make(chan struct{})}
	round.reference = round
	return round
}

// newRetryRound starts a round for a single retry of a part of r, which has no peer to be compared with.
func (r *Round) newRetryRound() *Round { return &Round{reference: r} }

// recordResponse is called at most once for each request, with the reading of its clock.
func (r *Round) recordResponse(duration time.Duration) {
	if r.reference != r {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.responseCount++
	if medianRank := (r.requestCount + 1) / 2; r.responseCount <= medianRank {
		if r.median = max(r.median, duration); r.responseCount == medianRank {
			if close(r.hasMedian); r.onMedian != nil {
				r.onMedian()
			}
		}
	}
	if r.responseCount == r.getEarlyRank() && r.responseCount < r.requestCount {
		close(r.hasEarlyRank)
	}
}

func (r *Round) getEarlyRank() int {
	rank := (r.requestCount*earlyRankPercent + 99) / 100
	if r.requestCount >= minPairedStragglerRound {
		return min(rank, r.requestCount-2)
	}
	return rank
}

// waitUntilUnusual returns once the request with clock has taken stragglerFactor times the median, or ctx ends. Without it, a
// scan would ping most of its stores wherever the median exceeds stallProbeDelay. A store that waits for its caller needs no ping.
func (r *Round) waitUntilUnusual(ctx context.Context, clock *requestClock) {
	// Until there is a median, half of the stores may be behind one stalled forwarder.
	limit, hasMedian := StragglerMargin/2, r.reference.hasMedian
	for elapsed, isPaused := clock.read(); (elapsed < limit || isPaused) && ctx.Err() == nil; elapsed, isPaused = clock.read() {
		delay := limit - elapsed
		if isPaused {
			delay = max(delay, stallProbeDelay)
		}
		timer := time.NewTimer(delay)
		select {
		case <-hasMedian:
			limit, hasMedian = stragglerFactor*r.reference.median, nil
		case <-timer.C:
		case <-ctx.Done():
		}
		timer.Stop()
	}
}

// waitUntilStraggling returns true once the request with clock is a straggler, and false if ctx ends first. mayBeEarly allows earlyMargin.
func (r *Round) waitUntilStraggling(ctx context.Context, clock *requestClock, mayBeEarly func() bool) bool {
	r = r.reference
	select {
	case <-r.hasMedian:
	case <-ctx.Done():
		return false
	}
	limit, hasEarlyRank := stragglerFactor*r.median+StragglerMargin, r.hasEarlyRank
	for elapsed := clock.getElapsed(); elapsed < limit && ctx.Err() == nil; elapsed = clock.getElapsed() {
		// A paused clock is polled.
		timer := time.NewTimer(max(limit-elapsed, time.Millisecond))
		select {
		case <-hasEarlyRank:
			if hasEarlyRank = nil; mayBeEarly() {
				limit = stragglerFactor*r.median + earlyMargin
			}
		case <-timer.C:
		case <-ctx.Done():
		}
		timer.Stop()
	}
	return ctx.Err() == nil
}

// earnHedgeCredit is called for a request that could be hedged.
func (r *Router) earnHedgeCredit() {
	if r.hedgeDebt.Load() > 0 {
		r.hedgeDebt.Add(-1)
	}
}

// hasSpareHedgeCredit is false while the remaining credit is reserved for stalls and for the full StragglerMargin.
func (r *Router) hasSpareHedgeCredit() bool { return r.hedgeDebt.Load() < maxHedgeDebt/2 }

// spendHedgeCredit reports whether a straggler may be sent to other stores.
func (r *Router) spendHedgeCredit() bool {
	isAllowed := r.hedgeDebt.Load() < maxHedgeDebt
	if isAllowed {
		r.hedgeDebt.Add(hedgeCost)
	}
	return isAllowed
}

// avoidance is the last period in which reads avoided a store.
type avoidance struct {
	end      time.Time
	duration time.Duration
}

// RecordRace takes the result of a read of the store that could be hedged. Any store loses a race now and then.
func (s *Store) RecordRace(hasLost bool) {
	if !hasLost {
		s.lossCount.Store(0)
	} else if s.lossCount.Add(1) >= slowLossCount {
		s.MarkSlow()
	}
}

// MarkSlow makes reads prefer other replicas for a while.
func (s *Store) MarkSlow() {
	now, duration := time.Now(), avoidanceBackoff.Min
	if last := s.avoidance.Load(); last != nil && now.Before(last.end) {
		return
	} else if last != nil && now.Sub(last.end) < last.duration+recurrenceMargin {
		duration = avoidanceBackoff.GetNextDelay(last.duration)
	}
	s.avoidance.Store(&avoidance{end: now.Add(duration), duration: duration})
}

func (s *Store) isSlow() bool {
	last := s.avoidance.Load()
	return last != nil && time.Now().Before(last.end)
}

// isAvoided reports whether reads prefer other replicas.
func (s *Store) isAvoided() bool {
	return s.isSlow() || s.IsStalled() || s.router.meta.FindStore(s.ID).GetIsStopping()
}

func (s *Store) isResponsive() bool { return s.isHealthy() && !s.isAvoided() }

// ListResponsiveStores returns the healthy stores that are neither slow nor stopping.
func (r *Router) ListResponsiveStores() []*Store {
	return slices.DeleteFunc(r.ListHealthyStores(), (*Store).isAvoided)
}
