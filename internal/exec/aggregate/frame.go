package aggregate

import (
	"cmp"
	"math"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// FrameAggregator computes one aggregate over many ranges of the same rows, as a window
// function does. It reuses its state while the start stays and the end does not retreat. An exact
// sum also reuses it when the start advances, by adding the negations of the rows that leave.
type FrameAggregator struct {
	call call
	// call.values has the rows that the call accumulates. positions[i] counts those before row i.
	positions []uint32
	// The accumulator holds call.values from start to end, and gave result. start is
	// negative if it holds nothing valid.
	start, end int
	result     types.Datum

	// negations holds the negated call.values[0] if canSubtract is set.
	negations   vector.Vector
	canSubtract bool

	rows, zeroGroups []uint32
	views            []vector.Vector
	inputs           []*vector.Vector
	counts           [1]int64
}

// NewFrameAggregator returns the aggregator of a call without DISTINCT.
func NewFrameAggregator(definition *plan.AggregateCall, environment *expr.Environment) *FrameAggregator {
	a := &FrameAggregator{views: make([]vector.Vector, len(definition.ListInputs()))}
	a.call.initialize(definition, environment, &types.WorkMeter{Monitor: environment.Monitor})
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
	a.negateValues()
	return nil
}

// negateValues prepares the subtraction of rows, if the call is an exact sum or average of 64-bit coefficients.
func (a *FrameAggregator) negateValues() {
	sums := a.call.accumulator
	if mean, isAverage := sums.(*average); isAverage {
		sums = mean.sums
	}
	if _, a.canSubtract = sums.(*exactSum); !a.canSubtract || len(a.call.groups) == 0 {
		return
	}
	values, buffer := a.call.values[0], a.negations.Ints[:0]
	if a.canSubtract = values.Storage() == vector.StorageInts && !slices.Contains(values.Ints, math.MinInt64); a.canSubtract {
		a.negations = values.Slice(0, len(a.call.groups))
		for _, value := range a.negations.Ints {
			buffer = append(buffer, -value)
		}
		a.negations.Ints = buffer
	}
}

// RowRange is the rows [Start, End).
type RowRange struct{ Start, End int }

// Compute returns the aggregate of the rows of ranges, which are ascending and disjoint.
func (a *FrameAggregator) Compute(ranges []RowRange) (result types.Datum, err error) {
	rowCount := 0
	for _, rows := range ranges {
		rowCount += int(a.positions[rows.End] - a.positions[rows.Start])
	}
	start, end := int(a.positions[ranges[0].Start]), int(a.positions[ranges[0].End])
	switch {
	case a.call.accumulator == nil:
		return types.NewInt(int64(rowCount)), nil
	case rowCount == 0:
		return types.Null, nil
	case len(ranges) == 1 && start == a.start && end == a.end:
		return a.result, nil
	}
	err = a.moveFrame(start, end)
	for _, rows := range ranges[1:] {
		err = cmp.Or(err, a.accumulate(a.call.values, int(a.positions[rows.Start]), int(a.positions[rows.End])))
		a.start = -1
	}
	if err == nil {
		a.result, err = a.call.accumulator.getResult(0, int64(rowCount))
	}
	return a.result, err
}

// moveFrame makes the accumulator hold call.values from start to end.
func (a *FrameAggregator) moveFrame(start, end int) (err error) {
	switch isAdvancing := a.start >= 0 && start >= a.start && end >= a.end; {
	case isAdvancing && start == a.start:
	case isAdvancing && start < a.end && a.canSubtract:
		err = a.accumulate([]*vector.Vector{&a.negations}, a.start, start)
	default:
		a.call.accumulator.resize(0)
		a.call.accumulator.resize(1)
		a.end, a.counts[0] = start, 0
	}
	err = cmp.Or(err, a.accumulate(a.call.values, a.end, end))
	a.start, a.end = start, end
	return err
}

func (a *FrameAggregator) accumulate(inputs []*vector.Vector, start, end int) error {
	if start == end {
		return nil
	}
	for i, values := range inputs {
		a.views[i] = values.Slice(start, end)
	}
	err := a.call.accumulator.add(a.zeroGroups[:end-start], a.inputs, a.counts[:])
	a.counts[0] += int64(end - start)
	return err
}
