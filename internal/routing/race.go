package routing

import (
	"context"
	"slices"
	"sync"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// Race runs a read that depends on one node, and an alternative if that node stalls or has just done so. The first result counts.
type Race[Result any] struct {
	Node *Store
	// IsDirect is set if Request uses CallDirectly.
	IsDirect bool
	// IsLate starts the alternative at once.
	IsLate bool
	// WaitUntilLate, if not nil, starts the alternative without a stall. It returns false if ctx ends first.
	WaitUntilLate func(ctx context.Context) bool
	// WaitBeforePing, if not nil, delays the first ping beyond stallProbeDelay.
	WaitBeforePing func(ctx context.Context)
	Request        func(context.Context) (Result, error)
	// Alternative runs on another goroutine. An error of Request ends it.
	Alternative func(context.Context) (result Result, isAnswered bool)
}

// Run returns the result of Request, or with isAlternative that of Alternative, after both have ended.
func (r Race[Result]) Run(ctx context.Context) (result Result, isAlternative bool, err error) {
	ctx, endRace := context.WithCancel(ctx)
	startTime, delay, done := time.Now(), stallProbeDelay, make(chan struct{})
	isLate := r.IsLate || r.Node.isRecovering()
	if isLate || r.Node.IsStalled() {
		delay = 0
	}
	var forwarder *Store
	if !r.IsDirect {
		forwarder = r.Node.FindForwarder()
	}
	timer := time.AfterFunc(delay, func() {
		defer close(done)
		if isLate || r.waitForTrigger(ctx, forwarder, startTime) {
			if result, isAlternative = r.Alternative(ctx); isAlternative {
				endRace()
			}
		}
	})
	original, err := r.Request(ctx)
	if endRace(); !timer.Stop() {
		<-done
	}
	if err != nil && isAlternative {
		return result, true, nil
	}
	return original, false, err
}

func (r Race[Result]) waitForTrigger(ctx context.Context, forwarder *Store, startTime time.Time) bool {
	waitCtx, endWait := context.WithCancel(ctx)
	var lateness sync.WaitGroup
	if r.WaitUntilLate != nil {
		lateness.Go(func() {
			r.WaitUntilLate(waitCtx)
			endWait()
		})
	}
	if r.WaitBeforePing != nil && !r.Node.IsStalled() {
		r.WaitBeforePing(waitCtx)
	}
	if waitCtx.Err() == nil {
		r.Node.waitUntilStalled(waitCtx, forwarder, startTime)
	}
	endWait()
	lateness.Wait()
	return ctx.Err() == nil
}

// WaitStragglerMargin is a Race.WaitUntilLate for a request that needs no work of its own.
func WaitStragglerMargin(ctx context.Context) bool { return timeutil.Sleep(ctx, StragglerMargin) }

// ReplicaRace is a Race between a store and the other replicas of a few regions. They all get the same request.
type ReplicaRace[Response any] struct {
	Store *Store
	// ListRegions returns the regions of the request, or nil if they are unknown.
	ListRegions   func() []*Region
	WaitUntilLate func(ctx context.Context) bool
	// Call sends the request. isHedge is set for the other replicas.
	Call func(ctx context.Context, store *Store, isHedge bool) (*Response, error)
	// IsComplete reports whether a response of another replica may replace that of Store.
	IsComplete func(*Response) bool
}

// Run returns the response of Store, or an earlier complete one.
func (r ReplicaRace[Response]) Run(ctx context.Context) (*Response, error) {
	r.Store.router.earnHedgeCredit()
	response, _, err := Race[*Response]{
		Node: r.Store, WaitUntilLate: r.WaitUntilLate, Alternative: r.callOtherReplicas,
		Request: func(ctx context.Context) (*Response, error) { return r.Call(ctx, r.Store, false) },
	}.Run(ctx)
	return response, err
}

// callOtherReplicas asks all of them, because one may have the same stalled forwarder.
func (r ReplicaRace[Response]) callOtherReplicas(ctx context.Context) (_ *Response, isAnswered bool) {
	router, regions := r.Store.router, r.ListRegions()
	if len(regions) == 0 {
		return nil, false
	}
	otherIDs := slices.DeleteFunc(slices.Clone(regions[0].Voters), func(id protocol.NodeID) bool {
		return id == r.Store.ID || !router.GetStore(id).isHealthy() || slices.ContainsFunc(regions, func(region *Region) bool { return !slices.Contains(region.Voters, id) })
	})
	// The hedges of these small requests need a credit only if they could add to an overload. Replicas are often saturated together.
	needsCredit := func(id protocol.NodeID) bool {
		return !r.Store.IsStalled() || router.GetStore(id).isSlowForSmallHedges()
	}
	if slices.ContainsFunc(otherIDs, needsCredit) && !router.spendHedgeCredit() {
		otherIDs = slices.DeleteFunc(otherIDs, needsCredit)
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := make(chan *Response, len(otherIDs))
	for _, id := range otherIDs {
		calls.Go(func() {
			other := router.GetStore(id)
			defer time.AfterFunc(StragglerMargin, func() { other.smallHedgePauseEndTime.Store(new(time.Now().Add(hedgePause))) }).Stop()
			response, _ := r.Call(ctx, other, true)
			responses <- response
		})
	}
	for range otherIDs {
		if response := <-responses; response != nil && r.IsComplete(response) {
			return response, true
		}
	}
	return nil, false
}

// isSlowForSmallHedges is true while the store is stalled itself, and for hedgePause after such a hedge to it was late.
func (s *Store) isSlowForSmallHedges() bool {
	endTime := s.smallHedgePauseEndTime.Load()
	return s.IsStalled() || endTime != nil && time.Now().Before(*endTime)
}
