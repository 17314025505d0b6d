package txn

import (
	"context"
	"sync"
	"time"
)

const (
	maxQueuedItemCount = 4096
	// A batch starts at once while fewer than promptBatchCount batches or promptItemCount items are
	// running. So a few clients never wait, and under load batches grow with their latency.
	promptBatchCount = 2
	promptItemCount  = 16
	// Otherwise it starts batchInterval after the previous one, and that much later for each running batch
	// beyond pipelinedBatchCount: stalled batches cannot block all others, and an overload does not multiply them.
	batchInterval       = 5 * time.Millisecond
	pipelinedBatchCount = 4
	// A wide batch costs a request, Raft messages and a sync on most stores, whatever its size. So the next
	// one waits for its end, for wideBatchInterval, or until maxWideQueueLength items are queued.
	wideBatchInterval  = 25 * time.Millisecond
	maxWideQueueLength = 256
)

// batcher runs the items that callers put into queue in batches, each on its own goroutine.
type batcher[Item any] struct {
	queue chan Item
	// A batch takes no more items once their sizes add up to fullSize.
	getSize  func(Item) int
	fullSize int
	runBatch func([]Item)
	// window, if not nil, delays a batch while it is full.
	window *requestWindow
	// isWide, if not nil, reports whether the last batch was wide.
	isWide func() bool
}

// getDelay returns how long the next batch still waits, elapsed after the start of the previous one.
func (b batcher[Item]) getDelay(runningBatchCount int, elapsed time.Duration) time.Duration {
	interval := time.Duration(1+max(runningBatchCount-pipelinedBatchCount, 0)) * batchInterval
	if b.isWide != nil && b.isWide() && len(b.queue) < maxWideQueueLength {
		// A growing queue wakes nobody, so its length is checked again after batchInterval.
		return min(max(interval, wideBatchInterval)-elapsed, batchInterval)
	} else if runningBatchCount < promptBatchCount {
		return 0
	}
	return interval - elapsed
}

// run forms batches until ctx ends, and then waits for the running ones.
func (b batcher[Item]) run(ctx context.Context) {
	var batches sync.WaitGroup
	defer batches.Wait()
	var batch []Item
	var runningBatchCount, runningItemCount int
	var lastStartTime time.Time
	finishedItemCounts := make(chan int)
	timer := time.NewTimer(batchInterval)
	defer timer.Stop()
	for {
		// While the first item waits for a start, later ones stay queued and wake nobody.
		queue, intervalElapsed := b.queue, (<-chan time.Time)(nil)
		if len(batch) > 0 {
			delay := b.getDelay(runningBatchCount, time.Since(lastStartTime))
			if delay <= 0 || runningItemCount < promptItemCount {
				if b.window != nil {
					b.window.waitUntilOpen(ctx)
				}
				started := b.fill(batch)
				batch, lastStartTime = nil, time.Now()
				runningBatchCount, runningItemCount = runningBatchCount+1, runningItemCount+len(started)
				batches.Go(func() {
					b.runBatch(started)
					select {
					case finishedItemCounts <- len(started):
					case <-ctx.Done():
					}
				})
				continue
			}
			timer.Reset(delay)
			queue, intervalElapsed = nil, timer.C
		}
		select {
		case first := <-queue:
			batch = append(batch, first)
		case itemCount := <-finishedItemCounts:
			runningBatchCount, runningItemCount = runningBatchCount-1, runningItemCount-itemCount
		case <-intervalElapsed:
		case <-ctx.Done():
			return
		}
	}
}

// fill appends the queued items to a batch of one.
func (b batcher[Item]) fill(batch []Item) []Item {
	for size := b.getSize(batch[0]); len(b.queue) > 0 && size < b.fullSize; size += b.getSize(batch[len(batch)-1]) {
		batch = append(batch, <-b.queue)
	}
	return batch
}

// submit queues item for a batcher and waits until done is closed, ctx ends or the client closes.
func submit[Item any](ctx context.Context, c *Client, queue chan<- Item, item Item, done <-chan struct{}) error {
	for {
		select {
		case queue <- item:
			queue = nil
		case <-done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-c.ctx.Done():
			return c.ctx.Err()
		}
	}
}
