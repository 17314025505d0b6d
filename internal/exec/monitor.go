package exec

import "sync/atomic"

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

// limitEvaluators makes the expressions of a large plan run on a few rows at a time, and returns their bytes for each goroutine.
func (x *execution) limitEvaluators(vectorNodeCount int) int64 {
	const evaluatorsPerBudget = 8
	return x.environment.LimitRows(vectorNodeCount, x.budget.limit/evaluatorsPerBudget)
}
