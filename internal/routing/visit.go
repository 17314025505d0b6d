package routing

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// VisitLimits bounds the work that VisitSpans gives to one store.
type VisitLimits struct {
	// Concurrency is the number of calls at a time, and RegionCount the number of regions in each.
	Concurrency, RegionCount int
}

// SpanVisitor works on sorted spans for which store has been chosen. Each is within one region, unless the routes have
// changed since. It returns what is left to do after a rejection or with a *StoreError.
type SpanVisitor func(ctx context.Context, store *Store, spans []keys.Span) (rest []keys.Span, err error)

// VisitSpans is DispatchSpans for long work: it divides each store's batch among several calls of visit.
func (r *Router) VisitSpans(ctx context.Context, spans []keys.Span, limits VisitLimits, visit SpanVisitor) error {
	return r.DispatchSpans(ctx, protocol.ReplicaRead_REPLICA_READ_ANY, spans, func(ctx context.Context, batch SpanBatch) ([]keys.Span, error) {
		var pieces []keys.Span
		for _, span := range batch.Spans {
			for piece := range r.Snapshot().Cut(span) {
				pieces = append(pieces, piece)
			}
		}
		var mutex sync.Mutex
		var rejected []keys.Span
		var storeErr error
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(limits.Concurrency)
		for chunk := range slices.Chunk(pieces, min((len(pieces)-1)/limits.Concurrency+1, limits.RegionCount)) {
			group.Go(func() error {
				if err := groupCtx.Err(); err != nil {
					return err
				}
				rest, err := visit(groupCtx, batch.Store, chunk)
				mutex.Lock()
				defer mutex.Unlock()
				rejected = append(rejected, rest...)
				if _, isStoreError := errors.AsType[*StoreError](err); isStoreError && !isUnavailable(err) {
					storeErr, err = err, nil
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		return keys.NewSpanSet(rejected...).Spans(), storeErr
	})
}
