package routing

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// PieceVisitor works on the part of a span that lies in region, for which store has been chosen. It
// returns what is left to do after a rejection or with a *StoreError, and otherwise an empty span.
type PieceVisitor func(ctx context.Context, store *Store, region *Region, piece keys.Span) (rest keys.Span, err error)

// VisitPieces is DispatchSpans for long work: it calls visit for each region's part of spans, for up to
// concurrency regions of each batch at a time.
func (r *Router) VisitPieces(ctx context.Context, spans []keys.Span, concurrency int, visit PieceVisitor) error {
	return r.DispatchSpans(ctx, protocol.ReplicaRead_REPLICA_READ_ANY, spans, func(ctx context.Context, batch SpanBatch) ([]keys.Span, error) {
		var mutex sync.Mutex
		var rejected []keys.Span
		var storeErr error
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(concurrency)
		for _, span := range batch.Spans {
			for piece, region := range r.Snapshot().Cut(span) {
				group.Go(func() error {
					rest, err := piece, groupCtx.Err()
					if err == nil && region != nil {
						rest, err = visit(groupCtx, batch.Store, region, piece)
					}
					mutex.Lock()
					defer mutex.Unlock()
					if !rest.IsEmpty() {
						rejected = append(rejected, rest)
					}
					if _, isStoreError := errors.AsType[*StoreError](err); isStoreError && !isUnavailable(err) {
						storeErr, err = err, nil
					}
					return err
				})
			}
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		return keys.NewSpanSet(rejected...).Spans(), storeErr
	})
}
