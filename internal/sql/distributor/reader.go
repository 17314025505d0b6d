package distributor

import (
	"context"

	"tessel/internal/exec"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/txn"
)

// Reader reads tables for one statement of a transaction. It implements exec.TableReader.
type Reader struct {
	Router      *routing.Router
	Transaction *txn.Transaction
	// MemoryLimit is the query's memory budget on each store, in bytes. With 0, exec's default applies.
	MemoryLimit int64
	// BypassesSegments makes fragments read only the row store.
	BypassesSegments bool
}

// Get returns the row of each key, or nil where there is none.
func (r *Reader) Get(ctx context.Context, rowKeys []keys.Key) ([][]byte, error) {
	return r.Transaction.BatchGet(ctx, rowKeys)
}

// Gather runs the request's fragment over its spans, and calls deliver with each page, on the
// calling goroutine. The fragment sees the writes that the transaction has made before the call.
func (r *Reader) Gather(ctx context.Context, request *exec.GatherRequest, deliver func(page []byte) error) error {
	if len(request.Spans) == 0 {
		return nil
	}
	g := &gather{Reader: r, request: request}
	var err error
	if g.patches, err = r.Transaction.GetPatches(ctx, getBounds(request.Spans)); err != nil {
		return err
	}
	g.relay = r.Transaction.NewOutcomeRelay(ctx)
	defer g.relay.Close()
	if request.Annotate != nil {
		g.statistics.stores = map[protocol.NodeID]struct{}{}
		defer g.statistics.annotate(request.Annotate)
	}
	if request.Reduction != nil {
		return g.runExchange(ctx, deliver)
	}
	return g.cover(ctx, request.Spans, func(accepted page) error { return deliver(accepted.response.Page) })
}

// getBounds returns the smallest span that contains the sorted spans.
func getBounds(spans []keys.Span) keys.Span {
	return keys.Span{Start: spans[0].Start, End: spans[len(spans)-1].End}
}
