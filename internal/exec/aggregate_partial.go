package exec

import (
	"sync"

	"tessel/internal/exec/aggregate"
	"tessel/internal/plan"
	"tessel/internal/vector"
)

const (
	// maxPartialGroupCount and maxPartialTableSize bound the table of one worker. At
	// either, the worker outputs its groups and starts again, so that the table stays
	// in the cache and a store's memory does not grow with the number of groups.
	maxPartialGroupCount = 1 << 17
	maxPartialTableSize  = 32 << 20
	// maxMergedGroupCount is the size up to which a worker's last table is merged with
	// those of the other workers. A larger merge would be a long serial step.
	maxMergedGroupCount = 1 << 13
)

// partialAggregation is the aggregate at the root of a fragment.
type partialAggregation struct {
	execution *execution
	aggregate *plan.Aggregate

	mutex sync.Mutex
	// first is the table of the first worker that finished, and merged is nil until
	// a second has. Both are guarded by mutex.
	first, merged *aggregate.Table
}

// partialAggregator is the state of one worker.
type partialAggregator struct {
	shared *partialAggregation
	// table is nil until the first batch.
	table  *aggregate.Table
	memory reservation
	output sink
}

func (a *partialAggregation) newAggregator(output sink) *partialAggregator {
	return &partialAggregator{shared: a, memory: a.execution.budget.newReservation("partial aggregate"), output: output}
}

func (a *partialAggregator) add(batch *vector.Batch) error {
	if a.table == nil {
		a.table = aggregate.NewTable(a.shared.aggregate, a.shared.execution.environment)
	}
	if err := a.table.Add(batch); err != nil {
		return err
	}
	size := a.table.MemorySize()
	if isOverBudget := a.memory.resize(size) != nil; isOverBudget || size > maxPartialTableSize {
		table := a.table
		a.table = nil
		a.memory.release()
		return table.Emit(a.output)
	}
	if a.table.GroupCount() < maxPartialGroupCount {
		return nil
	}
	defer a.table.Reset()
	return a.table.Emit(a.output)
}

func (a *partialAggregator) finish() error {
	defer a.memory.release()
	switch {
	case a.table == nil:
		return nil
	case a.table.GroupCount() > maxMergedGroupCount:
		return a.table.Emit(a.output)
	}
	return a.shared.merge(a.table)
}

func (a *partialAggregation) merge(table *aggregate.Table) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.first == nil {
		a.first = table
		return nil
	}
	if a.merged == nil {
		// A partial aggregate is its own partial step, so its final step merges its output.
		_, final, _ := a.aggregate.Split()
		a.merged = aggregate.NewTable(&final, a.execution.environment)
		if err := a.first.Emit(a.merged.Add); err != nil {
			return err
		}
	}
	return table.Emit(a.merged.Add)
}

// emit outputs the merged groups after every worker has finished.
func (a *partialAggregation) emit(output sink) error {
	switch {
	case a.merged != nil:
		return a.merged.Emit(output)
	case a.first != nil:
		return a.first.Emit(output)
	}
	return nil
}
