package routing

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/protocol"
)

const (
	// maxHedgeDepth lets a hedge that is late itself go to the third replica. A scan of a thousand stores hedges dozens of them.
	maxHedgeDepth = 2
	// hedgePause is the time after a late hedge in which its store gets no other. Replicas are often saturated together,
	// and each would then get the requests of all three.
	hedgePause = time.Second
)

var errHedgeRefused = errors.New("the store has declined or rejected spans of a hedge")

// Hedger sends the spans of a straggler or of a stalled node to other stores too, and takes the side that answers first.
type Hedger[Result any] struct {
	Router      *Router
	ReplicaRead protocol.ReplicaRead
	// Request must pass its context to the call, whose callbacks use PauseRequestClock.
	Request func(context.Context, SpanGroup) (Result, error)
	// IsRefusal reports whether a store has declined or rejected spans. Such a result wins no race.
	IsRefusal func(Result) bool
	// NeedsOneResult rules out an alternative of several groups.
	NeedsOneResult bool
	// IsDirect is set if the first request uses CallDirectly.
	IsDirect bool
}

// Call returns the result of group, or, with isHedged, those of other groups that cover its spans exactly once.
func (h Hedger[Result]) Call(ctx context.Context, group SpanGroup) (results []Result, isHedged bool, err error) {
	clock := newRequestClock()
	if h.Router.earnHedgeCredit(); group.Round != nil {
		defer func() { group.Round.recordResponse(clock.getElapsed()) }()
	}
	if results, isHedged, err = h.runRace(ctx, group, clock, nil); err == nil {
		group.Store.RecordRace(isHedged)
	}
	return results, isHedged, err
}

// runRace requests group, which replaces a part of the requests to lateStores.
func (h Hedger[Result]) runRace(ctx context.Context, group SpanGroup, clock *requestClock, lateStores []*Store) (_ []Result, isHedged bool, _ error) {
	lateStores = append(slices.Clip(lateStores), group.Store)
	race := Race[[]Result]{
		Node: group.Store, IsDirect: h.IsDirect && !group.IsHedge,
		// A coordinator sees every scan, so it finds a store slow long before the gateways that choose the stores do.
		IsLate: h.IsDirect && !group.IsHedge && group.Store.isSlow() && h.Router.hasSpareHedgeCredit(),
		Request: func(ctx context.Context) ([]Result, error) {
			result, err := h.Request(clock.attach(ctx), group)
			if err == nil && group.IsHedge && !group.IsDelegated() && h.IsRefusal(result) {
				return nil, errHedgeRefused
			}
			return []Result{result}, err
		},
		Alternative: func(ctx context.Context) ([]Result, bool) {
			results := h.requestAlternative(ctx, group, lateStores)
			return results, results != nil
		},
	}
	// A coordinator that answers pings is late because of a store, which it hedges itself.
	if group.Round != nil && !group.IsDelegated() {
		race.WaitBeforePing = func(ctx context.Context) { group.Round.waitUntilUnusual(ctx, clock) }
		race.WaitUntilLate = func(ctx context.Context) bool {
			return group.Round.waitUntilStraggling(ctx, clock, func() bool { return !group.IsHedge && h.Router.hasSpareHedgeCredit() })
		}
		if group.IsHedge {
			defer watchHedge(ctx, group, clock)()
		}
	}
	if len(lateStores) > maxHedgeDepth || group.IsHedge && group.IsDelegated() {
		results, err := race.Request(ctx)
		return results, false, err
	}
	results, isHedged, err := race.Run(ctx)
	if err != nil && group.IsHedge && ctx.Err() == nil {
		if results, isHedged = race.Alternative(ctx); isHedged {
			err = nil
		}
	}
	return results, isHedged, err
}

// requestAlternative returns results for all spans of group from stores other than lateStores, or nil.
func (h Hedger[Result]) requestAlternative(ctx context.Context, group SpanGroup, lateStores []*Store) []Result {
	groups := h.Router.findAlternative(group, h.ReplicaRead, lateStores)
	if groups == nil || h.NeedsOneResult && len(groups) > 1 || !h.Router.spendHedgeCredit() {
		return nil
	}
	results := make([][]Result, len(groups))
	requests, ctx := errgroup.WithContext(ctx)
	for i, other := range groups {
		requests.Go(func() (err error) {
			other.IsHedge, other.Round = true, group.Round
			results[i], _, err = h.runRace(ctx, other, newRequestClock(), lateStores)
			return err
		})
	}
	if requests.Wait() != nil {
		return nil // The original request reports an error of the query itself.
	}
	return slices.Concat(results...)
}

// watchHedge pauses the hedges to the store of group if its request with clock becomes a straggler before stop is called.
func watchHedge(ctx context.Context, group SpanGroup, clock *requestClock) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		if group.Round.waitUntilStraggling(ctx, clock, func() bool { return false }) {
			group.Store.hedgePauseEndTime.Store(new(time.Now().Add(hedgePause)))
		}
	})
	return func() {
		cancel()
		watcher.Wait()
	}
}

func (s *Store) areHedgesPaused() bool {
	endTime := s.hedgePauseEndTime.Load()
	return endTime != nil && time.Now().Before(*endTime)
}
