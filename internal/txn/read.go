package txn

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/transport"
)

// readRows returns the stored rows of spans, which may overlap, in key order.
func (t *Transaction) readRows(ctx context.Context, spans []keys.Span) ([]mvcc.Patch, error) {
	return t.requestRows(ctx, spans, 0)
}

// requestRows is readRows with the changed_after_ts of protocol.RowsRequest.
func (t *Transaction) requestRows(ctx context.Context, spans []keys.Span, changedAfterTS protocol.Timestamp) ([]mvcc.Patch, error) {
	if t.isFinished {
		return nil, ErrFinished
	}
	if spans = keys.NewSpanSet(spans...).Spans(); len(spans) == 0 {
		return nil, nil
	}
	relay := t.NewOutcomeRelay(ctx)
	defer relay.Close()
	ctx = relay.Offer(ctx)
	var mutex sync.Mutex
	var rows []mvcc.Patch
	err := t.client.router.DispatchSpans(ctx, t.ReplicaRead, spans, func(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
		request := &protocol.RowsRequest{
			ReadTs: uint64(t.GetStatementTS()), ReplicaRead: t.ReplicaRead, Spans: protocol.NewSpans(batch.Spans), ChangedAfterTs: uint64(changedAfterTS),
		}
		response, err := routing.Call(ctx, batch.Store, protocol.StoreReadRows, request)
		if err != nil {
			return nil, err
		}
		if response.GetIsTooOld() {
			return nil, &SnapshotTooOldError{Timestamp: t.GetStatementTS()}
		}
		list, err := mvcc.ParseMutationList(response.GetRows())
		if err != nil {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for i := range list.Len() {
			row := list.Get(i)
			rows = append(rows, mvcc.Patch{Key: row.Key, Value: row.Value})
		}
		return t.client.acceptRejection(response.GetRejection()), nil
	})
	slices.SortFunc(rows, func(a, b mvcc.Patch) int { return bytes.Compare(a.Key, b.Key) })
	return rows, err
}

// acceptRejection learns the routes of a rejection, which may be nil, and returns its spans.
func (c *Client) acceptRejection(rejection *protocol.ReadRejection) []keys.Span {
	if len(rejection.GetSpans()) == 0 {
		return nil
	}
	c.router.UpdateRoutes(rejection.GetRoutes())
	return protocol.KeySpans(rejection.GetSpans())
}

// Lock is an unresolved write of a transaction that is committing, or whose gateway has failed.
type Lock struct {
	mvcc.Transaction
	Key keys.Key
}

// ListLocks returns the locks in span with start_ts <= readTS, in key order. It resolves none.
// readTS must not be above the oracle's last timestamp.
func (c *Client) ListLocks(ctx context.Context, span keys.Span, readTS protocol.Timestamp) ([]Lock, error) {
	return c.listLocks(ctx, protocol.StoreListLocks, span, readTS)
}

func (c *Client) listLocks(
	ctx context.Context, method transport.Method[protocol.LocksRequest, protocol.LocksResponse], span keys.Span, readTS protocol.Timestamp,
) ([]Lock, error) {
	var mutex sync.Mutex
	var locks []Lock
	err := c.router.DispatchSpans(ctx, toLeader, []keys.Span{span}, func(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
		request := &protocol.LocksRequest{ReadTs: uint64(readTS), Spans: protocol.NewSpans(batch.Spans)}
		response, err := routing.Call(ctx, batch.Store, method, request)
		if err != nil {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, lock := range response.GetLocks() {
			holder := mvcc.Transaction{StartTS: protocol.Timestamp(lock.GetStartTs()), PrimaryKey: lock.GetPrimaryKey()}
			locks = append(locks, Lock{Transaction: holder, Key: lock.GetKey()})
		}
		return c.acceptRejection(response.GetRejection()), nil
	})
	slices.SortFunc(locks, func(a, b Lock) int { return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.StartTS, b.StartTS)) })
	return locks, err
}
