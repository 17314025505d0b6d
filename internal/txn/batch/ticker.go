package batch

import (
	"context"
	"sync"
	"time"
)

const maxQueuedItemCount = 4096

// The tick is the least time between two batches of a gateway, and between two requests of an owner to a
// store. It is the only delay of a write. The journal's batches.md has the measurements behind the constants.
const (
	// The tick of a busy cluster is minFullTick plus tickPerStore for each store, up to maxFullTick: the more stores, the
	// longer it takes until each has enough rows to be worth its packets and fsyncs.
	minFullTick, tickPerStore, maxFullTick = 4 * time.Millisecond, 250 * time.Microsecond, 40 * time.Millisecond
	// A cluster with fewer than promptConcurrency transactions in progress has no tick, and one with busyConcurrency the full one.
	promptConcurrency, busyConcurrency = 16, 256
	// In an overload, the tick grows so that a gateway has about maxRunningBatchCount batches in their prewrite. The
	// excess then waits in the gateway, where it holds no locks and forms larger batches.
	maxRunningBatchCount = 4
)

// computeTick returns the tick for a cluster in which concurrency other transactions are in progress, and
// batches take latency.
func computeTick(concurrency, storeCount int, latency time.Duration) time.Duration {
	if concurrency < promptConcurrency {
		return 0
	}
	fullTick := min(minFullTick+time.Duration(storeCount)*tickPerStore, maxFullTick)
	return max(fullTick, latency/maxRunningBatchCount) * time.Duration(min(concurrency, busyConcurrency)) / busyConcurrency
}

// batcher runs the items that callers put into queue in batches, each on its own goroutine.
type batcher[Item any] struct {
	queue chan Item
	// A batch takes no more items once their sizes add up to fullSize.
	getSize  func(Item) int
	fullSize int
	// getTick takes the number of items that are running or queued, apart from the next.
	getTick  func(itemCount int) time.Duration
	runBatch func(items []Item, tick time.Duration)
	// abandon finishes an item that no batch will take.
	abandon func(Item)
}

// run forms batches until ctx ends, and then waits for the running ones.
func (b *batcher[Item]) run(ctx context.Context) {
	var batches sync.WaitGroup
	defer batches.Wait()
	var batch []Item
	var runningItemCount int
	var lastStartTime time.Time
	finishedItemCounts := make(chan int)
	timer := time.NewTimer(maxFullTick)
	defer timer.Stop()
	for {
		// While the first item waits for a start, later ones stay queued and wake nobody.
		queue, tickElapsed := b.queue, (<-chan time.Time)(nil)
		if len(batch) > 0 {
			tick := b.getTick(runningItemCount + len(b.queue))
			delay := tick - time.Since(lastStartTime)
			if delay <= 0 {
				started := b.fill(batch)
				batch, lastStartTime, runningItemCount = nil, time.Now(), runningItemCount+len(started)
				batches.Go(func() {
					b.runBatch(started, tick)
					select {
					case finishedItemCounts <- len(started):
					case <-ctx.Done():
					}
				})
				continue
			}
			timer.Reset(delay)
			queue, tickElapsed = nil, timer.C
		}
		select {
		case first := <-queue:
			batch = append(batch, first)
		case itemCount := <-finishedItemCounts:
			runningItemCount -= itemCount
		case <-tickElapsed:
		case <-ctx.Done():
			b.abandonQueued(batch)
			return
		}
	}
}

// fill appends the queued items to a batch of one.
func (b *batcher[Item]) fill(batch []Item) []Item {
	for size := b.getSize(batch[0]); len(b.queue) > 0 && size < b.fullSize; size += b.getSize(batch[len(batch)-1]) {
		batch = append(batch, <-b.queue)
	}
	return batch
}

// abandonQueued follows the end of run's context. batch has the items that run has taken and not started.
func (b *batcher[Item]) abandonQueued(batch []Item) {
	for len(b.queue) > 0 {
		batch = append(batch, <-b.queue)
	}
	for _, item := range batch {
		b.abandon(item)
	}
}

// submit queues item for a batcher that runs until queueCtx ends, and waits until done is closed or ctx ends.
// It waits for queueCtx only while the queue is full: all members of a batch wake at once, and would contend for its channel.
func submit[Item any](ctx, queueCtx context.Context, queue chan<- Item, item Item, done <-chan struct{}) error {
	select {
	case queue <- item:
	default:
		select {
		case queue <- item:
		case <-ctx.Done():
			return ctx.Err()
		case <-queueCtx.Done():
		}
	}
	if err := queueCtx.Err(); err != nil {
		return err // The batcher may have emptied its queue already.
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
