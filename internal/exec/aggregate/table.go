package aggregate

import (
	"tessel/internal/exec/keytable"
	"tessel/internal/expr"
	"tessel/internal/kernel"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// Table holds the groups of one aggregate.
type Table struct {
	keyEvaluators expr.Evaluators
	keys          *keytable.Table
	monitor       types.Monitor
	hasCodedKeys  bool
	isGlobal      bool
	// rowCounts has the number of input rows of each group.
	rowCounts []int64
	calls     []call
	// zeroGroups holds the group IDs of an aggregate without keys.
	zeroGroups []uint32
	output     *vector.Batch
	runs       Runs
	// runGroups has the IDs 0, 1, 2, ... for AggregateRuns.
	runGroups []uint32
	// percentiles has those accumulators of calls, whose results can be much larger than their inputs.
	percentiles []*percentile
}

// NewTable returns a table that has seen no row.
func NewTable(aggregate *plan.Aggregate, environment *expr.Environment) *Table {
	t := &Table{
		keyEvaluators: expr.CompileAll(aggregate.GroupBy, environment),
		keys:          keytable.New(plan.ListTypes(aggregate.GroupBy)),
		monitor:       environment.Monitor,
		isGlobal:      len(aggregate.GroupBy) == 0,
		calls:         make([]call, len(aggregate.Calls)),
		output:        vector.NewBatch(aggregate.ListTypes()),
		runs:          Runs{gatheredKeys: vector.NewBatch(plan.ListTypes(aggregate.GroupBy))},
	}
	meter := &types.WorkMeter{Monitor: environment.Monitor} // Calls that share their values must share its error.
	for i := range t.calls {
		t.calls[i].initialize(&aggregate.Calls[i], environment, meter)
		if accumulator, isPercentile := t.calls[i].accumulator.(*percentile); isPercentile {
			accumulator.shareValues(t.calls[:i])
			t.percentiles = append(t.percentiles, accumulator)
		}
	}
	t.resize()
	return t
}

// Reset removes every group and retains the allocated memory.
func (t *Table) Reset() {
	t.keys.Reset()
	t.rowCounts = t.rowCounts[:0]
	for i := range t.calls {
		t.calls[i].reset()
	}
	t.resize()
}

// GroupCount returns the number of output rows, which is 1 without grouping keys.
func (t *Table) GroupCount() int {
	if t.isGlobal {
		return 1
	}
	return t.keys.Count()
}

// HasCodedKeys reports whether the keys of the latest batch were dictionary codes with few
// enough combinations that finding a group is an array access.
func (t *Table) HasCodedKeys() bool { return t.hasCodedKeys }

// ReadKeys replaces the vectors of result with the keys of every group.
func (t *Table) ReadKeys(result []*vector.Vector) { t.keys.ReadKeys(result, 0, t.keys.Count()) }

// MemorySize estimates the bytes in use.
func (t *Table) MemorySize() int64 {
	size := t.keys.MemorySize() + 8*int64(cap(t.rowCounts))
	for i := range t.calls {
		size += t.calls[i].getMemorySize()
	}
	return size
}

func (t *Table) resize() {
	groupCount := t.GroupCount()
	t.rowCounts = extendWithZeros(t.rowCounts, groupCount)
	for i := range t.calls {
		t.calls[i].resize(groupCount)
	}
}

// extend resizes values, and sets the added elements to initial.
func extend[T any](values []T, length int, initial T) []T {
	oldLength := len(values)
	values = vector.ResizeSlice(values, length)
	for i := oldLength; i < length; i++ {
		values[i] = initial
	}
	return values
}

// extendWithZeros is a faster extend for an initial value of 0.
func extendWithZeros(values []int64, length int) []int64 {
	oldLength := min(len(values), length)
	values = vector.ResizeSlice(values, length)
	clear(values[oldLength:])
	return values
}

// Add aggregates the rows of batch, which is not empty.
func (t *Table) Add(batch *vector.Batch) error {
	keys, err := t.keyEvaluators.Evaluate(batch)
	if err != nil {
		return err
	}
	if areClustered(keys) {
		t.runs.find(keys, batch.RowCount)
		groups, err := t.assignGroups(t.runs.Keys.Columns, t.runs.Keys.RowCount)
		if err != nil {
			return err
		}
		return t.addRuns(batch, groups)
	}
	groups, err := t.assignGroups(keys, batch.RowCount)
	if err != nil {
		return err
	}
	var growth int64
	for i := range t.calls {
		if err := t.calls[i].addWithinBudget(batch, groups, t.rowCounts, &growth); err != nil {
			return err
		}
	}
	kernel.CountGroupRows(t.rowCounts, groups)
	return nil
}

func (t *Table) assignGroups(keys []*vector.Vector, rowCount int) ([]uint32, error) {
	if t.isGlobal {
		t.zeroGroups = vector.ResizeSlice(t.zeroGroups, rowCount)
		return t.zeroGroups, nil
	}
	groups, err := t.keys.Insert(keys, rowCount, t.monitor)
	_, t.hasCodedKeys = keytable.CountCodeCombinations(keys)
	if t.keys.Count() > len(t.rowCounts) {
		t.resize()
	}
	return groups, err
}

// Emit passes one row per group to consume. The table may receive more rows afterwards.
func (t *Table) Emit(consume func(*vector.Batch) error) error {
	keyCount := len(t.output.Columns) - len(t.calls)
	batchSize := vector.BatchSize
	for _, accumulator := range t.percentiles {
		batchSize = min(batchSize, 1+vector.BatchSize/max(accumulator.maxFractionCount, 1))
	}
	for start := 0; start < t.GroupCount(); start += batchSize {
		end := min(start+batchSize, t.GroupCount())
		t.output.Reset()
		t.output.RowCount = end - start
		t.keys.ReadKeys(t.output.Columns, start, end)
		for i := range t.calls {
			if err := t.calls[i].readResults(t.output.Columns[keyCount+i], start, end, t.rowCounts); err != nil {
				return err
			}
		}
		if err := consume(t.output); err != nil {
			return err
		}
		for _, accumulator := range t.percentiles {
			accumulator.releaseResults()
		}
	}
	return nil
}
