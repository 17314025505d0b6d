package aggregate

import (
	"math"
	"math/bits"
	"unsafe"

	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// moments summarizes a set of numbers. See plan.Spread.
type moments struct {
	spread, sum types.Datum
	count       int64
}

func (m *moments) getMagnitudeSize() int { return len(m.spread.Text()) + len(m.sum.Text()) }

// variance computes the variances, the standard deviations and their partial state, for exact numbers.
type variance struct {
	withoutInts
	function   plan.AggregateFunction
	states     []moments
	fixedBatch []fixedMoments
	// magnitudeBytes is the memory that states reference.
	magnitudeBytes int
	meter          *types.WorkMeter
}

func newVariance(call *plan.AggregateCall, meter *types.WorkMeter) accumulator {
	if call.Type.Class() == types.ClassFloat {
		return &floatVariance{function: call.Function}
	}
	return &variance{function: call.Function, meter: meter}
}

func (a *variance) resize(groupCount int) {
	if a.states = extend(a.states, groupCount, moments{}); groupCount == 0 {
		a.magnitudeBytes = 0
	}
}

func (a *variance) add(groups []uint32, inputs []*vector.Vector, _ []int64) error {
	if len(inputs) == 1 && len(a.states) <= len(groups)/minRowsPerReducedGroup && a.addFixedBatch(groups, inputs[0]) {
		return nil
	}
	for row, group := range groups {
		added := a.readMoments(inputs, row)
		if 2*added.sum.Numeric().Scale() > types.MaxNumericScale {
			return types.NewNumericOverflowError() // The square would be rounded.
		}
		a.merge(int(group), added)
		if err := a.meter.AddValue(a.states[group].spread); err != nil {
			return err
		}
	}
	return nil
}

func (a *variance) merge(group int, added moments) {
	state := &a.states[group]
	a.magnitudeBytes -= state.getMagnitudeSize()
	switch {
	case added.count == 0:
	case state.count == 0:
		*state = added
	default:
		state.spread = types.NewNumeric(state.spread.Numeric().Add(added.spread.Numeric()))
		state.sum = types.NewNumeric(state.sum.Numeric().Add(added.sum.Numeric()))
		state.count += added.count
	}
	a.magnitudeBytes += state.getMagnitudeSize()
}

// fixedMoments has the sum of the squares in 128 bits.
type fixedMoments struct {
	squaresHigh, squaresLow uint64
	sum, count              int64
}

// addFixedBatch adds integers or fixed-point values with one merge per group. It declines if their sum could overflow.
func (a *variance) addFixedBatch(groups []uint32, values *vector.Vector) (isAdded bool) {
	if values.Storage() != vector.StorageInts || 2*values.Scale > types.MaxNumericScale {
		return false
	}
	limit := math.MaxInt64 / int64(len(groups))
	if minimum, maximum := vector.FindBounds(values.Ints); minimum < -limit || maximum > limit {
		return false
	}
	a.fixedBatch = extend(a.fixedBatch[:0], len(a.states), fixedMoments{})
	for row, value := range values.Ints[:len(groups)] {
		m, magnitude := &a.fixedBatch[groups[row]], uint64(max(value, -value))
		high, low := bits.Mul64(magnitude, magnitude)
		low, carry := bits.Add64(m.squaresLow, low, 0)
		m.squaresHigh, m.squaresLow = m.squaresHigh+high+carry, low
		m.sum, m.count = m.sum+value, m.count+1
	}
	for group, m := range a.fixedBatch {
		squares := types.NumericFromWords(m.squaresHigh, m.squaresLow, 2*values.Scale)
		a.merge(group, moments{spread: types.NewNumeric(squares), sum: types.NewNumeric(types.NumericFromFixed(m.sum, values.Scale)), count: m.count})
	}
	return true
}

// minRowsPerReducedGroup is the batch density from which a merge per group is faster than one per row.
const minRowsPerReducedGroup = 4

// readMoments returns the moments of one value, or a partial state.
func (a *variance) readMoments(inputs []*vector.Vector, row int) moments {
	value := inputs[0].Get(row)
	switch {
	case len(inputs) == 3:
		return moments{spread: value, sum: inputs[1].Get(row), count: inputs[2].Ints[row]}
	case inputs[0].Type.IsInteger():
		value = types.NewNumeric(types.NumericFromInt(value.Int()))
	}
	return moments{spread: types.NewNumeric(value.Numeric().Multiply(value.Numeric())), sum: value, count: 1}
}

// describeVariance returns the divisor of function for rowCount rows, and whether it takes the square root.
func describeVariance(function plan.AggregateFunction, rowCount int64) (divisor int64, isRoot bool) {
	if divisor = rowCount; function == plan.VarSamp || function == plan.StddevSamp {
		divisor--
	}
	return divisor, function == plan.StddevPop || function == plan.StddevSamp
}

func (a *variance) getResult(group int, _ int64) (types.Datum, error) {
	state := a.states[group]
	divisor, isRoot := describeVariance(a.function, state.count)
	switch {
	case a.function == plan.Spread:
		return state.spread, nil
	case divisor == 0:
		return types.Null, nil
	case a.meter.AddValue(state.spread) != nil:
		return types.Null, a.meter.Err
	}
	count, sum := types.NumericFromInt(state.count), state.sum.Numeric()
	numerator := count.Multiply(state.spread.Numeric()).Subtract(sum.Multiply(sum))
	if numerator.Sign() <= 0 && !numerator.IsNaN() {
		return types.NewNumeric(types.Numeric{}), nil
	}
	result, err := numerator.Divide(count.Multiply(types.NumericFromInt(divisor)))
	if isRoot && !result.IsNaN() {
		result = result.SquareRoot(result.Scale())
	}
	return types.NewNumeric(result), err
}

func (a *variance) getMemorySize() int64 {
	return int64(unsafe.Sizeof(moments{}))*int64(cap(a.states)) + int64(a.magnitudeBytes)
}
