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

// variance computes the variances, the standard deviations and their partial state.
type variance struct {
	withoutInts
	function   plan.AggregateFunction
	isFloat    bool
	states     []moments
	batch      []batchMoments
	fixedBatch []fixedMoments
}

func newVariance(call *plan.AggregateCall) accumulator {
	return &variance{function: call.Function, isFloat: call.Type.Class() == types.ClassFloat}
}

func (a *variance) resize(groupCount int) { a.states = extend(a.states, groupCount, moments{}) }

func (a *variance) add(groups []uint32, inputs []*vector.Vector, _ []int64) error {
	if a.isFloat && len(inputs) == 1 && len(a.states) <= len(groups)/minRowsPerReducedGroup {
		a.addFloatBatch(groups, inputs[0].Floats)
		return nil
	}
	if len(inputs) == 1 && len(a.states) <= len(groups)/minRowsPerReducedGroup && a.addFixedBatch(groups, inputs[0]) {
		return nil
	}
	for row, group := range groups {
		a.merge(int(group), a.readMoments(inputs, row))
	}
	return nil
}

func (a *variance) merge(group int, added moments) {
	switch state := &a.states[group]; {
	case added.count == 0:
	case state.count == 0:
		*state = added
	case a.isFloat:
		state.mergeFloats(added)
	default:
		state.spread = types.NewNumeric(state.spread.Numeric().Add(added.spread.Numeric()))
		state.sum = types.NewNumeric(state.sum.Numeric().Add(added.sum.Numeric()))
		state.count += added.count
	}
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

type batchMoments struct{ spread, sum, mean, count float64 }

// addFloatBatch computes the moments of each group in two passes without a division per row, and merges them.
func (a *variance) addFloatBatch(groups []uint32, values []float64) {
	a.batch = extend(a.batch[:0], len(a.states), batchMoments{})
	for row, group := range groups {
		a.batch[group].sum += values[row]
		a.batch[group].count++
	}
	for group := range a.batch {
		a.batch[group].mean = a.batch[group].sum / a.batch[group].count
	}
	for row, group := range groups {
		deviation := values[row] - a.batch[group].mean
		a.batch[group].spread += deviation * deviation
	}
	for group, batch := range a.batch {
		a.merge(group, moments{spread: types.NewFloat(batch.spread), sum: types.NewFloat(batch.sum), count: int64(batch.count)})
	}
}

// readMoments returns the moments of one value, or a partial state.
func (a *variance) readMoments(inputs []*vector.Vector, row int) moments {
	value := inputs[0].Get(row)
	switch {
	case len(inputs) == 3:
		return moments{spread: value, sum: inputs[1].Get(row), count: inputs[2].Ints[row]}
	case a.isFloat:
		// The product is NaN for an infinite value, as the result must be.
		return moments{spread: types.NewFloat(math.Abs(0 * value.Float())), sum: value, count: 1}
	case inputs[0].Type.IsInteger():
		value = types.NewNumeric(types.NumericFromInt(value.Int()))
	}
	return moments{spread: types.NewNumeric(value.Numeric().Multiply(value.Numeric())), sum: value, count: 1}
}

// mergeFloats applies the pairwise update of Chan, Golub and LeVeque, which avoids
// the cancellation of subtracting large squares.
func (m *moments) mergeFloats(other moments) {
	count, otherCount := float64(m.count), float64(other.count)
	difference := m.sum.Float()*otherCount - other.sum.Float()*count
	correction := difference * difference / (count * otherCount * (count + otherCount))
	m.spread = types.NewFloat(m.spread.Float() + other.spread.Float() + correction)
	m.sum = types.NewFloat(m.sum.Float() + other.sum.Float())
	m.count += other.count
}

func (a *variance) getResult(group int, _ int64) (types.Datum, error) {
	state := a.states[group]
	divisor := state.count
	if a.function == plan.VarSamp || a.function == plan.StddevSamp {
		divisor--
	}
	isRoot := a.function == plan.StddevPop || a.function == plan.StddevSamp
	switch {
	case a.function == plan.Spread:
		return state.spread, nil
	case divisor == 0:
		return types.Null, nil
	case a.isFloat && isRoot:
		return types.NewFloat(math.Sqrt(state.spread.Float() / float64(divisor))), nil
	case a.isFloat:
		return types.NewFloat(state.spread.Float() / float64(divisor)), nil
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
	return int64(unsafe.Sizeof(moments{})) * int64(cap(a.states))
}
