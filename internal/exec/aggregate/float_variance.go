package aggregate

import (
	"math"
	"unsafe"

	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// floatMoments summarizes a set of floats. spread is the sum of their squared deviations from the mean.
type floatMoments struct{ spread, sum, count float64 }

// floatVariance is variance for floats. Like pairMoments, it rounds where PostgreSQL does.
type floatVariance struct {
	withoutInts
	function plan.AggregateFunction
	states   []floatMoments
}

func (a *floatVariance) resize(groupCount int) {
	a.states = extend(a.states, groupCount, floatMoments{})
}

func (a *floatVariance) add(groups []uint32, inputs []*vector.Vector, _ []int64) error {
	isMerge := len(inputs) == 3
	for row, value := range inputs[0].Floats[:len(groups)] {
		m := &a.states[groups[row]]
		if isMerge {
			m.merge(floatMoments{spread: value, sum: inputs[1].Floats[row], count: float64(inputs[2].Ints[row])})
		} else {
			m.addValue(value)
		}
		if m.spread > math.MaxFloat64 {
			return newFloatOverflowError()
		}
	}
	return nil
}

// addValue applies the update of Youngs and Cramer. An infinite value makes spread NaN.
func (m *floatMoments) addValue(value float64) {
	divisor := (m.count + 1) * m.count
	if m.count == 0 {
		divisor = 1
	}
	m.count, m.sum = m.count+1, m.sum+value
	distance := float64(value*m.count) - m.sum
	m.spread += distance * distance / divisor
}

// merge applies the pairwise update of Chan, Golub and LeVeque.
func (m *floatMoments) merge(other floatMoments) {
	if m.count == 0 {
		*m = other
	} else if other.count > 0 {
		distance := m.sum/m.count - other.sum/other.count
		m.spread += other.spread + m.count*other.count*distance*distance/(m.count+other.count)
		m.count, m.sum = m.count+other.count, m.sum+other.sum
	}
}

func (a *floatVariance) getResult(group int, _ int64) (types.Datum, error) {
	state := a.states[group]
	switch divisor, isRoot := describeVariance(a.function, int64(state.count)); {
	case a.function == plan.Spread:
		return types.NewFloat(state.spread), nil
	case divisor == 0:
		return types.Null, nil
	case isRoot:
		return types.NewFloat(math.Sqrt(state.spread / float64(divisor))), nil
	default:
		return types.NewFloat(state.spread / float64(divisor)), nil
	}
}

func (a *floatVariance) getMemorySize() int64 {
	return int64(unsafe.Sizeof(floatMoments{})) * int64(cap(a.states))
}
