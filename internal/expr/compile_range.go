package expr

import (
	"math"

	simd "tessel/internal/kernel"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// RoundOperand returns the coefficient at scale for which "value comparison coefficient" is the same
// as "value comparison operand", for every value of that scale. ok is false if no int64 is.
func RoundOperand(comparison Comparison, operand types.Numeric, scale int) (coefficient int64, ok bool) {
	switch comparison {
	case Less, GreaterOrEqual:
		operand = operand.Rescale(scale, types.RoundCeiling)
	case Greater, LessOrEqual:
		operand = operand.Rescale(scale, types.RoundFloor)
	}
	return operand.ToFixed(scale)
}

// selectCompared returns the positions of the values for which "value comparison constant" holds, in
// the capacity of buffer. It returns false unless values are flat integers of one scale without NULLs.
func selectCompared(buffer []uint32, values *vector.Vector, comparison Comparison, constant types.Datum) (positions []uint32, ok bool) {
	if !values.IsFlat() || values.Nulls != nil || values.Storage() != vector.StorageInts || constant.IsNull() {
		return nil, false
	}
	operand := constant.Int()
	if values.Type.Class() == types.ClassNumeric {
		if operand, ok = RoundOperand(comparison, constant.Numeric(), values.Scale); !ok {
			return nil, false
		}
	}
	// The accepted values run from first to last, and wrap around for <>.
	first, last := operand+toInt(comparison&Equal == 0), operand-toInt(comparison&Equal == 0)
	switch comparison {
	case Less, LessOrEqual:
		first = math.MinInt64
	case Greater, GreaterOrEqual:
		last = math.MaxInt64
	}
	positions = vector.ResizeSlice(buffer, values.Length)
	if comparison == Less && operand == math.MinInt64 || comparison == Greater && operand == math.MaxInt64 {
		return positions[:0], true
	}
	return simd.SelectInRange(positions, values.Ints, first, last), true
}

// comparePredicate is a comparison of a column with a row-independent value, which selects rows without a vector of booleans.
type comparePredicate struct {
	// valuePredicate computes the comparison for the batches that selectCompared declines.
	valuePredicate
	column     columnNode
	comparison Comparison
	constant   node
}

func (p *comparePredicate) selectRows(in input) ([]uint32, error) {
	constant, err := p.constant.evaluate(in)
	if err != nil {
		return nil, err
	}
	if column := in.batch.Columns[p.column.index]; column.IsFlat() && column.Nulls == nil {
		if positions, ok := selectCompared(p.positions, p.column.read(in), p.comparison, constant.Get(0)); ok {
			p.positions = positions
			return p.convertPositions(in), nil
		}
	}
	return p.valuePredicate.selectRows(in)
}
