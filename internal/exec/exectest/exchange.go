package exectest

import (
	"context"
	"runtime"
	"slices"

	"tessel/internal/exec"
	"tessel/internal/keys"
)

// exchange implements exec.Exchange. It retains a random share of the pages, and runs real tasks.
type exchange struct {
	*Database
	// retainedShare is the probability that a page is retained.
	retainedShare float64
	retained      []*exec.PartitionSet
}

// outputs implements exec.Outputs.
type outputs struct{ sets []*exec.PartitionSet }

func (o *outputs) Size() (size int64) {
	for _, set := range o.sets {
		size += set.Size()
	}
	return size
}

// OpenExchange implements exec.Exchanger.
func (d *Database) OpenExchange() exec.Exchange {
	return &exchange{Database: d, retainedShare: float64(d.random.IntN(4)) / 3}
}

func (e *exchange) Close(context.Context) {
	for _, set := range e.retained {
		set.Release()
	}
}

// ListRegionStarts returns random keys of rows.
func (e *exchange) ListRegionStarts(spans []keys.Span) (starts []keys.Key) {
	rows := e.listRows(spans)
	for _, part := range e.splitRows(rows, len(rows)/(1+e.random.IntN(8))+1, true) {
		if len(part) > 0 {
			starts = append(starts, part[0].key)
		}
	}
	return starts
}

func (e *exchange) shouldRetain() bool { return e.random.Float64() < e.retainedShare }

// finish returns the page of fragment, and may add its rows to result instead.
func (e *exchange) finish(fragment *exec.Fragment, result *outputs) ([]byte, error) {
	if !e.shouldRetain() {
		return fragment.Finish()
	}
	page, rows, err := fragment.FinishOrRetain(0)
	if err == nil {
		result.sets, e.retained = append(result.sets, rows), append(e.retained, rows)
	}
	return page, err
}

func (e *exchange) Scatter(ctx context.Context, request *exec.GatherRequest, deliver func(page []byte) error) (exec.Outputs, error) {
	result := &outputs{}
	return result, e.gather(ctx, request, func(fragment *exec.Fragment) ([]byte, error) { return e.finish(fragment, result) }, deliver)
}

func (e *exchange) RunStage(ctx context.Context, request *exec.StageRequest, deliver func(page []byte) error) (exec.Outputs, error) {
	result := &outputs{}
	for start := 0; start < exec.PartitionCount; {
		partitions := exec.PartitionRange{Start: start, End: start + 1 + e.random.IntN(exec.PartitionCount-start)}
		start = partitions.End
		load := func(task *exec.Task) error { return loadPartitions(task, request, partitions) }
		if err := e.runTask(ctx, request, load, result, deliver); err != nil {
			return nil, err
		}
	}
	return result, nil
}

func loadPartitions(task *exec.Task, request *exec.StageRequest, partitions exec.PartitionRange) error {
	for index, input := range request.Inputs {
		sets := []*exec.PartitionSet{input.Delivered}
		for _, retained := range input.Outputs {
			sets = slices.Concat(sets, retained.(*outputs).sets)
		}
		for _, set := range sets {
			if err := set.Visit(partitions, 0, func(chunks []byte) error { return task.AddInput(index, chunks) }); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *exchange) runTask(ctx context.Context, request *exec.StageRequest, load func(*exec.Task) error, result *outputs, deliver func([]byte) error) error {
	task, err := exec.PrepareTask(ctx, request.Fragment, e.newStoreBudget())
	if err != nil {
		return err
	}
	defer task.Close()
	if err := load(task); err != nil {
		return err
	}
	if err := task.Run(runtime.GOMAXPROCS(0), func(run func() error) error { return run() }); err != nil {
		return err
	}
	setCount := len(result.sets)
	page, err := e.finish(task.Fragment, result)
	switch {
	case err != nil:
		return err
	case request.DeliverFetched == nil || len(result.sets) == setCount:
		return deliver(page)
	}
	return request.DeliverFetched(page, func(add func([]byte) error) error { return result.sets[setCount].Visit(exec.AllPartitions(), 0, add) })
}
