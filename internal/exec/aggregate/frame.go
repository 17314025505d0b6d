package aggregate

import (
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// FrameAggregator computes one aggregate over many ranges of the same rows, as a window
// function does. It reuses its state while the start stays and the end does not retreat.
type FrameAggregator struct {
	call call
	// call.values has the rows that the call accumulates. positions[i] counts those before row i.
	positions []uint32
	// The accumulator holds call.values from start to end, and gave result. start is
	// negative if it holds nothing valid.
	start, end int
	result     types.Datum

	rows, zeroGroups []uint32
	views            []vector.Vector
	inputs           []*vector.Vector
	counts           [1]int64
}

// NewFrameAggregator returns the aggregator of a call without DISTINCT.
func NewFrameAggregator(definition *plan.AggregateCall, environment *expr.Environment) *FrameAggregator {
	a := &FrameAggregator{views: make([]vector.Vector, len(definition.ListInputs()))}
	a.call.initialize(definition, environment)
	for i := range a.views {
		a.inputs = append(a.inputs, &a.views[i])
	}
	return a
}

// Load replaces the rows. batch must stay valid until the next Load.
func (a *FrameAggregator) Load(batch *vector.Batch) error {
	c := &a.call
	// With each row as its own group, the selected groups are the selected rows.
	a.rows, a.start = vector.ListRows(a.rows, batch.RowCount), -1
	if err := c.selectRows(batch, a.rows); err != nil {
		return err
	}
	c.flattenValues()
	a.positions = extend(a.positions[:0], batch.RowCount+1, 0)
	for _, row := range c.groups {
		a.positions[row+1] = 1
	}
	for row := range batch.RowCount {
		a.positions[row+1] += a.positions[row]
	}
	a.zeroGroups = vector.ResizeSlice(a.zeroGroups, batch.RowCount)
	return nil
}

// Compute returns the aggregate of the rows [startRow, endRow).
func (a *FrameAggregator) Compute(startRow, endRow int) (result types.Datum, err error) {
	start, end, accumulator := int(a.positions[startRow]), int(a.positions[endRow]), a.call.accumulator
	switch {
	case accumulator == nil:
		return types.NewInt(int64(end - start)), nil
	case start == end:
		return types.Null, nil
	case start == a.start && end == a.end:
		return a.result, nil
	case start != a.start || end < a.end:
		accumulator.resize(0)
		accumulator.resize(1)
		a.start, a.end = start, start
	}
	for i, values := range a.call.values {
		a.views[i] = values.Slice(a.end, end)
	}
	a.counts[0] = int64(a.end - start)
	if err := accumulator.add(a.zeroGroups[:end-a.end], a.inputs, a.counts[:]); err != nil {
		return types.Null, err
	}
	a.end = end
	a.result, err = accumulator.getResult(0, int64(end-start))
	return a.result, err
}
