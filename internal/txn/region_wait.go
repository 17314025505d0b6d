package txn

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeouts"
	"tessel/internal/txn/batch"
	"tessel/internal/txn/commit"
)

// A commit that waited for an unavailable region in its prewrite would meanwhile hold locks in its other regions, whose
// readers might not learn its outcome. So it rolls back and waits without locks, and later commits wait before they lock.

var errNoWritesAccepted = errors.New("its replicas have no leader that accepts writes")

// unavailableRegionSet has the regions for whose leaders commits wait. The zero value is empty.
type unavailableRegionSet struct {
	// startKeys has the start key of each region, as a string. count is their number.
	startKeys sync.Map
	count     atomic.Int64
}

func (s *unavailableRegionSet) add(startKey keys.Key) (remove func()) {
	s.startKeys.Store(string(startKey), nil)
	s.count.Add(1)
	return func() {
		s.startKeys.Delete(string(startKey))
		s.count.Add(-1)
	}
}

// findWrittenRegion returns a region of the set that has one of the sorted mutations, or nil.
func (s *unavailableRegionSet) findWrittenRegion(router *routing.Router, mutations []mvcc.Mutation) *routing.Region {
	return s.findRegion(router, func(span keys.Span) bool {
		return commit.SearchMutations(mutations, span.Start) < commit.SearchMutations(mutations, span.End)
	})
}

// findRegion returns a region of the set whose span matches, or nil.
func (s *unavailableRegionSet) findRegion(router *routing.Router, isMatch func(keys.Span) bool) *routing.Region {
	if s.count.Load() == 0 {
		return nil
	}
	for startKey := range s.startKeys.Range {
		region := router.Snapshot().Find(keys.Key(startKey.(string)))
		if region != nil && isMatch(region.Span) {
			return region
		}
	}
	return nil
}

// attemptFunc makes one attempt to commit. It fails with an unanswered *commit.KeyFailure if a region has not answered in time.
type attemptFunc func(context.Context, []mvcc.Mutation, BeforeCommit) (protocol.Timestamp, error)

// repeatUntilAnswered calls runAttempt until the regions of all keys have answered in time, or one has been unavailable
// for timeouts.RegionUnavailableTimeout.
func (t *Transaction) repeatUntilAnswered(
	ctx context.Context, runAttempt attemptFunc, mutations []mvcc.Mutation, beforeCommit BeforeCommit,
) (protocol.Timestamp, error) {
	var retry routing.Retry
	var deadline time.Time
	var unavailable *routing.Region
	startTime, excusedDuration := time.Now(), t.excusedDuration
	for c := t.client; ; {
		if unavailable == nil {
			unavailable = c.unavailableRegions.findWrittenRegion(c.router, mutations)
		}
		if unavailable != nil {
			if deadline.IsZero() {
				deadline = time.Now().Add(timeouts.RegionUnavailableTimeout)
			}
			if err := t.waitForLeader(ctx, unavailable.Span.Start, deadline); err != nil {
				return 0, err
			}
			unavailable = nil
			continue
		}
		t.excusedDuration = excusedDuration + time.Since(startTime)
		commitTS, err := runAttempt(ctx, mutations, beforeCommit)
		failure, isFailure := errors.AsType[*commit.KeyFailure](err)
		if !isFailure || !failure.IsUnanswered() {
			return commitTS, err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(timeouts.RegionUnavailableTimeout)
		}
		if err := retry.Wait(ctx, c.router, []keys.Span{keys.PointSpan(failure.Key)}, nil); err != nil {
			return 0, err
		}
		if c.router.Snapshot().Find(failure.Key) == failure.Region {
			unavailable = failure.Region
		}
	}
}

// WaitForWrittenRegion waits for a leader if other writers have found a region of the buffered writes unavailable.
// It fails like a commit to that region.
func (t *Transaction) WaitForWrittenRegion(ctx context.Context) (hasWaited bool, err error) {
	region := t.client.unavailableRegions.findRegion(t.client.router, func(span keys.Span) bool {
		return span.ContainsKey(t.buffer.findKeyAtOrAfter(span.Start))
	})
	if region == nil {
		return false, nil
	}
	return true, t.waitForLeader(ctx, region.Span.Start, time.Now().Add(timeouts.RegionUnavailableTimeout))
}

// outageWait pauses one prewrite of a stagedCommit, which has no second attempt, while one of its regions lacks a majority.
// Its repetitions would only load the remaining store, and keep credits that the other regions of that store need.
type outageWait struct {
	transaction *Transaction
	credits     *batch.Credits
	// stallTimes maps the protocol.RegionID of each region that has failed the prewrite to the time.Time of its first failure.
	stallTimes sync.Map
	hasWaited  atomic.Bool
}

// handleStall is safe for concurrent use.
func (w *outageWait) handleStall(ctx context.Context, region *routing.Region) error {
	stallTime, _ := w.stallTimes.LoadOrStore(region.ID, time.Now())
	if w.transaction.client.router.HasHealthyMajority(region) {
		return nil
	}
	w.credits.Release()
	w.hasWaited.Store(true)
	return w.transaction.waitForLeader(ctx, region.Span.Start, stallTime.(time.Time).Add(timeouts.RegionUnavailableTimeout))
}

// waitForLeader fails with a *routing.UnavailableError if the region of startKey has no leader until deadline or the end of ctx.
func (t *Transaction) waitForLeader(ctx context.Context, startKey keys.Key, deadline time.Time) error {
	if t.OnUnavailableRegion != nil {
		t.OnUnavailableRegion()
	}
	c := t.client
	waitCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for {
		// The shared request may have begun earlier, and so may fail before deadline.
		err := c.waitForKey(waitCtx, startKey, nil)
		if _, isUnavailable := errors.AsType[*routing.UnavailableError](err); err != nil && waitCtx.Err() != nil {
			return c.router.NewUnavailableError(keys.PointSpan(startKey), cmp.Or(ctx.Err(), errNoWritesAccepted))
		} else if !isUnavailable || c.ctx.Err() != nil {
			return err
		}
	}
}
