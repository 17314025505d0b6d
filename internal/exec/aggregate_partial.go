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
	// A table that filled the budget would make a join below it fail.
	partialTablesPerBudget = 4
	// minSampledGroupCount is the table size from which a worker checks whether keys recur.
	minSampledGroupCount = 1 << 10
	// minRowsPerAddedGroup is the ratio in one batch that shows without a sample that keys recur.
	minRowsPerAddedGroup = 2
	// maxMergedGroupCount is the size up to which a worker's last table is merged with
	// those of the other workers. A larger merge would be a long serial step.
	maxMergedGroupCount = 1 << 13
)

// partialAggregation is the aggregate at the root of a fragment.
type partialAggregation struct {
	execution *execution
	aggregate *plan.Aggregate
	// isByKeyPrefix is set if the groups are adjacent in the table, so that they never recur.
	isByKeyPrefix bool

	mutex sync.Mutex
	// first is the table of the first worker that finished, and merged is nil until
	// a second has. Both are guarded by mutex.
	first, merged *aggregate.Table
}

// partialAggregator is the state of one worker.
//
// A hash table pays only if keys recur. If they do not, because there are millions
// of groups or because the rows are clustered by key, the worker bypasses the table
// and outputs one row per run of equal keys.
type partialAggregator struct {
	shared *partialAggregation
	output sink
	// table is nil until it has a row.
	table  *aggregate.Table
	memory reservation
	// isTableStable is true if few rows of the latest batch added a group to table.
	isTableStable bool
	// hasEmitted is set once the result is known to be large.
	hasEmitted bool

	// The remaining fields are nil until table has had minSampledGroupCount groups.
	runTable   *aggregate.Table
	recurrence *recurrenceSample
}

func (a *partialAggregation) newAggregator(output sink) *partialAggregator {
	return &partialAggregator{shared: a, memory: a.execution.budget.newReservation("partial aggregate"), output: output}
}

func (a *partialAggregation) newTable() *aggregate.Table {
	return aggregate.NewTable(a.aggregate, a.execution.environment)
}

func (a *partialAggregator) add(batch *vector.Batch) error {
	mayRecur := !a.shared.isByKeyPrefix
	if a.runTable == nil || mayRecur && (a.isTableStable || a.table != nil && a.table.HasCodedKeys()) {
		return a.addToTable(batch)
	}
	runs, err := a.runTable.FindRuns(batch)
	if err != nil {
		return err
	}
	if mayRecur {
		if isFrequent, err := a.recurrence.observe(&runs.Keys, a.shared.execution.environment.Monitor); err != nil {
			return err
		} else if isFrequent {
			return a.addToTable(batch)
		}
	}
	results, err := a.runTable.AggregateRuns(batch, runs)
	if err != nil {
		return err
	}
	return a.emit(results)
}

func (a *partialAggregator) addToTable(batch *vector.Batch) error {
	if a.table == nil {
		a.table = a.shared.newTable()
	}
	table, oldGroupCount := a.table, a.table.GroupCount()
	if err := table.Add(batch); err != nil {
		return err
	}
	addedCount := table.GroupCount() - oldGroupCount
	if a.isTableStable = addedCount*minRowsPerAddedGroup <= batch.RowCount; addedCount == 0 {
		return nil
	}
	if a.runTable == nil && table.GroupCount() >= minSampledGroupCount {
		a.runTable, a.recurrence = a.shared.newTable(), new(recurrenceSample)
	}
	size := table.MemorySize()
	if isOverBudget := a.memory.resize(size) != nil; isOverBudget || size > min(maxPartialTableSize, a.memory.budget.limit/partialTablesPerBudget) {
		a.table = nil
		a.memory.release()
		return table.Emit(a.emit)
	}
	if table.GroupCount() < maxPartialGroupCount {
		return nil
	}
	defer table.Reset()
	return table.Emit(a.emit)
}

func (a *partialAggregator) emit(batch *vector.Batch) error {
	a.hasEmitted = true
	return a.output(batch)
}

func (a *partialAggregator) finish() error {
	defer a.memory.release()
	switch {
	case a.table == nil:
		return nil
	case a.hasEmitted || a.table.GroupCount() > maxMergedGroupCount:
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
