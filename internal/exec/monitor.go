package exec

import (
	"sync/atomic"

	"tessel/internal/types"
	"tessel/internal/vector"
)

// expressionMonitor implements types.Monitor with the context and the budget of a scope.
type expressionMonitor struct {
	scope *execution
	// size is the number of bytes that the scope's expressions have added to the budget.
	size atomic.Int64
}

func (m *expressionMonitor) Report(growth int64) error {
	if growth != 0 {
		size := m.size.Add(growth)
		if err := m.scope.budget.add(growth); err != nil {
			return err.WithDetail("The results of expressions hold %d bytes.", size)
		}
	}
	return m.scope.checkCanceled()
}

// startMonitor counts the results of the scope's expressions against the budget, until release
// is called. The scope's environment must not be shared.
func (x *execution) startMonitor() (release func()) {
	monitor := &expressionMonitor{scope: x}
	x.environment.Monitor = monitor
	return func() { _ = x.budget.add(-monitor.size.Swap(0)) } // Only growth fails.
}

func (x *execution) newWorkMeter() types.WorkMeter {
	return types.WorkMeter{Monitor: x.environment.Monitor}
}

// limitEvaluators makes the expressions of a large plan run on a few rows at a time, and returns their bytes for each goroutine.
func (x *execution) limitEvaluators(vectorNodeCount int) int64 {
	const evaluatorsPerBudget = 8
	return x.environment.LimitRows(vectorNodeCount, x.budget.limit/evaluatorsPerBudget)
}

// getMaxBatchRowCount bounds the batches of a very large plan, each of whose expressions holds a result for all their rows.
func (x *execution) getMaxBatchRowCount() int {
	const partsPerBatch = 8
	if x.environment.MaxRowCount == 0 {
		return vector.BatchSize
	}
	return partsPerBatch * x.environment.MaxRowCount
}

// limitBatchRows is the stage that applies getMaxBatchRowCount.
func (x *execution) limitBatchRows(next sink) sink {
	maxRowCount := x.getMaxBatchRowCount()
	if maxRowCount >= vector.BatchSize {
		return next
	}
	return func(batch *vector.Batch) (err error) {
		for start := 0; start < batch.RowCount && err == nil; start += maxRowCount {
			if err = x.checkCanceled(); err == nil {
				err = next(batch.Slice(start, min(start+maxRowCount, batch.RowCount)))
			}
		}
		return err
	}
}
