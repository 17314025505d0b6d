package aggregate

import (
	"cmp"
	"slices"

	"tessel/internal/exec/keytable"
	"tessel/internal/expr"
	"tessel/internal/kernel"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// call selects the input rows of one aggregate and passes them to its accumulator.
type call struct {
	*plan.AggregateCall
	// accumulator is nil for count.
	accumulator accumulator
	meter       *types.WorkMeter
	// filter is nil without a FILTER clause.
	filter *expr.Evaluator
	// inputs evaluates the arguments and then the ORDER BY keys, which together
	// reference the columns at inputColumns.
	inputs       expr.Evaluators
	inputColumns []int
	isVolatile   bool
	// strictIndex is the argument whose NULLs are ignored, or -1.
	strictIndex int
	// distinct is nil, or holds each (group, arguments) that has been accumulated.
	distinct *keytable.Table
	// argumentKeys converts the values of the arguments to their keys in distinct.
	argumentKeys expr.Evaluators
	// counts has the accumulated rows of each group if hasOwnCounts. Until a row is
	// ignored, those are the row counts of the table.
	counts       []int64
	hasOwnCounts bool

	// groups and values are the remaining rows of the current batch.
	groups []uint32
	values []*vector.Vector

	groupBuffer, rowBuffer []uint32
	filtered               vector.Batch
	// valueBuffers has two vectors per input, because a gather cannot work in place.
	valueBuffers [][2]vector.Vector
	// strictValues references the strict argument, without its NULL flags.
	strictValues vector.Vector
	groupWords   vector.Vector
	distinctKeys []*vector.Vector
}

func (c *call) initialize(definition *plan.AggregateCall, environment *expr.Environment, meter *types.WorkMeter) {
	c.AggregateCall, c.accumulator, c.meter = definition, newAccumulator(definition, meter), meter
	if c.Filter != nil {
		c.filter = expr.Compile(c.Filter, environment)
	}
	inputs := definition.ListInputs()
	c.inputs, c.valueBuffers = expr.CompileAll(inputs, environment), make([][2]vector.Vector, len(inputs))
	c.isVolatile = slices.ContainsFunc(inputs, (*expr.Expr).IsVolatile)
	if c.Filter != nil {
		c.inputColumns = (&expr.Expr{Arguments: inputs}).Columns()
	}
	switch {
	case len(c.Arguments) == 0 || c.Function == plan.ArrayAgg:
		c.strictIndex = -1
	case c.Function.IsOrderedSet():
		c.strictIndex = len(c.Arguments) - 1
	}
	if c.IsDistinct {
		c.distinct = keytable.New(slices.Concat([]types.Type{types.Int8}, plan.ListTypes(c.Arguments)))
		c.argumentKeys = expr.CompileAll(expr.ListComparisonKeys(plan.ListTypes(c.Arguments)), environment)
	}
}

func (c *call) reset() {
	c.hasOwnCounts = false
	c.resize(0)
	if c.distinct != nil {
		c.distinct.Reset()
	}
}

func (c *call) resize(groupCount int) {
	if c.hasOwnCounts {
		c.counts = extendWithZeros(c.counts, groupCount)
	}
	if c.accumulator != nil {
		c.accumulator.resize(groupCount)
	}
}

func (c *call) getMemorySize() int64 {
	size := 8 * int64(cap(c.counts))
	if c.accumulator != nil {
		size += c.accumulator.getMemorySize()
	}
	if c.distinct != nil {
		size += c.distinct.MemorySize()
	}
	return size
}

func (c *call) getCounts(rowCounts []int64) []int64 {
	if c.hasOwnCounts {
		return c.counts
	}
	return rowCounts
}

// add accumulates batch. rowCounts does not include batch yet.
func (c *call) add(batch *vector.Batch, groups []uint32, rowCounts []int64) error {
	if err := c.selectRows(batch, groups); err != nil {
		return err
	}
	if len(c.groups) < len(groups) && !c.hasOwnCounts {
		c.counts, c.hasOwnCounts = append(c.counts[:0], rowCounts...), true
	}
	if len(c.groups) == 0 {
		return nil
	}
	if c.accumulator != nil {
		c.flattenValues()
		if err := c.accumulator.add(c.groups, c.values, c.getCounts(rowCounts)); err != nil {
			return err
		}
	}
	if c.hasOwnCounts {
		kernel.CountGroupRows(c.counts, c.groups)
	}
	return nil
}

// addWithinBudget is add that sums in growth what the calls of a table have allocated for batch. The table is charged
// only after the batch, by when hundreds of calls may each have copied its long values.
func (c *call) addWithinBudget(batch *vector.Batch, groups []uint32, rowCounts []int64, growth *int64) error {
	const maxUncheckedBytes = 64 << 20
	previousBytes := c.getMemorySize()
	err := c.add(batch, groups, rowCounts)
	if *growth += c.getMemorySize() - previousBytes; err != nil || *growth <= maxUncheckedBytes || c.meter.Monitor == nil {
		return err
	}
	return cmp.Or(c.meter.Monitor.Report(*growth), c.meter.Monitor.Report(-*growth))
}

func (c *call) flattenValues() {
	for i, values := range c.values {
		c.values[i] = values.Flatten(c.getSpareBuffer(i))
	}
}

// selectRows sets groups and values to the rows of batch that the call accumulates.
func (c *call) selectRows(batch *vector.Batch, groups []uint32) (err error) {
	c.groups, c.values = groups, nil
	if c.filter != nil {
		rows, err := c.filter.Select(batch, nil)
		if err != nil {
			return err
		}
		if len(rows) < batch.RowCount {
			c.retainRows(rows)
			batch = c.gatherInputColumns(batch, rows)
		}
	}
	if c.values, err = c.inputs.Evaluate(batch); err != nil {
		return err
	}
	if c.strictIndex >= 0 && c.values[c.strictIndex].Values().Nulls != nil {
		c.rowBuffer = c.values[c.strictIndex].SelectNotNull(c.rowBuffer)
		if c.accumulator == nil && c.distinct == nil {
			c.values = nil // count needs only the groups.
		} else if strict := c.values[c.strictIndex]; strict.IsFlat() {
			// The retained rows are not NULL, so their flags need no gather.
			c.strictValues, c.values[c.strictIndex] = *strict, &c.strictValues
			c.strictValues.Nulls = nil
		}
		c.retainRows(c.rowBuffer)
	}
	if c.distinct != nil && len(c.groups) > 0 {
		return c.retainFirstOccurrences()
	}
	return nil
}

func (c *call) gatherInputColumns(batch *vector.Batch, rows []uint32) *vector.Batch {
	if c.filtered.Columns == nil {
		c.filtered.Columns = make([]*vector.Vector, len(batch.Columns))
		for _, column := range c.inputColumns {
			c.filtered.Columns[column] = new(vector.Vector)
		}
	}
	for _, column := range c.inputColumns {
		c.filtered.Columns[column].Gather(batch.Columns[column], rows)
	}
	c.filtered.RowCount = len(rows)
	return &c.filtered
}

func (c *call) retainFirstOccurrences() error {
	keys, err := c.argumentKeys.Evaluate(&vector.Batch{Columns: c.values, RowCount: len(c.groups)})
	if err != nil {
		return err
	}
	c.groupWords.Reset(types.Int8)
	c.groupWords.Resize(len(c.groups))
	for row, group := range c.groups {
		c.groupWords.Ints[row] = int64(group)
	}
	c.distinctKeys = append(append(c.distinctKeys[:0], &c.groupWords), keys...)
	if _, err := c.distinct.Insert(c.distinctKeys, len(c.groups), c.meter.Monitor); err != nil {
		return err
	}
	c.retainRows(c.distinct.NewRows())
	return nil
}

// retainRows reduces groups and values to the given ascending rows.
func (c *call) retainRows(rows []uint32) {
	if len(rows) == len(c.groups) {
		return
	}
	// The rows ascend, so groups and retained may be the same array.
	groups, retained := c.groups, vector.ResizeSlice(c.groupBuffer, len(rows))
	kernel.GatherCodes(retained, groups, rows, 0)
	c.groups, c.groupBuffer = retained, retained
	for i, values := range c.values {
		buffer := c.getSpareBuffer(i)
		buffer.Gather(values, rows)
		c.values[i] = buffer
	}
}

// getSpareBuffer returns the buffer of input index that does not hold its values.
func (c *call) getSpareBuffer(index int) *vector.Vector {
	buffers := &c.valueBuffers[index]
	if c.values[index] == &buffers[0] {
		return &buffers[1]
	}
	return &buffers[0]
}

// readResults appends the results of groups [start, end) to the empty vector result.
func (c *call) readResults(result *vector.Vector, start, end int, rowCounts []int64) error {
	counts := c.getCounts(rowCounts)
	results, scale, isDense := counts, 0, true
	if c.accumulator != nil {
		results, scale, isDense = c.accumulator.getInts()
	}
	isNullWithoutRows := c.Function != plan.Count && c.Function != plan.MergeCount
	if isDense {
		result.Resize(end - start)
		result.Scale = scale
		copy(result.Ints, results[start:])
		for row := 0; row < end-start && isNullWithoutRows; row++ {
			if counts[start+row] == 0 {
				result.SetNull(row)
			}
		}
		return nil
	}
	for group := start; group < end; group++ {
		var value types.Datum
		if counts[group] > 0 || !isNullWithoutRows {
			var err error
			if value, err = c.accumulator.getResult(group, counts[group]); err != nil {
				return err
			}
		}
		if err := c.meter.AddValue(value); err != nil {
			return err
		}
		result.AppendDatum(value)
	}
	return nil
}
