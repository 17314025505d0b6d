package routing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

const (
	// retryBackoff doubles up to failoverRetryDelay. After the time of a failover, it grows again as a
	// fraction of the time since the first failure, so that retries do not prolong an overload.
	failoverRetryDelay = 100 * time.Millisecond
	retryDelayDivisor  = 12
	// gapRefreshTimeout bounds a look-up of work that has no route at all.
	gapRefreshTimeout = 2 * time.Second
)

var retryBackoff = timeutil.Backoff{Min: 500 * time.Microsecond, Max: 400 * time.Millisecond}

var (
	errRejected = errors.New("its replicas have no leader, or are being changed")
	errNoRoute  = errors.New("no route is known")
)

// UnavailableError reports a key range that no replica has served in time.
type UnavailableError struct {
	Span keys.Span
	// Cause is the context's error if the caller's context ended during the retries, and otherwise
	// describes the last failure.
	Cause error
}

func (e *UnavailableError) Error() string {
	return fmt.Sprintf("key range %s is unavailable: %v", e.Span, e.Cause)
}

func (e *UnavailableError) Unwrap() error { return e.Cause }

// Retry paces the attempts at one piece of work. The zero value precedes the first attempt.
type Retry struct {
	// Attempt is the number of consecutive attempts that failed, as ChooseStore takes it.
	Attempt      int
	firstFailure time.Time
	// region is the route of the work's first key at the last attempt, or nil.
	region *Region
}

// WaitForNewRoute waits for delay, or until the route of key is newer than known and names a leader. It reports the latter.
func (r *Router) WaitForNewRoute(ctx context.Context, key keys.Key, known *Region, delay time.Duration) (hasNewRoute bool) {
	ctx, cancel := context.WithTimeout(ctx, delay)
	defer cancel()
	return r.routeChanges.WaitUntil(ctx, func() bool {
		region := r.Snapshot().Find(key)
		return region != nil && region != known && region.Leader != 0
	}) == nil
}

// Wait prepares the next attempt at pending, which is not empty: it backs off, and looks up the
// routes that are missing or probably stale. cause is the error of the last attempt, or nil after a
// rejection. Wait returns an *UnavailableError once ctx has ended or timeouts.RegionUnavailableTimeout has passed.
func (r *Retry) Wait(ctx context.Context, router *Router, pending []keys.Span, cause error) error {
	if r.Attempt == 0 {
		r.firstFailure = time.Now()
	} else if err := router.CheckUndisputed(pending[0]); err != nil && !keys.CatalogSpan().Contains(pending[0]) {
		return &UnavailableError{Span: pending[0], Cause: err}
	} else {
		// The first retry is immediate, because its rejection usually brought the right route.
		delay := min(retryBackoff.GetDelay(r.Attempt), max(failoverRetryDelay, time.Since(r.firstFailure)/retryDelayDivisor))
		if router.WaitForNewRoute(ctx, pending[0].Start, r.region, timeutil.ApplyJitter(delay)) {
			r.Attempt = 0 // The next attempt follows the new hint.
		}
	}
	r.Attempt++

	var lookupErr error
	if gaps := router.Snapshot().findGaps(pending); len(gaps) > 0 {
		cause, lookupErr = errNoRoute, router.refreshRoutes(ctx, gaps, gapRefreshTimeout)
	} else if !router.isWatching.Load() && r.Attempt%(leaderHintAttemptCount+1) == 0 {
		lookupErr = router.refreshRoutes(ctx, pending, refreshTimeout)
	}
	if r.region = router.Snapshot().Find(pending[0].Start); ctx.Err() != nil {
		return router.NewUnavailableError(pending[0], ctx.Err())
	}
	if time.Since(r.firstFailure) < timeouts.RegionUnavailableTimeout {
		return nil
	}
	if cause == nil {
		cause = errRejected
	}
	if lookupErr != nil {
		// The look-up's own timeout must not pass for the caller's.
		cause = fmt.Errorf("%w (look-up at meta: %s)", cause, lookupErr.Error())
	}
	return router.NewUnavailableError(pending[0], cause)
}

// NewUnavailableError names the first region of pending, or pending itself if that has no route.
func (r *Router) NewUnavailableError(pending keys.Span, cause error) error {
	if region := r.Snapshot().Find(pending.Start); region != nil {
		pending = region.Span
		if reason := r.findWaitReason(region); reason != "" {
			cause = fmt.Errorf("%w: %s", cause, reason)
		}
	}
	return &UnavailableError{Span: pending, Cause: cause}
}

// findWaitReason also takes that of a region which still exists, and whose replicas have yet to apply the split that creates region.
func (r *Router) findWaitReason(region *Region) (reason string) {
	r.waitReasons.Range(func(_, value any) bool {
		route := value.(*protocol.RegionRoute)
		if current := r.Snapshot().Find(route.Region.StartKey); current != nil && current.ID == route.Region.ID() && route.Region.Span().Overlaps(region.Span) {
			reason = route.WaitReason
		}
		return reason == ""
	})
	return reason
}

func (r *Router) recordWaitReasons(routes []*protocol.RegionRoute) {
	for _, route := range routes {
		if route.WaitReason != "" {
			r.waitReasons.Store(route.Region.ID(), route)
		} else if route.LeaderNodeId != 0 {
			r.waitReasons.Delete(route.Region.ID())
		}
	}
}

// CheckMajority returns an *UnavailableError with cause if most voters of a region in span are
// suspected. It explains a timeout that no rejection preceded.
func (r *Router) CheckMajority(span keys.Span, cause error) error {
	for _, region := range r.Snapshot().Cut(span) {
		if region != nil && !r.HasHealthyMajority(region) {
			return r.NewUnavailableError(region.Span, cause)
		}
	}
	return nil
}

// CheckAllMajorities is CheckMajority for all keys. It explains the timeout of a wait for a lock's outcome or
// for another statement. It visits no region unless two stores are suspected.
func (r *Router) CheckAllMajorities(cause error) error {
	suspectedCount := 0
	for _, store := range r.stores.Range {
		if store := store.(*Store); !store.IsGateway() && !store.isHealthy() {
			suspectedCount++
		}
	}
	if suspectedCount < 2 {
		return nil
	}
	return r.CheckMajority(keys.FullSpan(), cause)
}

// HasHealthyMajority reports whether most voters of region are suspected neither by this router nor by meta.
func (r *Router) HasHealthyMajority(region *Region) bool {
	healthyCount := 0
	for _, id := range region.Voters {
		if r.GetStore(id).isHealthy() {
			healthyCount++
		}
	}
	return 2*healthyCount > len(region.Voters)
}

// HasSuspectedVoter reports whether region lacks a voter, so that one more failure may cost it its majority.
func (r *Router) HasSuspectedVoter(region *Region) bool {
	return slices.ContainsFunc(region.Voters, func(id protocol.NodeID) bool { return !r.GetStore(id).isHealthy() })
}

func (t *Table) findGaps(spans []keys.Span) []keys.Span {
	var gaps []keys.Span
	for _, span := range spans {
		for piece, region := range t.Cut(span) {
			if region == nil {
				gaps = append(gaps, piece)
			}
		}
	}
	return gaps
}
