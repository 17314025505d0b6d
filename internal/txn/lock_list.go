package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// Lock is an unresolved write of a transaction that is committing, or whose gateway has failed.
type Lock struct {
	mvcc.Transaction
	Key keys.Key
}

// iteratePages runs produce in the background, and returns the pages that it emits unless they are empty. emit is safe
// for concurrent use, and blocks until the page is taken, so each caller holds one at a time. An error ends the sequence.
func iteratePages[Item any](ctx context.Context, produce func(ctx context.Context, emit func([]Item)) error) iter.Seq2[[]Item, error] {
	return func(yield func([]Item, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		pages := make(chan []Item)
		var err error
		go func() {
			defer close(pages)
			err = produce(ctx, func(page []Item) { pages <- page })
		}()
		defer func() {
			cancel()
			for range pages { // Wait for the goroutine to return.
			}
		}()
		for page := range pages {
			if len(page) > 0 && !yield(page, nil) {
				return
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

func collectPages[Item any](pages iter.Seq2[[]Item, error], compare func(a, b Item) int) (items []Item, _ error) {
	for page, err := range pages {
		if err != nil {
			return nil, err
		}
		items = append(items, page...)
	}
	slices.SortFunc(items, compare)
	return items, nil
}

// IterateLocks returns the locks in span with start_ts <= readTS, in pages that are not empty and have no order.
// It resolves none. readTS must not be above the oracle's last timestamp.
func (c *Client) IterateLocks(ctx context.Context, span keys.Span, readTS protocol.Timestamp) iter.Seq2[[]Lock, error] {
	return c.iterateLocks(ctx, span, lockQuery{readTS: readTS})
}

// lockQuery has the fields of a protocol.LocksRequest, apart from its spans.
type lockQuery struct {
	readTS        protocol.Timestamp
	includesNewer bool
}

func (c *Client) iterateLocks(ctx context.Context, span keys.Span, query lockQuery) iter.Seq2[[]Lock, error] {
	return iteratePages(ctx, func(ctx context.Context, emit func([]Lock)) error {
		return c.router.DispatchSpans(ctx, toLeader, []keys.Span{span}, func(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
			request := &protocol.LocksRequest{ReadTs: uint64(query.readTS), IncludesNewer: query.includesNewer, Spans: protocol.NewSpans(batch.Spans)}
			response, err := routing.Call(ctx, batch.Store, protocol.StoreListLocks, request)
			if err != nil {
				return nil, err
			}
			locks := make([]Lock, len(response.GetLocks()))
			for i, lock := range response.GetLocks() {
				locks[i] = Lock{mvcc.Transaction{StartTS: protocol.Timestamp(lock.GetStartTs()), PrimaryKey: lock.GetPrimaryKey()}, lock.GetKey()}
			}
			emit(locks)
			return c.router.AcceptRejection(response.GetRejection()), nil
		})
	})
}

// ListLocks returns all of IterateLocks in key order, for a span that has few keys.
func (c *Client) ListLocks(ctx context.Context, span keys.Span, readTS protocol.Timestamp) ([]Lock, error) {
	return collectPages(c.IterateLocks(ctx, span, readTS), compareLocks)
}

// ListAllLocks is ListLocks for any start_ts. barrierTS is any timestamp that the oracle has issued.
func (c *Client) ListAllLocks(ctx context.Context, span keys.Span, barrierTS protocol.Timestamp) ([]Lock, error) {
	return collectPages(c.iterateLocks(ctx, span, lockQuery{readTS: barrierTS, includesNewer: true}), compareLocks)
}

func compareLocks(a, b Lock) int {
	return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.StartTS, b.StartTS))
}

// HasLocks reports whether IterateLocks would return any lock.
func (c *Client) HasLocks(ctx context.Context, span keys.Span, readTS protocol.Timestamp) (bool, error) {
	for _, err := range c.IterateLocks(ctx, span, readTS) {
		return err == nil, err
	}
	return false, nil
}

// IterateRowLocks returns the row locks of the stores that answer, in pages that have no order. A store that does not is losing its locks.
func (c *Client) IterateRowLocks(ctx context.Context) iter.Seq2[[]*protocol.RowLockInfo, error] {
	return c.requestRowLocks(ctx, false)
}

// ListAwaitedRowLocks returns, in key order, a part of IterateRowLocks that has every lock with a waiter, and every lock whose holder waits for a prewrite.
func (c *Client) ListAwaitedRowLocks(ctx context.Context) ([]*protocol.RowLockInfo, error) {
	return collectPages(c.requestRowLocks(ctx, true), func(a, b *protocol.RowLockInfo) int {
		return cmp.Or(bytes.Compare(a.GetKey(), b.GetKey()), cmp.Compare(a.GetOwner().GetId(), b.GetOwner().GetId()))
	})
}

func (c *Client) requestRowLocks(ctx context.Context, isOnlyAwaited bool) iter.Seq2[[]*protocol.RowLockInfo, error] {
	return iteratePages(ctx, func(ctx context.Context, emit func([]*protocol.RowLockInfo)) error {
		var group errgroup.Group
		for _, store := range c.router.ListHealthyStores() {
			group.Go(func() error {
				for request := (&protocol.ListRowLocksRequest{IsOnlyAwaited: isOnlyAwaited}); ; {
					response, err := routing.Call(ctx, store, protocol.StoreListRowLocks, request)
					if _, isStoreError := errors.AsType[*routing.StoreError](err); isStoreError {
						return nil
					}
					emit(response.GetLocks())
					if request.Start = response.GetNext(); request.Start == nil {
						return err
					}
				}
			})
		}
		return group.Wait()
	})
}
