package txn

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/syncutil"
	"tessel/internal/transport"
)

// Lock is an unresolved write of a transaction that is committing, or whose gateway has failed.
type Lock struct {
	mvcc.Transaction
	Key keys.Key
}

// IterateLocks returns the locks in span with start_ts <= readTS, in pages that are not empty and have no order.
// It resolves none. readTS must not be above the oracle's last timestamp. An error ends the sequence.
func (c *Client) IterateLocks(ctx context.Context, span keys.Span, readTS protocol.Timestamp) iter.Seq2[[]Lock, error] {
	return c.iterateLocks(ctx, protocol.StoreListLocks, span, readTS)
}

type lockMethod = transport.Method[protocol.LocksRequest, protocol.LocksResponse]

func (c *Client) iterateLocks(ctx context.Context, method lockMethod, span keys.Span, readTS protocol.Timestamp) iter.Seq2[[]Lock, error] {
	return syncutil.IterateChannel(ctx, func(ctx context.Context, pages chan<- []Lock) error {
		return c.sendLockPages(ctx, method, span, readTS, pages)
	})
}

func (c *Client) sendLockPages(ctx context.Context, method lockMethod, span keys.Span, readTS protocol.Timestamp, pages chan<- []Lock) error {
	return c.router.DispatchSpans(ctx, toLeader, []keys.Span{span}, func(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
		request := &protocol.LocksRequest{ReadTs: uint64(readTS), Spans: protocol.NewSpans(batch.Spans)}
		response, err := routing.Call(ctx, batch.Store, method, request)
		if err != nil {
			return nil, err
		}
		locks := make([]Lock, len(response.GetLocks()))
		for i, lock := range response.GetLocks() {
			locks[i] = Lock{mvcc.Transaction{StartTS: protocol.Timestamp(lock.GetStartTs()), PrimaryKey: lock.GetPrimaryKey()}, lock.GetKey()}
		}
		if len(locks) > 0 {
			pages <- locks
		}
		return c.router.AcceptRejection(response.GetRejection()), nil
	})
}

// ListLocks returns all of IterateLocks in key order, for a span that has few keys.
func (c *Client) ListLocks(ctx context.Context, span keys.Span, readTS protocol.Timestamp) ([]Lock, error) {
	return c.listLocks(ctx, protocol.StoreListLocks, span, readTS)
}

func (c *Client) listLocks(ctx context.Context, method lockMethod, span keys.Span, readTS protocol.Timestamp) (locks []Lock, _ error) {
	for page, err := range c.iterateLocks(ctx, method, span, readTS) {
		if err != nil {
			return nil, err
		}
		locks = append(locks, page...)
	}
	slices.SortFunc(locks, func(a, b Lock) int { return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.StartTS, b.StartTS)) })
	return locks, nil
}
