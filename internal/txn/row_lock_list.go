package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/syncutil"
)

// IterateRowLocks returns the row locks of the stores that answer, in pages that have no order. A store that does not is losing its locks.
func (c *Client) IterateRowLocks(ctx context.Context) iter.Seq2[[]*protocol.RowLockInfo, error] {
	return c.requestRowLocks(ctx, false)
}

// ListAwaitedRowLocks returns, in key order, a part of IterateRowLocks that has every lock with a waiter, and every lock whose holder waits for a prewrite.
func (c *Client) ListAwaitedRowLocks(ctx context.Context) (locks []*protocol.RowLockInfo, _ error) {
	for page, err := range c.requestRowLocks(ctx, true) {
		if err != nil {
			return nil, err
		}
		locks = append(locks, page...)
	}
	slices.SortFunc(locks, func(a, b *protocol.RowLockInfo) int {
		return cmp.Or(bytes.Compare(a.GetKey(), b.GetKey()), cmp.Compare(a.GetOwner().GetId(), b.GetOwner().GetId()))
	})
	return locks, nil
}

func (c *Client) requestRowLocks(ctx context.Context, isOnlyAwaited bool) iter.Seq2[[]*protocol.RowLockInfo, error] {
	return syncutil.IterateChannel(ctx, func(ctx context.Context, pages chan<- []*protocol.RowLockInfo) error {
		var group errgroup.Group
		for _, store := range c.router.ListHealthyStores() {
			group.Go(func() error {
				for request := (&protocol.ListRowLocksRequest{IsOnlyAwaited: isOnlyAwaited}); ; {
					response, err := routing.Call(ctx, store, protocol.StoreListRowLocks, request)
					if _, isStoreError := errors.AsType[*routing.StoreError](err); isStoreError {
						return nil
					}
					pages <- response.GetLocks()
					if request.Start = response.GetNext(); request.Start == nil {
						return err
					}
				}
			})
		}
		return group.Wait()
	})
}
