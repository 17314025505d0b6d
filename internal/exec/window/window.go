// Package window computes window functions over one sorted partition at a time.
//
// An aggregate reuses its state while the frame's start stays and its end does not
// retreat, so running totals take linear time. So do counts and exact sums over a
// sliding frame. Any other frame is aggregated anew, in time proportional to its length.
package window

import (
	"cmp"
	"context"
	"slices"
	"unsafe"

	"tessel/internal/exec/aggregate"
	"tessel/internal/exec/rowsort"
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// Evaluator computes the calls of one window, on one goroutine.
type Evaluator struct {
	ctx       context.Context
	calls     []call
	partition partition
	// results holds those of one call that are not in its vector yet.
	results []types.Datum
	// resultMonitor receives the bytes that aggregates allocate for their results, once unreportedBytes is large.
	resultMonitor   types.Monitor
	unreportedBytes int64
	meter           types.WorkMeter
}

// partition is the rows that the calls are computed over.
type partition struct {
	rows *vector.Batch
	// orderColumns has the values of orderBy.
	orderColumns []*vector.Vector
	orderBy      []plan.SortKey
	// Peer group i, the rows with equal sort keys, is [groupStarts[i], groupStarts[i+1]).
	groupStarts []int
}

type call struct {
	*plan.WindowCall
	start, end bound
	arguments  expr.Evaluators
	values     []*vector.Vector
	// aggregator is nil for a window function.
	aggregator *aggregate.FrameAggregator
	// firstTileRow is the row at which ntile starts to count: the first with an argument that is not NULL.
	firstTileRow int
	// ranges is the buffer of listFrameRanges.
	ranges []aggregate.RowRange
}

// NewEvaluator fails if the offset of a frame is invalid.
func NewEvaluator(ctx context.Context, window *plan.Window, environment *expr.Environment, resultMonitor types.Monitor) (*Evaluator, error) {
	e := &Evaluator{
		ctx: ctx, calls: make([]call, len(window.Calls)), partition: partition{orderBy: window.OrderBy},
		resultMonitor: resultMonitor, meter: types.WorkMeter{Monitor: resultMonitor},
	}
	for i := range e.calls {
		c := &e.calls[i]
		c.WindowCall = &window.Calls[i]
		if c.WindowFunction == "" {
			c.aggregator = aggregate.NewFrameAggregator(&c.AggregateCall, environment)
		} else {
			c.arguments = expr.CompileAll(c.Arguments, environment)
		}
		if err := c.start.initialize(window, c.Frame.Unit, c.Frame.Start, false, environment); err != nil {
			return nil, err
		}
		if err := c.end.initialize(window, c.Frame.Unit, c.Frame.End, true, environment); err != nil {
			return nil, err
		}
	}
	return e, nil
}

// LoadPartition sets the rows of a whole partition, in order. orderColumns has the values of the window's OrderBy.
func (e *Evaluator) LoadPartition(rows *vector.Batch, orderColumns []*vector.Vector) error {
	p := &e.partition
	p.rows, p.orderColumns, p.groupStarts = rows, orderColumns, p.groupStarts[:0]
	for row := range rows.RowCount {
		if row == 0 || rowsort.CompareRows(orderColumns, p.orderBy, row-1, row) != 0 {
			p.groupStarts = append(p.groupStarts, row)
		}
	}
	p.groupStarts = append(p.groupStarts, rows.RowCount)
	for i := range e.calls {
		if err := e.calls[i].loadPartition(p); err != nil {
			return err
		}
	}
	return nil
}

// AppendResults appends to results[i] the result of call i for the rows [start, end) of the partition. start is the previous end, or 0.
func (e *Evaluator) AppendResults(results []*vector.Vector, start, end int) error {
	for i := range e.calls {
		if err := e.appendCallResults(results[i], &e.calls[i], start, end); err != nil {
			return err
		}
	}
	return nil
}

func (e *Evaluator) appendCallResults(results *vector.Vector, c *call, start, end int) error {
	p := &e.partition
	nextGroup, _ := slices.BinarySearch(p.groupStarts, start+1)
	e.results = e.results[:0]
	var previous types.Datum
	for row, group := start, nextGroup-1; row < end; row++ {
		// Only an aggregate can take long for one row.
		if c.aggregator != nil && e.ctx.Err() != nil {
			return context.Cause(e.ctx)
		}
		if row == p.groupStarts[group+1] {
			group++
		}
		result, err := c.compute(p, row, group)
		if err == nil && c.aggregator != nil && result.Text() != "" && !sharesMemory(result, previous) {
			previous, err = result, e.addResultBytes(len(result.Text()))
		}
		if err != nil || e.meter.Add(1) != nil {
			return cmp.Or(err, e.meter.Err)
		}
		e.results = append(e.results, result)
	}
	results.AppendDatums(e.results)
	return nil
}

func sharesMemory(a, b types.Datum) bool {
	return unsafe.StringData(a.Text()) == unsafe.StringData(b.Text())
}

func (e *Evaluator) addResultBytes(sizeBytes int) (err error) {
	if e.unreportedBytes += int64(sizeBytes); e.unreportedBytes >= vector.MaxBatchBytes {
		err, e.unreportedBytes = e.resultMonitor.Report(e.unreportedBytes), 0
	}
	return err
}

func (c *call) loadPartition(p *partition) (err error) {
	if c.aggregator != nil {
		err = c.aggregator.Load(p.rows)
	} else {
		c.values, err = c.arguments.Evaluate(p.rows)
	}
	if err != nil {
		return err
	}
	if err := c.start.loadPartition(p); err != nil {
		return err
	}
	return c.end.loadPartition(p)
}

// compute returns the result for row, which is in the peer group numbered group.
func (c *call) compute(p *partition, row, group int) (types.Datum, error) {
	rowCount := p.rows.RowCount
	switch c.WindowFunction {
	case plan.RowNumber:
		return types.NewInt(int64(row + 1)), nil
	case plan.Rank:
		return types.NewInt(int64(p.groupStarts[group] + 1)), nil
	case plan.DenseRank:
		return types.NewInt(int64(group + 1)), nil
	case plan.PercentRank:
		return types.NewFloat(float64(p.groupStarts[group]) / float64(max(rowCount-1, 1))), nil
	case plan.CumeDist:
		return types.NewFloat(float64(p.groupStarts[group+1]) / float64(rowCount)), nil
	case plan.Ntile:
		if row == 0 || c.values[0].Get(c.firstTileRow).IsNull() {
			c.firstTileRow = row
		}
		return computeTile(c.values[0].Get(c.firstTileRow), row-c.firstTileRow, rowCount)
	case plan.Lag:
		return c.getNeighbor(row, -1), nil
	case plan.Lead:
		return c.getNeighbor(row, 1), nil
	}
	start := c.start.locate(p, row, group)
	ranges := c.listFrameRanges(p, aggregate.RowRange{Start: start, End: max(start, c.end.locate(p, row, group))}, row, group)
	if c.aggregator != nil {
		return c.aggregator.Compute(ranges)
	}
	return c.getFrameValue(row, ranges)
}

// computeTile divides the rows into buckets whose sizes differ by at most one, the larger first.
func computeTile(bucketCount types.Datum, row, rowCount int) (types.Datum, error) {
	if bucketCount.IsNull() {
		return types.Null, nil
	}
	if bucketCount.Int() <= 0 {
		return types.Null, sqlerror.New(sqlerror.InvalidArgumentForNtile, "argument of ntile must be greater than zero")
	}
	size, largerCount := rowCount/int(bucketCount.Int()), rowCount%int(bucketCount.Int())
	if row < largerCount*(size+1) {
		return types.NewInt(int64(row/(size+1) + 1)), nil
	}
	return types.NewInt(int64((row-largerCount)/size + 1)), nil
}

func (c *call) getNeighbor(row, direction int) types.Datum {
	distance := types.NewInt(1)
	if len(c.values) > 1 {
		distance = c.values[1].Get(row)
	}
	switch neighbor := row + direction*int(distance.Int()); {
	case distance.IsNull():
		return types.Null
	case neighbor >= 0 && neighbor < c.values[0].Length:
		return c.values[0].Get(neighbor)
	case len(c.values) > 2:
		return c.values[2].Get(row)
	}
	return types.Null
}

// getFrameValue computes first_value, last_value and nth_value over the rows of ranges.
func (c *call) getFrameValue(row int, ranges []aggregate.RowRange) (types.Datum, error) {
	index := 0
	switch c.WindowFunction {
	case plan.LastValue:
		index = -1
		for _, rows := range ranges {
			index += rows.End - rows.Start
		}
	case plan.NthValue:
		position := c.values[1].Get(row)
		if !position.IsNull() && position.Int() <= 0 {
			return types.Null, sqlerror.New(sqlerror.InvalidArgumentForNthValue, "argument of nth_value must be greater than zero")
		}
		index = int(position.Int()) - 1
	}
	for _, rows := range ranges {
		if index >= 0 && index < rows.End-rows.Start {
			return c.values[0].Get(rows.Start + index), nil
		}
		index -= rows.End - rows.Start
	}
	return types.Null, nil
}
