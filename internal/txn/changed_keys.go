package txn

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/syncutil"
)

// changedChunkBytes is the size of the keys from which VisitChangedKeys passes them on.
const changedChunkBytes = 1 << 20

// VisitChangedKeys passes exactly the keys of span with a commit in (afterTS, readTS] to visit, one chunk at a
// time and in no order. readTS must not be above the oracle's last timestamp.
func (c *Client) VisitChangedKeys(ctx context.Context, span keys.Span, afterTS, readTS protocol.Timestamp, visit func(keys.SpanSet) error) error {
	var chunk []keys.Span
	sizeBytes := 0
	for page, err := range syncutil.IterateChannel(ctx, func(ctx context.Context, pages chan<- []byte) error {
		return c.sendChangedKeys(ctx, span, afterTS, readTS, pages)
	}) {
		if err != nil {
			return err
		}
		list, err := mvcc.ParseMutationList(page)
		if err != nil {
			return err
		}
		for i := range list.Len() {
			chunk = append(chunk, keys.PointSpan(list.Get(i).Key))
		}
		if sizeBytes += len(page); sizeBytes >= changedChunkBytes {
			if err := visit(keys.NewSpanSet(chunk...)); err != nil {
				return err
			}
			chunk, sizeBytes = chunk[:0], 0
		}
	}
	if len(chunk) == 0 {
		return nil
	}
	return visit(keys.NewSpanSet(chunk...))
}

func (c *Client) sendChangedKeys(ctx context.Context, span keys.Span, afterTS, readTS protocol.Timestamp, pages chan<- []byte) error {
	return c.router.DispatchSpans(ctx, toLeader, []keys.Span{span}, func(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
		request := &protocol.RowsRequest{ReadTs: uint64(readTS), ChangedAfterTs: uint64(afterTS), Spans: protocol.NewSpans(batch.Spans)}
		response, err := routing.Call(ctx, batch.Store, protocol.StoreListChangedKeys, request)
		if err != nil {
			return nil, err
		} else if response.GetIsTooOld() {
			return nil, &SnapshotTooOldError{Timestamp: afterTS}
		}
		pages <- response.GetRows()
		return c.router.AcceptRejection(response.GetRejection()), nil
	})
}

// HasWriteIn reports whether t has written a key of span.
func (t *Transaction) HasWriteIn(span keys.Span) bool { return len(t.buffer.listMutations(span)) > 0 }
