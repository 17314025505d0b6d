package aggregate

import (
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

func newAccumulator(call *plan.AggregateCall, meter *types.WorkMeter) accumulator {
	if len(call.OrderBy) > 0 && isRoundedInOrder(call) {
		return newCollector(call, meter)
	}
	return newUnorderedAccumulator(call, meter)
}

// isRoundedInOrder reports whether call adds floats, so that its result depends on their order.
func isRoundedInOrder(call *plan.AggregateCall) bool {
	switch call.Function {
	case plan.Sum, plan.Avg, plan.VarPop, plan.VarSamp, plan.StddevPop, plan.StddevSamp, plan.PairMoments:
		return call.Type.Element().Class() == types.ClassFloat
	default:
		return false
	}
}

func newUnorderedAccumulator(call *plan.AggregateCall, meter *types.WorkMeter) accumulator {
	switch call.Function {
	case plan.Count:
		return nil
	case plan.Sum, plan.MergeCount:
		return newSum(call.Type, meter)
	case plan.Avg:
		return &average{sums: newSum(call.Type, meter), resultType: call.Type}
	case plan.MergeAvg:
		return &average{sums: newSum(call.Type, meter), resultType: call.Type, counts: newSum(types.Int8, meter)}
	case plan.Min, plan.BoolAnd:
		return newExtreme(call.Type, false, meter)
	case plan.GroupValue:
		if call.Type.Class() == types.ClassInt {
			return newExtreme(call.Type, true, meter) // Its results need no conversion.
		}
		return &groupValue{values: vector.New(call.Type)}
	case plan.Max, plan.BoolOr, plan.AnyValue:
		return newExtreme(call.Type, true, meter)
	case plan.BitAnd:
		return &fold{combine: func(a, b types.Datum) (types.Datum, error) { return types.NewInt(a.Int() & b.Int()), nil }}
	case plan.BitOr:
		return &fold{combine: func(a, b types.Datum) (types.Datum, error) { return types.NewInt(a.Int() | b.Int()), nil }}
	case plan.VarPop, plan.VarSamp, plan.StddevPop, plan.StddevSamp, plan.Spread:
		return newVariance(call, meter)
	case plan.PairMoments:
		return &pairMoments{}
	case plan.PercentileCont, plan.PercentileDisc:
		return newPercentile(call, meter)
	default:
		return newCollector(call, meter)
	}
}

// fold combines the values of a group one at a time, starting with the first.
type fold struct {
	withoutInts
	combine func(state, value types.Datum) (types.Datum, error)
	states  []types.Datum
	// textSize is the bytes that states reference.
	textSize int64
}

func (a *fold) resize(groupCount int) {
	if a.states = extend(a.states, groupCount, types.Null); groupCount == 0 {
		a.textSize = 0
	}
}

func (a *fold) add(groups []uint32, inputs []*vector.Vector, _ []int64) (err error) {
	for row := 0; row < len(groups) && err == nil; row++ {
		err = a.addValue(groups[row], inputs[0].Get(row))
	}
	return err
}

func (a *fold) addValue(group uint32, value types.Datum) (err error) {
	state := &a.states[group]
	oldSize := len(state.Text())
	if state.IsNull() {
		*state = value.Clone()
	} else {
		*state, err = a.combine(*state, value)
	}
	a.textSize += int64(len(state.Text()) - oldSize)
	return err
}

func (a *fold) getResult(group int, _ int64) (types.Datum, error) { return a.states[group], nil }

func (a *fold) getMemorySize() int64 {
	return int64(unsafe.Sizeof(types.Datum{}))*int64(cap(a.states)) + a.textSize
}
