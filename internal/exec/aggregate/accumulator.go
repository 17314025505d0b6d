package aggregate

import (
	"math"
	"unsafe"

	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// accumulator holds the state of one aggregate function for every group.
type accumulator interface {
	// resize adds groups without rows, or removes all groups if groupCount is 0.
	resize(groupCount int)
	// add accumulates row i of the flat inputs into groups[i]. The strict argument
	// has no NULL. counts has the rows that each group had before.
	add(groups []uint32, inputs []*vector.Vector, counts []int64) error
	// getResult returns the result of a group that has count rows, at least one.
	getResult(group int, count int64) (types.Datum, error)
	// getInts returns the results of all groups as the Ints and the Scale of a
	// vector, if they are available in that form.
	getInts() (results []int64, scale int, isAvailable bool)
	getMemorySize() int64
}

// withoutInts implements getInts for an accumulator that has no such form.
type withoutInts struct{}

func (withoutInts) getInts() ([]int64, int, bool) { return nil, 0, false }

func newAccumulator(call *plan.AggregateCall) accumulator {
	switch call.Function {
	case plan.Count:
		return nil
	case plan.Sum, plan.MergeCount:
		return newSum(call.Type)
	case plan.Avg:
		return &average{sums: newSum(call.Type), resultType: call.Type}
	case plan.MergeAvg:
		return &average{sums: newSum(call.Type), resultType: call.Type, counts: newSum(types.Int8)}
	case plan.Min, plan.BoolAnd:
		return newExtreme(call.Type, false)
	case plan.Max, plan.BoolOr, plan.AnyValue:
		return newExtreme(call.Type, true)
	case plan.BitAnd:
		return &fold{combine: func(a, b types.Datum) (types.Datum, error) { return types.NewInt(a.Int() & b.Int()), nil }}
	case plan.BitOr:
		return &fold{combine: func(a, b types.Datum) (types.Datum, error) { return types.NewInt(a.Int() | b.Int()), nil }}
	case plan.VarPop, plan.VarSamp, plan.StddevPop, plan.StddevSamp, plan.Spread:
		return newVariance(call)
	case plan.PercentileCont, plan.PercentileDisc:
		return newPercentile(call)
	default:
		return newCollector(call)
	}
}

func newExtreme(valueType types.Type, isMaximum bool) accumulator {
	if valueType.Class() == types.ClassInt {
		return &intExtreme{isMaximum: isMaximum}
	}
	return &datumExtreme{isMaximum: isMaximum, fold: fold{combine: func(state, value types.Datum) (types.Datum, error) {
		if order := types.Compare(value, state); order != 0 && order > 0 == isMaximum {
			return value.Clone(), nil
		}
		return state, nil
	}}}
}

// datumExtreme is the minimum or the maximum of any type. If there are few groups, it
// first reduces a batch to one row per group, by comparing physical values.
type datumExtreme struct {
	fold
	isMaximum bool
	// bestRows has 1 plus the best row of each group in the current batch, or 0.
	bestRows []uint32
	bestInts []int64
}

func (a *datumExtreme) add(groups []uint32, inputs []*vector.Vector, counts []int64) error {
	values := inputs[0]
	if len(a.states) > len(groups) {
		return a.fold.add(groups, inputs, counts)
	}
	a.bestRows = extend(a.bestRows[:0], len(a.states), 0)
	switch values.Storage() {
	case vector.StorageInts:
		a.findBestInts(groups, values.Ints)
	case vector.StorageDatums:
		a.findBestDatums(groups, values.Datums)
	case vector.StorageFloats:
		findBestRows(a.bestRows, groups, values.Floats, a.isMaximum)
	default:
		findBestRows(a.bestRows, groups, values.Strings, a.isMaximum)
	}
	for group, reference := range a.bestRows {
		if reference == 0 {
			continue
		}
		if err := a.addValue(uint32(group), values.Get(int(reference-1))); err != nil {
			return err
		}
	}
	return nil
}

func (a *datumExtreme) findBestInts(groups []uint32, values []int64) {
	// The complement reverses the order.
	var mask int64
	if a.isMaximum {
		mask = -1
	}
	a.bestInts = extend(a.bestInts[:0], len(a.states), math.MaxInt64)
	bestInts := a.bestInts
	for row, value := range values[:len(groups)] {
		if group := groups[row]; value^mask <= bestInts[group] {
			bestInts[group], a.bestRows[group] = value^mask, uint32(row+1)
		}
	}
}

func (a *datumExtreme) findBestDatums(groups []uint32, values []types.Datum) {
	for row, group := range groups {
		if reference := a.bestRows[group]; reference != 0 {
			if order := types.Compare(values[row], values[reference-1]); order == 0 || order > 0 != a.isMaximum {
				continue
			}
		}
		a.bestRows[group] = uint32(row + 1)
	}
}

func findBestRows[T float64 | string](bestRows, groups []uint32, values []T, isMaximum bool) {
	for row, group := range groups {
		if reference := bestRows[group]; reference != 0 {
			low, high := values[row], values[reference-1]
			if isMaximum {
				low, high = high, low
			}
			// NaN, the only value that differs from itself, is the greatest.
			if isLess := low < high || high != high && low == low; !isLess { //nolint:gocritic // Tests for NaN.
				continue
			}
		}
		bestRows[group] = uint32(row + 1)
	}
}

// intExtreme is the minimum or the maximum of integers.
type intExtreme struct {
	isMaximum bool
	extremes  []int64
}

func (a *intExtreme) resize(groupCount int) {
	initial := int64(math.MaxInt64)
	if a.isMaximum {
		initial = math.MinInt64
	}
	a.extremes = extend(a.extremes, groupCount, initial)
}

func (a *intExtreme) add(groups []uint32, inputs []*vector.Vector, _ []int64) error {
	extremes, isMaximum, values := a.extremes, a.isMaximum, inputs[0].Ints[:len(groups)]
	if len(extremes) == 1 && len(values) > 2 {
		minimum, maximum := vector.FindBounds(values)
		values = []int64{minimum, maximum}
	}
	for row, value := range values {
		if extreme := &extremes[groups[row]]; isMaximum && value > *extreme || !isMaximum && value < *extreme {
			*extreme = value
		}
	}
	return nil
}

func (a *intExtreme) getResult(group int, _ int64) (types.Datum, error) {
	return types.NewInt(a.extremes[group]), nil
}

func (a *intExtreme) getInts() ([]int64, int, bool) { return a.extremes, 0, true }

func (a *intExtreme) getMemorySize() int64 { return 8 * int64(cap(a.extremes)) }

// fold combines the values of a group one at a time, starting with the first.
type fold struct {
	withoutInts
	combine func(state, value types.Datum) (types.Datum, error)
	states  []types.Datum
}

func (a *fold) resize(groupCount int) { a.states = extend(a.states, groupCount, types.Null) }

func (a *fold) add(groups []uint32, inputs []*vector.Vector, _ []int64) (err error) {
	for row := 0; row < len(groups) && err == nil; row++ {
		err = a.addValue(groups[row], inputs[0].Get(row))
	}
	return err
}

func (a *fold) addValue(group uint32, value types.Datum) (err error) {
	if state := &a.states[group]; state.IsNull() {
		*state = value.Clone()
	} else {
		*state, err = a.combine(*state, value)
	}
	return err
}

func (a *fold) getResult(group int, _ int64) (types.Datum, error) { return a.states[group], nil }

// getMemorySize assumes that a state references as much memory as it occupies.
func (a *fold) getMemorySize() int64 {
	return 2 * int64(unsafe.Sizeof(types.Datum{})) * int64(cap(a.states))
}
