package distributor

import (
	"context"
	"time"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/txn"
)

// Reader reads tables for one statement of a transaction. It implements exec.TableReader and exec.Exchanger.
type Reader struct {
	Router      *routing.Router
	Transaction *txn.Transaction
	// MemoryLimit is the query's memory budget on each store, in bytes. With 0, exec's default applies.
	MemoryLimit int64
	// MemoryPool is nil, or is charged for the pages that have arrived and have not been consumed.
	MemoryPool *admission.MemoryPool
	// BypassesSegments makes fragments read only the row store.
	BypassesSegments bool
	// BypassesResultCache makes fragments compute every partial result anew.
	BypassesResultCache bool
	// ExchangeThreshold is the size of a result, in bytes, from which a store retains it for an
	// exchange. With 0, DefaultExchangeThreshold applies.
	ExchangeThreshold int64
	// Trace may be nil.
	Trace *Trace
}

// Get returns the row of each key, or nil where there is none.
func (r *Reader) Get(ctx context.Context, rowKeys []keys.Key, memory *admission.MemoryAccount) ([][]byte, error) {
	defer func(previous *admission.MemoryAccount) { r.Transaction.ReadMemory = previous }(r.Transaction.ReadMemory)
	r.Transaction.ReadMemory = memory
	return r.Transaction.BatchGet(ctx, rowKeys)
}

// MayHaveLocalRows implements exec.LocalReader.
func (r *Reader) MayHaveLocalRows() bool {
	return r.Transaction != nil && r.Transaction.ReadsLocally(nil)
}

// ScanLocally implements exec.LocalReader.
func (r *Reader) ScanLocally(ctx context.Context, spans []keys.Span) (rowKeys []keys.Key, values [][]byte, isLocal bool, _ error) {
	if !r.Transaction.ReadsLocally(spans) {
		return nil, nil, false, nil
	}
	rows, err := r.Transaction.Scan(ctx, spans...)
	for _, row := range rows {
		rowKeys, values = append(rowKeys, row.Key), append(values, row.Value)
	}
	return rowKeys, values, true, err
}

// Gather runs the request's fragment over its spans, and calls deliver with each page, on the
// calling goroutine. The fragment sees the writes of r.Transaction, which must not change during the call.
func (r *Reader) Gather(ctx context.Context, request *exec.GatherRequest, deliver func(page []byte) error) error {
	leading, rest := r.splitAfterLimit(request)
	if err := r.gatherSpans(ctx, *request, leading, deliver); err != nil || len(rest) == 0 {
		return err
	}
	return r.gatherSpans(ctx, *request, rest, deliver)
}

// splitAfterLimit cuts the spans of an ordered scan where the transaction's own rows would satisfy its limit
// without a filter. Reading the rest would first list and check all writes in it.
func (r *Reader) splitAfterLimit(request *exec.GatherRequest) (leading, rest []keys.Span) {
	const minLeadingRowCount = 128 // Fewer writes cost less than a second request.
	if !request.IsOrdered || request.RowLimit <= 0 || len(request.Spans) == 0 {
		return request.Spans, nil
	}
	bounds := getBounds(request.Spans)
	switch key := r.Transaction.FindWrittenRow(bounds, max(request.RowLimit, minLeadingRowCount), request.IsReverse); {
	case key == nil:
		return request.Spans, nil
	case request.IsReverse:
		bounds.Start = key
	default:
		bounds.End = key
	}
	all := keys.NewSpanSet(request.Spans...)
	remaining := all.Subtract(keys.NewSpanSet(bounds))
	return all.Subtract(remaining).Spans(), remaining.Spans()
}

func (r *Reader) gatherSpans(ctx context.Context, request exec.GatherRequest, spans []keys.Span, deliver func(page []byte) error) error {
	if request.Spans = spans; len(spans) == 0 {
		return nil
	}
	g, err := r.newGather(ctx, &request)
	if err != nil {
		return err
	}
	defer g.annotate()
	return g.cover(ctx, spans, func(accepted page) error { return deliver(accepted.response.Page) })
}

func (r *Reader) newGather(ctx context.Context, request *exec.GatherRequest) (*gather, error) {
	patches, err := r.Transaction.GetPatches(ctx, request.Spans...)
	g := &gather{Reader: r, request: request, patches: patches, startTime: time.Now()}
	if request.Annotate != nil {
		g.statistics.stores = map[protocol.NodeID]struct{}{}
	}
	return g, err
}

func (g *gather) annotate() {
	if g.request.Annotate != nil {
		g.statistics.annotate(g.request.Annotate)
	}
}

// getBounds returns the smallest span that contains the sorted spans.
func getBounds(spans []keys.Span) keys.Span {
	return keys.Span{Start: spans[0].Start, End: spans[len(spans)-1].End}
}
