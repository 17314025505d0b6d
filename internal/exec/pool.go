package exec

import (
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"tessel/internal/vector"
)

// workerPool runs tasks on up to one goroutine per core. One goroutine submits
// tasks and then must call wait.
type workerPool[T any] struct {
	ctx   context.Context
	group *errgroup.Group
	tasks chan T
	// newWorker returns the function that runs the tasks of one goroutine.
	newWorker                   func() func(T) error
	workerCount, maxWorkerCount int
}

func newWorkerPool[T any](ctx context.Context, queueLength int, newWorker func() func(T) error) *workerPool[T] {
	group, ctx := errgroup.WithContext(ctx)
	return &workerPool[T]{ctx: ctx, group: group, tasks: make(chan T, queueLength), newWorker: newWorker, maxWorkerCount: runtime.GOMAXPROCS(0)}
}

// submit blocks while the queue is full, and fails once a task has failed.
func (p *workerPool[T]) submit(task T) error {
	if p.workerCount < p.maxWorkerCount && (p.workerCount == 0 || len(p.tasks) > 0) {
		p.workerCount++
		runTask := p.newWorker()
		p.group.Go(func() error { return p.runWorker(runTask) })
	}
	select {
	case p.tasks <- task:
		return nil
	case <-p.ctx.Done():
		return context.Cause(p.ctx)
	}
}

func (p *workerPool[T]) runWorker(runTask func(T) error) (err error) {
	defer recoverAsError(&err)
	for task := range p.tasks {
		if p.ctx.Err() != nil {
			return context.Cause(p.ctx)
		}
		if err := runTask(task); err != nil {
			return err
		}
	}
	return nil
}

// wait returns the first error of a task, after every goroutine has ended.
func (p *workerPool[T]) wait() error {
	close(p.tasks)
	return p.group.Wait()
}

const (
	// minPartitionsPerWorker lets a worker amortize the allocation of its hash table.
	minPartitionsPerWorker = 4
	// The memory of a hash table is estimated from the size of its encoded rows.
	minTableSize             = 256 << 10
	tableBytesPerEncodedByte = 32
)

// runPerPartition runs one task for each partition with rows in one of sets, and passes
// their output to out. As many tasks run in parallel as the budget has memory for.
// newWorker returns the function that runs the tasks of one goroutine.
func (x *execution) runPerPartition(sets []*PartitionSet, out consumer, newWorker func(next sink) func(partition int) error) error {
	if !out.isConcurrent {
		return x.serializeOutput(out.newSink(), func(scope *execution, out consumer) error {
			return scope.runPerPartition(sets, out, newWorker)
		})
	}
	var partitions []int
	for index := range PartitionCount {
		if slices.ContainsFunc(sets, func(set *PartitionSet) bool { return set.hasRows(index) }) {
			partitions = append(partitions, index)
		}
	}
	tableSize := tableBytesPerEncodedByte*sets[0].Size()/int64(len(partitions)+1) + minTableSize
	affordableCount := int(x.budget.getAvailable() / 2 / tableSize)
	pool := newWorkerPool(x.ctx, len(partitions), func() func(int) error { return newWorker(out.newSink()) })
	pool.maxWorkerCount = max(min(pool.maxWorkerCount, len(partitions)/minPartitionsPerWorker, affordableCount), 1)
	var err error
	for i := 0; i < len(partitions) && err == nil; i++ {
		err = pool.submit(partitions[i])
	}
	return getFirstError(pool.wait(), err)
}

// serializeOutput runs produce in the background with a concurrent consumer, and
// passes copies of its batches to next on the calling goroutine.
func (x *execution) serializeOutput(next sink, produce func(*execution, consumer) error) error {
	scope := *x
	ctx, cancel := context.WithCancel(x.ctx)
	scope.ctx = ctx
	batches := make(chan *vector.Batch, runtime.GOMAXPROCS(0))
	send := func(batch *vector.Batch) error {
		select {
		case batches <- batch.Clone():
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	var producer errgroup.Group
	producer.Go(func() (err error) {
		defer close(batches)
		defer recoverAsError(&err)
		return produce(&scope, newConcurrentConsumer(send))
	})
	err := func() error {
		defer cancel()
		for batch := range batches {
			if err := next(batch); err != nil {
				return err
			}
		}
		return nil
	}()
	return getFirstError(err, producer.Wait())
}

func getFirstError(first, second error) error {
	if first != nil {
		return first
	}
	return second
}
