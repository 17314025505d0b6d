package exec

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"tessel/internal/vector"
)

// workerPool runs tasks on up to GetMaxWorkerCount goroutines. One goroutine submits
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
	return &workerPool[T]{ctx: ctx, group: group, tasks: make(chan T, queueLength), newWorker: newWorker, maxWorkerCount: GetMaxWorkerCount()}
}

// GetMaxWorkerCount leaves a quarter of the processors, rounded up, to other requests.
func GetMaxWorkerCount() int { return max(runtime.GOMAXPROCS(0)*3/4, 1) }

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
