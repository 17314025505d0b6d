package replication

import (
	"context"
	"sync"
)

// semaphore is a lock that may be held while waiting, and whose acquisition can be canceled.
type semaphore chan struct{}

func newSemaphore() semaphore { return make(semaphore, 1) }

func (s semaphore) acquire(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s semaphore) tryAcquire() bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}

func (s semaphore) release() { <-s }

// signal wakes one waiter, now or when it next waits. A nil signal does nothing.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait returns false if ctx ended first.
func (s signal) wait(ctx context.Context) bool {
	select {
	case <-s:
		return true
	case <-ctx.Done():
		return false
	}
}

// workQueue collects items for one consumer, which takes all of them at once. Producers bound it by
// adding each replica at most once. The zero value does not signal.
type workQueue[T any] struct {
	mutex    sync.Mutex
	items    []T
	nonEmpty signal
}

func (q *workQueue[T]) initialize() { q.nonEmpty = newSignal() }

func (q *workQueue[T]) push(items ...T) {
	q.mutex.Lock()
	q.items = append(q.items, items...)
	q.mutex.Unlock()
	q.nonEmpty.notify()
}

func (q *workQueue[T]) takeAll() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = nil
	return items
}

// batchRunner passes queued items to a function, on goroutines that exist only while items are queued.
// Items that arrive while maxRunning calls are in progress form the next batch.
type batchRunner[T any] struct {
	host                     *Host
	maxRunning, maxBatchSize int
	runBatch                 func([]T)

	mutex        sync.Mutex
	items        []T
	runningCount int
}

func (b *batchRunner[T]) push(items ...T) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.items = append(b.items, items...)
	if b.runningCount < b.maxRunning {
		b.runningCount++
		b.host.startTask(b.drain)
	}
}

func (b *batchRunner[T]) drain() {
	for {
		b.mutex.Lock()
		count := min(len(b.items), b.maxBatchSize)
		batch := b.items[:count:count]
		if b.items = b.items[count:]; count == 0 {
			b.items = nil
			b.runningCount--
			b.mutex.Unlock()
			return
		}
		b.mutex.Unlock()
		b.runBatch(batch)
	}
}
