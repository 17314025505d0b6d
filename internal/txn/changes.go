package txn

import (
	"context"
	"sync/atomic"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// HasWriteAfter reports whether a transaction has written span with a commit timestamp above afterTS. It covers
// the transactions whose locks in span were resolved before the call. Below the GC safe point, it reports true.
func (c *Client) HasWriteAfter(ctx context.Context, span keys.Span, afterTS protocol.Timestamp) (bool, error) {
	readTS, err := c.meta.GetTimestamp(ctx)
	if err != nil {
		return false, err
	}
	var isFound atomic.Bool
	err = c.router.DispatchSpans(ctx, toLeader, []keys.Span{span}, func(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
		request := &protocol.FindWriteRequest{ReadTs: uint64(readTS), AfterTs: uint64(afterTS), Spans: protocol.NewSpans(batch.Spans)}
		response, err := routing.Call(ctx, batch.Store, protocol.StoreFindWrite, request)
		if err != nil {
			return nil, err
		}
		if response.GetIsFound() {
			isFound.Store(true)
		}
		return c.router.AcceptRejection(response.GetRejection()), nil
	})
	return isFound.Load(), err
}
