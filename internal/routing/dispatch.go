package routing

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// RegionItems are the items whose keys lie in one region, in their original order.
type RegionItems[Item any] struct {
	Region *Region
	Items  []Item
}

// KeyBatch is the part of a list of keyed items that goes to one store.
type KeyBatch[Item any] struct {
	Store   *Store
	Regions []RegionItems[Item]
}

// ListItems returns the items of all regions.
func (b KeyBatch[Item]) ListItems() []Item {
	var items []Item
	for _, region := range b.Regions {
		items = append(items, region.Items...)
	}
	return items
}

// GroupKeys groups items by region and by store, and returns apart those that have no route.
func GroupKeys[Item any](
	router *Router, items []Item, getKey func(Item) keys.Key, replicaRead protocol.ReplicaRead, attempt int,
) (batches []KeyBatch[Item], unrouted []Item) {
	type position struct{ batchIndex, regionIndex int }
	table := router.Snapshot()
	positions := map[*Region]position{}
	batchIndexes := map[*Store]int{}
	for len(items) > 0 {
		region := table.Find(getKey(items[0]))
		if region == nil {
			unrouted, items = append(unrouted, items[0]), items[1:]
			continue
		}
		runLength := 1
		for runLength < len(items) && region.Span.ContainsKey(getKey(items[runLength])) {
			runLength++
		}
		run := items[:runLength:runLength] // A sorted input is grouped without a copy.
		items = items[runLength:]
		if known, ok := positions[region]; ok {
			group := &batches[known.batchIndex].Regions[known.regionIndex]
			group.Items = append(group.Items, run...)
			continue
		}
		store := router.ChooseStore(region, replicaRead, attempt)
		index, ok := batchIndexes[store]
		if !ok {
			index, batchIndexes[store] = len(batches), len(batches)
			batches = append(batches, KeyBatch[Item]{Store: store})
		}
		positions[region] = position{batchIndex: index, regionIndex: len(batches[index].Regions)}
		batches[index].Regions = append(batches[index].Regions, RegionItems[Item]{Region: region, Items: run})
	}
	return batches, unrouted
}

// DispatchKeys calls send, concurrently, with one batch for each store, until every item has been
// accepted. send returns the items to send again, after it has passed the routes of their
// rejections to UpdateRoutes. If it returns a *StoreError and no items, the whole batch is sent
// again. Any other error cancels the other calls and is returned once they have ended.
func DispatchKeys[Item any](
	ctx context.Context, router *Router, replicaRead protocol.ReplicaRead, items []Item, getKey func(Item) keys.Key,
	send func(context.Context, KeyBatch[Item]) (rejected []Item, err error),
) error {
	return dispatcher[Item, KeyBatch[Item]]{
		router: router,
		group: func(items []Item, attempt int) ([]KeyBatch[Item], []Item) {
			return GroupKeys(router, items, getKey, replicaRead, attempt)
		},
		listWork: KeyBatch[Item].ListItems,
		getSpan:  func(item Item) keys.Span { return keys.PointSpan(getKey(item)) },
		send:     send,
	}.run(ctx, items)
}

// DispatchSpans is DispatchKeys for disjoint spans. send returns the parts of its batch that are not done.
func (r *Router) DispatchSpans(
	ctx context.Context, replicaRead protocol.ReplicaRead, spans []keys.Span,
	send func(context.Context, SpanBatch) (rejected []keys.Span, err error),
) error {
	return dispatcher[keys.Span, SpanBatch]{
		router: r,
		group: func(spans []keys.Span, attempt int) ([]SpanBatch, []keys.Span) {
			return r.GroupSpans(spans, replicaRead, attempt)
		},
		listWork: func(batch SpanBatch) []keys.Span { return batch.Spans },
		getSpan:  func(span keys.Span) keys.Span { return span },
		send:     send,
	}.run(ctx, spans)
}

// dispatcher retries the rejected part of each batch by itself, so that it waits for no other batch.
type dispatcher[Work, Batch any] struct {
	router   *Router
	group    func(work []Work, attempt int) (batches []Batch, unrouted []Work)
	listWork func(Batch) []Work
	getSpan  func(Work) keys.Span
	send     func(context.Context, Batch) ([]Work, error)
}

// run names a region without a majority after a timeout. The first batch to time out may be one that
// only waited for that region, as a scan does for the outcome of a lock.
func (d dispatcher[Work, Batch]) run(ctx context.Context, work []Work) error {
	err := d.dispatch(ctx, work, Retry{})
	if errors.Is(err, context.DeadlineExceeded) {
		for _, item := range work {
			if unavailableErr := d.router.CheckMajority(d.getSpan(item), context.DeadlineExceeded); unavailableErr != nil {
				return unavailableErr
			}
		}
	}
	return err
}

func (d dispatcher[Work, Batch]) dispatch(ctx context.Context, work []Work, retry Retry) error {
	batches, unrouted := d.group(work, retry.Attempt)
	if len(batches) == 1 && len(unrouted) == 0 {
		return d.sendBatch(ctx, batches[0], retry)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, batch := range batches {
		group.Go(func() error { return d.sendBatch(ctx, batch, retry) })
	}
	if len(unrouted) > 0 {
		group.Go(func() error { return d.redispatch(ctx, unrouted, retry, nil) })
	}
	return group.Wait()
}

func (d dispatcher[Work, Batch]) sendBatch(ctx context.Context, batch Batch, retry Retry) error {
	rejected, err := d.send(ctx, batch)
	if err == nil && len(rejected) == 0 {
		return nil
	}
	sent := d.listWork(batch)
	if _, isStoreError := errors.AsType[*StoreError](err); err != nil && (!isStoreError || isUnavailable(err)) {
		if retry.Attempt > 0 && errors.Is(err, ctx.Err()) && !isUnavailable(err) {
			return d.router.NewUnavailableError(d.getSpan(sent[0]), err)
		}
		return err
	}
	if len(rejected) == 0 {
		rejected = sent
	} else if !d.collectKeys(rejected).ContainsSet(d.collectKeys(sent)) {
		retry = Retry{} // The store has accepted a part, so the rest starts afresh.
	}
	return d.redispatch(ctx, rejected, retry, err)
}

// isUnavailable reports whether err ended a dispatch already, such as one nested in a send function.
func isUnavailable(err error) bool {
	_, ok := errors.AsType[*UnavailableError](err)
	return ok
}

func (d dispatcher[Work, Batch]) redispatch(ctx context.Context, work []Work, retry Retry, cause error) error {
	pending := d.collectKeys(work)
	if pending.IsEmpty() {
		return nil
	}
	if err := retry.Wait(ctx, d.router, pending.Spans(), cause); err != nil {
		return err
	}
	return d.dispatch(ctx, work, retry)
}

func (d dispatcher[Work, Batch]) collectKeys(work []Work) keys.SpanSet {
	spans := make([]keys.Span, len(work))
	for i, item := range work {
		spans[i] = d.getSpan(item)
	}
	return keys.NewSpanSet(spans...)
}
