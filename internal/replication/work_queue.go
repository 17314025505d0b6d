package replication

import (
	"sync"

	"tessel/internal/syncutil"
)

// workQueue collects items for one consumer, which takes all of them at once. Producers bound it by
// adding each replica at most once. The zero value does not signal.
type workQueue[T any] struct {
	mutex    sync.Mutex
	items    []T
	nonEmpty syncutil.Signal
}

func (q *workQueue[T]) initialize() { q.nonEmpty = syncutil.NewSignal() }

func (q *workQueue[T]) push(items ...T) {
	q.mutex.Lock()
	q.items = append(q.items, items...)
	q.mutex.Unlock()
	q.nonEmpty.Notify()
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
