package txn

import (
	"context"
	"sync/atomic"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// HasLocks reports whether ListLocks would return a lock in one of spans.
func (c *Client) HasLocks(ctx context.Context, spans []keys.Span, readTS protocol.Timestamp) (bool, error) {
	return c.findWrite(ctx, spans, readTS, 0)
}

// HasWriteBetween reports whether a transaction that committed in (afterTS, readTS] has written span. It requires that
// their locks are resolved. It may also report a later write, and reports true if afterTS is below the GC safe point.
func (c *Client) HasWriteBetween(ctx context.Context, span keys.Span, afterTS, readTS protocol.Timestamp) (bool, error) {
	return c.findWrite(ctx, []keys.Span{span}, readTS, afterTS)
}

func (c *Client) findWrite(ctx context.Context, spans []keys.Span, readTS, afterTS protocol.Timestamp) (bool, error) {
	var isFound atomic.Bool
	err := c.router.DispatchSpans(ctx, toLeader, keys.NewSpanSet(spans...).Spans(), func(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
		request := &protocol.FindWriteRequest{ReadTs: uint64(readTS), AfterTs: uint64(afterTS), Spans: protocol.NewSpans(batch.Spans)}
		response, err := routing.Call(ctx, batch.Store, protocol.StoreFindWrite, request)
		if response.GetIsFound() {
			isFound.Store(true)
		}
		return c.router.AcceptRejection(response.GetRejection()), err
	})
	return isFound.Load(), err
}

// ListTableLocks is ListLocks for a span with few keys, on the path of a commit.
func (c *Client) ListTableLocks(ctx context.Context, span keys.Span, readTS protocol.Timestamp) ([]Lock, error) {
	return c.listLocks(ctx, protocol.StoreListTableLocks, span, readTS)
}
