package routing

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"tessel/internal/timeutil"
)

const (
	// A request is a straggler after stragglerFactor times its round's median duration, plus StragglerMargin.
	stragglerFactor = 2
	StragglerMargin = 60 * time.Millisecond

	// recurrenceMargin is added to the last avoidance to give the time within which a store counts as still slow.
	recurrenceMargin = time.Second

	// Each request earns one credit and a hedge costs hedgeCost, so hedges add at most 5% to an overload.
	hedgeCost    = 20
	maxHedgeDebt = 32 * hedgeCost
)

// avoidanceBackoff is how long reads avoid a slow store. It doubles each time that the store is still slow afterwards.
var avoidanceBackoff = timeutil.Backoff{Min: 250 * time.Millisecond, Max: 32 * time.Second}

// Round is a set of similar requests that start together. It is safe for concurrent use.
type Round struct {
	start         time.Time
	requestCount  int64
	responseCount atomic.Int64
	// hasLimit is closed once limit is set.
	hasLimit chan struct{}
	limit    time.Duration
	// isDelegated doubles the limit, so that the coordinators' own hedges come first.
	isDelegated bool
	// onMedian, if not nil, is called then.
	onMedian func()
	// reference is the round whose limit applies: this one, or the one that it retries.
	reference *Round
}

// NewRound starts a round of requestCount requests. It returns nil for a single one, which is never a straggler.
func NewRound(requestCount int) *Round {
	if requestCount < 2 {
		return nil
	}
	round := &Round{start: time.Now(), requestCount: int64(requestCount), hasLimit: make(chan struct{})}
	round.reference = round
	return round
}

// newRetryRound starts a round for a single retry of a part of r, which has no peer to be compared with.
func (r *Round) newRetryRound() *Round {
	return &Round{start: time.Now(), requestCount: 1, hasLimit: make(chan struct{}), reference: r}
}

// RecordResponse is called at most once for each request.
func (r *Round) RecordResponse() {
	if r.responseCount.Add(1) == (r.requestCount+1)/2 {
		if r.limit = stragglerFactor*time.Since(r.start) + StragglerMargin; r.isDelegated {
			r.limit *= 2
		}
		close(r.hasLimit)
		if r.onMedian != nil {
			r.onMedian()
		}
	}
}

// WaitForStragglers returns true once the unanswered requests are stragglers, and false if ctx ends first.
// Their time counts from getLastBusyTime, until which they may have waited for the caller itself.
func (r *Round) WaitForStragglers(ctx context.Context, getLastBusyTime func() time.Time) bool {
	select {
	case <-r.reference.hasLimit:
	case <-ctx.Done():
		return false
	}
	for limit := r.reference.limit; ; {
		elapsed := min(time.Since(r.start), time.Since(getLastBusyTime()))
		if elapsed >= limit {
			return ctx.Err() == nil
		}
		if !timeutil.Sleep(ctx, limit-elapsed) {
			return false
		}
	}
}

// earnHedgeCredit is called for a request that could be hedged.
func (r *Router) earnHedgeCredit() {
	if r.hedgeDebt.Load() > 0 {
		r.hedgeDebt.Add(-1)
	}
}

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
