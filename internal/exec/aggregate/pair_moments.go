package aggregate

import (
	"math"
	"unsafe"

	"tessel/internal/expr"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// pairMoments computes plan.PairMoments. It adds a row with the update of Youngs and Cramer, and rounds where
// PostgreSQL does, so the same rows in the same order give the same digits.
type pairMoments struct {
	withoutInts
	states []expr.PairMoments
}

func (a *pairMoments) resize(groupCount int) {
	a.states = extend(a.states, groupCount, expr.PairMoments{})
}

func (a *pairMoments) add(groups []uint32, inputs []*vector.Vector, _ []int64) (err error) {
	for row := 0; row < len(groups) && err == nil; row++ {
		if state := &a.states[groups[row]]; inputs[0].Type.IsArray {
			err = mergePairMoments(state, expr.DecodePairMoments(inputs[0].Get(row)))
		} else if x := inputs[1].Get(row); !x.IsNull() {
			err = addPair(state, inputs[0].Floats[row], x.Float())
		}
	}
	return err
}

func addPair(m *expr.PairMoments, y, x float64) error {
	oldCount := m.Count
	m.Count, m.SumX, m.SumY = oldCount+1, m.SumX+x, m.SumY+y
	// The conversions prevent fused multiplications.
	distanceX, distanceY, scale := float64(x*m.Count)-m.SumX, float64(y*m.Count)-m.SumY, 1/(m.Count*max(oldCount, 1))
	m.XX += float64(distanceX * distanceX * scale)
	m.YY += float64(distanceY * distanceY * scale)
	m.XY += float64(distanceX * distanceY * scale)
	return checkMoments(m.XX, m.YY, m.XY)
}

func mergePairMoments(m *expr.PairMoments, other expr.PairMoments) error {
	if m.Count == 0 {
		*m = other
	} else if other.Count > 0 {
		distanceX, distanceY := m.SumX/m.Count-other.SumX/other.Count, m.SumY/m.Count-other.SumY/other.Count
		weight := m.Count * other.Count / (m.Count + other.Count)
		m.Count, m.SumX, m.SumY = m.Count+other.Count, m.SumX+other.SumX, m.SumY+other.SumY
		m.XX += other.XX + weight*distanceX*distanceX
		m.YY += other.YY + weight*distanceY*distanceY
		m.XY += other.XY + weight*distanceX*distanceY
	}
	return checkMoments(m.XX, m.YY, m.XY)
}

// checkMoments reports an overflow of sums of products of deviations. An infinite input makes them NaN instead.
func checkMoments(moments ...float64) error {
	for _, moment := range moments {
		if math.Abs(moment) > math.MaxFloat64 {
			return newFloatOverflowError()
		}
	}
	return nil
}

func (a *pairMoments) getResult(group int, _ int64) (types.Datum, error) {
	return a.states[group].Encode(), nil
}

func (a *pairMoments) getMemorySize() int64 {
	return int64(unsafe.Sizeof(expr.PairMoments{})) * int64(cap(a.states))
}
