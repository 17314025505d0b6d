package exec

import (
	"context"
	"errors"
	"slices"

	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/vector"
)

// Task is one execution of the fragment of a stage on a store, for some of its partitions:
//
//	err = task.AddInput(index, chunks)   // for all rows of those partitions
//	err = task.Run(schedule)
//	page, err := task.Finish()
//
// It must be closed.
type Task struct {
	*Fragment
	inputs []partitionedRows
}

var errLimitSatisfied = errors.New("the limit of the task is satisfied")

// PrepareTask decodes StageRequest.Fragment.
func PrepareTask(ctx context.Context, encoded []byte, budget *Budget) (t *Task, err error) {
	defer recoverAsError(&err)
	f, err := decodeFragment(ctx, encoded, budget)
	if err != nil {
		return nil, err
	}
	t = &Task{Fragment: f}
	for _, leaf := range f.nodes[0].ListLeaves() {
		if leaf.Kind == plan.KindExchange {
			t.inputs = append(t.inputs, f.execution.newPartitionedRows(leaf))
		}
	}
	if f.stages = make([]stage, 1); f.nodes[0].IsPartial() {
		err = f.prepareNode(0)
	}
	return t, err
}

// AddInput retains chunks of the input at index in StageRequest.Inputs. It is safe for concurrent use.
func (t *Task) AddInput(index int, chunks []byte) error {
	if index >= len(t.inputs) {
		return sqlerror.New(sqlerror.InternalError, "task has %d inputs, and none at index %d", len(t.inputs), index)
	}
	return t.inputs[index].rows.Add(chunks)
}

// Run processes the inputs on up to workerCount goroutines. schedule calls its argument, which takes milliseconds, when a core is free.
func (t *Task) Run(workerCount int, schedule func(run func() error) error) (err error) {
	defer recoverAsError(&err)
	if workerCount, err = t.ReserveWorkers(workerCount); err != nil {
		return err
	}
	x, source := t.execution, t.nodes[0]
	if x.schedule, x.scheduledWorkerCount = schedule, workerCount; t.counters != nil {
		x.statistics = &Statistics{}
	}
	if source.IsPartial() {
		source = source.Inputs[0]
	}
	release, err := x.loadBroadcastTables(source)
	defer release()
	if err != nil {
		return err
	}
	var workers []*Worker
	err = x.runPartitions(source, t.inputs, consumer{isConcurrent: true, newSink: func() sink {
		worker := t.NewWorker()
		workers = append(workers, worker)
		return func(batch *vector.Batch) error {
			if err := worker.first(batch); err != nil || !t.IsSatisfied() {
				return err
			}
			return errLimitSatisfied
		}
	}})
	if err != nil && !errors.Is(err, errLimitSatisfied) {
		return err
	}
	t.releaseInputs()
	if t.counters != nil {
		for i, node := range slices.Delete(t.nodes[0].ListNodes(), 0, 1) {
			t.counters[i+1].Store(x.statistics.getNode(node).rowCount.Load())
		}
	}
	for _, worker := range workers {
		if err := worker.Finish(); err != nil {
			return err
		}
	}
	return nil
}

func (t *Task) releaseInputs() {
	for _, input := range t.inputs {
		input.rows.Release()
	}
}

// Close frees the task's temporary files.
func (t *Task) Close() {
	t.releaseInputs()
	t.Fragment.Close()
}
