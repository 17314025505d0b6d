package backup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// A store that has failed is passed over for minAvoidanceTime plus avoidanceFactor times the duration of its attempt. Otherwise
// one that reaches no bucket would delay each piece by its timeouts.
const minAvoidanceTime, avoidanceFactor = 30 * time.Second, 20

// failedStores has, for each store with an *exportError, the time until which it is passed over.
type failedStores struct{ retryTimes sync.Map }

func (f *failedStores) isAvoided(store *routing.Store) bool {
	retryTime, hasFailed := f.retryTimes.Load(store.ID)
	return hasFailed && time.Now().Before(retryTime.(time.Time))
}

// recordAttempt takes the result of an export that has begun at startTime, and reports whether that is an *exportError.
func (f *failedStores) recordAttempt(store *routing.Store, startTime time.Time, err error) (hasFailed bool) {
	if hasFailed = clustererror.HasType[*exportError](err); hasFailed {
		f.retryTimes.Store(store.ID, time.Now().Add(minAvoidanceTime+avoidanceFactor*time.Since(startTime)))
	}
	return hasFailed
}

// exportFunc has store write spans to location. It returns the spans that are left to do, also with an error.
type exportFunc func(ctx context.Context, location *protocol.BackupLocation, store *routing.Store, spans []keys.Span) (rest []keys.Span, err error)

// exportError reports that a store has responded but not written its files, which another replica may be able to.
type exportError struct{ cause error }

func (e *exportError) Error() string { return e.cause.Error() }

func (e *exportError) Unwrap() error { return e.cause }

// withoutWaiting returns location for a node that another can replace, and that therefore must not wait for a mount that hangs.
func withoutWaiting(location *protocol.BackupLocation) *protocol.BackupLocation {
	location = location.CloneVT()
	location.FailsIfUnresponsive = true
	return location
}

// exportWithFallback is a routing.SpanVisitor. What store cannot write is written by the other replicas.
func (j Job) exportWithFallback(ctx context.Context, store *routing.Store, spans []keys.Span, export exportFunc) (rest []keys.Span, err error) {
	if rest = spans; !j.failedStores.isAvoided(store) {
		startTime := time.Now()
		if rest, err = export(ctx, withoutWaiting(j.Location), store, spans); !j.failedStores.recordAttempt(store, startTime, err) {
			return rest, err
		}
	}
	return j.exportFromOthers(ctx, []protocol.NodeID{store.ID}, store, rest, export)
}

// exportFromOthers gives spans to replicas that are not in triedIDs. Those without one go to responder, the last store that
// has responded, which then waits for its mount and whose error is final.
func (j Job) exportFromOthers(ctx context.Context, triedIDs []protocol.NodeID, responder *routing.Store, spans []keys.Span, export exportFunc) (rest []keys.Span, _ error) {
	routes, spansByStore := j.Router.Snapshot(), map[protocol.NodeID][]keys.Span{}
	var exhausted []keys.Span
	for _, span := range keys.NewSpanSet(spans...).Spans() {
		for piece, region := range routes.Cut(span) {
			if region == nil {
				rest = append(rest, piece)
			} else if index := slices.IndexFunc(region.Voters, func(id protocol.NodeID) bool { return !slices.Contains(triedIDs, id) }); index >= 0 {
				spansByStore[region.Voters[index]] = append(spansByStore[region.Voters[index]], piece)
			} else {
				exhausted = append(exhausted, piece)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(spansByStore)) {
		store, startTime := j.Router.GetStore(id), time.Now()
		remaining, err := export(ctx, withoutWaiting(j.Location), store, spansByStore[id])
		if j.failedStores.recordAttempt(store, startTime, err) {
			remaining, err = j.exportFromOthers(ctx, append(slices.Clip(triedIDs), id), store, remaining, export)
		} else if clustererror.HasType[*routing.StoreError](err) {
			remaining, err = j.exportFromOthers(ctx, append(slices.Clip(triedIDs), id), responder, remaining, export)
		}
		if rest = append(rest, remaining...); err != nil {
			return nil, err
		}
	}
	if len(exhausted) > 0 {
		remaining, err := export(ctx, j.Location, responder, exhausted)
		if failure, isFinal := errors.AsType[*exportError](err); isFinal {
			return nil, failure.cause
		} else if rest = append(rest, remaining...); err != nil && !clustererror.HasType[*routing.StoreError](err) {
			return nil, err
		}
	}
	return keys.NewSpanSet(rest...).Spans(), nil
}
